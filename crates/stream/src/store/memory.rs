//! The registers that hold the backfiller's [`Retention`], and the damage that was found.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::{Disk, Log, Span, Spans, is_full};

use super::anchor::of_anchor;
use super::kept::Kept;
use super::scan_age::ScanAge;
use crate::Role;
use crate::StreamId;
use crate::retention::{Refusals, Retention, Watermarks};

/// What can grow is kept apart from what pruning has to write, so that a full disk can still be pruned.
pub struct Memory {
    pruning: Kept<Pruning>,
    receivers_watermark: Kept<u64>,
    alarms: Kept<Alarms>,
    scan: Kept<u64>,
    pub scan_age: ScanAge,
    /// As they were found, or were last synced wherever they are kept.
    refusals: Refusals,
    anchored: Option<AnchoredRefusals>,
    /// Stands in for `receivers_watermark` until that is first written.
    first_watermark: u64,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Pruning {
    senders_watermark: u64,
    confirmations: BTreeMap<String, u64>,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Alarms {
    damaged: Vec<(u64, u64)>,
    lost: Vec<(u64, u64)>,
    refusals: Refusals,
}

/// A receiver tells a reader of its refusal before the sender has heard, so that must outlast the data folder.
struct AnchoredRefusals {
    kept: Kept<(Option<StreamId>, Refusals)>,
    stream: Option<StreamId>,
}

impl AnchoredRefusals {
    /// Another stream's stay until this one's change, since the data folder may be the wrong one.
    fn keep(&mut self, refusals: &Refusals, is_change: bool) -> io::Result<()> {
        let is_foreign = self.kept.get().is_some_and(|(stream, _)| stream.is_some() && *stream != self.stream);
        if !is_change && (is_foreign || refusals.version == 0) {
            Ok(())
        } else {
            self.kept.update((self.stream, refusals.clone())).map_err(of_anchor)
        }
    }
}

impl Memory {
    pub fn open(role: Role, disk: Arc<dyn Disk>, held: &Spans) -> io::Result<Memory> {
        let pruning = Kept::<Pruning>::open(disk.clone(), "retention")?;
        let shared = pruning.get().filter(|_| role == Role::Receiver).map_or(0, |pruning| pruning.senders_watermark);
        let first_watermark = super::legacy::registers::receivers_watermark(shared, held);
        let scan = Kept::open_or_discard(disk.clone(), "scan")?;
        let scan_age = ScanAge::open(disk.clone())?;
        let (receivers_watermark, alarms) = (Kept::open(disk.clone(), "floor")?, Kept::<Alarms>::open(disk, "alarms")?);
        let refusals = alarms.get().map(|alarms| alarms.refusals.clone()).unwrap_or_default();
        Ok(Memory { pruning, receivers_watermark, alarms, scan, scan_age, refusals, anchored: None, first_watermark })
    }

    /// Keeps the refusals in the anchor too, and says whether that had any version of them.
    pub fn anchor_refusals(&mut self, anchor: Arc<dyn Disk>, stream: Option<StreamId>) -> io::Result<bool> {
        let kept = Kept::<(Option<StreamId>, Refusals)>::open_or_discard(anchor, "refusals").map_err(of_anchor)?;
        let found = kept.get().filter(|(anchored, _)| anchored.is_none() || *anchored == stream);
        match found {
            Some((_, found)) if found.version >= self.refusals.version => self.refusals = found.clone(),
            // Either disk may be the old one, and a reset is easy to repeat.
            Some((_, found)) => self.refusals.readers.extend(found.readers.clone()),
            None => {}
        }
        let is_found = found.is_some();
        // A full disk does not hold up the start. Each tending tries again.
        self.anchored.insert(AnchoredRefusals { kept, stream }).keep(&self.refusals, false).ok();
        Ok(is_found)
    }

    pub fn retention(&self) -> Retention {
        let lost = self.alarms.get().map(|alarms| spans(&alarms.lost)).unwrap_or_default();
        Retention {
            watermarks: self.watermarks(),
            confirmations: self.confirmations(),
            refusals: self.refusals(),
            lost,
        }
    }

    pub fn watermarks(&self) -> Watermarks {
        let receiver = self.receivers_watermark.get().copied().unwrap_or(self.first_watermark);
        Watermarks { sender: self.pruning.get().map_or(0, |pruning| pruning.senders_watermark).max(receiver), receiver }
    }

    pub fn confirmations(&self) -> BTreeMap<String, u64> {
        self.pruning.get().map(|pruning| pruning.confirmations.clone()).unwrap_or_default()
    }

    pub fn damaged(&self) -> Spans {
        self.alarms.get().map(|alarms| spans(&alarms.damaged)).unwrap_or_default()
    }

    pub fn scan_place(&self) -> u64 {
        self.scan.get().copied().unwrap_or(0)
    }

    pub fn keep_scan_place(&mut self, place: u64) -> io::Result<()> {
        if place == self.scan_place() { Ok(()) } else { self.scan.set(place) }
    }

    pub fn refusals(&self) -> Refusals {
        self.refusals.clone()
    }

    /// Low watermarks only rise. The receiver's goes first, or a crash could make pruning look like a loss.
    pub fn keep_pruning(&mut self, mut watermarks: Watermarks, confirmations: BTreeMap<String, u64>) -> io::Result<()> {
        watermarks.raise(self.watermarks());
        self.keep(watermarks, confirmations)
    }

    /// No low watermark is written beyond the checkpoint, but a slow backup can hold one from another time. After a
    /// rollback, it would pass new messages off as pruned.
    pub fn cut_watermarks(&mut self, highest: Watermarks) -> io::Result<()> {
        let Watermarks { sender, receiver } = self.watermarks();
        let watermarks = Watermarks { sender: sender.min(highest.sender), receiver: receiver.min(highest.receiver) };
        if watermarks == self.watermarks() { Ok(()) } else { self.keep(watermarks, self.confirmations()) }
    }

    /// For a start, which a full disk must not hold up.
    pub fn raise_watermarks(&mut self, mut watermarks: Watermarks) -> io::Result<()> {
        watermarks.raise(self.watermarks());
        let kept = if watermarks == self.watermarks() { Ok(()) } else { self.keep(watermarks, self.confirmations()) };
        kept.or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })
    }

    pub fn keep_alarms(&mut self, damaged: &Spans, retention: &Retention) -> io::Result<()> {
        let pairs = |spans: &Spans| spans.iter().map(|span| (span.first, span.last)).collect();
        let refusals = retention.refusals.clone();
        self.anchored.iter_mut().try_for_each(|anchored| anchored.keep(&refusals, refusals != self.refusals))?;
        self.alarms.update(Alarms { damaged: pairs(damaged), lost: pairs(&retention.lost), refusals })?;
        self.refusals = retention.refusals.clone();
        Ok(())
    }

    pub fn mend(&mut self) -> io::Result<()> {
        let anchored = self.anchored.iter_mut().try_for_each(|it| it.kept.mend()).map_err(of_anchor);
        [self.pruning.mend(), self.receivers_watermark.mend(), self.alarms.mend(), anchored].into_iter().collect()
    }

    pub fn watch(&mut self, is_current: bool) -> io::Result<()> {
        self.receivers_watermark.watch(is_current)?;
        self.pruning.watch(is_current)?;
        self.alarms.watch(is_current)?;
        self.anchored.iter_mut().try_for_each(|it| it.kept.put_back_if_removed()).map_err(of_anchor)
    }

    fn keep(&mut self, watermarks: Watermarks, confirmations: BTreeMap<String, u64>) -> io::Result<()> {
        self.receivers_watermark.update(watermarks.receiver)?;
        self.pruning.update(Pruning { senders_watermark: watermarks.sender, confirmations })
    }
}

/// The log holds nothing up to here.
pub fn gone_through(log: &Log) -> u64 {
    log.held().iter().next().map_or(u64::MAX, |oldest| oldest.first - 1)
}

fn spans(pairs: &[(u64, u64)]) -> Spans {
    pairs.iter().map(|&(first, last)| Span::new(first, last)).collect()
}
