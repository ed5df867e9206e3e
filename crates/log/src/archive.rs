//! A list of values that only grows.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use crate::register::{FRAME_BYTES, decode, encode};
use crate::{Disk, File, is_full, salvage};

/// No value begins so, and none that is worth keeping is shorter.
const FILLER: &[u8] = b"deleted from the archive";

/// Keeps values in two equal files, and none in memory. The first file is synced before the second is written, so a
/// crash can tear only one, and rot in either is mended from the other at the next start.
pub struct Archive {
    copies: Copies,
    end: u64,
    /// Whether a crash or a failed append may have left bytes behind `end`.
    has_remains: bool,
    names_synced: bool,
}

/// Where a value lies. It can be read from any thread, while the archive grows.
#[derive(Clone)]
pub struct Archived {
    copies: Copies,
    offset: u64,
}

#[derive(Clone)]
struct Copies {
    disk: Arc<dyn Disk>,
    names: Arc<[String; 2]>,
}

impl Archive {
    /// Shows each value to `visit`, oldest first. It is an error if one is damaged in both copies.
    pub fn open(
        disk: Arc<dyn Disk>,
        name: &str,
        mut visit: impl FnMut(&[u8], Archived) -> io::Result<()>,
    ) -> io::Result<Archive> {
        let copies = Copies { disk, names: Arc::new([format!("{name}.0"), format!("{name}.1")]) };
        let mut archive = Archive { copies, end: 0, has_remains: true, names_synced: false };
        let (files, mut is_renewed) = (archive.copies.open()?, false);
        loop {
            let [first, second] = files.each_ref().map(|file| read(file.as_deref(), archive.end));
            let (first, second) = (first?, second?);
            let Some(value) = first.as_ref().or(second.as_ref()) else { break };
            if first != second {
                if !std::mem::replace(&mut is_renewed, true) {
                    archive.copies.renew_bad(&files)?;
                }
                // The copy that has it may not be synced, so that one is written again too.
                match archive.write_at(archive.end, &encode(value)) {
                    // The next start tries again. This one must go on, or nothing would be pruned.
                    Err(error) if is_full(&error) => files.iter().flatten().try_for_each(|file| file.sync())?,
                    written => written?,
                }
            }
            if !is_filler(value) {
                visit(value, archive.at(archive.end))?;
            }
            archive.end += (FRAME_BYTES + value.len()) as u64;
        }
        let [first_size, second_size] = files.map(|file| file.map_or(Ok(0), |file| file.size()));
        if first_size?.min(second_size?) > archive.end {
            return Err(archive.copies.damaged());
        }
        Ok(archive)
    }

    /// Returns once the values are safe. After an error, the next start may find some of them, unless an append has
    /// succeeded since.
    pub fn append(&mut self, values: &[Vec<u8>]) -> io::Result<Vec<Archived>> {
        self.fill_if_deleted()?;
        if std::mem::replace(&mut self.has_remains, true) {
            self.cut_remains()?;
        }
        let (mut bytes, mut places) = (Vec::new(), Vec::new());
        for value in values {
            places.push(self.at(self.end + bytes.len() as u64));
            bytes.extend(encode(value));
        }
        self.write_at(self.end, &bytes)?;
        (self.end, self.has_remains) = (self.end + bytes.len() as u64, false);
        Ok(places)
    }

    /// A copy that has gone, or gone back, is made from the other. Places are never used twice, so one value takes all that
    /// both have lost.
    fn fill_if_deleted(&mut self) -> io::Result<()> {
        let files = self.copies.open()?;
        let [first, second] = files.each_ref().map(|file| file.as_ref().map_or(Ok(0), |file| file.size()));
        let sizes = [first?.min(self.end), second?.min(self.end)];
        let longer = usize::from(sizes[1] > sizes[0]);
        if let Some(file) = files[longer].as_deref().filter(|_| sizes[0] != sizes[1]) {
            salvage::copy_to(file, &*self.copies.disk, &self.copies.names[1 - longer])?;
        }
        if let Some(bytes) = (self.end - sizes[longer]).checked_sub(FRAME_BYTES as u64) {
            let mut filler = FILLER.to_vec();
            filler.resize(bytes as usize, 0);
            self.names_synced = false;
            self.write_at(sizes[longer], &encode(&filler))?;
        }
        Ok(())
    }

    /// The second copy goes first, since it must never hold what the first does not.
    fn cut_remains(&self) -> io::Result<()> {
        for file in self.copies.open()?.into_iter().rev().flatten() {
            file.truncate(self.end)?;
            file.sync()?;
        }
        Ok(())
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        for (copy, name) in self.copies.names.iter().enumerate() {
            salvage::overwrite(&*self.copies.disk, name, offset, bytes, || self.copies.renew(copy))?;
            if !self.names_synced {
                self.copies.disk.sync()?;
            }
        }
        self.names_synced = true;
        Ok(())
    }

    fn at(&self, offset: u64) -> Archived {
        Archived { copies: self.copies.clone(), offset }
    }
}

impl Archived {
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let files = self.copies.open()?;
        let found = files.iter().find_map(|file| read(file.as_deref(), self.offset).ok()?);
        found.filter(|value| !is_filler(value)).ok_or_else(|| self.copies.damaged())
    }
}

impl Copies {
    fn open(&self) -> io::Result<[Option<Box<dyn File>>; 2]> {
        let opened = self.names.each_ref().map(|name| self.disk.open(name));
        // One that cannot be opened is done without only beside one that can.
        let has_one = opened.iter().any(Result::is_ok);
        let [first, second] = opened.map(|opened| match opened {
            Err(error) if error.kind() == ErrorKind::NotFound || has_one && salvage::is_damage(&error) => Ok(None),
            opened => opened.map(Some),
        });
        Ok([first?, second?])
    }

    /// `files` are as the start has opened them. It writes all of one that it could not.
    fn renew_bad(&self, files: &[Option<Box<dyn File>>; 2]) -> io::Result<()> {
        for (copy, name) in self.names.iter().enumerate() {
            if salvage::is_bad(&*self.disk, name)? {
                if files[copy].is_some() { self.renew(copy) } else { self.disk.remove(name) }?;
            }
        }
        Ok(())
    }

    /// Takes each sector that cannot be read from the other copy. It fails if that has nothing there either.
    fn renew(&self, copy: usize) -> io::Result<()> {
        let old = self.disk.open(&self.names[copy])?;
        let read_other = |offset, sector: &mut [u8]| {
            let bytes = self.disk.open(&self.names[1 - copy]).and_then(|other| other.read_at(offset, sector));
            bytes.ok().filter(|&bytes| bytes > 0).ok_or_else(|| self.damaged())
        };
        salvage::replace(&*self.disk, &self.names[copy], |new| {
            let mut sector = vec![0; old.sector_bytes()];
            (0..old.size()?).step_by(sector.len()).try_for_each(|offset| {
                let bytes = old.read_at(offset, &mut sector).or_else(|_| read_other(offset, &mut sector))?;
                new.write_at(offset, &sector[..bytes])
            })
        })
    }

    fn damaged(&self) -> io::Error {
        io::Error::new(ErrorKind::InvalidData, format!("{} are damaged in the same value", self.names.join(" and ")))
    }
}

fn is_filler(value: &[u8]) -> bool {
    value.starts_with(FILLER)
}

/// `None` unless an intact value lies there.
fn read(file: Option<&dyn File>, offset: u64) -> io::Result<Option<Vec<u8>>> {
    let Some(file) = file else { return Ok(None) };
    let mut length = [0; size_of::<u64>()];
    salvage::read(file, offset, &mut length)?;
    let frame_bytes = u64::from_le_bytes(length).saturating_add(FRAME_BYTES as u64);
    if frame_bytes > file.size()?.saturating_sub(offset) {
        return Ok(None);
    }
    let mut frame = vec![0; frame_bytes as usize];
    salvage::read(file, offset, &mut frame)?;
    Ok(decode(&frame).map(<[u8]>::to_vec))
}
