//! Which of the sockets to one neighbour is the connection, and when to try another.
//!
//! Both ends may dial, several times over, and must settle on one socket without spending a round trip on it. A dialler
//! finishes its handshake before the callee can. So whoever adopts a socket drops its own other attempts, which the far
//! end can then never adopt. That leaves the case where each end has just finished its own call: the lower name drops
//! the other's, and the higher name lets the other's replace its own.

use std::time::{Duration, Instant};

use scree_mesh::limits::{DIAL_PRECEDENCE, KEEP_TIME};

use crate::SocketId;
use crate::rate::RateLimit;

/// In each direction. At ten dials a second, enough for the two round trips of a handshake over a 300 ms link.
const ATTEMPTS_MAX: usize = 8;
/// The oldest attempts are left to finish, or a link slower than that could never connect.
const ATTEMPTS_SPARED: usize = 2;
const ATTEMPT_AGE_MAX: Duration = Duration::from_secs(5);
/// A dial that took longer has probably been repeated, and tells nothing of the round trip.
const ROUND_TRIP_MAX: Duration = Duration::from_micros(312_500);
/// Twice the pace of an honest dialler. At under a millisecond each, a neighbour can claim 2% of a core.
pub(crate) const HANDSHAKE_GAP: Duration = Duration::from_millis(50);
const HANDSHAKE_BURST: u32 = 2 * ATTEMPTS_MAX as u32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Dialled,
    Accepted,
}

pub(crate) struct Peer {
    pub connection: Option<SocketId>,
    /// The earliest makes way: when it last called, or somewhat after it was last dialled or kept.
    pub rank: Instant,
    kept_until: Instant,
    /// Oldest first.
    attempts: Vec<Attempt>,
    we_break_ties: bool,
    /// As in [`RateLimit`], but the gap that a call costs depends on the crowd.
    calls_paid_until: Instant,
    dials: RateLimit,
}

struct Attempt {
    socket: SocketId,
    direction: Direction,
    started: Instant,
    /// Known once our dial has got through, which took one round trip. The handshake takes one more.
    answer_due: Option<Instant>,
}

impl Peer {
    pub fn new(now: Instant, we_break_ties: bool) -> Peer {
        Peer {
            connection: None,
            rank: now,
            kept_until: now,
            attempts: Vec::new(),
            we_break_ties,
            calls_paid_until: now,
            dials: RateLimit::new(HANDSHAKE_GAP, HANDSHAKE_BURST),
        }
    }

    pub fn keep(&mut self, now: Instant) {
        (self.rank, self.kept_until) = (now + KEEP_TIME, now + KEEP_TIME);
    }

    pub fn is_kept(&self, now: Instant) -> bool {
        now < self.kept_until
    }

    /// A silent attempt is no reason to wait: after an outage TCP's back-off keeps it silent for another second.
    pub fn may_dial(&mut self, now: Instant) -> bool {
        let progressing = self.attempts.iter().any(|attempt| attempt.answer_due.is_some_and(|due| now < due));
        self.connection.is_none() && !progressing && self.dials.allows(now)
    }

    /// Whether the dials that are under way have waited as long again as they took to make.
    pub fn has_backed_off(&self, now: Instant) -> bool {
        let dials = || self.attempts.iter().filter(|attempt| attempt.direction == Direction::Dialled);
        let span = dials().next().zip(dials().next_back());
        span.is_none_or(|(first, last)| now - last.started >= last.started - first.started)
    }

    pub fn may_call(&self, now: Instant) -> bool {
        self.calls_paid_until < now + HANDSHAKE_GAP * HANDSHAKE_BURST
    }

    pub fn note_call(&mut self, now: Instant, gap: Duration) {
        self.calls_paid_until = self.calls_paid_until.max(now) + gap;
        self.rank = self.rank.max(now);
    }

    /// Oldest first.
    pub fn attempts(&self) -> impl ExactSizeIterator<Item = SocketId> {
        self.attempts.iter().map(|attempt| attempt.socket)
    }

    /// Returns the attempt that has to make way, if any.
    pub fn begin(&mut self, now: Instant, socket: SocketId, direction: Direction) -> Option<SocketId> {
        if direction == Direction::Dialled {
            self.rank = self.rank.max(now + DIAL_PRECEDENCE);
        }
        self.attempts.push(Attempt { socket, direction, started: now, answer_due: None });
        let alike = || self.attempts.iter().filter(|attempt| attempt.direction == direction);
        alike().nth(ATTEMPTS_MAX).and(alike().nth(ATTEMPTS_SPARED)).map(|attempt| attempt.socket)
    }

    pub fn note_writable(&mut self, now: Instant, socket: SocketId) {
        let ours = |attempt: &&mut Attempt| attempt.socket == socket && attempt.direction == Direction::Dialled;
        if let Some(attempt) = self.attempts.iter_mut().find(ours) {
            let round_trip = (now - attempt.started).min(ROUND_TRIP_MAX);
            attempt.answer_due.get_or_insert(now + round_trip * 3 / 2);
        }
    }

    /// Makes an authenticated attempt the connection. Returns the sockets that it supersedes.
    pub fn adopt(&mut self, socket: SocketId) -> Vec<SocketId> {
        let index = self.attempts.iter().position(|attempt| attempt.socket == socket).expect("it is an attempt");
        let winner = self.attempts.remove(index);
        let superseded = |(rank, other): &(usize, &Attempt)| match (winner.direction, other.direction) {
            (_, Direction::Dialled) => true,
            (Direction::Dialled, Direction::Accepted) => self.we_break_ties,
            (Direction::Accepted, Direction::Accepted) => *rank < index,
        };
        let losers = self.attempts.iter().enumerate().filter(superseded).map(|(_, attempt)| attempt.socket);
        losers.chain(self.connection.replace(socket)).collect()
    }

    /// Returns whether it was the connection.
    pub fn forget(&mut self, socket: SocketId) -> bool {
        self.attempts.retain(|attempt| attempt.socket != socket);
        self.connection.take_if(|connection| *connection == socket).is_some()
    }

    pub fn expired(&self, now: Instant) -> impl Iterator<Item = SocketId> {
        let expired = move |attempt: &&Attempt| attempt.started + ATTEMPT_AGE_MAX <= now;
        self.attempts.iter().filter(expired).map(|attempt| attempt.socket)
    }
}

#[cfg(test)]
mod tests {
    use super::Direction::{Accepted, Dialled};
    use super::*;

    fn peer_with(we_break_ties: bool, attempts: &[Direction]) -> Peer {
        let now = Instant::now();
        let mut peer = Peer::new(now, we_break_ties);
        for (index, &direction) in attempts.iter().enumerate() {
            assert_eq!(peer.begin(now, SocketId(index), direction), None);
        }
        peer
    }

    #[test]
    fn crossed_calls_settle_on_that_of_the_lower_name() {
        let (own, other) = (SocketId(0), SocketId(1));
        let (mut lower, mut higher) = (peer_with(true, &[Dialled, Accepted]), peer_with(false, &[Dialled, Accepted]));
        assert_eq!(lower.adopt(own), [other]);
        assert_eq!(higher.adopt(own), []);
        assert_eq!(higher.adopt(other), [own]);
    }

    #[test]
    fn a_late_call_cannot_replace_a_newer_one() {
        assert_eq!(peer_with(true, &[Accepted; 3]).adopt(SocketId(1)), [SocketId(0)]);
    }

    #[test]
    fn the_oldest_attempts_are_spared() {
        let mut peer = peer_with(true, &[Dialled; ATTEMPTS_MAX]);
        assert_eq!(peer.begin(Instant::now(), SocketId(99), Dialled), Some(SocketId(ATTEMPTS_SPARED)));
    }

    #[test]
    fn unanswered_dials_back_off() {
        let (start, mut peer) = (Instant::now(), peer_with(true, &[]));
        let mut dial = |tenths: u32| {
            let now = start + tenths * Duration::from_millis(100);
            peer.has_backed_off(now).then(|| peer.begin(now, SocketId(tenths as usize), Dialled)).is_some()
        };
        assert!((0..40).filter(|&tenths| dial(tenths)).eq([0, 1, 2, 4, 8, 16, 32]));
    }

    #[test]
    fn only_an_attempt_that_progresses_holds_back_the_next() {
        let (start, round_trip) = (Instant::now(), Duration::from_millis(200));
        let mut peer = Peer::new(start, true);
        peer.begin(start, SocketId(0), Dialled);
        assert!(peer.may_dial(start + round_trip / 2));
        peer.note_writable(start + round_trip, SocketId(0));
        assert!(!peer.may_dial(start + round_trip * 2));
        assert!(peer.may_dial(start + round_trip * 3));
    }
}
