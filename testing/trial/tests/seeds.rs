//! The seeds that every change must pass.

use scree_trial::{Tally, run_trial};

/// Every seed that has ever failed. A change of the protocol gives a seed another course, so the graver bugs
/// that they found also have tests of their own, in `recovery/` or with the log.
const ONCE_FAILED: [u64; 53] = [
    6000147, 6001020, 30000070, 30003093, 30016692, 16003617, 11041808, 11006697, 11011112, 10019424, 9304283, 9708162,
    9712144, 10002390, 9704064, 9400483, 9213306, 9217109, 9218900, 7422964, 44, 325, 3381, 7689, 13098, 30, 40, 194,
    217, 292, 505, 2110, 3323, 5368, 5879, 6277, 7889, 8186, 9344, 12307, 13745, 15012, 17498, 17625, 18576, 20456,
    22988, 1903, 9316, 10135, 19059, 108573, 205116,
];

/// An open bug: `journal/bugs/pruned-files-come-back-as-unproven.md`.
const PRUNED_FILES_COME_BACK: u64 = 8589934618;

fn run(seed: u64) -> Tally {
    run_trial(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
}

#[test]
fn a_fixed_set_passes_and_reaches_the_rare_branches() {
    let total = Tally::of_seeds(400, run);
    for event in [
        "ambushes stopped",
        "backups restored over a folder",
        "bits flipped",
        "bookmarks waived",
        "clones fenced",
        "clones refused",
        "disks emptied",
        "disks found removable",
        "disks rolled back",
        "empty folders mistaken",
        "foreign folders mistaken",
        "handshakes replayed",
        "lookups",
        "machines put back",
        "machines replaced",
        "marks waived",
        "needless overrules",
        "older folders mistaken",
        "overrules",
        "read errors on the only copy",
        "read errors that pass",
        "receipts forged",
        "receivers fenced",
        "recoveries completed",
        "refused: storage failed",
        "refused: window full",
        "rot beyond a minority",
        "runs that pruned",
        "sectors made unreadable",
        "senders that keep nothing",
        "slow backups",
        "starts cut short",
        "twins: conflicts",
        "twins: forgotten names refused",
        "twins: unverifiable",
    ] {
        assert!(total.get(event) > 10, "{event}:\n{total}");
    }
}

#[test]
fn seeds_that_once_failed_pass() {
    ONCE_FAILED.into_iter().map(run).for_each(drop);
}

#[test]
fn seeds_with_parity_pass() {
    let total = Tally::of_seeds(100, |seed| run(scree_trial::FIRST_SEED_WITH_PARITY + seed));
    assert!(total.get("bits flipped") > 10 && total.get("runs that pruned") > 0, "{total}");
}

#[test]
fn streams_beside_main_pass_in_both_directions() {
    let total = Tally::of_seeds(100, |seed| match scree_trial::FIRST_SEED_OF_FURTHER_STREAMS + seed {
        PRUNED_FILES_COME_BACK => Tally::default(),
        seed => run(seed),
    });
    for event in ["clones fenced", "foreign folders mistaken", "overrules", "receipts forged", "runs that pruned"] {
        assert!(total.get(event) > 0, "{event}:\n{total}");
    }
}

/// Once this seed passes, it goes back among the others above.
#[test]
#[should_panic(expected = "seed 8589934618: unreadable: positions 17 to 183 are unproven")]
fn a_backup_over_a_folder_brings_no_pruned_files_back_as_unproven() {
    run(PRUNED_FILES_COME_BACK);
}

#[test]
fn a_seed_replays() {
    assert_eq!(run(7), run(7));
}
