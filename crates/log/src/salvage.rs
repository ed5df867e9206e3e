//! Getting past sectors that cannot be read. They are taken for zeros, which no checksum lets through, so all that
//! deals with rot deals with them too.

use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Range;

use rustix::io::Errno;

use crate::{Disk, File};

const COPY_BYTES: usize = 256 << 10;

/// Whether the device or the file system's own checksums failed, and not something that passes, like a lack of memory.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN | Errno::NODATA | Errno::ILSEQ)
    )
}

/// Whether the disk has no room, or none for this user.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// A write was refused to keep room for others. It [`is_full`], but the disk is not, so nothing is deleted for its sake.
#[derive(Debug)]
pub struct AtFloor;

impl AtFloor {
    pub fn is_cause_of(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|inner| inner.is::<AtFloor>())
    }
}

impl From<AtFloor> for io::Error {
    fn from(cause: AtFloor) -> io::Error {
        io::Error::new(ErrorKind::StorageFull, cause)
    }
}

impl fmt::Display for AtFloor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("what is left of it is kept for the site's other streams")
    }
}

impl std::error::Error for AtFloor {}

/// An operator may have deleted a file to make room.
pub fn or_if_gone<T>(result: io::Result<T>, value: T) -> io::Result<T> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(value) } else { Err(error) })
}

/// What [`read`] gave.
pub(crate) struct Salvaged {
    pub bytes: usize,
    /// The end of the last sector that was replaced by zeros.
    pub bad_until: Option<u64>,
}

/// Like [`File::read_at`].
pub(crate) fn read(file: &dyn File, offset: u64, buffer: &mut [u8]) -> io::Result<Salvaged> {
    match file.read_at(offset, buffer) {
        Err(error) if is_damage(&error) => {}
        read => return read.map(|bytes| Salvaged { bytes, bad_until: None }),
    }
    let end = file.size()?.clamp(offset, offset + buffer.len() as u64);
    let (mut start, mut bad_until) = (offset, None);
    while start < end {
        let next = (start + 1).next_multiple_of(file.sector_bytes() as u64).min(end);
        let sector = &mut buffer[(start - offset) as usize..(next - offset) as usize];
        match file.read_at(start, sector) {
            Err(error) if is_damage(&error) => {
                sector.fill(0);
                bad_until = Some(next);
            }
            read => drop(read?),
        }
        start = next;
    }
    Ok(Salvaged { bytes: (end - offset) as usize, bad_until })
}

/// Whether the device fails to read some of it. A write cannot mend that in place, since the kernel has to read a page
/// in order to change part of it. The fault may pass, so such a file is replaced only by what is known from elsewhere.
pub(crate) fn is_bad(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    let file = match disk.open_uncached(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        Err(error) if is_damage(&error) => return Ok(true),
        opened => opened?,
    };
    let mut buffer = vec![0; file.size()?.min(COPY_BYTES as u64) as usize];
    for offset in (0..file.size()?).step_by(COPY_BYTES) {
        if read(&*file, offset, &mut buffer)?.bad_until.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether that part reads as zeros.
pub(crate) fn is_blank(file: &dyn File, Range { start, end }: Range<u64>) -> io::Result<bool> {
    for offset in (start..end).step_by(COPY_BYTES) {
        let mut buffer = vec![0; COPY_BYTES.min((end - offset) as usize)];
        if read(file, offset, &mut buffer)?.bad_until.is_some() || buffer.iter().any(|&byte| byte != 0) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Writes and syncs. If the file is damaged there, `renew` puts another in its place first.
pub(crate) fn overwrite(
    disk: &dyn Disk,
    name: &str,
    offset: u64,
    bytes: &[u8],
    renew: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let write = || disk.create(name).and_then(|file| file.write_at(offset, bytes).and_then(|()| file.sync()));
    write().or_else(|error| if is_damage(&error) { renew().and_then(|()| write()) } else { Err(error) })
}

/// Gives a file that no longer changes a second name, and returns once that is synced.
pub(crate) fn link_or_copy(disk: &dyn Disk, from: &str, to: &str) -> io::Result<()> {
    match disk.link(from, to) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => copy_to(&*disk.open_to_read(from)?, disk, to),
        _ => disk.sync(),
    }
}

pub(crate) fn copy_to(old: &dyn File, disk: &dyn Disk, name: &str) -> io::Result<()> {
    replace(disk, name, |new| {
        let mut buffer = vec![0; COPY_BYTES];
        (0..old.size()?).step_by(COPY_BYTES).try_for_each(|offset| {
            let bytes = read(old, offset, &mut buffer)?.bytes;
            new.write_at(offset, &buffer[..bytes])
        })
    })
}

/// Replaces whatever has that name in one step, and returns once that is synced.
pub fn replace(disk: &dyn Disk, name: &str, fill: impl FnOnce(&dyn File) -> io::Result<()>) -> io::Result<()> {
    let new_name = format!("{name}.new");
    let new = disk.create(&new_name)?;
    let filled = new.truncate(0).and_then(|()| fill(&*new)).and_then(|()| new.sync());
    // On a full disk the room is better given back.
    filled.inspect_err(|_| drop(disk.remove(&new_name)))?;
    disk.rename(&new_name, name)?;
    disk.sync()
}
