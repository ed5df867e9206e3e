//! Frames over one QUIC connection: a single stream each way, since the machine needs them in order.

use std::collections::VecDeque;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, ReadError, StreamId, WriteError};
use scree_base::NodeId;

use crate::frame::{Deframer, FrameError, Outbox};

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

    pub fn read(&mut self, deliver: &mut impl FnMut(Bytes)) -> Result<(), Broken> {
        self.incoming = self.incoming.or_else(|| self.connection.streams().accept(Dir::Uni));
        let Some(id) = self.incoming else { return Ok(()) };
        let mut stream = self.connection.recv_stream(id);
        let mut chunks = stream.read(true).map_err(|_| Broken::StreamEnded)?;
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => self.deframer.feed(&chunk.bytes, deliver)?,
                Err(ReadError::Blocked) => return Ok(()),
                Ok(None) | Err(ReadError::Reset(_)) => return Err(Broken::StreamEnded),
            }
        }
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
