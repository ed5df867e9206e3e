//! A replica's file. It is longer than the value, so that on a full disk the readers whose commits free it can still join.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::{Disk, Register};

use crate::replica::Versioned;

/// The zeros behind the table are one to two times this. It holds a hundred members.
const SLACK_BYTES: usize = 8 << 10;

pub struct Shelf {
    register: Register,
    /// What the disk is known to have room for.
    bytes: usize,
}

/// The first byte of the file, which leaves room for other formats.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Stored {
    First(Versioned),
}

impl Shelf {
    pub fn open(disk: Arc<dyn Disk>, file: &str) -> io::Result<(Shelf, Versioned)> {
        let (register, stored) = match Register::open(disk.clone(), file) {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                tracing::error!("{error}; it counts as lost, unless another member has it");
                Register::discard(&*disk, file).and_then(|()| Register::open(disk.clone(), file))?
            }
            opened => opened?,
        };
        let value = stored.as_deref().map(|mut bytes| Stored::deserialize(&mut bytes)).transpose()?;
        let shelf = Shelf { register, bytes: stored.map_or(0, |bytes| bytes.len()) };
        Ok((shelf, value.map(|Stored::First(it)| it).unwrap_or_default()))
    }

    /// Says whether all the slack is there.
    pub fn store(&mut self, value: Versioned) -> io::Result<bool> {
        let mut bytes = borsh::to_vec(&Stored::First(value))?;
        let (needed, had) = (bytes.len(), self.bytes);
        bytes.resize((needed + SLACK_BYTES).next_multiple_of(SLACK_BYTES), 0);
        match self.register.store(&bytes) {
            Ok(()) => self.bytes = bytes.len(),
            Err(_) if bytes.len() > had => self.register.store(&bytes[..needed.max(had)])?,
            Err(error) => return Err(error),
        }
        Ok(self.bytes == bytes.len())
    }
}

#[cfg(test)]
mod tests {
    use scree_log::SimDisk;

    use super::*;
    use crate::Seat;
    use crate::replica::Replica;

    fn table(bytes: usize) -> Versioned {
        let mut replica = Replica::new(Seat::LONE, 0, Versioned::default());
        replica.handle_seat(Seat::LONE);
        replica.propose(vec![1; bytes].into());
        replica.unsynced().unwrap()
    }

    #[test]
    fn the_table_can_grow_on_a_full_disk_also_after_a_restart() {
        let disk = SimDisk::default();
        let open = || Shelf::open(Arc::new(disk.clone()), "table").unwrap();
        assert!(open().0.store(table(8000)).unwrap());
        disk.set_capacity(Some(disk.used_bytes()));
        assert!(!open().0.store(table(16_000)).unwrap());
        assert_eq!(Replica::new(Seat::LONE, 0, open().1).value().len(), 16_000);
        disk.set_capacity(None);
        assert!(open().0.store(table(16_000)).unwrap());
    }
}
