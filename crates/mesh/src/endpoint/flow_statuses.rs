//! Statuses that travel as items, since a packet has room for only one. An item is not sent again once some incarnation
//! of the far end has had it, so they are repeated for the next. While nothing happens to their flows, that is rare.

use std::collections::BTreeMap;

use scree_base::{Flow, Instant, Rope};

use crate::limits::{FLOW_STATUS_PERIOD, FLOW_STATUS_REPEATS, FLOW_STATUS_REST_PERIODS};
use crate::outbox::Outbox;

#[derive(Debug, Default)]
pub struct FlowStatuses {
    newest: BTreeMap<Flow, Rope>,
    /// One time for all, so that they share a packet.
    repeat_at: Instant,
    /// Since anything has happened.
    quiet_periods: u64,
}

impl FlowStatuses {
    pub fn set(&mut self, flow: Flow, item: Option<Rope>, outbox: &mut Outbox) {
        let Some(item) = item else { return drop(self.newest.remove(&flow)) };
        outbox.push_status(flow, item.clone());
        self.newest.insert(flow, item);
        self.stir();
    }

    pub fn stir(&mut self) {
        self.quiet_periods = 0;
    }

    /// None is repeated while it is under way, so nothing piles up during an outage.
    pub fn repeat_if_due(&mut self, now: Instant, outbox: &mut Outbox) {
        if self.repeat_at <= now {
            (self.repeat_at, self.quiet_periods) = (now + FLOW_STATUS_PERIOD, self.quiet_periods + 1);
            let is_due = self.is_lively() || self.quiet_periods.is_multiple_of(FLOW_STATUS_REST_PERIODS);
            for (&flow, item) in self.newest.iter().filter(|_| is_due) {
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

    pub fn is_lively(&self) -> bool {
        !self.is_empty() && self.quiet_periods <= FLOW_STATUS_REPEATS
    }
}
