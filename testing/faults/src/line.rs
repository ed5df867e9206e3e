//! A node's line, which all its links share: one queue for each way, before a fixed rate.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use scree_base::NodeId;

use crate::by_node::{FURTHER_MEMBERS, place};

/// A packet that would have to wait longer is lost.
pub(crate) const LINE_QUEUE_MAX: Duration = Duration::from_millis(50);
/// CUBIC fills a queue, and after a loss falls back to 70% of that. This is the mean.
const QUEUE_UNDER_TCP: Duration = Duration::from_micros(42_500);
/// What connections lose at a full queue, at least and at most. A lone connection on a wide line would lose less.
const FULL_LOSS_MIN: f64 = 0.001;
const FULL_LOSS_MAX: f64 = 0.1;
/// About a packet of the stream. Smaller writes share a turn.
const TURN_BYTES: usize = 32 << 10;
const PACKET_BYTES: usize = 1514;
const QUEUE_WORDS: usize = 3;

/// The lines of a whole mesh. They are plain atomic words, so that the lab's processes can share them without a lock.
#[derive(Clone)]
pub struct Lines(Arc<dyn AsRef<[AtomicU64]> + Send + Sync>);

#[derive(Clone, Copy)]
pub(crate) enum Way {
    Out,
    In,
}

/// One way of one line.
pub(crate) struct Queue<'a> {
    pub mbit_s: f64,
    /// The latest time at which anything came. What is told late sees the queue of that time, not a longer one.
    latest_ns: &'a AtomicU64,
    busy_until_ns: &'a AtomicU64,
}

/// What a queue does to one write of a reliable connection.
#[derive(Default)]
pub(crate) struct Admission {
    pub wait: Duration,
    /// The connection's window holds its next write back until then.
    pub hold_until: Duration,
    /// The chance that it loses a packet.
    pub loss: f64,
}

impl Lines {
    /// No node has a line until it is given one.
    pub fn new(nodes: usize) -> Lines {
        Lines::in_memory(Vec::from_iter((0..Lines::words(nodes)).map(|_| AtomicU64::new(0))))
    }

    /// `memory` has [`Lines::words`] words, which were zero at first.
    pub fn in_memory(memory: impl AsRef<[AtomicU64]> + Send + Sync + 'static) -> Lines {
        Lines(Arc::new(memory))
    }

    pub fn words(nodes: usize) -> usize {
        (FURTHER_MEMBERS + nodes) * 2 * QUEUE_WORDS
    }

    /// `None` lifts the line.
    pub fn set(&self, node: NodeId, mbit_s: Option<f64>) {
        for [rate, ..] in [Way::Out, Way::In].map(|way| self.queue_words(node, way)) {
            rate.store(mbit_s.map_or(0, f64::to_bits), Relaxed);
        }
    }

    pub(crate) fn queue(&self, node: NodeId, way: Way) -> Option<Queue<'_>> {
        let [rate, latest_ns, busy_until_ns] = self.queue_words(node, way);
        let mbit_s = f64::from_bits(rate.load(Relaxed));
        (mbit_s > 0.0).then_some(Queue { mbit_s, latest_ns, busy_until_ns })
    }

    fn queue_words(&self, node: NodeId, way: Way) -> &[AtomicU64; QUEUE_WORDS] {
        &(*self.0).as_ref().as_chunks().0[2 * place(node) + way as usize]
    }
}

impl fmt::Debug for Lines {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Lines")
    }
}

impl Queue<'_> {
    pub fn wire_time(&self, bytes: usize) -> Duration {
        wire_time(bytes, self.mbit_s)
    }

    /// What a packet would find waiting before it.
    pub fn backlog(&self, at: Duration) -> Duration {
        let at_ns = self.latest_ns.load(Relaxed).max(at.as_nanos() as u64);
        Duration::from_nanos(self.busy_until_ns.load(Relaxed).saturating_sub(at_ns)).min(LINE_QUEUE_MAX)
    }

    /// Returns its wait, or `None` if the queue is full.
    pub fn admit_datagram(&self, at: Duration, bytes: usize) -> Option<Duration> {
        (self.backlog(at) < LINE_QUEUE_MAX).then(|| self.append(at, bytes).0)
    }

    /// Connections that want more than the line has take turns. What does not fit the queue really
    /// waits at its writer, so a lone packet passes it. They lose what it takes to hold a window to half of the queue
    /// (Mathis and others, 1997).
    pub fn admit_write(&self, at: Duration, bytes: usize) -> Admission {
        let ((wait, busy_until), packets) = (self.append(at, bytes), bytes.div_ceil(PACKET_BYTES));
        let mut loss = 0.0;
        if wait >= QUEUE_UNDER_TCP {
            let window = LINE_QUEUE_MAX.div_duration_f64(self.wire_time(PACKET_BYTES)) / 2.0;
            loss = 1.0 - (1.0 - (1.5 / window.powi(2)).clamp(FULL_LOSS_MIN, FULL_LOSS_MAX)).powi(packets as i32);
        }
        let round = busy_until.saturating_sub(at + QUEUE_UNDER_TCP);
        let hold_until = at + round * bytes.min(TURN_BYTES) as u32 / TURN_BYTES as u32;
        Admission { wait: if packets <= 1 { wait.min(LINE_QUEUE_MAX) } else { wait }, hold_until, loss }
    }

    /// Returns the wait for its first byte, and when the queue falls empty.
    fn append(&self, at: Duration, bytes: usize) -> (Duration, Duration) {
        let (at_ns, wire_ns) = (at.as_nanos() as u64, self.wire_time(bytes).as_nanos() as u64);
        let at_ns = self.latest_ns.fetch_max(at_ns, Relaxed).max(at_ns);
        self.busy_until_ns.fetch_max(at_ns, Relaxed);
        let start_ns = self.busy_until_ns.fetch_add(wire_ns, Relaxed);
        (Duration::from_nanos(start_ns - at_ns), Duration::from_nanos(start_ns + wire_ns))
    }
}

pub(crate) fn wire_time(bytes: usize, mbit_s: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 * 8e-6 / mbit_s)
}
