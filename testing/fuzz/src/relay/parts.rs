//! What a hostile neighbour can do with rounds that are confined to a part of the mesh. It has any beacon and any part
//! that an endpoint could have signed.

use std::time::Duration;

use arbitrary::Arbitrary;
use scree_base::NodeId;
use scree_mesh::limits::PART_RELAYS_MAX;
use scree_mesh::wire::{Beacon, Frame, Mode, Part, RoundId};

use super::Bench;
use super::flooding::{FloodingStep, caller};
use super::stock::{CAST, DOWNSTREAM, HOSTILE, UPSTREAM};
use super::timed::LAST_EPOCH;
use crate::clock::Magnitude;
use crate::script::steps;

#[derive(Clone, Copy, Debug, Arbitrary)]
enum PartStep<'a> {
    Other(FloodingStep<'a>),
    /// As [`FloodingStep::Beacon`], but confined.
    Beacon {
        peer: u8,
        of_receiver: bool,
        epoch: u8,
        round: u8,
    },
    /// It names relays by the bits of `named`, and so many that are no neighbours.
    Part {
        peer: u8,
        of_receiver: bool,
        named: u8,
        others: Magnitude,
        spoilt: u8,
    },
}

pub fn run(input: &[u8]) {
    let mut bench = Bench::new();
    [UPSTREAM, DOWNSTREAM].into_iter().for_each(|peer| bench.connect(peer));
    let mut rounds = [false, true].map(|of_receiver| bench.name_confined_round(UPSTREAM, of_receiver, 0, 0));
    for step in steps::<PartStep>(input) {
        step.take(&mut bench, &mut rounds);
        bench.confirm_as_honest();
    }
    bench.check_round(Bench::begin_last_round);
    bench.finish();
}

impl PartStep<'_> {
    fn take(self, bench: &mut Bench, rounds: &mut [RoundId; 2]) {
        match self {
            PartStep::Other(step) => step.take(bench, rounds),
            PartStep::Beacon { peer, of_receiver, epoch, round } => {
                rounds[usize::from(of_receiver)] =
                    bench.name_confined_round(caller(peer), of_receiver, epoch % LAST_EPOCH, round % 2);
            }
            PartStep::Part { peer, of_receiver, named, others, spoilt } => {
                let round = rounds[usize::from(of_receiver)];
                let others = 100..100 + u32::from(others).min(PART_RELAYS_MAX as u32);
                let relays = (0..8).filter(|bit| named >> bit & 1 == 1).chain(others).map(NodeId::relay).collect();
                let (mut part, mut signer) = (Part { round, relays }, round.origin);
                match spoilt % 8 {
                    0 => signer = HOSTILE[0],
                    1 => signer = round.origin.far_end().expect("it is an endpoint"),
                    2 => part.round.number = 7,
                    3 => part.relays.reverse(),
                    _ => {}
                }
                bench.bring(caller(peer), &Frame::Part(CAST.key(signer).sign(part)));
            }
        }
    }
}

impl Bench {
    fn name_confined_round(&mut self, peer: NodeId, of_receiver: bool, epoch: u8, round: u8) -> RoundId {
        // A confined beacon's time is up to a millisecond early.
        self.wait(Duration::from_millis(2));
        let (mode, plain) =
            (Mode::Flooding { round: round.into(), is_exclusive: true }, self.beacon(of_receiver, epoch, Magnitude(0)));
        let beacon = Beacon { mode, time_us: Beacon::time_us(0, plain.time_us, true), ..plain };
        self.send(peer, &Frame::Beacon(CAST.key(beacon.origin).sign(beacon)));
        beacon.round().expect("it names one")
    }

    /// Two parts that leave the honest neighbour out come first: that of another round, and a forged one.
    fn begin_last_round(&mut self) -> RoundId {
        let round = self.name_confined_round(UPSTREAM, false, LAST_EPOCH, 0);
        for (peer, signer, part) in [
            (HOSTILE[0], round.origin, Part { round: RoundId { number: 1, ..round }, relays: Vec::new() }),
            (HOSTILE[0], HOSTILE[0], Part { round, relays: Vec::new() }),
            (UPSTREAM, round.origin, Part { round, relays: vec![DOWNSTREAM] }),
        ] {
            self.bring(peer, &Frame::Part(CAST.key(signer).sign(part)));
        }
        round
    }
}
