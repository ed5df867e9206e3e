//! Seeded fault simulation of the two ends of the stream.
//!
//! A [`World`] runs the product's sender and receiver on simulated disks, over a [`Channel`] that is worse than any
//! mesh endpoint. [`run_trial`] sets every fault on it, then leaves it alone and demands that it finishes.
//! All the while the [`clients`] submit and read, and a checker holds what they are told against the promises.
//! [`groups`] does the same with several machines at an end.
#![forbid(unsafe_code)]

mod channel;
pub mod clients;
mod expiry;
pub mod groups;
mod host;
mod keys;
mod nemesis;
mod plan;
mod root;
mod salvage;
pub mod switch;
mod tally;
mod trial;
mod world;

pub use channel::{Channel, Parcel, Weather};
pub use host::{Host, Process, Role};
pub use keys::Keys;
pub use nemesis::copy_file;
pub use plan::{FIRST_SEED_OF_FURTHER_STREAMS, FIRST_SEED_WITH_PARITY};
pub use salvage::Salvager;
pub use tally::Tally;
pub use trial::run_trial;
pub use world::{Site, World};

/// The one source of chance, so that a seed replays a run.
pub type Dice = rand_chacha::ChaCha8Rng;
