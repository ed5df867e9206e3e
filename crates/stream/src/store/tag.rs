//! An empty file that names the segment which the sender wrote last, and a place near its end that has been written.
//!
//! It is made after that segment's first commit, so a backup that has listed the tag has that much of the segment too.
//! A folder that has the tag and not that, while the anchor knows of no later segment, is therefore not old but damaged.

use std::io;
use std::sync::Arc;

use scree_log::{Disk, Landmark, is_full, or_if_gone};

const SUFFIX: &str = ".last";

pub struct Tag {
    disk: Arc<dyn Disk>,
    /// A folder that was put together from several has more than one.
    names: Vec<String>,
    /// Where it belongs, until it is synced there.
    due: Option<Landmark>,
}

impl Tag {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Tag> {
        let names = disk.list()?.into_iter().filter(|name| name.ends_with(SUFFIX)).collect();
        let mut tag = Tag { disk, names, due: None };
        tag.add_blank_if_missing()?;
        Ok(tag)
    }

    /// Whether the segment that the anchor names has been cut short or zeroed. Ask before opening the log.
    pub fn is_erased(&mut self, salt: u64) -> io::Result<bool> {
        let Some((index, landmark)) = self.find(salt) else { return Ok(false) };
        let is_erased = landmark.is_erased(&*self.disk)?;
        // A backup that is restored over the folder can turn the segment into the spare that it once was.
        if is_erased && self.is_double() {
            self.disk.remove(&self.names.remove(index))?;
            return self.disk.sync().map(|()| false);
        }
        Ok(is_erased)
    }

    /// A backup has been restored over the folder. Ask before [`Tag::is_erased`].
    pub fn is_double(&self) -> bool {
        self.names.len() > 1
    }

    pub fn is_on(&self, salt: u64) -> bool {
        self.find(salt).is_some()
    }

    /// Fails no commit, since that is on disk. But nothing in it may be accepted before [`Tag::settle`] has succeeded.
    pub fn move_to(&mut self, landmark: Landmark) {
        if !self.is_on(landmark.salt) {
            self.due = Some(landmark);
            let _ = self.settle();
        }
    }

    pub fn settle(&mut self) -> io::Result<()> {
        let Some(name) = self.due.map(name_of) else { return Ok(()) };
        // In one step, so that only a restore gives two.
        match self.disk.list()?.iter().find(|old| old.ends_with(SUFFIX)) {
            Some(old) => self.disk.rename(old, &name)?,
            None => drop(self.disk.create(&name)?),
        }
        self.remove_all_but(&name)?;
        (self.names, self.due) = (vec![name], None);
        Ok(())
    }

    /// Precedes whatever may rightly remove the segment.
    pub fn remove(&mut self) -> io::Result<()> {
        self.remove_all_but("")?;
        (self.names, self.due) = (Vec::new(), None);
        self.add_blank_if_missing()
    }

    /// So that every backup brings a tag along.
    fn add_blank_if_missing(&mut self) -> io::Result<()> {
        if self.names.is_empty() {
            self.names.push(name_of(Landmark::default()));
            self.disk
                .create(&self.names[0])
                .map(drop)
                .or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })?;
        }
        Ok(())
    }

    fn remove_all_but(&mut self, kept: &str) -> io::Result<()> {
        // A failed move may have left one that is not among the names.
        let is_doomed = |name: &&String| name.ends_with(SUFFIX) && *name != kept;
        self.disk.list()?.iter().filter(is_doomed).try_for_each(|name| or_if_gone(self.disk.remove(name), ()))?;
        self.disk.sync()
    }

    fn find(&self, salt: u64) -> Option<(usize, Landmark)> {
        let parsed = self.names.iter().enumerate().filter_map(|(index, name)| Some((index, parse(name)?)));
        parsed.into_iter().find(|(_, landmark)| landmark.salt == salt && salt != Landmark::default().salt)
    }
}

fn name_of(Landmark { salt, offset }: Landmark) -> String {
    format!("{salt:016x}-{offset}{SUFFIX}")
}

/// Earlier versions named no place.
fn parse(name: &str) -> Option<Landmark> {
    let stem = name.strip_suffix(SUFFIX)?;
    let (salt, offset) = stem.split_once('-').unwrap_or((stem, "0"));
    Some(Landmark { salt: u64::from_str_radix(salt, 16).ok()?, offset: offset.parse().ok()? })
}
