//! One relay on the busiest route of a calm mesh starts to lose a packet now and then.

use scree_base::NodeId;
use scree_faults::{Attack, Corruption, Fault, Layout, Load, Recipe};
use scree_mesh::{Standing, Survey};

use crate::{Figures, MeshEndpoints, Options, Simulation};

const RELAYS: u32 = 24;
/// Enough small messages to make packets as often as the full stream does.
const RATE: f64 = 2000.0;
/// For the lanes to form before the ambush.
const SETTLE_S: f64 = 2.0;
const LOOK_INTERVAL_S: f64 = 0.02;
const DRAIN_S_MAX: f64 = 10.0;

/// All counts are of packets that the dropper lost, or held until they counted as lost.
pub struct Pursuit {
    /// Until the sender named it and had no lane through it. Where it can shift the blame, naming the relay after it
    /// and leaving that link counts too.
    pub lost_until_avoided: Option<u64>,
    pub lost_until_excluded: Option<u64>,
    pub lost: u64,
    pub figures: Figures,
}

/// The kinds that harm only one packet in `one_in`, and try to get away with it.
pub fn droppers(one_in: u32) -> Vec<Attack> {
    let hides = |attack: &Attack| attack.one_in().is_some() && !matches!(attack, Attack::Tamper { .. });
    Attack::catalogue(one_in).into_iter().filter(hides).collect()
}

/// The `attacks` are played together, and the first says how the dropper hides.
pub fn pursue(attacks: &[Attack], seed: u64, seconds: f64) -> Pursuit {
    let load = Load { sizes: vec![(64, 1.0)], ..Load::steady(SETTLE_S + seconds, RATE) };
    let workload = Recipe::new(seed, Layout::Layered, RELAYS, load).build();
    let mut simulation = Simulation::<MeshEndpoints>::new(workload, Options::new(seed));
    simulation.run_until(SETTLE_S);
    let mut pair = ambush(&mut simulation, attacks);

    let (mut lost_until_avoided, mut lost_until_excluded, mut lost) = (None, None, 0);
    while simulation.seconds() < SETTLE_S + seconds {
        simulation.run_until(simulation.seconds() + LOOK_INTERVAL_S);
        let dropper = pair[0];
        lost = simulation.relay(dropper).expect("nothing kills it").packets_harmed();
        if lost == 0 && survey(&simulation).lanes.first().is_some_and(|busiest| !busiest.contains(&dropper)) {
            // The route has moved on by itself, and a dropper that carries nothing tests nothing.
            simulation.apply(&Fault::Heal { relays: pair.into() });
            pair = ambush(&mut simulation, attacks);
            continue;
        }
        if lost_until_avoided.is_none() && is_avoided(&survey(&simulation), attacks[0], pair) {
            lost_until_avoided = Some(lost);
        }
        if simulation.score().exclusions().iter().any(|exclusion| exclusion.relay == dropper) {
            lost_until_excluded.get_or_insert(lost);
        }
    }
    Pursuit { lost_until_avoided, lost_until_excluded, lost, figures: simulation.run(DRAIN_S_MAX) }
}

/// Corrupts a relay in the middle of the busiest route. Returns it and the next, which a colluder needs too.
fn ambush(simulation: &mut Simulation<MeshEndpoints>, attacks: &[Attack]) -> [NodeId; 2] {
    let busiest = &survey(simulation).lanes[0];
    let pair @ [dropper, next] = [busiest[busiest.len() / 2 - 1], busiest[busiest.len() / 2]];
    simulation.apply(&Fault::Corrupt { relays: vec![dropper], corruption: Corruption::joined(attacks) });
    if let Attack::Collude { .. } = attacks[0] {
        let corruption = Attack::Collude { one_in: u32::MAX }.into();
        simulation.apply(&Fault::Corrupt { relays: vec![next], corruption });
    }
    pair
}

fn survey(simulation: &Simulation<MeshEndpoints>) -> Survey {
    simulation.survey().expect("nothing kills the sender")
}

fn is_avoided(survey: &Survey, attack: Attack, pair @ [dropper, next]: [NodeId; 2]) -> bool {
    let is_named = |relay| {
        let standing = survey.relays.iter().find(|it| it.relay == relay).map(|it| it.standing);
        matches!(standing, Some(Standing::Avoided | Standing::Excluded))
    };
    let shifts_blame = matches!(attack, Attack::Frame { .. } | Attack::Collude { .. });
    let uses_link = survey.lanes.iter().any(|lane| lane.windows(2).any(|hop| hop == pair));
    let uses_dropper = survey.lanes.iter().any(|lane| lane.contains(&dropper));
    (is_named(dropper) && !uses_dropper) || (shifts_blame && is_named(next) && !uses_link)
}
