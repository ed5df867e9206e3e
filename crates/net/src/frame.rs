//! A frame is its length as four little-endian bytes, then that many bytes.

use std::collections::LinkedList;

use bytes::{Buf, Bytes};
use scree_mesh::{FRAME_BYTES_MAX, Transmit};

/// A stranger that lets this much pile up is not reading, and is cut off.
pub(crate) const OUTBOX_BYTES_MAX: usize = 6 << 20;
/// What a queued frame costs beyond its bytes, so that the bound also holds for many tiny ones.
const FRAME_OVERHEAD_BYTES: usize = 256;
/// More than a datagram.
const LONE_BYTES_MIN: usize = 1500;

pub(crate) const PREFIX_BYTES: usize = size_of::<u32>();
/// The kind of record that is a frame. QUIC has [further ones](crate::quic::Joiner).
pub(crate) const WHOLE: u8 = 0;

/// Whether the frame is sent at once, in a packet or record of its own. Shorter ones wait for company until the turn ends.
///
/// Frames that are sealed together can only be opened together. A train of them would wait for its last at each hop.
pub(crate) fn goes_alone(transmit: &Transmit) -> bool {
    transmit.head.len() + transmit.body.len() >= LONE_BYTES_MIN
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("it announced a frame of {0} bytes, and the limit is {FRAME_BYTES_MAX}")]
    TooLong(usize),
    #[error("the parts of one of its frames do not fit together")]
    Misfit,
    #[error("it sends TLS records that bring nothing")]
    EmptyRecords,
    #[error("it does not read what is sent to it")]
    OutboxFull,
    #[error("it ties up memory without carrying the stream")]
    Hoarding,
    #[error("its handshake is far too long")]
    LongHandshake,
}

/// Cuts a stream into frames. Each gets an allocation of its own, so that keeping one does not pin others.
#[derive(Default)]
pub struct Deframer {
    prefix: Vec<u8>,
    frame: Vec<u8>,
}

impl Deframer {
    pub fn feed(&mut self, bytes: &[u8], deliver: &mut impl FnMut(Bytes)) -> Result<(), FrameError> {
        self.feed_records(bytes, WHOLE, &mut |_, frame| {
            deliver(frame);
            Ok(())
        })
    }

    /// For a stream in which the last byte of a length is a kind.
    pub fn feed_records(
        &mut self,
        mut bytes: &[u8],
        kind_max: u8,
        deliver: &mut impl FnMut(u8, Bytes) -> Result<(), FrameError>,
    ) -> Result<(), FrameError> {
        loop {
            fill(&mut self.prefix, PREFIX_BYTES, &mut bytes);
            let Ok(prefix) = self.prefix[..].try_into() else { return Ok(()) };
            let (kind, length) = read_prefix(prefix, kind_max)?;
            fill(&mut self.frame, length, &mut bytes);
            if self.frame.len() < length {
                return Ok(());
            }
            self.prefix.clear();
            deliver(kind, std::mem::take(&mut self.frame).into())?;
        }
    }

    /// Takes the next record off `bytes` without a copy, if it is there whole and has at least so many.
    pub(crate) fn split_record(&self, bytes: &mut Bytes, kind_max: u8, bytes_min: usize) -> Option<(u8, Bytes)> {
        let (&prefix, rest) = bytes.split_first_chunk().filter(|_| self.prefix.is_empty())?;
        let (kind, length) = read_prefix(prefix, kind_max).ok()?;
        (bytes_min..=rest.len()).contains(&length).then(|| {
            bytes.advance(PREFIX_BYTES);
            (kind, bytes.split_to(length))
        })
    }

    /// Of the frame that has begun.
    pub(crate) fn missing_bytes(&self) -> usize {
        self.frame.capacity() - self.frame.len()
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.frame.capacity()
    }
}

pub(crate) fn prefix(kind: u8, length: usize) -> [u8; PREFIX_BYTES] {
    (length as u32 | u32::from(kind) << 24).to_le_bytes()
}

fn read_prefix(prefix @ [a, b, c, kind]: [u8; PREFIX_BYTES], kind_max: u8) -> Result<(u8, usize), FrameError> {
    let length = u32::from_le_bytes(if kind <= kind_max { [a, b, c, 0] } else { prefix }) as usize;
    if length <= FRAME_BYTES_MAX { Ok((kind, length)) } else { Err(FrameError::TooLong(length)) }
}

fn fill(buffer: &mut Vec<u8>, length: usize, source: &mut &[u8]) {
    let missing = length - buffer.len();
    let (taken, rest) = source.split_at(missing.min(source.len()));
    buffer.reserve_exact(missing);
    buffer.extend_from_slice(taken);
    *source = rest;
}

/// Frames wait here unencrypted, where they still share their bodies with the machine and with other connections.
#[derive(Default)]
pub(crate) struct Outbox {
    /// An array would keep the room of its longest queue, which nobody counts.
    frames: LinkedList<Framed>,
    bytes: usize,
}

pub(crate) struct Framed {
    prefix: [u8; PREFIX_BYTES],
    pub transmit: Transmit,
}

impl Outbox {
    pub fn push(&mut self, transmit: Transmit, bytes_max: usize) -> Result<(), FrameError> {
        let length = transmit.head.len() + transmit.body.len();
        let framed = Framed { prefix: prefix(WHOLE, length), transmit };
        if self.bytes + framed.cost() > bytes_max {
            return Err(FrameError::OutboxFull);
        }
        self.bytes += framed.cost();
        self.frames.push_back(framed);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes frames until they come to `bytes`.
    pub fn take(&mut self, bytes: usize) -> Vec<Framed> {
        let (floor, mut taken) = (self.bytes.saturating_sub(bytes), Vec::new());
        while self.bytes > floor
            && let Some(framed) = self.frames.pop_front()
        {
            self.bytes -= framed.cost();
            taken.push(framed);
        }
        taken
    }
}

impl Framed {
    pub fn parts(&self) -> [&[u8]; 3] {
        [&self.prefix, &self.transmit.head, &self.transmit.body]
    }

    fn cost(&self) -> usize {
        self.transmit.head.len() + self.transmit.body.len() + FRAME_OVERHEAD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn transmit(length: usize) -> Transmit {
        let frame: Bytes = (0..length).map(|index| index as u8).collect();
        Transmit { head: frame.slice(..length / 3), body: frame.slice(length / 3..), ..Transmit::default() }
    }

    #[test]
    fn frames_survive_any_cutting_of_the_stream() {
        let sent = [0, 1, 300, 0, FRAME_BYTES_MAX, 2].map(transmit);
        let mut outbox = Outbox::default();
        sent.iter().for_each(|transmit| outbox.push(transmit.clone(), OUTBOX_BYTES_MAX).unwrap());
        let stream: Vec<u8> = outbox.take(usize::MAX).iter().flat_map(|framed| framed.parts().concat()).collect();
        for piece_bytes in [1, 3, 4, 5, 4096, stream.len()] {
            let (mut deframer, mut frames) = (Deframer::default(), Vec::new());
            for piece in stream.chunks(piece_bytes) {
                deframer.feed(piece, &mut |frame| frames.push(frame)).unwrap();
            }
            assert_eq!(frames, sent.clone().map(|transmit| [transmit.head, transmit.body].concat()));
        }
    }

    #[test]
    fn an_overlong_frame_is_refused_on_its_prefix() {
        let prefix = (FRAME_BYTES_MAX as u32 + 1).to_le_bytes();
        assert_eq!(Deframer::default().feed(&prefix, &mut drop), Err(FrameError::TooLong(FRAME_BYTES_MAX + 1)));
    }

    /// A neighbour can ask for many short answers, and then read all but the last.
    #[test]
    fn an_outbox_takes_no_more_memory_than_it_counts() {
        let (mut outbox, answer) = (Outbox::default(), scree_mesh::wire::Frame::Ping(1));
        let filling = allocation_counter::measure(|| while outbox.push(answer.encode(), OUTBOX_BYTES_MAX).is_ok() {});
        let full_bytes = outbox.bytes();
        let draining = allocation_counter::measure(|| drop(outbox.take(full_bytes - 1000)));
        let heap = [filling.bytes_max as usize, (filling.bytes_current + draining.bytes_current) as usize];
        assert!(heap[0] <= full_bytes && heap[1] <= outbox.bytes(), "{heap:?}");
    }

    #[test]
    fn empty_frames_fill_the_outbox_too() {
        let mut outbox = Outbox::default();
        let queued = (0..).take_while(|_| outbox.push(transmit(0), OUTBOX_BYTES_MAX).is_ok()).count();
        assert_eq!(queued, OUTBOX_BYTES_MAX / FRAME_OVERHEAD_BYTES);
    }
}
