//! What is stored of the consumer groups. These types are a format: see `crates/stream/FORMATS.md`.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_stream::Revision;

use super::choosers::Choosers;
use super::client::Client;
use super::starts::{Starts, names};
use crate::Extent;

#[derive(Default, BorshDeserialize)]
pub struct Table {
    /// A group that is not listed has never committed. Otherwise its offset may have been lost with a disk.
    pub is_complete: bool,
    pub commits: BTreeMap<String, Commit>,
    /// Of the groups that have members, so that those carry on after a restart without a rebalance.
    pub rosters: BTreeMap<String, Roster>,
    /// Rises with each answer about an offset. The sender keeps it too, so that an old table shows.
    #[borsh(deserialize_with = "Revision::read_if_any")]
    pub revision: Option<Revision>,
    /// Format 4 ends before them.
    #[borsh(deserialize_with = "read_if_any")]
    pub starts: Starts,
    /// Format 5 ends before them.
    #[borsh(deserialize_with = "read_if_any")]
    pub choosers: Choosers,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    /// Of the next record to be consumed.
    pub offset: u64,
    pub metadata: String,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    pub generation: i32,
    /// No rebalance is under way.
    pub is_stable: bool,
    pub members: Vec<Profile>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Profile {
    /// Random, after the member's `client.id` and a hyphen if that names a group.
    pub id: String,
    /// Its `group.instance.id`.
    pub instance: Option<String>,
    pub session_timeout_ms: i32,
    pub rebalance_timeout_ms: i32,
}

impl Commit {
    pub fn at(offset: u64) -> Commit {
        Commit { offset, metadata: String::new() }
    }
}

impl Table {
    /// The only way in which a client changes an offset. Clients and networks reorder commits, and nothing tells a late
    /// one from a deliberate step back. So going back takes an operator.
    pub fn advance(&mut self, group: &str, commit: Commit, extent: Option<Extent>) -> Result<(), String> {
        let offset = commit.offset;
        if let Some(end) = extent.and_then(|extent| extent.end).filter(|&end| offset > end) {
            return Err(format!("the group {group:?} commits offset {offset}, and the stream ends at {end}"));
        }
        if let Some(before) = self.commits.get(group).map(|it| it.offset).filter(|&before| offset < before) {
            return Err(format!(
                "the group {group:?} commits offset {offset} after {before}; only `scree offsets --set` goes back"
            ));
        }
        self.set(group, commit);
        Ok(())
    }

    pub fn set(&mut self, group: &str, commit: Commit) {
        self.starts.forget(group);
        self.commits.insert(group.to_owned(), commit);
    }

    /// Where the group's next consumer is to go on, unless the group has never read.
    pub fn offset(&self, group: &str, present: &Range<u64>) -> Result<Option<Commit>, String> {
        if let Some(commit) = self.commits.get(group) {
            return Ok(Some(commit.clone()));
        }
        Ok(self.starts.offset(group, present)?.map(Commit::at))
    }

    /// Whether a member may have the partition, and could begin to read it without leaving a trace here.
    pub fn needs_offer(&self, group: &str) -> bool {
        let is_assigned = self.rosters.get(group).is_some_and(|roster| roster.generation > 0);
        is_assigned && !self.commits.contains_key(group) && self.starts.needs_offer(group)
    }

    /// The groups without a commit that this `client.id` names, among those in which a member has it.
    pub fn newcomers_named_by(&self, client: Client) -> Vec<String> {
        let is_new = |group: &&String| names(client.id, group) && !self.commits.contains_key(*group);
        self.groups_of(client).filter(is_new).cloned().collect()
    }

    pub fn groups_of(&self, client: Client) -> impl Iterator<Item = &String> {
        let is_own = move |member: &Profile| member.id.rsplit_once('-').is_some_and(|(id, _)| id == client.id);
        let groups = self.rosters.iter().filter(move |(_, roster)| roster.members.iter().any(is_own));
        groups.map(|(group, _)| group).filter(move |group| (client.may_confirm)(group))
    }

    pub fn knows(&self, group: &str) -> bool {
        self.commits.contains_key(group) || self.starts.contains(group) || self.rosters.contains_key(group)
    }

    /// Why a consumer of this group would start again from an end of the stream, if it would.
    pub fn find_fault(&self, group: &str, extent: Option<Extent>) -> Option<String> {
        let fault = match self.commits.get(group) {
            None if !self.is_complete => "may have had an offset that this receiver does not know".to_owned(),
            Some(&Commit { offset, .. }) if extent.is_some_and(|extent| extent.lacks(offset)) => {
                format!("is at offset {offset}, which is pruned or beyond the end")
            }
            _ => return None,
        };
        Some(format!("the group {group:?} {fault}; see `scree offsets --help`"))
    }
}

/// What is empty at the end is left out, so that a member of an earlier version can read it.
impl BorshSerialize for Table {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Table { is_complete, commits, rosters, revision, starts, choosers } = self;
        (is_complete, commits, rosters, revision).serialize(writer)?;
        match (starts.is_empty(), choosers.is_empty()) {
            (true, true) => Ok(()),
            (false, true) => starts.serialize(writer),
            (_, false) => (starts, choosers).serialize(writer),
        }
    }
}

/// Zeros stand for empty maps.
fn read_if_any<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(&mut reader.chain(&[0; 8][..]))
}
