//! The seeds that every change must pass.

use scree_trial::Tally;
use scree_trial::groups::run_trial;

fn run(seed: u64) -> Tally {
    run_trial(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
}

#[test]
fn a_fixed_set_passes_and_reaches_the_rare_branches() {
    let total = Tally::of_seeds(64, run);
    for event in [
        "backups restored over a folder",
        "bits flipped",
        "disks emptied",
        "disks rolled back",
        "empty folders mistaken",
        "foreign folders mistaken",
        "handovers",
        "handshakes replayed",
        "lasting faults of minorities",
        "lasting faults",
        "lone ends grown",
        "members replaced",
        "needless overrules",
        "older folders mistaken",
        "read errors on the only copy",
        "read errors that pass",
        "receipts forged",
        "recoveries completed",
        "requests of several batches",
        "rot beyond a minority",
        "runs that pruned",
        "seats excused",
        "senders that keep nothing",
        "sites lost",
    ] {
        assert!(total.get(event) > 0, "{event}:\n{total}");
    }
}

#[test]
fn seeds_with_parity_pass() {
    let total = Tally::of_seeds(24, |seed| run(scree_trial::FIRST_SEED_WITH_PARITY + seed));
    // A coin decides which of the two a rot is.
    let rots = ["bits flipped", "sectors made unreadable"];
    assert!(rots.map(|rot| total.get(rot)).iter().sum::<u64>() > 20, "{total}");
    for event in rots.into_iter().chain(["looks after a repair from parity", "runs that pruned"]) {
        assert!(total.get(event) > 0, "{event}:\n{total}");
    }
}

#[test]
fn streams_beside_main_pass_in_both_directions() {
    let total = Tally::of_seeds(24, |seed| run(scree_trial::FIRST_SEED_OF_FURTHER_STREAMS + seed));
    for event in ["disks emptied", "foreign folders mistaken", "handovers", "receipts forged"] {
        assert!(total.get(event) > 0, "{event}:\n{total}");
    }
}

#[test]
fn a_seed_replays() {
    assert_eq!(run(8), run(8));
}

/// In each, a member's log is replaced by a shorter one while its pruning waits for the receiver.
#[test]
fn what_was_due_to_be_pruned_is_forgotten_with_its_log() {
    [910_073, 910_577].into_iter().map(run).for_each(drop);
}
