//! Tells a file that has lost its end from an earlier state of itself.

use std::io;

use crate::segment::{aside_name, open_name};
use crate::{Disk, or_if_gone, salvage};

/// The place of a far trailer. Whatever is written later, the file is never blank from there on until it is sealed.
#[derive(Clone, Copy, Default)]
pub struct Landmark {
    pub salt: u64,
    pub offset: u64,
}

impl Landmark {
    /// Whether the file is there unsealed, and ends before this place or has only zeros from there on.
    pub fn is_erased(self, disk: &dyn Disk) -> io::Result<bool> {
        for name in [open_name(self.salt), aside_name(self.salt, 0)] {
            if let Some(file) = or_if_gone(disk.open(&name).map(Some), None)? {
                let mut rest = vec![0; file.size()?.saturating_sub(self.offset) as usize];
                let is_readable = salvage::read(&*file, self.offset, &mut rest)?.bad_until.is_none();
                return Ok(is_readable && rest.iter().all(|&byte| byte == 0));
            }
        }
        Ok(false)
    }
}
