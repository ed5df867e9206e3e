//! One endpoint's machine: its disk, and the process that joins the endpoint to its port.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use scree_base::{Charter, Instant, SecretKey, Verified};
use scree_faults::{Disk, Unsynced};
use scree_log::SimDisk;
use scree_mesh::{Event, Port};
use scree_stream::{Endpoint, Job, OpenError, PortCall, Store, Worker};

use crate::ends::exclude;
use crate::{Boot, Score};

const WORKERS: [Worker; 2] = [Worker::Commit, Worker::Background];
/// About what a write and a sync take on a fast disk.
const JOB_TIME_US: Range<u64> = 200..500;
/// A job that a crash interrupts has made fewer changes to the disk than this.
const CHANGES_BEFORE_CRASH_MAX: u32 = 4;

pub struct Site<E> {
    disk: SimDisk,
    backup: SimDisk,
    pub running: Option<Running<E>>,
}

pub struct Running<E> {
    pub port: Port,
    pub endpoint: E,
    pub store: Store,
    pub wake_at: Option<Duration>,
    /// Of the items that the endpoint has given its port, probes aside.
    pub item_bytes: usize,
    /// For each worker, the job under way and when it ends.
    jobs: [Option<(Duration, Job)>; 2],
}

impl<E: Endpoint> Site<E> {
    pub fn new(disk: SimDisk) -> Site<E> {
        Site { backup: disk.snapshot(), disk, running: None }
    }

    pub fn start(
        &mut self,
        boot: Boot,
        disk: Disk,
        open: impl FnOnce(Arc<dyn scree_log::Disk>, &Verified<Charter>, SecretKey) -> Result<(E, Store), OpenError>,
    ) {
        match disk {
            Disk::Kept => {}
            Disk::Empty => self.disk = SimDisk::default(),
            Disk::Snapshot => self.disk = self.backup.snapshot(),
        }
        let opened = open(Arc::new(self.disk.clone()), &boot.charter, boot.key.clone());
        let (endpoint, store) = opened.expect("no crash leaves a disk that cannot be opened");
        let port = Port::new(boot.charter, boot.key, boot.settings, boot.seed);
        self.running = Some(Running { port, endpoint, store, wake_at: None, item_bytes: 0, jobs: [None, None] });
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

    pub fn snapshot(&mut self) {
        self.backup = self.disk.snapshot();
    }
}

impl<E: Endpoint> Running<E> {
    pub fn take_inputs(&mut self, now: Duration, clock: Instant, score: &mut Score) {
        while let Some(event) = self.port.poll_event() {
            match event {
                Event::Item(item) => self.endpoint.handle_item(clock, item.join()),
                Event::Status(status) => self.endpoint.handle_status(clock, status),
                Event::Convicted(conviction) => exclude(&mut self.port, &conviction, now, clock, score),
            }
        }
        for (_, job) in self.jobs.iter_mut().filter_map(|slot| slot.take_if(|(ends, _)| *ends <= now)) {
            self.endpoint.handle_done(clock, self.store.run(job));
        }
        if self.endpoint.poll_timeout().is_some_and(|deadline| deadline <= clock) {
            self.endpoint.handle_timeout(clock);
        }
    }

    pub fn give_outputs(&mut self, now: Duration, clock: Instant, rng: &mut impl Rng) {
        for (slot, worker) in self.jobs.iter_mut().zip(WORKERS).filter(|(slot, _)| slot.is_none()) {
            let job = self.endpoint.poll_job(clock, worker);
            *slot = job.map(|job| (now + Duration::from_micros(rng.random_range(JOB_TIME_US)), job));
        }
        while let Some(call) = self.endpoint.poll_port() {
            match call {
                PortCall::Send { lane, item, payload_bytes } => {
                    self.item_bytes += item.len();
                    self.port.send_in(lane, item, payload_bytes);
                }
                PortCall::SendIfIdle(lane, item) => self.port.send_if_idle(lane, item),
                PortCall::Clear => self.port.clear(),
                PortCall::ClearBulk => self.port.clear_bulk(),
                PortCall::Join(session) => self.port.join(session),
                PortCall::SetStatus(status) => self.port.set_status(status),
                PortCall::Lead(term) => self.port.lead(clock, term),
                PortCall::Follow => self.port.follow(clock),
            }
        }
        let timeout = self.endpoint.poll_timeout().map(|deadline| now + (deadline - clock));
        self.wake_at = self.jobs.iter().flatten().map(|&(ends, _)| ends).chain(timeout).min();
    }
}
