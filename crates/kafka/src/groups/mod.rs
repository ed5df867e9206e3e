//! Consumer groups: who is in each, and the offset that it has committed.

mod calls;
mod coordinator;
mod membership;
mod replica;
mod table;

pub use self::coordinator::{Coordinator, Order};
