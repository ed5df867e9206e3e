//! The registers that hold the keeper's [`Retention`], and the damage that was found.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::NodeId;
use scree_log::{Disk, Span, Spans};

use super::kept::Kept;
use crate::retention::{Floors, Refusals, Retention};

/// What can grow is kept apart from what pruning has to write, so that a full disk can still be pruned.
pub struct Memory {
    pruning: Kept<Pruning>,
    receivers_floor: Kept<u64>,
    alarms: Kept<Alarms>,
    /// Stands in for `receivers_floor` until that is first written.
    first_floor: u64,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Pruning {
    senders_floor: u64,
    confirmations: BTreeMap<String, u64>,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Alarms {
    damaged: Vec<(u64, u64)>,
    lost: Vec<(u64, u64)>,
    refusals: Refusals,
}

impl Memory {
    pub fn open(node: NodeId, disk: Arc<dyn Disk>, held: &Spans) -> io::Result<Memory> {
        let pruning = Kept::<Pruning>::open(disk.clone(), "retention")?;
        let shared = pruning.get().filter(|_| node == NodeId::RECEIVER).map_or(0, |pruning| pruning.senders_floor);
        let first_floor = super::migration::receivers_floor(shared, held);
        let (receivers_floor, alarms) = (Kept::open(disk.clone(), "floor")?, Kept::open(disk, "alarms")?);
        Ok(Memory { pruning, receivers_floor, alarms, first_floor })
    }

    pub fn retention(&self) -> Retention {
        let Alarms { lost, refusals, .. } = self.alarms.get().cloned().unwrap_or_default();
        Retention { floors: self.floors(), confirmations: self.confirmations(), refusals, lost: spans(&lost) }
    }

    pub fn floors(&self) -> Floors {
        let receiver = self.receivers_floor.get().copied().unwrap_or(self.first_floor);
        Floors { sender: self.pruning.get().map_or(0, |pruning| pruning.senders_floor).max(receiver), receiver }
    }

    pub fn confirmations(&self) -> BTreeMap<String, u64> {
        self.pruning.get().map(|pruning| pruning.confirmations.clone()).unwrap_or_default()
    }

    pub fn damaged(&self) -> Spans {
        self.alarms.get().map(|alarms| spans(&alarms.damaged)).unwrap_or_default()
    }

    pub fn refusals(&self) -> Refusals {
        self.alarms.get().map(|alarms| alarms.refusals.clone()).unwrap_or_default()
    }

    /// Floors only rise. The receiver's goes first, or a crash could make pruning look like a loss.
    pub fn keep_pruning(&mut self, mut floors: Floors, confirmations: BTreeMap<String, u64>) -> io::Result<()> {
        floors.raise(self.floors());
        self.keep(floors, confirmations)
    }

    /// No floor is written beyond the checkpoint, but a slow backup can hold one from another time. After a rollback, it
    /// would pass new messages off as pruned.
    pub fn cut_floors(&mut self, highest: Floors) -> io::Result<()> {
        let Floors { sender, receiver } = self.floors();
        let floors = Floors { sender: sender.min(highest.sender), receiver: receiver.min(highest.receiver) };
        if floors == self.floors() { Ok(()) } else { self.keep(floors, self.confirmations()) }
    }

    pub fn keep_alarms(&mut self, damaged: &Spans, retention: &Retention) -> io::Result<()> {
        let pairs = |spans: &Spans| spans.iter().map(|span| (span.first, span.last)).collect();
        let refusals = retention.refusals.clone();
        self.alarms.update(Alarms { damaged: pairs(damaged), lost: pairs(&retention.lost), refusals })
    }

    pub fn mend(&mut self) -> io::Result<()> {
        [self.pruning.mend(), self.receivers_floor.mend(), self.alarms.mend()].into_iter().collect()
    }

    pub fn watch(&mut self, is_current: bool) -> io::Result<()> {
        self.receivers_floor.watch(is_current)?;
        self.pruning.watch(is_current)?;
        self.alarms.watch(is_current)
    }

    fn keep(&mut self, floors: Floors, confirmations: BTreeMap<String, u64>) -> io::Result<()> {
        self.receivers_floor.update(floors.receiver)?;
        self.pruning.update(Pruning { senders_floor: floors.sender, confirmations })
    }
}

fn spans(pairs: &[(u64, u64)]) -> Spans {
    pairs.iter().map(|&(first, last)| Span::new(first, last)).collect()
}
