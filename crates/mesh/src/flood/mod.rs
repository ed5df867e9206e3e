//! Flooding in order, the last resort. `crates/mesh/PROOF.md` argues why it keeps promise 4.
//!
//! The origin's [`Source`] cuts the stream into numbered chunks. Every node's [`Flooder`] keeps those above the far
//! end's signed *cumulative ACK*, and hands each neighbour, in order, what that lacks. Nothing is searched for and no
//! relay signs anything, so neither stolen keys nor a path that moves matter. The price is that every link carries the
//! stream. A *pruned* round saves that, but corrupt relays can lead it astray.

mod feed;
mod flooder;
mod rota;
mod source;
mod store;
mod successor;
pub mod tuning;

pub use flooder::{Flooder, News};
pub use source::Source;
