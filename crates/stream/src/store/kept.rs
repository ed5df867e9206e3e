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
}

impl<T: BorshSerialize + BorshDeserialize> Kept<T> {
    pub fn open(disk: Arc<dyn Disk>, name: &str) -> io::Result<Kept<T>> {
        let (register, bytes) = Register::open(disk, name)?;
        Ok(Kept { register, value: bytes.as_deref().map(decode).transpose().map_err(invalid)? })
    }

    /// The last value that was synced.
    pub fn get(&self) -> Option<&T> {
        self.value.as_ref()
    }

    pub fn mend(&mut self) -> io::Result<()> {
        self.register.mend()
    }

    pub fn set(&mut self, value: T) -> io::Result<()> {
        self.register.store(&encode(&value))?;
        self.value = Some(value);
        Ok(())
    }
}
