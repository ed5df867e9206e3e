//! Replays every input that was kept.

use std::panic::catch_unwind;

use scree_fuzz::TARGETS;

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
