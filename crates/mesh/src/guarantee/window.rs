//! Keeps a connection's own queue short, so that what waits can still be reordered by class.
//!
//! It goes by the neighbour's confirmations alone, so a corrupt neighbour can spoil only its own link.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::Instant;

use super::tuning::{RATE_MIN, SILENCE_MAX, WINDOW_BYTES_FIRST, WINDOW_BYTES_MAX, WINDOW_DELAY, WINDOW_ROUND_TRIPS};
use crate::wire::PacketId;

#[derive(Debug)]
pub struct Window {
    /// Oldest first.
    unconfirmed: VecDeque<Sent>,
    bytes: usize,
    bytes_max: usize,
    idle_rtt: Duration,
    confirmed_at: Instant,
}

#[derive(Debug)]
struct Sent {
    packet: PacketId,
    bytes: usize,
    at: Instant,
    was_alone: bool,
}

impl Default for Window {
    fn default() -> Window {
        Window {
            unconfirmed: VecDeque::new(),
            bytes: 0,
            bytes_max: WINDOW_BYTES_FIRST,
            idle_rtt: Duration::MAX,
            confirmed_at: Instant::START,
        }
    }
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.bytes <= self.bytes_max
    }

    pub fn is_empty(&self) -> bool {
        self.unconfirmed.is_empty()
    }

    pub fn handle_sent(&mut self, now: Instant, packet: PacketId, bytes: usize) {
        self.unconfirmed.push_back(Sent { packet, bytes, at: now, was_alone: self.is_empty() });
        self.bytes += bytes;
    }

    /// Confirmations come in order. Returns false, and changes nothing, if this is not the one that is due.
    pub fn handle_confirmed(&mut self, now: Instant, packet: PacketId) -> bool {
        let Some(sent) = self.unconfirmed.pop_front_if(|sent| sent.packet == packet) else { return false };
        let rtt = now - sent.at;
        self.idle_rtt = if sent.was_alone { rtt } else { rtt.min(self.idle_rtt) };
        if rtt > WINDOW_ROUND_TRIPS * self.idle_rtt + WINDOW_DELAY {
            self.bytes_max = self.bytes_max.saturating_sub(sent.bytes / 2);
        } else if !self.has_room() {
            self.bytes_max = (self.bytes_max + sent.bytes).min(WINDOW_BYTES_MAX);
        }
        (self.bytes, self.confirmed_at) = (self.bytes - sent.bytes, now);
        true
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        self.unconfirmed.front().is_some_and(|oldest| {
            let crossing = Duration::from_secs_f64(oldest.bytes as f64 / RATE_MIN);
            now > oldest.at.max(self.confirmed_at) + SILENCE_MAX + crossing
        })
    }
}
