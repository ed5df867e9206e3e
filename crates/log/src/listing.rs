//! Remembers a large folder's few names that are not those of sealed segments. A month of those takes seconds to list.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use crate::segment::PARITY;

/// A smaller folder is listed each time, which takes under 10 ms.
pub(crate) const FILES_MIN: usize = 10_000;
/// A listing serves for some hundred times as long as it takes.
const LIFE_PER_FILE: Duration = Duration::from_micros(250);

#[derive(Default)]
pub(crate) struct Listing {
    /// Some may be gone.
    names: BTreeSet<String>,
    good_until: Option<Instant>,
}

impl Listing {
    /// `None` if the folder has to be listed.
    pub fn unsealed(&mut self, folder: &Path) -> Option<io::Result<Vec<String>>> {
        self.good_until.filter(|&until| Instant::now() < until)?;
        Some(self.forget_gone(folder).map(|()| self.names.iter().cloned().collect()))
    }

    /// `files` counts the sealed segments too. Names that were made during that listing stay.
    pub fn note_listed(&mut self, folder: &Path, unsealed: Vec<String>, files: usize) -> io::Result<()> {
        let (listed, others) = (BTreeSet::from_iter(unsealed), std::mem::take(&mut self.names));
        self.names = &others - &listed;
        let forgotten = self.forget_gone(folder);
        self.names.extend(listed);
        self.good_until = (files >= FILES_MIN).then(|| Instant::now() + LIFE_PER_FILE.mul_f64(files as f64));
        forgotten
    }

    pub fn note_made(&mut self, name: &str) {
        self.names.extend(is_unsealed(name).then(|| name.to_owned()));
    }

    fn forget_gone(&mut self, folder: &Path) -> io::Result<()> {
        for name in self.names.clone() {
            if !fs::exists(folder.join(&name))? {
                self.names.remove(&name);
            }
        }
        Ok(())
    }
}

pub(crate) fn is_unsealed(name: &str) -> bool {
    !name.ends_with(".log") && !name.ends_with(PARITY)
}
