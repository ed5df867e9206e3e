//! Searches the sender's log for producers' positions. One read of a segment serves all who wait for it.
//!
//! The log has no index of producers, and after a failover thousands of them ask about the same few segments.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use scree_log::{Cursor, Span};

use crate::batch::Batch;
use crate::limits::LOOKUP_BYTES;
use crate::store::invalid;
use crate::{Count, ProducerId, Store};

/// In one answer. A lookup ends with the batch in which it has found so many.
pub(super) const ANSWER_RUNS_MAX: usize = 256;

/// Consecutive messages of one producer, at consecutive positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placement {
    pub seqs: Span,
    /// `None` if the sender's log has them no longer.
    pub first_position: Option<u64>,
}

/// Clones are handles. No lock is held during a read.
#[derive(Clone, Default)]
pub struct Searches(Arc<Mutex<Vec<Weak<Mutex<State>>>>>);

/// One call's.
pub struct Search {
    all: Searches,
    state: Arc<Mutex<State>>,
    /// It keeps its place from one step to the next.
    cursor: Option<Box<Cursor>>,
}

/// The log can be read only forwards from the start of a segment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// The messages before `seq` are at `position` or before, and the wanted one is among them.
    Back { seq: u64, position: u64 },
    /// The wanted one is at this position or later.
    Forward(u64),
}

struct State {
    producer: ProducerId,
    direction: Option<Direction>,
    /// The seq that the call waits for, and how far the log has all that is saved.
    wanted: Option<(u64, u64)>,
    found: VecDeque<Placement>,
    is_at_hole: bool,
}

/// One search's share in the read of a segment.
struct Rider {
    state: Arc<Mutex<State>>,
    boarded: Direction,
    direction: Direction,
    seq: u64,
    through: u64,
    found: VecDeque<Placement>,
    /// The end of the batch with which it had found enough.
    filled_at: Option<u64>,
}

impl Searches {
    pub fn join(&self, producer: ProducerId) -> Search {
        let state = State { producer, direction: None, wanted: None, found: VecDeque::new(), is_at_hole: false };
        let (state, mut all) = (Arc::new(Mutex::new(state)), lock(&self.0));
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
            let left = all.len();
            all.reserve(left);
        }
        all.push(Arc::downgrade(&state));
        Search { all: self.clone(), state, cursor: None }
    }

    fn waiting_in(&self, segment: Span) -> BTreeMap<ProducerId, Vec<Rider>> {
        let (all, mut riders) = (lock(&self.0).clone(), BTreeMap::<_, Vec<_>>::new());
        for shared in all.iter().filter_map(Weak::upgrade) {
            let state = lock(&shared);
            if let Some((direction, seq, through)) = state.waiting().filter(|it| segment.contains(it.0.position())) {
                let (boarded, found) = (direction, VecDeque::new());
                let rider = Rider { state: shared.clone(), boarded, direction, seq, through, found, filled_at: None };
                riders.entry(state.producer).or_default().push(rider);
            }
        }
        riders
    }
}

impl Search {
    /// It goes on from where it is, or else from `start`. It waits while the log lacks some of what is `saved`.
    pub fn want(&self, seq: u64, start: Direction, saved: Option<u64>) {
        let mut state = lock(&self.state);
        state.direction.get_or_insert(start);
        state.wanted = saved.map(|through| (seq, through));
    }

    /// The run with that message. It has no position if the search has come to a hole that `is_final`.
    pub fn outcome(&self, seq: u64, is_final: impl Fn(u64) -> bool) -> Option<Placement> {
        let mut state = lock(&self.state);
        if let Some(Direction::Back { seq: end, position }) = state.direction
            && state.is_at_hole
            && is_final(position)
        {
            let unknown = Placement { seqs: Span::new(seq, end - 1), first_position: None };
            (state.direction, state.found, state.is_at_hole) = (None, [unknown].into(), false);
        }
        run_with(&state.found, seq)
    }

    pub fn release_before(&self, seq: u64) {
        let mut state = lock(&self.state);
        state.wanted.take_if(|(wanted, _)| *wanted < seq);
        if state.found.back().is_some_and(|run| run.seqs.last < seq) {
            state.found = VecDeque::new();
        }
    }

    pub fn bytes(&self) -> usize {
        lock(&self.state).found.capacity() * size_of::<Placement>()
    }

    /// Blocks until it has found something, has come to a hole, or has read about [`LOOKUP_BYTES`].
    pub fn advance(&mut self, store: &Store) -> io::Result<()> {
        let mut bytes = 0;
        while bytes < LOOKUP_BYTES {
            let Some((direction, _, through)) = lock(&self.state).waiting() else { break };
            let Some(segment) = store.log().segment_around(direction.position()) else {
                self.note_hole(store, direction, through);
                break;
            };
            let mut riders = self.all.waiting_in(segment);
            let cursor = self.cursor.get_or_insert_with(|| Cursor::new(store.log(), segment.first).into());
            let read = read_for(&mut riders, cursor, segment, &mut bytes);
            cursor.rest();
            let read = read?;
            riders.into_values().flatten().for_each(|rider| rider.alight(read));
            // Damage that has turned up is a hole the next time.
            if lock(&self.state).direction == Some(direction) {
                break;
            }
        }
        Ok(())
    }

    fn note_hole(&self, store: &Store, direction: Direction, saved: u64) {
        let mut state = lock(&self.state);
        match direction {
            _ if state.direction != Some(direction) => {}
            Direction::Back { position, .. } => {
                store.note_awaited_back(position, saved);
                state.is_at_hole = true;
            }
            Direction::Forward(_) => state.direction = None,
        }
    }
}

impl Direction {
    fn position(self) -> u64 {
        let (Direction::Back { position, .. } | Direction::Forward(position)) = self;
        position
    }
}

impl State {
    fn waiting(&self) -> Option<(Direction, u64, u64)> {
        let (direction, (seq, through)) = self.direction.zip(self.wanted)?;
        (self.found.is_empty() && direction.position() <= through).then_some((direction, seq, through))
    }
}

impl Rider {
    fn needs(&self, segment: Span) -> Span {
        match self.boarded {
            Direction::Back { .. } => Span::new(segment.first, segment.last.min(self.through)),
            Direction::Forward(first) => Span::new(first, segment.last.min(self.through)),
        }
    }

    /// For each run of its producer's, in order.
    fn take(&mut self, run: Placement, batch: Span) {
        match &mut self.direction {
            Direction::Back { seq, .. } if !run.seqs.contains(self.seq) => *seq = run.seqs.first.min(*seq),
            Direction::Forward(_) if run.seqs.last < self.seq => {}
            _ => {
                self.found.push_back(run);
                self.direction = Direction::Forward(batch.last + 1);
                self.filled_at = (self.found.len() >= ANSWER_RUNS_MAX).then_some(batch.last);
            }
        }
    }

    /// All of `read` was read without a gap. It began where this one needed it to, or earlier.
    fn alight(self, read: Span) {
        let direction = match self.direction {
            Direction::Back { seq, position } if read.contains(position) => {
                Direction::Back { seq, position: read.first - 1 }
            }
            Direction::Back { .. } => self.boarded,
            Direction::Forward(next) if self.filled_at.is_none() => Direction::Forward(next.max(read.last + 1)),
            forward => forward,
        };
        let mut state = lock(&self.state);
        // Another read may have served it meanwhile.
        if state.direction == Some(self.boarded) && state.found.is_empty() {
            (state.direction, state.found, state.is_at_hole) = (Some(direction), self.found, false);
        }
    }
}

/// Gives the positions that it has read.
fn read_for(
    riders: &mut BTreeMap<ProducerId, Vec<Rider>>,
    cursor: &mut Cursor,
    segment: Span,
    bytes: &mut usize,
) -> io::Result<Span> {
    let needs = Vec::from_iter(riders.values().flatten().map(|rider| rider.needs(segment)));
    let first = needs.iter().map(|span| span.first).min().unwrap_or(segment.first);
    let (last, mut hungry) = (needs.iter().map(|span| span.last).max().unwrap_or(0), needs.len());
    cursor.seek(first);
    while cursor.position() <= last && hungry > 0 {
        let Some(record) = cursor.read()? else { break };
        *bytes += record.body.len();
        let batch = Batch::parse(record.body).map_err(invalid)?;
        for (producer, run) in runs_of(&batch) {
            let has_room = |rider: &&mut Rider| rider.filled_at.is_none_or(|end| end == batch.end.position);
            for rider in riders.get_mut(&producer).into_iter().flatten().filter(has_room) {
                let was_hungry = rider.filled_at.is_none();
                rider.take(run, batch.span());
                hungry -= usize::from(was_hungry && rider.filled_at.is_some());
            }
        }
    }
    Ok(Span::new(first, cursor.position() - 1))
}

pub(super) fn run_with(runs: &VecDeque<Placement>, seq: u64) -> Option<Placement> {
    runs.get(runs.partition_point(|run| run.seqs.last < seq)).filter(|run| run.seqs.contains(seq)).copied()
}

pub(super) fn runs_of(batch: &Batch) -> impl Iterator<Item = (ProducerId, Placement)> {
    batch.counts.iter().scan(batch.before.position, |before, &(producer, Count { seq, position, .. })| {
        let first = std::mem::replace(before, position) + 1;
        Some((producer, Placement { seqs: Span::new(seq - (position - first), seq), first_position: Some(first) }))
    })
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
