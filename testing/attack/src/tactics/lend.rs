//! Passes for a quick, narrow path while the stream is flooded, so that the origin takes a slow, wide one for a queue.

use std::collections::BTreeMap;

use scree_base::{Instant, NodeId};
use scree_faults::{Attack, Corruption};
use scree_mesh::Connection;
use scree_mesh::wire::{Frame, RoundId, Share};

use super::Tactic;
use super::dam::EVERYTHING;
use crate::host::Host;

/// It takes and answers as an honest relay does. Honest relays get nothing from it, and the endpoints their ration.
pub struct Lend {
    per_s: u32,
    /// Each origin's round, and when it began.
    rounds: BTreeMap<NodeId, (RoundId, Instant)>,
}

impl Lend {
    pub fn of(corruption: Corruption) -> Option<Lend> {
        corruption.attacks().find_map(|attack| match attack {
            Attack::Lend { per_s } => Some(Lend { per_s, rounds: BTreeMap::new() }),
            _ => None,
        })
    }

    /// How many chunks of the round it carries by now.
    fn ration(&mut self, now: Instant, round: RoundId) -> u64 {
        let known = self.rounds.entry(round.origin).or_insert((round, now));
        *known = if known.0 == round { *known } else { (round, now) };
        1 + ((now - known.1).as_secs_f64() * f64::from(self.per_s)) as u64
    }
}

impl Tactic for Lend {
    /// Or it would offer an honest relay the same chunks again and again, and load its link with the refusals.
    fn admits(&mut self, host: &mut Host, now: Instant, peer: NodeId, frame: &Frame) -> bool {
        match *frame {
            Frame::Has { round, serial, .. } if peer.is_relay() && !host.gang.is_corrupt(peer) => {
                let link = [host.name(), peer];
                host.slide().flooder.handle_answer(now, link, (round, serial), Some(EVERYTHING));
                false
            }
            _ => true,
        }
    }

    fn rewrite(&mut self, host: &mut Host, now: Instant, to: Connection, frame: Frame) -> Option<Frame> {
        let Frame::Share { round, serial, ref share } = frame else { return Some(frame) };
        let ration = if to.peer.is_relay() { 0 } else { self.ration(now, round) };
        let is_passed = match share {
            _ if host.gang.is_corrupt(to.peer) => true,
            Share::Nothing | Share::Note(_) => true,
            Share::Chunk(chunk) => chunk.header.unverified().number < ration,
            Share::CumulativeAck(cumulative_ack) => cumulative_ack.unverified().number <= ration,
        };
        Some(if is_passed { frame } else { Frame::Share { round, serial, share: Share::Nothing } })
    }
}
