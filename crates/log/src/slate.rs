//! One small value, which one sync replaces, and which neither a torn write nor a bad sector sets back.
//!
//! Its *notes* are numbered, and take turns in two pairs of pages. A torn write leaves the other pair, and a bad page
//! its twin.

use std::io::{self, ErrorKind};
use std::marker::PhantomData;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::PAGE_BYTES;
use crate::{Disk, File, is_damage, or_if_gone, replace};

/// For even numbers and for odd ones. Twins are no neighbours. Page 0 is blank.
const PAIRS: [[usize; 2]; 2] = [[1, 3], [2, 4]];
const FILE_BYTES: usize = 5 * PAGE_BYTES;

pub struct Slate<T> {
    disk: Arc<dyn Disk>,
    name: &'static str,
    /// Says whose a failed write is.
    describe: fn(io::Error) -> io::Error,
    /// Of the next note, or `None` if the file has to be made anew. A start first repeats the number that it has found,
    /// since the other pair may be the only one that is synced.
    number: Option<u64>,
    /// Since this start.
    was_written: bool,
    note: PhantomData<T>,
}

impl<T: Copy + BorshSerialize + BorshDeserialize> Slate<T> {
    pub fn new(disk: Arc<dyn Disk>, name: &'static str, describe: fn(io::Error) -> io::Error) -> Slate<T> {
        Slate { disk, name, describe, number: None, was_written: false, note: PhantomData }
    }

    /// `None` if there is no file. It fails if read errors may hide the newest note, and with `InvalidData` if no note
    /// is intact.
    pub fn read(&mut self) -> io::Result<Option<T>> {
        or_if_gone(self.disk.open(self.name).and_then(|file| self.read_newest(&*file)), None)
    }

    pub fn write(&mut self, note: T) -> io::Result<()> {
        self.write_pair(note).and_then(|file| file.sync()).map_err(self.describe)?;
        self.advance();
        Ok(())
    }

    /// The same, while `other` runs.
    pub fn write_beside(&mut self, note: T, other: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let syncing = self.write_pair(note).and_then(|file| file.begin_sync()).map_err(self.describe)?;
        other()?;
        syncing.wait().map_err(self.describe)?;
        self.advance();
        Ok(())
    }

    /// Writes `note`, the last one, again if the device has it damaged.
    pub fn mend(&mut self, note: T) -> io::Result<()> {
        self.renew_unless(Slate::is_intact, note)
    }

    pub fn put_back_if_removed(&mut self, note: T) -> io::Result<()> {
        self.renew_unless(Slate::is_named, note)
    }

    fn renew_unless(&mut self, is_sound: fn(&Slate<T>) -> io::Result<bool>, note: T) -> io::Result<()> {
        let mut renew = || if !self.was_written || is_sound(self)? { Ok(()) } else { self.renew(note) };
        renew().map_err(self.describe)
    }

    /// Puts a new file in its place, in one step.
    fn renew(&mut self, note: T) -> io::Result<()> {
        self.number = None;
        let bytes = [vec![0; PAGE_BYTES], page(0, note).repeat(PAIRS.as_flattened().len())].concat();
        replace(&*self.disk, self.name, |new| new.write_at(0, &bytes))?;
        self.number = Some(1);
        Ok(())
    }

    fn is_named(&self) -> io::Result<bool> {
        or_if_gone(self.disk.open(self.name).map(|_| true), false)
    }

    /// Whether the device holds the last note twice.
    fn is_intact(&self) -> io::Result<bool> {
        let Some(last) = self.number.map(|next| next - 1) else { return Ok(false) };
        let has_last =
            |page| Ok(read_page::<T>(&*self.disk.open_uncached(self.name)?, page)?.is_some_and(|it| it.0 == last));
        let [one, twin] = pair_of(last);
        let has_both = has_last(one).and_then(|has_one| Ok(has_one && has_last(twin)?));
        has_both.or_else(|error| if is_lost(&error) { Ok(false) } else { Err(error) })
    }

    fn read_newest(&mut self, file: &dyn File) -> io::Result<Option<T>> {
        let mut notes = Vec::new();
        for pair in PAIRS {
            let copies = pair.map(|page| read_page(file, page));
            let intact: Vec<(u64, T)> = copies.iter().flatten().flatten().copied().collect();
            if intact.is_empty() {
                copies.into_iter().try_for_each(|copy| copy.map(drop))?;
            }
            notes.extend(intact);
        }
        let (number, note) = notes.into_iter().max_by_key(|&(number, _)| number).ok_or_else(damaged)?;
        self.number = Some(number).filter(|&number| number < u64::MAX / 2);
        Ok(Some(note))
    }

    fn write_pair(&mut self, note: T) -> io::Result<Box<dyn File>> {
        match self.write_in_place(note) {
            Err(error) if is_lost(&error) => self.renew(note).and_then(|()| self.write_in_place(note)),
            written => written,
        }
    }

    fn write_in_place(&self, note: T) -> io::Result<Box<dyn File>> {
        let number = self.number.ok_or_else(damaged)?;
        let (file, bytes) = (self.disk.open(self.name)?, page(number, note));
        if file.size()? != FILE_BYTES as u64 {
            return Err(damaged());
        }
        pair_of(number).iter().try_for_each(|page| file.write_at((page * PAGE_BYTES) as u64, &bytes)).map(|()| file)
    }

    fn advance(&mut self) {
        (self.number, self.was_written) = (self.number.map(|number| number + 1), true);
    }
}

fn pair_of(number: u64) -> [usize; 2] {
    PAIRS[(number % 2) as usize]
}

fn page<T: BorshSerialize>(number: u64, note: T) -> Vec<u8> {
    let mut bytes = sealed(&(number, note));
    bytes.resize(PAGE_BYTES, 0);
    bytes
}

/// `None` if it is torn or has rotted.
fn read_page<T: BorshSerialize + BorshDeserialize>(file: &dyn File, page: usize) -> io::Result<Option<(u64, T)>> {
    let mut bytes = [0; PAGE_BYTES];
    let is_whole = file.read_at((page * PAGE_BYTES) as u64, &mut bytes)? == PAGE_BYTES;
    if is_whole { Ok(take_sealed(&mut &bytes[..])) } else { Err(damaged()) }
}

/// The value with its BLAKE3 after it.
fn sealed(value: &impl BorshSerialize) -> Vec<u8> {
    let bytes = borsh::to_vec(value).expect("it is memory");
    [&bytes[..], blake3::hash(&bytes).as_bytes()].concat()
}

/// Takes such a value off the front.
pub fn take_sealed<T: BorshSerialize + BorshDeserialize>(bytes: &mut &[u8]) -> Option<T> {
    let (value, digest) = <(T, [u8; 32])>::deserialize(bytes).ok()?;
    sealed(&value).ends_with(&digest).then_some(value)
}

fn damaged() -> io::Error {
    ErrorKind::InvalidData.into()
}

fn is_lost(error: &io::Error) -> bool {
    is_damage(error) || matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData)
}
