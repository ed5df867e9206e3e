//! A copy of the checkpoint and the verified extents, taken every few segments, under a name that has its position.
//!
//! A backup that is copied over the folder replaces the registers and leaves this. A start would otherwise have to read
//! all that follows the backup's checkpoint into memory.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::{Disk, Register, is_full};

use super::kept::Kept;
use super::legacy::registers::without_guesses;
use super::stamps::{Stamp, Stamps, Through};
use crate::checkpoint::Checkpoint;

const SUFFIX: &str = ".milestone";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Milestone {
    pub checkpoint: Checkpoint,
    pub extents: Through,
}

pub struct Milestones {
    disk: Arc<dyn Disk>,
    /// Of the last one up to the checkpoint, or 0.
    pub position: u64,
    /// Of a later one that is damaged, or that the checkpoint is not known to lead to, or 0.
    pub unproven_position: u64,
}

impl Milestones {
    /// Moves the checkpoint on to the latest one that it is known to lead to.
    pub fn open(disk: Arc<dyn Disk>, checkpoint: &mut Kept<Checkpoint>, stamps: &mut Stamps) -> io::Result<Milestones> {
        let position_of = |kept: &Kept<Checkpoint>| kept.get().map_or(0, |it| it.mark.position);
        let (positions, start) = (positions(&*disk)?, position_of(checkpoint));
        let read = |&position: &u64| match Kept::<Milestone>::open(disk.clone(), &name_of(position)) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData || is_full(&error) => None,
            opened => opened.map(Kept::into_value).transpose(),
        };
        let later = positions.iter().filter(|&&it| it > start).filter_map(read).collect::<io::Result<Vec<_>>>()?;
        let follows = |later: &Milestone| checkpoint.get().is_some_and(|it| it.is_before(&later.checkpoint));
        let own = later.into_iter().rfind(follows);
        let proven = own.as_ref().map_or(start, |it| it.checkpoint.mark.position);
        let unproven_position = positions.last().copied().filter(|&last| last > proven).unwrap_or(0);
        if let Some(later) = own {
            let stamp = without_guesses(Stamp::new(&later.checkpoint, later.extents));
            let moved = stamps.add(stamp).and_then(|()| checkpoint.set(later.checkpoint));
            // A full disk must not keep an endpoint from starting.
            moved.or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })?;
        }
        let position = positions.range(..=position_of(checkpoint)).next_back().copied().unwrap_or(0);
        Ok(Milestones { disk, position, unproven_position })
    }

    /// Removes all others, or on a failure this one, since the room may be needed.
    pub fn keep(&mut self, milestone: Milestone) -> io::Result<()> {
        let position = milestone.checkpoint.mark.position;
        let kept = Kept::open(self.disk.clone(), &name_of(position)).and_then(|mut kept| kept.set(milestone));
        self.position = kept.map_or(self.position, |()| position);
        let mut others = positions(&*self.disk)?.into_iter().filter(|&other| other != self.position);
        others.try_for_each(|other| Register::discard(&*self.disk, &name_of(other)))
    }
}

pub fn remove_all(disk: &dyn Disk) -> io::Result<()> {
    positions(disk)?.into_iter().try_for_each(|position| Register::discard(disk, &name_of(position)))
}

fn positions(disk: &dyn Disk) -> io::Result<BTreeSet<u64>> {
    Ok(disk.list_unsealed()?.iter().filter_map(|name| name.split_once(SUFFIX)?.0.parse().ok()).collect())
}

fn name_of(position: u64) -> String {
    format!("{position}{SUFFIX}")
}
