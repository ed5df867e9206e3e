//! Holds back the dials that floods and beacons ask of a relay, while it is short of a core.
//!
//! A handshake costs as much as dozens of packets. Where many relays share a core, a flood has them all dial at once, and
//! the handshakes then leave no time for anything else. So a relay dials a few new links at a time, and rests by how late
//! its own timers run. A link that a forwarding graph names does not wait, or it would be blamed for that. Nor does one that
//! has been dialled before.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use scree_base::{Instant, NodeId};

use crate::link_tuning::{DIAL_BURST, DIAL_CHECK, DIAL_LATENESS_MAX, DIAL_RECHECK, DIAL_REST_GAIN, DIAL_REST_MAX};

#[derive(Debug, Default)]
pub struct Dials {
    dialled: BTreeSet<NodeId>,
    /// Oldest first.
    waiting: VecDeque<NodeId>,
    /// When the latest burst began, and the dials that it has left.
    burst_at: Instant,
    left: usize,
    check_at: Option<Instant>,
    lateness: Duration,
}

impl Dials {
    /// Whether to dial now. If not, the link comes from [`Dials::poll`] in its turn.
    pub fn admit(&mut self, peer: NodeId, is_named: bool) -> bool {
        if is_named && self.dialled.insert(peer) {
            self.waiting.retain(|&other| other != peer);
        }
        let is_admitted = self.dialled.contains(&peer);
        self.waiting.extend((!is_admitted && !self.waiting.contains(&peer)).then_some(peer));
        is_admitted
    }

    pub fn poll(&mut self, now: Instant) -> Option<NodeId> {
        if self.check_at.is_none() && !self.waiting.is_empty() {
            self.check_at = Some(now + DIAL_CHECK);
            if now >= self.rests_until() {
                (self.burst_at, self.left) = (now, DIAL_BURST);
            }
        }
        let peer = self.waiting.pop_front_if(|_| self.left > 0)?;
        self.dialled.insert(peer);
        self.left -= 1;
        Some(peer)
    }

    pub fn retain(&mut self, is_neighbour: impl Fn(NodeId) -> bool) {
        self.dialled.retain(|&peer| is_neighbour(peer));
        self.waiting.retain(|&peer| is_neighbour(peer));
    }

    /// A rest ends early if the core has become free.
    pub fn handle_timeout(&mut self, now: Instant) {
        if let Some(due_at) = self.check_at.take_if(|at| *at <= now) {
            self.lateness = (self.lateness + DIAL_LATENESS_MAX.min(now - due_at)) / 2;
            let is_resting = now < self.rests_until() && !self.waiting.is_empty();
            self.check_at = is_resting.then(|| self.rests_until().min(now + DIAL_RECHECK));
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.check_at
    }

    fn rests_until(&self) -> Instant {
        self.burst_at + DIAL_REST_MAX.min(DIAL_REST_GAIN * self.lateness.saturating_sub(DIAL_CHECK))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds until 32 new links have been dialled, if each timer runs so late.
    fn time_for_all_ms(lateness_ms: u64) -> u128 {
        let (mut dials, mut now) = (Dials::default(), Instant::START);
        assert!((0..32).all(|peer| !dials.admit(NodeId::relay(peer), false)));
        while std::iter::from_fn(|| dials.poll(now)).last() != Some(NodeId::relay(31)) {
            assert!(dials.admit(NodeId::relay(0), false) && dials.admit(NodeId::relay(40), true));
            now = dials.poll_timeout().unwrap() + Duration::from_millis(lateness_ms);
            dials.handle_timeout(now);
        }
        now.since_start().as_millis()
    }

    #[test]
    fn new_links_wait_only_at_a_relay_that_runs_late_and_never_for_good() {
        assert_eq!([0, 2].map(time_for_all_ms), [30, 60]);
        assert!((60_000..64_000).contains(&time_for_all_ms(100)));
    }
}
