//! The register `snapshot`, which both workers write.

use std::io;
use std::sync::Arc;

use scree_log::{Disk, Register};

use crate::entry::{Point, Snapshot};

pub struct Snapshots {
    register: Register,
    version: u64,
    point: Point,
    /// Its write has failed, so a start may find it or the one before.
    unsettled: Option<Snapshot>,
}

impl Snapshots {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<(Snapshots, Option<Snapshot>)> {
        let (register, stored) = Register::open(disk, "snapshot")?;
        let snapshot = stored.map(|bytes| borsh::from_slice::<Snapshot>(&bytes)).transpose()?;
        let point = snapshot.as_ref().map(|snapshot| snapshot.point).unwrap_or_default();
        Ok((Snapshots { register, version: 0, point, unsettled: None }, snapshot))
    }

    /// Of the last one that was stored whole.
    pub fn point(&self) -> Point {
        self.point
    }

    /// Does nothing if the other worker has been quicker with a later one.
    pub fn store(&mut self, version: u64, snapshot: &Snapshot) -> io::Result<()> {
        if version >= self.version {
            self.unsettled = Some(snapshot.clone());
            self.settle(version)?;
        }
        Ok(())
    }

    /// Gives the point that a start would find, and keeps earlier versions from changing that.
    pub fn settle(&mut self, version: u64) -> io::Result<Point> {
        self.version = version;
        if let Some(snapshot) = &self.unsettled {
            self.register.store(&scree_base::encode(snapshot))?;
            (self.point, self.unsettled) = (snapshot.point, None);
        }
        Ok(self.point)
    }
}
