//! The two ends of the stream: order, receipts and recovery, without IO.
//!
//! [`Sender`] and [`Receiver`] hold all of Scree's safety. They stay safe whatever the mesh between them loses,
//! repeats, reorders or replays. Neither touches a disk: each hands out [`Job`]s for its [`Store`] to run, and lets no
//! answer, batch or receipt out until the job behind it is [`Done`]. `crates/stream/README.md` has the rules.
#![forbid(unsafe_code)]

mod absence;
mod backfill;
mod batch;
mod checkpoint;
mod checksums;
mod declaration;
mod deposit;
mod endpoint;
mod forgotten;
mod given_up;
mod identity;
mod inbox;
mod job;
mod limits;
mod mark;
mod message;
mod outbox;
mod packed_map;
mod producers;
mod progress;
mod reader;
mod receipt;
mod receiver;
mod recovery;
mod report;
mod retention;
mod revision;
mod role;
pub mod salvage;
mod seated;
mod sender;
mod settings;
mod store;
mod token;
mod transfer;
pub mod wire;

pub use backfill::{PeerMessage, Query};
pub use batch::{Batch, unpack};
pub use checkpoint::Checkpoint;
pub use declaration::{BadDeclaration, Declaration, MAIN, STREAMS_MAX};
pub use deposit::DEPOSIT_BYTES_MAX;
pub use endpoint::{Endpoint, Machine};
pub use job::{Done, Job, Worker};
pub use limits::{
    ATTRIBUTES_BYTES_MAX, DATED_PRODUCERS_MAX, PAYLOAD_BYTES_MAX, PRODUCER_NAME_BYTES_MAX, PRODUCERS_MAX,
    WRITER_EPOCHS_MAX,
};
pub use mark::{Digest, Mark, ShortDigest, StreamId};
pub use message::{Attributes, Content, Created, Draft, Message};
pub use outbox::MeshCall;
pub use producers::{Count, Hashed, ProducerId, RETRYING_SUFFIX};
pub use progress::do_readers_fit_a_group;
pub use reader::{Horizon, NeedsMark, Question, ReadError, Reader, Seen};
pub use receipt::{BadReceipt, Receipt, signing_site, verify_receipt, verify_receipt_of};
pub use receiver::{Applicant, Appointment, ConfirmError, Place, Receiver, UNDONE};
pub use recovery::admission::Meeting;
pub use recovery::overrule::{StopId, Uncovered};
pub use report::{Report, Setback, State, Stop, WayBack};
pub use retention::Overreach;
pub use revision::{Revision, Revisions};
pub use role::Role;
pub use seated::{ReadIndex, Seated};
pub use sender::{
    Answer, Bookmark, Fill, Locator, Lookup, Placement, Reason, Refusal, Refused, Sender, Unmatched, Verification,
    Verifier,
};
pub use settings::Settings;
pub use store::{
    ANCHORED_FORMATS, Backup, DRAINED, FOREIGN_ANCHOR, FORMAT, Leftovers, OpenError, RESERVE, Scanned, Store,
    VouchError, allow_plain_clients, found, found_declared, found_keeping, found_with_id, has_grown, is_lone_anchor,
    overrule, retire_if_left_over, retire_unused, ring_bytes_max,
};
pub use token::FencingToken;
