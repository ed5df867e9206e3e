//! An operator's order that the sender take no new messages. It outlasts a restart.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use scree_log::Disk;

/// An empty file.
const CLOSED: &str = "intake-closed";

pub struct IntakeSwitch {
    disk: Mutex<Arc<dyn Disk>>,
    is_closed: AtomicBool,
}

impl IntakeSwitch {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<IntakeSwitch> {
        Ok(IntakeSwitch { is_closed: disk.list()?.iter().any(|name| name == CLOSED).into(), disk: disk.into() })
    }

    /// Ask under the stream's lock. Then a status that follows the order counts all that was taken.
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::SeqCst)
    }

    /// Blocks until that is synced.
    pub fn set_closed(&self, is_closed: bool) -> io::Result<()> {
        let disk = self.disk.lock().expect("nothing panics under this lock");
        match if is_closed { disk.create(CLOSED).map(drop) } else { disk.remove(CLOSED) } {
            Err(error) if is_closed || error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => disk.sync()?,
        }
        self.is_closed.store(is_closed, Ordering::SeqCst);
        Ok(())
    }
}
