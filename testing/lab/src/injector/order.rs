//! How events reach the one thread that may apply them, and how counts are read without it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use scree_base::NodeId;
use scree_faults::Fault;
use tokio::sync::oneshot;

use super::NodeReport;
use crate::board::{Board, Gauge};

pub struct Order {
    events: Bytes,
    at: Duration,
    outcome: oneshot::Sender<Result<(), Failure>>,
}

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
    pub fn new(events: Bytes, at: Duration) -> (Order, oneshot::Receiver<Result<(), Failure>>) {
        let (outcome, answer) = oneshot::channel();
        (Order { events, at, outcome }, answer)
    }

    pub(super) fn answer(self, inject: impl FnOnce(&[Fault], Duration) -> Result<(), Failure>) {
        let faults = serde_json::from_slice::<Vec<Fault>>(&self.events).map_err(|error| Failure::Refused(error.into()));
        self.outcome.send(faults.and_then(|faults| inject(&faults, self.at))).ok();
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
