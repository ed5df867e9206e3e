//! Plays a workload against a fresh mesh, and checks every message.
//!
//! The `adversary` plays the faults while the `clients` play the load. All that the clients see goes into the `ledger`,
//! which judges it, and the `watch` keeps an eye on the nodes. At the end the `proofs` are checked.

mod adversary;
mod clients;
mod costs;
mod history;
mod leaders;
mod ledger;
mod payload;
mod proofs;
mod report;
mod stage;
mod target;
mod trail;
mod violations;
mod vitals;
mod watch;

use std::sync::Arc;
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use scree_base::NodeId;
use scree_faults::{Headline, Workload};
use tokio::runtime::{self, Runtime};

use crate::{Interrupt, clock};
use adversary::Adversary;
use leaders::Leaders;
pub use report::{Progress, Report};
use stage::Stage;
use target::Target;
use violations::Check;
use watch::{NAP, Watch};

/// The clients share the machine with the mesh that they measure.
const CLIENT_THREADS_MAX: usize = 4;
/// For the clients to connect before their first message is due.
const SETTLE_TIME: Duration = Duration::from_millis(250);
/// With every fault undone, a mesh that delivers nothing for this long has stalled.
const STALL_TIME: Duration = Duration::from_secs(60);

/// A workload, to be played [on this machine](Play::on_this_machine) or [across hosts](Play::across).
pub struct Play<'a> {
    pub workload: &'a Workload,
    /// Each endpoint prunes its log beyond this size.
    pub keep_bytes: Option<u64>,
    pub interrupt: Interrupt,
    /// Called once a second.
    pub on_progress: fn(&Progress),
}

struct Run<'a> {
    workload: &'a Workload,
    target: &'a Target<'a>,
    stage: &'a Arc<Stage>,
    adversary: &'a Adversary<'a>,
    watch: Watch<'a>,
}

impl Play<'_> {
    fn against(&self, target: &Target) -> Result<Report> {
        let leaders = Leaders::new(target.apis.clone());
        let stage = &Arc::new(Stage::new(&self.workload.load, self.keep_bytes, leaders, self.interrupt.clone()));
        let adversary = &Adversary::new(target.control, stage, self.workload.members);
        let watch = Watch::new(target, stage, adversary, self.on_progress);
        Run { workload: self.workload, target, stage, adversary, watch }.play()
    }
}

impl Run<'_> {
    fn play(mut self) -> Result<Report> {
        let clients = self.start_clients()?;
        self.await_leaders()?;
        self.load()?;
        self.adversary.undo_everything()?;
        let drain = self.drain()?;
        let headline = self.stage.ledger().close(self.stage.now());
        // That brings every count up to date.
        self.watch.inspect_machines()?;
        self.watch.inspect_nodes()?;
        self.reread(&clients);
        self.report(headline, drain)
    }

    /// They run for as long as the runtime is kept.
    fn start_clients(&self) -> Result<Runtime> {
        let threads = std::thread::available_parallelism()?.get().min(CLIENT_THREADS_MAX);
        let runtime = runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        for producer in 0..self.stage.doorbells.len() {
            runtime.spawn(clients::produce(self.stage.clone(), producer));
        }
        runtime.spawn(clients::follow(self.stage.clone()));
        for member in self.workload.members.of_both_ends().filter(|_| !self.workload.members.is_lone()) {
            runtime.spawn(self.stage.clone().watch_member(member));
        }
        Ok(runtime)
    }

    fn await_leaders(&self) -> Result<()> {
        let began = Instant::now();
        while !self.stage.leaders.are_found() {
            ensure!(began.elapsed() < STALL_TIME, "an end has elected no leader in {STALL_TIME:?}");
            self.stage.interrupt.sleep(NAP)?;
        }
        Ok(())
    }

    fn load(&mut self) -> Result<()> {
        let (Workload { faults, load, .. }, stage, adversary) = (self.workload, self.stage, self.adversary);
        let (before, during) = faults.split_at(faults.partition_point(|timed| timed.at <= 0.0));
        adversary.play(before)?;
        stage.interrupt.sleep(SETTLE_TIME)?;
        self.watch.inspect_machines()?;
        self.watch.inspect_nodes()?;
        self.watch.costs.start_counting();

        let notice = self.target.control.notice().unwrap_or_default();
        let zero = clock::now() + notice;
        std::thread::scope(|scope| {
            let herald = scope.spawn(move || adversary.foretell(during, zero));
            stage.interrupt.sleep(notice)?;
            stage.start_clock();
            let threads = vec![
                herald,
                scope.spawn(|| stage.pace(load.schedule(rand::random()))),
                scope.spawn(|| stage.sleep_until(Duration::from_secs_f64(load.seconds))),
                scope.spawn(|| adversary.play(during)),
                scope.spawn(|| adversary.hunt(load)),
                scope.spawn(|| adversary.reap(load)),
            ];
            // The scope waits for all threads, so a failure has to end the others.
            self.supervise(threads).inspect_err(|_| stage.interrupt.raise())
        })
    }

    /// Keeps watch until all have ended, or one has failed.
    fn supervise(&mut self, mut threads: Vec<ScopedJoinHandle<Result<()>>>) -> Result<()> {
        while !threads.is_empty() {
            self.watch.idle()?;
            for thread in threads.extract_if(.., |thread| thread.is_finished()) {
                thread.join().expect("a panic ends the run")?;
            }
        }
        Ok(())
    }

    /// Waits until all is saved and output, or nothing moves any more. Returns how long it took.
    fn drain(&mut self) -> Result<Duration> {
        let began = self.stage.now();
        let (mut moved_at, mut moves) = (began, 0);
        while !self.stage.ledger().is_drained() && self.stage.now() < moved_at + STALL_TIME {
            self.watch.idle()?;
            let meter = &self.stage.ledger().meter;
            if meter.saved + meter.output > moves {
                (moved_at, moves) = (self.stage.now(), meter.saved + meter.output);
            }
        }
        Ok(self.stage.now() - began)
    }

    fn reread(&self, runtime: &Runtime) {
        let (start, end) = self.stage.ledger().trail.span();
        let reread = |receiver| clients::reread(self.stage, receiver, start, end.messages, STALL_TIME);
        match runtime.block_on(self.stage.leaders.call(NodeId::RECEIVER, reread)).flatten() {
            Ok(again) if again == end => {}
            Ok(_) => self.stage.flag(Check::Reread, "a second read of the stream differs from the first"),
            Err(error) => self.stage.flag(Check::Reread, format!("{error:#}")),
        }
    }

    fn report(self, headline: Headline, drain: Duration) -> Result<Report> {
        let Run { target, stage, adversary, mut watch, .. } = self;
        let damage = adversary.damage().clone();
        let proofs =
            proofs::verify_exclusions(stage, &target.admin(stage.leaders.of(NodeId::SENDER)), &target.root, &damage)?;
        watch.verify_receipts();
        let (ledger, once_corrupt) = (stage.ledger(), damage.first_corrupt.into_keys().collect());
        let lags = target.control.reach().lags_max;
        Ok(Report {
            violations: ledger.violations.0.clone(),
            messages_due: ledger.meter.due,
            messages_saved: ledger.meter.saved,
            messages_output: ledger.meter.output,
            refusals: ledger.refusals,
            failovers: stage.failovers().clone(),
            headline,
            wait_all_max_ms: ledger.history.wait_max_ms(),
            costs: watch.costs.figures(ledger.meter.output_bytes, &once_corrupt, target.control),
            proofs,
            network: target.control.strain()?,
            receipts_verified: watch.receipts_verified,
            startup_s: target.startup.as_secs_f64(),
            drain_s: drain.as_secs_f64(),
            fault_lag_max_s: lags.iter().copied().fold(damage.lag_max, Duration::max).as_secs_f64(),
            fault_lags_by_machine_ms: lags.iter().map(Duration::as_millis).collect(),
            hunter_lag_max_s: damage.hunter_lag_max.as_secs_f64(),
            waits_over_time: ledger.history.slices(),
            seconds: watch.seconds,
            vitals: watch.vitals,
        })
    }
}
