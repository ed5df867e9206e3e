//! Two ends over a network in memory, which an adversary controls.

mod cubic;
mod fronts;
mod hostile;
mod lines;
mod outages;
mod packets;
mod quiet;

use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use ::rustls;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use scree_base::{Authority, SecretKey, Topology};
use scree_mesh::Input;
use scree_mesh::limits::REPORT_FRAME_BYTES_MIN;

use super::streams::FRAMES_PER_TURN_MAX;
use super::*;
use crate::runtime::system::thread_time;
use crate::{Batch, Cookie, Preambles, Simulated};

/// Endpoints, since a relay also limits what strangers can make it hold.
const NEAR: NodeId = NodeId::SENDER;
const FAR: NodeId = NodeId::RECEIVER;
const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

#[test]
fn no_damage_to_datagrams_changes_or_reorders_frames() {
    let (clock, mut rng, mut tape) = (lines::Clock::new(), StdRng::seed_from_u64(1), Vec::new());
    let mut pair = Pair::on(&System::simulated(clock.clone()));
    let frame = |number: u32| Bytes::from(number.to_le_bytes().repeat(1 + number as usize % 3000));
    let (mut sent, mut expected, mut intact) = (0, None, 0);
    while intact < 2000 {
        clock.set(clock.now() + Duration::from_micros(rng.random_range(1..100)));
        pair.near.dial(&mut pair.peers[0], clock.now(), FAR);
        if pair.near.held.values().map(Held::bytes).sum::<usize>() < 100_000 {
            pair.send(frame(sent));
            sent += 1;
        }
        for input in pair.turn(|datagrams| mangle(datagrams, &mut tape, &mut rng)) {
            // A new connection may begin with any frame.
            expected = match input {
                Input::Frame(_, bytes) => {
                    let number = expected.unwrap_or_else(|| u32::from_le_bytes(*bytes.first_chunk().unwrap()));
                    assert_eq!(bytes, frame(number));
                    intact += 1;
                    Some(number + 1)
                }
                _ => None,
            };
        }
    }
}

/// The callee has dropped the handshake's keys, so the dialler repeats its last words in vain, and ever more rarely.
#[test]
fn a_connection_that_loses_the_end_of_its_handshake_and_its_first_data_gets_going() {
    let clock = lines::Clock::new();
    let mut pair = Pair::on(&System::simulated(clock.clone()));
    let tick = || clock.set(clock.now() + Duration::from_micros(100));
    pair.near.dial(&mut pair.peers[0], clock.now(), FAR);
    while !pair.peers[0].is_connected(FAR) {
        tick();
        pair.turn(|_| {});
    }
    pair.send(vec![0; 100].into());
    pair.turn(Vec::clear);
    while !pair.is_connected() {
        tick();
        pair.turn(|_| {});
    }
    for _ in 0..10_000 {
        tick();
        pair.turn(Vec::clear);
    }
    let is_heard = |_| {
        tick();
        pair.turn(|_| {}).iter().any(|input| matches!(input, Input::Frame(..)))
    };
    assert!((0..50_000).any(is_heard), "it was silent for 5 s");
}

fn mangle(datagrams: &mut Vec<Vec<u8>>, tape: &mut Vec<Vec<u8>>, rng: &mut StdRng) {
    for mut datagram in mem::take(datagrams) {
        tape.push(datagram.clone());
        let depth = datagram.len().min(*[8, 32, 1500].choose(rng).unwrap());
        let place = rng.random_range(0..depth);
        match rng.random_range(0..4) {
            0 => datagram[place] = rng.random(),
            1 => datagram.truncate(place),
            _ => datagram = tape.choose(rng).unwrap().clone(),
        }
        datagrams.push(datagram);
        datagrams.extend(tape.last().filter(|_| rng.random_ratio(9, 10)).cloned());
    }
}

/// A corrupt relay further on can make an honest one pass back this many reports at once.
#[test]
fn a_backlog_of_frames_arrives_whole_and_over_several_turns() {
    let (mut pair, frames) = (Pair::connected(), 4 * FRAMES_PER_TURN_MAX);
    (0..frames).for_each(|_| pair.send(vec![0; REPORT_FRAME_BYTES_MIN].into()));
    let mut arrived = 0;
    while arrived < frames {
        let turn = pair.turn(|_| {}).len();
        assert!(pair.is_connected() && turn <= 2 * FRAMES_PER_TURN_MAX);
        arrived += turn;
    }
}

#[test]
fn what_waits_behind_a_gap_or_for_an_acknowledgement_is_counted_until_it_is_let_go() {
    let mut pair = Pair::connected();
    let held = |end: &Quic<Tray>| end.held.values().map(Held::bytes).sum::<usize>();
    pair.send(vec![0; 5000].into());
    pair.turn(Vec::clear);
    pair.send(vec![0; 5000].into());
    while held(&pair.far) < 5000 {
        assert!(held(&pair.near) >= 5000 && pair.turn(|_| {}).is_empty());
        pair.far.flush(&mut pair.peers[1]);
    }
    while held(&pair.near) + held(&pair.far) > 0 {
        pair.turn(|_| {});
    }
}

/// A true call in the midst of the flood shows where opening has stopped.
#[test]
fn a_strangers_flood_of_first_packets_is_mostly_left_unopened() {
    let (mut pair, mut call, now) = (Pair::new(), Vec::new(), Instant::now());
    pair.near.dial(&mut pair.peers[0], now, FAR);
    pair.turn(|datagrams| call.append(datagrams));
    let mut forged = call.last().unwrap().clone();
    // The caller's name.
    forged[parity::HEADER_BYTES + 6] ^= 0xff;
    for (flood, time, calls) in [(1000, now, 0), (0, now + Duration::from_secs(1), 1)] {
        pair.far.outlet.datagrams.incoming = [vec![forged.clone(); flood], call.clone()].concat();
        pair.far.receive(&mut pair.peers[1], time);
        assert_eq!(pair.far.sessions.len(), calls);
    }
}

#[test]
fn a_strangers_flood_of_first_packets_does_not_drop_the_answer_to_a_dial() {
    let (mut pair, mut call) = (Pair::new(), Vec::new());
    pair.near.dial(&mut pair.peers[0], Instant::now(), FAR);
    pair.turn(|datagrams| call.extend(datagrams.last().cloned()));
    call[0][parity::HEADER_BYTES + FIRST_ID.start] ^= 0xff;
    pair.near.outlet.datagrams.incoming = vec![call.remove(0); 1000];
    pair.turn(|_| {});
    assert!(pair.peers[0].is_connected(FAR));
}

/// The forger has the neighbour's address, and cannot see the link.
#[test]
fn forged_pieces_between_those_of_a_packet_do_not_push_it_out() {
    let (mut rig, mut rng) = (lines::Rig::new(lines::WIDE), StdRng::seed_from_u64(1));
    rig.run(100, 0);
    let pair = &mut rig.pair;
    pair.send(vec![0; 5000].into());
    let mut with_forgeries = |piece: Vec<u8>| {
        let forgeries = Vec::from_iter((0..50).map(|_| [&rng.random::<[u8; 2]>(), &piece[2..]].concat()));
        [piece].into_iter().chain(forgeries)
    };
    let inputs = pair.turn(|datagrams| *datagrams = datagrams.drain(..).flat_map(&mut with_forgeries).collect());
    assert!(matches!(inputs[..], [Input::Frame(..)]));
}

/// The forger sees the link, and its datagram comes first.
#[test]
#[should_panic(expected = "the packet is spoilt")]
fn a_forged_repair_symbol_spoils_no_packet() {
    let mut rig = lines::Rig::new(lines::WIDE);
    rig.run(100, 0);
    rig.pair.send(vec![0; 5000].into());
    let inputs = rig.pair.turn(|datagrams| {
        if let Some(mut forged) = datagrams.last().cloned() {
            forged.iter_mut().skip(parity::HEADER_BYTES + 100).for_each(|byte| *byte ^= 1);
            datagrams.insert(0, forged);
        }
    });
    assert!(matches!(inputs[..], [Input::Frame(..)]), "the packet is spoilt");
}

/// As when a key is worn out, which takes eight million packets. The number of a session that stayed would be dealt out
/// again.
#[test]
fn a_session_that_quic_closes_without_a_word_is_ended() {
    let mut pair = Pair::connected();
    let session = pair.near.sessions.values_mut().next().unwrap();
    session.connection.close(Instant::now(), VarInt::from_u32(0), Bytes::new());
    pair.near.unflushed.extend(pair.near.sessions.keys());
    pair.turn(Vec::clear);
    assert!(pair.near.sessions.is_empty() && !pair.peers[0].is_connected(FAR));
}

#[test]
fn an_end_that_only_listens_has_its_acknowledgements_acknowledged() {
    let mut pair = Pair::connected();
    for _ in 0..2000 {
        pair.send(vec![0; 100].into());
        pair.turn(|_| {});
        assert!(pair.far.held.is_empty());
    }
}

struct Pair {
    near: Quic<Tray>,
    far: Quic<Tray>,
    peers: [Peers; 2],
    system: System,
    deadline: Instant,
}

#[derive(Default)]
struct Tray {
    outgoing: Vec<Vec<u8>>,
    incoming: Vec<Vec<u8>>,
    time_per_send: Duration,
    heeds_quiet: bool,
}

impl Pair {
    fn new() -> Pair {
        Pair::on(&System::default())
    }

    fn on(system: &System) -> Pair {
        Pair::between([NEAR, FAR], system)
    }

    fn between([near, far]: [NodeId; 2], system: &System) -> Pair {
        let key = |node: NodeId| SecretKey::from_seed([node.index() as u8; 32]);
        let topology = Topology { relays: (near.is_relay() || far.is_relay()).into(), links: vec![(near, far)] };
        let root = SecretKey::from_seed([255; 32]);
        let peers = [near, far].map(|node| Peers::on(system.clone(), node));
        let authority = Authority::new(root.clone(), topology, |node| key(node).public()).unwrap();
        let [near, far] = [(near, far), (far, near)].map(|(node, peer)| {
            let charter = authority.charter(node).verify(&root.public().signing).unwrap();
            Quic::on(
                system.clone(),
                Tray::default(),
                Identity { charter, key: key(node), addresses: [(peer, ADDRESS)].into() },
            )
        });
        Pair { near, far, peers, system: system.clone(), deadline: system.now() + PATIENCE }
    }

    fn connected() -> Pair {
        let mut pair = Pair::new();
        pair.near.dial(&mut pair.peers[0], Instant::now(), FAR);
        while !pair.is_connected() {
            pair.turn(|_| {});
        }
        pair
    }

    fn is_connected(&self) -> bool {
        self.peers[1].is_connected(NEAR)
    }

    fn send(&mut self, head: Bytes) {
        self.near.send(
            &mut self.peers[0],
            scree_mesh::Connection::dialled(FAR),
            Transmit { head, ..Transmit::default() },
        );
    }

    /// Returns what the far end has heard.
    fn turn(&mut self, interfere: impl FnMut(&mut Vec<Vec<u8>>)) -> Vec<Input> {
        self.carry(interfere);
        self.peers.iter_mut().for_each(|peers| peers.sweep(self.system.now()));
        self.near.receive(&mut self.peers[0], self.system.now());
        self.far.receive(&mut self.peers[1], self.system.now());
        std::iter::from_fn(|| self.peers[1].poll_input()).collect()
    }

    fn carry(&mut self, mut interfere: impl FnMut(&mut Vec<Vec<u8>>)) {
        assert!(self.system.now() < self.deadline);
        self.near.flush(&mut self.peers[0]);
        self.far.flush(&mut self.peers[1]);
        let (near, far) = (&mut self.near.outlet.datagrams, &mut self.far.outlet.datagrams);
        interfere(&mut near.outgoing);
        interfere(&mut far.outgoing);
        far.incoming.append(&mut near.outgoing);
        near.incoming.append(&mut far.outgoing);
    }
}

impl Datagrams for Tray {
    fn send(&mut self, _: Remote, batch: Batch) -> io::Result<()> {
        assert!(self.outgoing.len() < 100_000, "it sends without end");
        let done = thread_time() + self.time_per_send;
        while thread_time() < done {}
        self.outgoing.extend(batch.datagrams().map(<[u8]>::to_vec));
        Ok(())
    }

    fn receive(&mut self, mut deliver: impl FnMut(Remote, Batch)) {
        self.incoming.drain(..).for_each(|bytes| deliver(ADDRESS.into(), Batch { bytes: &bytes, stride: bytes.len() }));
    }

    fn heed_quiet(&mut self, is_heeded: bool) {
        self.heeds_quiet = is_heeded;
    }

    fn next_at(&self) -> Option<Instant> {
        None
    }
}
