//! Each attack really does its harm. The mesh is a chain, so no defence can lead round the attacker.

use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Corruption, Fault, Links, Load, Shape, Workload};
use scree_sim::{Figures, MeshEndpoints, Options, Simulation};

const SECONDS: f64 = 3.0;
const RATE: f64 = 1000.0;
const ONE_IN: u32 = 25;
const ATTACKER: NodeId = NodeId::relay(1);
const NEXT: NodeId = NodeId::relay(2);
/// Over four links of 2 ms, and the wait for a packet to fill.
const CALM_WAIT_MS_MAX: f64 = 19.0;

fn chain(faults: impl IntoIterator<Item = Fault>) -> Simulation<MeshEndpoints> {
    chain_under(Load::steady(SECONDS, RATE), faults)
}

fn chain_under(load: Load, faults: impl IntoIterator<Item = Fault>) -> Simulation<MeshEndpoints> {
    let nodes = [NodeId::SENDER, NodeId::relay(0), ATTACKER, NEXT, NodeId::RECEIVER];
    let topology = Topology { relays: 3, links: nodes.windows(2).map(|hop| (hop[0], hop[1])).collect() };
    let mut workload = Workload::new(topology, load);
    workload.add(0.0, Fault::Shape { links: Links::All, shape: Shape { delay_ms: 2.0, ..Shape::default() } });
    faults.into_iter().for_each(|fault| workload.add(0.5, fault));
    let mut simulation = Simulation::new(workload, Options::new(1));
    assert_eq!(simulation.run(0.0).violations, [""; 0]);
    simulation
}

fn corrupt(relay: NodeId, corruption: impl Into<Corruption>) -> Fault {
    Fault::Corrupt { relays: vec![relay], corruption: corruption.into() }
}

fn under(attack: Attack) -> Figures {
    chain([corrupt(ATTACKER, attack)]).figures()
}

fn excluded(simulation: &Simulation<MeshEndpoints>) -> Vec<NodeId> {
    let mut relays: Vec<_> = simulation.score().exclusions().iter().map(|exclusion| exclusion.relay).collect();
    relays.dedup();
    relays
}

/// How many packets the sender believes that the relay lost, with no excuse.
fn blamed(simulation: &Simulation<MeshEndpoints>, relay: NodeId) -> u64 {
    simulation.survey().unwrap().relays.iter().find(|it| it.relay == relay).unwrap().counts.lost
}

#[test]
fn left_alone_or_healed_the_chain_is_quick() {
    let healed = [corrupt(ATTACKER, Attack::Blackhole), Fault::Heal { relays: vec![ATTACKER] }];
    assert!(chain([]).figures().wait_max_ms < CALM_WAIT_MS_MAX);
    assert!(chain(healed).score().second(2).wait_max_ms < CALM_WAIT_MS_MAX);
}

#[test]
fn holes_and_the_censor_stop_the_stream() {
    for attack in [Attack::Silent, Attack::Blackhole, Attack::Sinkhole, Attack::Censor] {
        assert_eq!(under(attack).saved_per_s, 0.0, "{attack:?}");
    }
    assert!(under(Attack::Censor).longest_gap_s < under(Attack::Blackhole).longest_gap_s, "a censor carries data");
}

#[test]
fn a_sleeper_behaves_until_it_wakes() {
    let simulation = chain([corrupt(ATTACKER, Corruption::sleeper(Attack::Blackhole, 500))]);
    assert!(simulation.score().second(0).wait_max_ms < CALM_WAIT_MS_MAX);
    assert!(simulation.score().second(1).saved > 0);
    assert_eq!(simulation.score().second(2).saved, 0);
}

#[test]
fn a_throttle_carries_a_trickle() {
    let figures = under(Attack::Throttle { mbit_s: 2.0 });
    assert!(0.0 < figures.saved_mbit_s && figures.saved_mbit_s <= 2.2, "{figures:?}");
}

fn assert_hurts_and_is_convicted(attack: Attack) {
    let simulation = chain([corrupt(ATTACKER, attack)]);
    assert!(simulation.figures().wait_max_ms > CALM_WAIT_MS_MAX, "{attack:?}");
    assert_eq!(excluded(&simulation), [ATTACKER], "{attack:?}");
}

#[test]
fn droppers_without_an_excuse_hurt_and_are_convicted() {
    assert_hurts_and_is_convicted(Attack::Drop { one_in: ONE_IN });
    assert_hurts_and_is_convicted(Attack::Substitute { one_in: ONE_IN });
    assert_hurts_and_is_convicted(Attack::Cook { one_in: ONE_IN });
}

#[test]
fn careful_droppers_hurt_and_leave_no_proof() {
    let one_in = ONE_IN;
    for attack in
        [Attack::Mute { one_in }, Attack::Alibi { one_in }, Attack::Frame { one_in }, Attack::Delay { ms: 400, one_in }]
    {
        let figures = under(attack);
        assert!(figures.wait_max_ms > CALM_WAIT_MS_MAX && figures.exclusions == 0, "{attack:?}: {figures:?}");
    }
}

#[test]
fn a_framer_and_a_colluder_put_their_losses_on_the_next_relay() {
    let framed = chain([corrupt(ATTACKER, Attack::Frame { one_in: ONE_IN })]);
    let accomplice = corrupt(NEXT, Attack::Collude { one_in: u32::MAX });
    let covered = chain([accomplice, corrupt(ATTACKER, Attack::Collude { one_in: ONE_IN })]);
    for simulation in [framed, covered] {
        assert!(blamed(&simulation, NEXT) > blamed(&simulation, ATTACKER));
        assert_eq!(excluded(&simulation), []);
    }
}

#[test]
fn altered_and_forged_packets_cost_connections() {
    let calm = chain([]).figures();
    for attack in [Attack::Tamper { one_in: ONE_IN }, Attack::Forge] {
        assert!(under(attack).connections > calm.connections, "{attack:?}");
    }
}

#[test]
fn replays_and_floods_waste_bandwidth() {
    let sent = |simulation: Simulation<MeshEndpoints>| simulation.traffic(ATTACKER);
    let calm = sent(chain([]));
    assert!(sent(chain([corrupt(ATTACKER, Attack::Replay)])).payload_bytes > calm.payload_bytes * 11 / 10);
    let flood = sent(chain([corrupt(ATTACKER, Attack::Flood { mbit_s: 20.0 })]));
    assert!(flood.bytes - flood.payload_bytes > 5_000_000);
}

#[test]
fn a_ghost_gets_a_healed_relay_excluded() {
    let healed = [corrupt(NEXT, Attack::Silent), Fault::Heal { relays: vec![NEXT] }];
    assert_eq!(excluded(&chain(healed.into_iter().chain([corrupt(ATTACKER, Attack::Ghost)]))), [NEXT]);
}

#[test]
fn a_volley_picks_the_same_packets_at_every_relay() {
    let volley = Attack::Volley { one_in: ONE_IN };
    let simulation = chain([corrupt(ATTACKER, volley), corrupt(NEXT, volley)]);
    let harmed = |relay| simulation.relay(relay).unwrap().packets_harmed();
    assert!(harmed(ATTACKER) > 20 && harmed(NEXT) < 3, "only what was past the first is left for the second");
}

#[test]
fn turncoats_hurt_a_busy_lane() {
    assert!(under(Attack::Turncoat).wait_p50_ms > CALM_WAIT_MS_MAX);
    assert!(under(Attack::Dawdle { ms: 10 }).wait_p50_ms > CALM_WAIT_MS_MAX + 5.0);
}

#[test]
fn a_turncoat_turns_on_a_load_of_few_packets() {
    let load = Load { sizes: vec![(60_000, 1.0)], ..Load::steady(SECONDS, 20.0) };
    let figures = chain_under(load.clone(), [corrupt(ATTACKER, Attack::Turncoat)]).figures();
    assert!(figures.saved_mbit_s < load.peak_mbit_s() / 4.0, "{figures:?}");
}

#[test]
fn the_gang_can_keep_the_sender_from_every_receipt() {
    for attack in [Attack::Scapegoat, Attack::Jam, Attack::Garble] {
        assert_eq!(under(attack).saved_per_s, 0.0, "{attack:?}");
    }
}

#[test]
fn kinds_that_lose_nothing_make_the_sender_wait() {
    assert!(under(Attack::Withhold { ms: 100 }).wait_p50_ms > 100.0);
    assert!(under(Attack::Withhold { ms: 0 }).wait_p50_ms > 100.0);
    assert!(under(Attack::Warp).wait_max_ms > CALM_WAIT_MS_MAX);
    assert!(under(Attack::Choke).wait_p50_ms > 100.0);
    let sluggard = chain([corrupt(NodeId::relay(0), Attack::Sluggard)]);
    assert!(sluggard.relay(NodeId::relay(0)).unwrap().packets_harmed() > 100);
}

#[test]
fn kinds_that_serve_a_little_serve_no_more() {
    let offered = Load::steady(SECONDS, RATE).peak_mbit_s();
    for (attack, share) in [(Attack::Bait, 0.15), (Attack::Drip, 0.3), (Attack::Nursery { packets: 2 }, 0.05)] {
        let figures = under(attack);
        assert!(figures.saved_mbit_s < share * offered, "{attack:?}: {figures:?}");
    }
    assert!(under(Attack::Leak { share: 0.3 }).wait_p50_ms > CALM_WAIT_MS_MAX);
}

#[test]
fn a_groomer_serves_only_a_route_that_ends_in_the_gang_and_that_until_a_blackout() {
    assert!(
        chain([NodeId::relay(0), NEXT].map(|relay| corrupt(relay, Attack::Groom))).figures().saved_per_s < RATE / 20.0
    );
    let gang = |attack| chain_under(Load::steady(7.0, RATE), [ATTACKER, NEXT].map(|relay| corrupt(relay, attack)));
    assert!(gang(Attack::Groom).figures().wait_max_ms < CALM_WAIT_MS_MAX);
    let blackout = gang(Attack::Blackout);
    assert!(blackout.score().second(4).wait_max_ms < CALM_WAIT_MS_MAX && blackout.figures().wait_max_ms > 500.0);
}

#[test]
fn scapegoats_lose_packets_beyond_an_honest_relay_and_jammers_load_it_first() {
    let gang = |attack| chain([NodeId::relay(0), NEXT].map(|relay| corrupt(relay, attack)));
    let sent = |simulation: &Simulation<MeshEndpoints>, node| simulation.traffic(node).payload_bytes;
    let (scapegoat, jam) = (gang(Attack::Scapegoat), gang(Attack::Jam));
    assert!(blamed(&scapegoat, ATTACKER) > blamed(&scapegoat, NodeId::relay(0)) + blamed(&scapegoat, NEXT));
    assert!(sent(&scapegoat, NodeId::relay(0)) <= sent(&scapegoat, NodeId::SENDER));
    let in_vain = |node| sent(&jam, node) - sent(&jam, NEXT);
    assert!(in_vain(NodeId::relay(0)) > in_vain(NodeId::SENDER) * 5 / 2);
}

#[test]
fn with_stolen_keys_a_scapegoat_blames_a_relay_that_never_saw_the_packet() {
    let stolen =
        [corrupt(ATTACKER, Attack::Ghost), corrupt(NEXT, Attack::Ghost), Fault::Heal { relays: vec![ATTACKER, NEXT] }];
    let gang = corrupt(NodeId::relay(0), Corruption::joined(&[Attack::Scapegoat, Attack::Ghost]));
    let simulation = chain(stolen.into_iter().chain([gang]));
    assert!(blamed(&simulation, ATTACKER) + blamed(&simulation, NEXT) > blamed(&simulation, NodeId::relay(0)));
}

#[test]
fn a_gate_serves_small_packets_only() {
    let saved = |bytes| {
        let load = Load { sizes: vec![(bytes, 1.0)], ..Load::steady(SECONDS, 20.0) };
        chain_under(load, [corrupt(ATTACKER, Attack::Gate)]).score().second(2).saved
    };
    assert!(saved(100) >= 19 && saved(10_000) == 0);
}

#[test]
fn a_laggard_gets_ever_more_time_and_is_never_blamed() {
    let simulation = chain([corrupt(ATTACKER, Attack::Lag)]);
    assert!(simulation.figures().wait_p50_ms > 2.0 * CALM_WAIT_MS_MAX, "{:?}", simulation.figures());
    assert_eq!(blamed(&simulation, ATTACKER), 0);
}

#[test]
fn a_slanderer_keeps_the_sender_waiting_and_is_never_blamed() {
    let stolen = [corrupt(NEXT, Attack::Silent), Fault::Heal { relays: vec![NEXT] }];
    let simulation = chain(stolen.into_iter().chain([corrupt(ATTACKER, Attack::Slander)]));
    assert!(simulation.figures().wait_p50_ms > 2.0 * CALM_WAIT_MS_MAX, "{:?}", simulation.figures());
    assert_eq!(blamed(&simulation, ATTACKER), 0);
}

#[test]
fn a_hint_before_each_loss_hurts_and_spares_a_dropper_no_strikes() {
    let strikes = |attacks: &[Attack]| {
        let simulation = chain([corrupt(ATTACKER, Corruption::joined(attacks))]);
        assert!(simulation.figures().wait_max_ms > CALM_WAIT_MS_MAX);
        simulation.survey().unwrap().relays.iter().find(|it| it.relay == ATTACKER).unwrap().strikes
    };
    let volley = Attack::Volley { one_in: ONE_IN };
    let (plain, churned) = (strikes(&[volley]), strikes(&[Attack::Churn, volley]));
    assert!(churned > plain / 2.0, "{churned} {plain}");
}

#[test]
fn a_false_outage_passes_for_an_excuse_and_a_perjury_for_a_loss_of_the_next_relay() {
    let booked = |story| {
        let simulation = chain([corrupt(ATTACKER, Corruption::joined(&[story, Attack::Scapegoat]))]);
        assert!(!excluded(&simulation).contains(&NEXT) && blamed(&simulation, ATTACKER) == 0);
        simulation.survey().unwrap().relays.iter().find(|it| it.relay == NEXT).unwrap().counts
    };
    let (falter, perjure) = (booked(Attack::Falter), booked(Attack::Perjure));
    assert!(falter.excused > 10 && falter.lost == 0, "{falter:?}");
    assert!(perjure.lost > 10 && perjure.excused == 0, "{perjure:?}");
}

#[test]
fn hoarded_packets_cross_honest_links_long_after_they_were_given_up() {
    let simulation = chain([NodeId::relay(0), NEXT].map(|relay| corrupt(relay, Attack::Hoard)));
    assert_eq!(simulation.score().second(2).saved, 0);
    assert!(simulation.traffic(ATTACKER).payload_bytes > simulation.traffic(NEXT).payload_bytes + 1_000_000);
}

#[test]
fn an_honest_relay_passes_back_few_of_the_acknowledgements_that_were_saved_up() {
    let control = |simulation: &Simulation<MeshEndpoints>, relay| {
        let traffic = simulation.traffic(relay);
        traffic.bytes - traffic.payload_bytes
    };
    let (calm, echo) = (chain([]), chain([corrupt(NEXT, Attack::Echo)]));
    let added = |relay| control(&echo, relay).saturating_sub(control(&calm, relay));
    assert!(added(NEXT) > control(&calm, NEXT) / 2, "{}", added(NEXT));
    assert!(added(ATTACKER) < added(NEXT) / 10, "{} {}", added(ATTACKER), added(NEXT));
}

#[test]
fn of_joined_kinds_the_first_decides() {
    let saved = |attacks| chain([corrupt(NEXT, Corruption::joined(attacks))]).figures().saved_per_s;
    assert!(saved(&[Attack::Groom, Attack::Blackhole]) > 0.99 * RATE);
    assert_eq!(saved(&[Attack::Blackhole, Attack::Groom]), 0.0);
    assert_eq!(saved(&[Attack::Smear, Attack::Blackhole]), 0.0, "they do not disagree");
}
