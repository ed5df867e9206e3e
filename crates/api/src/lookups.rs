//! Looks names up, and lets a program that forks wait for that. A child would inherit the resolver's locks as held.
//!
//! It takes no lock of its own, for the same reason.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::thread::sleep;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::boot_time::BootTime;

/// Enough to get past two dead name servers.
const LOOKUP_WAIT_MAX: Duration = Duration::from_secs(30);
/// An older lookup waits for a name server, and holds no lock meanwhile.
const BUSY_MAX: Duration = Duration::from_secs(1);
const LOOK_GAP: Duration = Duration::from_micros(200);

static UNDER_WAY: AtomicUsize = AtomicUsize::new(0);
static LAST_BEGAN_MS: AtomicU64 = AtomicU64::new(0);
static FORKS: AtomicUsize = AtomicUsize::new(0);

pub(crate) async fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let address = address.to_owned();
    let lookup = spawn_blocking(move || {
        await_turn();
        let addresses = address.to_socket_addrs().map(Vec::from_iter);
        UNDER_WAY.fetch_sub(1, SeqCst);
        addresses
    });
    let late = |_| io::Error::new(io::ErrorKind::TimedOut, "the lookup of its name does not end");
    timeout(LOOKUP_WAIT_MAX, lookup).await.map_err(late)??
}

/// Holds back further lookups, and waits for those under way until they are a second old.
pub fn before_fork() {
    FORKS.fetch_add(1, SeqCst);
    let last_began = || BootTime(Duration::from_millis(LAST_BEGAN_MS.load(SeqCst)));
    while UNDER_WAY.load(SeqCst) > 0 && last_began().elapsed() < BUSY_MAX {
        sleep(LOOK_GAP);
    }
}

pub fn after_fork_in_parent() {
    FORKS.fetch_update(SeqCst, SeqCst, |forks| forks.checked_sub(1)).ok();
}

pub fn after_fork_in_child() {
    FORKS.store(0, SeqCst);
    UNDER_WAY.store(0, SeqCst);
}

/// Either a fork sees this lookup, or this sees the fork.
fn await_turn() {
    loop {
        while FORKS.load(SeqCst) > 0 {
            sleep(LOOK_GAP);
        }
        LAST_BEGAN_MS.fetch_max(BootTime::now().0.as_millis() as u64, SeqCst);
        UNDER_WAY.fetch_add(1, SeqCst);
        if FORKS.load(SeqCst) == 0 {
            return;
        }
        UNDER_WAY.fetch_sub(1, SeqCst);
    }
}
