//! The relays' part in the scheduled mode.

use arbitrary::Arbitrary;
use scree_base::NodeId;
use scree_mesh::wire::{Answer, Beacon, Frame, Mode, PacketId};

use super::mesh::{Mesh, Passage};
use super::relays::{CAST, Fate, HONEST};
use super::{Liar, Step};
use crate::cast::incarnation;
use crate::clock::Magnitude;

#[derive(Debug, Arbitrary)]
pub enum TimedStep {
    Other(Step),
    /// About a recent packet. The chain has the true MACs of so many relays, on top of some junk.
    Timeout {
        age: u8,
        witnesses: u8,
        junk: u8,
    },
    /// For a recent packet, whether that is due or not.
    Confirm {
        age: u8,
        liar: Liar,
        to_receiver: bool,
    },
    /// An answer that has gone before.
    Repeat {
        age: u8,
    },
    /// Of an earlier incarnation, and kept back until now.
    Beacon {
        liar: Liar,
        to_receiver: bool,
        of_receiver: bool,
        epoch: u8,
        time: Magnitude,
        is_exclusive: bool,
    },
}

impl TimedStep {
    pub fn take(self, mesh: &mut Mesh) {
        let (end, recent) = (|is_receiver: bool| NodeId::from_index(is_receiver.into()), |age: u8| usize::from(age));
        match self {
            TimedStep::Other(step) => step.take(mesh),
            TimedStep::Timeout { age, witnesses, junk } => {
                let Some(passage) = mesh.recent.get(recent(age)).cloned() else { return };
                // The honest relay vouches only for what comes from a corrupt one.
                let relays = relays(&passage);
                let witnesses = &relays[..relays.len().min(usize::from(witnesses % 5))];
                if relays.iter().any(|&relay| relay != HONEST) && (witnesses.is_empty() <= (relays[0] != HONEST)) {
                    mesh.time_out(&passage, witnesses, usize::from(junk % 4) * usize::from(relays[0] != HONEST));
                }
            }
            TimedStep::Confirm { age, liar, to_receiver } => {
                let Some(packet) = mesh.recent.get(recent(age)).map(|passage| passage.id) else { return };
                mesh.send(liar.node(), end(to_receiver), &Frame::Received { packet });
            }
            TimedStep::Repeat { age } => {
                let Some((packet, answer)) = mesh.answers.get(recent(age)).cloned() else { return };
                mesh.pass_answer_back(packet, answer);
            }
            TimedStep::Beacon { liar, to_receiver, of_receiver, epoch, time, is_exclusive } => {
                let (origin, time_us) = (end(of_receiver), u64::from(u32::from(time)).pow(2));
                let mode = if is_exclusive { Mode::Exclusive } else { Mode::Open };
                let beacon = Beacon { origin, epoch: epoch.into(), incarnation: incarnation(epoch), time_us, mode };
                mesh.send(liar.node(), end(to_receiver), &Frame::Beacon(CAST.key(origin).sign(beacon)));
            }
        }
    }
}

impl Mesh {
    /// Takes the packet along its timetable. Those before the first relay that keeps it answer with a timeout.
    pub fn carry_timed(&mut self, passage: &Passage) {
        let relays = relays(passage);
        let passes = |relay: &NodeId| matches!(self.puppets[relay].conduct.fate, Fate::Passed | Fate::PassedSilently);
        match relays.iter().position(|relay| !passes(relay)) {
            Some(0) => {}
            Some(witnesses) => self.time_out(passage, &relays[..witnesses], 0),
            None => {
                let far_end = passage.origin.far_end().expect("it is an endpoint");
                self.arrive(relays[relays.len() - 1], far_end, passage.packet.clone());
            }
        }
    }

    /// A relay that passes packets in silence keeps their deliveries.
    pub fn pass_answer_back(&mut self, packet: PacketId, answer: Answer) {
        let Some(passage) = self.recent.iter().find(|passage| passage.id == packet).cloned() else { return };
        let relays = relays(&passage);
        match relays.iter().position(|relay| self.puppets[relay].conduct.fate != Fate::Passed) {
            Some(0) => {}
            Some(witnesses) => self.time_out(&passage, &relays[..witnesses], 0),
            None => self.send(passage.first_hop, passage.origin, &Frame::Answer { packet, answer }),
        }
    }

    fn time_out(&mut self, passage: &Passage, witnesses: &[NodeId], junk: usize) {
        let mut chain = vec![[0; 16]; junk];
        witnesses.iter().rev().for_each(|relay| self.puppets[relay].key(passage.origin).wrap(passage.id, &mut chain));
        let timeout = Frame::Answer { packet: passage.id, answer: Answer::Timeout(chain) };
        self.send(passage.first_hop, passage.origin, &timeout);
    }
}

fn relays(passage: &Passage) -> Vec<NodeId> {
    let stops = passage.packet.header.unverified().timetable().into_iter().flat_map(|timetable| &timetable.stops);
    stops.map(|stop| stop.node).filter(|node| node.is_relay()).collect()
}
