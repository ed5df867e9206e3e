//! Looks for a path while the stream is behind. It believes nothing about relays, and counts only what became of its
//! own trials, so a gang that has spoilt the reputations has not spoilt this.

use itertools::{Itertools, chain};
use rand::Rng;
use rand::seq::IndexedRandom;
use scree_base::{Meter, NodeId};

use super::graph::{Edge, GOAL, ORIGIN, Renumbering, Tree};
use super::map::Map;
use super::tuning::*;

#[derive(Debug, Default)]
pub struct Search {
    /// By edge, for both ways of its link.
    records: Vec<Record>,
    /// Scores count only by how they stand to this.
    level: f64,
    /// Toward the far end: by the weights, and by the count of links alone.
    tree: Tree,
    shortest: Tree,
    /// In a vast mesh, the longest ways that trials have been passed along.
    trails: Vec<Vec<Edge>>,
    failures: usize,
    served_at: f64,
    draws: usize,
    trials: usize,
    candidates: Vec<Candidate>,
    /// How many new paths get a whole packet at once, since small ones are being served.
    large_trials: f64,
}

#[derive(Clone, Debug, Default)]
struct Record {
    /// Failures, less credit for being crossed, and the weight that follows from that.
    score: f64,
    weight: f64,
    blamed_at: f64,
    /// What it has lately delivered, in whole packets or through a queue.
    carried_bytes: Meter,
    /// Under way.
    trials: f64,
    /// Its downstream node has passed a trial on, as the next relay has confirmed.
    was_crossed: bool,
}

/// A path whose last trial was served. It earns more, so every path ends as a failure or full.
#[derive(Clone, Debug, Default)]
pub struct Candidate {
    pub path: Vec<Edge>,
    pub credit_bytes: f64,
    flying_bytes: f64,
    pub delivered_bytes: f64,
}

impl Search {
    pub fn renumber(&mut self, earlier: &Renumbering, later: &Renumbering) {
        earlier.take_edges(&mut self.records);
        self.reweigh();
        self.draws = 0;
        self.candidates
            .retain_mut(|it| it.path.iter_mut().all(|edge| later.edge(*edge).map(|new| *edge = new).is_some()));
    }

    /// More trials than one for every other link would only meet the same faults.
    pub fn has_room(&self) -> bool {
        self.trials.max(self.candidates.len()) <= self.records.len() / 4
    }

    /// The lightest path or else any shortest one, unless it is crowded, and whether it is to get a whole packet.
    pub fn draw(&mut self, map: &Map, rng: &mut impl Rng) -> Option<(Vec<Edge>, bool)> {
        if self.draws == 0 {
            self.shortest = downhill_tree(map, |_| 1.0);
        }
        if self.draws.is_multiple_of(SEARCH_DRAWS) {
            self.tree = downhill_tree(map, |edge| self.cost(map, edge));
            self.trails = if map.is_vast { self.longest_trails(map) } else { Vec::new() };
        }
        self.draws += 1;
        let has_room = |path: &[Edge]| {
            path.iter().any(|edge| self.records[edge & !1].trials * (path.len() as f64) < PATH_TRIAL_FRAMES_MAX)
        };
        let is_open = |path: &Vec<Edge>| path.iter().all(|&edge| is_clear(map, edge)) && has_room(path);
        // With stolen keys a gang can lead the weights where it likes, but not these.
        if self.draws.is_multiple_of(2)
            && map.now - self.served_at > BLIND_AFTER_RTTS * map.rtt
            && let Some(path) = walk(map, &self.shortest, |_| 1.0, rng).filter(is_open)
        {
            return Some((path, false));
        }
        // Each new working set brings more short paths than can be tried, so a long one would never be the lightest.
        if self.draws % 4 == 1
            && let Some(path) = self.extend_trail(map, rng).filter(is_open)
        {
            return Some((path, false));
        }
        let path = walk(map, &self.tree, |edge| self.cost(map, edge), rng).filter(is_open)?;
        let worst = path.iter().map(|edge| self.records[edge & !1].score).fold(f64::MIN, f64::max);
        if worst > self.level + SCORE_HEIGHT {
            self.level = worst - 1.0;
            self.reweigh();
        }
        // A second whole packet on the same links would show nothing more, and may swamp them.
        let is_large = self.large_trials > 0.0 && path.iter().any(|edge| self.records[edge & !1].trials < 1.0);
        self.large_trials -= f64::from(is_large);
        Some((path, is_large))
    }

    /// Of those that have room, and have earned `bytes` or are idle, the one that has delivered most.
    pub fn candidate(&self, map: &Map, bytes: f64) -> Option<Candidate> {
        let ready = self.candidates.iter().filter(|it| it.credit_bytes >= bytes || it.flying_bytes < 1.0);
        let ready = ready.filter(|it| it.path.iter().all(|&edge| map.delays.fill(edge) < TRIAL_FILL));
        ready.max_by(|a, b| a.delivered_bytes.total_cmp(&b.delivered_bytes)).cloned()
    }

    /// The relays that trials have got to, over the lightest links first.
    pub fn reached(&self, map: &Map) -> Vec<NodeId> {
        let distance = self.crossed(map).distance;
        let relays = (GOAL + 1..distance.len()).filter(|&vertex| distance[vertex].is_finite());
        relays.sorted_by_key(|&vertex| distance[vertex].to_bits()).map(|vertex| map.graph.names[vertex]).collect()
    }

    /// The links that trials have crossed or are on. Without them the search would begin again from further back.
    pub fn trodden(&self) -> impl Iterator<Item = Edge> {
        self.records.iter().positions(|record| record.was_crossed || record.trials > 0.0)
    }

    /// An end was away, so that trials failed on honest paths too.
    pub fn forget(&mut self, now: f64) {
        (self.level, self.served_at, self.large_trials, self.draws) = (0.0, now, 0.0, 0);
        self.records.iter_mut().for_each(|record| (record.score, record.blamed_at) = (0.0, now));
        self.reweigh();
    }

    /// Scores outlive a pause, and candidates do not.
    pub fn rest(&mut self) {
        self.candidates.clear();
    }

    /// The path has worked for somebody else.
    pub fn hint(&mut self, path: &[Edge]) {
        self.enter(path);
    }

    pub fn handle_carried(&mut self, now: f64, path: &[Edge], bytes: f64) {
        for edge in path {
            self.records[edge & !1].carried_bytes.add(now, LONG_MEMORY, bytes);
        }
    }

    pub fn handle_sent(&mut self, path: &[Edge], bytes: f64) {
        self.count(path, 1);
        if let Some(it) = self.candidates.iter_mut().find(|it| it.path == path) {
            (it.credit_bytes, it.flying_bytes) = ((it.credit_bytes - bytes).max(0.0), it.flying_bytes + bytes);
        }
    }

    pub fn handle_served(&mut self, now: f64, path: &[Edge], bytes: f64, is_queued: bool) {
        self.served_at = now;
        self.count(path, -1);
        let (it, gain) = (self.enter(path), if is_queued { QUEUED_GAIN } else { 2.0 });
        it.credit_bytes = (it.credit_bytes + gain * bytes).min(2.0 * (it.flying_bytes + bytes));
        (it.flying_bytes, it.delivered_bytes) = ((it.flying_bytes - bytes).max(0.0), it.delivered_bytes + bytes);
        if bytes < PACKET_MIN {
            self.large_trials = (self.large_trials + LARGE_TRIALS).min(LARGE_TRIALS * LARGE_TRIALS);
        } else {
            self.credit(path);
        }
    }

    /// A trial failed on that edge of its path. Those that were under way together count once.
    pub fn handle_failed(&mut self, now: f64, sent_at: f64, path: &[Edge], place: usize) {
        self.count(path, -1);
        self.candidates.retain(|it| !it.path.contains(&path[place]));
        path[..place.saturating_sub(1)].iter().for_each(|edge| self.records[edge & !1].was_crossed = true);
        let record = &mut self.records[path[place] & !1];
        if sent_at >= record.blamed_at && record.score <= self.level + SCORE_HEIGHT {
            record.blamed_at = now;
            self.charge(path[place], 1.0);
            self.credit(&path[..place]);
            self.failures += 1;
            if self.failures.is_multiple_of(FAILURES_PER_PARDON) {
                self.pardon(now);
            }
        }
    }

    /// Nothing is to be learnt from a trial.
    pub fn handle_void(&mut self, path: &[Edge]) {
        self.count(path, -1);
        self.candidates.retain(|it| it.path != path);
    }

    /// From the origin, over the links that trials have crossed.
    fn crossed(&self, map: &Map) -> Tree {
        let weight = |record: &Record| if record.was_crossed { record.weight } else { f64::INFINITY };
        map.graph.tree(ORIGIN, |edge| weight(&self.records[edge & !1]))
    }

    fn longest_trails(&self, map: &Map) -> Vec<Vec<Edge>> {
        let tree = self.crossed(map);
        let reached = (GOAL + 1..tree.distance.len()).filter(|&vertex| tree.distance[vertex].is_finite());
        reached.map(|vertex| tree.path_to(&map.graph, vertex)).k_largest_by_key(FRONTIER_RELAYS, Vec::len).collect()
    }

    /// Leaves the end of a trail by its lightest link, whether or not that leads downhill.
    fn extend_trail(&self, map: &Map, rng: &mut impl Rng) -> Option<Vec<Edge>> {
        let (graph, trail) = (&map.graph, self.trails.choose(rng)?);
        let paths = graph.next_hops[graph.head[*trail.last()?]].iter().map(|&edge| {
            let path = chain!(trail.iter().copied(), [edge], self.tree.to_root(graph, graph.head[edge])).collect_vec();
            (self.cost(map, edge).to_bits(), path)
        });
        paths.filter(|(_, path)| graph.is_path(path)).min().map(|(_, path)| path)
    }

    fn enter(&mut self, path: &[Edge]) -> &mut Candidate {
        let place = self.candidates.iter().position(|it| it.path == path).unwrap_or_else(|| {
            self.candidates.push(Candidate { path: path.to_vec(), ..Candidate::default() });
            self.candidates.len() - 1
        });
        &mut self.candidates[place]
    }

    fn cost(&self, map: &Map, edge: Edge) -> f64 {
        let record = &self.records[edge & !1];
        let taken = if is_clear(map, edge) { 0.0 } else { STEEPNESS.powf(SCORE_DEPTH) };
        (record.weight + HOP_WEIGHT) * (1.0 + record.trials.clamp(0.0, BUSY_TRIALS)) + taken
    }

    /// Forgives a heavy link that has lately carried a load: the sooner, the more it carried.
    /// It may only have been down or swamped, and would else wait until every link of the gang has failed as often.
    fn pardon(&mut self, now: f64) {
        let is_missed = |it: &&mut Record| it.score > self.level && it.carried_bytes.age(now) < LONG_MEMORY;
        let claim = |it: &&mut Record| (it.carried_bytes.latest().sqrt() * (now - it.blamed_at)).to_bits();
        if let Some(record) = self.records.iter_mut().filter(is_missed).max_by_key(claim) {
            (record.score, record.weight) = (self.level - 1.0, 1.0 / STEEPNESS);
        }
    }

    fn count(&mut self, path: &[Edge], change: isize) {
        self.trials = self.trials.saturating_add_signed(change);
        path.iter().for_each(|edge| self.records[edge & !1].trials += change as f64);
    }

    fn credit(&mut self, crossed: &[Edge]) {
        crossed.iter().for_each(|&edge| self.charge(edge, -SCORE_CREDIT / crossed.len() as f64));
    }

    fn charge(&mut self, edge: Edge, more: f64) {
        let record = &mut self.records[edge & !1];
        record.score = (record.score + more).max(self.level - SCORE_DEPTH);
        record.weight = STEEPNESS.powf((record.score - self.level).min(SCORE_DEPTH + 1.0));
    }

    fn reweigh(&mut self) {
        (0..self.records.len()).step_by(2).for_each(|edge| self.charge(edge, 0.0));
    }
}

fn downhill_tree(map: &Map, cost: impl Fn(Edge) -> f64) -> Tree {
    let mut tree = map.graph.tree(GOAL, cost);
    tree.distance[ORIGIN] = f64::INFINITY;
    tree
}

/// Goes downhill in a tree that several trials share.
fn walk(map: &Map, tree: &Tree, cost: impl Fn(Edge) -> f64, rng: &mut impl Rng) -> Option<Vec<Edge>> {
    let (mut vertex, mut path) = (ORIGIN, Vec::new());
    while vertex != GOAL {
        let rest = |edge: Edge| tree.distance[map.graph.head[edge]];
        let downhill = map.graph.next_hops[vertex].iter().filter(|&&edge| rest(edge) < tree.distance[vertex]);
        let mut shaken = |edge| cost(edge) * (1.0 + WEIGHT_NOISE * rng.random::<f64>()) + rest(edge);
        let (_, edge) = downhill.map(|&edge| (shaken(edge).to_bits(), edge)).min()?;
        path.push(edge);
        vertex = map.graph.head[edge];
    }
    Some(path)
}

fn is_clear(map: &Map, edge: Edge) -> bool {
    !map.delays.is_taken(edge) && map.delays.fill(edge) < SPARE_FILL
}
