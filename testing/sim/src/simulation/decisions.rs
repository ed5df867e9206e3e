//! Listens to each turn of a node.

use std::time::Duration;

use scree_base::NodeId;
use scree_mesh::mode::Layer;
use scree_mesh::scheduled::tuning::SILENCE_MAX;
use scree_mesh::trace::Decision;

use super::Simulation;
use crate::{Decisions, Ends, TraceLine};

/// A link is not back the moment that an outage or a restart is over: a connection that is backing off has to be found
/// silent, and a new one dialled.
const RECOVERY_TIME: Duration = SILENCE_MAX.saturating_add(Duration::from_secs(2));

impl<E: Ends> Simulation<E> {
    pub fn decisions(&self) -> &Decisions {
        &self.decisions
    }

    /// The sender's decisions since the last call, if [`crate::Options::trace`] is set.
    pub fn take_trace(&mut self) -> Vec<TraceLine> {
        std::mem::take(&mut self.trace)
    }

    pub(super) fn judge(&mut self, node: NodeId, decision: Decision) {
        if let Decision::Strike { link, age, mbit_s, allowed, closes } = decision {
            let fits = self.fits(link, age, mbit_s);
            if node.end() == NodeId::SENDER {
                self.decisions.strikes += 1;
                self.decisions.strikes_on_fitting_links += u64::from(fits);
            }
            // A link that is longer than its allowance is closed rightly, until the ceiling rises.
            if fits && closes && self.network.wires().link(link).round_trip() < allowed {
                let [upstream, downstream] = link;
                let what = format!(
                    "the {node} closed the honest link {upstream}-{downstream} at {mbit_s:.2} Mbit/s, which fits it"
                );
                self.score.note_violation(self.now, what);
            }
        }
        let sound = match decision {
            Decision::HandOver { .. } if self.relays.corrupt_since(node).is_some() => return,
            Decision::HandOver { next_hop } => return self.decisions.count_hand_over(next_hop),
            _ if node.end() != NodeId::SENDER => return,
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

    pub(super) fn time_scheduled(&mut self) {
        let has_turn = self
            .ends
            .mesh_endpoint(self.ends.leader(NodeId::SENDER))
            .is_some_and(|mesh_endpoint| mesh_endpoint.layer() != Layer::Fast);
        if let Some(seen_at) = std::mem::replace(&mut self.scheduled_seen_at, has_turn.then_some(self.now)) {
            self.decisions.guarantee_s += (self.now - seen_at).as_secs_f64();
        }
    }

    /// Whether the scheduled mode's proof covers the link, for a packet of this age and classes of this rate.
    fn fits(&mut self, link: [NodeId; 2], age: Duration, mbit_s: f64) -> bool {
        let is_stolen = link.iter().any(|&node| self.score.was_ever_corrupt(node));
        if is_stolen || !self.was_sound(link, self.now.saturating_sub(age + RECOVERY_TIME)) {
            return false;
        }
        let floods =
            link.map(|end| self.network.wires().neighbours(end).iter().map(|&it| self.relays.flood_mbit_s(it)).sum());
        mbit_s <= self.network.wires().link(link).capacity_mbit_s(floods)
    }

    fn was_sound(&mut self, link: [NodeId; 2], since: Duration) -> bool {
        let worked = |node: NodeId| self.is_sound(node) && self.unsound_until[node.index()] <= since;
        link.iter().flat_map(|&node| self.members.of(node)).all(worked)
            && self.network.wires().stayed_up(link, since, self.now)
    }

    pub(super) fn is_sound(&self, node: NodeId) -> bool {
        let is_running = self.processes[node.index()].as_ref().is_some_and(|process| !process.paused);
        is_running && self.relays.corrupt_since(node).is_none()
    }
}
