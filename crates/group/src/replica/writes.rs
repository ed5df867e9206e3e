//! The queue between the log in memory and the disk. Whatever gathers during one job forms the next.

use std::collections::VecDeque;

use crate::entry::{Entry, Label, Point, Snapshot};
use crate::job::{Batches, Done, Job, Step, Worker};
use crate::limits::{DISK_RETRY_TICKS, STALL_TICKS, STAND_ASIDE_TICKS, UNSYNCED_BYTES_MAX, WRITE_BYTES};

#[derive(Default)]
pub struct Writes {
    steps: VecDeque<Step>,
    queued_bytes: usize,
    running_bytes: usize,
    /// Jobs of the commit worker.
    begun: Barrier,
    done: Barrier,
    synced: Point,
    /// The last commit marker that was asked for, that a job was given, and that is synced.
    commit_marker: Point,
    begun_commit_marker: Point,
    vouched: Point,
    label: Option<Label>,
    /// Of the last entry that is no batch.
    last_other_index: u64,
    snapshots: u64,
    /// With the writes before it, and its position.
    compaction: Option<(Barrier, u64, Step)>,
    /// The last write that takes something out of the log.
    last_cut: Barrier,
    workers: [Slot; 2],
}

/// Stands for all that was queued at some moment.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub struct Barrier(u64);

#[derive(Default)]
struct Slot {
    /// For how many ticks its job has been unfinished.
    age: Option<u64>,
    /// A job that has failed, and the age at which it is tried again.
    retry: Option<(u64, Job)>,
    failure: Option<String>,
}

impl Writes {
    pub fn new(synced: Point, vouched: Point) -> Writes {
        Writes { synced, commit_marker: vouched, begun_commit_marker: vouched, vouched, ..Writes::default() }
    }

    pub fn vouch(&mut self, point: Point, label: Label) {
        (self.commit_marker, self.label) = (point, Some(label));
    }

    pub fn push(&mut self, step: Step) {
        // Elections may go on for ever around a member whose disk hangs.
        self.steps.pop_back_if(|last| matches!((last, &step), (Step::Term(_), Step::Term(_))));
        let cuts = step.cuts();
        self.steps.push_back(step);
        self.last_cut = if cuts { self.barrier() } else { self.last_cut };
    }

    pub fn append(&mut self, entry: &Entry) {
        self.queued_bytes += entry.bytes();
        match self.steps.back_mut() {
            _ if entry.span().is_none() => {
                self.last_other_index = entry.point.index;
                self.push(Step::Entry(entry.clone()));
            }
            Some(Step::Batches(batches)) if batches.bytes < WRITE_BYTES => batches.push(entry),
            _ => {
                let mut batches = Batches::default();
                batches.push(entry);
                self.push(Step::Batches(batches));
            }
        }
    }

    pub fn compact(&mut self, snapshot: Snapshot) {
        let (position, version) = (snapshot.point.position, self.next_version());
        self.compaction = Some((self.barrier(), position, Step::Compact { version, snapshot }));
    }

    pub fn adopt(&mut self, snapshot: Snapshot) {
        let version = self.next_version();
        self.push(Step::Adopt { version, snapshot });
    }

    pub fn install(&mut self, snapshot: Snapshot) {
        self.queued_bytes += snapshot.state.len();
        let version = self.next_version();
        self.push(Step::Install { version, snapshot });
    }

    pub fn reset(&mut self, snapshot: Snapshot) {
        let version = self.next_version();
        self.push(Step::Clear { version });
        self.install(snapshot);
    }

    /// `end` is that of the log in memory.
    pub fn poll_job(&mut self, worker: Worker, end: Point) -> Option<Job> {
        let slot = &mut self.workers[worker as usize];
        if let Some(age) = slot.age {
            return slot.retry.take_if(|(due, _)| *due <= age).map(|(_, job)| job);
        }
        let commit_marker =
            Some(self.commit_marker).filter(|&point| worker == Worker::Commit && point != self.begun_commit_marker);
        let steps = match worker {
            Worker::Commit if self.steps.is_empty() && commit_marker.is_none() => return None,
            Worker::Commit => {
                self.begun_commit_marker = self.commit_marker;
                self.begun.0 += 1;
                self.running_bytes = std::mem::take(&mut self.queued_bytes);
                std::mem::take(&mut self.steps)
            }
            // It needs only its own batches. On a full disk, the other writes may need the room that it makes.
            Worker::Background => {
                let has_batches = |position| self.last_cut <= self.done && position <= self.synced.position;
                let is_due =
                    |(barrier, position, _): &mut (Barrier, u64, Step)| *barrier <= self.done || has_batches(*position);
                [self.compaction.take_if(is_due)?.2].into()
            }
        };
        slot.age = Some(0);
        Some(Job {
            worker,
            steps,
            commit_marker,
            label: commit_marker.and(self.label).map(Box::new),
            end,
            reached: None,
            is_blocking: false,
        })
    }

    /// Gives the end of the log, if this job has synced it.
    pub fn handle_done(&mut self, Done { job, result }: Done) -> Option<Point> {
        let slot = &mut self.workers[job.worker as usize];
        let age = slot.age.expect("the job was this member's");
        if let Err(error) = result {
            if let Some(point) = job.reached.filter(|_| !job.steps.iter().chain(&self.steps).any(Step::cuts)) {
                (self.synced, self.last_cut) = (point, self.done);
            }
            (slot.failure, slot.retry) = (Some(error.to_string()), Some((age + DISK_RETRY_TICKS, job)));
            return None;
        }
        *slot = Slot::default();
        (job.worker == Worker::Commit).then(|| {
            (self.done, self.running_bytes, self.synced) = (self.begun, 0, job.end);
            self.vouched = self.begun_commit_marker;
            job.end
        })
    }

    /// Whether an entry that is no batch waits for that job, or its commit marker does.
    pub fn has_other_entries(&self, job: &Job) -> bool {
        self.vouched.index < self.last_other_index
            || job.steps.iter().chain(&self.steps).any(|step| matches!(step, Step::Entry(_)))
    }

    pub fn tick(&mut self) {
        self.workers.iter_mut().flat_map(|slot| &mut slot.age).for_each(|age| *age += 1);
    }

    pub fn barrier(&self) -> Barrier {
        Barrier(self.begun.0 + u64::from(!self.steps.is_empty()))
    }

    pub fn has_passed(&self, barrier: Barrier) -> bool {
        barrier <= self.done
    }

    pub fn is_idle(&self) -> bool {
        self.has_passed(self.barrier())
    }

    pub fn is_full(&self) -> bool {
        self.queued_bytes + self.running_bytes >= UNSYNCED_BYTES_MAX
    }

    pub fn is_stalled(&self) -> bool {
        self.workers[Worker::Commit as usize].age >= Some(STALL_TICKS)
    }

    pub fn is_long_stalled(&self) -> bool {
        self.workers[Worker::Commit as usize].age >= Some(STAND_ASIDE_TICKS)
    }

    pub fn synced(&self) -> Point {
        self.synced
    }

    pub fn vouched(&self) -> Point {
        self.vouched
    }

    pub fn failure(&self) -> Option<&str> {
        self.workers.iter().find_map(|slot| slot.failure.as_deref())
    }

    fn next_version(&mut self) -> u64 {
        self.snapshots += 1;
        self.snapshots
    }
}
