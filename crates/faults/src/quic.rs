//! What QUIC with parity makes of a bad link, for the simulator. The lab runs the real one.
//!
//! Congestion control is left out: it ignores stray loss, and starts wide enough for all but the longest links.

use std::time::Duration;

use crate::Link;
use crate::link::DATAGRAM_OVERHEAD_BYTES;
use crate::tcp::Passage;

const DATAGRAM_BYTES: usize = 1232;
/// The headers of the parity, of QUIC and of its stream, and the tag.
const HEADER_BYTES: usize = 6 + 11 + 9 + 16;
const GROUP_DATAGRAMS_MAX: usize = 20;
const SMALL_GROUP_DATAGRAMS: usize = 5;
/// How long the far end may put off an acknowledgement, which a probe has to allow for.
const ACK_DELAY: Duration = Duration::from_millis(25);
const RETRIES_MAX: usize = 15;

/// What a write comes to with headers and parity.
pub fn quic_bytes(bytes: usize) -> usize {
    groups(bytes).map(|group| group.bytes).sum()
}

pub(crate) fn probe_timeout(link: &Link) -> Duration {
    3 * link.delay() + ACK_DELAY
}

pub(crate) fn passage(link: &mut Link, bytes: usize) -> Passage {
    let mut passage = Passage::default();
    for group in groups(bytes) {
        let datagrams = group.data + group.checks;
        passage.wire_bytes += group.bytes + datagrams * DATAGRAM_OVERHEAD_BYTES;
        let lost = (0..datagrams).filter(|_| link.loses()).count();
        passage.overtaken |= 0 < lost && lost < datagrams - 1;
        if lost > group.checks {
            // Later datagrams reveal a loss within a round trip. If none is left, it takes a probe.
            let noticed = if lost == datagrams { probe_timeout(link) } else { 9 * link.delay() / 4 };
            let tries = 1 + (0..RETRIES_MAX).take_while(|_| link.loses() && link.loses()).count();
            passage.stall = passage.stall.max(noticed * tries as u32);
        }
    }
    passage
}

struct Group {
    data: usize,
    checks: usize,
    bytes: usize,
}

fn groups(bytes: usize) -> impl Iterator<Item = Group> {
    const ROOM_BYTES: usize = DATAGRAM_BYTES - HEADER_BYTES;
    const GROUP_BYTES: usize = GROUP_DATAGRAMS_MAX * ROOM_BYTES;
    (0..bytes.max(1)).step_by(GROUP_BYTES).map(move |start| {
        let carried = (bytes - start).clamp(1, GROUP_BYTES);
        let data = carried.div_ceil(ROOM_BYTES);
        let checks = if data <= SMALL_GROUP_DATAGRAMS { 1 } else { 2 };
        Group { data, checks, bytes: carried + checks * carried.min(ROOM_BYTES) + (data + checks) * HEADER_BYTES }
    })
}
