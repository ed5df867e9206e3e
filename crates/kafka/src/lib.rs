//! Serves one stream to Kafka's clients, as one topic with one partition. A record's offset is its position less one.
//!
//! It runs in an endpoint's process, and is a client of that endpoint's gRPC API. Each Kafka connection has a gRPC
//! connection of its own, in memory and with the same rights. Its own state is the consumer groups, and the producers
//! that have failed.
#![forbid(unsafe_code)]

mod brokers;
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
mod outages;
mod overlaps;
mod pipeline;
mod produce;
mod producer_id;
pub mod records;
mod refusal;
mod replica;
pub mod request;
mod serving;
mod shelf;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use kafka_protocol::ResponseError;
use scree_log::Disk;

use self::brokers::Brokers;
use self::cursor::Furthest;
use self::fences::Fences;
pub use self::groups::{Coordinator, Order};
pub use self::host::{Caller, Extent, Host, Room, Seat};
pub use self::limits::{API_REQUEST_BYTES_MAX, MEMORY_BYTES_MAX, SPARE_BYTES};
use self::outages::Outages;
pub use self::refusal::Refusal;

pub struct Settings {
    /// Empty for `main`.
    pub stream: String,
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
    brokers: Brokers,
    side: Side,
    furthest: Furthest,
}

enum Side {
    Sender(Arc<Fences>, Outages),
    Receiver(Arc<Coordinator>),
}

impl FrontEnd {
    /// Keeps on `disk` which producers have failed.
    pub fn at_sender(settings: Settings, host: Arc<dyn Host>, disk: Arc<dyn Disk>) -> io::Result<FrontEnd> {
        let side = Side::Sender(Fences::open(host.clone(), disk.clone())?.into(), Outages::open(disk));
        Ok(FrontEnd { brokers: Brokers::new(&settings.brokers), settings, host, side, furthest: Arc::default() })
    }

    /// Keeps the consumer groups' offsets on `disk`.
    pub fn at_receiver(settings: Settings, host: Arc<dyn Host>, disk: Arc<dyn Disk>) -> io::Result<FrontEnd> {
        let side = Side::Receiver(Coordinator::open(host.clone(), disk, settings.readers.clone())?.into());
        Ok(FrontEnd { brokers: Brokers::new(&settings.brokers), settings, host, side, furthest: Arc::default() })
    }

    /// Stores its state, and shares that with the other members. It never ends.
    pub async fn run(self: Arc<Self>) {
        let announce = self.brokers.announce(&*self.host);
        match &self.side {
            Side::Sender(fences, outages) => tokio::join!(announce, fences.clone().run(), outages.run(&self)).0,
            Side::Receiver(coordinator) => tokio::join!(announce, coordinator.clone().run()).0,
        }
    }

    pub fn handle_gossip(&self, message: &[u8]) {
        match &self.side {
            _ if self.brokers.handle_gossip(message) => {}
            Side::Sender(fences, _) => fences.handle_gossip(message),
            Side::Receiver(coordinator) => coordinator.handle_gossip(message),
        }
    }

    pub fn coordinator(&self) -> Option<&Arc<Coordinator>> {
        let Side::Receiver(coordinator) = &self.side else { return None };
        Some(coordinator)
    }

    /// Whether the producer was told that its message `seq`, or an earlier one, has failed. `None` until that is known.
    pub fn has_failed(&self, producer: &str, seq: u64) -> Option<bool> {
        self.fences().ok()?.is_behind_fence(producer, seq)
    }

    fn fences(&self) -> Result<&Fences, Refusal> {
        let reason = "this is the receiver; produce at the sender";
        let Side::Sender(fences, _) = &self.side else {
            return Err(Refusal::new(ResponseError::TopicAuthorizationFailed, reason));
        };
        Ok(fences)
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
