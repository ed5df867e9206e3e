//! Finds the largest datagram that a path carries, in the manner of RFC 8899, and so without ICMP.
//!
//! The first connection to a host starts on the lowest rung of a ladder of common sizes. As it carries data it sends a
//! padded probe for each higher rung, ever more rarely, and climbs to the highest that the far end says it has seen.
//!
//! QUIC's handshake needs that rung. A narrower path is left to TCP, and where there is none, both ends start below it.

/// IPv6's least, most tunnels, Ethernet, the smallest of the usual jumbo frames, and virtual networks.
const MTUS: [usize; 5] = [1280, 1400, 1500, 8896, 60_000];
/// Of IPv6 and UDP.
const HEADERS_BYTES: usize = 48;
pub(super) const DATAGRAM_BYTES_MIN: usize = MTUS[0] - HEADERS_BYTES;
/// Below the ladder. It fits the 576 bytes that every IPv4 host takes, also inside a tunnel.
const SMALL_DATAGRAM_BYTES: usize = 473;
/// A link that carries only pings is not probed.
const FIRST_PAUSE_BYTES: usize = 16 << 10;
const PAUSE_GROWTH: usize = 8;
const PAUSE_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Copy)]
pub(super) struct Mtu {
    rung: usize,
    /// In place of the lowest rung.
    pub is_small: bool,
    /// The highest for which a probe has left. The far end is not believed beyond it.
    probed: usize,
    /// What has to be sent between probes, and what has been.
    pause_bytes: usize,
    sent_bytes: usize,
}

impl Default for Mtu {
    fn default() -> Mtu {
        Mtu { rung: 0, is_small: false, probed: 0, pause_bytes: FIRST_PAUSE_BYTES, sent_bytes: 0 }
    }
}

impl Mtu {
    /// The rung that the arrival of such a datagram proves.
    pub fn rung_of(datagram_bytes: usize) -> u8 {
        MTUS[1..].iter().filter(|&&mtu| mtu <= datagram_bytes + HEADERS_BYTES).count() as u8
    }

    pub fn lowest(is_small: bool) -> Mtu {
        Mtu { is_small, ..Mtu::default() }
    }

    /// For the next connection to the same host.
    pub fn successor(self) -> Mtu {
        Mtu { rung: self.rung, ..Mtu::default() }
    }

    pub fn datagram_bytes(&self) -> usize {
        if self.is_small && self.rung == 0 { SMALL_DATAGRAM_BYTES } else { MTUS[self.rung] - HEADERS_BYTES }
    }

    pub fn note_probe(&mut self, bytes: usize) {
        self.probed = self.probed.max(Mtu::rung_of(bytes).into());
    }

    pub fn handle_feedback(&mut self, rung: u8) {
        self.rung = usize::from(rung).min(self.probed).max(self.rung);
    }

    /// Returns the sizes of the probes that are now due. None is much larger than the data since the last.
    pub fn note_sent(&mut self, bytes: usize) -> impl Iterator<Item = usize> + use<> {
        self.sent_bytes += bytes;
        let mut bytes_max = 0;
        if self.sent_bytes >= self.pause_bytes {
            bytes_max = 2 * self.sent_bytes;
            (self.pause_bytes, self.sent_bytes) = (PAUSE_BYTES_MAX.min(PAUSE_GROWTH * self.pause_bytes), 0);
        }
        MTUS[self.rung + 1..].iter().map(|mtu| mtu - HEADERS_BYTES).take_while(move |&bytes| bytes <= bytes_max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns what the probes have cost.
    fn carry(mtu: &mut Mtu, path_mtu: usize, bytes: usize) -> usize {
        let mut cost = 0;
        for _ in 0..bytes / 1000 {
            for probe in mtu.note_sent(1000).inspect(|bytes| cost += bytes) {
                mtu.note_probe(probe);
                if probe + HEADERS_BYTES <= path_mtu {
                    mtu.handle_feedback(Mtu::rung_of(probe));
                }
            }
        }
        cost
    }

    #[test]
    fn it_soon_finds_the_highest_rung_that_a_path_carries() {
        let found = [1280, 1420, 1500, 9000, 65_536].map(|path_mtu| {
            let mut mtu = Mtu::default();
            carry(&mut mtu, path_mtu, 150_000);
            mtu.datagram_bytes() + HEADERS_BYTES
        });
        assert_eq!(found, MTUS);
    }

    #[test]
    fn probes_that_fail_cost_little_and_find_a_path_that_has_widened() {
        let mut mtu = Mtu::default();
        assert!(carry(&mut mtu, 1280, 1 << 30) < 2 << 20);
        carry(&mut mtu, 1500, 2 * PAUSE_BYTES_MAX);
        assert_eq!(mtu.datagram_bytes(), 1452);
    }
}
