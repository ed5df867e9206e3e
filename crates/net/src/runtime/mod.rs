//! The threads and timers that drive a machine.

pub mod alarm;
pub mod apart;
pub mod event_loop;
mod held;
pub mod naps;
pub mod network;
pub(crate) mod system;
