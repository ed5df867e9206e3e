//! What corrupt relays know together: who is one of them, whose keys they have kept, and what they have seen and decided.
//!
//! In the lab each relay is a process, which may be paused or killed at any instant. So all of it lies in words that are
//! read and written without a lock, and the simulator runs the same code on words of its own.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use scree_base::{NodeId, SecretKey};

/// Notes on packets, and as many on paths and links. A new note may push out an old one.
const NOTES_MAX: usize = 1 << 16;
/// Of a note's word: twelve days in microseconds. The other bits tell what the note is about.
const VALUE_BITS: u32 = 40;

/// In words.
const RATE: usize = 0;
const FIRST_PACKET_AT: usize = 1;
const PACKET_NOTES_START: usize = 2;
const LASTING_NOTES_START: usize = PACKET_NOTES_START + NOTES_MAX;
const NODES_START: usize = LASTING_NOTES_START + NOTES_MAX;
/// A node's flags, and the seed of its key.
const NODE_WORDS: usize = 5;

/// Clones share what they know.
#[derive(Clone)]
pub struct Gang(Arc<dyn Memory>);

/// What a rig lends the gang. The protocol never sees it.
pub trait Memory: Send + Sync {
    /// As many as [`Gang::words`] says, all zero at first.
    fn words(&self) -> &[AtomicU64];

    /// The same for all members, whatever their own clocks say.
    fn now(&self) -> Duration;
}

#[derive(Clone, Copy)]
pub(crate) enum Flag {
    Corrupt = 1,
    /// The gang has its key.
    Stolen = 2,
    /// The sender reaches it without a corrupt relay, so it is where the search has to lead.
    Reachable = 4,
}

/// A number that all members can read and write.
pub(crate) struct Note<'a> {
    word: &'a AtomicU64,
    tag: u64,
}

impl Gang {
    /// How much memory it needs in a mesh of so many nodes.
    pub fn words(nodes: usize) -> usize {
        NODES_START + nodes * NODE_WORDS
    }

    pub fn new(memory: Arc<dyn Memory>) -> Gang {
        Gang(memory)
    }

    pub fn is_corrupt(&self, relay: NodeId) -> bool {
        self.has(relay, Flag::Corrupt)
    }

    pub fn is_healed(&self, relay: NodeId) -> bool {
        self.has(relay, Flag::Stolen) && !self.is_corrupt(relay)
    }

    /// A healed relay that the sender can reach, and that no other member will be given for `term`.
    pub fn claim_healed(&self, term: Duration) -> Option<NodeId> {
        let mut reachable = self.healed().filter(|&relay| self.has(relay, Flag::Reachable));
        reachable.find(|relay| self.enqueue(("claim", relay), term, Duration::ZERO).is_some())
    }

    /// Of a relay that is or was corrupt.
    pub fn key(&self, relay: NodeId) -> SecretKey {
        SecretKey::from_seed(std::array::from_fn(|at| self.node(relay)[1 + at / 8].load(Relaxed).to_le_bytes()[at % 8]))
    }

    pub(crate) fn steal(&self, relay: NodeId, key: &SecretKey) {
        for (word, bytes) in self.node(relay)[1..].iter().zip(key.seed().as_chunks().0) {
            word.store(u64::from_le_bytes(*bytes), Relaxed);
        }
        self.set(relay, Flag::Stolen, true);
    }

    pub(crate) fn has(&self, node: NodeId, flag: Flag) -> bool {
        self.node(node).first().is_some_and(|flags| flags.load(Acquire) & flag as u64 != 0)
    }

    pub(crate) fn set(&self, node: NodeId, flag: Flag, on: bool) {
        let flags = &self.node(node)[0];
        _ = if on { flags.fetch_or(flag as u64, Release) } else { flags.fetch_and(!(flag as u64), Release) };
    }

    /// What the stream would get without the gang's help.
    pub(crate) fn rate_mbit_s(&self) -> f64 {
        f64::from_bits(self.0.words()[RATE].load(Relaxed))
    }

    pub(crate) fn set_rate_mbit_s(&self, mbit_s: f64) {
        self.0.words()[RATE].store(mbit_s.to_bits(), Relaxed);
    }

    /// Counts from when a member first asked, which is about when the load began.
    pub(crate) fn now(&self) -> Duration {
        let now_us = self.0.now().as_micros() as u64;
        let (word, first) = (&self.0.words()[FIRST_PACKET_AT], |at| (at == 0).then_some(now_us));
        Duration::from_micros(
            word.fetch_update(Relaxed, Relaxed, first).map_or_else(|at| now_us.saturating_sub(at), |_| 0),
        )
    }

    /// The first member that meets a question about a packet decides it for all.
    pub(crate) fn agree(&self, question: impl Hash, decide: impl FnOnce() -> u64) -> u64 {
        let note = self.note_in(PACKET_NOTES_START, question);
        note.get().unwrap_or_else(|| {
            let answer = decide();
            note.update(|earlier| earlier.is_none().then_some(answer)).unwrap_or(answer)
        })
    }

    /// For what has to outlast many packets.
    pub(crate) fn note(&self, subject: impl Hash) -> Note<'_> {
        self.note_in(LASTING_NOTES_START, subject)
    }

    /// Takes `busy` of the time of a queue that all members share. Returns the wait, unless it would exceed `wait_max`.
    pub(crate) fn enqueue(&self, queue: impl Hash, busy: Duration, wait_max: Duration) -> Option<Duration> {
        let now = self.now();
        let wait = |free_at_us: Option<u64>| Duration::from_micros(free_at_us.unwrap_or(0)).saturating_sub(now);
        let admit = |free_at| Some(wait(free_at)).filter(|&wait| wait <= wait_max);
        admit(self.note(queue).update(|free_at| Some((now + admit(free_at)? + busy).as_micros() as u64)))
    }

    fn healed(&self) -> impl Iterator<Item = NodeId> {
        let nodes = (self.0.words().len() - NODES_START) / NODE_WORDS;
        (0..nodes).map(NodeId::from_index).filter(|&node| self.is_healed(node))
    }

    /// Empty for a name that somebody made up.
    fn node(&self, node: NodeId) -> &[AtomicU64] {
        let start = NODES_START + node.index() * NODE_WORDS;
        self.0.words().get(start..start + NODE_WORDS).unwrap_or_default()
    }

    fn note_in(&self, start: usize, subject: impl Hash) -> Note<'_> {
        let hash = hash(subject);
        Note { word: &self.0.words()[start + hash as usize % NOTES_MAX], tag: hash >> VALUE_BITS | 1 }
    }
}

impl Note<'_> {
    pub fn get(&self) -> Option<u64> {
        self.open(self.word.load(Relaxed))
    }

    /// Returns what it was before. `change` leaves it so by returning `None`.
    pub fn update(&self, change: impl Fn(Option<u64>) -> Option<u64>) -> Option<u64> {
        let seal = |value: u64| self.tag << VALUE_BITS | value.min((1 << VALUE_BITS) - 1);
        let (Ok(before) | Err(before)) =
            self.word.fetch_update(Relaxed, Relaxed, |word| change(self.open(word)).map(seal));
        self.open(before)
    }

    /// Adds one, and returns the sum.
    pub fn count(&self) -> u64 {
        self.update(|count| Some(count.unwrap_or(0) + 1)).unwrap_or(0) + 1
    }

    fn open(&self, word: u64) -> Option<u64> {
        (word >> VALUE_BITS == self.tag).then_some(word & ((1 << VALUE_BITS) - 1))
    }
}

/// The same in every process of one program.
pub(crate) fn hash(subject: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    subject.hash(&mut hasher);
    hasher.finish()
}
