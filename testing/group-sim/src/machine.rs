//! One server: its disk, and the process that runs on it.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use scree_base::Instant;
use scree_group::wire::{Body, Message};
use scree_group::{BadRoster, Config, Done, Job, Member, OnDamage, Standing, Store, Worker};
use scree_log::{Cursor, Log, SimDisk};

use crate::Millis;
use crate::application::Application;
use crate::checker::{Checker, Promise};
use crate::counted::Counted;

const SEGMENT_BYTES: u64 = 4096;

pub struct Machine {
    pub config: Config,
    pub disk: SimDisk,
    pub process: Option<Process>,
    pub sync_time: Millis,
    pub disk_hangs_until: Millis,
    pub paused_until: Millis,
    /// It has lost data, and has not been current since.
    pub is_old: bool,
    pub promise: Promise,
}

pub struct Process {
    pub member: Member,
    pub application: Application,
    disk: Arc<Counted<SimDisk>>,
    log: Log,
    store: Store,
    workers: [Option<(Millis, Work)>; 2],
}

/// A job takes effect after its first sync, and is reported after its last.
enum Work {
    Waiting(Job),
    Finishing(Done),
}

fn instant(now: Millis) -> Instant {
    Instant::START + Duration::from_millis(now)
}

impl Machine {
    pub fn new(config: Config, sync_time: Millis) -> Machine {
        let (disk, promise) = Default::default();
        Machine { config, disk, promise, process: None, sync_time, disk_hangs_until: 0, paused_until: 0, is_old: false }
    }

    /// It stays down if it has been replaced and knows, or if the disk's crash falls within the start.
    pub fn start(&mut self, now: Millis, application: Application, checker: &Checker, rng: &mut impl Rng) {
        assert!(self.process.is_none());
        let disk = Arc::new(Counted::new(self.disk.clone()));
        let opened = Log::open(disk.clone(), SEGMENT_BYTES, rng.random()).map_err(Into::into).and_then(|log| {
            // Only a disk that was tampered with may look damaged.
            let on_damage = if self.is_old { OnDamage::Truncate } else { OnDamage::Refuse };
            Store::open(disk.clone(), log.clone(), on_damage).map(|opened| (log, opened))
        });
        if self.disk.has_crashed() {
            return self.cut_power(rng);
        }
        let (log, (store, recovered)) = opened.expect("a folder must open");
        checker.check_start(&recovered, self.promise);
        disk.take_syncs();
        self.process = match Member::new(instant(now), self.config.clone(), recovered, rng.random()) {
            Err(BadRoster::NotSeated(_)) => None,
            member => Some(Process { member: member.unwrap(), application, disk, log, store, workers: [None, None] }),
        };
    }

    /// One that stands aside says that it has synced nothing.
    pub fn is_synced_vote(&self, body: &Body) -> bool {
        let own_bit = self.config.roster.seat_of(&self.config.key).map_or(0, |seat| 1 << seat);
        matches!(body, Body::Vote { is_pre_vote: false, excused, .. } if excused & own_bit == 0)
    }

    pub fn note_sent(&mut self, Message { header, body, .. }: &Message) {
        let index = match body {
            Body::Ack(point) => point.index,
            _ if self.is_synced_vote(body) => 0,
            _ => return,
        };
        if (header.term, index) > (self.promise.term, self.promise.index) {
            self.promise = Promise { term: header.term, index, ..self.promise };
        }
    }

    pub fn kill(&mut self) {
        (self.process, self.paused_until) = (None, 0);
        self.disk.crash_after(None);
        self.disk.fail_syncs(0);
    }

    pub fn cut_power(&mut self, rng: &mut impl Rng) {
        self.kill();
        self.disk.cut_power(rng);
    }

    pub fn is_current(&self) -> bool {
        let member = self.process.as_ref().map(|process| &process.member);
        member.is_some_and(|member| member.report().members[member.seat()].standing == Standing::Current)
    }

    /// Lets a millisecond pass.
    pub fn run(&mut self, now: Millis) -> Option<&mut Process> {
        let process = self.process.as_mut().filter(|_| now >= self.paused_until)?;
        process.member.handle_timeout(instant(now));
        for worker in [Worker::Commit, Worker::Background] {
            process.work(worker, now, self.sync_time, now < self.disk_hangs_until);
        }
        if now.is_multiple_of(250) {
            process.store.tend().ok();
            process.disk.take_syncs();
        }
        Some(process)
    }
}

impl Process {
    /// The segments must hold every batch that the application has applied since its last snapshot, once stored.
    pub fn check_segments(&self, checker: &Checker) {
        let Some(stored) = self.member.stored() else { return };
        let due = self.application.restored.point.position + 1..=stored.position;
        let batches: Vec<_> = checker.batches(self.application.state).filter(|(last, _)| due.contains(last)).collect();
        let mut cursor = Cursor::new(&self.log, *due.start());
        for (last, body) in batches.into_iter().rev() {
            let record = cursor.read().unwrap().expect("a stored batch is missing from the segments");
            assert_eq!((record.span.last, &record.body), (last, body), "the segments hold another batch");
        }
    }

    fn work(&mut self, worker: Worker, now: Millis, sync_time: Millis, hangs: bool) {
        let slot = &mut self.workers[worker as usize];
        while let Some((_, work)) = slot.take_if(|(due, _)| *due <= now && !hangs) {
            match work {
                Work::Waiting(job) => {
                    let done = self.store.run(job);
                    *slot = Some((now + self.disk.take_syncs().saturating_sub(1) * sync_time, Work::Finishing(done)));
                }
                Work::Finishing(done) => self.member.handle_done(done),
            }
        }
        if slot.is_none() {
            *slot = self.member.poll_job(worker).map(|job| (now + sync_time, Work::Waiting(job)));
        }
    }
}
