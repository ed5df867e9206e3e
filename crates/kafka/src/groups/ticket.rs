//! Answers that wait for the sender.

use std::time::Instant;

use scree_stream::Revision;

use super::table::Commit;

/// A revision that is on its way to the sender.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub revision: Revision,
    /// The term, and how often the table had been dropped.
    pub table: (Option<u64>, u64),
}

/// An offset that the sender had not vouched for in time. Its client asks again, and on a slow path would never be told
/// if that began a new round trip.
pub struct Overdue {
    pub group: String,
    pub commit: Option<Commit>,
    pub ticket: Ticket,
    pub since: Instant,
}
