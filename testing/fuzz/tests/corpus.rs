//! Replays every input that was kept.

use std::panic::catch_unwind;

use scree_fuzz::{TARGETS, Target};

#[test]
fn no_kept_input_finds_a_bug() {
    for target in &TARGETS {
        let corpus = target.corpus().unwrap();
        assert!(!corpus.is_empty(), "{} has no corpus", target.name);
        for (index, input) in corpus.iter().enumerate() {
            assert!(catch_unwind(|| target.check(input)).is_ok(), "input {index} of {} fails", target.name);
        }
    }
}

/// Both ends pause for 11.6 s while packets are under way, and a link's round trip is taken to be that long. A trial over
/// that link then claims 3 KB and is dropped.
const PAUSED_TRIAL: &str = "\
    be4d4d4d4d4d4d4dd84d4d4d4d4d4d4d4d4d4d4d4d4d5c4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4dbcda3b9ac9ff0100\
    000000834d444d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d434d4d4d4d4d4d4d4c4d4d40a24d4d4d4d4d4dbcdadadada4443bb4325\
    775c56565656565656565656565658565656565656565656ca77009a5cca5c11e32d00ff2effff00000041ffcd0d0000ff4d444d4d4d4d4d\
    4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d4d434d4d4d4d4d4d4d4c4d4d40a24d4d4d4d4d4dbcdadadada4443bb4325775c565656565656565656\
    56565658565656565656565656ca77009a5cca5c11e32d00ff2effff00000041ffcd0d0000ff43b3f5ff";

#[test]
fn a_lost_trial_does_not_hold_up_the_stream_for_as_long_as_an_earlier_pause() {
    let byte = |at| u8::from_str_radix(&PAUSED_TRIAL[at..at + 2], 16).unwrap();
    Target::named("port").unwrap().check(&(0..PAUSED_TRIAL.len()).step_by(2).map(byte).collect::<Vec<_>>());
}
