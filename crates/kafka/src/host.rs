//! What the front end needs of the endpoint that it runs in, besides the API.

use bytes::Bytes;
use scree_log::Span;
use scree_stream::{ConfirmError, Place, Revision, Revisions};
use tokio::io::DuplexStream;

/// No call blocks.
pub trait Host: Send + Sync {
    fn seat(&self) -> Seat;

    /// Whether the other end has taken this process or its group for its partner. One that was retired in its absence never is.
    fn is_admitted(&self) -> bool {
        true
    }

    /// What a leading receiver knows without asking the sender, which may be away.
    fn extent(&self) -> Option<Extent>;

    /// Of a leading receiver's named reader, once that has heard the sender. `None` for any other name.
    fn place(&self, _reader: &str) -> Option<Place> {
        None
    }

    /// Confirms on an operator's word, which needs no mark.
    fn set_place(&self, _reader: &str, _offset: u64) -> Result<(), ConfirmError> {
        Ok(())
    }

    /// See [`Sender::fresh_date`](scree_stream::Sender::fresh_date).
    fn fresh_date(&self, unix_s: u64) -> u64 {
        unix_s
    }

    /// See [`Receiver::revisions`](scree_stream::Receiver::revisions).
    fn revisions(&self) -> Option<Revisions>;

    /// Has the sender keep it.
    fn send_revision(&self, revision: Revision);

    /// See [`Sender::revise_deposit`](scree_stream::Sender::revise_deposit). `revise` holds up the stream.
    fn revise_deposit(&self, revise: &mut dyn FnMut(&Bytes) -> Option<Bytes>);

    /// For [`FrontEnd::handle_gossip`](crate::FrontEnd::handle_gossip) at the other members. It may be lost.
    fn gossip(&self, message: Bytes);
}

/// The client behind one connection.
pub trait Caller: Send + Sync {
    /// Has the gRPC API serve this pipe, with the client's rights.
    fn connect_api(&self, pipe: DuplexStream);

    fn may_submit(&self, producer: &str) -> bool;

    fn may_read(&self) -> bool;

    fn may_confirm(&self, name: &str) -> bool;

    /// Takes that much of [`MEMORY_BYTES_MAX`](crate::MEMORY_BYTES_MAX), unless the client has had its share.
    fn reserve(&self, bytes: usize) -> Option<Room>;

    /// The same for a newcomer, which must leave [`SPARE_BYTES`](crate::SPARE_BYTES). A refusal is noted.
    fn admit(&self, bytes: usize) -> Option<Room>;

    /// Has the status tell that a newcomer was turned away.
    fn note_refusal(&self);
}

/// Memory that is given back when this is dropped.
pub type Room = Box<dyn Send + Sync>;

/// This process's place in its end, as far as it knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat {
    pub own: usize,
    pub members: usize,
    /// No two members lead in the same one.
    pub term: u64,
    pub leader: Option<usize>,
}

/// In offsets.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    /// The first that is kept.
    pub start: u64,
    /// The one after the last record, once the receiver has caught up.
    pub end: Option<u64>,
    /// The stream was still empty when this receiver caught up, so nobody has read it elsewhere.
    pub began_empty: bool,
    /// The receiver has met the sender, and has all that was saved.
    pub is_serving: bool,
    /// A consumer at one of these may have had records that were rolled back.
    pub rolled_back: Option<Span>,
}

impl Seat {
    pub const LONE: Seat = Seat { own: 0, members: 1, term: 0, leader: Some(0) };

    pub fn leads(self) -> bool {
        self.leader == Some(self.own)
    }
}

impl Extent {
    /// Whether it is certain that no consumer can go on from there.
    pub(crate) fn lacks(self, offset: u64) -> bool {
        offset < self.start || self.end.is_some_and(|end| offset > end)
    }
}
