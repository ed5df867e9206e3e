//! Without news, one neighbour after another has its turn for a call. One that is known to need none rests for some
//! rounds. Its turns then pass unused, so it changes nothing for the others, and the node sleeps through them.

use std::collections::BTreeMap;

use scree_base::{Instant, NodeId};

use super::neighbour::Neighbour;
use super::tuning::ROTA_GAP;

#[derive(Debug)]
pub(super) struct Rota {
    /// Of the next turn.
    pub at: Instant,
    turn: usize,
}

impl Rota {
    /// Nodes begin at different places, or all would call a common neighbour at once.
    pub fn new(now: Instant, node: NodeId) -> Rota {
        Rota { at: now + ROTA_GAP, turn: node.index() }
    }

    /// Of the next turn that is used.
    pub fn due_at(&self, neighbours: &BTreeMap<NodeId, Neighbour>) -> Option<Instant> {
        let count = neighbours.len();
        let turns = |(place, it): (usize, &Neighbour)| self.turns_before(place, count) + count * it.rests;
        neighbours.values().enumerate().map(turns).min().map(|turns| self.at + ROTA_GAP * turns as u32)
    }

    /// Gives out the turns that have come, and returns whether there were any.
    pub fn advance(&mut self, now: Instant, neighbours: &mut BTreeMap<NodeId, Neighbour>) -> bool {
        if now < self.at {
            return false;
        }
        let (count, turns) = (neighbours.len(), 1 + ((now - self.at).as_millis() / ROTA_GAP.as_millis()) as usize);
        for (place, neighbour) in neighbours.values_mut().enumerate() {
            let own = turns.saturating_sub(self.turns_before(place, count)).div_ceil(count);
            if own > neighbour.rests {
                neighbour.call();
            }
            neighbour.rests = neighbour.rests.saturating_sub(own);
        }
        (self.at, self.turn) = (self.at + ROTA_GAP * turns as u32, self.turn + turns);
        true
    }

    fn turns_before(&self, place: usize, count: usize) -> usize {
        (place + count - self.turn % count) % count
    }
}
