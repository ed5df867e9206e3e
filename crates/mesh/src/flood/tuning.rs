//! Flooding's constants.

use std::time::Duration;

use crate::limits::{FRAME_BYTES_MAX, PIECES_MAX, STATUS_BYTES_MAX};

// The origin.

/// A chunk holds this much of the stream's time. Each hop waits for a whole one, and every link pays for its frames.
pub const CHUNK_TIME: Duration = Duration::from_millis(25);
pub const CHUNK_DATA_BYTES_MIN: usize = 2 << 10;
pub const CHUNK_DATA_BYTES_MAX: usize = 32 << 10;
/// What holding a chunk counts as beside its body, so that the bounds on bytes also bound the number of chunks.
pub const CHUNK_OVERHEAD_BYTES: usize = 512;
/// Within those bounds, the window takes so many.
pub const WINDOW_CHUNKS_MIN: usize = 8;
pub const WINDOW_CHUNKS_MAX: usize = 4096;
/// With no data it sends an empty chunk this often, whose cumulative ACK brings the receipt.
pub const EMPTY_INTERVAL: Duration = Duration::from_millis(500);
/// While chunks wait for longer than this, it sends a note this often. Two, and a round trip, show that it still runs.
pub const NOTE_INTERVAL: Duration = Duration::from_millis(2500);
/// A round is begun anew if the far end already has the data of so much of its time. That costs a round trip.
pub const OVERTAKEN_TIME: Duration = Duration::from_secs(8);
/// What may be out beyond the cumulative ACK. It starts small, since all of it crosses every link even if the far end
/// is away.
pub const WINDOW_BYTES_FIRST: usize = 16 << 10;
pub const WINDOW_BYTES_MAX: usize = 14 << 20;

// Every node.

/// All that a relay holds of one round. It is above the window, since the origin may have heard of a cumulative ACK
/// first.
pub const ROUND_BYTES_MAX: usize = 16 << 20;
/// A round whose origin has fallen silent is dropped after this long.
pub const ROUND_LEASE: Duration = Duration::from_secs(20);
/// The far end signs no more cumulative ACKs than one in this time, since every relay has to check each.
pub const CUMULATIVE_ACK_INTERVAL: Duration = Duration::from_millis(100);
/// In a pruned round they are most of what crosses the links that get no chunks.
pub const PRUNED_ACK_INTERVAL: Duration = Duration::from_millis(200);
/// In such a round, a node seeks a new successor once no cumulative ACK has come for this long.
pub const SUCCESSOR_PATIENCE: Duration = Duration::from_millis(1500);
/// How often links are looked after during a round.
pub const TICK: Duration = Duration::from_millis(100);
pub const REDIAL_INTERVAL: Duration = Duration::from_millis(200);
/// A connection is replaced if it has more than so much unanswered, and the oldest for this long. Its link has narrowed,
/// and the beacons that renew the round wait behind all of that.
pub const CLOGGED_BYTES: usize = 64 << 10;
pub const CLOGGED_TIME: Duration = Duration::from_secs(8);
/// On a slow link it takes so many round trips.
pub const CLOGGED_RTTS: u32 = 3;
/// Once a connection has been replaced, the next has this long to answer a chunk or a cumulative ACK. It doubles up to
/// the bound.
pub const BACKOFF_MIN: Duration = Duration::from_secs(10);
pub const BACKOFF_MAX: Duration = Duration::from_secs(16);
/// Nor is one replaced for a silence that is shorter than a new window takes to open, up to that bound.
pub const REOPENING_ROUND_TRIPS: u32 = 10;
/// An idle link is asked this often, since its neighbour may have restarted, or have stopped lying.
pub const IDLE_ASK_INTERVAL: Duration = Duration::from_millis(500);
/// A relay with more links than it can keep connected serves so many at a time, and always the endpoints.
pub const ROTA_LINKS: usize = 56;
/// Of those, so many for each kind of merit. The others have at least this long.
pub const ROTA_FAVOURITES: usize = 8;
pub const ROTA_TIME: Duration = Duration::from_secs(2);
/// For free seats, on each tick. More would push a slow link's handshake out before it is done.
pub const ROTA_DIALS: usize = 5;

const _: () = assert!(CHUNK_DATA_BYTES_MAX + PIECES_MAX * 12 + STATUS_BYTES_MAX + 1024 <= FRAME_BYTES_MAX);
const _: () = assert!(WINDOW_BYTES_MAX + 2 * FRAME_BYTES_MAX <= ROUND_BYTES_MAX);
