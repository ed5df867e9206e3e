//! What a run needs of an injector, whether the mesh is on this machine or on many.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use scree_base::NodeId;
use scree_faults::Fault;

use super::{Client, NodeReport};
use crate::kernel::Strain;
use crate::usage::{MachineUsage, ProcessUsage};

pub trait Control: Sync {
    /// Returns once all are in force.
    fn inject(&self, faults: &[Fault]) -> Result<()>;

    /// May return before they are in force. The order of all events is kept.
    fn dispatch(&self, faults: &[Fault]) -> Result<()> {
        self.inject(faults)
    }

    /// How far ahead of their time it wants the events that can be foretold, if at all.
    fn notice(&self) -> Option<Duration> {
        None
    }

    /// Each list takes effect at its time, on [the clock](crate::clock). Only for one that wants notice.
    fn foretell(&self, _lists: &[(Duration, Vec<Fault>)]) -> Result<()> {
        unreachable!("it wants no notice")
    }

    fn nodes(&self) -> Result<BTreeMap<NodeId, NodeReport>>;

    /// Of each machine that answers.
    fn usage(&self) -> Result<Vec<Option<MachineUsage>>>;

    /// As much of the usage as is cheap enough to take every second.
    fn glance(&self, _reports: &BTreeMap<NodeId, NodeReport>) -> Vec<(NodeId, ProcessUsage)> {
        Vec::new()
    }

    /// A place in the host list.
    fn machine_of(&self, node: NodeId) -> usize;

    fn reach(&self) -> Reach;

    /// Of the kernel network, if that is in use.
    fn strain(&self) -> Result<Option<Strain>> {
        Ok(None)
    }
}

/// How well the injector is in touch with its machines.
pub struct Reach {
    pub machines: usize,
    pub out_of_touch: Vec<usize>,
    /// For each machine, the longest that dispatched or foretold events took to be in force.
    pub lags_max: Vec<Duration>,
}

/// A mesh on this machine.
pub struct Local {
    pub client: Client,
    pub dir: PathBuf,
}

impl Control for Local {
    fn inject(&self, faults: &[Fault]) -> Result<()> {
        self.client.inject(faults)
    }

    fn nodes(&self) -> Result<BTreeMap<NodeId, NodeReport>> {
        self.client.nodes()
    }

    fn usage(&self) -> Result<Vec<Option<MachineUsage>>> {
        Ok(vec![Some(MachineUsage::measure(&self.nodes()?, &self.dir))])
    }

    fn glance(&self, reports: &BTreeMap<NodeId, NodeReport>) -> Vec<(NodeId, ProcessUsage)> {
        ProcessUsage::of_nodes(reports)
    }

    fn machine_of(&self, _: NodeId) -> usize {
        0
    }

    fn reach(&self) -> Reach {
        Reach { machines: 1, out_of_touch: Vec::new(), lags_max: Vec::new() }
    }

    fn strain(&self) -> Result<Option<Strain>> {
        Ok(serde_json::from_slice(&self.client.get("/network")?)?)
    }
}
