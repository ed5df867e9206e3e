//! Flooding in order, the last resort. `crates/mesh/PROOF.md` argues why it keeps promise 4.
//!
//! The origin's [`Source`] cuts the stream into numbered chunks. Every node's [`Spreader`] keeps those above the far
//! end's signed *floor*, and hands each neighbour, in order, what that lacks. Nothing is searched for and no relay signs
//! anything, so neither stolen keys nor a path that moves matter. The price is that every link carries the stream.

mod feed;
mod rota;
mod source;
mod spreader;
mod store;
pub mod tuning;

pub use source::Source;
pub use spreader::{News, Spreader};
