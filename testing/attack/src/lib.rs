//! A relay that an adversary can take over. Only the lab and the simulator link this crate.
//!
//! A corrupt relay runs the product's own [`scree_mesh::Relay`] with a tactic wrapped around it, which can change what
//! comes in, what is booked and what goes out. So it lies only where lying pays, and is otherwise beyond reproach.
//!
//! The kinds that are aimed at the router come in two parts. `strategy` knows no frames: it says what is to become of a
//! packet, with the help of what the [`Gang`] shares. For each layer, an adapter among the tactics carries that
//! out.
#![forbid(unsafe_code)]

mod corruptible;
mod gang;
mod host;
mod informer;
mod squatter;
mod strategy;
mod tactics;
mod visit;

pub use corruptible::Corruptible;
pub use gang::{Gang, Memory};
pub use informer::Informer;
pub use squatter::Squatter;
