//! Weighs all drops together, to find whose they are.
//!
//! The report of a drop points to one relay, the *accused*, and rests on the word of others, the *witnesses*. So each
//! relay has two unknown rates: at which it drops, and at which it bears false witness. With only one, an honest relay
//! whose neighbours are mostly corrupt would be the simplest explanation of all their drops.

use std::array::from_fn;
use std::cmp::max_by;

use super::graph::Vertex;
use super::tuning::*;

/// For each of [`DROP_RATES`], the logarithm of how likely a relay is to have it, less a constant.
type Belief = [f64; DROP_RATES.len()];
/// The same as chances, which add up to 1.
type Chances = [f64; DROP_RATES.len()];

const ACCUSED: usize = 0;
const WITNESS: usize = 1;

/// Drops of which the reports say the same.
#[derive(Clone, Debug)]
pub struct Charge {
    /// The accused, and then the witnesses.
    pub relays: Vec<Vertex>,
    pub ground: Ground,
    pub drops: f64,
    /// Those that nothing honest explains. A burst is one, since a single accident can take it.
    pub occasions: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ground {
    /// It signed for the packet and never reported, or it pleaded what is false.
    Firm,
    /// It shows no signature of the next node, which may have withheld that.
    Unsigned,
    /// A link that only faltered may have taken the packet or its report.
    Doubtful,
}

/// The chance that a relay drops packets.
#[derive(Clone, Copy, Debug, Default)]
pub struct Guilt {
    pub chance: f64,
    /// If no witness lies about one neighbour alone. Otherwise drops that all have the same witness would never show.
    pub credulous_chance: f64,
    /// If each burst counts once, and the occasion that tells most against it was an accident.
    pub lenient_chance: f64,
}

/// How much likelier than by accident some drops are, by one relay's rate and the highest among the others.
#[derive(Debug)]
struct Odds([[f64; DROP_RATES.len()]; DROP_RATES.len()]);

/// Belief propagation: each charge tells each of its parties what the others leave unexplained. A full docket takes
/// milliseconds, for which data must not wait. So it goes a charge at a time, for some rounds and then a last one.
#[derive(Debug)]
pub struct Weighing {
    cases: Vec<Case>,
    unrest: f64,
    /// By vertex and role: as the rounds have left them.
    beliefs: Vec<[Belief; 2]>,
    /// By vertex and role.
    findings: Vec<[Finding; 2]>,
    steps: usize,
}

#[derive(Debug)]
struct Case {
    charge: Charge,
    odds: Option<Odds>,
    /// For each party: what it has been told, and the chances of the highest rate among the others.
    told: Vec<Belief>,
    others: Vec<Chances>,
}

/// The beliefs behind the parts of a [`Guilt`], and what the occasion says that tells most against the relay.
#[derive(Clone, Copy, Debug)]
struct Finding {
    belief: Belief,
    credulous: Belief,
    lenient: Belief,
    gravest: Belief,
}

impl Weighing {
    /// The packets that each has `delivered` are by vertex.
    pub fn new(charges: Vec<Charge>, delivered: &[f64]) -> Weighing {
        let occasions = charges.iter().map(|it| it.occasions.min(1.0)).sum::<f64>();
        let unrest = occasions / delivered.iter().sum::<f64>().max(1.0);
        let log_odds = [DROPPER_PRIOR, LIAR_PRIOR].map(f64::ln);
        let beliefs = Vec::from_iter(delivered.iter().map(|&it| log_odds.map(|log_odds| prior(log_odds, it))));
        let finding = |belief| Finding { belief, credulous: belief, lenient: belief, gravest: Belief::default() };
        let findings = beliefs.iter().map(|it| it.map(finding)).collect();
        let case = |charge| Case { charge, odds: None, told: Vec::new(), others: Vec::new() };
        Weighing { cases: charges.into_iter().map(case).collect(), unrest, beliefs, findings, steps: 0 }
    }

    /// Takes its steps from those that are left. Returns whether it is done.
    pub fn advance(&mut self, steps_left: &mut usize) -> bool {
        let count = self.cases.len();
        while self.steps < (JUDGE_ROUNDS + 1) * count {
            let (is_last, index) = (self.steps >= JUDGE_ROUNDS * count, self.steps % count);
            let Some(left) = steps_left.checked_sub(1) else { return false };
            if is_last {
                self.conclude(index)
            } else {
                self.propagate(index)
            }
            (*steps_left, self.steps) = (left, self.steps + 1);
        }
        true
    }

    /// Once it is done.
    pub fn guilt(&self, vertex: Vertex) -> Guilt {
        let chance = |belief: fn(Finding) -> Belief| {
            let [accused, witness] = self.findings[vertex].map(|it| chances(belief(it))[0]);
            1.0 - accused.min(witness)
        };
        Guilt {
            chance: chance(|it| it.belief),
            credulous_chance: chance(|it| it.credulous),
            lenient_chance: chance(|it| from_fn(|rate| it.lenient[rate] - it.gravest[rate])),
        }
    }

    fn propagate(&mut self, index: usize) {
        let (Case { charge, odds, told, others }, beliefs) = (&mut self.cases[index], &mut self.beliefs);
        let odds = odds.get_or_insert_with(|| Odds::new(charge.drops, charge.accident_rate(self.unrest)));
        told.resize(charge.relays.len(), Belief::default());
        let without = charge.parties().zip(&*told).map(|((vertex, role), &told)| {
            add(&mut beliefs[vertex][role], -1.0, told);
            chances(beliefs[vertex][role])
        });
        *others = highest_of_others(without.collect());
        for (((vertex, role), told), &others) in charge.parties().zip(told).zip(&*others) {
            *told = charge.unexplained(odds, others);
            add(&mut beliefs[vertex][role], 1.0, *told);
        }
    }

    fn conclude(&mut self, index: usize) {
        let Case { charge, others, .. } = &self.cases[index];
        // An honest relay is a witness as often as the usual one, so only what exceeds that tells against it.
        let accident_rates = [charge.accident_rate(self.unrest), ACCIDENT_RATE + WITNESS_SHARE * self.unrest];
        let counts = [charge.drops, charge.occasions, (charge.occasions - 1.0).max(0.0)];
        let odds = accident_rates.map(|rate| counts.map(|count| Odds::new(count, rate)));
        for ((vertex, role), &others) in charge.parties().zip(others) {
            let [all, mut last, earlier] = odds[role].each_ref().map(|odds| charge.unexplained(odds, others));
            let Finding { belief, credulous, lenient, gravest } = &mut self.findings[vertex][role];
            add(belief, 1.0, all);
            add(credulous, 1.0, odds[role][0].given(others).map(f64::ln));
            add(lenient, 1.0, last);
            add(&mut last, -1.0, earlier);
            *gravest = max_by(*gravest, last, |a, b| a[1].total_cmp(&b[1]));
        }
    }
}

impl Charge {
    fn parties(&self) -> impl Iterator<Item = (Vertex, usize)> {
        self.relays.iter().enumerate().map(|(place, &vertex)| (vertex, if place == 0 { ACCUSED } else { WITNESS }))
    }

    /// At which an honest relay is so accused although its witnesses have good records. Relays change sides, so that
    /// rises with the `unrest`, which is the share of a usual relay's packets that bring a new charge.
    fn accident_rate(&self, unrest: f64) -> f64 {
        let share = match self.ground {
            Ground::Doubtful => DOUBTFUL_SHARE,
            _ if self.relays.len() == 1 => return ACCIDENT_RATE / 2.0,
            Ground::Unsigned => UNSIGNED_SHARE,
            Ground::Firm => FIRM_SHARE,
        };
        ACCIDENT_RATE + share * unrest
    }

    /// What it says of one party, given what is believed of the others.
    fn unexplained(&self, odds: &Odds, others: Chances) -> Belief {
        let odds = odds.given(others);
        let doubt = if self.relays.len() == 1 { 0.0 } else { FRAMING_CHANCE };
        odds.map(|own| -(odds[0] / own + doubt).ln())
    }
}

impl Odds {
    fn new(drops: f64, accident_rate: f64) -> Odds {
        let mut odds = [[1.0; DROP_RATES.len()]; DROP_RATES.len()];
        for own in (0..DROP_RATES.len()).filter(|_| drops > 0.0) {
            for other in 0..=own {
                let rate = DROP_RATES[own] + DROP_RATES[other];
                odds[own][other] = (1.0 + rate / accident_rate).powf(drops.min(DROPS_MAX));
                odds[other][own] = odds[own][other];
            }
        }
        Odds(odds)
    }

    /// By its own rate.
    fn given(&self, others: Chances) -> [f64; DROP_RATES.len()] {
        self.0.map(|odds| odds.into_iter().zip(others).map(|(odds, chance)| odds * chance).sum())
    }
}

/// From a relay's deliveries alone.
fn prior(log_odds: f64, delivered: f64) -> Belief {
    DROP_RATES.map(|rate| if rate > 0.0 { log_odds - rate * delivered } else { 0.0 })
}

fn add(belief: &mut Belief, sign: f64, more: Belief) {
    *belief = from_fn(|rate| belief[rate] + sign * more[rate]);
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

fn chances(belief: Belief) -> Chances {
    let most = belief.into_iter().fold(f64::MIN, f64::max);
    let weights = belief.map(|log| (log - most).exp());
    weights.map(|weight| weight / weights.iter().sum::<f64>())
}
