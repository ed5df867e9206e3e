//! Without news, one neighbour after another has its turn for a call. The turns of those that need none pass unused,
//! so they change nothing for the others, and the node sleeps through them.

use std::collections::BTreeMap;

use itertools::Itertools;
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

    /// Of the next turn of a neighbour that `needs` one.
    pub fn due_at(
        &self,
        neighbours: &BTreeMap<NodeId, Neighbour>,
        needs: impl Fn(&Neighbour) -> bool,
    ) -> Option<Instant> {
        let places = neighbours.values().positions(needs);
        places.map(|place| self.at + ROTA_GAP * self.turns_before(place, neighbours.len()) as u32).min()
    }

    /// Gives out the turns that have come, and returns whether there were any.
    pub fn advance(
        &mut self,
        now: Instant,
        neighbours: &mut BTreeMap<NodeId, Neighbour>,
        needs: impl Fn(&Neighbour) -> bool,
    ) -> bool {
        if now < self.at {
            return false;
        }
        let (count, turns) = (neighbours.len(), 1 + ((now - self.at).as_millis() / ROTA_GAP.as_millis()) as usize);
        for (place, neighbour) in neighbours.values_mut().enumerate() {
            if self.turns_before(place, count) < turns && needs(neighbour) {
                neighbour.take_turn();
            }
        }
        (self.at, self.turn) = (self.at + ROTA_GAP * turns as u32, self.turn + turns);
        true
    }

    fn turns_before(&self, place: usize, count: usize) -> usize {
        (place + count - self.turn % count) % count
    }
}
