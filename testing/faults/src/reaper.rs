//! An adversary that watches the traffic, and puts the relays that carry it out of action.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use scree_base::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Disk, Fault, Unsynced};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reaper {
    pub every_s: f64,
    pub count: usize,
    /// The relays are dealt in turn to so many machines, and `count` is of whole machines.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machines: Option<NonZeroUsize>,
    pub blow: Blow,
    /// How long after a blow its victims come back.
    pub down_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Blow {
    Kill,
    Pause,
}

impl Reaper {
    /// It goes by the traffic of this span before a blow, since routes that were busy earlier may be out of use.
    pub const WATCH_S: f64 = 0.5;

    /// One turn, given the payload bytes that each node has just sent: the blow, and its cure.
    pub fn strike(&self, traffic: impl IntoIterator<Item = (NodeId, u64)>) -> [Fault; 2] {
        let mut machines = BTreeMap::<usize, (u64, Vec<NodeId>)>::new();
        for (relay, bytes) in traffic.into_iter().filter(|(node, _)| node.is_relay()) {
            let machine = machines.entry(relay.index() % self.machines.unwrap_or(NonZeroUsize::MAX)).or_default();
            machine.0 += bytes;
            machine.1.push(relay);
        }
        let mut carriers: Vec<_> = machines.into_values().filter(|&(bytes, _)| bytes > 0).collect();
        carriers.sort_by_key(|&(bytes, _)| Reverse(bytes));
        let nodes: Vec<_> = carriers.into_iter().take(self.count).flat_map(|(_, relays)| relays).collect();
        match self.blow {
            Blow::Kill => [
                Fault::Kill { nodes: nodes.clone(), unsynced: Unsynced::default() },
                Fault::Start { nodes, disk: Disk::Kept },
            ],
            Blow::Pause => [Fault::Pause { nodes: nodes.clone() }, Fault::Resume { nodes }],
        }
    }

    pub(crate) fn has_time_to_watch(&self) -> bool {
        self.down_s >= 0.0 && self.down_s + Self::WATCH_S <= self.every_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_fells_the_busiest_relays_and_no_endpoint() {
        let reaper = Reaper { every_s: 10.0, count: 2, machines: None, blow: Blow::Pause, down_s: 5.0 };
        let traffic = (0..).map(NodeId::relay).zip([10, 50, 0, 30]).chain([(NodeId::SENDER, 90)]);
        let nodes = vec![NodeId::relay(1), NodeId::relay(3)];
        assert_eq!(reaper.strike(traffic), [Fault::Pause { nodes: nodes.clone() }, Fault::Resume { nodes }]);
    }

    #[test]
    fn the_busiest_machine_takes_its_idle_relays_with_it() {
        let reaper = Reaper { every_s: 10.0, count: 1, machines: NonZeroUsize::new(2), blow: Blow::Pause, down_s: 5.0 };
        let [blow, _] = reaper.strike((0..).map(NodeId::relay).zip([30, 50, 0, 0, 30, 0]));
        assert_eq!(blow.nodes(), [0, 2, 4].map(NodeId::relay));
    }
}
