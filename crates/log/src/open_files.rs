//! Looks for bad sectors where no cursor goes: beyond the last record of a file that is being written, and in the spare.

use std::io::{self, ErrorKind};

use crate::segment::{open_name, salt_of_open_name};
use crate::{Log, salvage};

/// One reading of all files that are not sealed, past the page cache.
#[derive(Default)]
pub struct OpenFiles {
    /// The last is being read.
    salts: Vec<u64>,
    offset: u64,
}

/// Every appender of the log is to [leave](crate::Appender::leave) it.
#[derive(Clone, Copy)]
pub struct BadFile {
    pub(crate) salt: u64,
}

impl OpenFiles {
    pub fn of(log: &Log) -> io::Result<OpenFiles> {
        Ok(OpenFiles {
            salts: log.disk().list_unsealed()?.iter().filter_map(|name| salt_of_open_name(name)).collect(),
            offset: 0,
        })
    }

    pub fn is_done(&self) -> bool {
        self.salts.is_empty()
    }

    /// Reads the next `bytes` of one file. A spare that is bad is dropped.
    pub fn check(&mut self, log: &Log, bytes: usize) -> io::Result<Option<BadFile>> {
        let Some(&salt) = self.salts.last() else { return Ok(None) };
        let read = log.disk().open_uncached(&open_name(salt)).and_then(|file| {
            let mut buffer = vec![0; file.size()?.saturating_sub(self.offset).min(bytes as u64) as usize];
            file.read_at(self.offset, &mut buffer)
        });
        if read.as_ref().is_ok_and(|&read| read == bytes) {
            self.offset += bytes as u64;
            return Ok(None);
        }
        self.salts.pop();
        self.offset = 0;
        match read {
            Err(error) if salvage::is_damage(&error) => {
                log.spares().reject(salt);
                Ok(Some(BadFile { salt }))
            }
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(None),
        }
    }
}
