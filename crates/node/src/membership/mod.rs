//! Who belongs to a mesh: the roster that the root key's holder keeps, and the charters that are issued from it.

pub mod charter_file;
mod office;
mod paths;
mod replace;
mod roster;
pub mod serials;

pub use office::Office;
pub use paths::Paths;
pub use replace::replace_file;
pub use roster::{Member, Roster};
