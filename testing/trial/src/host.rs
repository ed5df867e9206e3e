//! A machine with a simulated disk, on which one endpoint is started, stepped and killed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use scree_base::{Instant, NodeId};
use scree_log::{Disk, SimDisk};
use scree_stream::{
    Done, Endpoint, Job, Machine, MeshCall, OpenError, Receiver, Report, Seated, Sender, Settings, Stop, StopId, Store,
    Worker, allow_plain_clients, overrule,
};

use crate::clients::Asker;
use crate::{Channel, Dice, Keys, Parcel, switch};

/// A mesh endpoint repeats its status for ever.
const STATUS_PERIOD: Duration = Duration::from_millis(100);
/// What a mesh endpoint takes.
const STATUS_BYTES_MAX: usize = 544;

/// The data folder and the anchor.
type Disks = [Arc<dyn Disk>; 2];
type Started<E> = Result<(E, Store), OpenError>;

pub trait Role: Endpoint + Sized {
    const NODE: NodeId;

    fn start(disks: Disks, keys: &Keys, settings: Settings, seed: [u8; 32]) -> Started<Self>;
}

impl Role for Sender {
    const NODE: NodeId = NodeId::SENDER;

    fn start([disk, anchor]: Disks, keys: &Keys, settings: Settings, seed: [u8; 32]) -> Started<Self> {
        let (charter, key) = keys.of(NodeId::SENDER);
        Sender::open(disk, anchor, charter, key, settings, seed)
    }
}

impl Role for Receiver {
    const NODE: NodeId = NodeId::RECEIVER;

    fn start([disk, anchor]: Disks, keys: &Keys, settings: Settings, seed: [u8; 32]) -> Started<Self> {
        let (charter, key) = keys.of(NodeId::RECEIVER);
        Receiver::open(disk, anchor, charter, key, settings, seed)
    }
}

impl<E: Machine + Role> Role for Seated<E> {
    const NODE: NodeId = E::END;

    fn start([disk, anchor]: Disks, keys: &Keys, settings: Settings, seed: [u8; 32]) -> Started<Self> {
        let (charter, key) = keys.of(E::END);
        match keys.roster(E::END) {
            Some(roster) => Seated::open(Instant::START, disk, Some(anchor), charter, key, roster, settings, seed),
            None => E::start([disk, anchor], keys, settings, seed).map(|(lone, store)| (Seated::lone(lone), store)),
        }
    }
}

pub struct Host<E> {
    pub disk: SimDisk,
    /// The machine's other disk, which outlasts the first.
    pub anchor: SimDisk,
    /// Set for a machine that gets no new charters.
    pub own_keys: Option<Keys>,
    pub process: Option<Process<E>>,
    pub paused_until: Instant,
    /// The chance, in each step, that a job moves on.
    pub disk_speed: f64,
    /// It prunes all that it may, whatever the other end keeps.
    pub keeps_nothing: bool,
    /// What its last process reported as it was ended.
    pub last_stop_id: Option<StopId>,
}

pub struct Process<E> {
    pub endpoint: E,
    pub store: Store,
    pub inbox: Vec<Parcel>,
    /// As last given to the mesh endpoint.
    pub status: Option<Bytes>,
    /// Its jobs get no further.
    pub hung: Option<Worker>,
    /// The same once it has taken a job.
    pub hangs_in_job: Option<Worker>,
    /// A receiver's.
    pub(crate) asker: Asker,
    repeat_at: Instant,
    /// The far end's last status. A mesh endpoint passes on only changes.
    heard: Option<Bytes>,
    workers: [(Worker, Stage); 2],
}

/// Time passes before a job runs and after, so a crash can fall on either side of it.
#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Queued(Job),
    Finished(Done),
}

impl<E: Role> Host<E> {
    pub fn new(disk: SimDisk) -> Host<E> {
        Host {
            disk,
            anchor: SimDisk::default(),
            own_keys: None,
            process: None,
            paused_until: Instant::START,
            disk_speed: 0.8,
            keeps_nothing: false,
            last_stop_id: None,
        }
    }

    /// Ends the process, and keeps the anchor.
    pub fn replace_disk(&mut self, disk: SimDisk) {
        self.kill();
        *self = Host { anchor: self.anchor.clone(), ..Host::new(disk) };
    }

    pub fn start(&mut self, keys: &Keys, settings: &Settings, dice: &mut Dice) -> Result<(), OpenError> {
        self.anchor.crash_after(None);
        let disks: Disks = [Arc::new(self.disk.clone()), Arc::new(self.anchor.clone())];
        let keep_bytes = self.keeps_nothing.then_some(0).or(settings.keep_bytes);
        let settings = Settings { keep_bytes, ..switch::apply(settings) };
        let (mut endpoint, store) = E::start(disks, self.own_keys.as_ref().unwrap_or(keys), settings, dice.random())?;
        endpoint.set_served(true);
        let workers = [(Worker::Commit, Stage::Idle), (Worker::Background, Stage::Idle)];
        let (inbox, asker, repeat_at) = (Vec::new(), Asker::default(), Instant::START);
        self.process = Some(Process {
            endpoint,
            store,
            inbox,
            status: None,
            hung: None,
            hangs_in_job: None,
            asker,
            repeat_at,
            heard: None,
            workers,
        });
        Ok(())
    }

    /// A machine to take this one's place, with or without a copy of each disk.
    pub fn standby(&self, dice: &mut Dice) -> Host<E> {
        let mut copy = |disk: &SimDisk| if dice.random() { disk.snapshot() } else { SimDisk::default() };
        Host { anchor: copy(&self.anchor), ..Host::new(copy(&self.disk)) }
    }

    /// What an operator does who knows that no other machine serves clients. It is not started again.
    pub fn overrule(&mut self) -> Result<(), OpenError> {
        self.allow_plain_clients().and_then(|()| self.overrule_only())
    }

    /// The same, but it leaves plain clients as they are.
    pub fn overrule_only(&mut self) -> Result<(), OpenError> {
        self.kill();
        self.overrule_stop(self.last_stop_id)
    }

    pub fn overrule_stop(&mut self, named: Option<StopId>) -> Result<(), OpenError> {
        self.kill();
        let order = |named| overrule(Arc::new(self.disk.clone()), Arc::new(self.anchor.clone()), named);
        if order(named)?.is_err() && named.is_some() { order(None).map(drop) } else { Ok(()) }
    }

    pub fn allow_plain_clients(&mut self) -> Result<(), OpenError> {
        self.kill();
        allow_plain_clients(
            scree_stream::Role::of(E::NODE, NodeId::SENDER),
            Arc::new(self.disk.clone()),
            Arc::new(self.anchor.clone()),
        )
    }

    pub(crate) fn reload(&mut self, keys: &Keys, end: NodeId) {
        let (charter, key) = self.own_keys.as_ref().unwrap_or(keys).of(end);
        if let Some(process) = &mut self.process {
            process.endpoint.reload(charter, key);
            process.inbox.clear();
        }
    }

    /// Like SIGKILL: the page cache survives.
    pub fn kill(&mut self) {
        self.last_stop_id = self.report().map_or(self.last_stop_id, |report| report.stop_id);
        self.process = None;
        self.disk.crash_after(None);
        self.anchor.crash_after(None);
    }

    pub fn cut_power(&mut self, dice: &mut Dice) {
        self.kill();
        self.disk.cut_power(dice);
        self.anchor.cut_power(dice);
    }

    pub fn report(&self) -> Option<Report> {
        self.process.as_ref().map(|process| process.endpoint.report())
    }

    pub fn deliver(&mut self, parcels: &[Parcel]) {
        self.process.iter_mut().for_each(|process| process.inbox.extend_from_slice(parcels));
    }

    /// The process, unless it is down or paused.
    pub fn running(&mut self, now: Instant) -> Option<&mut Process<E>> {
        self.process.as_mut().filter(|_| self.paused_until <= now)
    }

    pub fn step(&mut self, now: Instant, out: &mut Channel, dice: &mut Dice) {
        let disk_speed = self.disk_speed;
        let Some(process) = self.running(now) else { return };
        process.take_inputs(now);
        process.work_disk(now, disk_speed, dice);
        if self.disk.has_crashed() || self.anchor.has_crashed() {
            return if dice.random() { self.kill() } else { self.cut_power(dice) };
        }
        self.process.iter_mut().for_each(|process| process.call_mesh(now, out, dice));
        self.process.iter().for_each(|process| process.endpoint.check_invariants());
    }
}

impl<E: Endpoint> Process<E> {
    /// Its report then lags behind its disk.
    pub(crate) fn has_unheard_chore(&self) -> bool {
        self.workers.iter().any(|it| matches!(it, (Worker::Background, Stage::Finished(_))))
    }

    fn take_inputs(&mut self, now: Instant) {
        for parcel in std::mem::take(&mut self.inbox) {
            match parcel {
                Parcel::Item(item) => self.endpoint.handle_item(now, item),
                Parcel::Status(status) if self.heard.as_ref() == Some(&status) => {}
                Parcel::Status(status) => self.endpoint.handle_status(now, self.heard.insert(status).clone()),
            }
        }
        if self.endpoint.poll_timeout().is_some_and(|timeout| timeout <= now) {
            self.endpoint.handle_timeout(now);
        }
    }

    fn work_disk(&mut self, now: Instant, speed: f64, dice: &mut Dice) {
        for (worker, stage) in self.workers.iter_mut().filter(|(worker, _)| Some(*worker) != self.hung) {
            *stage = match std::mem::take(stage) {
                stage @ Stage::Queued(_) if Some(*worker) == self.hangs_in_job => stage,
                Stage::Queued(job) if dice.random_bool(speed) => Stage::Finished(self.store.run(job)),
                Stage::Finished(done) if dice.random_bool(speed) => {
                    self.endpoint.handle_done(now, done);
                    Stage::Idle
                }
                stage => stage,
            };
            if let Stage::Idle = stage {
                *stage = self.endpoint.poll_job(now, *worker).map_or(Stage::Idle, Stage::Queued);
            }
        }
    }

    fn call_mesh(&mut self, now: Instant, out: &mut Channel, dice: &mut Dice) {
        while let Some(call) = self.endpoint.poll_mesh() {
            match call {
                MeshCall::Send { item, .. } | MeshCall::SendIfIdle(_, item) => {
                    out.send(now, Parcel::Item(item.join()), dice)
                }
                MeshCall::Clear => out.clear(),
                MeshCall::ClearBulk => out.clear_bulk(),
                MeshCall::Join(_) => {}
                MeshCall::Lead(_) | MeshCall::Follow => (self.status, self.heard, self.asker) = Default::default(),
                MeshCall::SetStatus(status) => {
                    assert!(status.len() <= STATUS_BYTES_MAX);
                    out.send(now, Parcel::Status(self.status.insert(status).clone()), dice);
                }
            }
        }
        if let Some(status) = self.status.as_ref().filter(|_| self.repeat_at <= now) {
            self.repeat_at = now + STATUS_PERIOD;
            // One that is dismissed leaves the mesh.
            if !self.endpoint.report().stop.is_some_and(Stop::is_dismissal) {
                out.carry(now, Parcel::Status(status.clone()), dice);
            }
        }
    }
}
