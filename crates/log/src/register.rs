//! One value that is replaced whole.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::{Buf, BufMut};

use crate::{Disk, File, is_full, or_if_gone, salvage};

/// A length goes before a value, and a checksum behind it.
pub(crate) const FRAME_BYTES: usize = 8 + 4;

/// Keeps a value in two files that are overwritten one after the other. A crash can tear only one, rot in either
/// is mended from the other, and a value that has not grown needs no new room on a full disk.
pub struct Register {
    disk: Arc<dyn Disk>,
    copies: [String; 2],
    /// The copy to write first: the one that may not be safely on disk.
    first: usize,
    names_synced: bool,
    /// The length and the checksum of the last value that was stored whole.
    last_frame: Option<(u64, [u8; 4])>,
}

enum Found {
    Absent,
    Damaged,
    /// It may be intact, once the read errors have passed.
    Unreadable,
    Intact(Vec<u8>),
}

impl Register {
    /// Gives the value too, if one was ever stored. The error is of the kind `InvalidData` only if both copies were
    /// read, and are damaged.
    pub fn open(disk: Arc<dyn Disk>, name: &str) -> io::Result<(Register, Option<Vec<u8>>)> {
        let copies = [format!("{name}.0"), format!("{name}.1")];
        let (first, value) = match [read(disk.open(&copies[0]))?, read(disk.open(&copies[1]))?] {
            [Found::Intact(value), _] => (0, Some(value)),
            [_, Found::Intact(value)] => (1, Some(value)),
            [Found::Unreadable, _] | [_, Found::Unreadable] => {
                return Err(io::Error::other(format!(
                    "the disk fails to read {name}.0 or {name}.1, and gives no intact copy"
                )));
            }
            // The second copy is made only once the first is synced.
            [_, Found::Absent] => (0, None),
            _ => return Err(io::Error::new(ErrorKind::InvalidData, format!("both copies of {name} are damaged"))),
        };
        let mut register = Register { disk, copies, first, names_synced: false, last_frame: None };
        if let Some(value) = &value {
            // What was read may be unsynced, and the other copy may be damaged or old.
            register.renew_bad_copies(value)?;
            match register.store(value) {
                // The copy that was read is synced, and the next store begins with the other. That one must stay torn,
                // or a power cut could bring its old value back.
                Err(error) if is_full(&error) && register.first != first => {
                    let other = register.disk.open(&register.copies[register.first]);
                    or_if_gone(other.and_then(|file| file.sync()), ())?;
                }
                stored => stored?,
            }
        }
        Ok((register, value))
    }

    /// For a value that can be done without, once both copies are damaged.
    pub fn discard(disk: &dyn Disk, name: &str) -> io::Result<()> {
        ["1", "0"].iter().try_for_each(|copy| or_if_gone(disk.remove(&format!("{name}.{copy}")), ()))
    }

    /// After an error, the next start finds either value.
    pub fn store(&mut self, value: &[u8]) -> io::Result<()> {
        let bytes = encode(value);
        for _ in 0..2 {
            if !(self.first == 1 && self.replace_second(&bytes)?) {
                self.write(&self.copies[self.first], &bytes)?;
            }
            self.first = 1 - self.first;
        }
        self.names_synced = true;
        self.last_frame = bytes.last_chunk().map(|&checksum| (value.len() as u64, checksum));
        Ok(())
    }

    /// Stores `value`, the last one, again if a copy is damaged or gone.
    pub fn mend(&mut self, value: &[u8]) -> io::Result<()> {
        self.find_damaged()?.map_or(Ok(()), |copy| self.store_again(copy, value))
    }

    /// Stores `value`, the last one, again whatever the copies hold.
    pub fn put_back(&mut self, value: &[u8]) -> io::Result<()> {
        self.store_again(self.find_damaged()?.unwrap_or(0), value)
    }

    /// Far cheaper than [`Register::mend`].
    pub fn lacks_a_copy(&self) -> bool {
        self.copies
            .iter()
            .any(|name| self.disk.open_to_read(name).is_err_and(|error| error.kind() == ErrorKind::NotFound))
    }

    /// Whether a copy is not of the last store. It reads only the lengths and the checksums.
    pub fn is_replaced(&self) -> bool {
        let Some((length, checksum)) = self.last_frame else { return false };
        let read_frame = |name: &String| {
            let (file, mut frame) = (self.disk.open_to_read(name)?, ([0; 8], [0; 4]));
            file.read_at(0, &mut frame.0)?;
            file.read_at(8 + length, &mut frame.1).map(|_| frame)
        };
        self.copies.iter().flat_map(read_frame).any(|frame| frame != (length.to_le_bytes(), checksum))
    }

    /// Whether a copy of the last store has been removed or replaced.
    pub fn is_tampered_with(&self) -> bool {
        self.last_frame.is_some() && (self.lacks_a_copy() || self.is_replaced())
    }

    /// What the copies hold now, whoever has put it there.
    pub fn found(&self) -> impl Iterator<Item = Vec<u8>> {
        self.copies.iter().filter_map(|name| match read(self.disk.open_to_read(name)) {
            Ok(Found::Intact(value)) => Some(value),
            _ => None,
        })
    }

    fn find_damaged(&self) -> io::Result<Option<usize>> {
        for (copy, name) in self.copies.iter().enumerate() {
            // A bad sector that held only zeros leaves the value intact.
            let is_intact = matches!(read(self.disk.open_uncached(name))?, Found::Intact(_));
            if !is_intact || salvage::is_bad(&*self.disk, name)? {
                return Ok(Some(copy));
            }
        }
        Ok(None)
    }

    fn store_again(&mut self, first: usize, value: &[u8]) -> io::Result<()> {
        (self.first, self.names_synced) = (first, false);
        self.renew_bad_copies(value)?;
        self.store(value)
    }

    fn renew_bad_copies(&self, value: &[u8]) -> io::Result<()> {
        for name in &self.copies {
            if salvage::is_bad(&*self.disk, name)? {
                self.renew(name, &encode(value))?;
            }
        }
        Ok(())
    }

    fn renew(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        salvage::replace(&*self.disk, name, |new| new.write_at(0, bytes))
    }

    /// A backup can catch each copy in a write of its own. So the second is put in place whole, if it is new, or if there is
    /// room and it has more than the one sector that is read and written at once. Says whether it was.
    fn replace_second(&self, bytes: &[u8]) -> io::Result<bool> {
        if self.disk.open(&self.copies[1]).is_ok_and(|file| bytes.len() <= file.sector_bytes()) {
            return Ok(false);
        }
        match self.renew(&self.copies[1], bytes) {
            // Only a copy that exists takes less room in place. A torn new one would say that a value had been stored.
            Err(error) if is_full(&error) && self.disk.open(&self.copies[1]).is_ok() => Ok(false),
            replaced => replaced.map(|()| true),
        }
    }

    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        salvage::overwrite(&*self.disk, name, 0, bytes, || self.renew(name, bytes))?;
        // No checksum would cover the rest of a longer value.
        let file = self.disk.open(name)?;
        if file.size()? > bytes.len() as u64 {
            file.truncate(bytes.len() as u64)?;
            file.sync()?;
        }
        if self.names_synced { Ok(()) } else { self.disk.sync() }
    }
}

fn read(opened: io::Result<Box<dyn File>>) -> io::Result<Found> {
    let file = match opened {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Found::Absent),
        Err(error) if salvage::is_damage(&error) => return Ok(Found::Unreadable),
        opened => opened?,
    };
    let mut bytes = vec![0; file.size()? as usize];
    let bad = salvage::read(&*file, 0, &mut bytes)?.bad_until.map_or(Found::Damaged, |_| Found::Unreadable);
    let Some(length) = decode(&bytes).map(<[u8]>::len) else { return Ok(bad) };
    // In place, since a checkpoint with all the names that are allowed has over 200 MB.
    bytes.drain(..size_of::<u64>());
    bytes.truncate(length);
    Ok(Found::Intact(bytes))
}

pub(crate) fn encode(value: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(FRAME_BYTES + value.len());
    bytes.put_u64_le(value.len() as u64);
    bytes.put_slice(value);
    bytes.put_u32_le(crc32fast::hash(&bytes));
    bytes
}

pub(crate) fn decode(bytes: &[u8]) -> Option<&[u8]> {
    let length = usize::try_from((&bytes[..]).try_get_u64_le().ok()?).ok()?;
    let (covered, mut rest) = bytes.split_at_checked(length.checked_add(8)?)?;
    (rest.try_get_u32_le().ok()? == crc32fast::hash(covered)).then_some(&covered[8..])
}
