//! Which protocol carries which link: TCP, which is cheaper, until packets are lost at a rate that it cannot bear.
//!
//! It does no IO, so the simulator makes the same choices. A time is a span since any one moment.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_base::NodeId;
use scree_mesh::{Connection, Side};

use crate::select::loss::{LossRate, Path, SEGMENT_BYTES};

/// Loss on a link outlasts its connections, and each time that it has to be found anew, some commands wait.
const LOSS_MEMORY: Duration = Duration::from_secs(600);
/// Two links that prove lossy within this time are taken to have one cause, which the node's other links share.
const COINCIDENCE: Duration = Duration::from_secs(60);
/// A neighbour's word is kept for less long than our own sight, or two ends would keep each other on QUIC for ever.
const HEARSAY_MEMORY: Duration = Duration::from_secs(60);
/// Calls over QUIC may go unanswered for this long before TCP is tried too, in case it is only UDP that is blocked.
const FALLBACK_AFTER: Duration = Duration::from_secs(1);
/// Between attempts to move a connection that works. The pause doubles with each.
const MOVE_PAUSE_MIN: Duration = Duration::from_millis(250);
const MOVE_DOUBLINGS_MAX: u32 = 8;

/// Where dials over both get through, the greater stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Carrier {
    Tcp,
    Quic,
}

#[derive(Default)]
pub struct Choice {
    links: BTreeMap<NodeId, Record>,
    all_lossy_until: Duration,
    /// Of the latest loss over TCP. It stands in for the path of a link that has had none.
    latest_path: Option<Path>,
}

#[derive(Default)]
struct Record {
    loss: LossRate,
    /// Of the link's latest loss over TCP.
    path: Option<Path>,
    proved_lossy: Option<Duration>,
    hearsay_until: Duration,
    /// QUIC has served it badly, so until then only its own losses over TCP count against TCP.
    on_trial_until: Duration,
    /// Of the latest connection that we dialled.
    carrier: Option<Carrier>,
    dialling_since: Option<Duration>,
    /// Of our own connection, and of the neighbour's calls.
    moves: [Moves; 2],
}

#[derive(Default)]
struct Moves {
    next_at: Duration,
    failed: u32,
}

impl Choice {
    pub fn handle_frame(&mut self, peer: NodeId, bytes: usize) {
        self.record(peer).loss.add_frame(bytes);
    }

    /// A segment of this neighbour's has arrived ahead of a missing one.
    pub fn handle_tcp_loss(&mut self, now: Duration, peer: NodeId, path: Path) {
        self.latest_path = Some(path);
        let record = self.record(peer);
        (record.path, record.loss.segment_bytes) = (Some(path), path.segment_bytes);
        self.count_loss(now, peer);
    }

    /// A datagram of this neighbour's was missing.
    pub fn handle_loss(&mut self, now: Duration, peer: NodeId) {
        if self.record(peer).on_trial_until <= now {
            self.count_loss(now, peer);
        }
    }

    /// Either end has given up QUIC on this link. All that spoke against TCP has to be seen anew.
    pub fn handle_retreat(&mut self, now: Duration, peer: NodeId) {
        *self.record(peer) = Record { on_trial_until: now + LOSS_MEMORY, ..Record::default() };
    }

    /// Counts a loss, over either protocol, for what it would cost TCP.
    ///
    /// Two lossy links make all of the node's suspect, or each would have to hold up commands before it moved. One does
    /// not, as the neighbour can fake it.
    fn count_loss(&mut self, now: Duration, peer: NodeId) {
        let weight = self.record(peer).path.or(self.latest_path).map_or(1.0, Path::weight);
        let record = self.record(peer);
        if record.loss.add_loss(now, weight) {
            record.proved_lossy = Some(now);
            if self.links.values().filter(|record| record.proved_lossy_within(now, COINCIDENCE)).count() > 1 {
                self.all_lossy_until = now + LOSS_MEMORY;
            }
        }
    }

    /// A call says nothing of what to dial with, since it may be a thief's.
    pub fn handle_connected(&mut self, now: Duration, Connection { peer, side }: Connection, carrier: Carrier) {
        let record = self.record(peer);
        if carrier == Carrier::Quic {
            (record.moves(side).failed, record.loss.segment_bytes) = (0, SEGMENT_BYTES);
        }
        if side == Side::Dialled {
            (record.carrier, record.dialling_since) = (Some(carrier), None);
            if carrier == Carrier::Quic && record.hearsay_until <= now {
                self.handle_request(now, peer);
            }
        }
    }

    /// The neighbour that we dialled asks to be called over QUIC. Only the reader of a stream sees its losses.
    pub fn handle_request(&mut self, now: Duration, peer: NodeId) {
        self.record(peer).hearsay_until = now + HEARSAY_MEMORY;
    }

    /// What to call a neighbour with. Where both get through, QUIC stays.
    pub fn dial(&mut self, now: Duration, peer: NodeId) -> &'static [Carrier] {
        let suspect = self.suspects(now, peer);
        let record = self.record(peer);
        let unanswered = now - *record.dialling_since.get_or_insert(now);
        if !suspect && record.hearsay_until <= now {
            &[Carrier::Tcp]
        } else if record.carrier == Some(Carrier::Quic) && unanswered < FALLBACK_AFTER {
            &[Carrier::Quic]
        } else {
            &[Carrier::Quic, Carrier::Tcp]
        }
    }

    /// Whether to move a TCP connection that has just brought a frame: our own by dialling over QUIC, and a call by
    /// asking for that. If so, the attempt counts as made.
    pub fn start_move(&mut self, now: Duration, Connection { peer, side }: Connection) -> bool {
        let (suspect, moves) = (self.suspects(now, peer), self.record(peer).moves(side));
        let due = suspect && moves.next_at <= now;
        if due {
            moves.next_at = now + MOVE_PAUSE_MIN * (1 << moves.failed);
            moves.failed = MOVE_DOUBLINGS_MAX.min(moves.failed + 1);
        }
        due
    }

    fn suspects(&mut self, now: Duration, peer: NodeId) -> bool {
        let are_all_lossy = now < self.all_lossy_until;
        let record = self.record(peer);
        are_all_lossy && record.on_trial_until <= now || record.proved_lossy_within(now, LOSS_MEMORY)
    }

    fn record(&mut self, peer: NodeId) -> &mut Record {
        self.links.entry(peer).or_default()
    }
}

impl Record {
    fn moves(&mut self, side: Side) -> &mut Moves {
        &mut self.moves[usize::from(side != Side::Dialled)]
    }

    fn proved_lossy_within(&self, now: Duration, span: Duration) -> bool {
        self.proved_lossy.is_some_and(|at| now < at + span)
    }
}

#[cfg(test)]
mod tests {
    use super::Carrier::{Quic, Tcp};
    use super::*;

    const START: Duration = Duration::from_secs(1);
    const PEERS: [NodeId; 3] = [NodeId::relay(0), NodeId::relay(1), NodeId::relay(2)];

    fn lose_steadily(choice: &mut Choice, until: Duration, peer: NodeId) {
        (0..10).rev().for_each(|tenths| choice.handle_loss(until - Duration::from_millis(100 * tenths), peer));
    }

    #[test]
    fn stray_loss_on_every_link_moves_none() {
        let mut choice = Choice::default();
        for now in (0..600).step_by(5).map(Duration::from_secs) {
            for peer in PEERS {
                choice.handle_loss(now, peer);
                choice.handle_frame(peer, 15_000_000);
                assert_eq!(
                    (choice.start_move(now, Connection::dialled(peer)), choice.dial(now, peer)),
                    (false, &[Tcp][..])
                );
            }
        }
    }

    /// Whether a link moves within a minute of the whole stream, if one segment in `every` is lost.
    fn moves(round_trip_ms: u64, segment_bytes: usize, every: usize) -> bool {
        let (mut choice, peer) = (Choice::default(), PEERS[0]);
        let path = Path { segment_bytes, ..Path::over_ethernet(Duration::from_millis(round_trip_ms)) };
        let pause = Duration::from_secs_f64((segment_bytes * every) as f64 / 41e6);
        (1..).map(|count| pause * count).take_while(|now| now.as_secs() < 60).any(|now| {
            choice.handle_frame(peer, segment_bytes * every);
            choice.handle_tcp_loss(now, peer, path);
            choice.start_move(now, Connection::dialled(peer))
        })
    }

    #[test]
    fn a_link_moves_only_if_its_loss_would_hold_tcp_back() {
        assert_eq!([moves(0, 65_000, 1000), moves(1, 1448, 1000), moves(20, 60_000, 1000)], [false; 3]);
        assert_eq!([moves(5, 1448, 1000), moves(2, 1448, 1000), moves(40, 60_000, 100)], [true; 3]);
    }

    #[test]
    fn one_neighbour_moves_only_its_own_link_whatever_it_fakes() {
        let mut choice = Choice::default();
        lose_steadily(&mut choice, START, PEERS[0]);
        choice.handle_loss(START, PEERS[1]);
        assert_eq!(PEERS.map(|peer| choice.start_move(START, Connection::dialled(peer))), [true, false, false]);
        lose_steadily(&mut choice, START + 2 * COINCIDENCE, PEERS[1]);
        assert_eq!(choice.dial(START + 2 * COINCIDENCE, PEERS[2]), [Tcp]);
    }

    #[test]
    fn two_lossy_links_move_all_for_a_time() {
        let mut choice = Choice::default();
        assert_eq!(PEERS.map(|peer| choice.start_move(START, Connection::dialled(peer))), [false; 3]);
        PEERS[..2].iter().for_each(|&peer| lose_steadily(&mut choice, START, peer));
        assert_eq!(PEERS.map(|peer| choice.start_move(START, Connection::dialled(peer))), [true; 3]);
        assert_eq!(PEERS.map(|peer| choice.dial(START + LOSS_MEMORY, peer)), [[Tcp]; 3]);
    }

    #[test]
    fn after_a_retreat_only_a_links_own_loss_over_tcp_moves_it() {
        let (mut choice, peer, later) = (Choice::default(), PEERS[0], 2 * START);
        PEERS.iter().for_each(|&peer| lose_steadily(&mut choice, START, peer));
        choice.handle_connected(START, Connection::dialled(peer), Quic);
        choice.handle_retreat(START, peer);
        lose_steadily(&mut choice, later, peer);
        assert_eq!(
            (choice.dial(later, peer), choice.start_move(later, Connection::dialled(peer))),
            (&[Tcp][..], false)
        );
        let path = Path::over_ethernet(Duration::from_millis(5));
        [later, later + START / 10].into_iter().for_each(|now| choice.handle_tcp_loss(now, peer, path));
        assert!(choice.start_move(later + START, Connection::dialled(peer)));
    }

    #[test]
    fn calls_from_neighbours_move_no_other_link() {
        let mut choice = Choice::default();
        PEERS[..2].iter().for_each(|&peer| choice.handle_connected(START, Connection::dialled(peer), Quic));
        choice.handle_connected(START, *Connection::calls(PEERS[2]).start(), Quic);
        assert_eq!(PEERS.map(|peer| choice.dial(START, peer)), [[Quic], [Quic], [Tcp]]);
        assert_eq!(choice.dial(START + HEARSAY_MEMORY, PEERS[0]), [Tcp]);
    }

    #[test]
    fn where_udp_is_blocked_tcp_is_dialled_and_quic_ever_less() {
        let (mut choice, peer) = (Choice::default(), PEERS[0]);
        lose_steadily(&mut choice, START, peer);
        choice.handle_connected(START, Connection::dialled(peer), Quic);
        assert_eq!(choice.dial(START, peer), [Quic]);
        assert_eq!(choice.dial(START + FALLBACK_AFTER, peer), [Quic, Tcp]);
        choice.handle_connected(START + FALLBACK_AFTER, Connection::dialled(peer), Tcp);
        let minute = (2000..62_000).map(Duration::from_millis);
        assert_eq!(minute.filter(|&now| choice.start_move(now, Connection::dialled(peer))).count(), 8);
    }
}
