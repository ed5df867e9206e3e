//! What the search for new routes pays for a relay that the stream already leans on.
//!
//! The cheapest new route is nearly always a known one with a small change. In a vast mesh, where routes do not cross
//! by chance, such a search grows a bush that ends in one neighbour of the far end, and loses it all with one link. So
//! a relay charges by its share of the recent packets. The toll is highest wherever the known routes narrow, and that
//! is where the valley and the scouts then look for a way round.

use std::time::Duration;

use scree_base::Instant;

use super::fading::Fading;

/// For a relay that every lane, or every scout, goes through. Even a third of it pays for a way over three strangers.
const TOLL_RTTS: f32 = 6.0;
/// A few round trips, in which the scouts that went a way have shown what it is worth.
const HALF_LIFE: Duration = Duration::from_millis(250);

/// Recent packets, over one relay or in all.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// They show what would fail together.
    on_lanes: Fading,
    /// They show where the search is crowding. They are far fewer, and so are counted apart.
    scouts: Fading,
}

impl Usage {
    pub fn count(&mut self, now: Instant, is_on_lane: bool) {
        let packets = if is_on_lane { &mut self.on_lanes } else { &mut self.scouts };
        packets.add(now, HALF_LIFE, 1.0);
    }

    pub fn toll_rtts(&self, now: Instant, all: &Usage) -> f32 {
        TOLL_RTTS * (share(now, &self.on_lanes, &all.on_lanes) + share(now, &self.scouts, &all.scouts))
    }
}

fn share(now: Instant, part: &Fading, whole: &Fading) -> f32 {
    let part = part.get(now, HALF_LIFE);
    // Most relays have none, and this is asked of each for every plan.
    if part == 0.0 { 0.0 } else { part / (1.0 + whole.get(now, HALF_LIFE)) }
}
