//! The sockets under one neighbour's name: the connection that we dialled, its calls, and attempts at either.
//!
//! A dialler may try several times over, and both ends must settle on one socket without spending a round trip on it.
//! A dialler finishes its handshake before the callee can. So it drops its other attempts, which the callee can then
//! never adopt. A call replaces only one with the same cookie: any other may be the true neighbour's.

use std::time::{Duration, Instant};

use scree_base::RateLimit;
use scree_mesh::Side;
use scree_mesh::limits::DIAL_PRECEDENCE;

use crate::peer::call_budget::{CallBudget, HANDSHAKE_BURST, HANDSHAKE_GAP};
use crate::peer::cookie::Voucher;
use crate::peer::frame_budget::{Excuse, FrameBudget};
use crate::{Cookie, SocketId};

/// Of each [`Class`]. At ten dials a second, enough for the two round trips of a handshake over a 300 ms link.
const ATTEMPTS_MAX: usize = 8;
/// The oldest attempts are left to finish, or a link slower than that could never connect.
const ATTEMPTS_SPARED: usize = 2;
const ATTEMPT_AGE_MAX: Duration = Duration::from_secs(5);
/// Of a dial over TCP that the far end's kernel has answered. It needs two round trips, and may be on a slow link.
const ANSWERED_DIAL_AGE_MAX: Duration = Duration::from_secs(10);
/// Both double whenever they have not been enough, this often at most. A slow handshake leaves them doubled.
const AGE_DOUBLINGS_MAX: u32 = 4;
/// A dial that took longer has probably been repeated, and tells nothing of the round trip.
const ROUND_TRIP_MAX: Duration = Duration::from_micros(312_500);
/// A link on which one takes no longer has room for a few a second.
const QUICK_HANDSHAKE_MAX: Duration = Duration::from_millis(200);
/// Between dials over QUIC on such a link, and on any other.
const QUICK_GAPS_MAX: u32 = 8;
const GAPS_MAX: u32 = 80;
const _: () = assert!(HANDSHAKE_BURST == 2 * ATTEMPTS_MAX as u32);
/// A neighbour that has restarted need not wait for an inquiry to end its old call.
pub(crate) const CALLS_MAX: usize = 2;
/// One for each connection that a neighbour can have, and one that has ended.
const BUDGETS_MAX: usize = 1 + CALLS_MAX + 1;
/// A relay that was corrupt for a while leaves the gang its neighbours' cookies.
const COOKIE_AGE_MAX: Duration = Duration::from_secs(30);
/// For this long after a thief was last found out, calls in that name get no handshake unless they are vouched for.
/// A thief that keeps quiet until then gains one.
const GUARD_TIME: Duration = Duration::from_secs(60);
/// A call that follows the last sooner than this is inquired about, so a thief cannot call often and stay unknown.
const CALL_GAP_MIN: Duration = Duration::from_secs(1);

/// Where dials over both get through, the greater stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TransportKind {
    Tcp,
    Quic,
}

pub(crate) type Socket = (TransportKind, SocketId);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Dial,
    Inquiry,
    Call(Cookie),
}

/// Attempts compete only within one class and transport.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    Dial,
    Inquiry,
    Call { is_vouched: bool },
}

pub(crate) struct Peer {
    /// The earliest makes way: when it last called, or somewhat after it was last dialled or kept.
    pub rank: Instant,
    /// For the link as a whole.
    pub kept_until: Instant,
    pub excuse: Excuse,
    pub inquire_again_at: Instant,
    pub guarded_until: Option<Instant>,
    /// Oldest first.
    pub connections: Vec<Open>,
    /// Oldest first.
    pub attempts: Vec<Attempt>,
    /// A thief's calls have another cookie, and so another budget. Oldest first.
    budgets: Vec<(Purpose, FrameBudget)>,
    /// Ours, and when it was drawn.
    cookie: (Cookie, Instant),
    /// The neighbour's.
    voucher: Option<Voucher>,
    /// Whether or not it was let in.
    last_call: Option<(Cookie, Instant)>,
    /// By transport, and by whether the calls are vouched for.
    calls: [[CallBudget; 2]; 2],
    /// By transport.
    dials: [RateLimit<Instant>; 2],
    /// Of our latest dial that got through.
    pub handshake_time: Option<Duration>,
    /// How many there have been since a dial last got through, and when the latest was.
    pub quic_dials: (u32, Instant),
    /// For the next call, and for the next dial.
    age_doublings: [u32; 2],
}

pub(crate) struct Open {
    pub socket: Socket,
    pub side: Side,
    pub kept_until: Instant,
    pub was_kept: bool,
    purpose: Purpose,
    since: Instant,
}

pub(crate) struct Attempt {
    pub socket: Socket,
    pub purpose: Purpose,
    pub class: Class,
    started: Instant,
    age_doublings: u32,
    /// Known once our dial has got through, which took one round trip. The handshake takes one more.
    answer_due: Option<Instant>,
}

impl Peer {
    pub fn new(now: Instant) -> Peer {
        const LIMIT: RateLimit<Instant> = RateLimit::new(HANDSHAKE_GAP, HANDSHAKE_BURST);
        Peer {
            rank: now,
            kept_until: now,
            excuse: Excuse::none(now),
            inquire_again_at: now,
            guarded_until: None,
            connections: Vec::new(),
            attempts: Vec::new(),
            budgets: Vec::new(),
            cookie: (Cookie::draw(), now),
            voucher: None,
            last_call: None,
            calls: [(); 2].map(|()| [CallBudget::new(), CallBudget::new()]),
            dials: [LIMIT; 2],
            handshake_time: None,
            quic_dials: (0, now),
            age_doublings: [0; 2],
        }
    }

    pub fn connection(&self, side: Side) -> Option<&Open> {
        self.connections.iter().find(|open| open.side == side)
    }

    /// Of an open connection.
    pub fn budget(&mut self, side: Side) -> Option<&mut FrameBudget> {
        let purpose = self.connection(side)?.purpose;
        if self.budgets.iter().all(|(other, _)| *other != purpose) {
            let has_ended = |(other, _): &(Purpose, _)| self.connections.iter().all(|open| open.purpose != *other);
            if let Some(oldest) = self.budgets.iter().position(has_ended).filter(|_| self.budgets.len() >= BUDGETS_MAX)
            {
                self.budgets.remove(oldest);
            }
            self.budgets.push((purpose, FrameBudget::new(purpose == Purpose::Dial)));
        }
        self.budgets.iter_mut().find(|(other, _)| *other == purpose).map(|(_, budget)| budget)
    }

    pub fn is_shed(&self, now: Instant, cookie: Cookie) -> bool {
        let is_shed = |(purpose, it): &(_, FrameBudget)| *purpose == Purpose::Call(cookie) && Some(now) < it.shed_until;
        now >= self.kept_until && self.budgets.iter().any(is_shed)
    }

    /// It stays the same for as long as the connection that was dialled with it.
    pub fn cookie(&mut self, now: Instant) -> Cookie {
        if self.connection(Side::Dialled).is_none() && now >= self.cookie.1 + COOKIE_AGE_MAX {
            self.cookie = (Cookie::draw(), now);
        }
        self.cookie.0
    }

    /// Only a move from TCP to QUIC replaces a connection that stands. A silent attempt is no reason to wait: after an
    /// outage TCP's back-off keeps it silent for another second.
    pub fn may_dial(&mut self, now: Instant, transport: TransportKind) -> bool {
        let progressing = self.alike(transport, Class::Dial).any(|dial| dial.answer_due.is_some_and(|due| now < due));
        let present = self.connection(Side::Dialled).map(|open| open.socket.0);
        // A call over QUIC and its answer take 1.3 KB each. Ten a second would keep a narrow link too full for any.
        let is_due = !progressing && (transport == TransportKind::Tcp || self.has_backed_off(now));
        present < Some(transport) && is_due && self.dials[transport as usize].allow(now, 1)
    }

    pub fn is_quick(&self) -> bool {
        self.handshake_time.is_some_and(|time| time <= QUICK_HANDSHAKE_MAX)
    }

    pub fn is_vouched(&self, cookie: Cookie) -> bool {
        self.voucher.is_some_and(|voucher| voucher == cookie.voucher())
    }

    /// Returns whether it came close behind the last.
    pub fn note_call(&mut self, now: Instant, cookie: Cookie) -> bool {
        self.last_call.replace((cookie, now)).is_some_and(|(_, at)| now < at + CALL_GAP_MIN)
    }

    /// The calls that have been let in under other cookies.
    pub fn rivals(&self, cookie: Cookie) -> impl Iterator<Item = Socket> {
        self.calls().filter(move |&(_, other)| other != cookie).map(|(socket, _)| socket)
    }

    pub fn allowance(&mut self, transport: TransportKind, is_vouched: bool) -> &mut CallBudget {
        &mut self.calls[transport as usize][usize::from(is_vouched)]
    }

    /// Returns the sockets that this ends: the inquiries, and the calls that are not the neighbour's.
    pub fn handle_voucher(&mut self, now: Instant, voucher: Voucher) -> Vec<Socket> {
        self.voucher = Some(voucher);
        // An earlier call may only have been left behind by an outage or a restart.
        if self.last_call.is_some_and(|(cookie, _)| !self.is_vouched(cookie)) {
            self.guarded_until = Some(now + GUARD_TIME);
        }
        for index in 0..self.attempts.len() {
            self.attempts[index].class = self.class(self.attempts[index].purpose);
        }
        let disowned = self.calls().filter(|&(_, cookie)| !self.is_vouched(cookie)).map(|(socket, _)| socket);
        self.alike(TransportKind::Tcp, Class::Inquiry).map(|inquiry| inquiry.socket).chain(disowned).collect()
    }

    /// Oldest first.
    pub fn alike(&self, transport: TransportKind, class: Class) -> impl DoubleEndedIterator<Item = &Attempt> {
        self.attempts.iter().filter(move |attempt| (attempt.socket.0, attempt.class) == (transport, class))
    }

    /// Returns the attempt that has to make way, if any.
    pub fn begin(&mut self, now: Instant, socket: Socket, purpose: Purpose) -> Option<Socket> {
        if purpose == Purpose::Dial {
            self.rank = self.rank.max(now + DIAL_PRECEDENCE);
            if socket.0 == TransportKind::Quic {
                self.quic_dials = (GAPS_MAX.min(self.quic_dials.0 + 1), now);
            }
        }
        let class = self.class(purpose);
        // A dialler needs only its oldest attempts to last. A callee cannot tell which those are.
        let is_spared = self.alike(socket.0, class).count() < ATTEMPTS_SPARED;
        let age_doublings = match purpose {
            Purpose::Dial | Purpose::Inquiry if !is_spared => 0,
            _ => *self.age_doublings(purpose),
        };
        self.attempts.push(Attempt { socket, purpose, class, started: now, age_doublings, answer_due: None });
        let nth = |place| self.alike(socket.0, class).nth(place);
        nth(ATTEMPTS_MAX).and(nth(ATTEMPTS_SPARED)).map(|attempt| attempt.socket)
    }

    pub fn note_writable(&mut self, now: Instant, socket: Socket) {
        if let Some(attempt) = self.attempts.iter_mut().find(|attempt| attempt.socket == socket) {
            let round_trip = (now - attempt.started).min(ROUND_TRIP_MAX);
            attempt.answer_due.get_or_insert(now + round_trip * 3 / 2);
        }
    }

    /// Makes an authenticated attempt a connection, if there is room. Returns the sockets that have to go.
    pub fn adopt(&mut self, now: Instant, socket: Socket, number: u32) -> Vec<Socket> {
        let index = self.attempts.iter().position(|attempt| attempt.socket == socket).expect("it is an attempt");
        let Attempt { purpose, class, started, .. } = self.attempts[index];
        let is_too_short = |&doublings: &u32| ATTEMPT_AGE_MAX * (1 << doublings) < now - started;
        *self.age_doublings(purpose) = (0..AGE_DOUBLINGS_MAX).take_while(is_too_short).count() as u32;
        if purpose == Purpose::Dial {
            self.quic_dials.0 = 0;
            self.handshake_time = Some(now - started);
        }
        let mut replaced = self.connections.iter().find(|open| open.purpose == purpose);
        if replaced.is_none() && purpose != Purpose::Dial && self.open_calls().count() == CALLS_MAX {
            // A call has time to be vouched for. It gives way after that, in case no inquiry gets through.
            let gives_way = |call: &&Open| class == VOUCHED || now >= call.since + ATTEMPT_AGE_MAX;
            replaced = self.open_calls().rfind(|call| self.class(call.purpose) != VOUCHED).filter(gives_way);
            if replaced.is_none() {
                return vec![socket];
            }
        }
        // Where both get through, QUIC stays. A later call may be the one that its dialler has kept.
        let is_superseded = |&(place, other): &(usize, &Attempt)| {
            let is_earlier = place < index || purpose == Purpose::Dial || other.socket.0 < socket.0;
            place != index && other.purpose == purpose && other.socket.0 <= socket.0 && is_earlier
        };
        let superseded = self.attempts.iter().enumerate().filter(is_superseded).map(|(_, other)| other.socket);
        let losers = superseded.chain(replaced.map(|open| open.socket)).collect();
        let side = if purpose == Purpose::Dial { Side::Dialled } else { Side::Accepted(number) };
        self.attempts.remove(index);
        let was_kept = side == Side::Dialled && now < self.kept_until;
        self.connections.push(Open { socket, side, kept_until: now, was_kept, purpose, since: now });
        losers
    }

    pub fn forget(&mut self, socket: Socket) {
        self.attempts.retain(|attempt| attempt.socket != socket);
        self.connections.retain(|open| open.socket != socket);
    }

    /// The attempts that have to go. The next get longer, since the link may be slower than these have allowed for.
    pub fn expire(&mut self, now: Instant) -> Vec<Socket> {
        let expired = self.attempts.iter().filter(|attempt| attempt.started + attempt.age_max() <= now);
        let expired = Vec::from_iter(expired.map(|attempt| (attempt.socket, attempt.purpose, attempt.age_doublings)));
        for &(_, purpose, doublings) in &expired {
            let next = self.age_doublings(purpose);
            *next = AGE_DOUBLINGS_MAX.min(doublings + 1).max(*next);
        }
        expired.into_iter().map(|(socket, ..)| socket).collect()
    }

    fn age_doublings(&mut self, purpose: Purpose) -> &mut u32 {
        &mut self.age_doublings[usize::from(!matches!(purpose, Purpose::Call(_)))]
    }

    /// The more dials over QUIC have gone unanswered, the longer the next one waits. On a link that may be narrow it is
    /// much longer, and TCP's short first packets watch for the link's return meanwhile.
    fn has_backed_off(&self, now: Instant) -> bool {
        let (count, latest) = self.quic_dials;
        let gaps = if self.is_quick() { count.min(QUICK_GAPS_MAX) } else { (4 * count * count).min(GAPS_MAX) };
        now >= latest + (gaps * HANDSHAKE_GAP).max(count.min(1) * 2 * self.handshake_time.unwrap_or_default())
    }

    fn class(&self, purpose: Purpose) -> Class {
        match purpose {
            Purpose::Dial => Class::Dial,
            Purpose::Inquiry => Class::Inquiry,
            Purpose::Call(cookie) => Class::Call { is_vouched: self.is_vouched(cookie) },
        }
    }

    fn open_calls(&self) -> impl DoubleEndedIterator<Item = &Open> {
        self.connections.iter().filter(|open| open.side != Side::Dialled)
    }

    fn calls(&self) -> impl Iterator<Item = (Socket, Cookie)> {
        let open = self.connections.iter().map(|open| (open.socket, open.purpose));
        let all = open.chain(self.attempts.iter().map(|attempt| (attempt.socket, attempt.purpose)));
        all.filter_map(
            |(socket, purpose)| if let Purpose::Call(cookie) = purpose { Some((socket, cookie)) } else { None },
        )
    }
}

const VOUCHED: Class = Class::Call { is_vouched: true };

impl Attempt {
    fn age_max(&self) -> Duration {
        let is_answered_dial =
            (self.socket.0, self.class) == (TransportKind::Tcp, Class::Dial) && self.answer_due.is_some();
        (if is_answered_dial { ANSWERED_DIAL_AGE_MAX } else { ATTEMPT_AGE_MAX }) * (1 << self.age_doublings)
    }
}

#[cfg(test)]
mod tests {
    use super::Purpose::{Call, Dial};
    use super::TransportKind::{Quic, Tcp};
    use super::*;

    fn tcp(number: usize) -> Socket {
        (Tcp, SocketId(number))
    }

    fn peer_with(now: Instant, attempts: &[Purpose]) -> Peer {
        let mut peer = Peer::new(now);
        for (index, &purpose) in attempts.iter().enumerate() {
            assert_eq!(peer.begin(now, tcp(index), purpose), None);
        }
        peer
    }

    #[test]
    fn a_call_replaces_only_earlier_ones_with_its_cookie() {
        let (now, [own, other]) = (Instant::now(), [(); 2].map(|()| Call(Cookie::draw())));
        let mut peer = peer_with(now, &[Dial, other, own, own, own]);
        assert_eq!([0, 1].map(|number| peer.adopt(now, tcp(number), 0)), [[]; 2]);
        assert_eq!(peer.adopt(now, tcp(3), 1), [tcp(2)]);
        peer.forget(tcp(2));
        assert_eq!(peer.adopt(now, tcp(4), 2), [tcp(3)]);
    }

    #[test]
    fn a_third_call_gets_in_when_it_is_vouched_for_or_the_second_has_had_its_time() {
        let (now, cookies) = (Instant::now(), [(); 3].map(|()| Cookie::draw()));
        let full = || {
            let mut peer = peer_with(now, &cookies.map(Call));
            assert_eq!([0, 1].map(|number| peer.adopt(now, tcp(number), 0)), [[]; 2]);
            peer
        };
        assert_eq!(full().adopt(now, tcp(2), 2), [tcp(2)]);
        assert_eq!(full().adopt(now + ATTEMPT_AGE_MAX, tcp(2), 2), [tcp(1)]);
        assert_eq!(full().handle_voucher(now, cookies[2].voucher()), [tcp(0), tcp(1)]);
    }

    #[test]
    fn an_answered_dial_has_time_for_two_round_trips_of_four_seconds() {
        let (now, round_trip) = (Instant::now(), Duration::from_secs(4));
        let mut peer = peer_with(now, &[Purpose::Dial; 2]);
        peer.note_writable(now + round_trip, tcp(0));
        assert_eq!(peer.expire(now + 2 * round_trip), [tcp(1)]);
        assert_eq!(peer.expire(now + ANSWERED_DIAL_AGE_MAX).len(), 2);
    }

    #[test]
    fn attempts_get_longer_until_a_slow_handshake_fits_and_short_again_after_a_quick_one() {
        for purpose in [Dial, Call(Cookie::draw())] {
            let mut now = Instant::now();
            let mut peer = Peer::new(now);
            let mut connects = |seconds| {
                peer.begin(now, tcp(0), purpose);
                now += Duration::from_secs(seconds);
                let is_alive = peer.expire(now).is_empty();
                is_alive.then(|| peer.adopt(now, tcp(0), 0));
                peer.forget(tcp(0));
                is_alive
            };
            assert_eq!([12, 12, 12, 12, 1, 12].map(&mut connects), [false, false, true, true, true, false]);
            assert_eq!([81; 9].map(connects), [false; 9]);
        }
    }

    #[test]
    fn a_cookie_is_renewed_between_connections() {
        let (now, later) = (Instant::now(), Instant::now() + 2 * COOKIE_AGE_MAX);
        let mut peer = peer_with(now, &[Dial]);
        let first = peer.cookie(now);
        peer.adopt(now, tcp(0), 0);
        assert_eq!(peer.cookie(later), first);
        peer.forget(tcp(0));
        assert_ne!(peer.cookie(later), first);
    }

    #[test]
    fn the_oldest_attempts_are_spared() {
        let mut peer = peer_with(Instant::now(), &[Dial; ATTEMPTS_MAX]);
        assert_eq!(peer.begin(Instant::now(), tcp(99), Dial), Some(tcp(ATTEMPTS_SPARED)));
    }

    #[test]
    fn unanswered_dials_back_off() {
        let dials = |handshake_time| {
            let start = Instant::now();
            let mut peer = Peer { handshake_time, ..Peer::new(start) };
            let mut dial = |tenths: u32| {
                let now = start + tenths * Duration::from_millis(100);
                peer.may_dial(now, Quic).then(|| peer.begin(now, (Quic, SocketId(tenths as usize)), Dial)).is_some()
            };
            Vec::from_iter((0..40).filter(|&tenths| dial(tenths)))
        };
        assert_eq!(
            [dials(None), dials(Some(Duration::ZERO))],
            [&[0, 2, 10, 28][..], &[0, 1, 2, 4, 6, 9, 12, 16, 20, 24, 28, 32, 36]]
        );
    }

    #[test]
    fn only_an_attempt_that_progresses_holds_back_the_next() {
        let (start, round_trip) = (Instant::now(), Duration::from_millis(200));
        let mut peer = peer_with(start, &[Dial]);
        assert!(peer.may_dial(start + round_trip / 2, Tcp));
        peer.note_writable(start + round_trip, tcp(0));
        assert!(!peer.may_dial(start + round_trip * 2, Tcp));
        assert!(peer.may_dial(start + round_trip * 3, Tcp));
    }
}
