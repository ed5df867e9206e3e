//! What QUIC with parity makes of a bad link, for the simulator. The lab runs the real one.
//!
//! Congestion control is left out: it ignores stray loss, and starts wide enough for all but the longest links.

use std::time::Duration;

use scree_base::knob;

use crate::Link;
use crate::link::DATAGRAM_OVERHEAD_BYTES;
use crate::passage::{Loss, Passage, RETRIES_MAX};

/// The sizes are those of `scree-net`'s parity.
const PIECE_BYTES: usize = 1200;
const PIECE_HEADER_BYTES: usize = 7;
/// The headers of QUIC and of its stream, and the tag.
const PACKET_HEADER_BYTES: usize = 11 + 9 + 16;
const GROUP_PIECES_MAX: usize = 14;
/// A group of up to this many pieces gets one check piece, and a larger one two.
const SMALL_GROUP_PIECES: usize = 3;
/// A smaller group of bulk gets none.
const BULK_GROUP_PIECES_MIN: usize = 12;
/// Beyond it such groups can be lost so often that they get their checks back.
const BARE_LOSS_MAX: f64 = 0.01;
/// How long the far end may put off an acknowledgement, which a probe has to allow for.
const ACK_DELAY: Duration = Duration::from_millis(25);
const TIMER_GRANULARITY: Duration = Duration::from_millis(1);
/// The checks that a full group may get beyond its two, and the loss that calls for each.
const EXTRA_CHECKS_MAX: usize = 8;
const LOSS_PER_EXTRA_CHECK: f64 = 0.04;

/// What a write is at least, in each of the two counts by which a connection chooses its checks.
pub(crate) const COUNTED_BYTES_MIN: [usize; 2] = [4 << 10, 16 << 10];

/// What a connection has chosen for its next writes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Parity {
    /// Small groups get none.
    pub is_spared: bool,
    pub extra_checks: usize,
    /// No group gets any.
    pub is_off: bool,
}

/// What a write comes to with headers and parity.
pub fn quic_bytes(bytes: usize, parity: Parity) -> usize {
    groups(bytes, parity).map(|group| group.bytes).sum()
}

/// Of the bytes on the wire, for frames of bulk just large enough for two check pieces.
pub(crate) fn frame_share(loss: f64) -> f64 {
    let bytes = (SMALL_GROUP_PIECES + 1) * PIECE_BYTES - PACKET_HEADER_BYTES;
    let on_wire = |group: Group| group.bytes + (group.data + group.checks) * DATAGRAM_OVERHEAD_BYTES;
    let extra_checks = EXTRA_CHECKS_MAX.min((loss / LOSS_PER_EXTRA_CHECK) as usize);
    let parity = Parity { is_spared: loss <= BARE_LOSS_MAX, extra_checks, is_off: false };
    bytes as f64 / groups(bytes, parity).map(on_wire).sum::<usize>() as f64
}

pub(crate) fn probe_timeout(link: &Link) -> Duration {
    3 * link.round_trip() / 2 + ACK_DELAY
}

pub(crate) fn passage(link: &mut Link, bytes: usize, parity: Parity) -> Passage {
    let mut passage = Passage::default();
    for group in groups(bytes, parity) {
        let datagrams = group.data + group.checks;
        passage.wire_bytes += group.bytes + datagrams * DATAGRAM_OVERHEAD_BYTES;
        let lost = group.lost(link);
        passage.overtaken |= 0 < lost && lost < datagrams - 1;
        if lost > group.checks {
            passage.wire_bytes += if knob!("GROUP") { group.bytes } else { 0 };
            passage.lost_bytes += bytes.min(group.data * PIECE_BYTES);
            let was_losing = std::mem::take(&mut link.is_losing);
            let tries = 1 + (0..RETRIES_MAX).take_while(|_| group.lost(link) > group.checks).count() as u32;
            link.is_losing = was_losing;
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

fn groups(bytes: usize, parity: Parity) -> impl Iterator<Item = Group> {
    let piece_bytes = knob!("PIECE", PIECE_BYTES as f64) as usize;
    let room_bytes = knob!("GROUP", GROUP_PIECES_MAX as f64) as usize * piece_bytes - PACKET_HEADER_BYTES;
    (0..bytes.max(1)).step_by(room_bytes).map(move |start| {
        let packet_bytes = (bytes - start).min(room_bytes) + PACKET_HEADER_BYTES;
        let data = packet_bytes.div_ceil(piece_bytes);
        let is_bare = parity.is_off || parity.is_spared && data < BULK_GROUP_PIECES_MIN;
        let extra = (parity.extra_checks * (data + 2)).div_ceil(GROUP_PIECES_MAX + 2);
        let checks = if is_bare { 0 } else { 1 + usize::from(data > SMALL_GROUP_PIECES) + extra };
        let checks = if knob!("CHECKS", -1.0) < 0.0 { checks } else { data.min(knob!("CHECKS", 0.0) as usize) };
        let checks = if knob!("TWICE") && bytes <= room_bytes.min(piece_bytes) { 1 } else { checks };
        let added_bytes = checks * packet_bytes.min(piece_bytes) + (data + checks) * PIECE_HEADER_BYTES;
        Group { data, checks, bytes: packet_bytes + added_bytes }
    })
}
