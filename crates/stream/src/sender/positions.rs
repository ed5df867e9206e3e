//! Tells a producer where in the stream its saved messages are (`journal/control-room.md`).

use std::collections::{BTreeMap, VecDeque};
use std::io;

use scree_log::{Cursor, Span};

use super::Sender;
use crate::batch::Batch;
use crate::limits::LOOKUP_BYTES;
use crate::producers::RequestEnd;
use crate::store::invalid;
use crate::{Count, ProducerId, Store};

/// Runs that are remembered, in 5 to 25 MB. Older ones are looked up in the log.
const RECENT_RUNS_MAX: usize = 1 << 17;
/// In one answer. A lookup ends with the batch in which it has found so many.
const ANSWER_RUNS_MAX: usize = 256;

/// Consecutive messages of one producer, at consecutive positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placement {
    pub seqs: Span,
    /// `None` if the sender's log has them no longer.
    pub first_position: Option<u64>,
}

/// Belongs to one call. Alternate [`Sender::locate`] with [`Locator::look_up`].
pub struct Locator {
    producer: ProducerId,
    /// The first whose position the call has not been given.
    next_seq: u64,
    saved: Count,
    /// What the last lookup has found.
    found: VecDeque<Placement>,
    search: Option<Search>,
    is_at_hole: bool,
    /// The log may be searched, since it has all that is saved.
    is_stored: bool,
}

/// The log can be read only forwards from the start of a segment, and has no index of producers.
enum Search {
    /// The messages before `seq` are at `position` or before, and the next is one of them.
    Back { seq: u64, position: u64 },
    /// The next is at the cursor or later.
    Forward(Box<Cursor>),
}

/// The runs that were saved last.
#[derive(Default)]
pub struct Recent {
    runs: BTreeMap<ProducerId, VecDeque<Placement>>,
    /// Whose they are, oldest first.
    order: VecDeque<ProducerId>,
}

impl Sender {
    /// The next positions that take no disk, up to message `last_seq`. `saved` is from an answer that covers it.
    pub fn locate(&self, locator: &mut Locator, saved: Count, last_seq: u64) -> Vec<Placement> {
        locator.saved = saved;
        locator.is_stored = self.tenure.as_ref().is_none_or(|tenure| tenure.stored >= saved.position);
        let recent = self.backlog.recent.runs.get(&locator.producer);
        let mut placements = Vec::new();
        while locator.next_seq <= last_seq && placements.len() < ANSWER_RUNS_MAX {
            let next = locator.next_seq;
            let known = [Some(&locator.found), recent].into_iter().flatten().find_map(|runs| run_with(runs, next));
            let known =
                known.or_else(|| request_with(self.backlog.saved()?.counts.request_ends(locator.producer), next));
            let Some(run) = known.or_else(|| self.give_up_search(locator)) else {
                let oldest =
                    recent.and_then(VecDeque::front).and_then(|it| Some((it.seqs.first, it.first_position? - 1)));
                let (seq, position) = oldest.unwrap_or((u64::MAX, 0)).min((saved.seq + 1, saved.position));
                locator.search.get_or_insert(Search::Back { seq, position });
                break;
            };
            let seqs = Span::new(next, last_seq.min(run.seqs.last));
            let first_position = run.first_position.map(|first| first + (next - run.seqs.first));
            placements.push(Placement { seqs, first_position });
            locator.next_seq = seqs.last + 1;
        }
        if run_with(&locator.found, locator.next_seq).is_none() {
            locator.found = VecDeque::new();
        }
        placements
    }

    /// If it has come to positions that no backfill will bring, gives the messages that it leaves unknown.
    fn give_up_search(&self, locator: &mut Locator) -> Option<Placement> {
        let Some(Search::Back { seq, position }) = locator.search else { return None };
        (locator.is_at_hole && self.backfiller.absences().is_final(position)).then(|| {
            let unknown = Placement { seqs: Span::new(locator.next_seq, seq - 1), first_position: None };
            (locator.search, locator.found, locator.is_at_hole) = (None, [unknown].into(), false);
            unknown
        })
    }
}

impl Locator {
    pub fn new(producer: &str, first_seq: u64) -> Locator {
        Locator {
            producer: ProducerId::of(producer),
            next_seq: first_seq.max(1),
            saved: Count::default(),
            found: VecDeque::new(),
            search: None,
            is_at_hole: false,
            is_stored: false,
        }
    }

    pub fn has_passed(&self, seq: u64) -> bool {
        self.next_seq > seq
    }

    /// What it holds in memory.
    pub fn bytes(&self) -> usize {
        self.found.capacity() * size_of::<Placement>()
    }

    /// Blocks while it reads about [`LOOKUP_BYTES`] of the sender's log.
    pub fn look_up(&mut self, store: &Store) -> io::Result<()> {
        let mut bytes = 0;
        self.is_at_hole = false;
        while self.is_stored && !self.is_at_hole && bytes < LOOKUP_BYTES && self.found.len() < ANSWER_RUNS_MAX {
            match &mut self.search {
                &mut Some(Search::Back { seq, position }) => self.search_segment(store, seq, position, &mut bytes)?,
                Some(Search::Forward(cursor)) if cursor.position() <= self.saved.position => {
                    match next_runs(cursor, self.producer, &mut bytes)? {
                        Some(runs) => self.found.extend(runs.iter().filter(|run| run.seqs.last >= self.next_seq)),
                        None => self.search = None,
                    }
                }
                _ => break,
            }
        }
        if let Some(Search::Forward(cursor)) = &mut self.search {
            cursor.rest();
        }
        Ok(())
    }

    fn search_segment(&mut self, store: &Store, mut seq: u64, last: u64, bytes: &mut usize) -> io::Result<()> {
        let (log, held) = (store.log(), store.log().held());
        let Some((span, segment)) = held.around(last).zip(log.segment_around(last)) else {
            store.note_awaited_back(last, self.saved.position);
            self.is_at_hole = true;
            return Ok(());
        };
        let first = span.first.max(segment.first);
        let mut cursor = Box::new(Cursor::new(log, first));
        while cursor.position() <= last {
            // Damage that turns up is a hole the next time.
            let Some(runs) = next_runs(&mut cursor, self.producer, bytes)? else { return Ok(()) };
            if let Some(index) = runs.iter().position(|run| run.seqs.contains(self.next_seq)) {
                self.found.extend(&runs[index..]);
                self.search = Some(Search::Forward(cursor));
                return Ok(());
            }
            seq = runs.first().map_or(seq, |run| seq.min(run.seqs.first));
        }
        self.search = Some(Search::Back { seq, position: first - 1 });
        Ok(())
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

fn run_with(runs: &VecDeque<Placement>, seq: u64) -> Option<Placement> {
    runs.get(runs.partition_point(|run| run.seqs.last < seq)).filter(|run| run.seqs.contains(seq)).copied()
}

fn request_with(ends: &[RequestEnd], seq: u64) -> Option<Placement> {
    let [before, end] = ends.array_windows().find(|[before, end]| before.seq < seq && seq <= end.seq)?;
    let seqs = Span::new(before.seq + 1, end.seq);
    Some(Placement { seqs, first_position: end.position.checked_sub(seqs.last - seqs.first) })
}

fn runs_of(batch: &Batch) -> impl Iterator<Item = (ProducerId, Placement)> {
    batch.counts.iter().scan(batch.before.position, |before, &(producer, Count { seq, position, .. })| {
        let first = std::mem::replace(before, position) + 1;
        Some((producer, Placement { seqs: Span::new(seq - (position - first), seq), first_position: Some(first) }))
    })
}

/// The producer's, in the batch at the cursor. `None` at a hole.
fn next_runs(cursor: &mut Cursor, producer: ProducerId, bytes: &mut usize) -> io::Result<Option<Vec<Placement>>> {
    let Some(record) = cursor.read()? else { return Ok(None) };
    *bytes += record.body.len();
    let batch = Batch::parse(record.body).map_err(invalid)?;
    Ok(Some(runs_of(&batch).filter(|&(of, _)| of == producer).map(|(_, run)| run).collect()))
}
