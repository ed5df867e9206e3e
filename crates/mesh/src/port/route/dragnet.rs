//! Finds a way by elimination while the stream is starved.
//!
//! Where a packet stops there is a link with a bad end, and no telling which. Any one rule for sharing the blame can be
//! gamed, so there are three theories with separate books, and each in turn picks the cheapest route that it has not
//! seen fail. Links alone never charges a path that is honest throughout, unless a relay before it hides reports. The
//! other two eliminate a relay at a time, and so are some thirty times faster against the attacks that fit them.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::fading::Fading;
use super::graph::{Costs, LinkIndex};

/// Long enough to try every link of a valley before the first is forgiven.
const HALF_LIFE: Duration = Duration::from_secs(60);
const FAILURE_RTTS: f32 = 3.0;
/// The books are thinned when they pass this many entries, which is more than a valley has links.
const ENTRIES_MAX: usize = 1 << 15;

#[derive(Debug, Default)]
pub struct Dragnet {
    failures: BTreeMap<Suspect, Failures>,
    turn: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Suspect {
    /// Packets end at it: it swallows them, or signs for an accomplice.
    Taker(NodeId),
    /// Packets end after it: it blames its links, or gags its neighbours.
    Giver(NodeId),
    Link(LinkIndex),
}

#[derive(Clone, Copy, Debug, Default)]
struct Failures {
    count: Fading,
    /// Packets that were already under way then are part of the same failure.
    latest_at: Instant,
}

impl Dragnet {
    pub fn handle_failure(&mut self, now: Instant, sent_at: Instant, [giver, taker]: [NodeId; 2], link: LinkIndex) {
        if self.failures.len() >= ENTRIES_MAX {
            self.failures.retain(|_, failures| now - failures.latest_at < HALF_LIFE / 2);
        }
        for suspect in [Suspect::Giver(giver), Suspect::Taker(taker), Suspect::Link(link)] {
            let failures = self.failures.entry(suspect).or_default();
            if failures.latest_at <= sent_at {
                failures.count.add(now, HALF_LIFE, 1.0);
                failures.latest_at = now;
            }
        }
    }

    /// The books are for one famine. Corruption will have moved by the next.
    pub fn clear(&mut self) {
        self.failures.clear();
    }

    /// Adds what the next theory holds against each relay or link.
    pub fn charge(&mut self, now: Instant, unit_ms: f32, costs: &mut Costs) {
        self.turn += 1;
        for (suspect, failures) in &self.failures {
            let cost = match (self.turn % 3, *suspect) {
                (0, Suspect::Taker(node)) | (1, Suspect::Giver(node)) if node.is_relay() => {
                    &mut costs.nodes[node.index()]
                }
                (_, Suspect::Link(link)) => &mut costs.links[link],
                _ => continue,
            };
            *cost += unit_ms * FAILURE_RTTS * failures.count.get(now, HALF_LIFE);
        }
    }
}
