//! What an endpoint leaves in its machine's memory for its next process. No restore of a disk takes that back.
//!
//! So a start can tell that its disk has lost a change, or that it only goes on where a process has just left off. It
//! learns nothing after a reboot, or in a container that has memory of its own.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use scree_base::{Charter, Verified, encode};

use crate::{Config, process};

const FOLDER: &str = "/dev/shm";
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
/// Enough for a supervisor's restart and the opening of a long log. A running endpoint writes at least every 2 s.
const ABSENCE_MAX: Duration = Duration::from_secs(10);

/// A symbolic link, which takes no room and is replaced at one stroke. Its target is the text.
pub struct Memo(Option<PathBuf>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Entry {
    /// Of the latest charter that the endpoint has had.
    pub serial: u64,
    /// The second since the boot in which it last ran, if it had had its neighbours' word and knew of no later change.
    pub current_at_s: Option<u64>,
}

impl Memo {
    /// Each folder with a config has its own, so a clone beside it has no part in it.
    pub fn of(config: &Config, charter: &Verified<Charter>) -> Memo {
        let is_in_memory = || rustix::fs::statfs(FOLDER).is_ok_and(|it| it.f_type == TMPFS_MAGIC);
        let place = || {
            let home = std::path::absolute(&config.path).ok()?.parent()?.canonicalize().ok()?;
            let name = blake3::hash(&encode(&(charter.signer(), config.node, home.as_os_str().as_encoded_bytes())));
            Some(Path::new(FOLDER).join(format!("scree-{}", &name.to_hex()[..32])))
        };
        Memo((!config.node.is_relay() && is_in_memory()).then(place).flatten())
    }

    pub fn erase(&self) {
        self.0.iter().for_each(|path| _ = fs::remove_file(path));
    }

    /// Anybody may write to that folder, so another user's counts for nothing.
    pub(crate) fn read(&self) -> Entry {
        let is_own =
            |path: &&PathBuf| path.symlink_metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw());
        let text = self.0.as_ref().filter(is_own).and_then(|path| path.read_link().ok()).unwrap_or_default();
        let mut numbers = text.to_str().unwrap_or_default().split(' ').map_while(|number| number.parse().ok());
        Entry { serial: numbers.next().unwrap_or(0), current_at_s: numbers.next() }
    }

    /// If that fails, it leaves none.
    pub(crate) fn write(&self, Entry { serial, current_at_s }: Entry) {
        let Some(path) = &self.0 else { return };
        let text = current_at_s.map_or(serial.to_string(), |at_s| format!("{serial} {at_s}"));
        let draft = path.with_extension("new");
        fs::remove_file(&draft).ok();
        if symlink(text, &draft).and_then(|()| fs::rename(&draft, path)).is_err() {
            self.erase();
        }
    }
}

impl Entry {
    /// Whether a start under that charter is no more than the end of a short pause.
    pub fn is_resumed_by(self, charter: &Charter) -> bool {
        self.is_recent(uptime_s()) && self.serial == charter.edition.serial && !process::follows_leap()
    }

    fn is_recent(self, now_s: u64) -> bool {
        self.current_at_s.is_some_and(|at_s| (at_s..at_s.saturating_add(ABSENCE_MAX.as_secs())).contains(&now_s))
    }
}

/// Nobody can set that clock, and it runs on while the machine sleeps.
pub(crate) fn uptime_s() -> u64 {
    clock_gettime(ClockId::Boottime).tv_sec as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_users_own_recent_word_counts() {
        let folder = tempfile::tempdir().unwrap();
        let (path, entry) = (folder.path().join("memo"), Entry { serial: 3, current_at_s: Some(100) });
        let memo = Memo(Some(path.clone()));
        memo.write(entry);
        assert_eq!([99, 100, 109, 110].map(|now_s| memo.read().is_recent(now_s)), [false, true, true, false]);
        // That takes root.
        if std::os::unix::fs::lchown(&path, Some(rustix::process::geteuid().as_raw() + 1), None).is_ok() {
            assert_eq!(memo.read(), Entry::default());
        }
    }
}
