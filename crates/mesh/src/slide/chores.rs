//! What goes to every neighbour takes only the time that a relay's core has to spare.
//!
//! A flood or a beacon reaches all relays at once, and has each dial or wake all its neighbours. Where relays share a
//! core, that work would make the stream late, and so bring on more of it. So a relay tells a few neighbours at once,
//! which is enough to reach nearly all, and the others as *chores*. Its own timer shows whether it has had to wait for
//! its core, which no neighbour can feign. If so, the chores wait.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::{Instant, NodeId};

/// The connected neighbours that are told at once.
pub const PROMPT_LINKS: usize = 3;
/// The frames that go in one turn, before the core is tried again. A dial counts as several.
const TURN_FRAMES: usize = 32;
const DIAL_FRAMES: usize = 8;
const TURN_GAP: Duration = Duration::from_millis(1);
/// A timer that is later than this has waited for the core.
const LATE_MAX: Duration = Duration::from_millis(5);
/// The next try then comes after so many times that wait, so that all the core's relays together leave it idle at times.
const PAUSE_PER_LATE: u32 = 8;
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// However busy the core is, a dial's worth is done this often. So every link has its turn in the end.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// It outlasts the time between beacons, so that a link keeps its place for as long as they come.
const LIFE: Duration = Duration::from_secs(3);

/// What a neighbour is to be given, once it has been dialled if need be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    Floods,
    Beacons,
}

#[derive(Debug, Default)]
pub struct Chores {
    /// At most one of each kind for each neighbour, with its end. The oldest first.
    queue: VecDeque<(NodeId, Chore, Instant)>,
    /// While there are any.
    turn_at: Option<Instant>,
    /// When one was last done, or the first came since.
    waiting_since: Instant,
}

impl Chores {
    pub fn add(&mut self, now: Instant, peer: NodeId, chore: Chore) {
        match self.queue.iter_mut().find(|it| (it.0, it.1) == (peer, chore)) {
            Some((.., until)) => *until = now + LIFE,
            None => self.queue.push_back((peer, chore, now + LIFE)),
        }
        if self.turn_at.is_none() {
            (self.turn_at, self.waiting_since) = (Some(now + TURN_GAP), now);
        }
    }

    /// For one that cannot wait after all. Returns whether there was such a chore.
    pub fn take(&mut self, peer: NodeId, chore: Chore) -> bool {
        let place = self.queue.iter().position(|it| (it.0, it.1) == (peer, chore));
        place.and_then(|place| self.queue.remove(place)).is_some()
    }

    /// Returns those to do now.
    pub fn handle_timeout(&mut self, now: Instant, is_connected: impl Fn(NodeId) -> bool) -> Vec<(NodeId, Chore)> {
        let Some(late) = self.turn_at.filter(|&at| at <= now).map(|at| now - at) else { return Vec::new() };
        self.queue.retain(|&(.., until)| now < until);
        let (mut due, is_overdue) = (Vec::new(), now - self.waiting_since >= WAIT_MAX);
        let (mut frames, pause) = match late <= LATE_MAX {
            true => (TURN_FRAMES, TURN_GAP),
            false => (if is_overdue { DIAL_FRAMES } else { 0 }, PAUSE_MAX.min(PAUSE_PER_LATE * late)),
        };
        while frames > 0
            && let Some((peer, chore, _)) = self.queue.pop_front()
        {
            frames = frames.saturating_sub(if is_connected(peer) { 1 } else { DIAL_FRAMES });
            due.push((peer, chore));
            self.waiting_since = now;
        }
        self.turn_at = (!self.queue.is_empty()).then_some(now + pause);
        due
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.turn_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When each of 32 links has its turn, in ms, if beacons ask for them every 2 s and each timer is so late.
    fn times(late_ms: u64, are_connected: bool) -> Vec<u128> {
        let (mut chores, mut times) = (Chores::default(), Vec::new());
        for beacon_at in (0..50).map(|number| Instant::START + number * Duration::from_secs(2)) {
            (times.len() as u32..32).for_each(|number| chores.add(beacon_at, NodeId::relay(number), Chore::Beacons));
            while let Some(at) = chores.poll_timeout().filter(|&at| at < beacon_at + Duration::from_secs(2)) {
                let now = at + Duration::from_millis(late_ms);
                for (peer, _) in chores.handle_timeout(now, |_| are_connected) {
                    assert_eq!(peer, NodeId::relay(times.len() as u32));
                    times.push(now.since_start().as_millis());
                }
            }
        }
        times
    }

    #[test]
    fn a_free_core_serves_all_links_at_once_and_a_busy_one_slowly_but_surely() {
        assert_eq!((times(0, true)[31], times(0, false)[31]), (1, 8));
        let busy = times(30, false);
        assert!(busy.len() == 32 && busy[0] >= 2000 && busy[31] < 75_000, "{busy:?}");
    }

    #[test]
    fn a_chore_that_is_not_asked_for_again_lapses() {
        let mut chores = Chores::default();
        chores.add(Instant::START, NodeId::relay(0), Chore::Floods);
        assert_eq!((chores.handle_timeout(Instant::START + LIFE, |_| true), chores.poll_timeout()), (vec![], None));
    }
}
