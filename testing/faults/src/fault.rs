//! The events that the injector takes, in their JSON form.

use scree_base::NodeId;
use serde::{Deserialize, Serialize};

use crate::link::check_mbit_s;
use crate::{Corruption, Flap, LinkChange, Members, Shape};

/// `N` names a node. Only a timeline's file has other names than [`NodeId`]s.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub enum Fault<N = NodeId> {
    Corrupt {
        relays: Vec<N>,
        #[serde(rename = "as")]
        corruption: Corruption,
    },
    Heal {
        relays: Vec<N>,
    },
    LinkDown {
        links: Links,
    },
    LinkUp {
        links: Links,
    },
    Flap {
        links: Links,
        #[serde(flatten)]
        flap: Flap,
    },
    Shape {
        links: Links,
        #[serde(flatten)]
        shape: Shape,
    },
    /// Without `mbit_s` the line is lifted.
    Line {
        nodes: Vec<N>,
        mbit_s: Option<f64>,
    },
    Kill {
        nodes: Vec<N>,
        #[serde(default)]
        unsynced: Unsynced,
    },
    Pause {
        nodes: Vec<N>,
    },
    Resume {
        nodes: Vec<N>,
    },
    Snapshot {
        nodes: Vec<N>,
    },
    Start {
        nodes: Vec<N>,
        #[serde(default)]
        disk: Disk,
    },
    /// SIGTERM, as for maintenance. A leader hands over first.
    Stop {
        nodes: Vec<N>,
    },
    /// These members and their peers fall silent to each other, also across restarts.
    Isolate {
        nodes: Vec<N>,
    },
    Rejoin {
        nodes: Vec<N>,
    },
    /// These leaders are asked to make way for another member.
    Handover {
        nodes: Vec<N>,
    },
    /// Each sync of theirs takes at least this long, also across restarts. Without `ms` that is lifted.
    SlowSyncs {
        nodes: Vec<N>,
        #[serde(default)]
        ms: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Links {
    All,
    #[serde(untagged)]
    Pairs(Vec<(NodeId, NodeId)>),
}

/// The fate of what a killed node had written and not synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unsynced {
    #[default]
    Kept,
    Lost,
}

/// The data folder that a node starts on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    #[default]
    Kept,
    Empty,
    Snapshot,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFault {
    #[error("the mesh has no node {0}")]
    NoSuchNode(NodeId),
    #[error("the mesh has no link between {0} and {1}")]
    NoSuchLink(NodeId, NodeId),
    #[error("{0} is not a relay")]
    NotARelay(NodeId),
    #[error("{0} is not a member of a group")]
    NotAMember(NodeId),
    #[error("{0}")]
    OutOfRange(&'static str),
}

impl<N> Fault<N> {
    /// The nodes that it names, apart from the ends of links.
    pub fn nodes(&self) -> &[N] {
        match self {
            Fault::Corrupt { relays, .. } | Fault::Heal { relays } => relays,
            Fault::Line { nodes, .. }
            | Fault::Kill { nodes, .. }
            | Fault::Pause { nodes }
            | Fault::Resume { nodes }
            | Fault::Snapshot { nodes }
            | Fault::Start { nodes, .. }
            | Fault::Stop { nodes }
            | Fault::Isolate { nodes }
            | Fault::Rejoin { nodes }
            | Fault::Handover { nodes }
            | Fault::SlowSyncs { nodes, .. } => nodes,
            Fault::LinkDown { .. } | Fault::LinkUp { .. } | Fault::Flap { .. } | Fault::Shape { .. } => &[],
        }
    }

    /// The same event for other nodes. One about links stays as it is.
    pub fn with_nodes<M>(&self, nodes: Vec<M>) -> Fault<M> {
        match *self {
            Fault::Corrupt { corruption, .. } => Fault::Corrupt { relays: nodes, corruption },
            Fault::Heal { .. } => Fault::Heal { relays: nodes },
            Fault::Line { mbit_s, .. } => Fault::Line { nodes, mbit_s },
            Fault::Kill { unsynced, .. } => Fault::Kill { nodes, unsynced },
            Fault::Pause { .. } => Fault::Pause { nodes },
            Fault::Resume { .. } => Fault::Resume { nodes },
            Fault::Snapshot { .. } => Fault::Snapshot { nodes },
            Fault::Start { disk, .. } => Fault::Start { nodes, disk },
            Fault::Stop { .. } => Fault::Stop { nodes },
            Fault::Isolate { .. } => Fault::Isolate { nodes },
            Fault::Rejoin { .. } => Fault::Rejoin { nodes },
            Fault::Handover { .. } => Fault::Handover { nodes },
            Fault::SlowSyncs { ms, .. } => Fault::SlowSyncs { nodes, ms },
            Fault::LinkDown { ref links } => Fault::LinkDown { links: links.clone() },
            Fault::LinkUp { ref links } => Fault::LinkUp { links: links.clone() },
            Fault::Flap { ref links, flap } => Fault::Flap { links: links.clone(), flap },
            Fault::Shape { ref links, shape } => Fault::Shape { links: links.clone(), shape },
        }
    }
}

impl Fault {
    pub fn of_links(links: Links, change: LinkChange) -> Fault {
        match change {
            LinkChange::Down => Fault::LinkDown { links },
            LinkChange::Up => Fault::LinkUp { links },
            LinkChange::Flap(flap) => Fault::Flap { links, flap },
            LinkChange::Shape(shape) => Fault::Shape { links, shape },
        }
    }

    /// What it does to both directions of which links, if it is about links.
    pub fn link_change(&self) -> Option<(&Links, LinkChange)> {
        match self {
            Fault::LinkDown { links } => Some((links, LinkChange::Down)),
            Fault::LinkUp { links } => Some((links, LinkChange::Up)),
            Fault::Flap { links, flap } => Some((links, LinkChange::Flap(*flap))),
            Fault::Shape { links, shape } => Some((links, LinkChange::Shape(*shape))),
            _ => None,
        }
    }

    /// Whether it makes sense in a mesh with these [`scree_base::Topology::neighbours`].
    pub fn check(&self, neighbours: &[Vec<NodeId>], members: Members) -> Result<(), BadFault> {
        let exists = |node: NodeId| node.end().index() < neighbours.len() && usize::from(node.seat()) < members.count();
        if let Some(&node) = self.nodes().iter().find(|&&node| !exists(node)) {
            return Err(BadFault::NoSuchNode(node));
        }
        if let Some((links, change)) = self.link_change() {
            links.check(neighbours)?;
            change.check().map_err(BadFault::OutOfRange)?;
        }
        if let Fault::Corrupt { relays, .. } | Fault::Heal { relays } = self
            && let Some(&endpoint) = relays.iter().find(|node| !node.is_relay())
        {
            return Err(BadFault::NotARelay(endpoint));
        }
        if let Fault::Isolate { nodes } | Fault::Rejoin { nodes } | Fault::Handover { nodes } = self
            && let Some(&loner) = nodes.iter().find(|node| node.is_relay() || members.is_lone())
        {
            return Err(BadFault::NotAMember(loner));
        }
        match self {
            Fault::Corrupt { corruption, .. } => {
                corruption.attacks().try_for_each(|attack| attack.check()).map_err(BadFault::OutOfRange)
            }
            Fault::Line { mbit_s, .. } => check_mbit_s(*mbit_s).map_err(BadFault::OutOfRange),
            _ => Ok(()),
        }
    }
}

impl Links {
    fn check(&self, neighbours: &[Vec<NodeId>]) -> Result<(), BadFault> {
        let Links::Pairs(pairs) = self else { return Ok(()) };
        // A link names an end, and never one of its further members.
        let exists = |a: NodeId, b: NodeId| {
            b.seat() == 0 && neighbours.get(a.index()).is_some_and(|list| list.binary_search(&b).is_ok())
        };
        pairs.iter().find(|&&(a, b)| !exists(a, b)).map_or(Ok(()), |&(a, b)| Err(BadFault::NoSuchLink(a, b)))
    }
}

#[cfg(test)]
mod tests {
    use scree_base::Topology;

    use super::*;

    fn check(text: &str) -> Result<(), BadFault> {
        let fault: Fault = serde_json::from_str(text).unwrap();
        assert_eq!(serde_json::from_value::<Fault>(serde_json::to_value(&fault).unwrap()).unwrap(), fault);
        fault.check(
            &Topology { relays: 2, links: vec![(NodeId::SENDER, NodeId::relay(0))] }.neighbours(),
            Members::THREE,
        )
    }

    #[test]
    fn every_event_is_read_and_written() {
        for text in [
            r#"{"do":"corrupt","relays":["r1"],"as":{"kind":"delay","ms":4,"one_in":2,"after_packets":9}}"#,
            r#"{"do":"corrupt","relays":["r1"],"as":{"kind":"flood","mbit_s":1}}"#,
            r#"{"do":"corrupt","relays":["r1"],"as":{"kind":"warp+nursery+leak","packets":2,"share":0.3}}"#,
            r#"{"do":"heal","relays":["r0"]}"#,
            r#"{"do":"link_down","links":"all"}"#,
            r#"{"do":"link_up","links":[["r0","sender"]]}"#,
            r#"{"do":"flap","links":"all","up_s":[2,6],"down_s":[0.5,2],"seed":7}"#,
            r#"{"do":"shape","links":"all"}"#,
            r#"{"do":"shape","links":"all","delay_ms":2.5,"loss":0.01,"mbit_s":200}"#,
            r#"{"do":"shape","links":"all","jitter_ms":1}"#,
            r#"{"do":"line","nodes":["sender","r1"],"mbit_s":600}"#,
            r#"{"do":"line","nodes":["sender"]}"#,
            r#"{"do":"kill","nodes":["sender"],"unsynced":"lost"}"#,
            r#"{"do":"start","nodes":["sender"],"disk":"snapshot"}"#,
            r#"{"do":"stop","nodes":["sender.2","r0"]}"#,
            r#"{"do":"isolate","nodes":["sender","receiver.1"]}"#,
            r#"{"do":"rejoin","nodes":["sender"]}"#,
            r#"{"do":"handover","nodes":["sender.1"]}"#,
            r#"{"do":"slow_syncs","nodes":["sender.1"],"ms":30}"#,
            r#"{"do":"slow_syncs","nodes":["sender.1"]}"#,
        ] {
            assert_eq!(check(text), Ok(()), "{text}");
        }
    }

    #[test]
    fn nonsense_is_refused() {
        for text in [
            r#"{"do":"corrupt","relays":["sender"],"as":{"kind":"silent"}}"#,
            r#"{"do":"corrupt","relays":["r0"],"as":{"kind":"drop","one_in":0}}"#,
            r#"{"do":"corrupt","relays":["r0"],"as":{"kind":"jam+leak","share":2}}"#,
            r#"{"do":"pause","nodes":["r2"]}"#,
            r#"{"do":"link_up","links":[["r0","r1"]]}"#,
            r#"{"do":"flap","links":"all","up_s":[0,0],"down_s":[0,0]}"#,
            r#"{"do":"shape","links":"all","loss":1.5}"#,
            r#"{"do":"shape","links":"all","jitter_ms":-1}"#,
            r#"{"do":"line","nodes":["sender"],"mbit_s":0}"#,
            r#"{"do":"kill","nodes":["sender.3"]}"#,
            r#"{"do":"isolate","nodes":["r0"]}"#,
            r#"{"do":"link_up","links":[["r0","sender.1"]]}"#,
        ] {
            assert!(check(text).is_err(), "{text}");
        }
    }
}
