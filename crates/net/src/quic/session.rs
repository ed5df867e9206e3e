//! Frames over one QUIC connection: a single stream each way, since the machine needs them in order.

use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, ReadError, StreamId};
use scree_base::NodeId;
use scree_mesh::Transmit;

use super::held::{Early, Unacknowledged};
use super::parity::{BATCH_GROUPS_MAX, GROUP_BYTES_MAX, HEADER_BYTES, Protector};
use crate::connection::FRAMES_PER_TURN_MAX;
use crate::frame::{Deframer, FrameError};
use crate::hoard::Turnover;
use crate::{Batch, Datagrams};

/// As much as the socket gives in one turn. Only what has piled up behind a gap can be more, and the rest of that
/// waits.
const TURN_BYTES_MAX: usize = 512 << 10;
/// A turn can end after each piece. One of empty frames overshoots by a thousand.
const PIECE_BYTES_MAX: usize = 4 << 10;

#[derive(Debug, thiserror::Error)]
pub(super) enum Broken {
    #[error("it ended or blocked a stream")]
    Stream,
    #[error("it makes us hold too much, by not acknowledging or by leaving gaps")]
    Hoarding,
    #[error(transparent)]
    Frame(#[from] FrameError),
}

pub(super) struct Session {
    pub node: NodeId,
    pub connection: Connection,
    /// Both ways.
    pub turnover: Turnover,
    incoming: Option<StreamId>,
    early: Early,
    deframer: Deframer,
    outgoing: Option<StreamId>,
    unacknowledged: Unacknowledged,
    unsent_payload_bytes: usize,
    /// As its latest frame was.
    is_bulk: bool,
}

/// What all sessions send through.
pub(super) struct Outlet<D> {
    pub datagrams: D,
    pub protector: Protector,
    pub buffer: Vec<u8>,
}

/// What one session may bring before the others are heard.
struct Turn<'a> {
    deframer: &'a mut Deframer,
    frames: &'a mut Vec<Bytes>,
    bytes: usize,
}

impl Session {
    pub fn new(node: NodeId, connection: Connection) -> Session {
        let (turnover, incoming, early, deframer, outgoing, unacknowledged) = Default::default();
        Session {
            node,
            connection,
            turnover,
            incoming,
            early,
            deframer,
            outgoing,
            unacknowledged,
            unsent_payload_bytes: 0,
            is_bulk: false,
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.early.bytes() + self.deframer.held_bytes() + self.unacknowledged.bytes()
    }

    /// Takes all that QUIC has, in order or not, and cuts one turn's worth into frames. Returns whether more may be
    /// ready.
    pub fn read(&mut self, frames: &mut Vec<Bytes>) -> Result<bool, Broken> {
        self.incoming = self.incoming.or_else(|| self.connection.streams().accept(Dir::Uni));
        let Some(id) = self.incoming else { return Ok(false) };
        let mut stream = self.connection.recv_stream(id);
        let mut chunks = stream.read(false).map_err(|_| Broken::Stream)?;
        let mut turn = Turn { deframer: &mut self.deframer, frames, bytes: 0 };
        loop {
            match chunks.next(PIECE_BYTES_MAX) {
                Ok(Some(chunk)) if !turn.is_over() && self.early.pass(chunk.offset, &chunk.bytes) => {
                    turn.feed(&chunk.bytes)?
                }
                Ok(Some(chunk)) => self.early.keep(chunk.offset, &chunk.bytes),
                Err(ReadError::Blocked) => break,
                Ok(None) | Err(ReadError::Reset(_)) => return Err(Broken::Stream),
            }
        }
        while !turn.is_over()
            && let Some(piece) = self.early.pop_next()
        {
            turn.feed(&piece)?;
        }
        Ok(turn.is_over())
    }

    /// Bodies are handed over, not copied. An honest neighbour's window is wider than all that we would hold for it.
    pub fn write(&mut self, Transmit { head, body, payload_bytes, is_bulk }: Transmit) -> Result<(), Broken> {
        self.is_bulk = is_bulk;
        self.outgoing = self.outgoing.or_else(|| self.connection.streams().open(Dir::Uni));
        let length = (head.len() + body.len()) as u32;
        self.turnover.add(Instant::now(), length as usize);
        let start = Bytes::from([&length.to_le_bytes(), &head[..]].concat());
        let mut parts = [start, body].map(|part| self.unacknowledged.lend(part));
        self.unsent_payload_bytes += payload_bytes as usize;
        let written = self.connection.send_stream(self.outgoing.ok_or(Broken::Stream)?).write_chunks(&mut parts);
        written.ok().filter(|_| parts.iter().all(Bytes::is_empty)).map(drop).ok_or(Broken::Stream)
    }

    pub fn transmit(&mut self, Outlet { datagrams, protector, buffer }: &mut Outlet<impl Datagrams>) {
        let packets_max = BATCH_GROUPS_MAX * GROUP_BYTES_MAX / usize::from(self.connection.current_mtu());
        buffer.clear();
        while let Some(transmit) = self.connection.poll_transmit(Instant::now(), packets_max, buffer) {
            let batch =
                Batch { bytes: &buffer[..transmit.size], stride: transmit.segment_size.unwrap_or(transmit.size) };
            let group = protector.protect(batch, self.is_bulk);
            datagrams.send(transmit.destination, group);
            datagrams.note_payload(self.take_payload(batch, group) as u64);
            buffer.clear();
        }
    }

    /// The client payload in `batch`, with its share of the parity in `group`.
    fn take_payload(&mut self, batch: Batch, group: Batch) -> usize {
        let payload_bytes = self.unsent_payload_bytes.min(batch.bytes.len());
        self.unsent_payload_bytes -= payload_bytes;
        payload_bytes * (group.bytes.len() - group.datagrams().len() * HEADER_BYTES) / batch.bytes.len()
    }
}

impl Turn<'_> {
    fn is_over(&self) -> bool {
        self.frames.len() >= FRAMES_PER_TURN_MAX || self.bytes >= TURN_BYTES_MAX
    }

    fn feed(&mut self, piece: &[u8]) -> Result<(), FrameError> {
        self.bytes += piece.len();
        self.deframer.feed(piece, &mut |frame| self.frames.push(frame))
    }
}
