//! What a disk really holds, whatever its endpoint says.

use std::sync::Arc;

use scree_log::{Cursor, Disk, Log, SimDisk, Span, Spans};
use scree_stream::{Batch, Horizon, Machine, Mark, Report, Seated, Store};

use super::Nemesis;
use crate::clients::{Violation, require};
use crate::{Host, Process, Role, World};

/// The small files that an endpoint keeps twice.
const REGISTERS: [&str; 9] =
    ["term", "generation", "checkpoint", "retention", "doubt", "floor", "alarms", "ages", "ties.proven"];
const MEMBERS_REGISTERS: [&str; 7] = ["raft", "snapshot", "retention", "floor", "alarms", "ages", "ties.proven"];

impl Nemesis {
    /// To be called after each step. Once both statuses have turned good, either disk may go: a copy of the other must lead
    /// from what that end has pruned to the last receipt.
    pub fn check_removals(&mut self, world: &mut World) -> Result<(), Violation> {
        let is_healthy = world.sites.len() == 1 && world.standby.is_none() && world.is_healthy();
        self.has_tried_removals &= is_healthy;
        let may_have_pruned = world.sites[0].host.process.iter().any(Process::has_unheard_chore)
            || world.receiver.process.iter().any(Process::has_unheard_chore);
        if !is_healthy || self.has_tried_removals || self.has_hidden_rot || may_have_pruned {
            return Ok(());
        }
        self.has_tried_removals = true;
        let Some(receipt) = world.receiver_status().and_then(|status| status.grant?.receipt) else { return Ok(()) };
        let disks = [("sender", &world.sites[0].host.disk), ("receiver", &world.receiver.disk)];
        for ((end, disk), report) in disks.into_iter().zip(world.reports().into_iter().flatten()) {
            let is_whole = has_chain(&log_of(disk), report.pruned_through, receipt.unverified().mark);
            require!(is_whole, "one copy under a good status", "the {end}'s disk lacks saved messages: {report:#?}");
        }
        world.tally.note("disks found removable");
        Ok(())
    }
}

/// Its disk hides no damage that it has yet to come upon. `signed` is the receiver's mark.
pub fn is_intact<E: Role>(host: &Host<E>, signed: Mark) -> bool {
    let (Some(process), Some(report), log) = (&host.process, host.report(), log_of(&host.disk)) else { return false };
    has_all_positions(&log, report.pruned_through, report.synced_through)
        && has_chain(&log, report.pruned_through, signed)
        && has_intact_registers(&host.disk, &REGISTERS)
        && has_sound_open_files(&host.disk)
        && shows_all(&process.store, &report)
}

/// The same for a seat of a group.
pub fn is_readable<E: Machine + Role>(host: &Host<Seated<E>>) -> bool {
    let (Some(process), Some(report), disk) = (&host.process, host.report(), &host.disk) else { return false };
    has_intact_registers(disk, if process.endpoint.member().is_some() { &MEMBERS_REGISTERS } else { &REGISTERS })
        && has_sound_open_files(disk)
        && has_all_positions(&log_of(disk), report.pruned_through, report.synced_through)
        && shows_all(&process.store, &report)
}

/// The positions that no file has, although a later one is there. Files that were copied at different times leave those.
pub fn gaps(disk: &SimDisk) -> Spans {
    let log = sifted_log_of(disk);
    log.held().gaps_in(Span::new(1, log.reach()))
}

fn sifted_log_of(disk: &SimDisk) -> Log {
    let disk = disk.snapshot();
    scree_log::drop_earlier_versions(&disk).expect("bad sectors are taken for zeros");
    log_of(&disk)
}

fn log_of(disk: &SimDisk) -> Log {
    Log::open(Arc::new(disk.snapshot()), 0, [0; 32]).expect("bad sectors are taken for zeros")
}

/// The log can reach past `synced`, since a commit is on disk before its process hears so.
fn has_all_positions(log: &Log, pruned: u64, synced: u64) -> bool {
    let mut cursor = Cursor::new(log, pruned + 1);
    while let Ok(Some(_)) = cursor.read() {}
    cursor.position() > synced.max(log.reach())
}

/// A dead branch can have the very positions at which the stream's own batches are damaged.
fn has_chain(log: &Log, pruned: u64, end: Mark) -> bool {
    let mut batches = Vec::new();
    for writer in log.written().into_keys() {
        let keep = |record: scree_log::Record| {
            batches.extend(Batch::parse(record.body));
            Ok(())
        };
        Cursor::of_writer(log, writer).survey(Span::new(pruned + 1, end.position), keep).expect("as at the opening");
    }
    batches.sort_by_key(|batch| batch.end.position);
    batches.iter().rfold(end, |mark, batch| if batch.end == mark { batch.before } else { mark }).position <= pruned
}

/// The second copy of a damaged batch may lie in a file that this process hides. Ask last, since it learns of damage so.
fn shows_all(store: &Store, report: &Report) -> bool {
    let (mut reader, mut horizon) = (store.reader(report.pruned_through + 1, true), Horizon::default());
    horizon.through = report.saved_through;
    reader.read(&horizon, usize::MAX).is_ok() && reader.position() > report.saved_through
}

fn has_intact_registers(disk: &SimDisk, names: &[&str]) -> bool {
    // A crash can leave the rest of a longer value behind a copy's length, value and checksum.
    let copy = |name: String| {
        let mut bytes = content(disk, &name)?;
        bytes.truncate(
            bytes.first_chunk().map_or(usize::MAX, |&it| (u64::from_le_bytes(it) as usize).saturating_add(12)),
        );
        Some(bytes)
    };
    names.iter().all(|name| copy(format!("{name}.0")) == copy(format!("{name}.1")))
}

fn has_sound_open_files(disk: &SimDisk) -> bool {
    disk.list().into_iter().flatten().all(|name| !name.ends_with(".open") || content(disk, &name).is_some())
}

fn content(disk: &SimDisk, name: &str) -> Option<Vec<u8>> {
    let file = disk.open_uncached(name).ok()?;
    let mut bytes = vec![0; file.size().ok()? as usize];
    file.read_at(0, &mut bytes).ok().map(|_| bytes)
}
