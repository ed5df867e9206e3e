//! Frames over one QUIC connection: a single stream each way, since the machine needs them in order.

use std::collections::VecDeque;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, ReadError, StreamId, WriteError};
use scree_base::NodeId;

use crate::connection::FRAMES_PER_TURN_MAX;
use crate::frame::{Deframer, FrameError, Outbox};
use crate::links::READ_BYTES_PER_TURN;

#[derive(Debug, thiserror::Error)]
pub(super) enum Broken {
    #[error("it ended a stream")]
    StreamEnded,
    #[error(transparent)]
    Frame(#[from] FrameError),
}

pub(super) struct Session {
    pub node: NodeId,
    pub connection: Connection,
    pub outbox: Outbox,
    /// What QUIC has not yet taken of the frame at the front.
    unwritten: VecDeque<Bytes>,
    deframer: Deframer,
    incoming: Option<StreamId>,
    outgoing: Option<StreamId>,
}

impl Session {
    pub fn new(node: NodeId, connection: Connection) -> Session {
        let (outbox, unwritten, deframer) = Default::default();
        Session { node, connection, outbox, unwritten, deframer, incoming: None, outgoing: None }
    }

    /// Reads one turn's worth. Returns whether more may be waiting.
    pub fn read(&mut self, frames: &mut Vec<Bytes>) -> Result<bool, Broken> {
        self.incoming = self.incoming.or_else(|| self.connection.streams().accept(Dir::Uni));
        let Some(id) = self.incoming else { return Ok(false) };
        let mut stream = self.connection.recv_stream(id);
        let mut chunks = stream.read(true).map_err(|_| Broken::StreamEnded)?;
        let mut allowance = READ_BYTES_PER_TURN;
        while allowance > 0 {
            let bytes = match chunks.next(allowance) {
                Ok(Some(chunk)) => chunk.bytes,
                Err(ReadError::Blocked) => return Ok(false),
                Ok(None) | Err(ReadError::Reset(_)) => return Err(Broken::StreamEnded),
            };
            self.deframer.feed(&bytes, &mut |frame| frames.push(frame))?;
            if frames.len() > FRAMES_PER_TURN_MAX {
                frames.clear();
                return Err(FrameError::TooMany.into());
            }
            allowance -= bytes.len();
        }
        Ok(true)
    }

    /// Bodies are handed over, not copied.
    pub fn write(&mut self) -> Result<(), Broken> {
        self.outgoing = self.outgoing.or_else(|| self.connection.streams().open(Dir::Uni));
        let Some(id) = self.outgoing else { return Ok(()) };
        loop {
            if self.unwritten.is_empty() {
                let Some(framed) = self.outbox.take(1).pop() else { return Ok(()) };
                let parts = [framed.parts()[..2].concat().into(), framed.transmit.body];
                self.unwritten.extend(parts.into_iter().filter(|part| !part.is_empty()));
            }
            match self.connection.send_stream(id).write_chunks(self.unwritten.make_contiguous()) {
                Ok(written) => drop(self.unwritten.drain(..written.chunks)),
                Err(WriteError::Blocked) => return Ok(()),
                Err(_) => return Err(Broken::StreamEnded),
            }
        }
    }
}
