//! What a hostile neighbour can do.

use arbitrary::Arbitrary;
use bytes::Bytes;
use scree_base::{NodeId, Signed};
use scree_mesh::account::{Custody, Ledger, LinkAccount, Tally};
use scree_mesh::wire::{Frame, Hop, Micros, Outcome, PacketId, Proof, Report};
use scree_mesh::{Connection, Input};

use super::stock::{BEYOND, CAST, HOSTILE, RELAY, STOCK, UPSTREAM};
use super::{Bench, Question};
use crate::cast::{PROOF, incarnation};
use crate::clock::Magnitude;

#[derive(Clone, Copy, Debug)]
pub struct Step<'a> {
    pub peer: NodeId,
    pub act: Act<'a>,
}

#[derive(Clone, Copy, Debug, Arbitrary)]
pub enum Act<'a> {
    Connect,
    Disconnect,
    Wait(Magnitude),
    /// The relay's process stands still, and its timers fire late.
    Pause(Magnitude),
    Ping,
    Offer {
        packet: u16,
        upstream_incarnation: bool,
        patience: Magnitude,
        tampered: bool,
    },
    /// The honest upstream node brings a packet that is to go to hostile downstream nodes.
    Entrust(u8),
    Flood(u8),
    /// About the latest packet that the relay signed for, or one before it.
    Report {
        age: u8,
        story: Story,
        hops: u8,
    },
    /// To the relay's oldest open question.
    Answer {
        kind: Answer,
        height: Option<Magnitude>,
    },
    Raw(&'a [u8]),
}

#[derive(Clone, Copy, Debug, Arbitrary)]
pub enum Answer {
    Pong,
    Received,
    Custody(Lie),
    /// None, so that the next answer comes out of turn.
    Skipped,
}

#[derive(Clone, Copy, Debug, Arbitrary)]
pub enum Story {
    Delivered {
        bytes: u16,
        is_forged: bool,
    },
    Timeout {
        custody: u8,
    },
    Stalled,
    /// Unsigned, in the name of one of the packets' goals.
    Record {
        goal: u8,
        links: u8,
    },
}

/// What is false in a custody statement.
#[derive(Clone, Copy, Debug, Arbitrary)]
pub enum Lie {
    None,
    NewIncarnation,
    Count(u8),
    HugeCount,
    Digest,
    Downstream,
    UpstreamIncarnation,
    Signature,
    /// There is none, for now.
    Withheld,
}

impl<'a> Arbitrary<'a> for Step<'a> {
    fn arbitrary(input: &mut arbitrary::Unstructured<'a>) -> arbitrary::Result<Step<'a>> {
        Ok(Step { peer: *input.choose(&HOSTILE)?, act: input.arbitrary()? })
    }
}

impl Step<'_> {
    /// A step that is repeated moves on through the stock with each `round`.
    pub fn take(self, bench: &mut Bench, round: usize) {
        let peer = self.peer;
        match self.act {
            Act::Connect => bench.connect(peer),
            Act::Disconnect => bench.disconnect(peer),
            Act::Wait(span) => bench.wait(span.into()),
            Act::Pause(span) => bench.pause(span.into()),
            Act::Ping => bench.send(peer, &Frame::Ping(round as u32)),
            Act::Offer { packet, upstream_incarnation, patience, tampered } => {
                let mut packet = STOCK.packets[(usize::from(packet) + round) % STOCK.packets.len()].clone();
                packet.body.truncate(packet.body.len() - usize::from(tampered));
                bench.send(
                    peer,
                    &Frame::Offer {
                        upstream_incarnation: incarnation(upstream_incarnation.into()),
                        patience: patience.into(),
                        packet,
                    },
                );
            }
            Act::Entrust(packet) => {
                if !bench.connections.contains_key(&bench.call(UPSTREAM)) {
                    bench.connect(UPSTREAM);
                }
                bench.offer(UPSTREAM, STOCK.entrusted[(usize::from(packet) + round) % STOCK.entrusted.len()].clone());
            }
            Act::Flood(flood) => {
                let packet = STOCK.floods[(usize::from(flood) + round) % STOCK.floods.len()].clone();
                bench.latest_flood = packet.header.unverified().id();
                bench.send(peer, &Frame::Flood(packet));
            }
            Act::Report { age, story, hops } => {
                // A siege takes turns with another step, which may bring a packet each time.
                let age = if age % 2 == 0 { usize::from(age / 2) } else { usize::from(age / 2) + round };
                let packet = bench.watch.taken(age).unwrap_or(bench.latest_flood);
                bench.send(peer, &story.frame(packet, hops));
            }
            Act::Answer { kind, height } => {
                for frame in kind.frames(bench, peer, height.map(Into::into)) {
                    bench.send(peer, &frame);
                }
            }
            Act::Raw(bytes) => {
                for from in [Connection::dialled(peer), bench.call(peer)] {
                    bench.input(Input::Frame(from, Bytes::copy_from_slice(bytes)));
                }
            }
        }
    }
}

impl Answer {
    fn frames(self, bench: &mut Bench, peer: NodeId, height: Option<Micros>) -> Vec<Frame> {
        match (self, bench.next_question(peer)) {
            (Answer::Skipped, _) => Vec::new(),
            (_, Some(Question::Ping(number))) => vec![Frame::Pong(number)],
            (Answer::Pong, _) | (_, None) => vec![Frame::Pong(0)],
            (Answer::Received, Some(Question::Offer(packet))) => vec![Frame::Received { packet }],
            (Answer::Custody(lie), Some(Question::Offer(packet))) => {
                let custody = lie.sign(peer, bench.true_custody(peer, packet));
                [Frame::Taken { packet, height }].into_iter().chain(custody.map(Frame::Custody)).collect()
            }
        }
    }
}

impl Story {
    pub fn frame(self, packet: PacketId, hops: u8) -> Frame {
        let custody =
            Signed::from_parts(Ledger::new(RELAY, incarnation(0)).take(RELAY, incarnation(0), packet), [0; 64]);
        let outcome = match self {
            Story::Delivered { bytes, is_forged } => {
                let proof = if is_forged { Proof::default() } else { PROOF };
                Outcome::Delivered { proof, ack: vec![0; usize::from(bytes % 1024)].into() }
            }
            Story::Timeout { custody: count } => {
                Outcome::Timeout { rtt: None, custody: vec![custody; usize::from(count % 4)] }
            }
            Story::Stalled => Outcome::Stalled { is_stuck: true },
            Story::Record { goal, links } => {
                let goal = [NodeId::RECEIVER, BEYOND[0], RELAY][usize::from(goal % 3)];
                let mut record = Ledger::new(goal, incarnation(0)).record(CAST.root);
                let link = LinkAccount { passed: Tally::EMPTY, custody, certificate: CAST.certificate(RELAY).clone() };
                record.links = vec![link; usize::from(links % 40)];
                Outcome::Record(Signed::from_parts(record, [0; 64]).into())
            }
        };
        let hop = Hop { downstream: RELAY, waited: Micros(0), took: Micros(0), is_superseded: false, mac: [0; 16] };
        Frame::Report { packet, report: Report { outcome, hops: vec![hop; hops.into()] } }
    }
}

impl Lie {
    fn sign(self, peer: NodeId, mut custody: Custody) -> Option<Signed<Custody>> {
        match self {
            Lie::None => {}
            Lie::NewIncarnation => custody.incarnation = incarnation(custody.serial as u8),
            Lie::Count(count) => custody.link.count = count.into(),
            Lie::HugeCount => custody.link = Tally { count: u64::MAX, digest: u128::MAX },
            Lie::Digest => custody.link.digest ^= 1,
            Lie::Downstream => custody.downstream = RELAY,
            Lie::UpstreamIncarnation => custody.upstream_incarnation = incarnation(0),
            Lie::Signature => return Some(Signed::from_parts(custody, [0; 64])),
            Lie::Withheld => return None,
        }
        Some(CAST.key(peer).sign(custody))
    }
}
