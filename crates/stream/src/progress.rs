//! What the receiver's anchor, or its group, remembers of each named reader (`journal/durable-confirmations.md`).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::token::FencingToken;
use crate::wire::Generation;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReaderRecords {
    /// The anchor's copy was damaged or another stream's, and no session has drawn the consequences yet.
    pub are_lost: bool,
    names: BTreeMap<String, Record>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub confirmed: u64,
    /// The first token of the lease's last holder, or a fence that is nobody's.
    pub holder: Option<FencingToken>,
    /// The first and last position that earlier holders may have been given, and not have carried out. After a
    /// rollback it begins with the first that may have gone to another message, and its end stands for a [`Bound`].
    pub fenced: Option<(u64, u64)>,
    /// Confirmations up to here may have been answered, and then lost with the receiver's whole site.
    pub forgotten_through: u64,
    /// The name's consumers may have carried out other messages than the stream now has.
    pub is_rolled_back: bool,
}

/// Keeps a name from beginning beyond a rollback.
#[derive(Clone, Copy, Default)]
pub struct Bound {
    /// The first position that the rollback may have reached.
    pub first: u64,
    /// The log had nothing from there on. Otherwise it has kept messages that the name may or may not have had.
    pub is_exact: bool,
    /// A read without a lease has begun before it. That may have been an operator's look, so it frees no store.
    pub has_had_read: bool,
    /// The last reader has tried to begin beyond it.
    pub has_refused: bool,
}

/// A bound's flags are taken off the highest number, which no position reaches.
const BOUND_FLAGS_MAX: u64 = 7;

impl Bound {
    fn at(first: u64) -> Bound {
        Bound { first, ..Bound::default() }
    }

    pub fn stored(self) -> Option<(u64, u64)> {
        let flags = u64::from(self.has_had_read) + 2 * u64::from(self.has_refused) + 4 * u64::from(self.is_exact);
        Some((self.first, u64::MAX - flags))
    }
}

impl Record {
    /// Until the name's gateway has begun before it, or the name has confirmed it.
    pub fn bound(&self) -> Option<Bound> {
        let (first, flags) = self.fenced.map(|(first, last)| (first, u64::MAX - last))?;
        let bound = Bound { first, has_had_read: flags & 1 > 0, has_refused: flags & 2 > 0, is_exact: flags & 4 > 0 };
        (flags <= BOUND_FLAGS_MAX && self.confirmed < first).then_some(bound)
    }

    pub fn first_undone(&self) -> Option<u64> {
        self.bound().map(|bound| bound.first)
    }

    /// Those that holders have had.
    pub fn contested(&self) -> Option<(u64, u64)> {
        self.fenced.filter(|&(_, last)| u64::MAX - last > BOUND_FLAGS_MAX)
    }

    /// Format 6 did not note how far a rollback had reached.
    pub fn reset(&mut self) {
        if let Some(bound) = self.bound() {
            self.fenced = Bound { has_refused: false, ..bound }.stored();
        }
        if std::mem::take(&mut self.is_rolled_back) {
            self.fenced = self.fenced.or(Bound::at(self.confirmed + 1).stored());
        }
    }

    /// No reader had seen more than `head`. Whoever has a token below `fence` may have been displaced.
    pub fn note_forgotten(&mut self, head: u64, fence: FencingToken) {
        (self.forgotten_through, self.holder) = (head, Some(fence));
    }
}

impl ReaderRecords {
    pub fn lost() -> ReaderRecords {
        ReaderRecords { are_lost: true, names: BTreeMap::new() }
    }

    /// The most that they can take with these names.
    pub fn bytes_max(names: &[String]) -> usize {
        let holder = Some(FencingToken { generation: Generation::default(), term: 0, count: 0 });
        let fullest = Record { holder, fenced: Some((0, 0)), ..Record::default() };
        let names = names.iter().map(|name| (name.clone(), fullest)).collect();
        scree_base::encode(&ReaderRecords { are_lost: false, names }).len()
    }

    /// Reads the last field of a record, which formats before 5 lack.
    pub fn read_if_any(reader: &mut impl Read) -> io::Result<ReaderRecords> {
        ReaderRecords::deserialize_reader(&mut reader.chain(&[0; 5][..]))
    }

    /// The names that are kept beside `listed`, since one may be left out by mistake. Those that have confirmed the
    /// least go once a group's note would not hold them all.
    fn unlisted(&self, listed: &[String]) -> impl Iterator<Item = &String> {
        let (mut bytes, listed) = (ReaderRecords::bytes_max(listed), BTreeSet::from_iter(listed));
        let is_kept = |(name, record): &(&String, &Record)| !listed.contains(name) && **record != Record::default();
        let mut others = Vec::from_iter(self.names.iter().filter(is_kept));
        others.sort_by_key(|(_, record)| Reverse(record.confirmed));
        others.into_iter().map(|(name, _)| name).take_while(move |name| {
            bytes += ReaderRecords::bytes_max(std::slice::from_ref(name)) - ReaderRecords::bytes_max(&[]);
            bytes < scree_group::NOTE_BYTES_MAX
        })
    }

    fn get(&self, name: &str) -> Record {
        self.names.get(name).copied().unwrap_or_default()
    }
}

/// The records on their way to the disk.
///
/// Their commits are counted apart from the stream's. Confirmations are what cures a full disk, so they must neither
/// wait for the next try of a batch that has found no room, nor pass for its success.
pub struct Progress {
    latest: ReaderRecords,
    synced: ReaderRecords,
    /// As this incarnation or term has found them.
    first: ReaderRecords,
    pub syncs: u64,
    pub is_writing: bool,
    /// The last commit was theirs, so the next is the stream's if it has one.
    pub has_had_turn: bool,
    /// The last write has failed.
    pub is_failing: bool,
    /// A session has shown whether the anchor was old, and whether the stream was rolled back.
    pub is_judged: bool,
}

impl Progress {
    pub fn new(stored: ReaderRecords, names: &[String]) -> Progress {
        let unlisted = stored.unlisted(names);
        let names = names.iter().chain(unlisted).map(|name| (name.clone(), stored.get(name))).collect();
        let synced = ReaderRecords { names, ..stored };
        Progress {
            latest: synced.clone(),
            first: synced.clone(),
            synced,
            syncs: 0,
            is_writing: false,
            has_had_turn: false,
            is_failing: false,
            is_judged: false,
        }
    }

    pub fn latest(&self, name: &str) -> Record {
        self.latest.get(name)
    }

    pub fn synced(&self, name: &str) -> Record {
        self.synced.get(name)
    }

    /// What the sender keeps a copy of. A fence is nobody's token.
    pub fn shared(&self, name: &str) -> (u64, Option<FencingToken>) {
        let Record { confirmed, holder, .. } = self.synced(name);
        (confirmed, holder.filter(|token| token.count > 0))
    }

    pub fn change(&mut self, name: &str, change: impl FnOnce(&mut Record)) {
        self.latest.names.get_mut(name).map(change);
    }

    /// For a name that is not listed, and whose holder only the sender remembers. It must fit a group's note.
    pub fn add_forgotten(&mut self, name: &str, head: u64, fence: FencingToken) {
        let names = || Vec::from_iter(self.latest.names.keys().cloned().chain([name.to_owned()]));
        if !self.latest.names.contains_key(name) && ReaderRecords::bytes_max(&names()) < scree_group::NOTE_BYTES_MAX {
            let record = Record { forgotten_through: head, holder: Some(fence), ..Record::default() };
            self.latest.names.insert(name.to_owned(), record);
        }
    }

    pub fn are_lost(&self) -> bool {
        self.latest.are_lost
    }

    /// Whether it has found a lower confirmation or an earlier holder than was `once_synced` for an exclusive name.
    pub fn began_behind(&self, once_synced: impl Fn(&str) -> (u64, Option<FencingToken>)) -> bool {
        let is_behind = |name: &str, it: &Record| {
            let (confirmed, holder) = once_synced(name);
            it.holder.is_some() && (it.confirmed < confirmed || it.holder < holder)
        };
        self.first.names.iter().any(|(name, record)| is_behind(name, record))
    }

    /// [For each name.](Record::note_forgotten)
    pub fn note_forgotten(&mut self, head: u64, fence: FencingToken) {
        self.latest.are_lost = false;
        self.latest.names.values_mut().for_each(|record| record.note_forgotten(head, fence));
    }

    /// All of them, if nothing is on its way to the disk.
    pub fn settled(&self) -> Option<&ReaderRecords> {
        Some(&self.synced).filter(|&synced| *synced == self.latest)
    }

    /// Takes the last records of the stream's last receiver in place of all that was found or feared. A reader may
    /// have confirmed more since the start.
    pub fn inherit(&mut self, last: &ReaderRecords) {
        for (name, record) in &mut self.latest.names {
            let last = last.get(name);
            *record = Record { confirmed: last.confirmed.max(record.confirmed), ..last };
        }
    }

    /// Positions from `first` on may go to other messages. Those up to `head` may as well have kept theirs.
    pub fn note_rollback(&mut self, first: u64, head: u64, fence: FencingToken) {
        for record in self.latest.names.values_mut() {
            let confirmed = record.confirmed.min(first.saturating_sub(1));
            let forgotten_through = record.confirmed.max(record.forgotten_through).min(head);
            let first = record.first_undone().map_or(first, |earlier| earlier.min(first));
            let fenced = Bound { is_exact: first > head, ..Bound::at(first) }.stored();
            *record = Record { confirmed, holder: Some(fence), fenced, forgotten_through, is_rolled_back: true };
        }
    }

    /// Once the anchor has the session, nothing else shows what that has found. So this goes to the disk first.
    pub fn has_unsynced_verdict(&self) -> bool {
        let is_news = |(name, latest): (&String, &Record)| {
            let synced = self.synced(name);
            latest.forgotten_through > synced.forgotten_through
                || latest.confirmed < synced.confirmed
                || latest.is_rolled_back && !synced.is_rolled_back
        };
        self.latest.are_lost != self.synced.are_lost || self.latest.names.iter().any(is_news)
    }

    pub fn begin_commit(&mut self) -> Option<ReaderRecords> {
        (!self.is_writing && self.latest != self.synced).then(|| {
            (self.is_writing, self.has_had_turn) = (true, true);
            self.latest.clone()
        })
    }

    pub fn note_synced(&mut self, records: ReaderRecords) {
        (self.synced, self.syncs, self.is_writing) = (records, self.syncs + 1, false);
    }
}

/// A group's log takes the records of all named readers in one note, whose tag is a byte.
pub fn do_readers_fit_a_group(names: &[String]) -> bool {
    ReaderRecords::bytes_max(names) < scree_group::NOTE_BYTES_MAX
}
