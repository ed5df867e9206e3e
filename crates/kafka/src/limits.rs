//! Whatever a client can make the front end hold or wait for.

use std::time::Duration;

/// For all connections, requests and group members together. Beyond it requests wait.
pub const MEMORY_BYTES_MAX: usize = (512 << 20) + SPARE_BYTES;
/// A new connection, consumer or member must leave this much for the requests of those that are there.
pub const SPARE_BYTES: usize = 64 << 20;
/// How long a request waits for that.
pub const ROOM_WAIT_MAX: Duration = Duration::from_secs(10);

/// Each way, between a connection and the API.
pub const PIPE_BYTES: usize = 64 << 10;
/// That pipe, TLS, and the state of HTTP/2.
pub const CONNECTION_BYTES: usize = 2 * PIPE_BYTES + (128 << 10);
/// Further ones stay unread. An idempotent producer has five.
pub const REQUESTS_UNANSWERED_MAX: usize = 16;
/// A client that takes longer to send a request, or to take an answer, is cut off.
pub const TRANSFER_TIME_MAX: Duration = Duration::from_secs(60);
/// No Produce or Fetch waits longer, whatever it asks for.
pub const REQUEST_WAIT_MAX: Duration = Duration::from_secs(60);
/// A client that asks later than this is not asking again, and wants a fresh answer.
pub const RETRY_WAIT_MAX: Duration = Duration::from_secs(3);

/// A longer Produce ends the connection. Up to here it gets an error that says what is too large.
pub const PRODUCE_BYTES_MAX: usize = 16 << 20;
/// The same for any other request.
pub const REQUEST_BYTES_MAX: usize = 64 << 10;
/// The most memory that one byte of such a request takes, once it is decoded and answered.
pub const REQUEST_GROWTH_MAX: usize = 64;
/// In one Produce. All but one are refused anyway.
pub const PARTITIONS_MAX: usize = 256;

/// Of a batch's records, decompressed.
pub const BATCH_BYTES_MAX: usize = 4 << 20;
/// What the API must take from the front end. A batch is one request, in which records and headers are longer.
pub const API_REQUEST_BYTES_MAX: usize = BATCH_BYTES_MAX + 24 * BATCH_RECORDS_MAX + 8 * BATCH_HEADERS_MAX + (1 << 10);
/// The API's limit for a request with attributes.
pub const BATCH_RECORDS_MAX: usize = 1 << 16;
/// An empty header takes two bytes in a batch, and sixty once it is decoded.
pub const BATCH_HEADERS_MAX: usize = 1 << 18;
/// Enough for any batch within the limit.
pub const ZSTD_WINDOW_BYTES_MAX: u64 = 2 * BATCH_BYTES_MAX as u64;
/// Failed batches that are remembered. Each Produce looks through them.
pub const FENCES_MAX: usize = 4096;

/// A Fetch is answered once it has this much.
pub const FETCH_BYTES_MAX: usize = 1 << 20;
/// What the API may send ahead to a consumer.
pub const READ_AHEAD_BYTES: u32 = 512 << 10;
/// That, three of the API's responses, and a Fetch's answer while it is copied.
pub const CURSOR_BYTES: usize = READ_AHEAD_BYTES as usize + 3 * FETCH_BYTES_MAX;

/// Of a consumer group, or of a member's instance.
pub const NAME_BYTES_MAX: usize = 255;
/// What is kept of a consumer's `client.id`. That leaves room for a group's name and an instance's.
pub const CLIENT_ID_BYTES_MAX: usize = 2 * NAME_BYTES_MAX + 10;
/// Of the text that is committed with an offset, as in Kafka.
pub const METADATA_BYTES_MAX: usize = 4096;
/// Of one consumer group. One consumes, and the others stand by.
pub const MEMBERS_MAX: usize = 64;
/// The ways of assigning that one member offers.
pub const PROTOCOLS_MAX: usize = 16;
/// Groups without an offset that are about to begin. The memory holds no more members.
pub const NEWCOMERS_MAX: usize = MEMORY_BYTES_MAX / (2 * REQUEST_BYTES_MAX);
/// The `client.id`s under which one group may choose its start again. Further ones are refused.
pub const CHOOSERS_PER_GROUP_MAX: usize = 256;
/// Of all consumer groups as they are stored, which each commit writes anew. New groups are refused from half of it on.
pub const TABLE_BYTES_MAX: usize = 1 << 20;

/// Before something that was in the way is tried again, and between two looks at who leads.
pub const RETRY_GAP: Duration = Duration::from_millis(20);
