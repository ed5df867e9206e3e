//! What the fast router does on two paths, of which one is 4 ms the faster.
//!
//! ```text
//! sender - FIRST - FAST - receiver
//!               \ SLOW /
//! ```

mod draws;

use draws::Draws;
use rayon::prelude::*;
use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Corruption, Fault, Flap, Layout, Links, Load, Recipe, Shape, Workload};
use scree_mesh::Standing;
use scree_sim::{MeshEndpoints, Options, Simulation};

const FIRST: NodeId = NodeId::relay(0);
const FAST: NodeId = NodeId::relay(1);
const SLOW: NodeId = NodeId::relay(2);
const RATE: f64 = 5000.0;

fn two_paths(seconds: f64, faults: impl IntoIterator<Item = (f64, Fault)>) -> Simulation<MeshEndpoints> {
    scree_sim::use_cheap_signatures();
    let ways = [FAST, SLOW].into_iter().flat_map(|relay| [(FIRST, relay), (relay, NodeId::RECEIVER)]);
    let topology = Topology { relays: 3, links: ways.chain([(NodeId::SENDER, FIRST)]).collect() };
    let mut workload = Workload::new(topology, Load::steady(seconds, RATE));
    workload.add(0.0, delay(Links::All, 2.0));
    workload.add(0.0, delay(link_to(SLOW), 4.0));
    faults.into_iter().for_each(|(at, fault)| workload.add(at, fault));
    Simulation::new(workload, Options::new(1))
}

fn link_to(relay: NodeId) -> Links {
    Links::Pairs(vec![(FIRST, relay)])
}

fn delay(links: Links, delay_ms: f64) -> Fault {
    Fault::Shape { links, shape: Shape { delay_ms, ..Shape::default() } }
}

fn corrupt(relays: &[NodeId], attack: Attack) -> Fault {
    Fault::Corrupt { relays: relays.into(), corruption: attack.into() }
}

/// What the fast relay and the slow one pass on in that second, as shares of the stream.
fn shares(simulation: &mut Simulation<MeshEndpoints>, second: f64) -> [f64; 2] {
    let mut passed_by = |seconds| {
        simulation.run_until(seconds);
        [FAST, SLOW].map(|relay| simulation.traffic(relay).payload_bytes as f64)
    };
    let (before, after) = (passed_by(second), passed_by(second + 1.0));
    assert_eq!((simulation.figures().violations.len(), simulation.decisions().guarantee_s), (0, 0.0));
    [0, 1].map(|relay| (after[relay] - before[relay]) / (RATE * 1000.0))
}

/// Each share is within a tenth of the stream.
#[track_caller]
fn assert_shares(simulation: &mut Simulation<MeshEndpoints>, second: f64, expected: [f64; 2]) {
    let shares = shares(simulation, second);
    assert!(shares.iter().zip(expected).all(|(share, expected)| (share - expected).abs() < 0.1), "{shares:?}");
}

#[test]
fn a_cut_link_costs_about_a_round_trip_and_is_taken_again_once_it_is_back() {
    let outage = [(2.0, Fault::LinkDown { links: link_to(FAST) }), (3.0, Fault::LinkUp { links: link_to(FAST) })];
    let mut simulation = two_paths(5.0, outage);
    assert_shares(&mut simulation, 2.0, [0.0, 1.0]);
    assert_shares(&mut simulation, 3.5, [1.0, 0.0]);
    assert!(simulation.figures().wait_max_ms < 32.0, "{:?}", simulation.figures());
}

#[test]
fn copies_come_with_losses_and_go_after_them() {
    let (relays, loss) = ([FAST, SLOW], Attack::Alibi { one_in: 20 });
    let mut simulation = two_paths(15.0, [(2.0, corrupt(&relays, loss)), (4.0, Fault::Heal { relays: relays.into() })]);
    assert_shares(&mut simulation, 1.0, [1.0, 0.0]);
    assert_shares(&mut simulation, 3.0, [1.0, 1.0]);
    assert_shares(&mut simulation, 14.0, [1.0, 0.0]);
}

/// Both relays lose packets, so each goes by both. The slow path takes over twice as long.
#[test]
fn data_whose_first_copy_is_late_does_not_wait_for_a_far_slower_one() {
    let faults = [(0.0, delay(link_to(SLOW), 10.0)), (0.0, corrupt(&[FAST, SLOW], Attack::Alibi { one_in: 10 }))];
    let mut simulation = two_paths(20.0, faults);
    simulation.run_until(20.0);
    let wait_ms = (5..20).map(|second| simulation.score().second(second).wait_p99_ms).sum::<f64>() / 15.0;
    assert!(wait_ms < 47.0, "the 99th percentile of a second is {wait_ms:.0} ms on average");
}

#[test]
fn an_excluded_relay_is_used_only_while_the_stream_needs_it() {
    let faults = [
        (1.0, corrupt(&[FAST], Attack::Drop { one_in: 5 })),
        (2.0, Fault::Heal { relays: vec![FAST] }),
        (4.0, Fault::LinkDown { links: link_to(SLOW) }),
        (5.0, Fault::LinkUp { links: link_to(SLOW) }),
    ];
    let mut simulation = two_paths(8.0, faults);
    assert_eq!(shares(&mut simulation, 3.0)[0], 0.0);
    assert_eq!(simulation.score().exclusions()[0].relay, FAST);
    assert_shares(&mut simulation, 4.0, [1.0, 0.0]);
    assert_shares(&mut simulation, 7.0, [0.0, 1.0]);
}

/// The stream needs 41 Mbit/s.
#[test]
fn two_narrow_links_share_a_stream_that_neither_can_carry() {
    let narrow = |(relay, delay_ms)| {
        let shape = Shape { delay_ms, mbit_s: Some(26.0), ..Shape::default() };
        (2.0, Fault::Shape { links: link_to(relay), shape })
    };
    let mut simulation = two_paths(5.0, [(FAST, 2.0), (SLOW, 4.0)].map(narrow));
    assert_shares(&mut simulation, 4.0, [0.5, 0.5]);
    assert!(simulation.figures().wait_max_ms < 60.0, "{:?}", simulation.figures());
}

#[test]
fn a_round_trip_from_a_busy_moment_does_not_outlast_a_stall() {
    let faults = [
        (0.0, delay(Links::All, 130.0)),
        (4.0, Fault::LinkDown { links: Links::All }),
        (4.0, delay(Links::All, 2.0)),
        (6.0, Fault::LinkUp { links: Links::All }),
    ];
    let mut simulation = two_paths(8.0, faults);
    let rtts_ms = [4.0, 8.0].map(|seconds| {
        simulation.run_until(seconds);
        simulation.survey().unwrap().rtt_ms
    });
    assert!(rtts_ms[0] > 700.0 && rtts_ms[1] < 20.0, "{rtts_ms:?}");
    assert!(simulation.score().second(7).wait_max_ms < 20.0, "{:?}", simulation.score().second(7));
}

#[test]
fn a_dropper_of_one_in_2000_is_avoided_although_it_hints_at_a_stall_before_each_loss() {
    scree_sim::use_cheap_signatures();
    (1..4).into_par_iter().for_each(|seed| {
        let pursuit = scree_sim::campaign::pursue(&[Attack::Churn, Attack::Volley { one_in: 2000 }], seed, 60.0);
        assert!(pursuit.lost_until_avoided.is_some_and(|lost| (1..5).contains(&lost)), "seed {seed}");
    });
}

/// The first of three relays side by side plays the attack. Its round trip is half the others'.
fn assert_routed_round_in_a_calm_mesh(attack: Attack, seed: u64) {
    const HALF_S: u32 = 60;
    scree_sim::use_cheap_signatures();
    let links = |relay| vec![(NodeId::SENDER, relay), (relay, NodeId::RECEIVER)];
    let topology = Topology { relays: 3, links: (0..3).map(NodeId::relay).flat_map(links).collect() };
    let load = Load { sizes: vec![(64, 1.0)], ..Load::steady((2 * HALF_S).into(), 500.0) };
    let mut workload = Workload::new(topology, load);
    workload.add(0.0, delay(Links::All, 2.0));
    workload.add(0.0, delay(Links::Pairs(links(FIRST)), 1.0));
    workload.add(0.0, corrupt(&[FIRST], attack));
    let mut simulation = Simulation::<MeshEndpoints>::new(workload, Options::new(seed));
    let [before, after] = [HALF_S, 2 * HALF_S].map(|second| {
        simulation.run_until(second.into());
        [FIRST, FAST, SLOW].map(|relay| simulation.traffic(relay).payload_bytes as f64)
    });
    let share = (after[0] - before[0]) / (after.iter().sum::<f64>() - before.iter().sum::<f64>());
    assert!(share < 0.1, "{attack:?}, seed {seed}: it still has a share of {share:.2}");
    assert_eq!(simulation.run(5.0).violations, [""; 0]);
}

#[test]
fn a_careful_dropper_of_one_in_2000_is_routed_round_in_a_calm_mesh() {
    (1..3).into_par_iter().for_each(|seed| assert_routed_round_in_a_calm_mesh(Attack::Alibi { one_in: 2000 }, seed));
}

#[test]
fn a_dropper_that_loses_its_share_in_runs_is_routed_round_in_a_calm_mesh() {
    let play = |packets| assert_routed_round_in_a_calm_mesh(Attack::Spree { one_in: 2000, packets }, 1);
    [4, 10].into_par_iter().for_each(play);
}

/// The same three relays. Every 3 s a burst puts the stream behind, and only the calm between counts,
/// when any one path could carry it several times over. Without the bursts the dropper gets nothing.
#[test]
fn a_suspected_dropper_is_routed_round_although_the_stream_is_often_behind() {
    const CALM_S: f64 = 1.5;
    scree_sim::use_cheap_signatures();
    let shares = |seed| {
        let links = |relay| vec![(NodeId::SENDER, relay), (relay, NodeId::RECEIVER)];
        let topology = Topology { relays: 3, links: (0..3).map(NodeId::relay).flat_map(links).collect() };
        let periods = || (0..120).step_by(3).map(f64::from);
        let rate = periods().flat_map(|at| [(at, 500.0), (at + 2.9, 8000.0)]).collect();
        let load = Load { sizes: vec![(64, 1.0)], rate, ..Load::steady(120.0, 0.0) };
        let mut workload = Workload::new(topology, load);
        for (links, delay_ms) in [(Links::All, 2.0), (Links::Pairs(links(FIRST)), 1.0)] {
            workload.add(0.0, Fault::Shape { links, shape: Shape { delay_ms, mbit_s: Some(2.0), ..Shape::default() } });
        }
        workload.add(0.0, corrupt(&[FIRST], Attack::Alibi { one_in: 2000 }));
        let mut simulation = Simulation::<MeshEndpoints>::new(workload, Options::new(seed));
        let share_if_avoided = |at: f64| {
            let [before, after] = [at + 1.0, at + 1.0 + CALM_S].map(|seconds| {
                simulation.run_until(seconds);
                simulation.traffic(FIRST).payload_bytes as f64
            });
            let dropper = simulation.survey().unwrap().relays.into_iter().find(|it| it.relay == FIRST).unwrap();
            (dropper.standing == Standing::Avoided).then_some((after - before) / (CALM_S * 500.0 * 64.0))
        };
        let shares: Vec<_> = periods().skip(20).filter_map(share_if_avoided).collect();
        assert_eq!(simulation.run(5.0).violations, [""; 0]);
        shares
    };
    let shares: Vec<f64> = (1..4).into_par_iter().flat_map(shares).collect();
    assert!(!shares.is_empty(), "it was never suspected");
    let share = shares.iter().sum::<f64>() / shares.len() as f64;
    assert!(share < 0.5, "the dropper still carries {share:.2} of the stream while it is shown as avoided");
}

/// What became of a busy relay in the second half of a siege.
#[derive(Debug)]
struct Sequel {
    named_s: usize,
    packets: u64,
}

/// Three layers of four relays, each linked to all of the next. All links flap, and in each outer layer one relay loses
/// 1 packet in 50. The first relay of the middle layer is a little the fastest, and plays these attacks.
fn siege(attacks: &[Attack], seed: u64, seconds: u32) -> (Simulation<MeshEndpoints>, NodeId) {
    let layer = |depth: u32| (4 * depth..4 * depth + 4).map(NodeId::relay).collect::<Vec<_>>();
    let layers = [vec![NodeId::SENDER], layer(0), layer(1), layer(2), vec![NodeId::RECEIVER]];
    let join = |pair: &[Vec<NodeId>]| pair[0].iter().flat_map(|&a| pair[1].iter().map(move |&b| (a, b))).collect();
    let (links, relay) = (layers.windows(2).flat_map::<Vec<_>, _>(join).collect::<Vec<_>>(), layers[2][0]);
    let own_links = Links::Pairs(links.iter().copied().filter(|&(a, b)| a == relay || b == relay).collect());
    let load = Load { sizes: vec![(64, 1.0)], ..Load::steady(seconds.into(), 2000.0) };
    let mut workload = Workload::new(Topology { relays: 12, links }, load);
    let faults = [
        delay(Links::All, 4.0),
        delay(own_links, 3.5),
        Fault::Flap { links: Links::All, flap: Flap { up_s: [2.0, 6.0], down_s: [0.5, 2.0], seed } },
        corrupt(&layers[1][..1], Attack::Alibi { one_in: 50 }),
        corrupt(&layers[3][..1], Attack::Mute { one_in: 50 }),
        Fault::Corrupt { relays: vec![relay], corruption: Corruption::joined(attacks) },
    ];
    faults.into_iter().for_each(|fault| workload.add(0.0, fault));
    (Simulation::new(workload, Options::new(seed)), relay)
}

fn besieged(attacks: &[Attack], seed: u64) -> Sequel {
    const HALF_S: u32 = 30;
    let (mut simulation, relay) = siege(attacks, seed, 2 * HALF_S);
    let look = |second: u32| {
        simulation.run_until(second.into());
        simulation.survey().unwrap().relays.into_iter().find(|it| it.relay == relay).unwrap()
    };
    let looks: Vec<_> = (HALF_S..=2 * HALF_S).map(look).collect();
    assert_eq!(simulation.run(5.0).violations, [""; 0]);
    Sequel {
        named_s: looks[1..].iter().filter(|it| !matches!(it.standing, Standing::Trusted | Standing::Untried)).count(),
        packets: looks[HALF_S as usize].counts.delivered - looks[0].counts.delivered,
    }
}

#[test]
fn a_dropper_of_one_in_2000_is_told_from_an_honest_relay_in_a_siege_whatever_it_pleads() {
    scree_sim::use_cheap_signatures();
    let one_in = 2000;
    let kinds: [&[Attack]; 5] = [
        &[Attack::Mute { one_in: u32::MAX }],
        &[Attack::Churn, Attack::Volley { one_in }],
        &[Attack::Mute { one_in }],
        &[Attack::Frame { one_in }],
        &[Attack::Collude { one_in }],
    ];
    let play = |attacks: &&[Attack]| {
        let (one, other) = rayon::join(|| besieged(attacks, 1), || besieged(attacks, 2));
        Sequel { named_s: one.named_s + other.named_s, packets: one.packets + other.packets }
    };
    let sequels: Vec<_> = kinds.par_iter().map(play).collect();
    let (honest, droppers) = sequels.split_first().unwrap();
    assert!(droppers.iter().all(|it| it.named_s > 2 * honest.named_s), "named as an honest relay is: {sequels:?}");
    assert!(droppers.iter().map(|it| it.packets).sum::<u64>() < 3 * honest.packets, "used as much: {sequels:?}");
}

/// Of the 30 seconds that count.
const NAMED_S_MIN: usize = 10;

fn named_s_in_a_siege(attack: Attack, seed: u64) -> usize {
    scree_sim::use_cheap_signatures();
    besieged(&[attack], seed).named_s
}

/// Its first run comes only in the half that counts, and may meet an outage. An honest relay is named for some 20 s.
#[test]
fn a_dropper_that_loses_its_share_in_runs_is_named_in_a_siege() {
    let named_s = |seed| named_s_in_a_siege(Attack::Spree { one_in: 2000, packets: 4 }, seed);
    let named_s: usize = (1..7).into_par_iter().map(named_s).sum();
    assert!(named_s > 45, "named for {named_s} s of 180");
}

/// Plays the siege until the relay has been named for [`NAMED_S_MIN`] on end. Gives the packets that it has lost by then.
fn drops_until_named(attack: Attack, seed: u64) -> u64 {
    const SECONDS: u32 = 600;
    let ((mut simulation, relay), mut named_s) = (siege(&[attack], seed, SECONDS), 0);
    for second in 1..=SECONDS {
        simulation.run_until(second.into());
        let is_named =
            simulation.survey().unwrap().relays.iter().any(|it| it.relay == relay && it.standing == Standing::Avoided);
        named_s = if is_named { named_s + 1 } else { 0 };
        if named_s == NAMED_S_MIN {
            return simulation.relay(relay).unwrap().packets_harmed();
        }
    }
    panic!("it is never named on seed {seed}");
}

/// It loses only a few in a run, so on some seeds it takes longer.
#[test]
fn a_dropper_that_picks_packets_for_idle_links_is_named_in_a_siege() {
    let attack = Attack::Prowl { one_in: 2000 };
    let drops_if_late =
        |seed| (named_s_in_a_siege(attack, seed) < NAMED_S_MIN).then(|| drops_until_named(attack, seed));
    let draws = Draws::play(24, drops_if_late);
    draws.assert_all_but(3, Option::is_none);
    draws.assert_all(|drops| drops.is_none_or(|drops| drops <= 12));
}

#[test]
fn a_dropper_that_pleads_a_detour_to_an_accomplice_is_named_in_a_siege() {
    Draws::play(8, |seed| named_s_in_a_siege(Attack::Sidestep { one_in: 2000 }, seed))
        .assert_all(|&named_s| named_s >= NAMED_S_MIN);
}

/// All of `corvane`. A dropper shows only after some 6,000 packets, so the sender is left with three of its neighbours.
/// Says which of the `watched` first ones is the first to be named for 5 s on end. The dropper is number 0.
fn first_named_in_the_whole_attack(seed: u64, watched: usize, seconds: u32) -> Option<usize> {
    const NAMED_S: u32 = 5;
    scree_sim::use_cheap_signatures();
    let recipe = Recipe::new(seed, Layout::Layered, 600, Load::steady(seconds.into(), 40_000.0));
    let recipe = recipe.flap().open_siege(400, 10.0, &Attack::main_job());
    let is_door = |relay: &NodeId| recipe.topology().links.contains(&(NodeId::SENDER, *relay));
    let doors: Vec<_> = recipe.spared().filter(is_door).take(3).collect();
    let others = recipe.topology().links.iter().filter(|(from, to)| *from == NodeId::SENDER && !doors.contains(to));
    let others = Links::Pairs(others.copied().collect());
    let mut simulation = Simulation::<MeshEndpoints>::new(recipe.build(), Options::new(seed));
    simulation.schedule(0.1, Fault::LinkDown { links: others });
    simulation.schedule(0.1, corrupt(&doors[..1], Attack::Spree { one_in: 2000, packets: 1 }));
    let mut named_in_row = vec![0; watched];
    let first_named = (1..=seconds).find_map(|second| {
        simulation.run_until(second.into());
        let relays = simulation.survey().unwrap().relays;
        for (door, seconds) in doors.iter().zip(&mut named_in_row) {
            let is_named = relays.iter().any(|it| it.relay == *door && it.standing == Standing::Avoided);
            *seconds = if is_named { *seconds + 1 } else { 0 };
        }
        named_in_row.iter().rposition(|&seconds| seconds == NAMED_S)
    });
    assert_eq!(simulation.figures().violations, [""; 0]);
    first_named
}

#[test]
fn a_dropper_of_one_in_2000_is_named_inside_the_whole_attack() {
    let draws = Draws::play(8, |seed| {
        let is_first = first_named_in_the_whole_attack(seed, 3, 40) == Some(0);
        (is_first, is_first || first_named_in_the_whole_attack(seed, 1, 160).is_some())
    });
    draws.assert_all_but(3, |&(is_first, _)| is_first);
    draws.assert_all(|&(_, is_named_at_last)| is_named_at_last);
}
