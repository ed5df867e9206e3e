//! The test rig: runs a mesh of real processes, injects faults and checks the stream.
//!
//! The [`Mesh`] launcher starts the [`injector`], which starts each [`node`]. A node is the product's code with a
//! faulty wire below it, and either a disk that can lose power or a relay that can be corrupted. [`run`] plays a
//! workload from the outside, through the same interfaces that any other checker has. With [`hosts`], the nodes are
//! spread over many machines. With `kernel`, real packets between network namespaces take the faulty wire's place.

mod board;
mod clock;
pub mod demo;
mod disk;
pub mod draw;
pub mod hosts;
pub mod injector;
mod interrupt;
mod kafka;
mod kernel;
mod launcher;
pub mod node;
mod node_report;
mod puppet;
mod route;
pub mod run;
mod squat;
pub mod stamps;
mod tether;
mod usage;
mod wire;

pub use interrupt::Interrupt;
pub use launcher::{Addresses, Extras, Mesh, Retention};
