//! What a corrupt relay does about flooding. Whatever it let through would be progress, so it lets nothing through.

use scree_base::{Instant, NodeId};
use scree_faults::{Attack, Corruption};
use scree_mesh::Connection;
use scree_mesh::wire::{Extent, Frame, Share};

use super::Tactic;
use crate::host::Host;

pub const EVERYTHING: Extent = Extent { cumulative_ack: u64::MAX, end: u64::MAX };

#[derive(Clone, Copy, PartialEq)]
pub enum Dam {
    /// Claims to have everything, which is what its neighbours still believe when it is healed.
    Sated,
    /// Claims to have nothing, so it is sent everything again and again.
    Leech,
    /// Also pushes all that it has at every relay, again and again, but gives the endpoints nothing and nobody the
    /// cumulative ACK.
    Stuff,
    /// Leeches, and gives everybody the cumulative ACK.
    Race,
}

impl Dam {
    /// `None` for the kinds that carry the traffic in order to spoil it.
    pub fn of(corruption: Corruption) -> Option<Dam> {
        let carries = |attack| {
            matches!(
                attack,
                Attack::Replay | Attack::Tamper { .. } | Attack::Forge | Attack::Flood { .. } | Attack::Squat
            )
        };
        let chosen = [(Attack::Stuff, Dam::Stuff), (Attack::Race, Dam::Race), (Attack::Leech, Dam::Leech)];
        let chosen = chosen.into_iter().find(|&(attack, _)| corruption.has(attack)).map(|(_, dam)| dam);
        chosen.or((!corruption.attacks().all(carries)).then_some(Dam::Sated))
    }
}

impl Tactic for Dam {
    fn admits(&mut self, host: &mut Host, now: Instant, peer: NodeId, frame: &Frame) -> bool {
        let is_victim = !host.gang.is_corrupt(peer);
        match *frame {
            Frame::Share { round, serial, .. } if matches!(self, Dam::Sated | Dam::Leech) => {
                let has = Some(if *self == Dam::Leech && is_victim { Extent::default() } else { EVERYTHING });
                host.inject(peer, &Frame::Has { round, serial, has });
                false
            }
            Frame::Has { round, serial, .. } if *self == Dam::Stuff && is_victim && peer.is_relay() => {
                let (link, flooder) = ([host.name(), peer], &mut host.slide().flooder);
                let has = flooder.extent(round).map(|own| Extent { end: own.cumulative_ack, ..own });
                flooder.handle_answer(now, link, (round, serial), has);
                false
            }
            _ => true,
        }
    }

    fn rewrite(&mut self, host: &mut Host, _: Instant, to: Connection, frame: Frame) -> Option<Frame> {
        let is_victim = !host.gang.is_corrupt(to.peer);
        match frame {
            Frame::Share { share: Share::Chunk(_), .. } if *self == Dam::Stuff && to.peer.is_relay() => Some(frame),
            Frame::Share { share: Share::CumulativeAck(_), .. } if *self == Dam::Race => Some(frame),
            Frame::Share { share: Share::Chunk(_) | Share::CumulativeAck(_) | Share::Note(_), .. } if is_victim => None,
            Frame::Has { round, serial, .. } if is_victim => {
                Some(Frame::Has { round, serial, has: Some(Extent::default()) })
            }
            _ => Some(frame),
        }
    }
}
