//! An empty file that names the segment which the sender wrote last.
//!
//! It is made after that segment's first commit, so a backup that has listed the tag has listed the segment too. A
//! folder that has the tag alone, while the anchor knows of no later segment, is therefore not old but damaged.

use std::io;
use std::sync::Arc;

use scree_log::Disk;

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

    pub fn is_on(&self, salt: u64) -> bool {
        self.names.contains(&name_of(salt))
    }

    /// Holds up no commit for a sync, and fails none: the folder is synced at each sealing, and the next commit tries again.
    pub fn move_to(&mut self, salt: u64) {
        if !self.is_on(salt) && self.disk.create(&name_of(salt)).is_ok() {
            self.names.retain(|name| remove(&*self.disk, name).is_err());
            self.names.push(name_of(salt));
        }
    }

    /// Precedes a cut of the log, after which the segment is rightly gone.
    pub fn remove(&mut self) -> io::Result<()> {
        self.names.iter().try_for_each(|name| remove(&*self.disk, name))?;
        self.names.clear();
        self.disk.sync()
    }
}

fn name_of(salt: u64) -> String {
    format!("{salt:016x}{SUFFIX}")
}

fn remove(disk: &dyn Disk, name: &str) -> io::Result<()> {
    scree_log::or_if_gone(disk.remove(name), ())
}
