//! Consumer groups: who is in each, and the offset that it has committed.

mod arrivals;
mod calls;
mod choosers;
mod client;
mod coordinator;
mod membership;
mod named;
mod starts;
mod table;
pub(crate) mod ticket;
mod unread;

pub(crate) use self::choosers::End;
pub use self::coordinator::{Coordinator, Order};
