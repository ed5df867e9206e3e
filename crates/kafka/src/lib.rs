//! Serves the stream to Kafka's clients, as one topic with one partition. A record's offset is its position less one.
//!
//! It runs in an endpoint's process, and is a client of that endpoint's gRPC API. Each Kafka connection has a gRPC
//! connection of its own, in memory and with the same rights. Only the consumer groups keep any state here.
#![forbid(unsafe_code)]

mod compression;
mod connection;
mod cursor;
mod fences;
mod fetch;
mod fields;
mod groups;
mod host;
mod limits;
mod list_offsets;
mod metadata;
mod pipeline;
mod produce;
mod producer_id;
pub mod records;
mod refusal;
pub mod request;
mod serving;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use kafka_protocol::ResponseError;
use scree_log::Disk;

use self::fences::Fences;
pub use self::groups::{Coordinator, Order};
pub use self::host::{Caller, Extent, Host, Room, Seat};
pub use self::limits::{API_REQUEST_BYTES_MAX, MEMORY_BYTES_MAX, SPARE_BYTES};
pub use self::refusal::Refusal;

pub struct Settings {
    pub topic: String,
    /// The host and port at which clients reach each member of this end, by seat.
    pub brokers: Vec<(String, u16)>,
    pub allow_non_idempotent: bool,
    /// The receiver's named readers. A consumer group of such a name holds back pruning.
    pub readers: BTreeSet<String>,
}

pub struct FrontEnd {
    settings: Settings,
    host: Arc<dyn Host>,
    /// Only the receiver has one.
    coordinator: Option<Arc<Coordinator>>,
    fences: Fences,
}

impl FrontEnd {
    pub fn at_sender(settings: Settings, host: Arc<dyn Host>) -> FrontEnd {
        FrontEnd { settings, host, coordinator: None, fences: Fences::default() }
    }

    /// Keeps the consumer groups' offsets on `disk`. They are served only while [`Coordinator::run`] runs.
    pub fn at_receiver(settings: Settings, host: Arc<dyn Host>, disk: Arc<dyn Disk>) -> io::Result<FrontEnd> {
        let coordinator = Some(Arc::new(Coordinator::open(host.clone(), disk)?));
        Ok(FrontEnd { settings, host, coordinator, fences: Fences::default() })
    }

    pub fn coordinator(&self) -> Option<&Arc<Coordinator>> {
        self.coordinator.as_ref()
    }

    fn check_name(&self, topic: &str, partition: i32) -> Result<(), ResponseError> {
        (topic == self.settings.topic && partition == 0).then_some(()).ok_or(ResponseError::UnknownTopicOrPartition)
    }

    /// Whether this is the broker to ask about that partition.
    fn check_partition(&self, topic: &str, partition: i32) -> Result<(), ResponseError> {
        self.check_name(topic, partition)?;
        self.host.seat().leads().then_some(()).ok_or(ResponseError::NotLeaderOrFollower)
    }
}
