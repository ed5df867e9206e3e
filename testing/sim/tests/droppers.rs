//! What the operator is told of droppers, judged by what each relay has truly done.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use rayon::prelude::*;
use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Fault, Flap, Links, Load, Recipe, Shape, Spread, Workload};
use scree_mesh::Standing;
use scree_sim::{MeshEndpoints, Options, Simulation};

const SECONDS: u32 = 240;

/// From four sieges, two of them on busy cores.
static CAREERS: LazyLock<Vec<Career>> = LazyLock::new(|| {
    scree_sim::use_cheap_signatures();
    let (one_in, busy) = (2000, Duration::from_millis(4));
    let cases = [Attack::Mute { one_in }, Attack::Alibi { one_in }].map(|it| [(it, Duration::ZERO), (it, busy)]);
    let play = |(seed, (dropper, jitter))| careers(dropper, jitter, 31 + seed as u64);
    cases.concat().into_par_iter().enumerate().flat_map(play).collect()
});

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Part {
    Honest,
    Dropper,
    /// The gang takes it and leaves it.
    #[default]
    Shifting,
}

#[derive(Debug, Default)]
struct Career {
    part: Part,
    is_senders: bool,
    drops: u64,
    was_suspected: bool,
    /// Alone, or as the one that a set was drawn around.
    was_named: bool,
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
        (relay, Career { part: [Part::Dropper, Part::Honest][place % 2], is_senders, ..Career::default() })
    };
    let mut careers: BTreeMap<_, _> = recipe.spared().enumerate().map(career).collect();
    let relays = careers.iter().filter(|(_, it)| it.part == Part::Dropper).map(|(&relay, _)| relay).collect();
    let mut simulation = Simulation::<MeshEndpoints>::new(recipe.build(), Options { jitter, ..Options::new(seed) });
    simulation.schedule(0.1, Fault::Corrupt { relays, corruption: dropper.into() });
    let honest = Vec::from_iter(careers.iter().filter(|(_, it)| it.part == Part::Honest).map(|(&relay, _)| relay));
    for second in 1..=SECONDS {
        simulation.run_until(second.into());
        for seen in simulation.survey().unwrap().relays {
            let (career, relay) = (careers.entry(seen.relay).or_default(), simulation.relay(seen.relay).unwrap());
            let is_avoided = seen.standing == Standing::Avoided && second > SECONDS / 2;
            career.avoided_share += f64::from(is_avoided) / f64::from(SECONDS / 2);
            career.was_suspected |= seen.suspected;
            career.was_named |= seen.suspected || seen.suspected_set.contains(&seen.relay);
            assert!(
                seen.suspected_set.is_empty() || seen.suspected_set.iter().any(|it| !honest.contains(it)),
                "{seen:?}"
            );
            career.drops = relay.packets_harmed();
        }
    }
    assert_eq!(simulation.figures().violations, [""; 0]);
    careers.into_values().collect()
}

fn those(part: Part, drops_min: u64) -> Vec<&'static Career> {
    CAREERS.iter().filter(|it| it.part == part && it.drops >= drops_min).collect()
}

#[test]
fn droppers_of_one_in_2000_are_suspected_inside_the_whole_attack_and_honest_relays_never() {
    let (honest, seasoned) = (those(Part::Honest, 0), those(Part::Dropper, 4));
    assert!(honest.iter().all(|it| it.drops == 0 && !it.was_named), "{honest:?}");

    let senders: Vec<_> = seasoned.iter().filter(|it| it.is_senders).collect();
    let suspected = senders.iter().filter(|it| it.was_suspected).count();
    assert!(suspected > 0 && 3 * suspected >= 2 * senders.len(), "{senders:?}");
    let [honest, droppers] =
        [honest, seasoned].map(|all| all.iter().map(|it| it.avoided_share).sum::<f64>() / all.len() as f64);
    assert!(honest < 0.1 && droppers > 0.5, "honest relays are avoided for {honest:.2}, droppers for {droppers:.2}");
}

/// Known issue. Outages hide some of its drops, and corrupt neighbours can be behind the others.
#[test]
#[should_panic(expected = "it is not suspected yet")]
fn every_such_dropper_is_suspected_by_its_fourth_drop() {
    those(Part::Dropper, 4).into_iter().for_each(|it| assert!(it.was_named, "it is not suspected yet: {it:?}"));
}

/// Eight relays before it hide some of its reports, and the one after it loses packets. The reports are
/// just those that its own drops would bring.
#[test]
fn corrupt_neighbours_cannot_get_an_honest_relay_suspected() {
    scree_sim::use_cheap_signatures();
    let ([honest, dropper], framers) = ([0, 1].map(NodeId::relay), Vec::from_iter((2..10).map(NodeId::relay)));
    let links = framers.iter().flat_map(|&framer| [(NodeId::SENDER, framer), (framer, honest)]);
    let links = links.chain([(honest, dropper), (dropper, NodeId::RECEIVER)]).collect();
    let mut workload = Workload::new(Topology { relays: 10, links }, small_messages(60, 2000.0));
    workload.add(0.0, Fault::Shape { links: Links::All, shape: Shape { delay_ms: 2.0, ..Shape::default() } });
    workload.add(0.0, Fault::Corrupt { relays: framers, corruption: Attack::Frame { one_in: 50 }.into() });
    workload.add(0.0, Fault::Corrupt { relays: vec![dropper], corruption: Attack::Mute { one_in: 10 }.into() });
    let mut simulation = Simulation::<MeshEndpoints>::new(workload, Options::new(1));
    let mut was_in_a_set = false;
    for second in 1..=60 {
        simulation.run_until(second.into());
        let seen = &simulation.survey().unwrap().relays[0];
        assert!(!seen.suspected && seen.suspected_set != [honest], "it is framed: {seen:?}");
        was_in_a_set |= seen.suspected_set.contains(&honest);
    }
    assert!(was_in_a_set, "the framers have achieved nothing, so this shows nothing");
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
    assert!(
        !honest.suspected && honest.suspected_set.is_empty() && honest.drops < 1.0 && dropper.drops > 10.0,
        "{honest:?} {dropper:?}"
    );
}

#[test]
fn nobody_is_suspected_for_links_that_are_full_or_lossy_or_falter() {
    scree_sim::use_cheap_signatures();
    let shape = |mbit_s, loss| Fault::Shape {
        links: Links::All,
        shape: Shape { delay_ms: 5.0, mbit_s, loss, ..Shape::default() },
    };
    let flap = Fault::Flap { links: Links::All, flap: Flap { up_s: [0.5, 3.0], down_s: [0.05, 0.6], seed: 1 } };
    let cases = [vec![shape(Some(2.0), 0.0)], vec![shape(Some(10.0), 0.02)], vec![shape(None, 0.0), flap]];
    (0..9).into_par_iter().for_each(|seed| {
        let layers = [
            vec![NodeId::SENDER],
            [0, 1].map(NodeId::relay).into(),
            [2, 3].map(NodeId::relay).into(),
            vec![NodeId::RECEIVER],
        ];
        let links = layers.windows(2).flat_map(|it| it[0].iter().flat_map(|&a| it[1].iter().map(move |&b| (a, b))));
        let mut workload = Workload::new(Topology { relays: 4, links: links.collect() }, Load::steady(60.0, 1500.0));
        cases[seed as usize % 3].iter().for_each(|fault| workload.add(0.0, fault.clone()));
        let options = Options { links: scree_sim::Links::Auto, ..Options::new(seed) };
        let mut simulation = Simulation::<MeshEndpoints>::new(workload, options);
        for second in 1..=60 {
            simulation.run_until(second.into());
            let relays = simulation.survey().unwrap().relays;
            assert!(relays.iter().all(|it| !it.suspected && it.suspected_set.is_empty()), "seed {seed}: {relays:?}");
        }
    });
}
