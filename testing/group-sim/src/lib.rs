//! Runs the product's members and stores on a virtual clock, a bad network and simulated disks. A seed replays a run.
//!
//! A [`World`] is driven by a test, or by [`play`] with random faults. In both, a broken promise is a panic.
#![forbid(unsafe_code)]

mod application;
mod checker;
mod counted;
mod lasting;
mod machine;
mod nemesis;
mod network;
mod state;
mod world;

pub use checker::Tally;
pub use nemesis::play;
pub use network::{Fate, Frame, Network, Weather};
pub use state::State;
pub use world::World;

/// The virtual clock's unit.
pub type Millis = u64;
