//! Tells a producer where in the stream its saved messages are (`journal/control-room.md`).

use std::collections::{BTreeMap, VecDeque};
use std::io;

use scree_log::Span;

use super::Sender;
use super::searches::{ANSWER_RUNS_MAX, Direction, Placement, Search, Searches, run_with, runs_of};
use crate::batch::Batch;
use crate::producers::RequestEnd;
use crate::{Count, ProducerId, Store};

/// Runs that are remembered, in 5 to 25 MB. Older ones are looked up in the log.
const RECENT_RUNS_MAX: usize = 1 << 17;

/// Belongs to one call. Alternate [`Sender::locate`] with [`Locator::look_up`].
pub struct Locator {
    producer: ProducerId,
    /// The first whose position the call has not been given.
    next_seq: u64,
    /// Once it has needed the log.
    search: Option<Search>,
}

/// The runs that were saved last.
#[derive(Default)]
pub struct Recent {
    runs: BTreeMap<ProducerId, VecDeque<Placement>>,
    /// Whose they are, oldest first.
    order: VecDeque<ProducerId>,
    /// For older ones. What they find is true for as long as this sender runs.
    searches: Searches,
}

impl Sender {
    /// The next positions that take no disk, up to message `last_seq`. `saved` is from an answer that covers it.
    pub fn locate(&self, locator: &mut Locator, saved: Count, last_seq: u64) -> Vec<Placement> {
        let is_stored = self.tenure.as_ref().is_none_or(|tenure| tenure.stored >= saved.position);
        let (producer, Recent { runs, searches, .. }) = (locator.producer, &self.backlog.recent);
        let (recent, mut placements) = (runs.get(&producer), Vec::new());
        while locator.next_seq <= last_seq && placements.len() < ANSWER_RUNS_MAX {
            let next = locator.next_seq;
            let is_final = |position| self.backfiller.absences().is_final(position);
            let known = recent
                .and_then(|runs| run_with(runs, next))
                .or_else(|| request_with(self.backlog.saved()?.counts.request_ends(producer), next))
                .or_else(|| locator.search.as_ref()?.outcome(next, is_final));
            let Some(run) = known else {
                let oldest =
                    recent.and_then(VecDeque::front).and_then(|it| Some((it.seqs.first, it.first_position? - 1)));
                let (seq, position) = oldest.unwrap_or((u64::MAX, 0)).min((saved.seq + 1, saved.position));
                let search = locator.search.get_or_insert_with(|| searches.join(producer));
                search.want(next, Direction::Back { seq, position }, is_stored.then_some(saved.position));
                break;
            };
            let seqs = Span::new(next, last_seq.min(run.seqs.last));
            let first_position = run.first_position.map(|first| first + (next - run.seqs.first));
            placements.push(Placement { seqs, first_position });
            locator.next_seq = seqs.last + 1;
        }
        locator.search.iter().for_each(|search| search.release_before(locator.next_seq));
        placements
    }
}

impl Locator {
    pub fn new(producer: &str, first_seq: u64) -> Locator {
        Locator { producer: ProducerId::of(producer), next_seq: first_seq.max(1), search: None }
    }

    pub fn has_passed(&self, seq: u64) -> bool {
        self.next_seq > seq
    }

    /// What it holds in memory. Another's lookup may add to that.
    pub fn bytes(&self) -> usize {
        self.search.as_ref().map_or(0, Search::bytes)
    }

    /// Blocks while it reads about [`LOOKUP_BYTES`](crate::limits::LOOKUP_BYTES) of the sender's log, for all locators that
    /// need those.
    pub fn look_up(&mut self, store: &Store) -> io::Result<()> {
        self.search.as_mut().map_or(Ok(()), |search| search.advance(store))
    }
}

impl Recent {
    pub fn note_saved(&mut self, batch: &Batch) {
        for (producer, run) in runs_of(batch) {
            if self.order.len() == RECENT_RUNS_MAX {
                self.forget_oldest();
            }
            self.runs.entry(producer).or_default().push_back(run);
            self.order.push_back(producer);
        }
    }

    fn forget_oldest(&mut self) {
        let producer = self.order.pop_front().expect("it is full");
        let runs = self.runs.get_mut(&producer).expect("each run is in both");
        runs.pop_front();
        if runs.is_empty() {
            self.runs.remove(&producer);
        } else if 4 * runs.len() < runs.capacity() {
            runs.shrink_to(2 * runs.len());
        }
    }
}

fn request_with(ends: &[RequestEnd], seq: u64) -> Option<Placement> {
    let [before, end] = ends.array_windows().find(|[before, end]| before.seq < seq && seq <= end.seq)?;
    let seqs = Span::new(before.seq + 1, end.seq);
    Some(Placement { seqs, first_position: end.position.checked_sub(seqs.last - seqs.first) })
}
