//! Founds a mesh: its keys, charters, configs and the two data folders. The commands are in the binary.
#![forbid(unsafe_code)]

mod declare;
mod init;
mod inventory;
mod plan;
mod proposal;

pub use declare::{adopt_streams, found_stream};
pub use init::{Secrets, enrol, init, init_share};
pub use plan::Plan;
pub use proposal::Proposal;
