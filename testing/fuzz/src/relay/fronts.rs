//! The fronts and rests of frames, from the bytes of a QUIC stream to the relay.

use std::collections::{BTreeMap, BTreeSet};

use arbitrary::Arbitrary;
use scree_base::{NodeId, encode};
use scree_mesh::wire::{Frame, Micros, PacketId};
use scree_mesh::{FRAME_BYTES_MAX, Input, Machine, Side};
use scree_net::Deframer;
use scree_net::quic::{FRONT, Joiner, REST};

use super::Bench;
use super::step::Step;
use super::stock::{HOSTILE, RELAY, STOCK};
use crate::cast::{incarnation, on_the_wire};
use crate::script::steps;

#[derive(Arbitrary)]
enum Act<'a> {
    /// Of an offer from the stock, cut after a share of its bytes, and perhaps with some bits flipped.
    Front {
        packet: u16,
        share: u8,
        flip: Option<(u16, u8)>,
    },
    Rest {
        packet: u16,
        share: u8,
        patch: &'a [u8],
    },
    Raw(&'a [u8]),
    Other(Step<'a>),
}

/// A front goes on only under a true header, once, and along its graph. It causes nothing else, and spoils nothing.
pub fn run(input: &[u8]) {
    play(input);
}

/// Returns how many fronts have gone on.
fn play(input: &[u8]) -> usize {
    let (mut bench, mut readers, mut foreseen) = (Bench::new(), BTreeMap::new(), BTreeSet::<PacketId>::new());
    for (peer, act) in steps::<(u8, Act)>(input) {
        let peer: NodeId = HOSTILE[usize::from(peer) % HOSTILE.len()];
        let bytes = match act {
            Act::Front { packet, share, flip } => {
                let mut front = cut_offer(packet, share).0;
                if let Some((place, bits)) = flip {
                    front.get_mut(usize::from(place) % 1024).into_iter().for_each(|byte| *byte ^= bits);
                }
                record(FRONT, &[&front])
            }
            Act::Rest { packet, share, patch } => {
                record(REST, &[&(patch.len() as u16).to_le_bytes(), patch, &cut_offer(packet, share).1])
            }
            Act::Raw(bytes) => bytes.to_vec(),
            Act::Other(step) => {
                step.take(&mut bench, 0);
                continue;
            }
        };
        let (call, mut frames) = (bench.call(peer), Vec::new());
        let (deframer, joiner): &mut (Deframer, Joiner) = readers.entry(peer).or_default();
        let outcome = deframer
            .feed_records(&bytes, REST, &mut |kind, record| joiner.take(kind, record).map(|it| frames.extend(it)));
        let front = joiner.poll_front();
        for frame in frames {
            assert!(frame.len() <= FRAME_BYTES_MAX);
            bench.input(Input::Frame(call, frame));
        }
        if let Some(front) = front
            && let Some(foresight) = bench.relay.foresee(bench.clock.now, call, front.clone())
        {
            let Ok(Frame::Offer { packet, .. }) = Frame::decode(front) else { panic!("junk has gone ahead") };
            let header = packet.header.unverified();
            assert!(STOCK.packets.iter().any(|it| encode(&it.header) == encode(&packet.header)));
            assert!(header.forwarding_graph().is_some_and(|it| it.next_hop(RELAY, foresight.to.peer).is_some()));
            assert!(foresight.to.side == Side::Dialled && foreseen.insert(header.id()));
        }
        assert!(bench.relay.poll_output(bench.clock.now).is_none());
        if outcome.is_err() {
            readers.remove(&peer);
        }
    }
    bench.finish();
    foreseen.len()
}

/// One of the stock's long packets, as a front and its rest.
pub fn seeds() -> Vec<Vec<u8>> {
    let kind = |index: u32| (index * (u32::MAX / 4) + 100).to_le_bytes();
    let (packet, share) = (258u16.to_le_bytes(), [64]);
    let front = [&[0][..], &kind(0), &packet, &share, &[0]].concat();
    vec![[&front[..], &front, &[0], &kind(1), &packet, &share, &[0]].concat()]
}

fn cut_offer(packet: u16, share: u8) -> (Vec<u8>, Vec<u8>) {
    let packet = STOCK.packets[usize::from(packet) % STOCK.packets.len()].clone();
    let offer =
        on_the_wire(&Frame::Offer { upstream_incarnation: incarnation(0), patience: Micros(0), packet }.encode());
    let (front, rest) = offer.split_at(offer.len() * usize::from(share) / 256);
    (front.to_vec(), rest.to_vec())
}

fn record(kind: u8, parts: &[&[u8]]) -> Vec<u8> {
    let bytes = parts.concat();
    [&(bytes.len() as u32).to_le_bytes()[..3], &[kind], &bytes].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_seed_gets_a_front_passed_on_and_no_change_of_it_finds_a_bug() {
        let seed = seeds().remove(0);
        assert_eq!(play(&seed), 1);
        for bit in 0..8 * seed.len() {
            let mut input = seed.clone();
            input[bit / 8] ^= 1 << (bit % 8);
            run(&[input, seed.clone()].concat());
        }
    }
}
