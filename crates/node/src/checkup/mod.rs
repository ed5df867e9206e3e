//! Says which relays, providers and regions are up, degraded or down (`journal/whom-to-call.md`).
//!
//! It goes by checks on paths of its own choice, and by whose keys have answered for any packet. The router's beliefs
//! play no part, since those serve speed and need not be true. Nothing but displays depends on the outcome.

mod culprits;
mod overview;
mod paths;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use itertools::Itertools;
use rand::SeedableRng;
use rand::seq::{IndexedRandom, index};
use rand_chacha::ChaCha8Rng;
use scree_base::{Label, Labels, NodeId, Topology};
use scree_mesh::{Check, Sightings};

use self::culprits::{Crossing, Fate, Suspect};
pub use self::overview::{GroupRow, LISTED_MAX, Overview, RelayRow, State, Tally};
use self::paths::{Fitness, Paths};

/// In one round. A check takes about 1.5 KB of the sender's line.
pub const CHECKS_MAX: usize = 8;
/// Checks are paid from a credit. It grows by so much in each round, and by one for so many saved messages.
const CREDIT_PER_ROUND: f64 = 0.6;
const MESSAGES_PER_CHECK: f64 = 32.0;
/// Kept for following failures up. Those that were only late may take half.
const RESERVE: f64 = 200.0;
/// Beyond the reserve at most, as at the start.
const SPARE_MAX: f64 = 40.0;
/// Checks are judged over the latest rounds, to be quick, and over all that are kept, to see rare failures.
const SHORT_ROUNDS: u64 = 16;
const LONG_ROUNDS: u64 = 60;
const PERIOD_ROUNDS: u64 = 4;
/// A relay is down only after so many lost checks in a row, and so long a silence, which outlasts a restart.
const MISSES_MIN: u8 = 3;
const SILENT_ROUNDS: u64 = 6;
/// A large group is down as a whole once so many of its relays have missed a check, and none has answered.
const SAMPLE_RELAYS: usize = 8;
/// Nothing is known of a group once so many checks in a row were lost on their way to it, wherever that was.
const UNANSWERED_MAX: u8 = 8;
/// A crossing is late if it takes this much more than twice the link's best. Repairing a lost datagram does.
const LATENESS: Duration = Duration::from_millis(5);
/// A loss tells only beside checks that pass, and an idle stream has few others. So while over one crossing
/// in so many is lost, one in so many checks that follow a loss up takes a sound relay instead.
const CHECKS_PER_WITNESS: usize = 3;
const DOUBTS_MAX: usize = 2 * CHECKS_MAX;
/// Of groups, and of a group's relays, among which the one with the oldest news is checked.
const CANDIDATES_MAX: usize = 64;

/// Time goes in rounds of a second: [`Checkup::handle_round`], and then [`Checkup::plan_checks`].
pub struct Checkup {
    rng: ChaCha8Rng,
    paths: Paths,
    round: u64,
    credit: f64,
    /// The relays that the mesh has, in order.
    linked: Vec<NodeId>,
    /// By [`NodeId::index`]. Only theirs are used.
    relays: Vec<Relay>,
    /// The providers, and from `first_region` on the regions. Relays without a name for one share a nameless group.
    groups: Vec<Group>,
    first_region: usize,
    /// With the round in which each has ended, oldest first.
    checks: VecDeque<(u64, Check)>,
    /// Relays to check next, and whether a loss has raised the doubt.
    doubts: VecDeque<(NodeId, bool)>,
    /// A path that is to be taken again, since one time tells nothing of what its links usually take.
    repeat: Option<Vec<NodeId>>,
    /// Checks that have followed a loss up, while there were too few others to compare them with.
    lopsided_checks: Option<usize>,
    overview: Overview,
}

#[derive(Clone, Default)]
struct Relay {
    groups: [usize; 2],
    news: News,
    /// Since it was last heard.
    misses: u8,
    state: State,
}

struct Group {
    name: String,
    relays: Vec<NodeId>,
    news: News,
    /// Since any was last heard, up to [`SAMPLE_RELAYS`].
    missing: BTreeSet<NodeId>,
}

/// In rounds. 0 is never.
#[derive(Clone, Copy, Default)]
struct News {
    heard_in: u64,
    tried_in: u64,
    /// The first miss since it was heard.
    missed_in: Option<u64>,
    /// Of a group: the checks that were lost on their way to it since it was heard.
    unanswered: u8,
    /// It lasts until it is heard.
    is_down: bool,
}

impl Checkup {
    pub fn new(topology: &Topology, labels: &Labels, seed: u64) -> Checkup {
        let (mut relays, mut groups, mut first_region) = (vec![Relay::default(); topology.node_count()], Vec::new(), 0);
        let linked = topology.linked_relays().collect_vec();
        for kind in 0..2 {
            let mut numbers = BTreeMap::new();
            first_region = groups.len();
            for &relay in &linked {
                let name = labels.0.get(&relay).map_or("", |label| [&label.provider, &label.region][kind]);
                let number = *numbers.entry(Label::fold(name)).or_insert(groups.len());
                if number == groups.len() {
                    let (relays, news, missing) = Default::default();
                    groups.push(Group { name: name.trim().to_owned(), relays, news, missing });
                }
                groups[number].relays.push(relay);
                relays[relay.index()].groups[kind] = number;
            }
        }
        let (rng, paths) = (ChaCha8Rng::seed_from_u64(seed), Paths::new(topology));
        let (checks, doubts, repeat, lopsided_checks, overview) = Default::default();
        let credit = RESERVE + SPARE_MAX;
        Checkup {
            rng,
            paths,
            round: 0,
            credit,
            linked,
            relays,
            groups,
            first_region,
            checks,
            doubts,
            repeat,
            lopsided_checks,
            overview,
        }
    }

    /// `suspected` are the relays that the stream's own rare losses point to.
    pub fn handle_round(&mut self, sightings: Sightings, suspected: &[NodeId]) {
        let Sightings { checks, mut heard, convicted } = sightings;
        self.round += 1;
        self.checks.retain(|(round, _)| round + LONG_ROUNDS > self.round);
        // The topology may have changed under the others.
        let is_linked = |node: &NodeId| self.linked.binary_search(node).is_ok();
        let checks = checks.into_iter().filter(|check| check.path.iter().all(|it| !it.is_relay() || is_linked(it)));
        heard.retain(is_linked);
        let old_count = self.checks.len();
        self.checks.extend(checks.map(|check| (self.round, check)));
        let crossings = self.crossings();
        for (index, crossings) in crossings.iter().enumerate().skip(old_count) {
            self.handle_check(self.checks[index].1.clone(), crossings);
        }
        heard.into_iter().for_each(|relay| self.handle_heard(relay));
        let recent = self.checks.iter().zip(&crossings).filter(|((round, _), _)| round + PERIOD_ROUNDS > self.round);
        let recent = recent.flat_map(|(_, crossings)| crossings).map(|crossing| crossing.fate == Fate::Lost);
        let is_lopsided = CHECKS_PER_WITNESS * recent.clone().filter(|&is_lost| is_lost).count() > recent.count();
        self.lopsided_checks = is_lopsided.then(|| self.lopsided_checks.unwrap_or(0));
        self.judge(&crossings, suspected, &convicted);
    }

    /// The relays of each path that is to be checked in this round.
    pub fn plan_checks(&mut self, saved_messages: f64) -> Vec<Vec<NodeId>> {
        self.credit = (self.credit + CREDIT_PER_ROUND + saved_messages / MESSAGES_PER_CHECK).min(RESERVE + SPARE_MAX);
        let mut paths = Vec::new();
        for slot in 0..CHECKS_MAX {
            // The routine has the first turn in every other round, whatever doubts there are.
            let is_routine = slot == 0 && self.round.is_multiple_of(2);
            let floor = |is_lost| if is_lost { 0.0 } else { RESERVE / 2.0 };
            let doubt = self.doubts.iter().position(|&(_, is_lost)| self.credit >= 1.0 + floor(is_lost) && !is_routine);
            let path = match doubt.and_then(|index| self.doubts.remove(index)) {
                Some((relay, is_lost)) => {
                    let witness = if is_lost { self.poll_witness() } else { None };
                    self.doubts.extend(witness.map(|_| (relay, is_lost)));
                    self.path_over(witness.unwrap_or(relay))
                }
                None if self.credit >= 1.0 + RESERVE => self.repeat.take().or_else(|| {
                    self.repeat = self.stalest().and_then(|relay| self.path_over(relay));
                    self.repeat.clone()
                }),
                None if is_routine && self.credit >= 1.0 => self.stalest().and_then(|relay| self.path_over(relay)),
                None => None,
            };
            self.credit -= f64::from(path.is_some());
            paths.extend(path);
        }
        paths
    }

    pub fn overview(&self) -> &Overview {
        &self.overview
    }

    pub fn state(&self, relay: NodeId) -> State {
        self.relays.get(relay.index()).map_or(State::Unknown, |relay| relay.state)
    }

    /// By check, and then from the sender on.
    fn crossings(&self) -> Vec<Vec<Crossing>> {
        fn links(check: &Check) -> impl Iterator<Item = (NodeId, NodeId)> {
            check.path.iter().copied().tuple_windows()
        }
        let mut best = BTreeMap::new();
        for (link, &time) in self.checks.iter().flat_map(|(_, check)| links(check).zip(&check.round_trips)) {
            best.entry(link).and_modify(|best| *best = time.min(*best)).or_insert(time);
        }
        let of_check = |(round, check): &(u64, Check)| {
            let crossing = |(link @ (from, to), time): ((NodeId, NodeId), Option<&Duration>)| Crossing {
                suspects: self.suspects(from).chain(self.suspects(to)).unique().collect(),
                fate: match time {
                    Some(&time) if time <= 2 * best[&link] + LATENESS => Fate::Passed,
                    Some(_) => Fate::Late,
                    None => Fate::Lost,
                },
                period: round / PERIOD_ROUNDS,
            };
            links(check).zip(check.round_trips.iter().map(Some).chain([None])).map(crossing).collect()
        };
        self.checks.iter().map(of_check).collect()
    }

    fn suspects(&self, node: NodeId) -> impl Iterator<Item = Suspect> {
        let groups = self.relays[node.index()].groups.into_iter();
        let named = groups.filter(move |&group| node.is_relay() && !self.groups[group].name.is_empty());
        named.map(Suspect::Group).chain([Suspect::Node(node)])
    }

    fn handle_check(&mut self, Check { path, round_trips }: Check, crossings: &[Crossing]) {
        let unreached = &path[round_trips.len() + 1..];
        let groups = unreached.iter().filter(|it| it.is_relay()).flat_map(|it| self.relays[it.index()].groups);
        for number in groups.unique() {
            let news = &mut self.groups[number].news;
            news.unanswered = news.unanswered.saturating_add(1);
        }
        if let Some(&missed) = unreached.first().filter(|node| node.is_relay()) {
            let relay = &mut self.relays[missed.index()];
            relay.misses = relay.misses.saturating_add(1);
            relay.news.missed_in.get_or_insert(self.round);
            for (kind, number) in relay.groups.into_iter().enumerate() {
                // Those behind it count too, since it may be the only way to them.
                let own = unreached.iter().filter(|it| it.is_relay() && self.relays[it.index()].groups[kind] == number);
                let Group { missing, news, .. } = &mut self.groups[number];
                missing.extend(own.take(SAMPLE_RELAYS.saturating_sub(missing.len())));
                news.missed_in.get_or_insert(self.round);
            }
        }
        for (place, crossing) in crossings.iter().enumerate().filter(|(_, it)| it.fate != Fate::Passed) {
            self.doubt(path[place + 1], crossing.fate == Fate::Lost);
            if !self.relays[path[place + 1].index()].news.is_down {
                self.doubt(path[place], false);
            }
        }
    }

    /// Has it checked again, and another relay of its provider and of its region.
    fn doubt(&mut self, node: NodeId, is_lost: bool) {
        let Relay { groups, news, .. } = self.relays[node.index()];
        let groups = groups.iter().map(|&it| &self.groups[it]).filter(|it| !it.news.is_down && !it.name.is_empty());
        let mates = groups.filter_map(|group| group.relays.choose(&mut self.rng).copied());
        for relay in (!news.is_down).then_some(node).into_iter().chain(mates).filter(|_| node.is_relay()) {
            self.doubts.retain(|&(known, was_lost)| known != relay || was_lost && !is_lost);
            if is_lost {
                self.doubts.push_front((relay, true));
            } else if self.doubts.iter().all(|&(known, _)| known != relay) {
                self.doubts.push_back((relay, false));
            }
        }
        self.doubts.truncate(DOUBTS_MAX);
    }

    fn handle_heard(&mut self, node: NodeId) {
        let heard = |news: News| News { heard_in: self.round, tried_in: news.tried_in, ..News::default() };
        let relay = &mut self.relays[node.index()];
        (relay.news, relay.misses) = (heard(relay.news), 0);
        for number in relay.groups {
            let group = &mut self.groups[number];
            (group.news, group.missing) = (heard(group.news), BTreeSet::new());
        }
    }

    fn judge(&mut self, crossings: &[Vec<Crossing>], suspected: &[NodeId], convicted: &BTreeSet<NodeId>) {
        let is_explained = |it: &Suspect| matches!(*it, Suspect::Node(node) if self.relays[node.index()].news.is_down);
        let peers = |suspect| match suspect {
            Suspect::Group(_) => self.groups.len(),
            Suspect::Node(node) if node.is_relay() => self.linked.len() + 2,
            Suspect::Node(_) => 2,
        };
        // One machine that is late may only be waiting for a core, as all do now and then.
        let is_several = |it: &Suspect| matches!(*it, Suspect::Group(group) if self.groups[group].relays.len() > 1);
        let find = |(rounds, failure): (u64, Fate)| {
            let recent = self.checks.iter().zip(crossings).filter(|((round, _), _)| round + rounds > self.round);
            let open = recent.flat_map(|(_, it)| it).filter(|it| !it.suspects.iter().any(is_explained));
            let culprits = culprits::find(open.collect(), failure, peers);
            culprits.into_iter().filter(move |it| failure == Fate::Lost || is_several(it))
        };
        // Losses are judged by themselves too, since on crowded cores half of all is late.
        let trials = [(SHORT_ROUNDS, Fate::Lost), (LONG_ROUNDS, Fate::Lost), (LONG_ROUNDS, Fate::Late)];
        let culprits: BTreeSet<Suspect> = trials.into_iter().flat_map(find).collect();

        // A failure counts against the ends of its link that explain it, and against both if neither does.
        let (mut failing, mut counts) = (BTreeSet::new(), BTreeMap::new());
        for ((_, check), crossings) in self.checks.iter().zip(crossings) {
            let is_culprit = |node| self.suspects(node).any(|it| culprits.contains(&it) || is_explained(&it));
            let mut visits = BTreeMap::<usize, bool>::new();
            for (ends, crossing) in check.path.windows(2).zip(crossings) {
                let has_culprit = ends.iter().any(|&end| is_culprit(end));
                for &end in ends.iter().filter(|end| end.is_relay()) {
                    let is_charged = crossing.fate != Fate::Passed && (is_culprit(end) || !has_culprit);
                    failing.extend((is_charged && has_culprit).then_some(end));
                    self.relays[end.index()].groups.iter().for_each(|&it| *visits.entry(it).or_default() |= is_charged);
                }
            }
            for (group, has_failed) in visits {
                let (all, failed) = counts.entry(group).or_insert((0, 0));
                (*all, *failed) = (*all + 1, *failed + usize::from(has_failed));
            }
        }

        let is_silent = |news: News| news.missed_in.is_some_and(|round| round + SILENT_ROUNDS <= self.round);
        for node in &failing {
            let relay = &mut self.relays[node.index()];
            relay.news.is_down |= relay.misses >= MISSES_MIN && is_silent(relay.news);
        }
        for group in self.groups.iter_mut().filter(|group| !group.name.is_empty() && is_silent(group.news)) {
            group.news.is_down |= group.missing.len() >= SAMPLE_RELAYS.min(three_quarters(group.relays.len()))
                && group.missing.iter().any(|relay| self.relays[relay.index()].news.is_down);
        }
        for &node in &self.linked {
            let relay = &mut self.relays[node.index()];
            relay.state = match () {
                _ if convicted.contains(&node) => State::Convicted,
                _ if relay.news.is_down => State::Down,
                _ if relay.groups.iter().any(|&it| self.groups[it].news.is_down) => State::Down,
                _ if failing.contains(&node) || suspected.contains(&node) => State::Degraded,
                _ if relay.groups.iter().any(|&it| self.groups[it].news.unanswered >= UNANSWERED_MAX) => State::Unknown,
                _ if relay.news.heard_in > 0 && relay.misses < MISSES_MIN => State::Up,
                _ => State::Unknown,
            };
        }
        self.overview = self.sum_up(&counts);
    }

    /// `counts` has each group's checks, and those that have failed.
    fn sum_up(&self, counts: &BTreeMap<usize, (usize, usize)>) -> Overview {
        let row = |number: usize| {
            let Group { name, relays, .. } = Some(&self.groups[number]).filter(|group| !group.name.is_empty())?;
            let relays = Tally::from_iter(relays.iter().map(|&relay| self.state(relay)));
            let state = match () {
                _ if relays.down >= three_quarters(relays.total()) => State::Down,
                _ if relays.troubled() > 0 => State::Degraded,
                _ if relays.up > 0 => State::Up,
                _ => State::Unknown,
            };
            let (checks, failed_checks) = counts.get(&number).copied().unwrap_or_default();
            Some(GroupRow { name: name.clone(), state, relays, checks, failed_checks })
        };
        let worst = |numbers: std::ops::Range<usize>| {
            numbers.filter_map(row).sorted_by_key(|row| Reverse(row.rank())).take(LISTED_MAX).collect()
        };
        let rows = self.linked.iter().map(|&relay| RelayRow { relay, state: self.state(relay) });
        let troubled = rows.clone().filter(|row| row.state.is_trouble());
        Overview {
            relays: rows.map(|row| row.state).collect(),
            providers: worst(0..self.first_region),
            regions: worst(self.first_region..self.groups.len()),
            troubled: troubled.k_smallest_by_key(LISTED_MAX, |row| (Reverse(row.state), row.relay)).collect(),
        }
    }

    /// The relay with the oldest news, in the group with the oldest.
    fn stalest(&mut self) -> Option<NodeId> {
        let age = |news: News| news.heard_in.max(news.tried_in);
        let groups = index::sample(&mut self.rng, self.groups.len(), CANDIDATES_MAX.min(self.groups.len()));
        let group = &self.groups[groups.into_iter().min_by_key(|&group| age(self.groups[group].news))?];
        let relays = group.relays.choose_multiple(&mut self.rng, CANDIDATES_MAX);
        relays
            .copied()
            .min_by_key(|relay| (self.state(*relay) == State::Convicted, age(self.relays[relay.index()].news)))
    }

    /// The relay with the best news, if it is a witness's turn.
    fn poll_witness(&mut self) -> Option<NodeId> {
        let count = self.lopsided_checks.as_mut()?;
        *count += 1;
        count.is_multiple_of(CHECKS_PER_WITNESS).then_some(())?;
        let sample = self.linked.choose_multiple(&mut self.rng, CANDIDATES_MAX).copied();
        let sound = sample.filter(|&relay| self.state(relay) == State::Up && self.relays[relay.index()].misses == 0);
        sound.max_by_key(|relay| self.relays[relay.index()].news.heard_in)
    }

    fn path_over(&mut self, node: NodeId) -> Option<Vec<NodeId>> {
        let relay = &mut self.relays[node.index()];
        relay.news.tried_in = self.round;
        relay.groups.into_iter().for_each(|group| self.groups[group].news.tried_in = self.round);
        let fitness = |node: NodeId| match &self.relays[node.index()] {
            relay if relay.state == State::Convicted => Fitness::Barred,
            relay if relay.state == State::Down || relay.misses > 0 => Fitness::Missing,
            _ => Fitness::Fit,
        };
        (fitness(node) != Fitness::Barred).then(|| self.paths.over(node, fitness, &mut self.rng))?
    }
}

fn three_quarters(count: usize) -> usize {
    (3 * count).div_ceil(4)
}
