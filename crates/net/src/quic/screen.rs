//! Which packets QUIC gets to see: those that an honest node could have sent.
//!
//! QUIC has many parts that links never use, and several let a peer buy much work or memory with a few bytes. By the
//! time that the library reports such a packet the harm is done, so each is read here first, as soon as it is decrypted.

use crate::tcp::connection::HANDSHAKE_BYTES_MAX;

/// QUIC's work grows with the square of their number. An honest packet has a frame for each lost run that it repeats.
const FRAMES_MAX: usize = 256;
/// A handshake has two messages each way.
const HANDSHAKE_FRAMES_MAX: usize = 8;
/// Of all acknowledgements in a packet. An honest one has one, of 64 at most.
const RANGES_MAX: u64 = 128;
/// Only the packets of a handshake are filled up, to this size.
const PADDING_BYTES_MAX: usize = 1200;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Handshake,
    Data,
}

pub(super) fn is_ordinary(stage: Stage, payload: &[u8]) -> bool {
    let (frames_left, bytes_max) = match stage {
        Stage::Handshake => (HANDSHAKE_FRAMES_MAX, HANDSHAKE_BYTES_MAX),
        Stage::Data => (FRAMES_MAX, usize::MAX),
    };
    payload.len() <= bytes_max && Reader { stage, rest: payload, ranges_left: RANGES_MAX }.frames(frames_left).is_some()
}

struct Reader<'a> {
    stage: Stage,
    rest: &'a [u8],
    ranges_left: u64,
}

impl Reader<'_> {
    /// Padding is zeros, and comes last.
    fn frames(&mut self, mut frames_left: usize) -> Option<()> {
        while self.rest.first().is_some_and(|&kind| kind != 0) {
            frames_left = frames_left.checked_sub(1)?;
            self.frame()?;
        }
        (self.rest.len() <= PADDING_BYTES_MAX && self.rest.iter().all(|&byte| byte == 0)).then_some(())
    }

    /// The kinds and layouts are those of RFC 9000, section 19.
    fn frame(&mut self) -> Option<()> {
        match *self.rest.split_off_first()? {
            // PING, HANDSHAKE_DONE and IMMEDIATE_ACK.
            0x01 | 0x1e | 0x1f => Some(()),
            // ACK. Nothing that we send is marked for ECN.
            0x02 => self.acknowledgement(),
            // RESET_STREAM and STOP_SENDING.
            0x04 => self.numbers(3),
            0x05 => self.numbers(2),
            0x06 if self.stage == Stage::Handshake => self.crypto(),
            kind @ 0x08..=0x0f => self.stream(kind),
            // Limits, news of having met one, and RETIRE_CONNECTION_ID.
            0x10 | 0x12..=0x14 | 0x16 | 0x17 | 0x19 => self.numbers(1),
            0x11 | 0x15 => self.numbers(2),
            // NEW_CONNECTION_ID.
            0x18 => self.numbers(2).and_then(|()| self.new_id()),
            // CONNECTION_CLOSE, by QUIC and by its user.
            0x1c => self.numbers(2).and_then(|()| self.counted().map(drop)),
            0x1d => self.numbers(1).and_then(|()| self.counted().map(drop)),
            _ => None,
        }
    }

    fn acknowledgement(&mut self) -> Option<()> {
        self.numbers(2)?;
        let gaps = self.number()?;
        self.ranges_left = self.ranges_left.checked_sub(1 + gaps)?;
        self.numbers(1 + 2 * gaps)
    }

    /// TLS repeats a cookie of any length, and QUIC panics if that fills a packet.
    fn crypto(&mut self) -> Option<()> {
        let end = self.number()? + self.counted()?;
        (end <= HANDSHAKE_BYTES_MAX as u64).then_some(())
    }

    fn stream(&mut self, kind: u8) -> Option<()> {
        let (has_offset, has_length) = (kind & 4 != 0, kind & 2 != 0);
        self.numbers(1 + u64::from(has_offset))?;
        if has_length { self.counted().map(drop) } else { self.skip(self.rest.len() as u64) }
    }

    fn new_id(&mut self) -> Option<()> {
        const RESET_TOKEN_BYTES: u64 = 16;
        let id_bytes = *self.rest.split_off_first()?;
        self.skip(u64::from(id_bytes) + RESET_TOKEN_BYTES)
    }

    /// Skips bytes that are led by their number, and returns it.
    fn counted(&mut self) -> Option<u64> {
        let bytes = self.number()?;
        self.skip(bytes).map(|()| bytes)
    }

    fn numbers(&mut self, count: u64) -> Option<()> {
        (0..count).try_for_each(|_| self.number().map(drop))
    }

    fn number(&mut self) -> Option<u64> {
        let first = *self.rest.split_off_first()?;
        let others = self.rest.split_off(..(1 << (first >> 6)) - 1)?;
        Some(others.iter().fold(u64::from(first & 0x3f), |number, &byte| number << 8 | u64::from(byte)))
    }

    fn skip(&mut self, bytes: u64) -> Option<()> {
        self.rest.split_off(..usize::try_from(bytes).ok()?).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_links_never_use_is_refused() {
        let (path_challenge, new_token, ticket) = (b"\x1a12345678", b"\x07\x01t", b"\x06\x00\x01t");
        let (datagram, ack_frequency, late_ping) = (b"\x31\x01d", b"\x40\xaf\x00\x00\x3f\x00", b"\x00\x01");
        for payload in [&path_challenge[..], new_token, ticket, datagram, ack_frequency, late_ping] {
            assert!(!is_ordinary(Stage::Data, payload), "{payload:?}");
        }
        assert!(is_ordinary(Stage::Handshake, ticket));
    }

    #[test]
    fn frames_ranges_and_padding_are_bounded() {
        for (frame, most) in [(&[1][..], FRAMES_MAX), (&[2, 9, 0, 1, 0, 0, 0], 64), (&[0], PADDING_BYTES_MAX)] {
            assert_eq!([most, most + 1].map(|count| is_ordinary(Stage::Data, &frame.repeat(count))), [true, false]);
        }
    }
}
