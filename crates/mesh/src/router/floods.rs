//! When to flood. A flood needs no beliefs, so it finds links that work however much has changed.

use rand::Rng;
use scree_base::NodeId;

use super::effort::Effort;
use super::gauge::LineState;
use super::graph::{Edge, GOAL};
use super::map::Map;
use super::tuning::*;
use crate::limits::FLOOD_LINKS_MAX;
use crate::wire::Flood;

#[derive(Debug, Default)]
pub struct Floods {
    flooded_at: f64,
    /// When the frames of all floods so far will have been paid for.
    paid_at: f64,
    /// How many there have been in this stall. Every second one keeps off what is known.
    streak: u32,
    /// The new links that each relay was to dial for the last.
    dials: usize,
    /// When one was last acknowledged.
    answered_at: f64,
    /// When the latest of those had left. Later ones may still be answered.
    pub answered_as_of: f64,
    /// When the latest left whose answer showed a path, and that path until data has tried it.
    traced_as_of: f64,
    pub found: Option<Vec<Edge>>,
    /// Nothing else is known to get through, until data does.
    pub are_urgent: bool,
    /// In a vast mesh, until the fallback modes may wake all of it too.
    pub are_barred: bool,
}

/// How the stream is doing.
pub struct Need<'a> {
    /// How long no data has been acknowledged, and how long the oldest data has waited.
    pub silence: f64,
    pub age: f64,
    /// Of the narrower endpoint.
    pub line: LineState,
    /// When this endpoint last saw its line without a queue.
    pub clear_at: f64,
    pub effort: &'a Effort,
    /// What a flood through the whole mesh costs.
    pub frames: f64,
}

impl Floods {
    /// Whether one has got through in this stall, and data still does not. Then they carry the oldest data, which
    /// is harder for a relay to pass that only lures.
    pub fn are_alone(&self, now: f64, silence: f64) -> bool {
        self.are_urgent || now - self.answered_at < silence
    }

    /// Whether the last left after that time, was of the widest, and has not been answered.
    pub fn is_vain_since(&self, since: f64) -> bool {
        self.dials == FLOOD_LINKS_MAX && self.answered_at.max(since) < self.flooded_at
    }

    pub fn handle_answer(&mut self, now: f64, sent_at: f64) {
        (self.answered_at, self.answered_as_of) = (now, self.answered_as_of.max(sent_at));
    }

    /// An answer has come back over this path.
    pub fn handle_path(&mut self, now: f64, sent_at: f64, path: &[Edge]) {
        self.handle_answer(now, sent_at);
        if sent_at > self.traced_as_of {
            (self.traced_as_of, self.found) = (sent_at, Some(path.to_vec()));
        }
    }

    /// Each costs the mesh about as much as a flood, so they take half of what was saved up.
    pub fn handle_beacons(&mut self, now: f64) {
        self.paid_at = self.paid_at.max(now - SHORT_MEMORY / 2.0);
    }

    pub fn poll(&mut self, map: &Map, need: Need, rng: &mut impl Rng) -> Option<Flood> {
        if self.are_barred {
            return None;
        }
        // Every neighbour is sent it, and reports.
        let line_interval =
            3.0 * HEADER_BYTES * map.graph.next_hops[0].len() as f64 / (FLOOD_SHARE * f64::from(need.line.rate));
        // Where even the widest go unanswered, a narrow link may be full of them.
        let backoff = FLOOD_INTERVAL * if self.is_vain_since(0.0) { FLOOD_WIDENING as f64 } else { 1.0 };
        let cost = need.frames / FLOOD_FRAMES;
        let effort = need.effort.for_floods(need.silence.min(map.now - self.answered_at));
        let rest = (cost / effort - cost).min(FLOOD_REST_MAX);
        let is_due = map.now >= self.flooded_at + line_interval.max(map.rtt / 3.0).max(backoff).max(rest);
        // Relays that share a host may still be busy with the dials of the last.
        let is_digesting =
            need.clear_at < self.flooded_at + FLOOD_INTERVAL * 0.75 && map.now < self.flooded_at + SHORT_MEMORY;
        // A mesh whose flood costs more than can be saved up has to be stalled for the rest of the time.
        let paid_at = self.paid_at.max(map.now - SHORT_MEMORY - need.silence) + cost;
        if !is_due || need.line.is_full || is_digesting || paid_at > map.now || need.silence <= STALLED_RTTS * map.rtt {
            return None;
        }
        let (is_same_stall, is_answered) =
            (map.now - self.flooded_at < need.silence, self.answered_at >= self.flooded_at);
        self.streak = if is_same_stall { self.streak + 1 } else { 1 };
        let was_widest = self.dials == FLOOD_LINKS_MAX;
        // Dials are most of the cost, so there are more only while no flood is answered.
        self.dials = match is_same_stall && !is_answered {
            true => (FLOOD_WIDENING * self.dials).clamp(FLOOD_WIDENING * FLOOD_DIALS_MIN, FLOOD_LINKS_MAX),
            false => (FLOOD_DIALS_MIN as f64 * need.effort.for_dials()).round() as usize,
        };
        // Where floods are too dear to follow each other soon, one that just misses a lone path costs seconds. So the
        // last step is left out, and the first of the widest keeps off nothing.
        if cost > FLOOD_INTERVAL && self.dials > FLOOD_LINKS_MAX / 2 && !was_widest {
            (self.dials, self.streak) = (FLOOD_LINKS_MAX, 1);
        }
        (self.flooded_at, self.paid_at) = (map.now, paid_at);
        let mut flood = Flood { dials: self.dials as _, ..Flood::default() };
        if self.streak.is_multiple_of(2) {
            bar_known(map, &mut flood, rng);
        }
        // Those links may be the only ones, and pass floods.
        if self.streak.is_multiple_of(2) || is_answered {
            let losing = map.reputation.losing(map.now - need.age.min(need.silence));
            let losing = losing.take(FLOOD_LINKS_MAX - flood.barred_links.len());
            flood.barred_links.extend(losing.map(|edge| link(map, edge)));
        }
        Some(flood)
    }
}

/// To find new links, it keeps off full ones, and off some of the relays that are doubted or busy.
fn bar_known(map: &Map, flood: &mut Flood, rng: &mut impl Rng) {
    let strength = rng.random::<f64>().sqrt();
    for vertex in GOAL + 1..map.graph.names.len() {
        let busy = if map.reputation.is_busy(vertex) { PRIOR } else { -PRIOR };
        let doubt = (map.trust.standard_doubt(vertex) + map.reputation.relay(vertex).loss_probability) / 2.0;
        if strength * (doubt + busy) > rng.random() {
            flood.bar(map.graph.names[vertex]);
        }
    }
    let full = (0..map.graph.head.len()).filter(|&edge| map.delays.fill(edge) > SPARE_FILL).take(FLOOD_LINKS_MAX);
    flood.barred_links = full.map(|edge| link(map, edge)).collect();
}

fn link(map: &Map, edge: Edge) -> (NodeId, NodeId) {
    let [one, other] = map.graph.ends(edge);
    (one.min(other), one.max(other))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::super::Router;
    use super::*;

    /// The milliseconds into a stall of 100 s at which floods leave, and their dials.
    fn floods(frames: f64, is_line_clear: bool) -> Vec<(u32, u8)> {
        let ends = [NodeId::SENDER, NodeId::RECEIVER];
        let topology = scree_base::Topology { relays: 1, links: ends.map(|end| (end, NodeId::relay(0))).into() };
        let router = Router::new(&topology, ends, 0);
        let (line, mut map) = (router.line(), Map { rtt: 30.0, ..router.map });
        let (mut floods, mut rng) = (Floods::default(), ChaCha8Rng::seed_from_u64(0));
        let poll = |ms: u32| {
            map.now = LONG_MEMORY + f64::from(ms);
            let clear_at = if is_line_clear { map.now } else { 0.0 };
            let need = Need { silence: ms.into(), age: ms.into(), line, clear_at, effort: &Effort::default(), frames };
            Some((ms, floods.poll(&map, need, &mut rng)?.dials))
        };
        (0..100_000).step_by(10).filter_map(poll).collect()
    }

    #[test]
    fn floods_widen_slowly_while_the_last_may_still_be_queued() {
        assert_eq!(floods(100.0, true)[..3], [(50, 2), (250, 8), (450, 32)]);
        assert_eq!(floods(100.0, false)[..2], [(50, 2), (4050, 8)]);
    }

    #[test]
    fn dear_ones_widen_in_fewer_steps() {
        assert_eq!(usize::from(floods(32.0 * 600.0, true)[2].1), FLOOD_LINKS_MAX);
    }

    /// Of 600 relays and of 10,000, with 32 links each.
    #[test]
    fn a_long_stall_wakes_a_vast_mesh_only_now_and_then() {
        let [small, vast] = [600.0, 10_000.0].map(|relays| floods(32.0 * relays, true).len());
        assert!(small > 40 && (1..=4).contains(&vast), "{small} {vast}");
    }
}
