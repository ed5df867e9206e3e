//! What each attack does to the scheduled mode alone. The mesh is a chain, and link `n` leads to relay `n`.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::sync::Once;
use std::time::Duration;

use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Corruption, Fault, Links, Load, Shape, Workload};
use scree_mesh::Settings;
use scree_mesh::trace::Decision;
use scree_sim::{Figures, MeshEndpoints, Options, Simulation};

const R: fn(u32) -> NodeId = NodeId::relay;
const RELAYS: u32 = 5;
const RATE: f64 = 200.0;
/// Few rate classes send few packets.
const LINE_KBIT_S: u32 = 5000;
const ONE_IN: u32 = 20;
/// A calm chain takes 24 ms there and back, and its first timetables over 500.
const LATE: Duration = Duration::from_millis(400);

static CHEAP_SIGNATURES: Once = Once::new();

struct Run {
    simulation: Simulation<MeshEndpoints>,
    figures: Figures,
    strikes: Vec<Strike>,
}

struct Strike {
    link: u32,
    age: Duration,
    mbit_s: f64,
}

impl Run {
    fn new(gang: &[u32], attacks: &[Attack]) -> Run {
        Run::after([], gang, attacks)
    }

    /// The gang takes over once the stream is flowing.
    fn after(faults: impl IntoIterator<Item = Fault>, gang: &[u32], attacks: &[Attack]) -> Run {
        Run::lasting(4.0, faults, gang, attacks)
    }

    fn lasting(seconds: f64, faults: impl IntoIterator<Item = Fault>, gang: &[u32], attacks: &[Attack]) -> Run {
        Run::seeded(1, seconds, faults, gang, attacks)
    }

    fn seeded(
        seed: u64,
        seconds: f64,
        faults: impl IntoIterator<Item = Fault>,
        gang: &[u32],
        attacks: &[Attack],
    ) -> Run {
        CHEAP_SIGNATURES.call_once(scree_sim::use_cheap_signatures);
        let nodes: Vec<_> = [NodeId::SENDER].into_iter().chain((0..RELAYS).map(R)).chain([NodeId::RECEIVER]).collect();
        let topology = Topology { relays: RELAYS, links: nodes.windows(2).map(|hop| (hop[0], hop[1])).collect() };
        let load = Load { warmup_s: 2.0, ..Load::steady(seconds, RATE) };
        let mut workload = Workload::new(topology, load);
        workload.add(0.0, Fault::Shape { links: Links::All, shape: Shape { delay_ms: 2.0, ..Shape::default() } });
        faults.into_iter().chain([corrupt(gang, attacks)]).for_each(|fault| workload.add(1.0, fault));
        let settings = Settings {
            fast_router: false,
            line_kbit_s: NonZeroU32::new(LINE_KBIT_S),
            flooding: false,
            ..Settings::default()
        };
        let mut simulation = Simulation::new(workload, Options { settings, trace: true, ..Options::new(seed) });
        let figures = simulation.run(0.0);
        assert_eq!(figures.violations, [""; 0], "{attacks:?}");
        let strike = |decision| {
            let Decision::Strike { link: [upstream, _], age, mbit_s, .. } = decision else { return None };
            Some(Strike { link: nodes.iter().position(|&node| node == upstream)? as u32, age, mbit_s })
        };
        let strikes = simulation.take_trace().into_iter().filter_map(|line| strike(line.decision)).collect();
        Run { simulation, figures, strikes }
    }

    fn struck_links(&self) -> Vec<u32> {
        self.strikes.iter().map(|strike| strike.link).collect::<BTreeSet<_>>().into_iter().collect()
    }

    fn earliest_strike(&self) -> Duration {
        self.strikes.iter().map(|strike| strike.age).min().unwrap()
    }

    fn sent_bytes(&self, relay: u32) -> u64 {
        self.simulation.traffic(R(relay)).bytes
    }
}

fn corrupt(gang: &[u32], attacks: &[Attack]) -> Fault {
    Fault::Corrupt { relays: gang.iter().copied().map(R).collect(), corruption: Corruption::joined(attacks) }
}

fn stolen(relays: &[u32]) -> [Fault; 2] {
    [corrupt(relays, &[Attack::Ghost]), Fault::Heal { relays: relays.iter().copied().map(R).collect() }]
}

fn calm() -> Run {
    Run::new(&[], &[Attack::Silent])
}

#[test]
fn a_calm_chain_is_quick_and_gets_no_strikes() {
    let calm = calm();
    assert!(calm.strikes.is_empty() && calm.figures.wait_p50_ms < 100.0, "{:?}", calm.figures);
}

#[test]
fn each_general_kind_has_its_losses_blamed_where_it_means_to() {
    let one_in = ONE_IN;
    for (attack, gang, links) in [
        (Attack::Silent, &[1][..], &[1][..]),
        (Attack::Blackhole, &[1], &[1]),
        (Attack::Censor, &[1], &[1]),
        (Attack::Drop { one_in }, &[1], &[1]),
        (Attack::Cook { one_in }, &[1], &[1]),
        (Attack::Mute { one_in }, &[1], &[1]),
        (Attack::Substitute { one_in }, &[1], &[1]),
        (Attack::Delay { ms: 2000, one_in }, &[1], &[1]),
        (Attack::Sinkhole, &[1], &[2]),
        (Attack::Throttle { mbit_s: 0.2 }, &[1], &[2]),
        (Attack::Frame { one_in }, &[1], &[2]),
        (Attack::Alibi { one_in }, &[1], &[1, 2]),
        (Attack::Collude { one_in }, &[1, 2, 3], &[4]),
    ] {
        assert_eq!(Run::new(gang, &[attack]).struck_links(), links, "{attack:?}");
    }
}

#[test]
fn altered_and_forged_frames_cost_connections_and_blame_only_the_forgers_links() {
    for attack in [Attack::Tamper { one_in: ONE_IN }, Attack::Forge] {
        let run = Run::new(&[1], &[attack]);
        assert!(run.figures.connections > calm().figures.connections, "{attack:?}");
        assert!(!run.strikes.is_empty() && run.strikes.iter().all(|strike| [1, 2].contains(&strike.link)));
    }
}

#[test]
fn replays_and_floods_keep_a_neighbour_answering() {
    // r3 carries the same stream, and has no corrupt neighbour.
    let extra_frames = |run: Run| {
        let [before, after, apart] = [0, 2, 3].map(|relay| run.simulation.traffic(R(relay)).frames as i64);
        before + after - 2 * apart
    };
    for attack in [Attack::Replay, Attack::Flood { mbit_s: 10.0 }] {
        assert!(extra_frames(Run::new(&[1], &[attack])) > extra_frames(calm()) + 100, "{attack:?}");
    }
}

#[test]
fn a_scapegoat_fails_every_packet_late_on_links_with_a_corrupt_end() {
    let run = Run::new(&[0, 3], &[Attack::Scapegoat]);
    assert!(run.struck_links().iter().all(|link| [0, 1, 3, 4].contains(link)) && run.struck_links().contains(&4));
    assert!(run.figures.saved_per_s == 0.0 && run.earliest_strike() > LATE);
}

#[test]
fn stolen_keys_put_the_blame_between_healed_relays() {
    for attacks in [&[Attack::Ghost][..], &[Attack::Scapegoat, Attack::Ghost]] {
        let links = Run::after(stolen(&[1, 2]), &[0], attacks).struck_links();
        assert!(links.last() == Some(&3), "{attacks:?}: {links:?}");
    }
    assert_eq!(Run::after(stolen(&[1, 2]), &[0], &[Attack::Scapegoat]).struck_links().last(), Some(&1));
}

#[test]
fn a_garbled_chain_falls_on_the_garblers_own_links() {
    let run = Run::new(&[2], &[Attack::Garble]);
    assert_eq!(run.struck_links(), [2, 3]);
    assert!(run.figures.connections > calm().figures.connections, "some chains are too long");
}

#[test]
fn jammers_load_the_honest_links_between_them_and_let_nothing_arrive() {
    let jam = Run::new(&[0, 3], &[Attack::Jam]);
    let payload_bytes = |run: &Run, node| run.simulation.traffic(node).payload_bytes as f64;
    let load = |run: &Run| payload_bytes(run, NodeId::relay(1)) / payload_bytes(run, NodeId::SENDER);
    let ratio = load(&jam) / load(&Run::new(&[3], &[Attack::Scapegoat]));
    assert!(
        (0.95..1.05).contains(&ratio),
        "every packet crosses, and the first honest relay drops the copies: {ratio}"
    );
    assert!(jam.sent_bytes(0) > jam.sent_bytes(1) * 5 / 4);
    assert_eq!(jam.figures.saved_per_s, 0.0);
}

#[test]
fn a_held_delivery_is_a_strike_only_once_it_misses_its_timetable() {
    let brief = Run::new(&[1], &[Attack::Withhold { ms: 100 }]);
    assert!(brief.strikes.is_empty() && brief.figures.wait_p50_ms > 100.0);
    let for_ever = Run::new(&[1], &[Attack::Withhold { ms: 0 }]);
    assert!(for_ever.figures.saved_per_s == 0.0 && for_ever.earliest_strike() > LATE);
    let lag = Run::new(&[0], &[Attack::Lag]);
    assert!(lag.strikes.is_empty() && lag.figures.wait_p50_ms > LATE.as_millis() as f64);
}

#[test]
fn a_smear_carries_everything_and_is_slow_only_before_an_honest_relay() {
    let [smear, last] = [1, 4].map(|relay| Run::new(&[relay], &[Attack::Smear]).figures);
    assert!(smear.saved_per_s > RATE / 2.0 && smear.wait_p50_ms > 400.0 && last.wait_p50_ms < 100.0, "{smear:?}");
}

#[test]
fn a_groomer_has_its_link_to_an_honest_relay_struck() {
    assert_eq!(Run::new(&[1, 2], &[Attack::Groom]).struck_links(), [3]);
}

#[test]
fn a_warp_sets_back_the_clocks_of_the_relays_behind_it() {
    // Once its clock is behind, the relay before the cut gives its timeouts too late, and the blame moves to the gang's link.
    let cut = || [Fault::LinkDown { links: Links::Pairs(vec![(R(2), R(3))]) }];
    let gangs_strikes = |attack| {
        let run = Run::lasting(12.0, cut(), &[0], &[attack]);
        run.strikes.iter().filter(|strike| strike.link < 3).count()
    };
    assert!(gangs_strikes(Attack::Inflate) == 0 && gangs_strikes(Attack::Warp) > 0);
}

#[test]
fn a_sluggard_carries_the_stream_and_keeps_its_upstream_node_waiting() {
    let figures = Run::new(&[1], &[Attack::Sluggard]).figures;
    assert!(figures.saved_per_s > RATE / 2.0 && figures.wait_p99_ms > 2.0 * calm().figures.wait_p99_ms, "{figures:?}");
}

/// Jitter alone brings some 25 strikes on most seeds and up to 300 on a few, so sums say little.
#[test]
fn a_sniper_is_silent_about_a_packet_that_an_honest_relay_brings_late() {
    // The packets no longer run ahead, so jitter makes them late.
    let shape = Shape { delay_ms: 2.0, jitter_ms: 100.0, ..Shape::default() };
    let late = || [corrupt(&[0], &[Attack::Lag]), Fault::Shape { links: Links::Pairs(vec![(R(1), R(2))]), shape }];
    let strikes = |seed, gang| {
        let run = Run::seeded(seed, 4.0, late(), gang, &[Attack::Snipe]);
        run.strikes.iter().filter(|it| it.link == 2).count()
    };
    let (mut alone, mut sniped): (Vec<_>, Vec<_>) =
        (1..11).chain(111..121).map(|seed| (strikes(seed, &[]), strikes(seed, &[3]))).unzip();
    assert!(sniped.iter().zip(&alone).all(|(sniped, alone)| sniped > alone), "{alone:?} {sniped:?}");
    let mut added: Vec<_> = sniped.iter().zip(&alone).map(|(sniped, alone)| sniped - alone).collect();
    let [alone, sniped, added] = [&mut alone, &mut sniped, &mut added].map(|it| *it.select_nth_unstable(10).1);
    assert!(added > 40, "it adds only {added}, as one does that lets half of its chances pass");
    assert!(sniped > 2 * alone, "the median rose from {alone} to only {sniped}");
}

/// Each run fails if the link is closed.
#[test]
fn a_link_that_starts_to_jitter_stays_open() {
    let shape = Shape { delay_ms: 2.0, jitter_ms: 100.0, ..Shape::default() };
    let jitter = || [Fault::Shape { links: Links::Pairs(vec![(R(0), R(1))]), shape }];
    Run::after(jitter(), &[], &[Attack::Snipe]);
    Run::after(jitter(), &[2], &[Attack::Snipe]);
}

#[test]
fn kinds_that_serve_a_little_fail_the_rest_late() {
    let offered = calm().figures.saved_mbit_s;
    for attack in [Attack::Drip, Attack::Choke, Attack::Ration, Attack::Volley { one_in: 1 }] {
        let run = Run::new(&[1], &[attack]);
        assert!(run.figures.saved_mbit_s < offered / 3.0 && run.earliest_strike() > LATE, "{attack:?}");
    }
}

#[test]
fn a_descent_spares_the_lowest_classes() {
    let run = Run::new(&[1], &[Attack::Descend]);
    let lowest = run.strikes.iter().map(|strike| strike.mbit_s).reduce(f64::min).unwrap();
    assert!((0.9..1.3).contains(&lowest), "{lowest}");
}

#[test]
fn slow_kinds_get_their_links_struck_and_then_serve_slowly() {
    for attack in [Attack::Molasses, Attack::Tarpit] {
        let run = Run::lasting(16.0, [], &[0, 1, 2], &[attack]);
        // Packets are seconds apart, so in some seconds nothing is saved.
        let waits_ms = (8..16).map(|second| run.simulation.score().second(second).wait_p50_ms);
        let shortest_ms = waits_ms.filter(|&ms| ms > 0.0).reduce(f64::min);
        assert!(!run.strikes.is_empty() && shortest_ms > Some(1000.0), "{attack:?}: {shortest_ms:?}");
        assert!((11..16).any(|second| run.simulation.score().second(second).saved > 0), "{attack:?}");
    }
}

/// Each timeout frees its packet's data for the next, so every packet would carry the same bytes, and none would fail.
#[test]
fn timeouts_of_packets_that_arrive_after_all_do_not_slow_the_stream() {
    let run = Run::lasting(20.0, [], &[0], &[Attack::FalseAlarm]);
    let last = run.simulation.score().second(19);
    assert!(run.strikes.is_empty() && (1.0..1000.0).contains(&last.wait_p50_ms), "{last:?}");
}
