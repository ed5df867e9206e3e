//! Frames over TLS over one socket.

use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::time::Instant;

use bytes::Bytes;
use scree_mesh::Transmit;

use crate::frame::{Deframer, FrameError, Framed, Outbox, goes_alone};
use crate::peer::buffer_budget::Turnover;
use crate::tcp::records::Records;
use crate::{SocketId, Wire};

/// Encrypted ahead of the socket, plus one frame. It is a copy, which a stalled neighbour makes us hold.
const ENCRYPT_AHEAD_BYTES: usize = 64 << 10;
/// Each frame costs memory and time however short it is. The read that brings this many is the last of its turn.
const FRAMES_PER_TURN: usize = 1024;
/// A read goes this far beyond the frame that has begun, which bounds how many it can bring.
const READ_AHEAD_BYTES: usize = 16 << 10;
/// An honest handshake takes under 1,000. TLS would buffer up to 64 KiB of one.
pub(crate) const HANDSHAKE_BYTES_MAX: usize = 4096;

/// Why a connection ends.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Broken {
    #[error(transparent)]
    Wire(#[from] io::Error),
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
}

pub(crate) struct Connection {
    socket: SocketId,
    tls: rustls::Connection,
    records: Records,
    deframer: Deframer,
    outbox: Outbox,
    handshake_bytes: usize,
    /// Of the frames last encrypted.
    ciphertext_bytes: usize,
    pub writable: bool,
    pub hoarding_since: Option<Instant>,
    pub sent: Turnover,
    pub taken: Turnover,
}

impl Connection {
    pub fn new(socket: SocketId, mut tls: rustls::Connection, writable: bool) -> Connection {
        tls.set_buffer_limit(None);
        let (records, deframer, outbox) = Default::default();
        Connection {
            socket,
            tls,
            records,
            deframer,
            outbox,
            handshake_bytes: 0,
            ciphertext_bytes: 0,
            writable,
            hoarding_since: None,
            sent: Turnover::default(),
            taken: Turnover::default(),
        }
    }

    pub fn is_authenticated(&self) -> bool {
        !self.tls.is_handshaking()
    }

    pub fn queued_bytes(&self) -> usize {
        self.outbox.bytes()
    }

    /// With what has been encrypted ahead.
    pub fn outgoing_bytes(&self) -> usize {
        self.outbox.bytes() + if self.tls.wants_write() { self.ciphertext_bytes } else { 0 }
    }

    pub fn incoming_bytes(&self) -> usize {
        self.deframer.held_bytes()
    }

    /// The memory that the neighbour ties up by sending or reading slowly.
    pub fn held_bytes(&self) -> usize {
        self.incoming_bytes() + self.outgoing_bytes()
    }

    /// Reads until the socket is dry, or has given many frames or as much as `scratch` holds. Returns whether more may be
    /// waiting.
    pub fn read(&mut self, wire: &mut impl Wire, scratch: &mut [u8], frames: &mut Vec<Bytes>) -> Result<bool, Broken> {
        let mut allowance = scratch.len();
        while allowance > 0 && frames.len() < FRAMES_PER_TURN {
            let wanted = allowance.min(self.deframer.missing_bytes() + READ_AHEAD_BYTES);
            let count = match wire.read(self.socket, &mut scratch[..wanted]) {
                Ok(0) => return Err(Broken::Wire(ErrorKind::UnexpectedEof.into())),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
            self.decrypt(&scratch[..count], frames)?;
            allowance -= count;
            if self.tls.is_handshaking() {
                self.handshake_bytes += count;
                if self.handshake_bytes > HANDSHAKE_BYTES_MAX {
                    return Err(FrameError::LongHandshake.into());
                }
            }
        }
        Ok(true)
    }

    pub fn send(&mut self, wire: &mut impl Wire, transmit: Transmit, bytes_max: usize) -> Result<(), Broken> {
        if !goes_alone(&transmit) {
            return Ok(self.outbox.push(transmit, bytes_max)?);
        }
        self.flush(wire)?;
        self.outbox.push(transmit, bytes_max)?;
        self.flush(wire)
    }

    /// Writes until nothing is left or the socket is full.
    pub fn flush(&mut self, wire: &mut impl Wire) -> Result<(), Broken> {
        while self.writable && (self.tls.wants_write() || !self.outbox.is_empty()) {
            if !self.tls.wants_write() {
                wire.note_payload(self.encrypt()?);
            }
            match self.tls.write_tls(&mut WireWriter { wire, socket: self.socket }) {
                Ok(0) => return Err(Broken::Wire(ErrorKind::WriteZero.into())),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                result => drop(result?),
            }
        }
        Ok(())
    }

    fn decrypt(&mut self, mut ciphertext: &[u8], frames: &mut Vec<Bytes>) -> Result<(), Broken> {
        while !ciphertext.is_empty() {
            let (piece, ends_record) = self.records.cut(&mut ciphertext);
            let plaintext_bytes = self.decrypt_piece(piece, frames)?;
            if ends_record && self.is_authenticated() {
                self.records.count(plaintext_bytes)?;
            }
        }
        Ok(())
    }

    /// Returns how much plaintext it has brought.
    fn decrypt_piece(&mut self, mut piece: &[u8], frames: &mut Vec<Bytes>) -> Result<usize, Broken> {
        let mut plaintext_bytes = 0;
        while !piece.is_empty() {
            if self.tls.read_tls(&mut piece)? == 0 {
                return Err(Broken::Wire(ErrorKind::UnexpectedEof.into()));
            }
            let end = plaintext_bytes + self.tls.process_new_packets()?.plaintext_bytes_to_read();
            while plaintext_bytes < end {
                let mut reader = self.tls.reader();
                let plaintext = reader.fill_buf()?;
                let count = plaintext.len();
                self.deframer.feed(plaintext, &mut |frame| frames.push(frame))?;
                reader.consume(count);
                plaintext_bytes += count;
            }
        }
        Ok(plaintext_bytes)
    }

    /// Several frames share a record and a system call. Returns the client payload among them.
    fn encrypt(&mut self) -> io::Result<u64> {
        let frames = self.outbox.take(ENCRYPT_AHEAD_BYTES);
        let parts: Vec<IoSlice> = frames.iter().flat_map(Framed::parts).map(IoSlice::new).collect();
        let taken = self.tls.writer().write_vectored(&parts)?;
        self.ciphertext_bytes = taken;
        assert_eq!(taken, parts.iter().map(|part| part.len()).sum::<usize>(), "TLS has no buffer limit");
        Ok(frames.iter().map(|framed| u64::from(framed.transmit.payload_bytes)).sum())
    }
}

struct WireWriter<'a, W> {
    wire: &'a mut W,
    socket: SocketId,
}

impl<W: Wire> Write for WireWriter<'_, W> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(buffer)])
    }

    fn write_vectored(&mut self, buffers: &[IoSlice]) -> io::Result<usize> {
        self.wire.write(self.socket, buffers)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
