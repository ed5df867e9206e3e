//! One stream on one endpoint's machine: its disks, and its part of the process.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use scree_base::{Charter, Instant, NodeId, PublicKey, SecretKey, Verified};
use scree_carrier::{Input, Port};
use scree_faults::{Disk, Fault, Unsynced};
use scree_log::SimDisk;
use scree_mesh::{MeshEndpoint, Routes};
use scree_stream::{Endpoint, Job, Machine, MeshCall, OpenError, Seated, Settings, Store, Worker};

use crate::{Boot, Score};

const WORKERS: [Worker; 2] = [Worker::Commit, Worker::Background];
/// About what a write and a sync take on a fast disk.
const JOB_TIME_US: Range<u64> = 200..500;
/// A job that a crash interrupts has made fewer changes to the disk than this.
const CHANGES_BEFORE_CRASH_MAX: u32 = 4;

type AnyDisk = Arc<dyn scree_log::Disk>;
/// Given the data folder and the anchor.
type OpenLone<E> =
    fn(AnyDisk, AnyDisk, &Verified<Charter>, SecretKey, Settings, [u8; 32]) -> Result<(E, Store), OpenError>;

pub struct Site<E> {
    disk: SimDisk,
    backup: SimDisk,
    /// A lone end's, which outlasts its data.
    anchor: SimDisk,
    pub is_isolated: bool,
    /// The least that a job takes.
    pub sync_time: Duration,
    pub running: Option<Running<E>>,
}

pub struct Running<E> {
    pub endpoint: Seated<E>,
    pub key: PublicKey,
    /// From its peers, each with its time of arrival and its writer.
    pub mailbox: VecDeque<(Duration, PublicKey, Letter)>,
    /// What the clients last saw it lead in.
    pub term_served: Option<u64>,
    pub store: Store,
    pub wake_at: Option<Duration>,
    /// Of the items that the stream has given the mesh, probes aside.
    pub item_bytes: usize,
    /// For each worker, the job under way and when it ends.
    jobs: [Option<(Duration, Job)>; 2],
}

/// One turn of a member's process.
pub struct Turn<'a> {
    pub member: NodeId,
    pub now: Duration,
    pub clock: Instant,
    pub mesh_endpoint: &'a mut MeshEndpoint,
}

pub enum Letter {
    Frame(Bytes),
    Routes(Box<Routes>),
    Hangup,
}

impl<E: Machine> Site<E> {
    pub fn new(disk: SimDisk) -> Site<E> {
        let (anchor, is_isolated, sync_time, running) = Default::default();
        Site { backup: disk.snapshot(), disk, anchor, is_isolated, sync_time, running }
    }

    pub fn start(&mut self, boot: &Boot, disk: Disk, settings: Settings, seed: [u8; 32], open_lone: OpenLone<E>) {
        match disk {
            Disk::Kept => {}
            Disk::Empty => self.disk = SimDisk::default(),
            Disk::Snapshot => self.disk = self.backup.snapshot(),
        }
        let (disk, key) = (Arc::new(self.disk.clone()), boot.key.clone());
        let opened = match boot.roster.clone() {
            Some(roster) => Seated::open(boot.clock, disk, None, &boot.charter, key, roster, settings, seed),
            None => open_lone(disk, Arc::new(self.anchor.clone()), &boot.charter, key, settings, seed)
                .map(|(machine, store)| (Seated::lone(machine), store)),
        };
        let key = boot.key.public().signing;
        let (endpoint, store) = opened.expect("no crash leaves a disk that cannot be opened");
        let (mailbox, term_served, wake_at, item_bytes, jobs) = Default::default();
        self.running = Some(Running { endpoint, key, mailbox, term_served, store, wake_at, item_bytes, jobs });
    }

    /// The jobs under way stop at some step of their work.
    pub fn kill(&mut self, unsynced: Unsynced, rng: &mut impl Rng) {
        let Some(Running { store, jobs, .. }) = self.running.take() else { return };
        for (_, job) in jobs.into_iter().flatten() {
            self.disk.crash_after(Some(rng.random_range(0..CHANGES_BEFORE_CRASH_MAX)));
            drop(store.run(job));
        }
        self.disk.crash_after(None);
        if unsynced == Unsynced::Lost {
            self.disk.cut_power(rng);
        }
    }

    pub fn handle_fault(&mut self, fault: &Fault, clock: Instant) {
        match (fault, &mut self.running) {
            (Fault::Isolate { .. }, _) => self.is_isolated = true,
            (Fault::Rejoin { .. }, _) => self.is_isolated = false,
            (&Fault::SlowSyncs { ms, .. }, _) => self.sync_time = Duration::from_millis(ms.into()),
            (Fault::Handover { .. } | Fault::Stop { .. }, Some(running)) => {
                running.endpoint.with_member(clock, |member| member.hand_over(None));
            }
            _ => {}
        }
    }

    pub fn snapshot(&mut self) {
        self.backup = self.disk.snapshot();
    }
}

impl<E: Machine> Running<E> {
    pub fn take_inputs(&mut self, turn: &mut Turn, inputs: Vec<Input>, score: &mut Score) {
        let Turn { now, clock, .. } = *turn;
        while let Some((_, from, letter)) = self.mailbox.pop_front_if(|(due, ..)| *due <= now) {
            match letter {
                Letter::Frame(frame) => {
                    if let Some(Err(flaw)) = self.endpoint.with_member(clock, |it| it.handle_frame(&from, &frame)) {
                        score.note_violation(now, format!("a member refused its peer's frame: {flaw}"));
                    }
                }
                Letter::Routes(routes) => turn.mesh_endpoint.import_routes(clock, *routes),
                Letter::Hangup => _ = self.endpoint.with_member(clock, |member| member.handle_hangup(&from)),
            }
        }
        inputs.into_iter().for_each(|input| input.feed(&mut self.endpoint, clock));
        for (_, job) in self.jobs.iter_mut().filter_map(|slot| slot.take_if(|(ends, _)| *ends <= now)) {
            self.endpoint.handle_done(clock, self.store.run(job));
        }
        if self.endpoint.poll_timeout().is_some_and(|deadline| deadline <= clock) {
            self.endpoint.handle_timeout(clock);
        }
    }

    /// Returns whether it has begun to lead in the mesh.
    pub fn give_outputs(&mut self, turn: &mut Turn, port: Port, sync_time: Duration, rng: &mut impl Rng) -> bool {
        let Turn { now, clock, .. } = *turn;
        for (slot, worker) in self.jobs.iter_mut().zip(WORKERS).filter(|(slot, _)| slot.is_none()) {
            let job = self.endpoint.poll_job(clock, worker);
            *slot = job.map(|job| (now + Duration::from_micros(rng.random_range(JOB_TIME_US)).max(sync_time), job));
        }
        let mut has_taken_over = false;
        while let Some(call) = self.endpoint.poll_mesh() {
            has_taken_over |= matches!(call, MeshCall::Lead(_));
            if let MeshCall::Send { item, .. } = &call {
                self.item_bytes += item.len();
            }
            port.apply(call, turn.mesh_endpoint, clock);
        }
        self.endpoint.check_invariants();
        let timeout = self.endpoint.poll_timeout().map(|deadline| now + (deadline - clock));
        self.wake_at = self.jobs.iter().flatten().map(|&(ends, _)| ends).chain(timeout).min();
        self.wake_at = self.wake_at.into_iter().chain(self.mailbox.front().map(|&(due, ..)| due)).min();
        has_taken_over
    }
}
