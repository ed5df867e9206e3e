//! A few seeds of random faults. The program plays more.

use scree_group_sim::play;

#[test]
fn the_promises_hold_under_random_faults() {
    let tallies: Vec<_> = (0..200).map(play).collect();
    for rare in ["resets sent", "snapshots sent", "crashes within a write", "bare majorities that went on"] {
        assert!(tallies.iter().any(|tally| tally.contains_key(rare)), "no seed had {rare}");
    }
}

#[test]
fn a_seed_replays() {
    (0..8).for_each(|seed| assert_eq!(play(seed), play(seed)));
}
