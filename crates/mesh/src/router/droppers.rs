//! Finds relays that lose a packet now and then, among links that flap and neighbours that lose far more.
//!
//! An outage loses a packet for good only if it lasts until the connection is given up. So what is lost on a link that
//! kept delivering was *dropped* by one of its ends, whatever they plead. Which end shows in their other links.
//! A plea that is shown to be false counts likewise, against the relays that can have caused it.

use std::array::from_fn;
use std::collections::BTreeMap;

use scree_base::NodeId;

use super::graph::{Edge, GOAL, Graph, Renumbering, Vertex};
use super::tuning::*;

/// For each of [`DROP_RATES`], the logarithm of how likely a relay is to have it, less a constant.
type Belief = [f64; DROP_RATES.len()];
/// The same as chances, which add up to 1.
type Chances = [f64; DROP_RATES.len()];

#[derive(Debug, Default)]
pub struct Droppers {
    /// By edge.
    links: Vec<Link>,
    /// By vertex.
    relays: Vec<Relay>,
    /// By the relays that answer for them.
    pleas: BTreeMap<Vec<NodeId>, FalsePleas>,
    judged_at: f64,
}

#[derive(Clone, Debug, Default)]
struct Link {
    /// The first and the latest of the acknowledgements that have come over it without a long silence.
    steady_since: f64,
    delivered_at: f64,
    /// When a hint last said that it was down.
    stalled_at: f64,
    /// Lately, and when the last was reported.
    drops: f64,
    dropped_at: f64,
}

#[derive(Clone, Debug, Default)]
struct Relay {
    /// Packets of data: lately, and since the last judgement.
    delivered: f64,
    unjudged: f64,
    /// That it drops any.
    chance: f64,
    is_suspect: bool,
}

/// Drops that one of several relays has covered with a false story.
#[derive(Debug, Default)]
struct FalsePleas {
    /// Lately, and when the last was reported.
    drops: f64,
    dropped_at: f64,
}

impl Droppers {
    pub fn renumber(&mut self, earlier: &Renumbering) {
        earlier.take_edges(&mut self.links);
        earlier.take_vertices(&mut self.relays);
    }

    pub fn advance(&mut self, now: f64, graph: &Graph) {
        if now - self.judged_at >= JUDGE_INTERVAL {
            let elapsed = now - std::mem::replace(&mut self.judged_at, now);
            self.fade(elapsed, graph);
            self.judge(graph);
        }
    }

    pub fn is_suspect(&self, vertex: Vertex) -> bool {
        self.relays[vertex].is_suspect
    }

    /// Whether recent drops may well be its own, if only because nothing tells it from its neighbour.
    pub fn is_possible(&self, vertex: Vertex) -> bool {
        self.relays[vertex].chance > SHOWN_CHANCE
    }

    /// Whether it leads to a suspect, or has had so many drops that it does not matter whose they were.
    pub fn is_shunned(&self, graph: &Graph, edge: Edge) -> bool {
        self.is_suspect(graph.head[edge]) || self.links[edge].drops > SHUNNED_DROPS
    }

    pub fn start_afresh(&mut self, graph: &Graph, vertex: Vertex) {
        self.relays[vertex] = Relay::default();
        self.pleas.retain(|relays, _| !relays.contains(&graph.names[vertex]));
        graph.next_hops[vertex].iter().flat_map(|&edge| [edge, edge ^ 1]).for_each(|edge| self.links[edge].drops = 0.0);
    }

    /// Only data clears a relay, which could spare whatever is small.
    pub fn handle_delivered(&mut self, now: f64, graph: &Graph, path: &[Edge], is_data: bool) {
        for &edge in path {
            let link = &mut self.links[edge];
            link.steady_since = if now - link.delivered_at < OUTAGE_MIN { link.steady_since } else { now };
            link.delivered_at = now;
            self.relays[graph.head[edge]].unjudged += f64::from(is_data);
        }
    }

    /// A hint says that the link is down.
    pub fn handle_stalled(&mut self, now: f64, edge: Edge) {
        self.links[edge].stalled_at = now;
    }

    pub fn has_stalled_since(&self, edge: Edge, at: f64) -> bool {
        self.links[edge].stalled_at > at
    }

    /// Whether acknowledgements came over it before `from` and after `until`, with no time for an outage between any two.
    pub fn has_worked(&self, edge: Edge, [from, until]: [f64; 2]) -> bool {
        self.links[edge].steady_since < from && self.links[edge].delivered_at > until
    }

    /// A dropper can save up its share, so a burst counts for as many as either end can have saved, unless it is excused.
    pub fn handle_drop(&mut self, graph: &Graph, edge: Edge, [sent_at, lost_at]: [f64; 2], is_burst_excused: bool) {
        let saved = self.saved([graph.tail(edge), graph.head[edge]].into_iter().filter(|&end| end > GOAL));
        let link = &mut self.links[edge];
        let is_repeat = sent_at <= link.dropped_at && (is_burst_excused || link.drops + 1.0 > saved);
        if !is_repeat {
            (link.drops, link.dropped_at) = (link.drops + 1.0, lost_at);
        }
    }

    /// One of these nodes has dropped a packet, or has made it seem so. A burst counts as it does on a link.
    pub fn handle_false_plea(&mut self, graph: &Graph, mut nodes: Vec<NodeId>, [sent_at, lost_at]: [f64; 2]) {
        nodes.retain(|node| node.is_relay());
        let saved = self.saved(vertices(graph, &nodes));
        let pleas = self.pleas.entry(nodes).or_default();
        if sent_at > pleas.dropped_at || pleas.drops + 1.0 <= saved {
            (pleas.drops, pleas.dropped_at) = (pleas.drops + 1.0, lost_at);
        }
        if self.pleas.len() > PLEAS_MAX {
            let oldest = self.pleas.values().map(|it| it.dropped_at).fold(f64::MAX, f64::min);
            self.pleas.retain(|_, it| it.dropped_at > oldest);
        }
    }

    /// The most drops that any of these can have saved up.
    fn saved(&self, relays: impl Iterator<Item = Vertex>) -> f64 {
        relays.map(|relay| SAVED_SHARE * self.relays[relay].delivered).fold(0.0, f64::max)
    }

    /// What is known of a relay gives way to its newer packets. By time alone it fades slowly, or a relay would be
    /// cleared just for having been routed round.
    fn fade(&mut self, elapsed: f64, graph: &Graph) {
        let kept = |relay: &Relay| (-elapsed / DROP_MEMORY - relay.unjudged / DROP_MEMORY_PACKETS).exp();
        for (edge, link) in self.links.iter_mut().enumerate().filter(|(_, link)| link.drops > 0.0) {
            let [upstream, downstream] = [graph.tail(edge), graph.head[edge]].map(|end| kept(&self.relays[end]));
            let kept = if graph.tail(edge) <= GOAL { downstream } else { upstream.max(downstream) };
            link.drops = if link.drops < DROPS_MIN { 0.0 } else { link.drops * kept };
        }
        self.pleas.retain(|relays, pleas| {
            pleas.drops *= vertices(graph, relays).map(|vertex| kept(&self.relays[vertex])).fold(0.0, f64::max);
            // Those that are left in the working set do not answer for one that has gone.
            pleas.drops >= DROPS_MIN && vertices(graph, relays).count() == relays.len()
        });
        for relay in &mut self.relays {
            (relay.delivered, relay.unjudged) = ((relay.delivered + relay.unjudged) * kept(relay), 0.0);
        }
    }

    /// Belief propagation: each charge tells each relay that answers for it what the others leave unexplained. So a
    /// relay is cleared of an old drop as soon as its neighbour is seen to drop elsewhere too.
    fn judge(&mut self, graph: &Graph) {
        let links = self.links.iter().enumerate().filter(|(_, link)| link.drops > 0.0);
        let links = links.map(|(edge, link)| (vec![graph.tail(edge), graph.head[edge]], link.drops, ACCIDENT_RATE));
        let pleas = self
            .pleas
            .iter()
            .map(|(relays, pleas)| (vertices(graph, relays).collect(), pleas.drops, PLEA_ACCIDENT_RATE));
        let charges: Vec<(Vec<Vertex>, f64, f64)> = links.chain(pleas).collect();
        let mut beliefs: Vec<Belief> = (0..self.relays.len()).map(|vertex| self.prior(vertex)).collect();
        let mut told: Vec<_> = charges.iter().map(|(accused, ..)| vec![Belief::default(); accused.len()]).collect();
        for _ in 0..JUDGE_ROUNDS {
            for ((accused, drops, accident_rate), told) in charges.iter().zip(&mut told) {
                for (&vertex, told) in accused.iter().zip(&*told) {
                    beliefs[vertex] = from_fn(|rate| beliefs[vertex][rate] - told[rate]);
                }
                let others = highest_of_others(accused.iter().map(|&vertex| chances(beliefs[vertex])).collect());
                for ((&vertex, told), others) in accused.iter().zip(told).zip(others) {
                    *told = unexplained(*drops, *accident_rate, others);
                    beliefs[vertex] = from_fn(|rate| beliefs[vertex][rate] + told[rate]);
                }
            }
        }
        for (relay, belief) in self.relays.iter_mut().zip(beliefs) {
            relay.chance = 1.0 - chances(belief)[0];
            relay.is_suspect = relay.chance > if relay.is_suspect { POSSIBLE_CHANCE } else { SUSPECT_CHANCE };
        }
    }

    /// From its deliveries alone.
    fn prior(&self, vertex: Vertex) -> Belief {
        let chance = if vertex > GOAL { DROPPER_PRIOR } else { 0.0 };
        DROP_RATES.map(|rate| if rate > 0.0 { chance.ln() - rate * self.relays[vertex].delivered } else { 0.0 })
    }
}

fn vertices(graph: &Graph, nodes: &[NodeId]) -> impl Iterator<Item = Vertex> {
    nodes.iter().filter_map(|&node| graph.vertex(node))
}

/// For each of these relays, the chances of the highest rate among the rest.
fn highest_of_others(relays: Vec<Chances>) -> Vec<Chances> {
    let none: Chances = from_fn(|rate| f64::from(rate == 0));
    let so_far = |highest: &mut Chances, next: &Chances| Some(std::mem::replace(highest, higher(*highest, *next)));
    let after: Vec<Chances> = relays.iter().rev().scan(none, so_far).collect();
    relays.iter().scan(none, so_far).zip(after.into_iter().rev()).map(|(before, after)| higher(before, after)).collect()
}

fn higher(one: Chances, other: Chances) -> Chances {
    from_fn(|rate| one[rate] * other[..=rate].iter().sum::<f64>() + other[rate] * one[..rate].iter().sum::<f64>())
}

/// What so many drops say of one relay, given what is believed of the others.
fn unexplained(drops: f64, accident_rate: f64, others: Chances) -> Belief {
    DROP_RATES.map(|own| {
        let odds = |rate: f64| (1.0 + (own + rate) / accident_rate).powf(drops.min(DROPS_MAX));
        DROP_RATES.into_iter().zip(others).map(|(rate, chance)| chance * odds(rate)).sum::<f64>().ln()
    })
}

fn chances(belief: Belief) -> Chances {
    let most = belief.into_iter().fold(f64::MIN, f64::max);
    let weights = belief.map(|log| (log - most).exp());
    weights.map(|weight| weight / weights.iter().sum::<f64>())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Relay 0 comes after the sender, and relays 1 to 3 lie between it and the receiver.
    struct Fan {
        graph: Graph,
        droppers: Droppers,
        now: f64,
    }

    impl Fan {
        fn new() -> Fan {
            let (ends, hub) = ([NodeId::SENDER, NodeId::RECEIVER], NodeId::relay(0));
            let spokes = (1..4).map(NodeId::relay).flat_map(|relay| [(hub, relay), (relay, ends[1])]);
            let (graph, mut droppers) = (Graph::new(ends, spokes.chain([(ends[0], hub)])), Droppers::default());
            droppers.renumber(&graph.renumbering(&Graph::default()));
            Fan { graph, droppers, now: LONG_MEMORY }
        }

        fn path(&self, spoke: u32) -> Vec<Edge> {
            self.graph.follow([NodeId::relay(0), NodeId::relay(spoke), NodeId::RECEIVER])
        }

        fn deliver(&mut self, spoke: u32, packets: u32) {
            for _ in 0..packets {
                self.now += 1.0;
                self.droppers.handle_delivered(self.now, &self.graph, &self.path(spoke), true);
                self.droppers.advance(self.now, &self.graph);
            }
        }

        /// One of 2,000 packets is lost on that link of the path, which is then silent for so long.
        fn lose(&mut self, spoke: u32, place: usize, silence: f64) {
            self.deliver(spoke, 1000);
            let sent_at = self.now;
            self.now += silence;
            self.deliver(spoke, 100);
            let (edge, lost_at) = (self.path(spoke)[place], sent_at + 50.0);
            if self.droppers.has_worked(edge, [sent_at, lost_at]) {
                self.droppers.handle_drop(&self.graph, edge, [sent_at, lost_at], false);
            }
            self.deliver(spoke, 900);
        }

        fn suspects(&self) -> Vec<u32> {
            (0..4).filter(|&it| self.droppers.is_suspect(self.graph.vertex(NodeId::relay(it)).unwrap())).collect()
        }
    }

    #[test]
    fn drops_on_many_links_are_their_common_ends_and_outages_are_nobodys() {
        for (silence, suspects) in [(0.0, vec![0]), (OUTAGE_MIN, vec![])] {
            let mut fan = Fan::new();
            (1..4).for_each(|spoke| fan.lose(spoke, 1, silence));
            assert_eq!(fan.suspects(), suspects);
        }
    }

    #[test]
    fn a_relay_is_cleared_when_its_neighbours_drop_elsewhere_too() {
        let mut fan = Fan::new();
        for place in [1, 2, 2] {
            (1..4).for_each(|spoke| fan.lose(spoke, place, 0.0));
        }
        assert_eq!(fan.suspects(), [1, 2, 3]);
    }

    #[test]
    fn a_relay_that_swallows_the_hints_of_others_is_itself_suspected() {
        let mut fan = Fan::new();
        for spoke in (1..4).cycle().take(60) {
            fan.droppers.handle_false_plea(&fan.graph, [0, spoke].map(NodeId::relay).into(), [fan.now, fan.now + 50.0]);
            fan.deliver(spoke, 1000);
            assert!(fan.suspects().iter().all(|&suspect| suspect == 0));
        }
        assert_eq!(fan.suspects(), [0]);
    }

    #[test]
    fn a_suspicion_fades_without_any_traffic() {
        let mut fan = Fan::new();
        (0..60).for_each(|_| fan.lose(1, 2, 0.0));
        assert_eq!(fan.suspects(), [1]);
        fan.droppers.advance(fan.now + 5.0 * DROP_MEMORY, &fan.graph);
        assert!(fan.suspects().is_empty());
    }
}
