//! Reads a target's input as a list of things to do.

use arbitrary::{Arbitrary, Unstructured};

/// Ends with the input, where `arbitrary` itself would go on making values out of nothing.
pub fn steps<'a, Step: Arbitrary<'a>>(input: &'a [u8]) -> impl Iterator<Item = Step> {
    let mut input = Unstructured::new(input);
    std::iter::from_fn(move || if input.is_empty() { None } else { input.arbitrary().ok() })
}
