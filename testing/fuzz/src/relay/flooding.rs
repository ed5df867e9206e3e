//! What a hostile neighbour can do with flooding's frames. It has any beacon, chunk or cumulative ACK that an endpoint
//! could have signed, and can call in an honest neighbour's name.

use std::collections::VecDeque;
use std::time::Duration;

use arbitrary::Arbitrary;
use bytes::Bytes;
use scree_base::NodeId;
use scree_mesh::flood::tuning::{CHUNK_DATA_BYTES_MAX, IDLE_ASK_INTERVAL, ROUND_BYTES_MAX, TICK};
use scree_mesh::limits::DELIVERY_BYTES_MAX;
use scree_mesh::wire::{Beacon, Chunk, ChunkHeader, CumulativeAck, Extent, Frame, Mode, RoundId, Share};
use scree_mesh::{Connection, Input};

use super::Bench;
use super::stock::{CAST, DOWNSTREAM, HOSTILE, UPSTREAM};
use super::timed::{LAST_EPOCH, TimedStep, is_signed_by};
use crate::clock::Magnitude;
use crate::script::steps;

/// A round of each origin, and the other layers.
pub const HEAP_BYTES_MAX: usize = 2 * ROUND_BYTES_MAX + super::HEAP_BYTES_MAX;

#[derive(Clone, Copy, Debug, Arbitrary)]
pub(super) enum FloodingStep<'a> {
    Other(TimedStep<'a>),
    /// The following are about the round that the last of these for their origin has named.
    Beacon {
        peer: u8,
        of_receiver: bool,
        epoch: u8,
        round: u8,
    },
    /// So many, from a little before or beyond what the relay has.
    Chunks {
        peer: u8,
        of_receiver: bool,
        skew: u8,
        count: u8,
        bytes: Magnitude,
        spoilt: u8,
    },
    /// And a note like it.
    CumulativeAck {
        peer: u8,
        of_receiver: bool,
        number: Magnitude,
        bytes: u16,
        is_forged: bool,
    },
    Has {
        peer: u8,
        of_receiver: bool,
        serial: Magnitude,
        has: Option<[Magnitude; 2]>,
        is_endless: bool,
    },
    Wait(u8),
}

pub fn run(input: &[u8]) {
    let mut bench = Bench::new();
    [UPSTREAM, DOWNSTREAM].into_iter().for_each(|peer| bench.connect(peer));
    let mut rounds = [false, true].map(|of_receiver| bench.name_round(UPSTREAM, of_receiver, 0, 0));
    for step in steps::<FloodingStep>(input) {
        step.take(&mut bench, &mut rounds);
        bench.confirm_as_honest();
    }
    bench.check_round(|bench| bench.name_round(UPSTREAM, false, LAST_EPOCH, 0));
    bench.finish();
}

/// Inputs of no meaning, which already reach every step.
pub fn seeds() -> Vec<Vec<u8>> {
    let noise = |seed: u8| (0..12).flat_map(|part| *blake3::hash(&[seed, part]).as_bytes()).collect();
    (0..100).map(noise).collect()
}

/// An honest neighbour would cut the relay off for anything else.
pub fn check_for_honest(frame: &Frame) {
    match frame {
        Frame::Share { round, share: Share::Chunk(Chunk { header, .. }), .. } => {
            assert!(header.unverified().round == *round && is_signed_by(header, round.origin));
        }
        Frame::Share { round, share: Share::CumulativeAck(cumulative_ack), .. } => {
            assert!(
                cumulative_ack.unverified().round == *round
                    && cumulative_ack.unverified().sealed.len() <= DELIVERY_BYTES_MAX
            );
            assert!(is_signed_by(cumulative_ack, round.origin.far_end().expect("it is an endpoint")));
        }
        Frame::Share { round, share: Share::Note(note), .. } => {
            assert!(note.unverified().round == *round && note.unverified().sealed.len() <= DELIVERY_BYTES_MAX);
            assert!(is_signed_by(note, round.origin));
        }
        Frame::Part(part) => assert!(is_signed_by(part, part.unverified().round.origin)),
        _ => {}
    }
}

pub(super) fn caller(index: u8) -> NodeId {
    [HOSTILE[0], HOSTILE[1], HOSTILE[2], DOWNSTREAM][usize::from(index) % 4]
}

impl FloodingStep<'_> {
    pub(super) fn take(self, bench: &mut Bench, rounds: &mut [RoundId; 2]) {
        match self {
            FloodingStep::Other(step) => step.take(bench),
            FloodingStep::Beacon { peer, of_receiver, epoch, round } => {
                rounds[usize::from(of_receiver)] =
                    bench.name_round(caller(peer), of_receiver, epoch % LAST_EPOCH, round % 2);
            }
            FloodingStep::Chunks { peer, of_receiver, skew, count, bytes, spoilt } => {
                let round = rounds[usize::from(of_receiver)];
                let first = (bench.extent(round).end + u64::from(skew % 8 == 0)).saturating_sub((skew % 3).into());
                for number in first..first + u64::from(count % 16) {
                    let mut chunk = chunk(round, number, u32::from(bytes) as usize);
                    match spoilt % 16 {
                        0 => chunk.header = CAST.key(HOSTILE[0]).sign(chunk.header.unverified().clone()),
                        1 => chunk = self::chunk(RoundId { number: 7, ..round }, number, 0),
                        _ => {}
                    }
                    bench.share(caller(peer), round, Share::Chunk(chunk));
                }
            }
            FloodingStep::CumulativeAck { peer, of_receiver, number, bytes, is_forged } => {
                let round = rounds[usize::from(of_receiver)];
                let signer = round.origin.far_end().filter(|_| !is_forged).unwrap_or(HOSTILE[0]);
                let cumulative_ack = CumulativeAck {
                    round,
                    number: u32::from(number).into(),
                    sealed: vec![0; usize::from(bytes % 800)].into(),
                };
                let note = CAST.key(if is_forged { HOSTILE[0] } else { round.origin }).sign(cumulative_ack.clone());
                bench.share(caller(peer), round, Share::Note(note));
                bench.share(caller(peer), round, Share::CumulativeAck(CAST.key(signer).sign(cumulative_ack)));
            }
            FloodingStep::Has { peer, of_receiver, serial, has, is_endless } => {
                let number = |it: Magnitude| if is_endless { u64::MAX - u64::from(it.0) } else { u32::from(it).into() };
                let has = has
                    .map(|[cumulative_ack, end]| Extent { cumulative_ack: number(cumulative_ack), end: number(end) });
                let answer = Frame::Has { round: rounds[usize::from(of_receiver)], serial: number(serial), has };
                bench.send(HOSTILE[usize::from(peer) % HOSTILE.len()], &answer);
            }
            FloodingStep::Wait(ticks) => bench.wait(TICK * u32::from(ticks % 16)),
        }
    }
}

impl Bench {
    fn name_round(&mut self, peer: NodeId, of_receiver: bool, epoch: u8, round: u8) -> RoundId {
        self.wait(Duration::from_millis(1));
        let mode = Mode::Flooding { round: round.into(), is_exclusive: true };
        let plain = self.beacon(of_receiver, epoch, Magnitude(0));
        let beacon = Beacon { mode, time_us: Beacon::time_us(0, plain.time_us, false), ..plain };
        self.send(peer, &Frame::Beacon(CAST.key(beacon.origin).sign(beacon)));
        beacon.round().expect("it names one")
    }

    fn extent(&mut self, round: RoundId) -> Extent {
        self.relay.slide_mut().flooder.extent(round).unwrap_or_default()
    }

    fn share(&mut self, peer: NodeId, round: RoundId, share: Share) {
        self.bring(peer, &Frame::Share { round, serial: 0, share });
    }

    pub(super) fn bring(&mut self, peer: NodeId, frame: &Frame) {
        if !self.connections.contains_key(&self.call(peer)) {
            self.connect(peer);
        }
        self.send(peer, frame);
    }

    /// The newest incarnation floods, and a thief brings everything first, in the name of the honest neighbour that
    /// lacks it.
    pub(super) fn check_round(&mut self, begin: impl FnOnce(&mut Bench) -> RoundId) {
        [UPSTREAM, DOWNSTREAM].into_iter().for_each(|peer| self.connect(peer));
        let round = begin(self);
        // The relay makes way for the round by closing a connection that has the fast router's packets under way.
        let mut closed =
            Some(Connection::dialled(DOWNSTREAM)).filter(|dialled| !self.connections.contains_key(dialled));
        (0..3).for_each(|number| self.share(DOWNSTREAM, round, Share::Chunk(chunk(round, number, 100))));
        let cumulative_ack = CAST.key(NodeId::RECEIVER).sign(CumulativeAck { round, number: 1, sealed: Bytes::new() });
        self.share(DOWNSTREAM, round, Share::CumulativeAck(cumulative_ack));
        // The second time, that neighbour has restarted.
        for _ in 0..2 {
            let mut has = Extent::default();
            for _ in 0..2 * IDLE_ASK_INTERVAL.as_millis() / TICK.as_millis() {
                self.wait(TICK);
                if let Some(dialled) = closed.take_if(|_| self.dials.contains(&DOWNSTREAM)) {
                    self.connections.insert(dialled, VecDeque::new());
                    self.input(Input::Connected(dialled));
                }
                self.answer_as_downstream(round, &mut has);
            }
            assert_eq!(has, Extent { cumulative_ack: 1, end: 3 }, "an honest neighbour is not fed");
        }
        self.wait(Duration::from_secs(70));
        self.to_honest.clear();
    }

    fn answer_as_downstream(&mut self, of: RoundId, has: &mut Extent) {
        for (to, frame) in std::mem::take(&mut self.to_honest) {
            let Frame::Share { round, serial, share } = frame else { continue };
            match share {
                _ if (to, round) != (DOWNSTREAM, of) => continue,
                Share::Chunk(chunk) => has.end += u64::from(chunk.header.unverified().number == has.end),
                Share::CumulativeAck(cumulative_ack) => {
                    has.cumulative_ack = cumulative_ack.unverified().number;
                    has.end = has.end.max(has.cumulative_ack);
                }
                Share::Nothing | Share::Note(_) => {}
            }
            self.send(DOWNSTREAM, &Frame::Has { round, serial, has: Some(*has) });
        }
    }
}

fn chunk(round: RoundId, number: u64, bytes: usize) -> Chunk {
    let body = Bytes::from(vec![0; bytes.min(CHUNK_DATA_BYTES_MAX)]);
    let header = ChunkHeader { round, number, body_hash: blake3::hash(&body).into(), payload_bytes: 0 };
    Chunk { header: CAST.key(round.origin).sign(header), body }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_that_hears_of_no_cumulative_ack_holds_one_rounds_worth() {
        let mut bench = Bench::new();
        let round = bench.name_round(HOSTILE[0], false, 0, 0);
        let fitting = (ROUND_BYTES_MAX / CHUNK_DATA_BYTES_MAX) as u64;
        for number in 0..2 * fitting {
            bench.share(HOSTILE[0], round, Share::Chunk(chunk(round, number, CHUNK_DATA_BYTES_MAX)));
        }
        assert!((fitting * 9 / 10..=fitting).contains(&bench.extent(round).end));
    }

    #[test]
    fn a_chunk_with_another_body_costs_the_call() {
        let mut bench = Bench::new();
        let round = bench.name_round(HOSTILE[0], false, 0, 0);
        bench.share(HOSTILE[0], round, Share::Chunk(Chunk { body: "other".into(), ..chunk(round, 0, 5) }));
        assert!(bench.extent(round).end == 0 && !bench.connections.contains_key(&bench.call(HOSTILE[0])));
    }

    #[test]
    fn a_cumulative_ack_does_not_pass_for_a_note() {
        let mut bench = Bench::new();
        let round = bench.name_round(HOSTILE[0], false, 0, 0);
        let cumulative_ack = CAST.key(NodeId::RECEIVER).sign(CumulativeAck { round, number: 1, sealed: Bytes::new() });
        bench.share(HOSTILE[0], round, Share::Note(cumulative_ack));
        assert!(!bench.connections.contains_key(&bench.call(HOSTILE[0])));
    }

    #[test]
    fn a_round_that_has_ended_is_not_begun_again_by_its_beacon() {
        let mut bench = Bench::new();
        let old =
            Beacon { mode: Mode::Flooding { round: 0, is_exclusive: true }, ..bench.beacon(false, 0, Magnitude(0)) };
        for beacon in [old, Beacon { time_us: old.time_us + 1, mode: Mode::Open, ..old }, old] {
            bench.send(HOSTILE[0], &Frame::Beacon(CAST.key(old.origin).sign(beacon)));
        }
        assert_eq!(bench.relay.slide_mut().flooder.extent(old.round().unwrap()), None);
    }
}
