//! Who makes way when more neighbours call than there is room for.
//!
//! Traffic earns no place, since a corrupt neighbour can send any amount. Only being on a signed map does, and only an
//! endpoint can bring that about. The others, *strangers*, take turns: the newest come first, and calls are spaced so
//! that each stays long enough to hand over a packet.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use scree_base::NodeId;

use crate::SocketId;
use crate::peer::{HANDSHAKE_GAP, Peer};

/// Between the calls of all strangers together. They can claim a quarter of a core, however many they are.
const STRANGER_CALL_GAP: Duration = Duration::from_micros(2500);
/// A neighbour is part of the crowd for this long after it came.
const CROWD_MEMORY: Duration = Duration::from_secs(5);

pub(crate) type Peers = BTreeMap<NodeId, Peer>;

/// Each stranger has an equal share of the calls. So one that has kept quiet gets in at its first try.
pub(crate) fn admit_call(peers: &mut Peers, now: Instant, node: NodeId) -> bool {
    let Some(peer) = peers.get(&node).filter(|peer| peer.may_call(now)) else { return false };
    let crowd = || peers.values().filter(|peer| now < peer.rank + CROWD_MEMORY).count() as u32;
    let gap = if peer.is_kept(now) { HANDSHAKE_GAP } else { HANDSHAKE_GAP.max(STRANGER_CALL_GAP * crowd()) };
    peers.entry(node).and_modify(|peer| peer.note_call(now, gap));
    true
}

pub(crate) fn weakest_connection(peers: &Peers, newcomer: SocketId) -> Option<SocketId> {
    let connections = peers.values().filter_map(|peer| Some((peer.rank, peer.connection?)));
    connections.filter(|&(_, socket)| socket != newcomer).min().map(|(_, socket)| socket)
}

/// Of the neighbour with the most attempts, so that one which stalls many loses its own first.
pub(crate) fn weakest_attempt(peers: &Peers, now: Instant) -> Option<SocketId> {
    let trying = peers.values().filter(|peer| peer.attempts().len() > 0);
    let weakest = trying.min_by_key(|peer| (peer.is_kept(now), Reverse(peer.attempts().len()), peer.rank));
    weakest?.attempts().next()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_shares_one_rate_and_does_not_keep_a_quiet_neighbour_out() {
        let (start, quiet) = (Instant::now(), NodeId::relay(599));
        let mut peers: Peers = (0..600).map(|number| (NodeId::relay(number), Peer::new(start, true))).collect();
        let mut admitted = 0;
        for now in (0..1000).map(|tick| start + tick * Duration::from_millis(10)) {
            admitted += (0..599).filter(|&number| admit_call(&mut peers, now, NodeId::relay(number))).count();
        }
        assert!((4000..5000).contains(&admitted), "{admitted} calls in 10 s");
        assert!(admit_call(&mut peers, start + Duration::from_secs(10), quiet));
    }
}
