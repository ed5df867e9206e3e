//! What `cp` and `rsync` make of a folder that is in use.

use std::io;

use rand::Rng;
use rand::seq::SliceRandom;
use scree_log::{Disk, SimDisk};

use crate::Dice;

/// Lists the folder once, and then copies one file after the other. It deletes nothing that its target held before.
pub struct SlowBackup {
    source: SimDisk,
    target: SimDisk,
    names: Vec<String>,
    files_at_once: usize,
    has_missed_a_file: bool,
}

impl SlowBackup {
    pub fn begin(source: SimDisk, target: SimDisk, dice: &mut Dice) -> SlowBackup {
        let mut names = source.list().expect("listing never fails");
        match dice.random_range(0..3) {
            0 => names.shuffle(dice),
            1 => names.reverse(),
            _ => {}
        }
        SlowBackup { source, target, files_at_once: names.len() / 2 + 1, names, has_missed_a_file: false }
    }

    /// Gives the backup once it is complete.
    pub fn copy_on(&mut self, dice: &mut Dice) -> Option<SimDisk> {
        let left = self.names.len().saturating_sub(dice.random_range(0..=self.files_at_once));
        for name in self.names.split_off(left) {
            let is_missed = copy_file(&self.source, &self.target, &name).is_err() && !name.contains(".milestone");
            self.has_missed_a_file |= is_missed && ![".new", ".doubt", "reserve"].iter().any(|it| name.ends_with(it));
        }
        self.names.is_empty().then(|| self.target.snapshot())
    }

    /// One that holds data was renamed or pruned since the listing, or has a bad sector.
    pub fn has_missed_a_file(&self) -> bool {
        self.has_missed_a_file
    }
}

pub fn copy_file(from: &SimDisk, to: &SimDisk, name: &str) -> io::Result<()> {
    let source = from.open(name)?;
    let mut bytes = vec![0; source.size()? as usize];
    source.read_at(0, &mut bytes)?;
    let target = to.create(name)?;
    target.truncate(0).and_then(|()| target.write_at(0, &bytes)).and_then(|()| target.sync())?;
    to.sync()
}
