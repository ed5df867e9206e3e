//! Whatever a client can make the front end hold or wait for.

use std::time::Duration;

/// For all connections, requests and group members together. Beyond it requests wait, and connections are closed.
pub const MEMORY_BYTES_MAX: usize = 512 << 20;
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

/// A longer Produce ends the connection. Up to here it gets an error that says what is too large.
pub const PRODUCE_BYTES_MAX: usize = 16 << 20;
/// The same for any other request.
pub const REQUEST_BYTES_MAX: usize = 64 << 10;
/// The most memory that one byte of such a request takes, once it is decoded and answered.
pub const REQUEST_GROWTH_MAX: usize = 64;
/// In one Produce. All but one are refused anyway.
pub const PARTITIONS_MAX: usize = 256;

/// Of a record batch, decompressed. It becomes one gRPC request, which may have 4 MiB.
pub const BATCH_BYTES_MAX: usize = (4 << 20) - (1 << 10);
/// The API's limit for a request with attributes.
pub const BATCH_RECORDS_MAX: usize = 1 << 16;
/// An empty header takes two bytes in a batch, and sixty once it is decoded.
pub const BATCH_HEADERS_MAX: usize = 1 << 18;
/// What zstd's levels up to 19 ask for, when they are not told the length.
pub const ZSTD_WINDOW_BYTES_MAX: u64 = 8 << 20;

/// A Fetch is answered once it has this much.
pub const FETCH_BYTES_MAX: usize = 1 << 20;
/// What the API may send ahead to a consumer.
pub const READ_AHEAD_BYTES: u32 = 512 << 10;
/// That, three of the API's responses, and a Fetch's answer while it is copied.
pub const CURSOR_BYTES: usize = READ_AHEAD_BYTES as usize + 3 * FETCH_BYTES_MAX;

/// Of a consumer group, or of a member's instance.
pub const NAME_BYTES_MAX: usize = 255;
/// Of the text that is committed with an offset, as in Kafka.
pub const METADATA_BYTES_MAX: usize = 4096;
/// Of one consumer group. One consumes, and the others stand by.
pub const MEMBERS_MAX: usize = 64;
/// The ways of assigning that one member offers.
pub const PROTOCOLS_MAX: usize = 16;
/// Of all consumer groups as they are stored, which each commit writes anew. New groups are refused from half of it on.
pub const TABLE_BYTES_MAX: usize = 1 << 20;

/// Before something that was in the way is tried again, and between two looks at who leads.
pub const RETRY_GAP: Duration = Duration::from_millis(20);
