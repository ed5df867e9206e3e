//! Plays a workload against a fresh mesh, and checks every message.

mod adversary;
mod clients;
mod costs;
mod ledger;
mod meter;
mod payload;
mod proofs;
mod report;
mod stage;
mod trail;
mod violations;
mod vitals;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use scree_base::{NodeId, PublicKey};
use scree_faults::Workload;
use tokio::runtime::{self, Runtime};

use crate::injector::Client;
use crate::{Addresses, Interrupt, Mesh};
use adversary::Adversary;
use costs::Costs;
pub use report::{Progress, Report};
use stage::Stage;
pub use violations::Check;
use vitals::{Host, Vitals};

const CLIENT_THREADS_MAX: usize = 4;
/// For the clients to connect before their first message is due.
const SETTLE_TIME: Duration = Duration::from_millis(250);
const WATCH_GAP: Duration = Duration::from_secs(1);
const VITALS_GAP: Duration = Duration::from_secs(10);
const DRAIN_POLL_GAP: Duration = Duration::from_millis(20);
/// With every fault undone, a mesh that delivers nothing for this long has stalled.
const STALL_TIME: Duration = Duration::from_secs(60);

struct Run<'a, P> {
    workload: &'a Workload,
    addresses: &'a Addresses,
    dir: &'a Path,
    root: PublicKey,
    sender_admin: Client,
    stage: Arc<Stage>,
    adversary: &'a Adversary,
    costs: Costs,
    vitals: Vec<Vitals>,
    receipts_verified: usize,
    on_progress: P,
    watched_at: Duration,
}

/// `program` is the `scree-lab` binary. The mesh lives in a temporary folder, and takes two copies of the stream,
/// or of its last `keep_bytes`.
pub fn play(
    program: &Path,
    workload: &Workload,
    keep_bytes: Option<u64>,
    interrupt: &Interrupt,
    on_progress: impl FnMut(&Progress),
) -> Result<Report> {
    let dir = tempfile::Builder::new().prefix("scree-lab-").tempdir().context("cannot make a folder for the mesh")?;
    let began = Instant::now();
    let mesh = Mesh::start(program, &workload.topology, dir.path(), workload.load.window(), keep_bytes)?;
    let startup = began.elapsed();
    eprintln!("Watch it live at {}", mesh.addresses.sender_admin);
    let run = Run {
        workload,
        addresses: &mesh.addresses,
        dir: dir.path(),
        root: scree::key_file::read_public(&mesh.addresses.root_key)?,
        sender_admin: Client::new(&mesh.addresses.sender_admin),
        stage: Arc::new(Stage::new(&workload.load, keep_bytes, interrupt.clone())),
        adversary: &Adversary::new(Client::new(&mesh.addresses.injector)),
        costs: Costs::default(),
        vitals: Vec::new(),
        receipts_verified: 0,
        on_progress,
        watched_at: Duration::ZERO,
    };
    run.play(startup)
}

impl<P: FnMut(&Progress)> Run<'_, P> {
    fn play(mut self, startup: Duration) -> Result<Report> {
        let clients = self.start_clients()?;
        self.load()?;
        self.adversary.undo_everything(&self.stage)?;
        let drain = self.drain()?;
        self.inspect_nodes()?;
        self.reread(&clients);

        let damage = self.adversary.damage().clone();
        let proofs = proofs::verify_exclusions(&self.stage, &self.sender_admin, &self.root, &damage)?;
        let receipts_verified = self.receipts_verified + proofs::verify_receipts(&self.stage, &self.root);
        let ledger = self.stage.ledger();
        Ok(Report {
            violations: ledger.violations.0.clone(),
            stream: ledger.meter.figures(),
            costs: self.costs.figures(ledger.meter.output_bytes, &damage.first_corrupt.into_keys().collect()),
            proofs,
            receipts_verified,
            startup_s: startup.as_secs_f64(),
            drain_s: drain.as_secs_f64(),
            fault_lag_max_s: damage.lag_max.as_secs_f64(),
            waits_over_time: ledger.meter.slices(),
            vitals: self.vitals,
        })
    }

    /// They run for as long as the runtime is kept.
    fn start_clients(&self) -> Result<Runtime> {
        let threads = std::thread::available_parallelism()?.get().min(CLIENT_THREADS_MAX);
        let runtime = runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        for producer in 0..self.stage.doorbells.len() {
            runtime.spawn(clients::produce(self.stage.clone(), producer, self.addresses.sender_api));
        }
        runtime.spawn(clients::follow(self.stage.clone(), self.addresses.receiver_api));
        Ok(runtime)
    }

    fn load(&mut self) -> Result<()> {
        let (Workload { faults, load, .. }, stage, adversary) = (self.workload, &*self.stage.clone(), self.adversary);
        let (before, during) = faults.split_at(faults.partition_point(|timed| timed.at <= 0.0));
        adversary.play(stage, before)?;
        stage.interrupt.sleep(SETTLE_TIME)?;
        self.inspect_nodes()?;

        stage.start_clock();
        let hunt = || load.hunter.iter().try_for_each(|hunter| adversary.hunt(stage, hunter, load.seconds));
        std::thread::scope(|scope| {
            let mut threads = vec![
                scope.spawn(|| stage.pace(load.schedule(rand::random()))),
                scope.spawn(|| adversary.play(stage, during)),
                scope.spawn(|| stage.sleep_until(Duration::from_secs_f64(load.seconds))),
                scope.spawn(hunt),
            ];
            let mut supervise = || {
                while !threads.is_empty() {
                    self.idle()?;
                    let mut finished = threads.extract_if(.., |thread| thread.is_finished());
                    finished.try_for_each(|thread| thread.join().expect("a panic ends the run"))?;
                }
                Ok(())
            };
            supervise().inspect_err(|_| stage.interrupt.raise())
        })
    }

    /// Returns how long it took.
    fn drain(&mut self) -> Result<Duration> {
        let began = self.stage.now();
        let (mut moved_at, mut count) = (began, 0);
        while !self.stage.ledger().is_drained() && self.stage.now() < moved_at + STALL_TIME {
            self.idle()?;
            let meter = &self.stage.ledger().meter;
            if std::mem::replace(&mut count, meter.saved + meter.output) != count {
                moved_at = self.stage.now();
            }
        }
        self.stage.ledger().close(self.stage.now());
        Ok(self.stage.now() - began)
    }

    /// Waits a little, and once a second looks at the nodes and reports progress.
    fn idle(&mut self) -> Result<()> {
        self.stage.interrupt.sleep(DRAIN_POLL_GAP)?;
        let now = self.stage.now();
        if now.div_duration_f64(WATCH_GAP) as u64 == self.watched_at.div_duration_f64(WATCH_GAP) as u64 {
            return Ok(());
        }
        let (corrupt, mut ledger) = (self.adversary.damage().corrupt.len(), self.stage.ledger());
        let ((saved, waits), span) = (ledger.meter.take_recent(), now - std::mem::replace(&mut self.watched_at, now));
        let (unsaved, violations) = (ledger.meter.due - ledger.meter.saved, ledger.violations.0.len());
        drop(ledger);
        let saved_per_s = saved as f64 / span.as_secs_f64();
        (self.on_progress)(&Progress { at_s: now.as_secs_f64(), saved_per_s, waits, unsaved, corrupt, violations });
        self.receipts_verified += proofs::verify_receipts(&self.stage, &self.root);
        if now.div_duration_f64(VITALS_GAP) as usize > self.vitals.len() {
            self.take_vitals(now)?;
        }
        self.inspect_nodes()
    }

    fn take_vitals(&mut self, now: Duration) -> Result<()> {
        let waits = self.stage.ledger().meter.take_period();
        let sender_runs = !self.adversary.damage().paused.contains(&NodeId::SENDER);
        let exclusions = sender_runs.then(|| proofs::count_exclusions(&self.sender_admin).ok()).flatten();
        let host = Host::measure(&self.adversary.injector.nodes()?, self.dir);
        self.vitals.push(Vitals { at_s: now.as_secs_f64(), waits, exclusions, host });
        Ok(())
    }

    fn inspect_nodes(&mut self) -> Result<()> {
        let mut excused = self.adversary.damage().dead.clone();
        let reports = self.adversary.injector.nodes()?;
        excused.extend(&self.adversary.damage().dead);
        for (node, _) in reports.iter().filter(|(node, report)| report.pid.is_none() && !excused.contains(node)) {
            self.stage.flag(Check::NodeDied, format!("{node} is down, and nobody killed it"));
        }
        self.costs.sample(reports);
        Ok(())
    }

    fn reread(&self, clients: &Runtime) {
        let (start, end) = self.stage.ledger().trail.span();
        match clients.block_on(clients::reread(
            &self.stage,
            self.addresses.receiver_api,
            start,
            end.messages,
            STALL_TIME,
        )) {
            Ok(again) if again == end => {}
            Ok(_) => self.stage.flag(Check::Reread, "a second read of the stream differs from the first"),
            Err(error) => self.stage.flag(Check::Reread, format!("{error:#}")),
        }
    }
}
