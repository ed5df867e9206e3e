//! Every bound and period.

use std::ops::Range;
use std::time::Duration;

/// Time is counted in ticks that the member has run. So a pause of the whole site times nobody out.
pub const TICK: Duration = Duration::from_millis(10);
pub const HEARTBEAT_TICKS: u64 = 2;
/// A follower campaigns once its leader has been silent for a time between these, and the next one a turn later.
pub const TIMEOUT_TICKS_MIN: u64 = 10;
pub const TIMEOUT_TICKS_MAX: u64 = 30;
pub const TURN_TICKS: u64 = HEARTBEAT_TICKS + 1;
/// At a start nothing is known of the machines.
pub const TIMEOUT_TICKS_FIRST: u64 = 20;
/// A leader that is back within this was only slow, and lengthens the timeout. A longer silence was an outage.
pub const HICCUP_TICKS_MAX: u64 = 100;
/// The timeout falls by a tick this often. If it has proved too short, it first stays for ten minutes.
pub const TIMEOUT_FALL_TICKS: u64 = 100;
pub const MISTAKE_MEMORY_TICKS: u64 = 60_000;
/// Between campaigns, while there is no leader.
pub const ELECTION_TICKS: Range<u64> = 15..30;
/// Each lost campaign doubles the timeout, so that even a voter that needs seconds to sync is waited for.
pub const ELECTION_DOUBLINGS_MAX: u32 = 4;
/// A peer counts as gone after this, and a leader without a majority steps down.
pub const SILENCE_TICKS: u64 = 30;
/// One that is heard on other connections is only short of time for this log, unless that lasts so long.
pub const STARVATION_TICKS: u64 = 300;
/// A write that takes longer has stalled.
pub const STALL_TICKS: u64 = 25;
/// After this the others elect without waiting for it. That is no sooner, since they then need the far end.
pub const STAND_ASIDE_TICKS: u64 = 300;
/// After this the leader gives a handover up, and takes proposals again.
pub const HANDOVER_TICKS: u64 = 50;
/// A leader that commits nothing for this long, among sound members, makes way. A transport has dialled anew by then.
pub const STUCK_TICKS: u64 = 300;
/// For how long it then leaves the election to the others, although its log is the longest.
pub const ABSTAIN_TICKS: u64 = 200;
/// Members that could elect a leader, and hold no election for this long, do not hear each other.
pub const DEADLOCK_TICKS: u64 = 300;
/// For how long a leader bears a worse disk than a peer's.
pub const PATIENCE_DISK: Patience = Patience { min: 100, max: 3200 };
/// The same for a disk that the others commit without. On busy cores that befalls any leader, so it must not last.
pub const PATIENCE_OVERTAKEN: Patience = Patience { min: STALL_TICKS, max: 400 };
/// The same for silence. The least is longer than one member may be behind another in redialling, when the whole site's
/// line comes back. The most bounds the wait after a long outage.
pub const PATIENCE_SILENCE: Patience = Patience { min: 100, max: 6400 };
/// The same for a trickle. It has no real bound, or corrupt neighbours could cut short every leader's warm-up.
pub const PATIENCE_TRICKLE: Patience = Patience { min: 1000, max: 1 << 32 };
/// The same for a stream that it cannot serve. With no real bound, that gives way to silence if no member is free of both.
pub const PATIENCE_SHORTFALL: Patience = Patience { min: 100, max: 1 << 32 };
/// After so many times its present length without a use, a patience is short again.
pub const PATIENCE_MEMORY: u64 = 64;
/// Between two markers on a lane that echoes none.
pub const MARKER_TICKS_MAX: u64 = 25;
/// A long frame of which no part has arrived for this long has stopped moving.
pub const CROSSING_TICKS: u64 = 100;
pub const DISK_RETRY_TICKS: u64 = 25;
pub const RESET_RETRY_TICKS: u64 = 100;
const _: () = assert!(4 * HEARTBEAT_TICKS < TIMEOUT_TICKS_MIN);

/// In ticks. It grows with each use.
#[derive(Clone, Copy)]
pub struct Patience {
    pub min: u64,
    pub max: u64,
}

/// Notes are kept in a register, which is written whole.
pub const NOTE_BYTES_MAX: usize = 64 << 10;
/// A log that takes no more batches has this much room for notes, without which it might never be compacted.
pub const NOTES_BEYOND_BYTES_MAX: usize = 2 * scree_log::RECORD_BYTES_MAX;
/// It goes to each peer with every heartbeat.
pub const SOFT_STATE_BYTES_MAX: usize = 64 << 10;
/// Room for a checkpoint with as many producers' names as a stream allows.
pub const STATE_BYTES_MAX: usize = 320 << 20;
/// An append ends with the entry that reaches this.
pub const APPEND_BYTES: usize = 1 << 20;
pub const FRAME_BYTES_MAX: usize = STATE_BYTES_MAX + 2 * APPEND_BYTES;
/// What an entry is charged beyond its body, so that each bound on bytes bounds the count too.
pub const ENTRY_OVERHEAD_BYTES: usize = 256;
pub const APPEND_ENTRIES_MAX: usize = APPEND_BYTES / ENTRY_OVERHEAD_BYTES + 1;
/// To one follower. Further entries wait, and then share an append.
pub const APPENDS_IN_FLIGHT_MAX: usize = 256;
/// To a follower that lacks more than [`UNCOMMITTED_BYTES_MAX`]. So no more is under way than a transport queues.
pub const LONG_APPENDS_IN_FLIGHT_MAX: usize = UNCOMMITTED_BYTES_MAX / (2 * APPEND_BYTES);
/// Proposals are refused beyond this. It is 50 ms at 600 MB/s.
pub const UNCOMMITTED_BYTES_MAX: usize = 32 << 20;
/// A member whose disk is this far behind takes no more entries.
pub const UNSYNCED_BYTES_MAX: usize = 64 << 20;
const _: () = assert!(UNCOMMITTED_BYTES_MAX < UNSYNCED_BYTES_MAX);
/// Bounds the buffer that one write is copied into.
pub const WRITE_BYTES: usize = 8 << 20;
/// Messages that wait for a sync or to be polled. More are dropped, as a network might.
pub const MESSAGES_QUEUED_MAX: usize = 4096;

/// Of one message that the application sends to a peer.
pub const DIRECT_BYTES_MAX: usize = 2 * scree_log::RECORD_BYTES_MAX;
/// Such messages that wait to be polled. More are dropped.
pub const DIRECTS_QUEUED_MAX: usize = 64;

/// No term, index or position on the wire is higher, so none overflows.
pub const NUMBER_MAX: u64 = 1 << 62;
pub const RECOVERY_EPOCH_MAX: u32 = (NUMBER_MAX >> 32) as u32 - 1;
