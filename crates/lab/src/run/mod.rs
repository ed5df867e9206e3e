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

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use scree_base::{NodeId, PublicKey};
use scree_faults::Workload;
use tokio::runtime::{self, Runtime};

use crate::hosts::{Coordinator, HostList, Hosts, Secret};
use crate::injector::{Client, Control, Local};
use crate::tether::raise_file_limit;
use crate::{Interrupt, Mesh};
use adversary::Adversary;
use costs::Costs;
pub use report::{Progress, Report};
use stage::Stage;
pub use violations::Check;
use vitals::{Footprint, Vitals};

const CLIENT_THREADS_MAX: usize = 4;
/// For the clients to connect before their first message is due.
const SETTLE_TIME: Duration = Duration::from_millis(250);
const WATCH_GAP: Duration = Duration::from_secs(1);
const VITALS_GAP: Duration = Duration::from_secs(10);
const DRAIN_POLL_GAP: Duration = Duration::from_millis(20);
/// With every fault undone, a mesh that delivers nothing for this long has stalled.
const STALL_TIME: Duration = Duration::from_secs(60);
/// A relay is on a route in use if it carries this share of what the busiest does.
const CARRIER_SHARE_MIN: f64 = 0.1;

/// A fresh mesh, however it was started.
struct Target<'a> {
    control: &'a dyn Control,
    /// The sender's, then the receiver's.
    apis: [SocketAddr; 2],
    sender_admin: Client,
    root: PublicKey,
    startup: Duration,
}

struct Run<'a, P> {
    workload: &'a Workload,
    target: Target<'a>,
    stage: Arc<Stage>,
    adversary: &'a Adversary<'a>,
    costs: Costs,
    vitals: Vec<Vitals>,
    seconds: Vec<Progress>,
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
    eprintln!("Watch it live at {}", mesh.addresses.sender_admin);
    let target = Target {
        control: &Local { client: Client::new(&mesh.addresses.injector), dir: dir.path().to_owned() },
        apis: [mesh.addresses.sender_api, mesh.addresses.receiver_api],
        sender_admin: Client::new(&mesh.addresses.sender_admin),
        root: scree::key_file::read_public(&mesh.addresses.root_key)?,
        startup: began.elapsed(),
    };
    target.play(workload, keep_bytes, interrupt, on_progress)
}

/// Every host must have been started afresh, on this workload's topology and window and with the same `keep_bytes`.
pub fn play_across(
    hosts: &Hosts,
    workload: &Workload,
    keep_bytes: Option<u64>,
    interrupt: &Interrupt,
    on_progress: impl FnMut(&Progress),
) -> Result<Report> {
    raise_file_limit()?;
    let (began, secret) = (Instant::now(), Secret::read(&hosts.common.secret)?);
    let list = HostList::read(&hosts.common.hosts, workload.topology.relays)?;
    let (apis, [sender_admin, _]) = (list.apis(), list.admins());
    let target = Target {
        control: &Coordinator::muster(list, &secret, &workload.topology, hosts.absent_max, interrupt)?,
        apis,
        sender_admin: Client::new(&format!("http://{sender_admin}")),
        root: secret.root().public().signing,
        startup: began.elapsed(),
    };
    target.play(workload, keep_bytes, interrupt, on_progress)
}

impl Target<'_> {
    fn play(
        self,
        workload: &Workload,
        keep_bytes: Option<u64>,
        interrupt: &Interrupt,
        on_progress: impl FnMut(&Progress),
    ) -> Result<Report> {
        let run = Run {
            workload,
            stage: Arc::new(Stage::new(&workload.load, keep_bytes, interrupt.clone())),
            adversary: &Adversary::new(self.control),
            target: self,
            costs: Costs::default(),
            vitals: Vec::new(),
            seconds: Vec::new(),
            receipts_verified: 0,
            on_progress,
            watched_at: Duration::ZERO,
        };
        run.play()
    }
}

impl<P: FnMut(&Progress)> Run<'_, P> {
    fn play(mut self) -> Result<Report> {
        let clients = self.start_clients()?;
        self.load()?;
        self.adversary.undo_everything(&self.stage)?;
        let drain = self.drain()?;
        self.inspect_nodes()?;
        self.inspect_machines()?;
        self.reread(&clients);

        let (damage, Target { control, sender_admin, root, startup, .. }) =
            (self.adversary.damage().clone(), self.target);
        let proofs = proofs::verify_exclusions(&self.stage, &sender_admin, &root, &damage)?;
        let receipts_verified = self.receipts_verified + proofs::verify_receipts(&self.stage, &root);
        let ledger = self.stage.ledger();
        Ok(Report {
            violations: ledger.violations.0.clone(),
            stream: ledger.meter.figures(),
            costs: self.costs.figures(ledger.meter.output_bytes, &damage.first_corrupt.into_keys().collect(), control),
            proofs,
            receipts_verified,
            startup_s: startup.as_secs_f64(),
            drain_s: drain.as_secs_f64(),
            fault_lag_max_s: damage.lag_max.max(control.reach().lag_max).as_secs_f64(),
            waits_over_time: ledger.meter.slices(),
            seconds: self.seconds,
            vitals: self.vitals,
        })
    }

    /// They run for as long as the runtime is kept.
    fn start_clients(&self) -> Result<Runtime> {
        let threads = std::thread::available_parallelism()?.get().min(CLIENT_THREADS_MAX);
        let runtime = runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        for producer in 0..self.stage.doorbells.len() {
            runtime.spawn(clients::produce(self.stage.clone(), producer, self.target.apis[0]));
        }
        runtime.spawn(clients::follow(self.stage.clone(), self.target.apis[1]));
        Ok(runtime)
    }

    fn load(&mut self) -> Result<()> {
        let (Workload { faults, load, .. }, stage, adversary) = (self.workload, &*self.stage.clone(), self.adversary);
        let (before, during) = faults.split_at(faults.partition_point(|timed| timed.at <= 0.0));
        adversary.play(stage, before)?;
        stage.interrupt.sleep(SETTLE_TIME)?;
        self.inspect_machines()?;
        self.inspect_nodes()?;
        self.costs.start_counting();

        stage.start_clock();
        let hunt = || load.hunter.iter().try_for_each(|hunter| adversary.hunt(stage, hunter, load.seconds));
        let reap = || load.reaper.iter().try_for_each(|reaper| adversary.reap(stage, reaper, load.seconds));
        std::thread::scope(|scope| {
            let mut threads = vec![
                scope.spawn(|| stage.pace(load.schedule(rand::random()))),
                scope.spawn(|| adversary.play(stage, during)),
                scope.spawn(|| stage.sleep_until(Duration::from_secs_f64(load.seconds))),
                scope.spawn(hunt),
                scope.spawn(reap),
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
        let (at_s, saved_per_s) = (now.as_secs_f64(), saved as f64 / span.as_secs_f64());
        let (machines_in_use, out_of_touch) = (self.inspect_nodes()?, self.target.control.reach().out_of_touch);
        let second = Progress { at_s, saved_per_s, waits, unsaved, corrupt, violations, machines_in_use, out_of_touch };
        (self.on_progress)(&second);
        self.seconds.push(second);
        self.receipts_verified += proofs::verify_receipts(&self.stage, &self.target.root);
        if now.div_duration_f64(VITALS_GAP) as usize > self.vitals.len() {
            self.take_vitals(now)?;
        }
        Ok(())
    }

    fn take_vitals(&mut self, now: Duration) -> Result<()> {
        let waits = self.stage.ledger().meter.take_period();
        let sender_runs = !self.adversary.damage().paused.contains(&NodeId::SENDER);
        let exclusions = sender_runs.then(|| proofs::count_exclusions(&self.target.sender_admin).ok()).flatten();
        let footprint = self.inspect_machines()?;
        self.vitals.push(Vitals { at_s: now.as_secs_f64(), waits, exclusions, footprint });
        Ok(())
    }

    fn inspect_machines(&mut self) -> Result<Footprint> {
        let machines = self.target.control.usage()?;
        let nodes = machines.iter().flatten().flat_map(|machine| &machine.nodes);
        self.costs.sample_processes(nodes.map(|&(node, usage, _)| (node, usage)));
        Ok(Footprint::sum_up(&machines))
    }

    /// Returns the machines on the routes that were in use since the last call.
    fn inspect_nodes(&mut self) -> Result<BTreeSet<usize>> {
        let (control, mut excused) = (self.target.control, self.adversary.damage().dead.clone());
        let reports = control.nodes()?;
        excused.extend(&self.adversary.damage().dead);
        for (node, _) in reports.iter().filter(|(node, report)| report.pid.is_none() && !excused.contains(node)) {
            self.stage.flag(Check::NodeDied, format!("{node} is down, and nobody killed it"));
        }
        self.costs.sample_processes(control.glance(&reports));
        let carriers = self.costs.sample_traffic(reports);
        let bytes_min = CARRIER_SHARE_MIN * carriers.iter().map(|&(_, bytes)| bytes).max().unwrap_or_default() as f64;
        let busy = carriers.into_iter().filter(|&(_, bytes)| bytes as f64 >= bytes_min);
        Ok(busy.map(|(relay, _)| control.machine_of(relay)).collect())
    }

    fn reread(&self, clients: &Runtime) {
        let (start, end) = self.stage.ledger().trail.span();
        match clients.block_on(clients::reread(&self.stage, self.target.apis[1], start, end.messages, STALL_TIME)) {
            Ok(again) if again == end => {}
            Ok(_) => self.stage.flag(Check::Reread, "a second read of the stream differs from the first"),
            Err(error) => self.stage.flag(Check::Reread, format!("{error:#}")),
        }
    }
}
