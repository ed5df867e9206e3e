//! A typed value in a register.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{decode, encode};
use scree_log::{Disk, Register};

use super::invalid;

pub struct Kept<T> {
    register: Register,
    value: Option<T>,
    /// After a failed write, the disk may hold another value.
    is_synced: bool,
}

impl<T: BorshSerialize + BorshDeserialize> Kept<T> {
    pub fn open(disk: Arc<dyn Disk>, name: &str) -> io::Result<Kept<T>> {
        let (register, bytes) = Register::open(disk, name)?;
        Ok(Kept { register, value: bytes.as_deref().map(decode).transpose().map_err(invalid)?, is_synced: true })
    }

    /// For a value that can be done without.
    pub fn open_or_discard(disk: Arc<dyn Disk>, name: &str) -> io::Result<Kept<T>> {
        match Kept::open(disk.clone(), name) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                Register::discard(&*disk, name).and_then(|()| Kept::open(disk, name))
            }
            opened => opened,
        }
    }

    /// The last value that was synced.
    pub fn get(&self) -> Option<&T> {
        self.value.as_ref()
    }

    pub fn into_value(self) -> Option<T> {
        self.value
    }

    pub fn mend(&mut self) -> io::Result<()> {
        self.value.as_ref().map_or(Ok(()), |value| self.register.mend(&encode(value)))
    }

    pub fn put_back_if_removed(&mut self) -> io::Result<()> {
        if self.register.lacks_a_copy() { self.mend() } else { Ok(()) }
    }

    /// Whether somebody has put a greater value there.
    pub fn is_overtaken<K: Ord>(&self, key: impl Fn(&T) -> K) -> bool {
        let is_greater = |bytes: Vec<u8>| decode(&bytes).ok().as_ref().map(&key) > self.get().map(&key);
        self.is_synced && self.register.is_replaced() && self.register.found().any(is_greater)
    }

    /// Only an end that `is_current` knows better than whoever has put another value there.
    pub fn watch(&mut self, is_current: bool) -> io::Result<()> {
        match &self.value {
            Some(value) if is_current && self.is_synced && self.register.is_replaced() => {
                self.register.put_back(&encode(value))
            }
            _ => self.put_back_if_removed(),
        }
    }

    /// Writes only a change.
    pub fn update(&mut self, value: T) -> io::Result<()>
    where
        T: PartialEq,
    {
        if self.is_synced && self.get() == Some(&value) { Ok(()) } else { self.set(value) }
    }

    pub fn set(&mut self, value: T) -> io::Result<()> {
        self.is_synced = false;
        self.register.store(&encode(&value))?;
        (self.value, self.is_synced) = (Some(value), true);
        Ok(())
    }
}
