//! Everything that turns bytes from a neighbour, a disk or an operator into values.

pub mod account;
pub mod anchor;
pub mod archive;
pub mod files;
pub mod kafka;
pub mod link;
pub mod log;
pub mod stream;

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{NodeId, decode, encode};

use crate::cast::Cast;

/// Its key signs nothing but the truth.
pub const HONEST: NodeId = NodeId::relay(0);
pub const CORRUPT: NodeId = NodeId::relay(1);

pub static CAST: LazyLock<Cast> =
    LazyLock::new(|| Cast::new(2, vec![(NodeId::SENDER, HONEST), (HONEST, CORRUPT), (CORRUPT, NodeId::RECEIVER)]));

/// Also checks that no other bytes decode to the same value, without which a signature would not cover every bit.
fn decode_exactly<T: BorshSerialize + BorshDeserialize>(input: &[u8]) -> Option<T> {
    decode(input).ok().inspect(|value| assert_eq!(encode(value), input))
}
