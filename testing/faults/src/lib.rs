//! Fault events, workloads and models of TCP and QUIC over a bad link, shared by the lab and the simulator.
//!
//! - A [`Workload`] is a topology, a timeline of [`Fault`]s and a [`Load`]. A [`Recipe`] draws one from a seed.
//! - A [`Hunter`] and a [`Reaper`] pick their victims during the run, by watching the traffic.
//! - A [`Link`] is one direction of a wire, and a [`Pipe`] one connection over it. A node's links share its
//!   line, one of the [`Lines`].
//!
//! Nothing here reads a clock. A time is a `Duration` since an epoch that the caller picks for the whole mesh.
#![forbid(unsafe_code)]

mod attack;
mod by_node;
mod capacity;
mod dice;
mod fault;
mod group;
mod hunter;
mod layout;
mod line;
mod link;
mod load;
mod meter;
mod passage;
mod pipe;
mod quic;
mod reaper;
mod recipe;
mod roles;
mod spread;
mod tcp;
mod workload;

pub use attack::{Attack, Corruption};
pub use by_node::ByNode;
pub use fault::{BadFault, Disk, Fault, Links, Unsynced};
pub use group::{ENDS, Members, Role};
pub use hunter::{Hunter, Quarry};
pub use layout::Layout;
pub use line::Lines;
pub use link::{Flap, Link, LinkChange, Shape};
pub use load::{Due, Load, Schedule};
pub use meter::{Headline, Meter, WaitFigures, Waits};
pub use pipe::{Pipe, SEND_BUFFER_BYTES_MAX};
pub use quic::{quic_bytes, quic_pieces};
pub use reaper::{Blow, Reaper};
pub use recipe::Recipe;
pub use roles::Roles;
pub use spread::Spread;
pub use tcp::{Dial, FRAMING_BYTES, SEGMENT_BYTES};
pub use workload::{BadWorkload, TOPOLOGY_FILE, Timed, Workload, read_topology, write_topology};
