//! Statuses that travel as items, since a packet has room for only one. An item is not sent again once some incarnation
//! of the far end has had it, so they are repeated for the next.

use std::collections::BTreeMap;

use scree_base::{Flow, Instant, Rope};

use crate::limits::FLOW_STATUS_PERIOD;
use crate::outbox::Outbox;

#[derive(Debug, Default)]
pub struct FlowStatuses {
    newest: BTreeMap<Flow, Rope>,
    /// One time for all, so that they share a packet.
    repeat_at: Instant,
}

impl FlowStatuses {
    pub fn set(&mut self, flow: Flow, item: Option<Rope>, outbox: &mut Outbox) {
        let Some(item) = item else { return drop(self.newest.remove(&flow)) };
        outbox.push_status(flow, item.clone());
        self.newest.insert(flow, item);
    }

    /// None is repeated while it is under way, so nothing piles up during an outage.
    pub fn repeat_if_due(&mut self, now: Instant, outbox: &mut Outbox) {
        if self.repeat_at <= now {
            self.repeat_at = now + FLOW_STATUS_PERIOD;
            for (&flow, item) in &self.newest {
                if !outbox.has_status(flow) {
                    outbox.push_status(flow, item.clone());
                }
            }
        }
    }

    pub fn into_newest(self) -> BTreeMap<Flow, Rope> {
        self.newest
    }

    pub fn is_empty(&self) -> bool {
        self.newest.is_empty()
    }
}
