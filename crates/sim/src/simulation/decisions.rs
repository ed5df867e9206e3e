//! Listens to each turn of a node.

use std::time::Duration;

use scree_base::NodeId;
use scree_mesh::trace::Decision;

use super::Simulation;
use crate::{Decisions, Ends, TraceLine};

impl<E: Ends> Simulation<E> {
    pub fn decisions(&self) -> &Decisions {
        &self.decisions
    }

    /// The sender's decisions since the last call, if [`crate::Options::trace`] is set.
    pub fn take_trace(&mut self) -> Vec<TraceLine> {
        std::mem::take(&mut self.trace)
    }

    pub(super) fn judge(&mut self, node: NodeId, decision: Decision) {
        let sound = match decision {
            Decision::HandOver { .. } if self.relays.corrupt_since(node).is_some() => return,
            Decision::HandOver { exit } => return self.decisions.count_hand_over(exit),
            _ if node != NodeId::SENDER => return,
            Decision::Charge { link, age, .. } | Decision::Strike { link, age, .. } => {
                Some(self.was_sound(link, self.now.saturating_sub(age)))
            }
            Decision::Send { .. } => None,
        };
        sound.inspect(|&sound| self.decisions.count_charge(sound));
        if self.options.trace {
            self.trace.push(TraceLine { at_s: self.seconds(), decision, sound });
        }
    }

    fn was_sound(&mut self, link: [NodeId; 2], since: Duration) -> bool {
        let worked = |node: &NodeId| self.is_sound(*node) && self.unsound_until[node.index()] <= since;
        link.iter().all(worked) && self.network.stayed_up(link, since, self.now)
    }

    pub(super) fn is_sound(&self, node: NodeId) -> bool {
        let is_running = self.processes[node.index()].as_ref().is_some_and(|process| !process.paused);
        is_running && self.relays.corrupt_since(node).is_none()
    }
}
