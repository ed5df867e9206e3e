//! A relay's QUIC socket, under calls from a corrupt neighbour and from strangers.
//!
//! Anybody can derive the keys of a call's first packet. So the input alters a real one, which is then sealed again.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Instant;

use arbitrary::Arbitrary;
use rustls::Side;
use rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::quic::{DirectionalKeys, Version};
use scree_base::NodeId;
use scree_net::quic::{Cut, HEADER_BYTES, Protector, Quic};
use scree_net::{Batch, Datagrams, Identity, Peers, Remote};

use super::address;
use crate::decoders::{CAST, CORRUPT, HONEST};
use crate::script::steps;

/// In the header of a first packet as this version writes it: the connection id, and the one byte of its number.
const ID: Range<usize> = 6..26;
const NUMBER: usize = 38;
/// The part of its body from which the mask of the header is derived.
const SAMPLE: Range<usize> = 3..19;
const TAG_BYTES: usize = 16;
/// The id holds the caller's name, two halves of a pass, a cookie and a nonce.
const NAME: Range<usize> = 6..10;
const HALVES: [Range<usize>; 2] = [10..13, 13..16];
/// Each is opened twice, once from its parity. That stays below the burst of first packets that a node opens, beyond
/// which an honest call is dropped too.
const CALLS_MAX: usize = 60;

/// The corrupt neighbour's first packet, in the clear.
static GENUINE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut caller = End::new(CORRUPT);
    caller.quic.dial(&mut caller.peers, Instant::now(), HONEST);
    open(caller.sent().pop().expect("it has dialled").split_off(HEADER_BYTES))
});

#[derive(Arbitrary)]
struct Call {
    /// Bits to flip, by place. The header and the greeting lie within the first 512 bytes.
    flips: Vec<(u16, u8)>,
    port: u8,
}

/// Only a call with the link's pass is answered, none connects, and the sender's own call still gets in afterwards.
pub fn first_packets(input: &[u8]) {
    let (mut relay, mut protector) = (End::new(HONEST), Protector::default());
    let mut has_shown_pass = false;
    for Call { flips, port } in steps(input).take(CALLS_MAX) {
        let mut packet = GENUINE.clone();
        flips.iter().for_each(|&(place, bits)| packet[usize::from(place % 512)] ^= bits);
        let agrees = |range: Range<usize>| packet[range.clone()] == GENUINE[range];
        has_shown_pass |= agrees(NAME) && HALVES.into_iter().any(agrees);
        let group = protector.protect(&mut seal(packet), Cut::default());
        relay.receive(address(100 + u16::from(port)), group.datagrams().map(<[u8]>::to_vec).collect());
        assert!(relay.peers.poll_input().is_none());
        assert!(relay.sent().is_empty() || has_shown_pass, "a stranger was answered");
    }
    assert_sender_gets_in(relay);
}

fn assert_sender_gets_in(mut relay: End) {
    let mut sender = End::new(NodeId::SENDER);
    sender.quic.dial(&mut sender.peers, Instant::now(), HONEST);
    for _ in 0..3 {
        relay.receive(address(1), sender.sent());
        sender.receive(address(1), relay.sent());
    }
    assert!(relay.peers.is_connected(NodeId::SENDER) && !relay.peers.is_connected(CORRUPT));
}

fn open(mut packet: Vec<u8>) -> Vec<u8> {
    let keys = keys(&packet);
    let (header, body) = packet.split_at_mut(NUMBER + 1);
    let (first, rest) = header.split_first_mut().expect("it has a header");
    keys.header.decrypt_in_place(&body[SAMPLE], first, &mut rest[NUMBER - 1..]).expect("the sample fits");
    keys.packet.decrypt_in_place(0, header, body).expect("the header is laid out as expected");
    packet.truncate(packet.len() - TAG_BYTES);
    packet
}

fn seal(mut packet: Vec<u8>) -> Vec<u8> {
    let keys = keys(&packet);
    let (header, body) = packet.split_at_mut(NUMBER + 1);
    let tag = keys.packet.encrypt_in_place(header[NUMBER].into(), header, body).expect("it is short");
    let (first, rest) = header.split_first_mut().expect("it has a header");
    keys.header.encrypt_in_place(&body[SAMPLE], first, &mut rest[NUMBER - 1..]).expect("the sample fits");
    [&packet, tag.as_ref()].concat()
}

fn keys(packet: &[u8]) -> DirectionalKeys {
    let suite = TLS13_AES_128_GCM_SHA256.tls13().and_then(|suite| suite.quic_suite()).expect("QUIC starts with it");
    suite.keys(&packet[ID], Side::Client, Version::V1).local
}

struct End {
    quic: Quic<Tray>,
    peers: Peers,
    tray: Tray,
}

type Incoming = (SocketAddr, Vec<u8>);

/// Stands in for a UDP socket.
#[derive(Clone, Default)]
struct Tray {
    incoming: Arc<Mutex<Vec<Incoming>>>,
    outgoing: Arc<Mutex<Vec<Vec<u8>>>>,
}

impl End {
    fn new(node: NodeId) -> End {
        let (charter, key, tray) = (CAST.charter(node).clone(), CAST.key(node).clone(), Tray::default());
        End {
            quic: Quic::new(tray.clone(), Identity { charter, key, addresses: [(HONEST, address(1))].into() }),
            peers: Peers::new(node),
            tray,
        }
    }

    fn receive(&mut self, from: SocketAddr, datagrams: Vec<Vec<u8>>) {
        self.tray.incoming.lock().expect("one thread has it").extend(datagrams.into_iter().map(|bytes| (from, bytes)));
        self.quic.receive(&mut self.peers, Instant::now());
    }

    fn sent(&mut self) -> Vec<Vec<u8>> {
        self.quic.flush(&mut self.peers);
        std::mem::take(&mut self.tray.outgoing.lock().expect("one thread has it"))
    }
}

impl Datagrams for Tray {
    fn send(&mut self, _: Remote, batch: Batch) -> io::Result<()> {
        self.outgoing.lock().expect("one thread has it").extend(batch.datagrams().map(<[u8]>::to_vec));
        Ok(())
    }

    fn receive(&mut self, mut deliver: impl FnMut(Remote, Batch)) {
        for (from, bytes) in self.incoming.lock().expect("one thread has it").drain(..) {
            deliver(from.into(), Batch { bytes: &bytes, stride: bytes.len() });
        }
    }

    fn next_at(&self) -> Option<Instant> {
        None
    }
}
