//! The calls that a node has accepted. Anybody can make one, so only news earns it a place.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;

use itertools::Itertools;
use scree_base::Instant;

use super::message::Reader;
use super::tuning::{BATCH_BYTES, CALLERS_MAX, MESSAGE_BYTES_MAX, PATIENCE, SHOWN_BYTES_MAX};

#[derive(Debug, Default)]
pub(super) struct Callers {
    /// The oldest first.
    pub open: BTreeMap<u64, Caller>,
    count: u64,
}

#[derive(Debug)]
pub(super) struct Caller {
    pub reader: Reader,
    /// `None` while the call is [held](super::hold).
    pub deadline: Option<Instant>,
    pub needs_udp: bool,
    /// From its `Hold` until that is answered.
    pub nonce: Option<u64>,
    /// As far as it has come.
    pub charter: Vec<u8>,
    source: IpAddr,
    has_said_serials: bool,
    has_asked_to_hold: bool,
    has_brought_news: bool,
    has_promise: bool,
    /// These two are since its last news.
    has_asked: bool,
    wasted_bytes: usize,
}

impl Callers {
    /// Returns the call's number, and that of the call which has to make way.
    pub fn admit(&mut self, now: Instant, source: IpAddr) -> (u64, Option<u64>) {
        let displaced = (self.open.len() >= CALLERS_MAX).then(|| self.weakest()).flatten();
        let (reader, deadline) = (Reader::default(), Some(now + PATIENCE));
        let caller = Caller {
            reader,
            deadline,
            needs_udp: false,
            nonce: None,
            charter: Vec::new(),
            source,
            has_said_serials: false,
            has_asked_to_hold: false,
            has_brought_news: false,
            has_promise: false,
            has_asked: false,
            wasted_bytes: 0,
        };
        self.count += 1;
        self.open.insert(self.count, caller);
        (self.count, displaced)
    }

    /// The oldest call without news from the address that has the most.
    fn weakest(&self) -> Option<u64> {
        let sources = self.open.values().map(|caller| caller.source).sorted_unstable().dedup_with_count();
        let counts: BTreeMap<_, _> = sources.map(|(count, source)| (source, count)).collect();
        let rank = |caller: &Caller| (Reverse(counts[&caller.source]), caller.has_brought_news);
        self.open.iter().min_by_key(|(_, caller)| rank(caller)).map(|(&number, _)| number)
    }
}

impl Caller {
    pub fn note_news(&mut self, now: Instant) {
        (self.has_brought_news, self.has_asked, self.wasted_bytes, self.deadline) =
            (true, false, 0, Some(now + PATIENCE));
    }

    /// Returns whether it may go on. A whole batch can be in vain, if another neighbour was quicker.
    pub fn note_waste(&mut self, bytes: usize) -> bool {
        self.wasted_bytes += bytes;
        self.wasted_bytes <= BATCH_BYTES + MESSAGE_BYTES_MAX
    }

    /// Returns whether it is the first.
    pub fn note_promise(&mut self) -> bool {
        !std::mem::replace(&mut self.has_promise, true)
    }

    /// Returns whether it is the first.
    pub fn note_hold(&mut self, nonce: u64) -> bool {
        self.nonce = Some(nonce);
        !std::mem::replace(&mut self.has_asked_to_hold, true)
    }

    /// Returns whether they are the first.
    pub fn note_serials(&mut self) -> bool {
        !std::mem::replace(&mut self.has_said_serials, true)
    }

    /// Returns whether it may go on.
    pub fn note_piece(&mut self, piece: &[u8]) -> bool {
        self.charter.extend(piece);
        !piece.is_empty() && self.charter.len() <= SHOWN_BYTES_MAX
    }

    /// Returns whether that is news.
    pub fn note_need_of_udp(&mut self) -> bool {
        !std::mem::replace(&mut self.needs_udp, true)
    }

    /// Returns whether it may go on.
    pub fn note_question(&mut self) -> bool {
        !std::mem::replace(&mut self.has_asked, true)
    }
}
