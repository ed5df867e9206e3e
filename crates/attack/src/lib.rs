//! A relay that an adversary can take over. Only the lab and the simulator link this crate.
//!
//! A corrupt relay runs the product's own [`scree_mesh::Relay`] with a tactic wrapped around it, which can change what
//! comes in, what is booked and what goes out. So it lies only where lying pays, and is otherwise beyond reproach.
#![forbid(unsafe_code)]

mod corruptible;
mod gang;
mod host;
mod tactics;

pub use corruptible::Corruptible;
pub use gang::{Gang, Member};
