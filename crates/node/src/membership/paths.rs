//! How much of a topology has to fail before the stream stops.

use std::fmt;
use std::iter::successors;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use petgraph::algo::{dinics, dominators};
use petgraph::graph::{DiGraph, EdgeIndex, NodeIndex};
use petgraph::visit::{Bfs, EdgeRef};
use scree_base::{Labels, NodeId, Topology};
use scree_mesh::limits::{END_LINKS_MAX, WORKING_NODES_MAX};

use super::outages::Outage;

/// More than any flow, so that only relays are ever the bottleneck.
const LINK_CAPACITY: u32 = u32::MAX / 2;
/// Five times the largest mesh that was tried. A slip of the finger must not take all memory.
const RELAYS_MAX: u32 = 1_000_000;

/// Says what must fall to cut the stream. It refuses a topology that is not fit to be signed.
pub fn strength(topology: &Topology, labels: &Labels) -> Result<String> {
    let paths = labels.annotate(&Paths::require(topology)?.to_string());
    let labels = &labels.clone().with_one_spelling();
    let outages = [
        ("providers", Outage::find(topology, labels, |label| &label.provider)),
        ("regions", Outage::find(topology, labels, |label| &label.region)),
    ];
    let outages = outages.into_iter().filter_map(|(what, outage)| Some(format!("{what} that must fall: {}", outage?)));
    Ok([paths].into_iter().chain(outages).chain(advice(topology)).join("\n"))
}

/// Among more relays than an end plans with, its own neighbours are what runs out when machines are lost.
fn advice(topology: &Topology) -> Option<String> {
    let count = |end| topology.links.iter().filter(|&&(a, b)| a == end || b == end).count();
    let fewest = count(NodeId::SENDER).min(count(NodeId::RECEIVER));
    (topology.linked_relays().count() + 2 > WORKING_NODES_MAX && fewest < END_LINKS_MAX).then(|| {
        format!(
            "advice: an end has only {fewest} neighbours. Give each {END_LINKS_MAX}, on as many machines as you can"
        )
    })
}

#[derive(Debug, PartialEq, Eq)]
pub struct Paths {
    /// The relays of as many paths from sender to receiver as can have none in common.
    pub disjoint: Vec<Vec<NodeId>>,
    /// One of the smallest sets of relays without which no path over relays is left.
    pub cut: Vec<NodeId>,
    /// Those that every path crosses.
    pub choke_points: Vec<NodeId>,
}

impl Paths {
    /// Of a topology that is fit to be signed.
    pub fn require(topology: &Topology) -> Result<Paths> {
        ensure!(topology.relays <= RELAYS_MAX, "a mesh may have {RELAYS_MAX} relays, and this has {}", topology.relays);
        topology.check().context("the topology is broken")?;
        let paths = Paths::find(topology);
        ensure!(!paths.disjoint.is_empty(), "these links would leave no path from the sender to the receiver");
        Ok(paths)
    }

    /// By Menger's theorem, as the largest flow when each relay is an edge that carries 1.
    pub fn find(topology: &Topology) -> Paths {
        let (source, sink) = (way_out(NodeId::SENDER), way_in(NodeId::RECEIVER));
        let network = network(topology);
        let (_, flows) = dinics(&network, source, sink);
        let takers = |node| {
            let used = network.edges(way_out(node)).filter(|edge| flows[edge.id().index()] > 0);
            used.map(|edge| NodeId::from_index(edge.target().index() / 2))
        };
        let onward = |first| successors(Some(first), |&node| takers(node).next()).take_while(|node| node.is_relay());
        let disjoint = takers(NodeId::SENDER).map(|first| onward(first).collect()).collect();

        let residual = residual(&network, &flows);
        let mut search = Bfs::new(&residual, source);
        while search.next(&residual).is_some() {}
        let is_reached = |point: NodeIndex| search.discovered.contains(point.index());
        let relays = || topology.nodes().filter(|node| node.is_relay());
        let cut = relays().filter(|&relay| is_reached(way_in(relay)) && !is_reached(way_out(relay))).collect();

        let dominators = dominators::simple_fast(&network, source);
        let unavoidable = dominators.dominators(sink).into_iter().flatten().collect_vec();
        let choke_points = relays().filter(|&relay| unavoidable.contains(&way_in(relay))).collect();
        Paths { disjoint, cut, choke_points }
    }
}

impl fmt::Display for Paths {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let list = |relays: &[NodeId]| if relays.is_empty() { "none".to_owned() } else { relays.iter().join(" ") };
        writeln!(f, "disjoint paths: {}", self.disjoint.len())?;
        writeln!(f, "narrowest place: {}", list(&self.cut))?;
        write!(f, "choke points: {}", list(&self.choke_points))
    }
}

/// Each node is two points, a way in and a way out, and a relay's are joined by an edge that carries 1.
fn network(topology: &Topology) -> DiGraph<(), u32> {
    let mut network = DiGraph::new();
    (0..2 * topology.node_count()).for_each(|_| _ = network.add_node(()));
    for (node, peers) in topology.nodes().zip(topology.neighbours()) {
        network.extend_with_edges(node.is_relay().then_some((way_in(node), way_out(node), 1)));
        let capacity = |peer: NodeId| if node.is_relay() || peer.is_relay() { LINK_CAPACITY } else { 1 };
        network.extend_with_edges(peers.into_iter().map(|peer| (way_out(node), way_in(peer), capacity(peer))));
    }
    network
}

/// The ways by which more could flow, or some flow back.
fn residual(network: &DiGraph<(), u32>, flows: &[u32]) -> DiGraph<(), u32> {
    let has_room = |edge: EdgeIndex, &capacity| (flows[edge.index()] < capacity).then_some(capacity);
    let mut residual = network.filter_map(|_, ()| Some(()), has_room);
    let used = network.raw_edges().iter().zip(flows).filter(|(_, flow)| **flow > 0);
    residual.extend_with_edges(used.map(|(edge, &flow)| (edge.target(), edge.source(), flow)));
    residual
}

fn way_in(node: NodeId) -> NodeIndex {
    NodeIndex::new(2 * node.index())
}

fn way_out(node: NodeId) -> NodeIndex {
    NodeIndex::new(2 * node.index() + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each chain is a row of names, of which each is linked to the next.
    fn paths(chains: &[&str]) -> (usize, String, String) {
        let links = chains.iter().flat_map(|chain| chain.split(' ').map(|name| name.parse().unwrap()).tuple_windows());
        let Paths { disjoint, cut, choke_points } = Paths::find(&Topology { relays: 6, links: links.collect() });
        (disjoint.len(), cut.iter().join(" "), choke_points.iter().join(" "))
    }

    #[test]
    fn paths_are_counted_by_relays_and_not_by_links() {
        let hourglass = ["sender r0 r2 r3 r5 receiver", "sender r1 r2 r4 r5"];
        assert_eq!(paths(&hourglass), (1, "r2".into(), "r2 r5".into()));
        let shortest_blocks_both = ["sender r0 r1 receiver", "r0 r2 r3 receiver", "sender r4 r5 r1"];
        assert_eq!(paths(&shortest_blocks_both), (2, "r0 r4".into(), String::new()));
        assert_eq!(paths(&["sender r0 receiver sender"]), (2, "r0".into(), String::new()));
        assert_eq!(paths(&["sender r0", "r1 receiver"]), (0, String::new(), String::new()));
    }
}
