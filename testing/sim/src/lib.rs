//! A deterministic simulator that runs Scree's own protocol code on a virtual clock.
//!
//! A run follows from its workload, its [`Options`] and the commit. Links behave as TCP and QUIC would, but computing
//! takes no time, so waits are lower bounds of those that real processes see.
#![forbid(unsafe_code)]

mod agenda;
pub mod campaign;
mod clock;
mod cores;
mod costs;
mod decisions;
mod ends;
mod network;
mod ports;
mod process;
mod relays;
mod score;
mod signatures;
mod simulation;
mod streams;

pub use costs::Costs;
pub use decisions::{Decisions, TraceLine};
pub use ends::{Boot, Ends};
pub use network::Traffic;
pub use ports::Ports;
pub use score::{Exclusion, Figures, Score, Second};
pub use signatures::use_cheap_signatures;
pub use simulation::{Options, Simulation};
pub use streams::Streams;
