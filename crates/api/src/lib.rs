//! The gRPC API of the two endpoints, and a client that rides out their restarts and failovers.
//!
//! ```no_run
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! use scree_api::{Draft, Producer, Reader, connect, dated_name, v1::ReadRequest};
//!
//! let producer = Producer::start(connect("127.0.0.1:7400").await?, dated_name("plant"));
//! let command = Draft::new("open").key("17").valid_for(std::time::Duration::from_secs(2));
//! let position = producer.submit(command).await?.saved().await?.position;
//! producer.send("a plain message".into()).await?;
//! let receipt = producer.finish().await?.receipt;
//!
//! let from_start = ReadRequest { from_position: 1, ..Default::default() };
//! let mut reader = Reader::new(connect("127.0.0.1:7401").await?, from_start);
//! while let Some(messages) = reader.next_batch().await? {
//!     for message in messages.iter().filter(|message| !message.is_expired()) {
//!         println!("{} {:?}", message.position, message.payload);
//!     }
//! }
//! # Ok(()) }
//! ```
#![forbid(unsafe_code)]

mod address;
mod backlog;
mod boot_time;
mod channel;
mod chosen_stream;
mod control;
mod flight;
mod intake;
mod leader;
mod lease;
mod line;
pub mod lookups;
mod message;
mod producer;
mod progress;
mod reader;
mod reader_client;
mod rejection;
mod reply;
mod silence;
mod start;
mod submitter;
mod ticket;
mod tls;

pub use address::{Address, BadAddress};
pub use boot_time::BootTime;
pub use channel::{
    CONNECTION_WINDOW_BYTES, Channel, FRAME_BYTES, STREAM_WINDOW_BYTES, Unreachable, connect, connect_with,
    connect_with_window,
};
pub use chosen_stream::NO_SUCH_STREAM;
pub use control::Pulse;
pub use leader::{LEADER_SERVICE, SERIAL_HEADER};
pub use lease::{generation_of, holder_of, is_fenced};
pub use line::connect_to_any;
pub use message::Draft;
pub use producer::{Producer, dated_name};
pub use progress::{ProducerError, Progress};
pub use reader::{Confirmed, Event, Reader, describe, locate};
pub use reader_client::ReaderClient;
pub use rejection::explain_expiry;
pub use reply::reason;
pub use silence::KEEPALIVE_HEADER;
pub use start::Start;
pub use submitter::Options;
pub use ticket::{Saved, Ticket, Unanswered};
pub use tls::{BadTls, Tls};

/// Generated from `proto/scree.proto`.
pub mod v1 {
    tonic::include_proto!("scree.v1");

    /// The same file, as gRPC reflection serves it.
    pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/scree.descriptors"));
}

/// The trailer in which a read with `stop_at_end` names the last position. A header of this name says that it will.
pub const END_TRAILER: &str = "scree-end";
/// An exclusive reader's lease may go to a standby this long after it was last renewed.
pub const LEASE: std::time::Duration = std::time::Duration::from_millis(1500);
/// A sender that has not been heard for longer counts as dead or cut off.
pub const SILENCE_MAX: std::time::Duration = std::time::Duration::from_millis(1500);
/// With heartbeats this often, a reader knows that within 2 s.
pub const HEARTBEAT_MS: u32 = 250;
/// The sender refuses a longer message.
pub const PAYLOAD_BYTES_MAX: usize = 64 << 10;
/// Of one message's key and headers, with about 9 bytes of framing for each.
pub const ATTRIBUTES_BYTES_MAX: usize = 32 << 10;
/// Kafka's consumers get a message's times under these names, after its own headers and as decimal text.
pub const ACCEPTED_HEADER: &str = "scree-accepted-unix-us";
pub const DEADLINE_HEADER: &str = "scree-deadline-unix-us";

/// No message may have a header of such a name, which would pass for one of its times.
pub fn is_own_header(name: &str) -> bool {
    [ACCEPTED_HEADER, DEADLINE_HEADER].iter().any(|own| name.eq_ignore_ascii_case(own))
}
/// Of all the payloads in one request.
pub const REQUEST_BYTES_MAX: usize = 1 << 20;
