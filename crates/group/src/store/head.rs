//! Where the log grows: the register `raft` and the open segment.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::Signed;
use scree_log::{Appender, Disk, Log, Register};

use crate::entry::{Entry, Kind};
use crate::roster::Roster;

pub struct Head {
    pub appender: Appender,
    register: Register,
    value: Value,
    is_synced: bool,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Value {
    term: u64,
    roster: Option<Signed<Roster>>,
    /// All but batches, in order.
    entries: Vec<Entry>,
    /// Those that a start has cut with the batches around them, which it has set aside. Format 4 lacks them.
    #[borsh(deserialize_with = "read_if_any")]
    stranded: Vec<Entry>,
}

impl Head {
    pub fn open(disk: Arc<dyn Disk>, log: &Log) -> io::Result<Head> {
        let (register, value) = read(disk)?;
        Ok(Head { appender: Appender::urgent(log), register, value, is_synced: true })
    }

    pub fn stored_promises(disk: Arc<dyn Disk>) -> io::Result<(u64, Option<Signed<Roster>>)> {
        read(disk).map(|(_, value)| (value.term, value.roster))
    }

    pub fn promises(&self) -> (u64, Option<Signed<Roster>>) {
        (self.value.term, self.value.roster.clone())
    }

    pub fn entries(&self) -> &[Entry] {
        &self.value.entries
    }

    pub fn stranded(&self) -> &[Entry] {
        &self.value.stranded
    }

    /// Precedes a cut, and keeps a copy of what that takes until a snapshot has passed it.
    pub fn strand_after(&mut self, index: u64) {
        let is_new = |entry: &&Entry| entry.point.index > index && !self.stranded().contains(entry);
        let later: Vec<Entry> = self.entries().iter().filter(is_new).cloned().collect();
        later.into_iter().for_each(|entry| self.change().stranded.push(entry));
    }

    pub fn set_term(&mut self, term: u64) {
        self.change().term = term;
    }

    pub fn set_roster(&mut self, roster: Signed<Roster>) {
        self.change().roster = Some(roster);
    }

    pub fn push(&mut self, entry: Entry) {
        self.change().entries.push(entry);
    }

    pub fn cut_after(&mut self, index: u64) {
        if self.entries().last().is_some_and(|last| last.point.index > index) {
            self.change().entries.retain(|entry| entry.point.index <= index);
        }
    }

    /// Stores the register if it has changed, without the entries up to `compacted`. Only an adoption among those is
    /// worth a write of its own, since a start cuts the batches that follow one.
    pub fn sync(&mut self, compacted: u64) -> io::Result<()> {
        let mut covered = self.entries().iter().take_while(|entry| entry.point.index <= compacted);
        if !self.is_synced || covered.any(|entry| matches!(entry.kind, Kind::Adopt { .. })) {
            self.change().entries.retain(|entry| entry.point.index > compacted);
            self.change().stranded.retain(|entry| entry.point.index > compacted);
            self.register.store(&scree_base::encode(&self.value))?;
            self.is_synced = true;
        }
        Ok(())
    }

    pub fn watch(&mut self) -> io::Result<()> {
        if self.is_synced && self.register.is_tampered_with() {
            self.register.put_back(&scree_base::encode(&self.value))?;
        }
        self.appender.watch()
    }

    pub fn mend(&mut self) -> io::Result<()> {
        if self.is_synced { self.register.mend(&scree_base::encode(&self.value)) } else { Ok(()) }
    }

    fn change(&mut self) -> &mut Value {
        self.is_synced = false;
        &mut self.value
    }
}

fn read(disk: Arc<dyn Disk>) -> io::Result<(Register, Value)> {
    let (register, stored) = Register::open(disk, "raft")?;
    Ok((register, stored.map(|bytes| borsh::from_slice(&bytes)).transpose()?.unwrap_or_default()))
}

fn read_if_any(reader: &mut impl Read) -> io::Result<Vec<Entry>> {
    Vec::deserialize_reader(&mut reader.chain(&[0; 4][..]))
}
