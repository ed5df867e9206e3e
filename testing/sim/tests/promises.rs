//! The promises about blame and progress, over a fixed set of seeds. `scree-sim` runs the same for longer.

use rayon::prelude::*;
use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Disk, Fault, Layout, Links, Load, Recipe, Shape, Unsynced, Workload};
use scree_mesh::Standing;
use scree_sim::campaign::{aimed_chaos, chaos, droppers, pursue};
use scree_sim::{MeshEndpoints, Options, Simulation, Streams};

fn simulate(workload: Workload) -> Simulation<MeshEndpoints> {
    Simulation::new(workload, Options::new(1))
}

fn light_load(seconds: f64) -> Load {
    Load::steady(seconds, 200.0)
}

#[test]
fn the_same_seed_gives_the_same_run() {
    assert_eq!(chaos::<MeshEndpoints>(3).figures, chaos::<MeshEndpoints>(3).figures);
    assert_eq!(chaos::<Streams>(3).figures, chaos::<Streams>(3).figures);
    assert_ne!(chaos::<MeshEndpoints>(3).figures.history, chaos::<MeshEndpoints>(4).figures.history);
}

#[test]
fn chaos_excludes_no_innocent_and_ends_in_delivery() {
    let exclusions = (0..24).into_par_iter().map(|seed| {
        let figures = chaos::<MeshEndpoints>(seed).figures;
        assert_eq!(figures.violations, [""; 0], "seed {seed}");
        figures.exclusions
    });
    assert!(exclusions.sum::<usize>() > 0, "no evidence was put to the test");
}

#[test]
fn the_whole_system_survives_chaos_and_lost_disks() {
    (100..116).into_par_iter().for_each(|seed| {
        assert_eq!(chaos::<Streams>(seed).figures.violations, [""; 0], "seed {seed}");
    });
}

/// The scheduled mode sends alone, and a window of 16 messages waits for each receipt.
#[test]
fn a_small_window_soon_gets_its_receipts_in_the_scheduled_mode() {
    let trial = aimed_chaos::<Streams>(22);
    assert!(trial.figures.violations.is_empty() && trial.drain_s < 30.0, "{} s", trial.drain_s);
}

#[test]
fn the_whole_system_survives_chaos_with_attacks_that_are_aimed_at_its_layers() {
    (200..212).into_par_iter().for_each(|seed| {
        assert_eq!(aimed_chaos::<Streams>(seed).figures.violations, [""; 0], "seed {seed}");
    });
}

#[test]
fn a_lone_dropper_is_avoided_before_it_has_lost_twenty_packets() {
    droppers(400).into_par_iter().for_each(|attack| {
        let pursuit = pursue(&[attack], 1, 6.0);
        let is_provable = matches!(attack, Attack::Drop { .. } | Attack::Cook { .. } | Attack::Substitute { .. });
        assert!(pursuit.lost_until_avoided.is_some_and(|lost| (1..20).contains(&lost)), "{attack:?}");
        assert!(!is_provable || pursuit.lost_until_excluded.is_some(), "{attack:?}");
        assert_eq!(pursuit.figures.violations, [""; 0], "{attack:?}");
    });
}

#[test]
fn a_calm_mesh_of_40_delivers_everything() {
    let figures = simulate(Recipe::new(1, Layout::Layered, 40, light_load(2.0)).build()).run(5.0);
    assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{figures:?}");
}

#[test]
fn a_besieged_mesh_of_600_keeps_delivering() {
    let recipe = Recipe::new(1, Layout::Layered, 600, light_load(4.0));
    let figures = simulate(recipe.flap().siege(400, 10.0, &Attack::catalogue(50)).build()).run(5.0);
    assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{figures:?}");
    assert!(figures.longest_gap_s < 2.0, "{figures:?}");
}

#[test]
fn a_lone_honest_path_is_found_in_every_layout() {
    Layout::ALL.into_par_iter().for_each(|layout| {
        let lures = [Attack::Sinkhole, Attack::Throttle { mbit_s: 0.2 }];
        let figures = simulate(Recipe::new(1, layout, 48, light_load(8.0)).lone_path(10.0, &lures).build()).run(10.0);
        assert!(figures.violations.is_empty() && figures.messages_unsaved == 0, "{layout:?}: {figures:?}");
    });
}

#[test]
fn a_sweep_through_all_relays_leaves_the_mesh_as_it_was() {
    let recipe = Recipe::new(1, Layout::Layered, 40, light_load(20.0));
    let attacks = [Attack::Drop { one_in: 2 }, Attack::Sinkhole, Attack::Ghost];
    let (mut calm, mut swept) = (simulate(recipe.clone().build()), simulate(recipe.sweep(2.0, 10.0, &attacks).build()));
    let (_, figures) = (calm.run(1.0), swept.run(1.0));
    assert!(figures.violations.is_empty() && figures.exclusions > 0 && figures.relays_corrupted == 40, "{figures:?}");
    let (before, after) = (calm.score().second(19), swept.score().second(19));
    assert!(after.saved >= before.saved * 95 / 100, "{after:?}");
    assert!(after.wait_p99_ms < 1.5 * before.wait_p99_ms, "the wait has grown: {before:?} {after:?}");
}

#[test]
fn a_healed_relay_on_the_only_path_carries_everything_while_a_ghost_frames_it() {
    let [healed, ghost, next_hop] = [0, 1, 2].map(NodeId::relay);
    let (sender, receiver) = (NodeId::SENDER, NodeId::RECEIVER);
    let links = vec![(sender, healed), (healed, next_hop), (next_hop, receiver), (sender, ghost), (ghost, healed)];
    // With the direct link down, all traffic has to pass the ghost first. Afterwards it need not.
    let direct = Links::Pairs(vec![links[0]]);
    let mut workload = Workload::new(Topology { relays: 3, links }, Load::steady(8.0, 1000.0));
    workload.add(0.0, Fault::Shape { links: Links::All, shape: Shape { delay_ms: 2.0, ..Shape::default() } });
    workload.add(0.0, Fault::LinkDown { links: direct.clone() });
    workload.add(0.0, Fault::Corrupt { relays: vec![healed], corruption: Attack::Drop { one_in: 5 }.into() });
    workload.add(0.0, Fault::Corrupt { relays: vec![ghost], corruption: Attack::Ghost.into() });
    workload.add(2.0, Fault::Heal { relays: vec![healed] });
    workload.add(5.0, Fault::LinkUp { links: direct });

    let mut simulation = simulate(workload);
    assert_eq!(simulation.run(1.0).violations, [""; 0]);
    assert!(simulation.score().exclusions().iter().any(|exclusion| exclusion.relay == healed));
    for second in (4..8).map(|second| simulation.score().second(second)) {
        assert!(second.saved >= 950 && second.wait_p99_ms < 100.0, "{second:?}");
    }
}

#[test]
fn one_crash_does_not_leave_a_relay_shunned_for_long() {
    let mut simulation = simulate(Recipe::new(1, Layout::Layered, 12, light_load(32.0)).build());
    simulation.run_until(2.0);
    let relay = simulation.survey().unwrap().lanes[0][1];
    simulation.apply(&Fault::Kill { nodes: vec![relay], unsynced: Unsynced::Lost });
    simulation.schedule(2.5, Fault::Start { nodes: vec![relay], disk: Disk::Empty });
    assert_eq!(simulation.run(1.0).violations, [""; 0]);
    let survey = simulation.survey().unwrap();
    assert!(survey.relays.iter().all(|relay| relay.standing != Standing::Avoided), "{survey:?}");
    assert!(survey.relays.iter().any(|it| it.relay == relay && it.standing == Standing::Trusted), "{survey:?}");
}

/// Only floods pass the sinkhole. One fetches the challenge, one the grant and one the agreement. In a
/// stream's first session a fourth fetches word that the receiver's anchor knows this sender, before it takes a message.
#[test]
fn the_handshake_takes_one_flood_for_each_step() {
    let relay = NodeId::relay(0);
    let topology = Topology { relays: 1, links: vec![(NodeId::SENDER, relay), (relay, NodeId::RECEIVER)] };
    let mut workload = Workload::new(topology, light_load(3.0));
    workload.add(0.0, Fault::Shape { links: Links::All, shape: Shape { delay_ms: 2.0, ..Shape::default() } });
    workload.add(0.0, Fault::Corrupt { relays: vec![relay], corruption: Attack::Sinkhole.into() });
    let mut simulation = Simulation::<Streams>::new(workload, Options::new(1));
    for floods in [4, 3] {
        let start = simulation.seconds().max(0.0);
        let has_data = (1..300).any(|step| {
            simulation.run_until(start + f64::from(step) / 100.0);
            simulation.survey().unwrap().undelivered_bytes > 0
        });
        assert_eq!((has_data, simulation.survey().unwrap().traffic.floods), (true, floods));
        simulation.apply(&Fault::Kill { nodes: vec![NodeId::SENDER, NodeId::RECEIVER], unsynced: Unsynced::Lost });
        simulation.apply(&Fault::Start { nodes: vec![NodeId::SENDER, NodeId::RECEIVER], disk: Disk::Kept });
    }
}
