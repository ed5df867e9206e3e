//! Two gateways play the ledger against models of the receiver, the library, a program and a plant that fences.

mod gateway;
mod site;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_api::LEASE;

use self::gateway::Gateway;
use self::site::{Deed, Site};
use super::Terms;

const SEEDS: u64 = 300;
const TICK: Duration = Duration::from_millis(50);
const STORM: Duration = Duration::from_secs(200);
const CALM_MAX: Duration = Duration::from_secs(3000);
const TIME_LIMIT: Duration = Duration::from_secs(45);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Restart,
    Snapshot,
    /// Of the receiver's whole machine, which forgets any takeover since the snapshot.
    Restore,
    /// A successor has fenced the plant and died, and a restore forgets it.
    HiddenTakeover,
    /// The whole gateway, as in a suspend.
    Pause,
    StopProgram,
    CutOff,
    /// Renewals get through, and messages do not.
    FailReads,
    RefuseRead,
    Hang,
    Kill,
}

const FAULTS: [Fault; 11] = {
    use Fault::*;
    [Restart, Snapshot, Restore, HiddenTakeover, Pause, StopProgram, CutOff, FailReads, RefuseRead, Hang, Kill]
};

/// The site checks each takeover and confirmation, and each gateway its time limit.
fn play(seed: u64, has_heartbeats: bool) -> Site {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let time_limit = rng.random_bool(0.5).then_some(TIME_LIMIT);
    let terms = Terms { batch: [1, 1, 3][rng.random_range(0..3)], takes_marks: true, is_exclusive: true, time_limit };
    // Without a limit, nothing tells a hung program, or one that a forgotten successor has fenced, from a slow one.
    let is_playable =
        |fault: &Fault| time_limit.is_some() || !matches!(fault, Fault::Hang | Fault::Restore | Fault::HiddenTakeover);
    let faults = Vec::from_iter(FAULTS.into_iter().filter(|_| rng.random_bool(0.6)).filter(is_playable));
    let mut site = Site::new(seed);
    let mut gateways = Vec::from_iter((0..rng.random_range(1..=2)).map(|id| Gateway::new(id, terms, has_heartbeats)));
    while site.now.0 < STORM || !site.is_all_confirmed() {
        assert!(site.now.0 < STORM + CALM_MAX, "seed {seed}: no gateway goes on");
        site.now = site.now + TICK;
        if site.now.0 < STORM && rng.random_bool(0.005) {
            (0..rng.random_range(1..4)).for_each(|_| site.send(Duration::from_millis(work_ms(&mut rng))));
        }
        if site.now.0 < STORM && !faults.is_empty() && rng.random_bool(0.01) {
            let (fault, target) = (faults[rng.random_range(0..faults.len())], rng.random_range(0..gateways.len()));
            let until = site.now + rng.random_range(TICK..4 * LEASE);
            match fault {
                Fault::Restart => site.restart(until),
                Fault::Snapshot => site.snapshot(),
                Fault::Restore => site.restore(until),
                Fault::HiddenTakeover => site.hide_takeover(until),
                fault => gateways[target].suffer(fault, until, &mut site),
            }
        }
        gateways.iter_mut().for_each(|gateway| gateway.run(&mut site));
    }
    site
}

fn work_ms(rng: &mut ChaCha8Rng) -> u64 {
    [0, 0, 100, 1000, 4000, 10_000, 40_000][rng.random_range(0..7)]
}

#[test]
fn no_healthy_holder_lapses_no_command_is_passed_and_some_gateway_goes_on() {
    let seen = BTreeSet::from_iter((0..SEEDS).flat_map(|seed| play(seed, seed % 2 == 0).seen));
    let rare = ["a closed line", "a doubt", "a fenced command", "a refused read in mid-command", "an overdue program"];
    assert_eq!(seen, BTreeSet::from(rare));
}

#[test]
fn heartbeats_change_neither_the_commands_nor_the_time_limit() {
    for seed in 0..SEEDS {
        let [with, without]: [Vec<Deed>; 2] = [true, false].map(|has_heartbeats| play(seed, has_heartbeats).deeds);
        assert_eq!(with.iter().zip(&without).find(|(a, b)| a != b), None, "seed {seed}");
        assert_eq!(with.len(), without.len(), "seed {seed}");
    }
}
