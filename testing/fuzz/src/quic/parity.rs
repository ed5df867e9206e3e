//! The mender, between an honest neighbour on a lossy link and others that send what they like.

use arbitrary::Arbitrary;
use scree_net::Batch;
use scree_net::quic::{Arrival, Cut, GROUP_BYTES_MAX, HEADER_BYTES, Mender, Protector, Source};

use super::address;
use crate::script::steps;

/// With the tables of Reed-Solomon, which a process makes once.
pub const HEAP_BYTES_MAX: usize = super::HEAP_BYTES_MAX + (9 << 20);
const HONEST_PORT: u16 = 0;
/// Few enough that no table of open groups is full of senders with one group each.
const HOSTILE_PORTS: u8 = 4;

#[derive(Arbitrary)]
struct Round {
    bytes: u16,
    /// Up to two.
    checks: u8,
    /// Places among the honest datagrams, of which as many count as there are checks.
    lost: [u8; 2],
    /// Arrives after each datagram of the honest packet, while it lasts.
    junk: Vec<Junk>,
}

#[derive(Arbitrary)]
struct Junk {
    port: u8,
    is_known: bool,
    /// Each is filled up to `stride`, so that short inputs can pass for whole datagrams.
    starts: Vec<[u8; HEADER_BYTES + 1]>,
    stride: u16,
}

#[derive(Default)]
struct Receiver {
    mender: Mender,
    arrivals: Vec<Arrival>,
    /// By port: received, and not yet turned into packets.
    credit_bytes: [usize; 1 + HOSTILE_PORTS as usize],
}

/// An honest packet survives the losses that its checks cover, and nobody gets more bytes out than they sent in.
pub fn datagrams(input: &[u8]) {
    let (mut protector, mut receiver) = (Protector::default(), Receiver::default());
    for Round { bytes, checks, lost, junk } in steps(input) {
        let packet: Vec<u8> = (0..=usize::from(bytes) % GROUP_BYTES_MAX).map(|at| (at ^ (at / 251)) as u8).collect();
        let checks = usize::from(checks % 3);
        let group = protector.protect(&mut packet.clone(), Cut { checks, ..Cut::default() });
        let mut junk = junk.iter();
        for (place, datagram) in (0..).zip(group.datagrams()) {
            if !lost[..checks].contains(&place) {
                receiver.take(HONEST_PORT, Batch { bytes: datagram, stride: group.stride }, true);
            }
            junk.next().into_iter().for_each(|junk| receiver.take_junk(junk));
        }
        assert!(receiver.arrivals.drain(..).map(|arrival| arrival.packet).eq([packet]));
    }
}

impl Receiver {
    fn take_junk(&mut self, junk: &Junk) {
        let stride = usize::from(junk.stride % 1500);
        let datagram =
            |start: &[u8; HEADER_BYTES + 1]| (0..stride).map(|at| start[at.min(HEADER_BYTES)]).collect::<Vec<_>>();
        let bytes: Vec<u8> = junk.starts.iter().take(40).flat_map(datagram).collect();
        self.take(1 + u16::from(junk.port % HOSTILE_PORTS), Batch { bytes: &bytes, stride }, junk.is_known);
    }

    /// Keeps only the honest neighbour's packets.
    fn take(&mut self, port: u16, batch: Batch, is_known: bool) {
        let mut arrivals = Vec::new();
        self.mender.take(address(port), batch, if is_known { Source::Paying } else { Source::Stranger }, |arrival| {
            arrivals.push(arrival)
        });
        assert!(arrivals.iter().all(|arrival| !arrival.packet.is_empty()));
        let bytes_out = arrivals.iter().map(|arrival| arrival.packet.len()).sum();
        let credit_bytes = &mut self.credit_bytes[usize::from(port)];
        *credit_bytes = (*credit_bytes + batch.bytes.len()).checked_sub(bytes_out).expect("more came out");
        self.arrivals.extend(arrivals.into_iter().filter(|_| port == HONEST_PORT));
    }
}
