//! Producers and readers that drive the real endpoints, and a checker of all that they are told.

mod asker;
mod checker;
mod copies;
mod follower;
mod producers;
mod twins;

pub(crate) use asker::Asker;
pub(crate) use checker::require;
pub use checker::{Checker, Violation};
pub(crate) use copies::check_copies;
pub use follower::Follower;
pub use producers::{Producers, submit_plainly};
pub use twins::{Server, Twins};

use scree_stream::PAYLOAD_BYTES_MAX;

const TWIN_PREFIX: &str = "twin";

fn producer_name(producer: usize) -> String {
    format!("p{producer}")
}

/// Follows from the producer and the seq, so that a resend is the same and a reader can check it.
/// Most are short, a few are empty, and one in 500 is as long as may be.
fn payload(producer: usize, seq: u64) -> Vec<u8> {
    let mixed = (seq ^ ((producer as u64) << 40)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
    let length = if mixed.is_multiple_of(500) { PAYLOAD_BYTES_MAX } else { mixed as usize % 100 };
    let mut bytes = mixed.to_le_bytes().repeat(length.div_ceil(8));
    bytes.truncate(length);
    bytes
}
