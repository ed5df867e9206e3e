//! What the search for new routes pays for a relay that it keeps coming back to.
//!
//! The cheapest new route is nearly always a known one with a small change. In a vast mesh, where routes do not cross
//! by chance, such a search grows a bush that ends in one neighbour of the far end, and loses it all with one link. So
//! a relay charges by its share of the recent scouts. The toll is highest wherever the known routes narrow, and that
//! is where the valley and the scouts then look for a way round. Where there is none, the toll falls as they leave, so
//! the only way through always keeps its part of them.

use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::terrain::Terrain;
use super::trust::Trust;

/// For a relay that every scout goes through. Half of it pays for a way over three strangers.
const TOLL_RTTS: f32 = 4.0;
/// A few round trips, in which the scouts that went a way have shown what it is worth.
const HALF_LIFE: Duration = Duration::from_millis(250);

impl Terrain {
    pub fn count_scout(&mut self, now: Instant, relays: &[NodeId]) {
        self.scouts.add(now, HALF_LIFE, 1.0);
        relays.iter().for_each(|relay| self.relays[relay.index()].scouts.add(now, HALF_LIFE, 1.0));
    }

    /// In a smaller mesh the known routes cross so often that they have no narrows.
    pub fn toll_rtts(&self, now: Instant, trust: &Trust) -> f32 {
        let scouts = if self.graph.is_vast() { trust.scouts.get(now, HALF_LIFE) } else { 0.0 };
        // Most relays have seen none, and each is priced for every plan.
        if scouts == 0.0 { 0.0 } else { TOLL_RTTS * scouts / (1.0 + self.scouts.get(now, HALF_LIFE)) }
    }
}
