//! The promises, judged by what the applications are told. It looks into no member.
//!
//! A disaster, in which a majority's disks go back or a seat is excused, forgives all that is not saved. The promises
//! hold again from the first recovery epoch that is granted afterwards.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use scree_group::{Point, Recovered};
use scree_log::Record;

use crate::State;

/// How often each thing happened.
pub type Tally = BTreeMap<&'static str, u64>;

/// What a machine has told its peers that it has synced.
#[derive(Clone, Copy, Debug, Default)]
pub struct Promise {
    pub term: u64,
    /// Acknowledged in that term.
    pub index: u64,
    /// The index of the furthest snapshot that it was sent. What that covers may go before it is stored.
    pub covered: u64,
}

pub struct Checker {
    /// Every state that was ever proposed, with the one before and the body that leads to it.
    proposals: BTreeMap<State, (State, Bytes)>,
    /// Of the points that proposals were given.
    digests: BTreeSet<u64>,
    /// What is committed, by count.
    history: Vec<State>,
    /// The body of each entry that was ever committed, with its last position. No disaster forgives destroying one.
    accepted: BTreeSet<(u64, Bytes)>,
    leaders: BTreeMap<u64, usize>,
    /// By the term and the candidate, the machines that have voted for it and have promised that they synced.
    votes: BTreeMap<(u64, usize), BTreeSet<usize>>,
    /// The lowest term that the promises cover.
    first_term: u64,
    is_recovering: bool,
    pub disasters: u32,
    pub tally: Tally,
}

impl Default for Checker {
    fn default() -> Checker {
        Checker {
            proposals: BTreeMap::new(),
            digests: BTreeSet::new(),
            history: vec![State::default()],
            accepted: BTreeSet::new(),
            leaders: BTreeMap::new(),
            votes: BTreeMap::new(),
            first_term: 1 << 32,
            is_recovering: true,
            disasters: 0,
            tally: Tally::new(),
        }
    }
}

impl Checker {
    pub fn count(&mut self, what: &'static str) {
        *self.tally.entry(what).or_default() += 1;
    }

    pub fn committed(&self) -> State {
        *self.history.last().expect("it has the origin")
    }

    /// No leader has taken batches since the last disaster.
    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    /// Whether the term is from after the last disaster.
    pub fn covers(&self, term: u64) -> bool {
        term >= self.first_term
    }

    /// From this state back to the origin.
    pub fn ancestry(&self, state: State) -> impl Iterator<Item = State> {
        std::iter::successors(Some(state), |state| self.proposals.get(state).map(|(before, _)| *before))
    }

    /// The batches that lead to this state, each with its last position, from the last back.
    pub fn batches(&self, state: State) -> impl Iterator<Item = (u64, &Bytes)> {
        self.ancestry(state).filter_map(|state| {
            let (before, body) = self.proposals.get(&state)?;
            (before.position < state.position).then_some((state.position, body))
        })
    }

    pub fn note_proposal(&mut self, before: State, body: Bytes, after: State, point: Point) {
        self.digests.insert(point.digest);
        self.proposals.insert(after, (before, body));
    }

    pub fn note_disaster(&mut self, next_recovery_epoch: u32) {
        (self.first_term, self.is_recovering) = (u64::from(next_recovery_epoch) << 32, true);
        self.disasters += 1;
    }

    pub fn note_synced_vote(&mut self, term: u64, candidate: usize, voter: usize) {
        self.votes.entry((term, candidate)).or_default().insert(voter);
    }

    /// A machine acts as the leader. Votes without a sync may be forgotten, so they make no majority.
    pub fn check_elected(&self, term: u64, machine: usize, majority: usize) {
        let votes = self.votes.get(&(term, machine)).map_or(0, BTreeSet::len);
        assert!(1 + votes >= majority, "a leader lacks a majority of synced votes");
    }

    /// A machine may take batches.
    pub fn check_lead(&mut self, machine: usize, term: u64, state: State, saved: State) {
        assert!(term >= self.first_term, "a leader takes batches in a recovery epoch from before the disaster");
        assert_eq!(self.leaders.insert(term, machine), None, "a term has two leaders");
        if std::mem::take(&mut self.is_recovering) {
            self.history = self.ancestry(state).collect();
            self.history.reverse();
            assert!(self.history.contains(&saved), "what was saved is lost");
        }
    }

    /// An application has come to this state by an entry of this term.
    pub fn check_commit(&mut self, term: u64, state: State) {
        assert!(state.count == 0 || self.proposals.contains_key(&state), "a member applies what nobody proposed");
        if term < self.first_term || self.is_recovering {
            return;
        }
        match self.history.get(state.count as usize) {
            Some(committed) => assert_eq!(state, *committed, "a committed entry is replaced"),
            None => {
                // An adoption covers entries that nobody may have applied.
                self.check_commit(term, self.proposals[&state].0);
                self.history.push(state);
                self.accepted.insert((state.position, self.proposals[&state].1.clone()));
                self.count("entries committed");
            }
        }
    }

    pub fn check_start(&self, recovered: &Recovered, promise: Promise) {
        let end = recovered.snapshot.point.index + recovered.entries.len() as u64;
        assert!(
            (recovered.term, end.max(promise.covered)) >= (promise.term, promise.index),
            "a vote or an acknowledgement was not synced: {promise:?}, but term {} and index {end}",
            recovered.term
        );
        let mut batches = recovered.entries.iter().filter(|entry| entry.span().is_some());
        assert!(
            batches.all(|batch| self.digests.contains(&batch.point.digest)),
            "a batch has changed its index or term"
        );
    }

    /// A disk has removed or truncated an intact record.
    pub fn check_destroyed(&self, record: &Record, has_copy: impl FnOnce() -> bool) {
        let is_accepted = self.accepted.contains(&(record.span.last, record.body.clone()));
        assert!(!is_accepted || has_copy(), "the last copy of an accepted batch is destroyed");
    }

    pub fn check_read(&mut self, committed_at_begin: State, state: State) {
        assert!(state.count >= committed_at_begin.count, "a read misses what was committed before it began");
        self.count("reads confirmed");
    }
}
