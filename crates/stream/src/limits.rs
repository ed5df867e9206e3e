//! Every bound of the stream layer that is not a setting.

use std::time::Duration;

/// Longer payloads are refused as too large.
pub const PAYLOAD_BYTES_MAX: usize = 64 << 10;
/// So are longer attributes of one message, as a batch has them.
pub const ATTRIBUTES_BYTES_MAX: usize = 32 << 10;
/// A name's length is one byte in a batch. Longer names are refused as too large.
pub const PRODUCER_NAME_BYTES_MAX: usize = u8::MAX as usize;
/// Of names without a date. Such a count can never be forgotten, or a resend would be output twice. At about 80 bytes
/// each, this many take 320 MiB. Further ones are refused as too large.
pub const PRODUCERS_MAX: usize = 1 << 22;
/// Beyond this many dated names, a quarter are forgotten. At one a second, each is kept for two days or more.
pub const DATED_PRODUCERS_MAX: u32 = 1 << 18;
/// A checkpoint remembers this many starts of a sender, which outlasts a day of crashes. An older backup is compared only by the log,
/// and refused if that is pruned.
pub const WRITER_EPOCHS_MAX: usize = 1 << 16;
/// What one step of a lookup reads of the sender's log, give or take a segment.
pub const LOOKUP_BYTES: usize = 64 << 20;
/// A lookup that goes back holds so many of a segment's messages, in 40 bytes each, and reads it again for the rest.
pub const LOOKUP_STEPS_MAX: usize = (1 << 18) - 1;
/// A call keeps so many of the checksums that its lookup has passed, in 4 KiB.
pub const LOOKUP_CHECKSUMS_MAX: usize = 128;
/// A check of the invariants looks at so many batches and producers, since it follows every step of a simulation.
pub const CHECKED_ITEMS_MAX: usize = 16;
/// The line at a full window has so many producers and requests, in 20 MiB. Others are taken while a quarter is free.
pub const LINE_PRODUCERS_MAX: usize = 1 << 15;
pub const LINE_OFFERS_MAX: usize = 1 << 18;
/// So many of a name's last running checksums are kept, in memory and through pruning.
pub const CHECKSUMS_PER_NAME_MAX: usize = 4096;
/// Of all names in a sender's memory, in 8 to 16 MiB. Others are looked up.
pub const TAKEN_CHECKSUMS_MAX: usize = 1 << 19;
/// Those of pruned messages take up to this part of a segment, within these numbers, since each pruning may rewrite them.
pub const PRUNED_CHECKSUMS_SHARE: u64 = 16;
pub const PRUNED_CHECKSUMS_MIN: usize = 1 << 8;
pub const PRUNED_CHECKSUMS_MAX: usize = 1 << 18;
/// So many of them fit into one message to a peer, each with the place of its run.
pub const PEER_CHECKSUMS_MAX: usize = scree_group::DIRECT_BYTES_MAX / 40;
/// A sender's tending prunes no further file once it has read this much for their checksums, unless the disk is full.
pub const PRUNED_BYTES_PER_TENDING: usize = 64 << 20;
/// No tending removes a further file after so many, or after so many bytes, beside as much as the log has just grown by.
/// A member's snapshots wait for the same worker.
pub const REMOVED_FILES_PER_TENDING: usize = 128;
pub const REMOVED_BYTES_PER_TENDING: u64 = 512 << 20;

/// The most that a mesh endpoint takes as one item.
pub const ITEM_BYTES_MAX: usize = 1 << 20;
/// Leaves room for the envelope. A request that is longer still is split.
pub const BATCH_BYTES_MAX: usize = ITEM_BYTES_MAX - 256;
/// No batch is shorter: a mark, and a run with one empty message.
pub const BATCH_BYTES_MIN: usize = 57;
/// Requests share a batch up to this size. Nothing in a batch is output until all of it has arrived.
pub const BATCH_BYTES_TARGET: usize = 128 << 10;
/// A checkpoint crosses the mesh in pieces of this size.
pub const PIECE_BYTES: usize = 256 << 10;
/// Keeps one commit to a few milliseconds when there is a backlog. The rest waits for the next.
pub const COMMIT_BYTES_MAX: usize = 4 << 20;
/// A commit of this much is written to the ring and the log by two threads. Below it, starting one takes longer.
pub const LONG_COMMIT_BYTES_MIN: usize = 512 << 10;
/// The longest that a request waits for others to share its commit.
pub const LINGER_MAX: Duration = Duration::from_millis(5);
/// While receipts take no longer, a lone sender says *saved* on credit. A restart may then wait twice this for its counts.
pub const CREDIT_ROUND_TRIP_MAX: Duration = Duration::from_millis(250);

/// Backfill under way, which each end may hold in memory: 100 MB/s over a round trip of 160 ms. Relays that hold packets
/// back can make that a second, and a third of the rated load must still pass then.
pub const BACKFILL_BYTES_MAX: u64 = 16 << 20;
/// It begins with this much, and grows once twice that has come, so that little waits for a narrow path.
pub const BACKFILL_BYTES_MIN: u64 = 8 << 20;
/// A reader waits this long behind that, before it is withdrawn.
pub const READER_PATIENCE: Duration = Duration::from_secs(3);
/// One job writes no further batch of a backfill once it has this much, which bounds the room that it needs.
pub const FILL_BYTES_MAX: u64 = 8 << 20;
/// Between backfills of one position.
pub const REPEAT_REST_MIN: Duration = Duration::from_secs(4);
pub const REPEAT_REST_MAX: Duration = Duration::from_secs(64);
/// What one background job reads for the far end, so that the other chores get their turn.
pub const FETCH_BYTES_MAX: usize = 1 << 20;

/// A member that has asked a peer for a backfill asks again after this, and then another if it can.
pub const PEER_PATIENCE: Duration = Duration::from_secs(2);
/// It waits twice as long as the last answer took, if that is longer, and counts no more than this of that.
pub const PEER_DELAY_MAX: Duration = Duration::from_secs(60);
/// A member tells its peers of this many runs of positions that it holds. The last stands for all further ones.
pub const PEER_SPANS_MAX: usize = 1024;
/// Between two writes of damaged batches from a member's memory.
pub const REWRITE_REST: Duration = Duration::from_millis(500);

/// The log is tended this often, and after each `TEND_BYTES` appended.
pub const TEND_PERIOD: Duration = Duration::from_millis(100);
pub const TEND_BYTES: u64 = 16 << 20;
/// With this much between two tendings, or 20 MB/s, zeroing spare files delays commits more than it speeds them up.
pub const TORRENT_BYTES: u64 = 2 << 20;
/// Each tending checks this much of the log for rot: 5 MB/s on an idle stream.
pub const SCRUB_BYTES: usize = 512 << 10;
/// It also checks as much as was appended, so that it gains on a log that grows and is pruned: twice the rated load.
pub const SCRUB_APPENDED_BYTES_MAX: usize = 8 << 20;
/// The registers and the open files are checked after each pass, and after this many tendings of a longer one.
pub const SCRUB_SMALL_FILES: u32 = 300;
/// The folder is listed once in this many tendings, to see that no file has gone.
pub const SCRUB_LISTING: usize = 20;
/// A long log is listed less often, so that this many names fall to each tending.
pub const SCRUB_LISTED_FILES: usize = 500;
/// After a start, each tending opens this many files, to see that a restore has left all of them readable.
pub const SCRUB_OPENED_FILES: usize = 1024;
/// It also reads this much at the top rate, which takes 3 s, before the log counts as a copy.
pub const SCRUB_PROOF_BYTES: usize = 256 << 20;
/// Of one step of `scree scan`. Each reads its first file from the start, and must end within a minute.
pub const SCAN_BYTES: usize = 256 << 20;
/// A pass stores its place after this many tendings, so that restarts do not keep it from the end of a long log.
pub const SCRUB_PLACE_SLICES: u32 = 30;
/// Tendings without scrubbing between two passes, or a short log would be read without end.
pub const SCRUB_REST: u32 = 300;
/// Tendings between two passes through the sender's ring.
pub const RING_SCRUB_REST: u32 = 50;
/// Tendings between two looks at damage that lasts, at first and at most. One tending takes back this many files.
pub const RETRY_REST_MIN: u32 = 10;
pub const RETRY_REST_MAX: u32 = 1200;
pub const RETRY_FILES: u32 = 64;
/// The same after a read error, for which clients wait.
pub const RETRY_UNREADABLE_REST_MAX: u32 = 100;
/// How soon the far end is asked again for what it could not read.
pub const DEFERRAL_REST: Duration = Duration::from_secs(5);
/// A search that goes back into a hole has so many positions backfilled first, and more the further it has come.
pub const SEARCH_POSITIONS_MIN: u64 = 64;
pub const SEARCH_POSITIONS_MAX: u64 = 8192;
/// A start replays the log from the last checkpoint. One is taken after this long, or after this much was appended.
pub const CHECKPOINT_PERIOD: Duration = Duration::from_secs(1);
pub const REPLAY_BYTES: u64 = 32 << 20;
/// Or after this much of a group's notes. They share a register, whose copies must fit the reserve of a full disk.
pub const CHECKPOINT_NOTE_BYTES: u64 = RESERVE_BYTES_MAX / 16;
/// Once so much more has been appended, the commit worker takes the checkpoint itself.
pub const CHECKPOINT_LATE_BYTES_MAX: u64 = 128 << 20;
/// A milestone is taken after this many segments. So a backup that is restored over the folder adds as many to a replay.
pub const MILESTONE_SEGMENTS: u64 = 4;
/// Each further this much in a checkpoint puts off the next by one more period, or one more `REPLAY_BYTES`.
pub const CHECKPOINT_STEP_BYTES: usize = 4 << 20;
/// But by no more bytes than this, since a start holds them in memory beside the names.
pub const REPLAY_BYTES_MAX: u64 = 512 << 20;

/// A segment that is not full is sealed once it has one part in this many of what `keep_seconds` or `keep_bytes` allows.
pub const OPEN_SHARE: u32 = 8;
/// But no sooner than this after its first message, since each costs some syncs, and no later, since it has no parity.
pub const OPEN_AGE_MIN: Duration = Duration::from_secs(10);
pub const OPEN_AGE_MAX: Duration = Duration::from_secs(3600);
/// The longest that pruning spares readers after a catch-up has held them.
pub const GRACE_MAX: Duration = Duration::from_secs(60);
/// How many (position, time) pairs tell the log's age. They fit one page, and keep a message up to a tenth too long.
pub const AGE_STAMPS: usize = 250;
/// So many names stay refused although the settings no longer list them, which may be a mistake.
pub const UNLISTED_REFUSALS_MAX: usize = 64;
/// The sender asks whether the receiver serves this many times in `keep_seconds`, but with a gap between these two. Each
/// question wakes an idle stream's flow.
pub const ATTENDANCE_SHARE: u32 = 64;
pub const ATTENDANCE_GAP_MIN: Duration = Duration::from_millis(250);
pub const ATTENDANCE_GAP_MAX: Duration = Duration::from_secs(30);
/// So much of the wait for an answer counts as served, if the answer says so.
pub const ATTENDANCE_ROUND_TRIP: Duration = Duration::from_secs(1);
/// A little more than lies between two tendings. Of a longer time without a turn, a receiver's messages age by only this.
pub const AWAKE_GAP_MAX: Duration = Duration::from_millis(120);
/// The most that the log ages from one tending to the next, in case even the monotonic clock leaps.
pub const AGE_STEP_MAX: Duration = Duration::from_secs(10);
/// A crash forgets at most one part in this many of the incarnation's running time, and at most `AGES_PERIOD_MAX`.
pub const AGES_UNSYNCED_SHARE: u64 = 8;
pub const AGES_PERIOD_MAX: Duration = Duration::from_secs(60);

/// What is set aside for the small files on a full disk, unless a segment is less. They take about 30 pages, and the
/// rest lets a checkpoint grow by 10,000 producers.
pub const RESERVE_BYTES_MAX: u64 = 1 << 20;
/// A receiver with named readers sets aside this much more for backfills: enough for one commit and one fill.
pub const BACKFILL_ROOM_BYTES_MAX: u64 = 2 * FILL_BYTES_MAX;
pub const BACKFILL_ROOM_SEGMENTS: u64 = 4;
/// A member sets aside this much more, unless a segment is less, for the batches that a leader had under way.
pub const BATCH_ROOM_BYTES_MAX: u64 = (APPENDS_OUT_MAX * COMMIT_BYTES_MAX) as u64;
/// A message that has waited this long for its receipt is late. The leaders of groups then look for a better way.
pub const LATENESS: Duration = Duration::from_secs(3);
/// A member whose background job takes longer yields the lead.
pub const CHORE_PATIENCE: Duration = Duration::from_secs(5);
/// How soon a failed commit is tried again.
pub const RETRY_PERIOD: Duration = Duration::from_millis(250);
/// The last item is followed by a probe this often, until the far end has answered one.
pub const PROBE_PERIOD: Duration = Duration::from_secs(1);
/// An anchor knows where this many incarnations ended, which fit one sector. A rollback to before them may have changed
/// any position.
pub const ANCHORED_INCARNATIONS_MAX: usize = 24;
/// Bookmarks beyond the sender's counts that it is asking about. One that makes way is asked about anew.
pub const CLAIMS_MAX: usize = 10_000;
/// After a start all producers ask whether another sender has taken over, and so many questions go out at once. Later
/// ones wait for the answer to the last, which bounds how fast clients can raise the count.
pub const EARLY_QUESTIONS_MAX: u64 = 1024;
/// A sender that has had a session leaves one that outbids it this long to finish its handshake.
pub const TAKEOVER_PATIENCE: Duration = Duration::from_secs(5);
/// A receiver leaves the sender that it had this long to come back, before it tells readers that another has stopped.
pub const RETURN_PATIENCE: Duration = Duration::from_secs(2);
/// The shortest and the longest wait of a sender that has been outbid.
pub const BID_BACKOFF_MIN: Duration = Duration::from_millis(100);
pub const BID_BACKOFF_MAX: Duration = Duration::from_secs(80);

/// An end believes in this many epochs for each serial of its charter. So the charter that retires a stolen key
/// leaves room above whatever the thief has bid.
pub const EPOCHS_PER_SERIAL: u64 = 1 << 40;
/// It also believes in this many above its own, since a new root key begins the serials anew.
pub const EPOCH_LEAP_MAX: u64 = 1 << 8;

/// A leader begins its next append once its own disk is free, while up to this many wait for the other members.
pub const APPENDS_OUT_MAX: usize = 4;
/// A sender's new leader waits this long for a receipt, before it sends all that may be unsaved.
pub const RESUME_PATIENCE: Duration = Duration::from_millis(200);
/// A member keeps this much of the log before its snapshot, so that one that has lagged for a second needs no backfill.
pub const GROUP_SLACK_BYTES: usize = 64 << 20;

const _: () = assert!(PAYLOAD_BYTES_MAX + ATTRIBUTES_BYTES_MAX + PRODUCER_NAME_BYTES_MAX + 128 <= BATCH_BYTES_TARGET);
const _: () = assert!(BATCH_BYTES_TARGET <= BATCH_BYTES_MAX && PIECE_BYTES <= BATCH_BYTES_MAX);
const _: () = assert!(BATCH_BYTES_MAX <= scree_log::RECORD_BYTES_MAX && BATCH_BYTES_MAX <= COMMIT_BYTES_MAX);

/// A tending reads no further file that a cut has set aside, once it has read this much of them.
pub const OFFCUT_BYTES_PER_TENDING: u64 = 32 << 20;
