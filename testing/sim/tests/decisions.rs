//! The counts of what the nodes decided, on two paths of which the first is the faster.

use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Fault, Links, Load, Shape, Workload};
use scree_mesh::Settings;
use scree_mesh::trace::Decision;
use scree_sim::{MeshEndpoints, Options, Simulation};

const FIRST: NodeId = NodeId::relay(0);
const FAST: NodeId = NodeId::relay(1);
const SLOW: NodeId = NodeId::relay(2);

fn after(fault: Fault) -> Simulation<MeshEndpoints> {
    after_with(Settings::default(), fault)
}

fn after_with(settings: Settings, fault: Fault) -> Simulation<MeshEndpoints> {
    let ways = [FAST, SLOW].into_iter().flat_map(|relay| [(FIRST, relay), (relay, NodeId::RECEIVER)]);
    let topology = Topology { relays: 3, links: ways.chain([(NodeId::SENDER, FIRST)]).collect() };
    let mut workload = Workload::new(topology, Load::steady(4.0, 5000.0));
    workload.add(0.0, Fault::Shape { links: Links::All, shape: Shape { delay_ms: 2.0, ..Shape::default() } });
    workload.add(0.0, shape(SLOW, Shape { delay_ms: 3.0, ..Shape::default() }));
    workload.add(2.0, fault);
    let mut simulation = Simulation::new(workload, Options { settings, trace: true, ..Options::new(1) });
    assert_eq!(simulation.run(0.0).violations, [""; 0]);
    simulation
}

fn shape(relay: NodeId, shape: Shape) -> Fault {
    Fault::Shape { links: Links::Pairs(vec![(FIRST, relay)]), shape }
}

#[test]
fn a_narrow_link_lets_heights_decide_and_a_dead_one_makes_detours() {
    let narrow = after(shape(FAST, Shape { delay_ms: 2.0, mbit_s: Some(20.0), ..Shape::default() }));
    let dead = after(Fault::LinkDown { links: Links::Pairs(vec![(FIRST, FAST)]) });
    let calm = after(Fault::LinkUp { links: Links::All });
    let [narrow, dead, calm] = [&narrow, &dead, &calm].map(Simulation::decisions);
    assert!(narrow.hand_overs_by_height > calm.hand_overs_by_height, "{narrow:?} {calm:?}");
    assert!(dead.hand_overs_round_dead_links > calm.hand_overs_round_dead_links, "{dead:?} {calm:?}");
}

#[test]
fn only_failures_charged_to_links_that_were_honest_and_up_count_as_unfair() {
    let swallowed = after(Fault::Corrupt { relays: vec![FAST], corruption: Attack::Blackhole.into() });
    let decisions = swallowed.decisions();
    assert!(decisions.failures_charged > 0 && decisions.failures_charged_to_sound_links == 0, "{decisions:?}");

    let mut late = after(Fault::Shape { links: Links::All, shape: Shape { delay_ms: 400.0, ..Shape::default() } });
    let decisions = late.decisions().clone();
    assert!(decisions.failures_charged > 0 && decisions.failures_charged_to_sound_links == decisions.failures_charged);
    let trace = late.take_trace();
    assert_eq!(trace.iter().filter(|line| line.sound == Some(true)).count() as u64, decisions.failures_charged);
    assert!(trace.iter().any(|line| matches!(&line.decision, Decision::Send { path, .. } if path.contains(&FAST))));
}

#[test]
fn strikes_count_as_fitting_only_on_links_that_the_proof_covers() {
    let strikes = |fault| {
        let decisions = after_with(Settings { fast_router: false, ..Settings::default() }, fault).decisions().clone();
        assert!(decisions.strikes > 0 && (decisions.guarantee_s - 4.0).abs() < 0.3, "{decisions:?}");
        decisions.strikes_on_fitting_links
    };
    let first_link = |shape| Fault::Shape { links: Links::Pairs(vec![(NodeId::SENDER, FIRST)]), shape };
    assert!(strikes(first_link(Shape { delay_ms: 300.0, ..Shape::default() })) > 0);
    assert_eq!(strikes(first_link(Shape { mbit_s: Some(0.01), ..Shape::default() })), 0);
    assert_eq!(strikes(Fault::LinkDown { links: Links::All }), 0);
    assert_eq!(strikes(Fault::Corrupt { relays: vec![FIRST], corruption: Attack::Scapegoat.into() }), 0);
}
