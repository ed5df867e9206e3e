//! Spreading's constants.

use std::time::Duration;

use crate::limits::{FRAME_BYTES_MAX, PIECES_MAX, STATUS_BYTES_MAX};

// The origin.

/// A chunk holds this much of the stream's time. Each hop waits for a whole one, and every link pays for its frames.
pub const CHUNK_TIME: Duration = Duration::from_millis(25);
pub const CHUNK_DATA_BYTES_MIN: usize = 2 << 10;
pub const CHUNK_DATA_BYTES_MAX: usize = 32 << 10;
/// What holding a chunk counts as beside its body, so that the bounds on bytes also bound the number of chunks.
pub const CHUNK_OVERHEAD_BYTES: usize = 512;
/// Chunks are not made so small that the window would take more.
pub const WINDOW_CHUNKS: usize = 1024;
/// With no data it sends an empty chunk this often, whose floor brings the receipt.
pub const EMPTY_INTERVAL: Duration = Duration::from_millis(500);
/// What may be out beyond the floor. It starts small, since all of it crosses every link even if the far end is away.
pub const WINDOW_BYTES_FIRST: usize = 16 << 10;
pub const WINDOW_BYTES_MAX: usize = 14 << 20;
/// The window grows a little faster than a link's, which doubles only while it is kept full. It does so until chunks wait
/// for this and twice the shortest round trip.
pub const QUEUE_TIME: Duration = Duration::from_secs(1);
/// It then grows by this part of what is confirmed. It goes on, since corrupt relays may have lent that round trip.
pub const LATE_GROWTH_ONE_IN: usize = 2;
/// Beyond this it does stop. The floor for a far older chunk would no longer show that the far end runs.
pub const QUEUE_TIME_MAX: Duration = Duration::from_millis(4500);

// Every node.

/// All that a relay holds of one round. It is above the window, since the origin may have heard of a floor first.
pub const ROUND_BYTES_MAX: usize = 16 << 20;
/// A round whose origin has fallen silent is dropped after this long.
pub const ROUND_LEASE: Duration = Duration::from_secs(20);
/// The far end signs no more floors than one in this time, since every relay has to check each.
pub const FLOOR_INTERVAL: Duration = Duration::from_millis(100);
/// How often links are looked after during a round.
pub const TICK: Duration = Duration::from_millis(100);
pub const REDIAL_INTERVAL: Duration = Duration::from_millis(200);
/// A connection is replaced if it has more than so much unanswered, and the oldest for this long. Its link has narrowed,
/// and the beacons that renew the round wait behind all of that.
pub const CLOGGED_BYTES: usize = 64 << 10;
pub const CLOGGED_TIME: Duration = Duration::from_secs(8);
/// An idle link is asked this often, since its neighbour may have restarted, or have stopped lying.
pub const IDLE_ASK_INTERVAL: Duration = Duration::from_millis(500);
/// A relay with more links than it can keep connected serves so many at a time, for so long, and always the endpoints.
pub const ROTA_LINKS: usize = 48;
pub const ROTA_TIME: Duration = Duration::from_secs(3);

const _: () = assert!(CHUNK_DATA_BYTES_MAX + PIECES_MAX * 12 + STATUS_BYTES_MAX + 1024 <= FRAME_BYTES_MAX);
const _: () = assert!(WINDOW_BYTES_MAX + 2 * FRAME_BYTES_MAX <= ROUND_BYTES_MAX);
