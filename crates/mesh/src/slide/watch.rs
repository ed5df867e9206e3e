//! Keeps an eye on links that an origin may want next, so that it need not find out by losing a packet.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::Links;
use crate::limits::WATCHED_LINKS_MAX;
use crate::wire::LinkNews;

/// A link is watched for this long after a map last asked for it.
pub const WATCH_LEASE: Duration = Duration::from_secs(1);
const PING_INTERVAL: Duration = Duration::from_millis(100);
/// A busy relay reports every few milliseconds, and most of those reports would repeat the last.
const NEWS_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Debug, Default)]
pub struct Watch {
    leases: BTreeMap<NodeId, Instant>,
    /// All links are pinged together, so that the node wakes once for them.
    ping_at: Instant,
    tell_at: Instant,
}

impl Watch {
    /// When there are too many, the lease that would end first gives way.
    pub fn renew(&mut self, now: Instant, peer: NodeId) {
        if self.leases.is_empty() {
            self.ping_at = now;
        }
        self.leases.insert(peer, now + WATCH_LEASE);
        if self.leases.len() > WATCHED_LINKS_MAX
            && let Some((&oldest, _)) = self.leases.iter().min_by_key(|(_, until)| **until)
        {
            self.leases.remove(&oldest);
        }
    }

    /// Adds to a report what it does not say already.
    pub fn tell(&mut self, now: Instant, links: &Links, news: &mut Vec<LinkNews>) {
        if now >= self.tell_at {
            self.tell_at = now + NEWS_INTERVAL;
            let untold = self.leases.keys().filter(|&&peer| !news.iter().any(|told| told.peer() == peer));
            let more: Vec<_> = untold.filter_map(|&peer| links.get(peer)?.news(now, peer)).collect();
            news.extend(more);
        }
    }

    pub fn handle_timeout(&mut self, now: Instant, links: &mut Links) {
        if now >= self.ping_at {
            self.ping_at = now + PING_INTERVAL;
            self.leases.retain(|_, until| now < *until);
            self.leases.keys().for_each(|&peer| links.poke(now, peer, PING_INTERVAL / 2));
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.leases.is_empty()).then_some(self.ping_at)
    }
}
