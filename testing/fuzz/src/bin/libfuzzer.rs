//! Runs the target that `SCREE_FUZZ_TARGET` names under libFuzzer, which takes the command line for itself.
#![no_main]

use std::sync::LazyLock;

use scree_fuzz::Target;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("SCREE_FUZZ_TARGET").unwrap_or_default();
    Target::named(&name).expect("SCREE_FUZZ_TARGET should name a target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET.check(input));
