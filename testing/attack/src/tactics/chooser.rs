//! Droppers that lose no more than their share of data, and choose the packets whose loss tells least.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_base::{Instant, NodeId};
use scree_mesh::account::Discard;
use scree_mesh::wire::{Outcome, VerifiedPacket};

use super::Tactic;
use crate::host::Host;
use crate::visit::{blame_next_link, planned_path};

/// The origin cannot know that a link worked after so long a silence.
const IDLE_TIME: Duration = Duration::from_millis(300);

pub struct Chooser {
    one_in: u32,
    choice: Choice,
    /// Packets that it has had, less `one_in` for each that it has lost.
    credit: u64,
    /// By planned next hop.
    used_at: BTreeMap<NodeId, Instant>,
}

pub enum Choice {
    InRuns { packets: u32, left: u32 },
    ForIdleLinks,
    WithAccomplice,
}

impl Chooser {
    pub fn new(one_in: u32, choice: Choice) -> Chooser {
        Chooser { one_in, choice, credit: 0, used_at: BTreeMap::new() }
    }
}

impl Tactic for Chooser {
    fn handle_packet(&mut self, host: &mut Host, now: Instant, upstream: NodeId, packet: VerifiedPacket) {
        let (next_hops, one_in) = (host.next_hops(&packet), u64::from(self.one_in));
        if packet.forwarding_graph().is_none() || next_hops.is_empty() {
            return host.forward(upstream, packet);
        }
        self.credit += 1;
        let is_idle = |next_hop| self.used_at.get(&next_hop).is_none_or(|&at| now - at > IDLE_TIME);
        let mut accomplice = None;
        let is_chosen = match &mut self.choice {
            Choice::InRuns { packets, left } => {
                *left = if self.credit >= one_in * u64::from(*packets) { *packets } else { *left };
                *left > 0
            }
            Choice::ForIdleLinks => is_idle(next_hops[0]),
            Choice::WithAccomplice => {
                accomplice = next_hops[1..].iter().copied().find(|&it| host.gang.is_corrupt(it) && is_idle(it));
                accomplice.is_some()
            }
        };
        self.used_at.insert(next_hops[0], now);
        let is_data = packet.packet().header.unverified().payload_bytes > 0;
        if !(is_chosen && is_data && self.credit >= one_in && host.picks(&packet, 1)) {
            return host.forward(upstream, packet);
        }
        self.credit -= one_in;
        if let Choice::InRuns { left, .. } = &mut self.choice {
            *left -= 1;
        }
        match accomplice.map(|accomplice| planned_path(&packet, accomplice)).as_deref() {
            Some(&[accomplice, next, ..]) => {
                let outcome = Outcome::Timeout { rtt: None, custody: Vec::new() };
                host.accuse(upstream, &packet, &[host.name(), accomplice, next], outcome);
            }
            _ => blame_next_link(host, upstream, &packet),
        }
        host.write_off(&packet, Discard::Expired);
    }
}
