//! What QUIC with parity makes of a bad link, for the simulator. The lab runs the real one.
//!
//! Congestion control is left out: it ignores stray loss, and starts wide enough for all but the longest links.

use std::time::Duration;

use crate::Link;
use crate::link::DATAGRAM_OVERHEAD_BYTES;
use crate::passage::{Loss, Passage, RETRIES_MAX};

/// The sizes are those of `scree-net`'s parity.
const PIECE_BYTES: usize = 1442;
const PIECE_HEADER_BYTES: usize = 9;
/// The headers of QUIC and of its stream, and the tag.
const PACKET_HEADER_BYTES: usize = 11 + 9 + 16;
const GROUP_PIECES_MAX: usize = 41;
/// How long the far end may put off an acknowledgement, which a probe has to allow for.
const ACK_DELAY: Duration = Duration::from_millis(25);
const TIMER_GRANULARITY: Duration = Duration::from_millis(1);
/// A short frame of bulk, and the loss that calls for each of its checks.
const BULK_PIECES: usize = 4;
const LOSS_PER_CHECK: f64 = 0.04;
const ROOM_BYTES: usize = GROUP_PIECES_MAX * PIECE_BYTES - PACKET_HEADER_BYTES;

/// How many the first group of a write has, and their size.
pub fn quic_pieces(bytes: usize) -> (usize, usize) {
    let packet_bytes = bytes.min(ROOM_BYTES) + PACKET_HEADER_BYTES;
    let pieces = packet_bytes.div_ceil(PIECE_BYTES);
    (pieces, packet_bytes.div_ceil(pieces))
}

/// What a write comes to with headers, and with so many checks for each group.
pub fn quic_bytes(bytes: usize, checks: usize) -> usize {
    groups(bytes, checks).map(|group| group.bytes).sum()
}

/// Of the bytes on the wire, for short frames of bulk.
pub(crate) fn frame_share(loss: f64) -> f64 {
    let bytes = BULK_PIECES * PIECE_BYTES - PACKET_HEADER_BYTES;
    let on_wire = |group: Group| group.bytes + (group.data + group.checks) * DATAGRAM_OVERHEAD_BYTES;
    let checks = (loss / LOSS_PER_CHECK) as usize;
    bytes as f64 / groups(bytes, checks).map(on_wire).sum::<usize>() as f64
}

pub(crate) fn probe_timeout(link: &Link) -> Duration {
    3 * link.round_trip() / 2 + ACK_DELAY
}

pub(crate) fn passage(link: &mut Link, bytes: usize, checks: usize) -> Passage {
    let mut passage = Passage::default();
    for group in groups(bytes, checks) {
        let datagrams = group.data + group.checks;
        passage.wire_bytes += group.bytes + datagrams * DATAGRAM_OVERHEAD_BYTES;
        let lost = group.lost(link);
        if lost > group.checks {
            let tries = 1 + (0..RETRIES_MAX).take_while(|_| group.lost(link) > group.checks).count() as u32;
            let tries = tries.max(passage.loss.map_or(0, |loss| loss.tries));
            // quinn's probe carries none of the lost data, and reveals the loss as any later packet does.
            passage.loss = Some(Loss { wait: probe_timeout(link), reorder_wait: TIMER_GRANULARITY, passed: 0, tries });
        } else {
            passage.delivered += 1;
            if let Some(loss) = &mut passage.loss {
                loss.pass(Duration::ZERO, 1);
            }
        }
    }
    let stall = passage.loss.map(|loss| (loss.wait + 9 * link.round_trip() / 8) * loss.tries);
    Passage { stall: stall.unwrap_or_default(), ..passage }
}

/// One QUIC packet, cut into pieces of data and followed by pieces of parity. It survives as many losses as it has checks.
struct Group {
    data: usize,
    checks: usize,
    bytes: usize,
}

impl Group {
    /// Draws how many of its pieces are lost.
    fn lost(&self, link: &mut Link) -> usize {
        (0..self.data + self.checks).filter(|_| link.loses()).count()
    }
}

fn groups(bytes: usize, checks: usize) -> impl Iterator<Item = Group> {
    (0..bytes.max(1)).step_by(ROOM_BYTES).map(move |start| {
        let (data, piece_bytes) = quic_pieces(bytes - start);
        Group { data, checks, bytes: (data + checks) * (PIECE_HEADER_BYTES + piece_bytes) }
    })
}
