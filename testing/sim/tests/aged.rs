//! Meshes that have been under attack for so long that nearly every relay is excluded.

use rayon::prelude::*;
use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Fault, Layout, Links, Load, Recipe, Shape, Workload};
use scree_sim::{MeshEndpoints, Options, Simulation};

const DAY_S: u64 = 24 * 3600;
const QUICK: NodeId = NodeId::relay(0);
const SLOW: NodeId = NodeId::relay(1);

/// The main job on links with jitter and loss. Its gang has had time to take and leave nearly every relay.
#[test]
fn the_wait_is_as_short_after_a_quarter_of_an_hour_a_day_and_a_month() {
    scree_sim::use_cheap_signatures();
    [900, DAY_S, 30 * DAY_S].into_par_iter().zip(1..4_u32).for_each(|(age_s, seed)| {
        let load = Load { warmup_s: 4.0, ..Load::steady(300.0, 40_000.0) };
        let recipe = Recipe::new(seed.into(), Layout::Layered, 600, load).flap();
        let mut workload = recipe.open_siege(400, 10.0, &Attack::main_job()).rough_links(1.0, 0.001).build();
        workload.load.seconds = 14.0;
        let mut simulation = Simulation::<MeshEndpoints>::new(workload, Options::new(seed.into()));
        simulation.age(age_s);
        let figures = simulation.run(5.0);
        assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{figures:?}");
        let beyond_rtt_ms = figures.wait_p99_ms - figures.honest_rtt_ms.unwrap();
        println!("after {age_s} s the p99 is {beyond_rtt_ms:.0} ms beyond the round trip");
        assert!(beyond_rtt_ms <= 50.0, "{figures:?}");
    });
}

/// Two paths of one relay each, of which the quick one has a round trip of 20 ms. The gang has had 300 further relays
/// excluded for a day, and the quick one too if it `is_excluded`.
fn among_the_framed(slow_rtt_ms: f64, is_excluded: bool, seconds: f64) -> Simulation<MeshEndpoints> {
    scree_sim::use_cheap_signatures();
    let others = Vec::from_iter((2..302).map(NodeId::relay));
    let paths = [QUICK, SLOW].into_iter().flat_map(|relay| [(NodeId::SENDER, relay), (relay, NodeId::RECEIVER)]);
    let links = paths.chain(others.iter().map(|&other| (other, SLOW))).collect();
    let load = Load { sizes: vec![(64, 1.0)], ..Load::steady(seconds, 2000.0) };
    let mut workload = Workload::new(Topology { relays: 302, links }, load);
    let delay = |links, delay_ms| Fault::Shape { links, shape: Shape { delay_ms, ..Shape::default() } };
    workload.add(0.0, delay(Links::All, 5.0));
    workload.add(0.0, delay(Links::Pairs(vec![(NodeId::SENDER, SLOW)]), slow_rtt_ms / 2.0 - 5.0));
    let framed = Vec::from_iter(others.into_iter().chain(is_excluded.then_some(QUICK)));
    workload.add(0.0, Fault::Corrupt { relays: framed.clone(), corruption: Attack::Ghost.into() });
    workload.add(0.0, Fault::Heal { relays: framed });
    let mut simulation = Simulation::new(workload, Options::new(1));
    simulation.age(DAY_S);
    simulation
}

/// Of what the two paths carry in that time.
fn quick_share(simulation: &mut Simulation<MeshEndpoints>, [from, until]: [f64; 2]) -> f64 {
    let [before, after] = [from, until].map(|at| {
        simulation.run_until(at);
        [QUICK, SLOW].map(|relay| simulation.traffic(relay).payload_bytes as f64)
    });
    assert_eq!(simulation.figures().violations, [""; 0]);
    let [quick, slow] = [0, 1].map(|relay| after[relay] - before[relay]);
    quick / (quick + slow)
}

/// The other path is so slow that only a conviction's full price is worth it. One that is excluded already is audited.
#[test]
fn a_culprit_is_left_however_many_others_are_framed_and_used_again_once_its_blame_is_old() {
    [false, true].into_par_iter().for_each(|is_excluded| {
        let mut simulation = among_the_framed(60.0, is_excluded, 60.0);
        simulation
            .schedule(5.0, Fault::Corrupt { relays: vec![QUICK], corruption: Attack::Drop { one_in: 20 }.into() });
        simulation.schedule(7.0, Fault::Heal { relays: vec![QUICK] });
        let shares = [[2.0, 5.0], [8.0, 34.0], [45.0, 60.0]].map(|span| quick_share(&mut simulation, span));
        println!("{is_excluded} {shares:?}");
        assert!(shares[0] > 0.9 && shares[1] < 0.1 && shares[2] > 0.9, "{is_excluded}: {shares:?}");
    });
}

#[test]
fn a_dropper_of_one_in_2000_is_still_avoided_after_a_day() {
    let one_in = 2000;
    [Attack::Drop { one_in }, Attack::Cook { one_in }, Attack::Mute { one_in }].into_par_iter().for_each(|attack| {
        let mut simulation = among_the_framed(24.0, true, 400.0);
        simulation.schedule(5.0, Fault::Corrupt { relays: vec![QUICK], corruption: attack.into() });
        let shares = [[2.0, 5.0], [100.0, 400.0]].map(|span| quick_share(&mut simulation, span));
        println!("{attack:?} {shares:?}");
        assert!(shares[0] > 0.9 && shares[1] < 0.1, "{attack:?}: {shares:?}");
    });
}
