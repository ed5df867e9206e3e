//! An empty file that names the segment which the sender wrote last.
//!
//! It is made after that segment's first commit, so a backup that has listed the tag has listed the segment too. A
//! folder that has the tag alone, while the anchor knows of no later segment, is therefore not old but damaged.

use std::io;
use std::sync::Arc;

use scree_log::{Disk, is_spare, or_if_gone};

use super::reach::Written;

const SUFFIX: &str = ".last";

pub struct Tag {
    disk: Arc<dyn Disk>,
    /// A folder that was put together from several can have more than one.
    names: Vec<String>,
}

impl Tag {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Tag> {
        Ok(Tag { names: disk.list()?.into_iter().filter(|name| name.ends_with(SUFFIX)).collect(), disk })
    }

    /// Gives back what the anchor has noted, if the log must have that segment. Ask before opening the log.
    pub fn confirm(&mut self, noted: Written) -> io::Result<Option<Written>> {
        // A backup that is restored over the folder can turn the segment into the spare that it once was.
        if self.is_on(noted.salt) && is_spare(&*self.disk, noted.salt)? {
            self.remove()?;
        }
        Ok(self.is_on(noted.salt).then_some(noted))
    }

    /// Holds up no commit for a sync, and fails none: the folder is synced at each sealing, and the next commit tries again.
    pub fn move_to(&mut self, salt: u64) {
        if !self.is_on(salt) && self.disk.create(&name_of(salt)).is_ok() {
            self.names.retain(|name| or_if_gone(self.disk.remove(name), ()).is_err());
            self.names.push(name_of(salt));
        }
    }

    /// Precedes whatever may rightly remove the segment.
    pub fn remove(&mut self) -> io::Result<()> {
        self.names.iter().try_for_each(|name| or_if_gone(self.disk.remove(name), ()))?;
        self.names.clear();
        self.disk.sync()
    }

    fn is_on(&self, salt: u64) -> bool {
        self.names.contains(&name_of(salt))
    }
}

fn name_of(salt: u64) -> String {
    format!("{salt:016x}{SUFFIX}")
}
