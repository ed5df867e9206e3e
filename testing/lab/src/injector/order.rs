//! How events reach the one thread that may apply them, and how counts are read without it.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use scree_base::NodeId;
use scree_faults::Fault;
use tokio::sync::oneshot;

use super::NodeReport;
use crate::board::{Board, Gauge};
use crate::clock;

pub struct Order {
    events: Bytes,
    at: Duration,
    is_foretold: bool,
    outcome: oneshot::Sender<Result<Duration, Failure>>,
}

/// If all went well, how long after their time the events were in force.
pub type Outcome = oneshot::Receiver<Result<Duration, Failure>>;

/// The orders that have come ahead of their time, the earliest first.
#[derive(Default)]
pub(super) struct Agenda(VecDeque<Order>);

pub enum Failure {
    /// The events make no sense, and none was applied.
    Refused(anyhow::Error),
    /// The machine or a node let us down part of the way through.
    Broken(anyhow::Error),
}

#[derive(Clone)]
pub struct Boards(pub(super) Arc<[(NodeId, Arc<Board>)]>);

impl Order {
    /// `events` is a list in JSON. Changes of links count from `at`.
    pub fn new(events: Bytes, at: Duration) -> (Order, Outcome) {
        let (outcome, answer) = oneshot::channel();
        (Order { events, at, is_foretold: false, outcome }, answer)
    }

    /// It waits for its time.
    pub fn foretold(events: Bytes, at: Duration) -> (Order, Outcome) {
        let (order, outcome) = Order::new(events, at);
        (Order { is_foretold: true, ..order }, outcome)
    }

    pub(super) fn answer(self, inject: impl FnOnce(&[Fault], Duration) -> Result<(), Failure>) {
        let faults = serde_json::from_slice::<Vec<Fault>>(&self.events).map_err(|error| Failure::Refused(error.into()));
        let outcome = faults.and_then(|faults| inject(&faults, self.at.min(clock::now())));
        self.outcome.send(outcome.map(|()| clock::now().saturating_sub(self.at))).ok();
    }
}

impl Agenda {
    pub fn next_at(&self) -> Option<Duration> {
        self.0.front().map(|order| order.at)
    }

    /// Returns the orders to apply now. One that cannot wait comes after all that were foretold for before its time.
    pub fn take_due(&mut self, now: Duration, arrival: Option<Order>) -> Vec<Order> {
        let mut until = now;
        if let Some(order) = arrival {
            until = if order.is_foretold { now } else { now.max(order.at) };
            self.0.insert(self.0.partition_point(|other| other.at <= order.at), order);
        }
        self.0.drain(..self.0.partition_point(|order| order.at <= until)).collect()
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Failure::Refused(reason) | Failure::Broken(reason)) = self;
        write!(f, "{reason:#}")
    }
}

impl Boards {
    pub fn reports(&self) -> BTreeMap<NodeId, NodeReport> {
        let report = |board: &Board| NodeReport {
            pid: Some(board.get(Gauge::Pid) as u32).filter(|&pid| pid != 0),
            corrupt: board.orders().get().is_some(),
            bytes_out: board.get(Gauge::BytesOut),
            payload_bytes_out: board.get(Gauge::PayloadBytesOut),
            stamp_bytes_out: board.get(Gauge::StampBytesOut),
            packets_harmed: board.get(Gauge::PacketsHarmed),
        };
        self.0.iter().map(|(node, board)| (*node, report(board))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_foretold_order_waits_for_its_time_or_for_a_later_one_that_cannot_wait() {
        let (mut agenda, s) = (Agenda::default(), Duration::from_secs);
        let mut due = |now, arrival: Option<(Order, Outcome)>| {
            Vec::from_iter(agenda.take_due(s(now), arrival.map(|it| it.0)).iter().map(|order| order.at.as_secs()))
        };
        for at in [2, 4, 6] {
            assert!(due(1, Some(Order::foretold(Bytes::new(), s(at)))).is_empty());
        }
        assert_eq!(due(2, None), [2]);
        assert_eq!(due(3, Some(Order::new(Bytes::new(), s(5)))), [4, 5]);
        assert_eq!(due(9, Some(Order::foretold(Bytes::new(), s(7)))), [6, 7]);
    }
}
