//! The register `snapshot`, which both workers write.

use std::io;
use std::sync::Arc;

use scree_log::{Disk, Register};

use crate::entry::{Point, Snapshot};

pub struct Snapshots {
    register: Register,
    version: u64,
    stored: Option<Snapshot>,
    /// Its write has failed, so a start may find it or the one before.
    unsettled: Option<Snapshot>,
}

impl Snapshots {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<(Snapshots, Option<Snapshot>)> {
        let (register, stored) = Register::open(disk, "snapshot")?;
        let snapshot = stored.map(|bytes| borsh::from_slice::<Snapshot>(&bytes)).transpose()?;
        if snapshot.as_ref().is_some_and(|snapshot| !snapshot.point.is_valid()) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the snapshot's numbers are out of range"));
        }
        Ok((Snapshots { register, version: 0, stored: snapshot.clone(), unsettled: None }, snapshot))
    }

    /// Of the last one that was stored whole.
    pub fn stored(&self) -> Option<&Snapshot> {
        self.stored.as_ref()
    }

    pub fn point(&self) -> Point {
        self.stored.as_ref().map(|snapshot| snapshot.point).unwrap_or_default()
    }

    /// Does nothing if the other worker has been quicker with a later one. Says whether this one is the latest.
    pub fn store(&mut self, version: u64, snapshot: &Snapshot) -> io::Result<bool> {
        let is_latest = version >= self.version;
        if is_latest {
            self.unsettled = Some(snapshot.clone());
            self.settle(version)?;
        }
        Ok(is_latest)
    }

    pub fn watch(&mut self) -> io::Result<()> {
        let stored = self.stored.as_ref().filter(|_| self.unsettled.is_none() && self.register.is_tampered_with());
        stored.map_or(Ok(()), |snapshot| self.register.put_back(&scree_base::encode(snapshot)))
    }

    pub fn mend(&mut self) -> io::Result<()> {
        let stored = self.stored.as_ref().filter(|_| self.unsettled.is_none());
        stored.map_or(Ok(()), |snapshot| self.register.mend(&scree_base::encode(snapshot)))
    }

    /// Gives the point that a start would find, and keeps earlier versions from changing that.
    pub fn settle(&mut self, version: u64) -> io::Result<Point> {
        self.version = version;
        if let Some(snapshot) = &self.unsettled {
            self.register.store(&scree_base::encode(snapshot))?;
            self.stored = self.unsettled.take();
        }
        Ok(self.point())
    }
}
