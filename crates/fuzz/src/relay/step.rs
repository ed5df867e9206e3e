//! What a hostile neighbour can do.

use arbitrary::Arbitrary;
use bytes::Bytes;
use scree_base::{NodeId, Signed};
use scree_mesh::account::{Custody, Tally};
use scree_mesh::limits::TRAIL_HOPS_MAX;
use scree_mesh::wire::{Frame, Level, Note, PacketId, Refusal};
use scree_mesh::{Connection, Input};

use super::Bench;
use super::stock::{CAST, HOSTILE, RELAY, STOCK};
use crate::cast::life;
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
        giver_life: bool,
        tampered: bool,
    },
    Flood {
        flood: u8,
        trail: u8,
    },
    /// About the latest packet that the relay signed for, or one before it.
    Note {
        age: u8,
        bytes: Magnitude,
    },
    /// To the relay's oldest open question.
    Answer {
        kind: Answer,
        backlog: Magnitude,
        room: Magnitude,
    },
    Raw(&'a [u8]),
}

#[derive(Clone, Copy, Debug, Arbitrary)]
pub enum Answer {
    Pong,
    Full,
    Duplicate,
    Custody(Lie),
}

/// What is false in a custody statement.
#[derive(Clone, Copy, Debug, Arbitrary)]
pub enum Lie {
    None,
    NewLife,
    Count(u8),
    HugeCount,
    Digest,
    Taker,
    GiverLife,
    Signature,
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
            Act::Ping => bench.send(peer, &Frame::Ping),
            Act::Offer { packet, giver_life, tampered } => {
                let mut packet = STOCK.packets[(usize::from(packet) + round) % STOCK.packets.len()].clone();
                packet.body.truncate(packet.body.len() - usize::from(tampered));
                bench.send(peer, &Frame::Offer { giver_life: life(giver_life.into()), packet });
            }
            Act::Flood { flood, trail } => {
                let packet = STOCK.floods[(usize::from(flood) + round) % STOCK.floods.len()].clone();
                let trail = vec![peer; usize::from(trail).min(TRAIL_HOPS_MAX + 1)];
                bench.send(peer, &Frame::Flood { trail, packet });
            }
            Act::Note { age, bytes } => {
                let packet = bench.watch.taken(usize::from(age) + round).unwrap_or(PacketId(0));
                let note = Note::Ack(vec![0; u32::from(bytes).min(20 << 10) as usize].into());
                bench.send(peer, &Frame::Note { packet, note });
            }
            Act::Answer { kind, backlog, room } => {
                let frame = kind.frame(bench, peer, Level { backlog: backlog.into(), room_bytes: room.into() });
                bench.send(peer, &frame);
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
    fn frame(self, bench: &mut Bench, peer: NodeId, level: Level) -> Frame {
        match (self, bench.next_question(peer)) {
            (Answer::Pong, _) | (_, None) => Frame::Pong { level },
            (Answer::Full, Some(packet)) => Frame::Refusal { packet, reason: Refusal::Full, level },
            (Answer::Duplicate, Some(packet)) => Frame::Refusal { packet, reason: Refusal::Duplicate, level },
            (Answer::Custody(lie), Some(packet)) => {
                Frame::Custody { custody: lie.sign(peer, bench.true_custody(peer, packet)), level }
            }
        }
    }
}

impl Lie {
    fn sign(self, peer: NodeId, mut custody: Custody) -> Signed<Custody> {
        match self {
            Lie::None => {}
            Lie::NewLife => custody.life = life(custody.serial as u8),
            Lie::Count(count) => custody.link.count = count.into(),
            Lie::HugeCount => custody.link = Tally { count: u64::MAX, digest: u128::MAX },
            Lie::Digest => custody.link.digest ^= 1,
            Lie::Taker => custody.taker = RELAY,
            Lie::GiverLife => custody.giver_life = life(0),
            Lie::Signature => return Signed::from_parts(custody, [0; 64]),
        }
        CAST.key(peer).sign(custody)
    }
}
