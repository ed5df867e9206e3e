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
struct Odds([[f64; DROP_RATES.len()]; DROP_RATES.len()]);

/// By vertex, as are the packets that each has `delivered`.
pub fn weigh(charges: &[Charge], delivered: &[f64]) -> Vec<Guilt> {
    let unrest = charges.iter().map(|it| it.occasions.min(1.0)).sum::<f64>() / delivered.iter().sum::<f64>().max(1.0);
    let priors: Vec<_> = delivered.iter().map(|&it| [DROPPER_PRIOR, LIAR_PRIOR].map(|odds| prior(odds, it))).collect();
    let others = propagate(charges, priors.clone(), unrest);
    let (mut beliefs, mut credulous, mut lenient) = (priors.clone(), priors.clone(), priors);
    let mut gravest = vec![[Belief::default(); 2]; delivered.len()];
    for (charge, others) in charges.iter().zip(others) {
        // An honest relay is a witness as often as the usual one, so only what exceeds that tells against it.
        let accident_rates = [charge.accident_rate(unrest), ACCIDENT_RATE + WITNESS_SHARE * unrest];
        let counts = [charge.drops, charge.occasions, (charge.occasions - 1.0).max(0.0)];
        let odds = accident_rates.map(|rate| counts.map(|count| Odds::new(count, rate)));
        for ((vertex, role), others) in charge.parties().zip(others) {
            let [all, mut last, earlier] = odds[role].each_ref().map(|odds| charge.unexplained(odds, others));
            add(&mut beliefs[vertex][role], 1.0, all);
            add(&mut credulous[vertex][role], 1.0, odds[role][0].given(others).map(f64::ln));
            add(&mut lenient[vertex][role], 1.0, last);
            add(&mut last, -1.0, earlier);
            gravest[vertex][role] = max_by(gravest[vertex][role], last, |a, b| a[1].total_cmp(&b[1]));
        }
    }
    lenient
        .as_flattened_mut()
        .iter_mut()
        .zip(gravest.into_flattened())
        .for_each(|(it, gravest)| add(it, -1.0, gravest));
    let chance = |[accused, witness]: [Belief; 2]| 1.0 - chances(accused)[0].min(chances(witness)[0]);
    let guilt = |vertex: usize| Guilt {
        chance: chance(beliefs[vertex]),
        credulous_chance: chance(credulous[vertex]),
        lenient_chance: chance(lenient[vertex]),
    };
    (0..delivered.len()).map(guilt).collect()
}

/// Belief propagation: each charge tells each of its parties what the others leave unexplained. Returns, for each party
/// of each charge, the chances of the highest rate among the others.
fn propagate(charges: &[Charge], mut beliefs: Vec<[Belief; 2]>, unrest: f64) -> Vec<Vec<Chances>> {
    let odds: Vec<_> = charges.iter().map(|it| Odds::new(it.drops, it.accident_rate(unrest))).collect();
    let mut told: Vec<_> = charges.iter().map(|it| vec![Belief::default(); it.relays.len()]).collect();
    let mut others = vec![Vec::new(); charges.len()];
    for (index, charge) in charges.iter().enumerate().cycle().take(JUDGE_ROUNDS * charges.len()) {
        let without = charge.parties().zip(&told[index]).map(|((vertex, role), &told)| {
            add(&mut beliefs[vertex][role], -1.0, told);
            chances(beliefs[vertex][role])
        });
        others[index] = highest_of_others(without.collect());
        for (((vertex, role), told), &others) in charge.parties().zip(&mut told[index]).zip(&others[index]) {
            *told = charge.unexplained(&odds[index], others);
            add(&mut beliefs[vertex][role], 1.0, *told);
        }
    }
    others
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
        let odds = |rate: f64| (1.0 + rate / accident_rate).powf(drops.min(DROPS_MAX));
        Odds(DROP_RATES.map(|own| DROP_RATES.map(|other| odds(own + other))))
    }

    /// By its own rate.
    fn given(&self, others: Chances) -> [f64; DROP_RATES.len()] {
        self.0.map(|odds| odds.into_iter().zip(others).map(|(odds, chance)| odds * chance).sum())
    }
}

/// From a relay's deliveries alone.
fn prior(odds: f64, delivered: f64) -> Belief {
    DROP_RATES.map(|rate| if rate > 0.0 { odds.ln() - rate * delivered } else { 0.0 })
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
