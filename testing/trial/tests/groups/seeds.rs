//! The seeds that every change must pass.

use scree_trial::Tally;
use scree_trial::groups::run_trial;

fn run(seed: u64) -> Tally {
    run_trial(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
}

#[test]
fn a_fixed_set_passes_and_reaches_the_rare_branches() {
    let mut total = Tally::default();
    (0..64).for_each(|seed| total.merge(&run(seed)));
    for event in [
        "backups restored over a folder",
        "bits flipped",
        "disks emptied",
        "disks rolled back",
        "handovers",
        "handshakes replayed",
        "lasting faults",
        "lone ends grown",
        "members replaced",
        "receipts forged",
        "recoveries completed",
        "requests of several batches",
        "runs that pruned",
        "seats excused",
        "sites lost",
    ] {
        assert!(total.get(event) > 0, "{event}:\n{total}");
    }
}

#[test]
fn a_seed_replays() {
    assert_eq!(run(8), run(8));
}
