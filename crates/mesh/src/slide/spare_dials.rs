//! The dials that floods and beacons ask for take only the time that a relay's core has to spare.
//!
//! Those reach every relay at once, and a handshake costs as much as twenty packets. Where relays share a core, all that
//! work would make the next answers late, and so bring on more of it. A relay sees by its own timer whether it has had
//! to wait for its core, which no neighbour can feign. If so, it leaves these dials for later.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::{Instant, NodeId};

/// So many go at a time, and then the core is tried again. With a free one, 32 links take 8 ms.
const DIALS_PER_TURN: usize = 4;
const TURN_GAP: Duration = Duration::from_millis(1);
/// A timer that is later than this has waited for the core.
const LATE_MAX: Duration = Duration::from_millis(5);
/// The next try then comes after so many times that wait, so that all the core's relays together leave it idle at times.
const PAUSE_PER_LATE: u32 = 8;
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// However busy the core is, one dial goes this often. So every link has its turn in the end.
const DIAL_GAP_MAX: Duration = Duration::from_secs(2);
/// It outlasts the time between beacons, so that a link keeps its place for as long as they come.
const WISH_LIFE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    Flood,
    Beacon,
}

#[derive(Debug, Default)]
pub struct SpareDials {
    /// At most one for each neighbour, with its end. The oldest first.
    wishes: VecDeque<(NodeId, Errand, Instant)>,
    /// While there are any.
    turn_at: Option<Instant>,
    /// Of the latest dial, or of the first wish since.
    waiting_since: Instant,
}

impl SpareDials {
    pub fn wish(&mut self, now: Instant, peer: NodeId, errand: Errand) {
        match self.wishes.iter_mut().find(|wish| wish.0 == peer) {
            Some(wish) => *wish = (peer, errand, now + WISH_LIFE),
            None => self.wishes.push_back((peer, errand, now + WISH_LIFE)),
        }
        if self.turn_at.is_none() {
            (self.turn_at, self.waiting_since) = (Some(now + TURN_GAP), now);
        }
    }

    /// Returns the dials to make now.
    pub fn handle_timeout(&mut self, now: Instant) -> Vec<(NodeId, Errand)> {
        let Some(late) = self.turn_at.filter(|&at| at <= now).map(|at| now - at) else { return Vec::new() };
        self.wishes.retain(|&(.., until)| now < until);
        let (count, pause) = match late <= LATE_MAX {
            true => (DIALS_PER_TURN, TURN_GAP),
            false => (usize::from(now - self.waiting_since >= DIAL_GAP_MAX), PAUSE_MAX.min(PAUSE_PER_LATE * late)),
        };
        let dials = self.wishes.drain(..count.min(self.wishes.len())).map(|(peer, errand, _)| (peer, errand)).collect();
        self.waiting_since = if count > 0 { now } else { self.waiting_since };
        self.turn_at = (!self.wishes.is_empty()).then_some(now + pause);
        dials
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.turn_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each of 32 links is dialled, in ms, if beacons ask for them every 2 s and each timer is so late.
    fn dial_times(late_ms: u64) -> Vec<u128> {
        let (mut dials, mut times) = (SpareDials::default(), Vec::new());
        for beacon_at in (0..50).map(|number| Instant::START + number * Duration::from_secs(2)) {
            (times.len() as u32..32).for_each(|number| dials.wish(beacon_at, NodeId::relay(number), Errand::Beacon));
            while let Some(at) = dials.poll_timeout().filter(|&at| at < beacon_at + Duration::from_secs(2)) {
                let now = at + Duration::from_millis(late_ms);
                for (peer, _) in dials.handle_timeout(now) {
                    assert_eq!(peer, NodeId::relay(times.len() as u32));
                    times.push(now.since_start().as_millis());
                }
            }
        }
        times
    }

    #[test]
    fn a_free_core_dials_all_links_at_once_and_a_busy_one_slowly_but_surely() {
        let [free, busy] = [0, 30].map(dial_times);
        assert_eq!((free.len(), free[31]), (32, 8));
        assert!(busy.len() == 32 && busy[0] >= 2000 && busy[31] < 75_000, "{busy:?}");
    }

    #[test]
    fn a_wish_that_is_not_repeated_lapses() {
        let mut dials = SpareDials::default();
        dials.wish(Instant::START, NodeId::relay(0), Errand::Flood);
        assert_eq!((dials.handle_timeout(Instant::START + WISH_LIFE), dials.poll_timeout()), (vec![], None));
    }
}
