//! Frames over QUIC: a single stream each way, since the machine needs them in order.
//!
//! Each connection that a session carries has [the next pair](super::parking). A later pair begins with empty frames, since a
//! stream opens only with data.

use bytes::Bytes;
use quinn_proto::{Chunk, Connection, Dir, ReadError, StreamId, VarInt};

use super::fronts::{Joiner, REST};
use super::held::Early;
use crate::frame::{Deframer, FrameError};

/// As much as the socket gives in one turn. Only what has piled up behind a gap can be more, and the rest of that
/// waits.
const TURN_BYTES_MAX: usize = 512 << 10;
/// Each frame costs memory and time however short it is.
pub(super) const FRAMES_PER_TURN_MAX: usize = 4096;
/// A turn can end after each piece. One of empty frames overshoots by a thousand.
const PIECE_BYTES_MAX: usize = 4 << 10;
/// A long frame stays where it was decrypted if the rest of its packet, which it then pins, is no more than this part.
const PINNED_ONE_IN: usize = 16;

#[derive(Debug, thiserror::Error)]
pub(super) enum StreamError {
    #[error("it ended, skipped or blocked a stream")]
    Misuse,
    #[error(transparent)]
    Frame(#[from] FrameError),
}

#[derive(Default)]
pub(super) struct Streams {
    /// How many pairs came before.
    index: u64,
    incoming: Option<StreamId>,
    early: Early,
    deframer: Deframer,
    pub joiner: Joiner,
    outgoing: Option<StreamId>,
    /// The far end has opened its stream of the next pair.
    successor: Option<StreamId>,
    has_frames: bool,
}

pub(super) enum Reading {
    Drained,
    /// The turn is over, and more may be ready.
    Unfinished,
    /// The far end has given up this pair.
    Ended,
}

/// What one session may bring before the others are heard.
#[derive(Default)]
pub(super) struct Turn {
    frames: usize,
    bytes: usize,
}

impl Streams {
    /// Whether the far end has opened its stream.
    pub fn is_greeted(&self) -> bool {
        self.incoming.is_some()
    }

    pub fn has_gap(&self) -> bool {
        self.early.bytes() > 0
    }

    pub fn held_bytes(&self) -> usize {
        self.early.bytes() + self.deframer.held_bytes() + self.joiner.held_bytes()
    }

    /// Drops all that either end holds of this pair, and goes on to the next.
    pub fn end(&mut self, connection: &mut Connection) {
        let (code, incoming) = (VarInt::from_u32(0), StreamId::new(!connection.side(), Dir::Uni, self.index));
        self.open(connection).into_iter().for_each(|id| _ = connection.send_stream(id).reset(code));
        connection.recv_stream(incoming).stop(code).ok();
        *self = Streams { index: self.index + 1, incoming: self.successor, ..Streams::default() };
    }

    /// An honest neighbour's flow control is wider than all that we would hold for it.
    pub fn write(&mut self, connection: &mut Connection, piece: Bytes) -> Result<(), StreamError> {
        let (id, mut pieces) = (self.open(connection).ok_or(StreamError::Misuse)?, [piece]);
        let written = connection.send_stream(id).write_chunks(&mut pieces);
        written.ok().filter(|_| pieces[0].is_empty()).map(drop).ok_or(StreamError::Misuse)
    }

    /// Takes all that QUIC has, in order or not, and cuts one turn's worth into frames. It has come in a packet of so
    /// many bytes.
    pub fn read(
        &mut self,
        connection: &mut Connection,
        packet_bytes: usize,
        turn: &mut Turn,
        frames: &mut Vec<Bytes>,
    ) -> Result<Reading, StreamError> {
        while let Some(id) = connection.streams().accept(Dir::Uni) {
            match id.index().checked_sub(self.index) {
                None => {}
                Some(0) => self.incoming = Some(id),
                Some(1) => self.successor = Some(id),
                Some(_) => return Err(StreamError::Misuse),
            }
        }
        if self.successor.is_some() {
            return Ok(Reading::Ended);
        }
        let Some(id) = self.incoming else { return Ok(Reading::Drained) };
        let mut stream = connection.recv_stream(id);
        let mut chunks = stream.read(false).map_err(|_| StreamError::Misuse)?;
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => self.take(chunk, packet_bytes, turn, frames)?,
                Err(ReadError::Blocked) => break,
                Err(ReadError::Reset(_)) => return Ok(Reading::Ended),
                Ok(None) => return Err(StreamError::Misuse),
            }
        }
        while !turn.is_over()
            && let Some(piece) = self.early.pop_next()
        {
            self.feed(turn, &piece, frames)?;
        }
        Ok(if turn.is_over() { Reading::Unfinished } else { Reading::Drained })
    }

    fn open(&mut self, connection: &mut Connection) -> Option<StreamId> {
        self.outgoing = self.outgoing.or_else(|| connection.streams().open(Dir::Uni));
        self.outgoing
    }

    fn take(
        &mut self,
        Chunk { mut offset, mut bytes }: Chunk,
        packet_bytes: usize,
        turn: &mut Turn,
        frames: &mut Vec<Bytes>,
    ) -> Result<(), FrameError> {
        let (all, bytes_min) = (bytes.len(), PIECE_BYTES_MAX.max(packet_bytes - packet_bytes / PINNED_ONE_IN));
        if !turn.is_over()
            && self.early.is_next(offset)
            && let Some((kind, record)) = self.deframer.split_record(&mut bytes, REST, bytes_min)
        {
            let taken = all - bytes.len();
            self.early.pass(offset, taken);
            (turn.frames, turn.bytes, offset) = (turn.frames + 1, turn.bytes + taken, offset + taken as u64);
            self.has_frames = true;
            frames.extend(self.joiner.take(kind, record)?);
        }
        for (piece, offset) in bytes.chunks(PIECE_BYTES_MAX).zip((offset..).step_by(PIECE_BYTES_MAX)) {
            if !turn.is_over() && self.early.pass(offset, piece.len()) {
                self.feed(turn, piece, frames)?;
            } else {
                self.early.keep(offset, piece);
            }
        }
        Ok(())
    }

    fn feed(&mut self, turn: &mut Turn, piece: &[u8], frames: &mut Vec<Bytes>) -> Result<(), FrameError> {
        turn.bytes += piece.len();
        self.deframer.feed_records(piece, REST, &mut |kind, record| {
            turn.frames += 1;
            self.has_frames |= self.index == 0 || !record.is_empty();
            frames.extend(self.joiner.take(kind, record)?.filter(|_| self.has_frames));
            Ok(())
        })
    }
}

impl Turn {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn is_over(&self) -> bool {
        self.frames >= FRAMES_PER_TURN_MAX || self.bytes >= TURN_BYTES_MAX
    }
}
