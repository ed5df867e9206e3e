//! What the two ends have in common, for whoever runs them.

use bytes::Bytes;
use scree_base::{Charter, Instant, Lane, Rope, SecretKey, Verified};

use crate::{Done, Job, Report, Worker};

/// A [`Sender`](crate::Sender) or a [`Receiver`](crate::Receiver).
///
/// Hand over all the inputs that are waiting, since those make up the next commit. Then drain `poll_port`, ask
/// `poll_job` for each worker, and sleep until the next input or `poll_timeout`.
pub trait Endpoint {
    /// `item` and `status` must have been written by the far end, but need not be fresh, in order or new.
    fn handle_item(&mut self, now: Instant, item: Bytes);
    fn handle_status(&mut self, now: Instant, status: Bytes);
    fn handle_done(&mut self, now: Instant, done: Done);
    fn handle_timeout(&mut self, now: Instant);
    /// Gives no further job for a worker until its last is done.
    fn poll_job(&mut self, now: Instant, worker: Worker) -> Option<Job>;
    fn poll_port(&mut self) -> Option<PortCall>;
    fn poll_timeout(&self) -> Option<Instant>;
    /// `charter` must be of the same node and root, and accept `key`. Nothing on disk depends on either.
    fn reload(&mut self, charter: &Verified<Charter>, key: SecretKey);
    fn report(&self) -> Report;
}

/// To be made in order.
#[derive(Clone, Debug)]
pub enum PortCall {
    Send {
        lane: Lane,
        item: Rope,
        payload_bytes: u32,
    },
    /// Send this item only if all others of its lane are delivered, so that nothing piles up during an outage.
    SendIfIdle(Lane, Rope),
    /// Forget the items that are not yet delivered.
    Clear,
    /// Forget those of the bulk lane.
    ClearBulk,
    /// Items are for the far end that has joined this session too, and not for another machine with its key. 0 is none.
    Join(u16),
    SetStatus(Bytes),
}
