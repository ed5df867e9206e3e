//! What the operator is told of droppers, judged by what each relay has truly done.

use std::collections::BTreeMap;
use std::time::Duration;

use rayon::prelude::*;
use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Fault, Links, Load, Recipe, Shape, Spread, Workload};
use scree_mesh::Standing;
use scree_sim::{MeshEndpoints, Options, Simulation};

const SECONDS: u32 = 240;

/// Of a neighbour of an endpoint that the shifting gang leaves alone.
#[derive(Debug, Default)]
struct Career {
    is_dropper: bool,
    is_senders: bool,
    drops: u64,
    was_suspected: bool,
    /// In the second half.
    avoided_share: f64,
}

fn small_messages(seconds: u32, rate: f64) -> Load {
    Load { sizes: vec![(64, 1.0)], ..Load::steady(seconds.into(), rate) }
}

/// The main attack at a tenth of its size. Every second relay that it spares drops 1 packet in 2,000 instead.
fn careers(dropper: Attack, jitter: Duration, seed: u64) -> Vec<Career> {
    let recipe = Recipe::across(seed, Spread { relays: 60, machines: 10 }, small_messages(SECONDS, 2000.0));
    let recipe = recipe.flap().open_siege(40, 1.0, &Attack::main_job());
    let career = |(place, relay): (usize, NodeId)| {
        let is_senders = recipe.topology().links.contains(&(NodeId::SENDER, relay));
        (relay, Career { is_dropper: place % 2 == 0, is_senders, ..Career::default() })
    };
    let mut careers: BTreeMap<_, _> = recipe.spared().enumerate().map(career).collect();
    let relays = careers.iter().filter(|(_, it)| it.is_dropper).map(|(&relay, _)| relay).collect();
    let mut simulation = Simulation::<MeshEndpoints>::new(recipe.build(), Options { jitter, ..Options::new(seed) });
    simulation.schedule(0.1, Fault::Corrupt { relays, corruption: dropper.into() });
    for second in 1..=SECONDS {
        simulation.run_until(second.into());
        for seen in simulation.survey().unwrap().relays {
            let Some(career) = careers.get_mut(&seen.relay) else { continue };
            let is_avoided = seen.standing == Standing::Avoided && second > SECONDS / 2;
            career.avoided_share += f64::from(is_avoided) / f64::from(SECONDS / 2);
            career.was_suspected |= seen.suspected;
            career.drops = simulation.relay(seen.relay).unwrap().packets_harmed();
        }
    }
    assert_eq!(simulation.figures().violations, [""; 0]);
    careers.into_values().collect()
}

#[test]
fn droppers_of_one_in_2000_are_suspected_inside_the_whole_attack_and_honest_relays_never() {
    scree_sim::use_cheap_signatures();
    let (one_in, busy) = (2000, Duration::from_millis(4));
    let cases = [Attack::Mute { one_in }, Attack::Alibi { one_in }].map(|it| [(it, Duration::ZERO), (it, busy)]);
    let play = |(seed, (dropper, jitter))| careers(dropper, jitter, 31 + seed as u64);
    let careers: Vec<_> = cases.concat().into_par_iter().enumerate().flat_map(play).collect();
    let (droppers, honest): (Vec<_>, Vec<_>) = careers.iter().partition(|it| it.is_dropper);
    assert!(honest.iter().all(|it| it.drops == 0 && !it.was_suspected), "{honest:?}");

    let seasoned: Vec<_> = droppers.into_iter().filter(|it| it.drops >= 4).collect();
    let senders: Vec<_> = seasoned.iter().filter(|it| it.is_senders).collect();
    let suspected = senders.iter().filter(|it| it.was_suspected).count();
    println!("{suspected} {} {seasoned:#?}", senders.len()); //XX
    assert!(suspected > 0 && 3 * suspected >= 2 * senders.len(), "{senders:?}");
    let [honest, droppers] =
        [honest, seasoned].map(|all| all.iter().map(|it| it.avoided_share).sum::<f64>() / all.len() as f64);
    println!("{honest} {droppers}"); //XX
    assert!(honest < 0.1 && droppers > 0.5, "honest relays are avoided for {honest:.2}, droppers for {droppers:.2}");
}

/// It stands still for 80 ms in every 200, so its reports of the next relay's drops often come after their deadline.
#[test]
fn a_relay_that_waits_for_its_core_is_not_suspected_of_the_next_ones_drops() {
    scree_sim::use_cheap_signatures();
    let [honest, dropper] = [0, 1].map(NodeId::relay);
    let links = vec![(NodeId::SENDER, honest), (honest, dropper), (dropper, NodeId::RECEIVER)];
    let mut workload = Workload::new(Topology { relays: 2, links }, small_messages(40, 500.0));
    workload.add(0.0, Fault::Shape { links: Links::All, shape: Shape { delay_ms: 2.0, ..Shape::default() } });
    workload.add(0.0, Fault::Corrupt { relays: vec![dropper], corruption: Attack::Mute { one_in: 30 }.into() });
    for at in (5..200).map(|turn| f64::from(turn) / 5.0) {
        workload.add(at, Fault::Pause { nodes: vec![honest] });
        workload.add(at + 0.08, Fault::Resume { nodes: vec![honest] });
    }
    let mut simulation = Simulation::<MeshEndpoints>::new(workload, Options::new(1));
    simulation.run_until(40.0);
    let [honest, dropper] = <[_; 2]>::try_from(simulation.survey().unwrap().relays).unwrap();
    assert!(!honest.suspected && honest.drops < 1.0 && dropper.drops > 10.0, "{honest:?} {dropper:?}");
}
