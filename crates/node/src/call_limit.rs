//! Limits the rate of the calls that bring membership, which anybody can make.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use scree_base::{Instant, NodeId, RateLimit};

/// For each neighbour at an address. That is twice what an honest one needs.
const NEIGHBOUR_CALLS_PER_S: f64 = 4.0;
/// For all callers beyond that, which costs up to a tenth of a core. It is no lower because a neighbour that shares
/// its address with an attacker, or calls from another, has to compete for these.
const FURTHER_CALLS_PER_S: f64 = 1000.0;

pub struct CallLimit {
    /// By address and the number of neighbours there.
    own: BTreeMap<(IpAddr, usize), RateLimit<Instant>>,
    further: RateLimit<Instant>,
}

impl CallLimit {
    pub fn new() -> CallLimit {
        CallLimit { own: BTreeMap::new(), further: RateLimit::per_second(FURTHER_CALLS_PER_S) }
    }

    pub fn allow(&mut self, now: Instant, source: IpAddr, neighbours: &BTreeMap<NodeId, SocketAddr>) -> bool {
        let count = neighbours.values().filter(|at| at.ip().to_canonical() == source.to_canonical()).count();
        let new = || RateLimit::per_second(NEIGHBOUR_CALLS_PER_S * count as f64);
        count > 0 && self.own.entry((source, count)).or_insert_with(new).allow(now, 1) || self.further.allow(now, 1)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_flood_from_a_neighbour_and_from_strangers_is_bounded_and_turns_away_no_other_neighbour() {
        let neighbours = BTreeMap::from([1, 2].map(|it| (NodeId::relay(it.into()), ([192, 0, 2, it], 1).into())));
        let (mut limit, mut flood) = (CallLimit::new(), 0);
        for step in 0..100_000u64 {
            let now = Instant::START + Duration::from_micros(100 * step);
            let mut allow = |source: [u8; 4]| limit.allow(now, source.into(), &neighbours);
            flood += usize::from(allow([192, 0, 2, 1])) + usize::from(allow([10, 0, (step >> 8) as u8, step as u8]));
            assert!(step % 5000 != 0 || allow([192, 0, 2, 2]));
        }
        assert!((10_000..10_300).contains(&flood) && limit.own.len() == 2, "{flood}");
    }
}
