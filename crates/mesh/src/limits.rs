//! Every bound on what a node keeps or sends. None depends on the size of the mesh or the age of the stream.

use std::time::Duration;

/// Large enough that signatures cost little at full rate, small enough to cross a slow link in good time.
pub const PACKET_DATA_BYTES_MAX: usize = 128 << 10;
/// A link's width is measured with packets of this size or more. Smaller ones show only how busy the neighbour is.
pub const TIMED_BYTES_MIN: usize = 4 << 10;
/// What a flood carries. Every link of the mesh may see it.
pub const FLOOD_DATA_BYTES_MAX: usize = 1200;
/// Detours are left out of a map that would have more exits.
pub const MAP_EXITS_MAX: usize = 256;
/// The nodes that an endpoint plans with. A mesh with more is *vast*, and the rest of it sleeps. The last ways to come
/// in can exceed it for a moment.
pub const VALLEY_NODES_MAX: usize = 1024;
/// Further links that a map would have watched are left out.
pub const WATCH_REQUESTS_MAX: usize = 64;
/// Links that a relay watches besides the exits of its packets.
pub const WATCHED_LINKS_MAX: usize = 8;
/// A flood that has come further travels on, but its trail ends here.
pub const TRAIL_HOPS_MAX: usize = 200;
pub const STATUS_BYTES_MAX: usize = 512;
/// A sealed acknowledgement, with a status in it.
pub const DELIVERY_BYTES_MAX: usize = STATUS_BYTES_MAX + 128;
/// No frame is longer. A neighbour that announces a longer one is cut off.
pub const FRAME_BYTES_MAX: usize = 136 << 10;

/// All that a relay holds for others. Beyond it packets are refused, and stay with their giver.
pub const BUFFER_BYTES_MAX: usize = 6 << 20;
/// The most that one link can fill: 100 ms of the stream, enough for full rate over links with a round trip of 50 ms.
pub const LINK_BUFFER_BYTES_MAX: usize = 4 << 20;
/// Both bounds grow in step with links that are longer than this, since a packet is held for a round trip.
pub const BUFFER_LINK_RTT: Duration = Duration::from_millis(25);
pub const BUFFER_STRETCH_MAX: f32 = 3.0;
/// A packet counts as at least this much, so that the bounds on bytes also bound the number of packets.
pub const PACKET_WEIGHT_BYTES_MIN: usize = 8 << 10;
/// A packet that nobody has signed for by then is discarded, and the discard is booked.
pub const HOLD_TIME_MAX: Duration = Duration::from_secs(3);

/// Packets whose way back a relay remembers. Notes about older ones are dropped.
pub const CRUMBS_MAX: usize = 4096;
/// Lives of one endpoint whose packets a node can tell from replays. The least recently heard gives way.
pub const LIVES_MAX: usize = 16;
/// Lives that have given way, of which a node keeps the highest serial. Or a few dozen could be replayed for ever.
pub const RETIRED_LIVES_MAX: usize = 4096;
/// How often a node takes one packet on flat ground, where it may well come by again.
pub const FLAT_VISITS_MAX: u8 = 16;
/// Such packets whose visits a node counts. An older one may not come by again.
pub const FLAT_PACKETS_MAX: usize = 1024;
/// Links that a record lists one by one. The others are summed.
pub const RECORD_LINKS_MAX: usize = 32;

/// A frame with the shortest report. Any shorter note is refused, or a relay could be made to pass on such a hail of
/// frames that its neighbour would cut it off.
pub const NOTE_FRAME_BYTES_MIN: usize = 59;
/// A note counts as at least this much, so that a packet's budget also bounds their number.
pub const NOTE_WEIGHT_BYTES_MIN: usize = 128;
/// A packet's budget on flat ground. No taker is known there, so a quarter of it has to pay for the acknowledgements.
pub const FLAT_NOTE_BYTES: u32 = 12 << 10;

/// How long a link comes first after a map has named it. It is renewed well before.
pub const KEEP_TIME: Duration = Duration::from_secs(3);
/// A connection that a node dialled itself comes before the calls that it gets in this time, and after all kept ones.
pub const DIAL_PRECEDENCE: Duration = Duration::from_secs(1);

/// Notes and floods on one link, each way. What exceeds it is dropped.
pub const CONTROL_BYTES_PER_S_MAX: f64 = 8e6;
/// Floods taken from one neighbour. Two endpoints together never make more.
pub const FLOODS_PER_S_MAX: f64 = 20.0;
/// Frames that a neighbour can have answered without bringing a new packet.
pub const ANSWERS_PER_S_MAX: f64 = 2000.0;
/// Pings, pongs and refusals from one neighbour, beyond which it is cut off. An honest one sends under half as many.
pub const CHATTER_PER_S_MAX: f64 = 4.0 * ANSWERS_PER_S_MAX;

/// By what the buffers grow in a mesh whose slower links have this round trip.
pub fn buffer_stretch(link_rtt: Duration) -> f32 {
    link_rtt.div_duration_f32(BUFFER_LINK_RTT).clamp(1.0, BUFFER_STRETCH_MAX)
}

const _: () = assert!(
    PACKET_DATA_BYTES_MAX + MAP_EXITS_MAX * 12 + WATCH_REQUESTS_MAX * 8 + STATUS_BYTES_MAX + 1024 <= FRAME_BYTES_MAX
);
const _: () = assert!(FRAME_BYTES_MAX <= LINK_BUFFER_BYTES_MAX && 3 * LINK_BUFFER_BYTES_MAX <= 2 * BUFFER_BYTES_MAX);
