//! What a hostile neighbour can do.

use arbitrary::Arbitrary;
use bytes::Bytes;
use scree_base::{NodeId, Signed};
use scree_mesh::Input;
use scree_mesh::account::{Custody, Tally};
use scree_mesh::limits::TRAIL_HOPS_MAX;
use scree_mesh::wire::{Frame, Level, Note, PacketId, Refusal};

use super::Bench;
use super::stock::{CAST, HOSTILE, RELAY, STOCK};
use crate::cast::life;
use crate::clock::Magnitude;

#[derive(Clone, Copy, Debug)]
pub struct Step<'a> {
    peer: NodeId,
    act: Act<'a>,
}

#[derive(Clone, Copy, Debug, Arbitrary)]
enum Act<'a> {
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
enum Answer {
    Pong,
    Full,
    Duplicate,
    Custody(Lie),
}

#[derive(Clone, Copy, Debug, Arbitrary)]
enum Lie {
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
                bench.send(
                    peer,
                    &Frame::Flood { trail: vec![peer; usize::from(trail).min(TRAIL_HOPS_MAX + 1)], packet },
                );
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
            Act::Raw(bytes) => bench.input(Input::Frame(peer, Bytes::copy_from_slice(bytes))),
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use scree_mesh::limits::{BUFFER_BYTES_MAX, FLAT_VISITS_MAX, HOLD_TIME_MAX};
    use scree_mesh::wire::Course;

    use super::super::stock::{GIVER, TAKER};
    use super::*;
    use crate::cast::shaped;

    /// Or the bound on memory would go untested.
    #[test]
    fn the_stock_can_all_but_fill_the_buffer() {
        let (mut bench, offer) = (Bench::new(), Act::Offer { packet: 256, giver_life: false, tampered: false });
        let heap = allocation_counter::measure(|| {
            for peer in HOSTILE {
                bench.connect(peer);
                (0..256).for_each(|round| Step { peer, act: offer }.take(&mut bench, round));
            }
        });
        assert!(heap.bytes_max as usize > BUFFER_BYTES_MAX / 8 * 7, "{heap:?}");
        bench.finish();
    }

    /// Or the cap on control traffic would go untested.
    #[test]
    fn notes_can_exceed_the_cap_on_control_traffic() {
        let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
        for act in
            [Act::Offer { packet: 0, giver_life: false, tampered: false }, Act::Note { age: 0, bytes: Magnitude(110) }]
        {
            (0..256).for_each(|round| Step { peer, act }.take(&mut bench, round));
        }
        bench.finish();
    }

    /// The giver cuts off a neighbour that sends it more than 4,096 frames in 192 KiB.
    #[test]
    fn tiny_notes_cannot_make_the_relay_hail_its_giver() {
        let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
        bench.offer_honestly(&STOCK.probe);
        for bytes in 0..100 {
            bench.connect(peer);
            let note = Note::Ack(vec![0; bytes].into());
            bench.send(peer, &Frame::Note { packet: STOCK.probe.header.unverified().id(), note });
            bench.pause(Duration::from_secs(1));
        }
        let notes = bench.to_honest.iter().filter(|(_, frame)| matches!(frame, Frame::Note { .. }));
        assert!(notes.map(|(_, frame)| frame.encode().head.len()).min().unwrap() * 4096 > 192 << 10);
    }

    /// Reports of honest relays would otherwise find the link's cap on control traffic used up.
    #[test]
    fn budgets_that_were_saved_up_cannot_crowd_out_a_fresh_note() {
        let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
        let course = |to| shaped(NodeId::RECEIVER, [(GIVER, RELAY), (RELAY, to)]);
        let packet = |serial, to| CAST.packet((NodeId::SENDER, life(0)), serial, course(to), Bytes::new());
        let note = |packet| Frame::Note { packet, note: Note::Ack(vec![0; 1000].into()) };
        for serial in 0..256 {
            bench.offer_honestly(&packet(serial, peer));
            let act = Act::Answer { kind: Answer::Custody(Lie::None), backlog: Magnitude(0), room: Magnitude(u8::MAX) };
            (0..2).for_each(|_| Step { peer, act }.take(&mut bench, 0));
        }
        bench.pause(Duration::from_secs(1));
        bench.connect(TAKER);
        bench.offer_honestly(&packet(256, TAKER));
        (0..256 * 16).for_each(|turn| bench.send(peer, &note(bench.watch.taken(1 + turn % 256).unwrap())));
        bench.to_honest.clear();
        bench.send(TAKER, &note(bench.watch.taken(0).unwrap()));
        assert!(matches!(bench.to_honest[..], [(GIVER, Frame::Note { .. })]));
    }

    /// A ping is nine bytes, so a thin line would bring enough of them to keep a node busy.
    #[test]
    fn a_neighbour_that_pings_without_waiting_is_cut_off() {
        let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
        let mut is_connected_after = |pings| {
            (0..pings).for_each(|_| bench.send(peer, &Frame::Ping));
            bench.connections.contains_key(&peer)
        };
        assert_eq!([is_connected_after(1500), is_connected_after(1500)], [true, false]);
    }

    /// Hostile givers ignore a pause, so with packets and requests that they have held back the buffer is never empty.
    #[test]
    fn requests_for_a_record_cannot_keep_the_relay_shut() {
        let (mut bench, [giver, taker, ..]) = (Bench::new(), HOSTILE);
        let mut serials = 0..;
        let mut offer = |bench: &mut Bench, course| {
            let packet = CAST.packet((NodeId::SENDER, life(0)), serials.next().unwrap(), course, Bytes::new());
            bench.connect(giver);
            bench.send(giver, &Frame::Offer { giver_life: life(0), packet });
        };
        bench.connect(GIVER);
        for _ in 0..200 {
            offer(&mut bench, shaped(NodeId::RECEIVER, [(giver, RELAY), (RELAY, taker)]));
            offer(&mut bench, shaped(RELAY, [(giver, RELAY)]));
            bench.send(GIVER, &Frame::Ping);
            bench.wait(Duration::from_millis(50));
        }
        let is_shut = |sent: &&_| matches!(sent, (GIVER, Frame::Pong { level: Level { room_bytes: 0, .. } }));
        let shut = bench.to_honest.iter().filter(is_shut).count();
        assert!((1..=20).contains(&shut), "it had no room for an honest giver {shut} times in 200");
    }

    #[test]
    fn a_packet_for_flat_ground_cannot_be_replayed_for_ever() {
        let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
        let flat =
            |serial| CAST.packet((NodeId::SENDER, life(0)), serial, Course::Flat { barred: Vec::new() }, Bytes::new());
        for packet in [flat(0), flat(1)].into_iter().cycle().take(100) {
            bench.connect(peer);
            bench.send(peer, &Frame::Offer { giver_life: life(0), packet });
            bench.wait(HOLD_TIME_MAX);
        }
        assert_eq!((0..).map_while(|age| bench.watch.taken(age)).count(), 2 * usize::from(FLAT_VISITS_MAX));
    }

    #[test]
    fn floods_of_many_past_lives_are_passed_on_only_once() {
        let (mut bench, peer) = (Bench::new(), HOSTILE[0]);
        bench.connect(TAKER);
        let mut replay_all = || {
            for round in 0..STOCK.floods.len() {
                bench.pause(Duration::from_millis(50));
                Step { peer, act: Act::Flood { flood: 0, trail: 0 } }.take(&mut bench, round);
            }
            bench.to_honest.drain(..).filter(|(_, frame)| matches!(frame, Frame::Flood { .. })).count()
        };
        assert!(replay_all() > 0);
        assert_eq!(replay_all(), 0);
    }
}
