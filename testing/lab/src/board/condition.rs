//! All that the injector has done to one link, in a size that does not grow.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::NodeId;
use scree_faults::{Link, LinkChange, Shape};

use crate::clock;

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Condition {
    switch: Option<Switch>,
    shape: Shape,
    /// A machine without power sends not even a reset, so its links are as silent as if they were down.
    pub peer_unpowered: bool,
    /// On another host, whose stamps are of another clock.
    pub peer_abroad: bool,
}

/// The latest `link_up`, `link_down` or `flap`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Switch {
    change: LinkChange,
    at_ns: u64,
    /// As things stood at that moment. It tells a node of an outage that began and ended while it slept.
    up_since_ns: Option<u64>,
}

impl Condition {
    /// The delay that counts from a write's stamp. From abroad it counts from when the write is read instead.
    pub fn stamped_delay(&self) -> Duration {
        if self.peer_abroad { Duration::ZERO } else { Duration::from_secs_f64(self.shape.delay_ms / 1e3) }
    }

    pub fn change(&mut self, (a, b): (NodeId, NodeId), at: Duration, change: LinkChange) {
        if let LinkChange::Shape(shape) = change {
            self.shape = shape;
            return;
        }
        let mut link = Link::new(a, b, 0);
        self.impose(&mut link);
        let up_since_ns = link.up_since(at).map(clock::to_nanos);
        self.switch = Some(Switch { change, at_ns: clock::to_nanos(at), up_since_ns });
    }

    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// Brings `link` to this condition, whichever earlier ones it has missed.
    pub fn impose(&self, link: &mut Link) {
        let untouched = Switch { change: LinkChange::Up, at_ns: 0, up_since_ns: None };
        let Switch { change, at_ns, up_since_ns } = self.switch.unwrap_or(untouched);
        let mut apply = |at_ns, change| link.apply(Duration::from_nanos(at_ns), change);
        apply(0, LinkChange::Shape(self.shape));
        // An outage wipes out what the link remembers of its past, which is then told anew.
        apply(0, LinkChange::Down);
        if !self.peer_unpowered {
            if let Some(since_ns) = up_since_ns {
                apply(since_ns, LinkChange::Up);
            }
            apply(at_ns, change);
        }
    }
}

#[cfg(test)]
mod tests {
    use scree_faults::Flap;

    use super::*;

    #[test]
    fn a_link_that_missed_changes_agrees_with_one_that_saw_them_all() {
        let flap = LinkChange::Flap(Flap { up_s: [1.0, 3.0], down_s: [0.5, 1.0], seed: 4 });
        let changes = [LinkChange::Up, flap, LinkChange::Down, LinkChange::Shape(Shape::default())];
        let ends = (NodeId::SENDER, NodeId::relay(0));
        for mut history in 0..changes.len().pow(4) {
            let (mut condition, mut witness) = (Condition::default(), Link::new(ends.0, ends.1, 0));
            let mut sleeper = witness.clone();
            for second in [10, 20, 30, 40] {
                let (at, change) = (Duration::from_secs(second), changes[history % changes.len()]);
                history /= changes.len();
                witness.apply(at, change);
                condition.change(ends, at, change);
            }
            condition.impose(&mut sleeper);
            for now in (40..50).map(Duration::from_secs) {
                assert_eq!(sleeper.up_since(now), witness.up_since(now));
            }
        }
    }
}
