//! Who belongs to a mesh: the roster that the root key's holder keeps, and the charters that are issued from it.

mod claim;
mod groups;
mod history;
mod merge;
mod offline_ca;
mod outages;
mod paths;
mod recovery;
mod restate;
mod roster;
pub mod serials;
pub mod topology_file;

pub use claim::Claim;
pub use groups::CharterFiles;
pub use offline_ca::{Issued, OfflineCa, write_public_files};
pub use paths::{Paths, strength};
pub use roster::{Member, Roster};

pub use crate::charter_file::FOUNDING_SERIAL;
