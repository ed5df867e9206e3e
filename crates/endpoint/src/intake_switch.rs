//! An operator's order that the sender take no new messages. A lone end keeps it in its anchor, and a group in its log.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use scree_log::Disk;
use scree_stream::{DRAINED, Machine, Seated};

use super::driver::{Driver, Role};

const COMMIT_WAIT_MAX: Duration = Duration::from_secs(2);
const CHECK_GAP: Duration = Duration::from_millis(2);

pub struct IntakeSwitch {
    /// Only a lone end's.
    anchor: Option<Mutex<Arc<dyn Disk>>>,
    is_closed: AtomicBool,
}

impl IntakeSwitch {
    pub fn open(anchor: Option<Arc<dyn Disk>>) -> io::Result<IntakeSwitch> {
        let files = anchor.as_ref().map_or(Ok(Vec::new()), |anchor| anchor.list())?;
        Ok(IntakeSwitch { is_closed: files.iter().any(|name| name == DRAINED).into(), anchor: anchor.map(Mutex::new) })
    }

    /// It is asked under the stream's lock, so a status that follows the order counts all that was taken.
    pub fn is_closed(&self, seated: &Seated<impl Machine>) -> bool {
        seated.is_drained().unwrap_or_else(|| self.is_closed.load(Ordering::SeqCst))
    }

    /// Blocks until that is synced, or committed.
    pub fn set_closed(&self, is_closed: bool, driver: &Driver<impl Role>) -> Result<()> {
        let Some(anchor) = &self.anchor else { return commit(is_closed, driver) };
        // Orders that queued behind a hung one would pile up, and take effect in any order.
        let deadline = Instant::now() + COMMIT_WAIT_MAX;
        let anchor = loop {
            match anchor.try_lock() {
                Ok(anchor) => break anchor,
                Err(_) => ensure!(Instant::now() < deadline, "the anchor's disk has yet to take an earlier order"),
            }
            std::thread::sleep(CHECK_GAP);
        };
        match if is_closed { anchor.create(DRAINED).map(drop) } else { anchor.remove(DRAINED) } {
            Err(error) if is_closed || error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            _ => anchor.sync()?,
        }
        self.is_closed.store(is_closed, Ordering::SeqCst);
        Ok(())
    }
}

fn commit(is_closed: bool, driver: &Driver<impl Role>) -> Result<()> {
    let deadline = Instant::now() + COMMIT_WAIT_MAX;
    let proposed = driver.drive(|role, _| role.leadership().seated.propose_drain(is_closed))?;
    while !driver.inspect(|role, _| role.leadership().seated.is_committed(proposed))? {
        ensure!(Instant::now() < deadline, "no majority has synced it yet");
        std::thread::sleep(CHECK_GAP);
    }
    Ok(())
}
