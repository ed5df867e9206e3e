//! What a hostile neighbour can do with the scheduled mode's frames. It has any beacon, packet or delivery that an
//! endpoint could have signed.

use std::collections::BTreeMap;
use std::time::Duration;

use arbitrary::Arbitrary;
use bytes::Bytes;
use scree_base::{Instant, NodeId, Signed};
use scree_mesh::limits::DELIVERY_BYTES_MAX;
use scree_mesh::wire::{Answer, Beacon, Course, Delivery, Frame, Mode, Packet, PacketId, ReportKey, Stop, Timetable};

use super::Bench;
use super::step::Step;
use super::stock::{BEYOND, CAST, DOWNSTREAM, HOSTILE, RELAY, UPSTREAM};
use crate::cast::incarnation;
use crate::clock::Magnitude;

const TIMETABLE_MAX: Duration = Duration::from_millis(u16::MAX as u64);
const BODY_BYTES_MAX: u32 = 33 << 10;
/// Of the origin's newest incarnation, which no step can outbid.
pub const LAST_EPOCH: u8 = 4;

#[derive(Clone, Copy, Debug, Arbitrary)]
pub enum TimedStep<'a> {
    Other(Step<'a>),
    Beacon {
        peer: u8,
        of_receiver: bool,
        epoch: u8,
        age: Magnitude,
        is_exclusive: bool,
        is_forged: bool,
    },
    /// The upstream node may be the honest one too.
    Offer {
        upstream: u8,
        downstream: u8,
        trip: Trip,
    },
    /// The following are about the latest packet with a timetable, or one before it.
    Replay {
        age: u8,
    },
    Timeout {
        age: u8,
        macs: u8,
    },
    Deliver {
        age: u8,
        bytes: u16,
        is_forged: bool,
    },
    Confirm {
        age: u8,
        peer: u8,
        is_answer: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, Arbitrary)]
pub struct Trip {
    pub of_receiver: bool,
    pub epoch: u8,
    pub class: u8,
    /// How long ago it was sent.
    pub age: Magnitude,
    /// For each crossing.
    pub allowance_ms: u16,
    pub bytes: Magnitude,
}

/// The packets with a timetable that the relay has been offered.
#[derive(Default)]
pub struct Trips {
    packets: BTreeMap<PacketId, Packet>,
    /// Oldest first.
    ids: Vec<PacketId>,
}

impl TimedStep<'_> {
    pub fn take(self, bench: &mut Bench) {
        let hostile = |index: u8| HOSTILE[usize::from(index) % HOSTILE.len()];
        match self {
            TimedStep::Other(step) => step.take(bench, 0),
            TimedStep::Beacon { peer, of_receiver, epoch, age, is_exclusive, is_forged } => {
                let mode = if is_exclusive { Mode::Exclusive } else { Mode::Open };
                let beacon = Beacon { mode, ..bench.beacon(of_receiver, epoch % LAST_EPOCH, age) };
                let signer = if is_forged { hostile(0) } else { beacon.origin };
                bench.send(hostile(peer), &Frame::Beacon(CAST.key(signer).sign(beacon)));
            }
            TimedStep::Offer { upstream, downstream, trip } => {
                let upstreams = [HOSTILE[0], HOSTILE[1], HOSTILE[2], UPSTREAM];
                let downstreams = [HOSTILE[0], HOSTILE[1], HOSTILE[2], DOWNSTREAM, NodeId::relay(99)];
                let [upstream, downstream] =
                    [upstreams[usize::from(upstream) % 4], downstreams[usize::from(downstream) % 5]];
                if upstream != downstream {
                    bench.offer_timed([upstream, downstream], Trip { epoch: trip.epoch % LAST_EPOCH, ..trip });
                }
            }
            TimedStep::Replay { age } => {
                let Some((id, [upstream, _])) = bench.trips.recent(age) else { return };
                bench.offer(upstream, bench.trips.packets[&id].clone());
            }
            TimedStep::Timeout { age, macs } => {
                bench.answer_as_hostile(age, |_, _| Answer::Timeout(vec![[0; 16]; usize::from(macs % 6)]));
            }
            TimedStep::Deliver { age, bytes, is_forged } => bench.answer_as_hostile(age, |packet, far_end| {
                let delivery = Delivery { packet, sealed: vec![0; usize::from(bytes % 1024)].into() };
                Answer::Delivered(CAST.key(if is_forged { hostile(0) } else { far_end }).sign(delivery))
            }),
            TimedStep::Confirm { age, peer, is_answer } => {
                let Some((packet, _)) = bench.trips.recent(age) else { return };
                let peer = hostile(peer);
                let from = if is_answer { bench.call(peer) } else { scree_mesh::Connection::dialled(peer) };
                bench.send_on(from, &Frame::Received { packet });
            }
        }
    }
}

impl Trips {
    pub fn contains(&self, packet: &PacketId) -> bool {
        self.packets.contains_key(packet)
    }

    /// With its upstream node and its downstream node.
    fn recent(&self, age: u8) -> Option<(PacketId, [NodeId; 2])> {
        let id = *self.ids.iter().nth_back(usize::from(age) % self.ids.len().max(1))?;
        let stops = &self.packets[&id].header.unverified().timetable()?.stops;
        Some((id, [stops[1].node, stops[3].node]))
    }

    /// An honest neighbour would cut the relay off for anything else.
    pub fn check_for_honest(&self, frame: &Frame) {
        match frame {
            Frame::Beacon(beacon) => assert!(is_signed_by(beacon, beacon.unverified().origin)),
            Frame::Answer { answer: Answer::Timeout(chain), .. } => assert!((1..=4).contains(&chain.len())),
            Frame::Answer { packet, answer: Answer::Delivered(delivery) } => {
                let (claim, origin) = (delivery.unverified(), self.packets[packet].header.unverified().origin);
                assert!(claim.packet == *packet && claim.sealed.len() <= DELIVERY_BYTES_MAX);
                assert!(is_signed_by(delivery, origin.far_end().expect("it is an endpoint")));
            }
            _ => {}
        }
    }
}

impl Bench {
    /// Each epoch is an incarnation of its own, whose clock started an hour before that of the next.
    pub fn beacon(&self, of_receiver: bool, epoch: u8, age: Magnitude) -> Beacon {
        let started = Duration::from_secs(3600) * u32::from(LAST_EPOCH + 1 - epoch);
        let time_us = (self.clock.now + started - (Instant::START + age.into())).as_micros() as u64;
        let origin = NodeId::from_index(of_receiver.into());
        Beacon { origin, epoch: epoch.into(), incarnation: incarnation(epoch), time_us, mode: Mode::Open }
    }

    pub fn offer_timed(&mut self, [upstream, downstream]: [NodeId; 2], trip: Trip) -> PacketId {
        let packet = self.timed_packet([upstream, downstream], trip);
        self.offer(upstream, packet.clone());
        packet.header.unverified().id()
    }

    /// Its path has one relay before this one, and three after it.
    pub fn timed_packet(&mut self, [upstream, downstream]: [NodeId; 2], trip: Trip) -> Packet {
        let Beacon { origin, incarnation: origin_incarnation, time_us, .. } =
            self.beacon(trip.of_receiver, trip.epoch, trip.age);
        let far_end = origin.far_end().expect("it is an endpoint");
        let nodes = [origin, upstream, RELAY, downstream, BEYOND[0], BEYOND[1], far_end];
        let allowance_ms = trip.allowance_ms % 5000;
        let stop = |(leg, node)| Stop { node, forward_ms: leg * allowance_ms, back_ms: (12 - leg) * allowance_ms };
        let timetable = Timetable { class: trip.class, sent_us: time_us, stops: (0..).zip(nodes).map(stop).collect() };
        let body = Bytes::from(vec![0; u32::from(trip.bytes).min(BODY_BYTES_MAX) as usize]);
        let packet =
            CAST.packet((origin, origin_incarnation), self.trips.ids.len() as u64, Course::Timed(timetable), body);
        let id = packet.header.unverified().id();
        self.trips.ids.push(id);
        self.trips.packets.insert(id, packet.clone());
        packet
    }

    /// The newest incarnation speaks, and its packet goes from the honest upstream node to the honest downstream node,
    /// which never answers.
    pub fn check_timed_trip(&mut self) {
        [UPSTREAM, DOWNSTREAM].into_iter().for_each(|peer| self.connect(peer));
        let beacon = self.beacon(false, LAST_EPOCH, Magnitude(0));
        self.send(UPSTREAM, &Frame::Beacon(CAST.key(beacon.origin).sign(beacon)));
        let id =
            self.offer_timed([UPSTREAM, DOWNSTREAM], Trip { epoch: LAST_EPOCH, allowance_ms: 20, ..Trip::default() });
        self.confirm_as_honest();
        let is_offer =
            |frame: &Frame| matches!(frame, Frame::Offer { packet, .. } if packet.header.unverified().id() == id);
        assert!(
            self.to_honest.iter().any(|(_, frame)| is_offer(frame)),
            "hostile neighbours have starved an honest link"
        );

        self.wait(Duration::from_millis(10 * 20 + 1));
        self.confirm_as_honest();
        let key = ReportKey::new(CAST.key(RELAY), &CAST.key(beacon.origin).public());
        let is_timeout = |(to, frame): &(NodeId, Frame)| match frame {
            Frame::Answer { packet, answer: Answer::Timeout(chain) } => {
                (*to, *packet) == (UPSTREAM, id) && key.unwrap(id, &mut chain.clone())
            }
            _ => false,
        };
        assert!(
            self.to_honest.iter().any(is_timeout),
            "the relay leaves the blame with its honest upstream node's link"
        );
        self.wait(TIMETABLE_MAX);
        self.to_honest.clear();
    }

    /// All that the relay has sent them on their present connections, and all that it sends on that.
    pub fn confirm_as_honest(&mut self) {
        while let Some((to, packet)) = self.unconfirmed.pop_front() {
            self.send_on(to, &Frame::Received { packet });
        }
    }

    fn answer_as_hostile(&mut self, age: u8, answer: impl FnOnce(PacketId, NodeId) -> Answer) {
        let Some((packet, [_, downstream])) = self.trips.recent(age) else { return };
        let far_end = self.trips.packets[&packet].header.unverified().origin.far_end().expect("it is an endpoint");
        let peer = if HOSTILE.contains(&downstream) { downstream } else { HOSTILE[0] };
        self.send(peer, &Frame::Answer { packet, answer: answer(packet, far_end) });
    }
}

pub fn is_signed_by<T: scree_base::Signable + Clone>(signed: &Signed<T>, node: NodeId) -> bool {
    signed.clone().verify(&CAST.key(node).public().signing).is_ok()
}
