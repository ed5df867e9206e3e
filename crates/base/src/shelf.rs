//! Where the blocks of a long membership log lie, so that they take no memory.

use std::fmt::Debug;
use std::sync::Arc;

pub trait Shelf: Debug + Send + Sync {
    /// `None` if there is no room.
    fn put(&self, bytes: &[u8]) -> Option<Arc<dyn Shelved>>;
}

/// Its room is freed when it is dropped.
pub trait Shelved: Debug + Send + Sync {
    /// They may have been lost or damaged.
    fn read(&self) -> Option<Vec<u8>>;
}

impl Shelved for Vec<u8> {
    fn read(&self) -> Option<Vec<u8>> {
        Some(self.clone())
    }
}
