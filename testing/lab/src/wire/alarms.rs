//! Spares a node the wake-up that only the lab causes: the one when datagrams have crossed loopback, long before they
//! are due. The node watches a timer instead of its socket, and whoever sends to it sets that timer.
//!
//! An alarm only says when to look. The reader still decides what becomes of each datagram, and when.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
use scree_base::NodeId;

use crate::board::Memory;
use crate::clock;

/// Every node inherits the timers of all, since a squatter calls anybody. A larger mesh does without.
const NODES_MAX: usize = 2048;
/// The reader books the writer's line, which must not be told of it much later by one reader than by another.
const DELAY_MAX: Duration = Duration::from_millis(5);
/// With more in its socket the reader is woken at once. Linux's smallest usual buffer holds three times that.
const UNREAD_BYTES_MAX: u64 = 128 << 10;
/// What a batch takes of that buffer beyond its bytes.
const BATCH_OVERHEAD_BYTES: u64 = 1 << 10;
const NEVER: u64 = u64::MAX;
/// A cache line.
const ALARM_WORDS: usize = 8;

/// Like the descriptors that it lists, it belongs to the whole process.
static INHERITED: OnceLock<Memory> = OnceLock::new();

/// Those of a whole mesh, as the injector holds them.
pub struct Alarms {
    memory: Memory,
    _timers: Vec<OwnedFd>,
}

/// One node's.
#[derive(Clone, Copy)]
pub struct Alarm<'a> {
    timer: BorrowedFd<'a>,
    /// Of what was sent since the node last looked: the earliest that any can be due, and its size.
    due_ns: &'a AtomicU64,
    unread_bytes: &'a AtomicU64,
}

impl Alarms {
    pub fn create(nodes: impl ExactSizeIterator<Item = NodeId>) -> io::Result<Option<Alarms>> {
        if nodes.len() > NODES_MAX {
            return Ok(None);
        }
        let (memory, mut timers) = (Memory::create(nodes.len() * ALARM_WORDS)?, Vec::new());
        for (node, [name, descriptor, due_ns, ..]) in nodes.zip(entries(&memory)) {
            let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK)?;
            name.store(node.index() as u64, SeqCst);
            descriptor.store(timer.as_raw_fd() as u64, SeqCst);
            due_ns.store(NEVER, SeqCst);
            timers.push(timer);
        }
        Ok(Some(Alarms { memory, _timers: timers }))
    }

    /// Where a child of this process can [`Alarms::inherit`] them.
    pub fn path(&self) -> PathBuf {
        self.memory.path()
    }

    pub fn inherit(path: &Path) -> io::Result<()> {
        INHERITED.set(Memory::open(path)?).map_err(|_| io::ErrorKind::AlreadyExists.into())
    }
}

impl<'a> Alarm<'a> {
    /// `None` if this process has inherited none.
    pub fn of(node: NodeId) -> Option<Alarm<'a>> {
        Alarm::find(INHERITED.get()?, node)
    }

    pub fn by_address(addresses: &BTreeMap<NodeId, SocketAddr>) -> BTreeMap<SocketAddr, (NodeId, Alarm<'a>)> {
        addresses.iter().filter_map(|(&node, &address)| Some((address, (node, Alarm::of(node)?)))).collect()
    }

    /// Call it after sending so many bytes, which take at least `delay`.
    pub fn set(self, sent: Duration, delay: Duration, bytes: usize) -> io::Result<()> {
        let bytes = bytes as u64 + BATCH_OVERHEAD_BYTES;
        let is_filling = self.unread_bytes.fetch_add(bytes, SeqCst) + bytes > UNREAD_BYTES_MAX;
        let mut due_ns = clock::to_nanos(if is_filling { sent } else { sent + delay.min(DELAY_MAX) });
        let earlier_ns = self.due_ns.fetch_min(due_ns, SeqCst);
        // One that is overdue may be of a writer that was paused before it could set the timer.
        if (clock::to_nanos(sent)..=due_ns).contains(&earlier_ns) {
            return Ok(());
        }
        due_ns = due_ns.min(earlier_ns);
        loop {
            let it_value = Duration::from_nanos(due_ns).try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Default::default(), it_value };
            time::timerfd_settime(self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
            // That may have undone another writer's earlier time.
            match self.due_ns.load(SeqCst) {
                others_ns if others_ns < due_ns => due_ns = others_ns,
                _ => return Ok(()),
            }
        }
    }

    /// Call it before reading all that is in the socket.
    pub fn clear(self) {
        self.due_ns.store(NEVER, SeqCst);
        self.unread_bytes.store(0, SeqCst);
    }

    #[expect(unsafe_code, reason = "inherited descriptors have no safe interface")]
    fn find(memory: &'a Memory, node: NodeId) -> Option<Alarm<'a>> {
        let [_, descriptor, due_ns, unread_bytes, ..] =
            entries(memory).iter().find(|[name, ..]| name.load(SeqCst) == node.index() as u64)?;
        // SAFETY: the injector keeps the timers open for as long as their list, and its children never close them.
        let timer = unsafe { BorrowedFd::borrow_raw(descriptor.load(SeqCst) as RawFd) };
        Some(Alarm { timer, due_ns, unread_bytes })
    }
}

impl AsFd for Alarm<'_> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.timer
    }
}

fn entries(memory: &Memory) -> &[[AtomicU64; ALARM_WORDS]] {
    memory.as_ref().as_chunks().0
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Plays sends from an hour hence, each with its time, delay and size. Returns when the alarm is set for.
    fn play(sends: &[(u32, u32, usize)]) -> u128 {
        let alarms = Alarms::create([NodeId::SENDER, NodeId::RECEIVER].into_iter()).unwrap().unwrap();
        let (alarm, start) = (Alarm::find(&alarms.memory, NodeId::RECEIVER).unwrap(), clock::now() + 3_600_000 * MS);
        sends.iter().for_each(|&(sent, delay, bytes)| alarm.set(start + sent * MS, delay * MS, bytes).unwrap());
        let reading = |_| Duration::try_from(time::timerfd_gettime(alarm).unwrap().it_value).unwrap() + clock::now();
        ((0..100).map(reading).min().unwrap() + MS / 2 - start).as_millis()
    }

    #[test]
    fn it_rings_for_the_first_that_is_due_and_before_the_socket_is_full() {
        assert_eq!(play(&[(0, 4, 100), (1, 2, 100), (2, 3, 100)]), 3);
        assert_eq!(play(&[(0, 300, 100)]), DELAY_MAX.as_millis());
        assert_eq!(play(&[(0, 4, 60_000), (1, 4, 60_000), (2, 4, 60_000)]), 2);
    }
}
