//! How a lone end's folder becomes a member's.
//!
//! It is first opened as a lone end's, which upgrades any earlier format and takes in the anchor. The one write of the
//! snapshot then decides: a crash before it leaves a lone folder, and one after it a member's.

use std::io;
use std::sync::Arc;

use scree_group::Rank;
use scree_log::{Cut, Disk, Register, Ring, SimDisk, keep_aside, or_if_gone};

use super::anchor::of_anchor;
use super::leftovers::Leftovers;
use super::member_anchor::MemberAnchor;
use super::offcuts::runs_to_set_aside;
use super::state::encode_state;
use super::{DRAINED, OpenError, Recovered, Store, format, milestone};
use crate::Role;
use crate::Settings;
use crate::batch::{Batch, chain, whole_requests};
use crate::checkpoint::Checkpoint;
use crate::recovery::admission::Outline;
use crate::recovery::reach::{GroupReach, Seating};

/// One of the reasons for [`OpenError::CannotGrow`].
pub const FOREIGN_ANCHOR: &str = "its anchor is of another stream";
/// An empty file in an anchor whose content is in the group's log.
const RETIRED: &str = "retired";
/// A lone end's registers that the snapshot replaces. The first says that a folder is a lone end's.
const REPLACED: [&str; 4] = ["checkpoint", "term", "generation", "doubt"];

pub fn grow_if_lone(
    role: Role,
    disk: &Arc<dyn Disk>,
    anchor: Option<Arc<dyn Disk>>,
    settings: &Settings,
    seed: [u8; 32],
    notes_of: impl FnOnce(&Recovered) -> Vec<u8>,
) -> Result<(), OpenError> {
    let anchored = anchor.as_ref().map_or(Ok(Vec::new()), |it| or_if_gone(it.list(), Vec::new()));
    let anchored = anchored.map_err(OpenError::UnreadableAnchor)?;
    let anchor = anchor.filter(|_| is_lone_anchor(&anchored));
    // The start that founds a folder retires the anchor before the member runs.
    if anchor.is_some() && anchored.iter().any(|name| name == Ring::NAME) && scree_group::has_served(disk.clone())? {
        return Err(OpenError::LoneAnchor);
    }
    let may_be_lone = has_register(&disk.list_unsealed()?, REPLACED[0]) || anchor.is_some();
    if may_be_lone && !scree_group::is_founded(disk.clone())? {
        // Without an anchor it is new, or a backup from before the group. That is an old disk like any other.
        let blank = || Arc::new(SimDisk::default()) as Arc<dyn Disk>;
        let (store, mut lone) = Store::open(role, disk.clone(), anchor.clone().unwrap_or_else(blank), settings, seed)?;
        lone.is_drained = anchor.is_some() && anchored.iter().any(|name| name == DRAINED);
        anchor.iter().try_for_each(|_| check_whole(&lone))?;
        found(role, disk, anchor.clone(), &store, &lone, &notes_of(&lone))?;
    }
    anchor.iter().try_for_each(|anchor| retire(&**anchor).map_err(|error| OpenError::Disk(of_anchor(error))))
}

/// For any seat but the first, which the lone end takes. Beside an empty folder, a lone end's anchor is then that of a
/// machine which was replaced.
pub fn retire_if_left_over(disk: &dyn Disk, anchor: Arc<dyn Disk>) -> Result<(), OpenError> {
    let (files, anchored) = (disk.list_unsealed()?, anchor.list().unwrap_or_default());
    let is_left_over = is_lone_anchor(&anchored) && !has_register(&files, REPLACED[0]) && !has_grown(&files);
    if is_left_over { retire_unused(disk, anchor) } else { Ok(()) }
}

/// Lets a member go on without what a lone end's anchor holds. The ring may have the only copy of accepted messages, so
/// those are set aside in the data folder, where the status names them until the stream has them.
pub fn retire_unused(disk: &dyn Disk, anchor: Arc<dyn Disk>) -> Result<(), OpenError> {
    let mut leftovers = Leftovers::default();
    leftovers.add_folder(anchor.clone()).map_err(of_anchor)?;
    for (records, salt) in runs_to_set_aside(leftovers.unsaved()) {
        keep_aside(disk, &records, salt, Cut::Doubtful)?;
    }
    Ok(anchor.create(RETIRED).and_then(|_| anchor.sync()).map_err(of_anchor)?)
}

/// Whether a data folder or an anchor with these files has gone over to a group. There is no way back.
pub fn has_grown(names: &[String]) -> bool {
    has_register(names, "snapshot") || names.iter().any(|name| name == RETIRED)
}

/// Whether these are the files of an anchor that has served a lone end, which has yet to become a member.
pub fn is_lone_anchor(names: &[String]) -> bool {
    ["anchor", "session"].iter().any(|register| has_register(names, register))
        && !names.iter().any(|name| name == RETIRED)
}

/// Only once no earlier program would start here.
pub fn remove_leftovers(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list_unsealed()?;
    if has_register(&names, REPLACED[0]) && format::is_upgraded(&names) {
        milestone::remove_all(disk)?;
        REPLACED.iter().rev().try_for_each(|name| Register::discard(disk, name))?;
    }
    Ok(())
}

/// A lone end has ways to go on from these, with the far end's help. A member would give up the batches concerned.
fn check_whole(lone: &Recovered) -> Result<(), OpenError> {
    let start = lone.checkpoint.as_ref().ok_or(OpenError::CannotGrow("its data folder is empty"))?.mark;
    let end = chain(&lone.batches, start).last().map_or(start, |last| last.end).position;
    if lone.is_foreign {
        Err(OpenError::CannotGrow(FOREIGN_ANCHOR))
    } else if lone.reach > end {
        Err(OpenError::CannotGrow("the newest part of its log is damaged"))
    } else if lone
        .ring
        .iter()
        .any(|batch| lone.batches.binary_search_by_key(&batch.end.position, |it| it.end.position).is_err())
    {
        Err(OpenError::CannotGrow("its anchor has messages that do not follow on from its data folder"))
    } else {
        Ok(())
    }
}

fn found(
    role: Role,
    disk: &Arc<dyn Disk>,
    anchor: Option<Arc<dyn Disk>>,
    store: &Store,
    lone: &Recovered,
    notes: &[u8],
) -> Result<(), OpenError> {
    let Some(mut checkpoint) = lone.checkpoint.clone() else { return Ok(()) };
    let mut batches: Vec<Batch> = chain(&lone.batches, checkpoint.mark).cloned().collect();
    let end = batches.last().map_or(checkpoint.mark, |last| last.end).position;
    if store.log().unread_through() > end {
        return Err(scree_group::OpenError::Unreadable(end).into());
    }
    if role == Role::Receiver {
        // No sender has counted what is unconfirmed as saved, unless the anchor has seen it output. So it is sent
        // again.
        let output = lone.anchored_saved.map(|(_, it)| it.mark).filter(|&mark| batches.iter().any(|it| it.end == mark));
        let sure = lone.unconfirmed_from.map_or(u64::MAX, |first| first.saturating_sub(1)).min(lone.own_through);
        batches.retain(|batch| batch.end.position <= output.map_or(sure, |mark| sure.max(mark.position)));
        whole_requests(&std::mem::take(&mut batches)).iter().for_each(|batch| checkpoint.advance(batch));
    }
    // Another member may have been given a backup of this folder.
    let rank = Rank { term: lone.lineage.folder.epoch.min(u32::MAX.into()), index: end + 1 };
    if let Some(anchor) = anchor {
        let label = reach(lone, checkpoint.clone(), &batches, rank).label();
        MemberAnchor::open(role, anchor)?.keep_beside(label, &mut || ())?;
    }
    let start = (checkpoint.mark.position, encode_state(notes, &checkpoint));
    Ok(scree_group::found_with_batches(disk.clone(), store.log(), start, rank, batches.iter().map(Batch::record))?)
}

/// It stands in for the retired anchor, until the group has its first commit marker.
fn reach(lone: &Recovered, mut end: Checkpoint, batches: &[Batch], rank: Rank) -> GroupReach {
    whole_requests(batches).iter().for_each(|batch| end.advance(batch));
    let head = end.mark.position;
    let ancestry = Outline { writer_epochs: end.counts.writer_epochs.clone(), shared_through: head, head }.ancestry();
    let epoch = lone.term.ballot.map_or(0, |ballot| ballot.epoch);
    GroupReach {
        stream: end.stream,
        rank,
        epoch,
        tip: ancestry[0],
        ancestry,
        is_drained: lone.is_drained,
        seating: Seating::default(),
        reused: lone.anchor.reused,
        bookmarks: lone.anchor.bookmarks,
        partner: lone.anchor.partner,
        generation: lone.anchor.generation,
    }
}

/// The ring goes only to give its room back.
fn retire(anchor: &dyn Disk) -> io::Result<()> {
    anchor.create(RETIRED)?;
    anchor.sync()?;
    or_if_gone(anchor.remove(Ring::NAME), ())
}

fn has_register(names: &[String], register: &str) -> bool {
    names.iter().any(|name| matches!(name.strip_prefix(register), Some(".0" | ".1")))
}
