//! One real connection: stamps what goes out, and holds what comes in until the link would have delivered it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::time::Duration;

use bytes::{Buf, Bytes};
use scree_faults::{Link, Pipe};
use scree_net::{SocketId, Wire};

use super::AT_ONCE;
use super::stamp::{STAMP_BYTES, Unstamper, WRITE_BYTES_MAX, stamp};
use crate::clock;

/// Beyond what a link has on the wire. The rest waits in the kernel, which in the end blocks the writer. Its stamps
/// keep it from being late.
const HELD_BYTES_MAX: usize = 256 << 10;
/// From another host, or where a line is shared, what waits in the kernel does become late. This is more than a link
/// has under way.
const HELD_ON_TIME_BYTES_MAX: usize = 4 << 20;

pub struct Socket {
    pub real: SocketId,
    on_line: bool,
    /// What fills the link one way. Left to the kernel, that overflows its buffer, and loopback stalls for a timeout.
    wire_bytes: usize,
    /// The far end is on another host, so its stamps mean nothing here.
    abroad: bool,
    /// The end of a write that the kernel had no room for.
    unsent: Vec<u8>,
    unstamper: Unstamper,
    inflow: Inflow,
    /// When the far end's kernel sends a reset, for the first time or because a write shows that the last was lost.
    reset_at: Option<Duration>,
    travelling: Pipe<Piece>,
    arrived: VecDeque<Piece>,
    /// In `travelling` and `arrived`.
    held_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Inflow {
    /// The kernel may have bytes for us.
    Pending,
    /// It has none until it says so.
    Dry,
    Ended,
    Reset,
}

enum Piece {
    Data(Bytes),
    /// A close or a reset, which has to cross the link like anything else.
    End,
}

impl Socket {
    pub fn new(real: SocketId, abroad: bool) -> Socket {
        Socket {
            real,
            on_line: false,
            wire_bytes: 0,
            abroad,
            unsent: Vec::new(),
            unstamper: Unstamper::default(),
            inflow: Inflow::Pending,
            reset_at: None,
            travelling: Pipe::default(),
            arrived: VecDeque::new(),
            held_bytes: 0,
        }
    }

    pub fn note_readable(&mut self) {
        if self.inflow == Inflow::Dry {
            self.inflow = Inflow::Pending;
        }
    }

    /// Moves bytes from the kernel onto the link, and off the link once they are due. Returns whether any arrived.
    pub fn advance(&mut self, wire: &mut impl Wire, link: &mut Link, now: Duration, scratch: &mut [u8]) -> bool {
        self.on_line = link.has_line();
        self.wire_bytes = (link.shape().mbit_s.unwrap_or(0.0) / 8e-6 * link.delay().as_secs_f64()) as usize;
        while self.wants_input() {
            self.take_input(wire, link, now, scratch);
        }
        if wire.take_reset(self.real) {
            self.note_reset();
        }
        let before = self.arrived.len();
        self.arrived.extend(std::iter::from_fn(|| self.travelling.pop(now, link)));
        if self.reset_at.take_if(|at| *at <= now).is_some() {
            self.travelling.reset(now, link, Piece::End);
        }
        self.arrived.len() > before
    }

    /// When `advance` next has something to do.
    pub fn wake_at(&self, link: &Link) -> Option<Duration> {
        let at_once = self.wants_input().then_some(AT_ONCE);
        [at_once, self.reset_at, self.travelling.wake_at(link)].into_iter().flatten().min()
    }

    /// To be called after each write, which makes the far end repeat a reset that was lost. Returns whether one is due.
    pub fn provoke_reset(&mut self, arrival: impl FnOnce() -> Duration) -> bool {
        if self.inflow == Inflow::Reset && self.travelling.is_empty() {
            self.reset_at.get_or_insert_with(arrival);
        }
        self.reset_at.is_some()
    }

    /// The far end is reset by what it sends next. What the link has queued by then still takes its time.
    pub fn abandon(mut self, link: &mut Link, now: Duration) {
        self.travelling.reset(now, link, Piece::End);
    }

    pub fn wants_input(&self) -> bool {
        let bytes_max = if self.abroad || self.on_line { HELD_ON_TIME_BYTES_MAX } else { HELD_BYTES_MAX };
        self.inflow == Inflow::Pending && self.held_bytes < bytes_max + self.wire_bytes
    }

    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let data = match self.arrived.front_mut() {
            None => return Err(ErrorKind::WouldBlock.into()),
            Some(Piece::End) => return Ok(0),
            Some(Piece::Data(data)) => data,
        };
        let count = data.len().min(buffer.len());
        data.copy_to_slice(&mut buffer[..count]);
        if data.is_empty() {
            self.arrived.pop_front();
        }
        self.held_bytes -= count;
        Ok(count)
    }

    /// Fails only with `WouldBlock`: loopback reports a dead peer at once, and a real link would not.
    pub fn write(&mut self, wire: &mut impl Wire, buffers: &[IoSlice]) -> io::Result<usize> {
        if !self.flush(wire) {
            return Err(ErrorKind::WouldBlock.into());
        }
        let mut length = 0;
        // The first is the stamp's place, since the length is not yet known.
        let mut parts = vec![IoSlice::new(&[])];
        for buffer in buffers {
            let part = &buffer[..buffer.len().min(WRITE_BYTES_MAX - length)];
            length += part.len();
            parts.push(IoSlice::new(part));
        }
        let stamp = stamp(clock::now(), length);
        parts[0] = IoSlice::new(&stamp);
        let mut rest = &mut parts[..];
        let written = self.write_quietly(wire, rest, STAMP_BYTES + length);
        IoSlice::advance_slices(&mut rest, written);
        rest.iter().for_each(|part| self.unsent.extend_from_slice(part));
        self.flush(wire);
        Ok(length)
    }

    /// Returns whether the kernel now has all that was written.
    pub fn flush(&mut self, wire: &mut impl Wire) -> bool {
        while !self.unsent.is_empty() {
            let mut unsent = std::mem::take(&mut self.unsent);
            let written = self.write_quietly(wire, &[IoSlice::new(&unsent)], unsent.len());
            if written == 0 {
                self.unsent = unsent;
                return false;
            }
            self.unsent = unsent.split_off(written);
        }
        true
    }

    fn take_input(&mut self, wire: &mut impl Wire, link: &mut Link, now: Duration, scratch: &mut [u8]) {
        match wire.read(self.real, scratch) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.inflow = Inflow::Dry,
            Err(error) if error.kind() == ErrorKind::ConnectionReset => self.note_reset(),
            Ok(0) | Err(_) => {
                self.inflow = Inflow::Ended;
                self.travelling.push(now, link, Piece::End, 0);
            }
            Ok(count) => {
                let mut input = &scratch[..count];
                while let Some((sent, data)) = self.unstamper.next(&mut input) {
                    let length = data.len();
                    self.held_bytes += length;
                    let sent = if self.abroad { now } else { sent.min(now) };
                    self.travelling.push(sent, link, Piece::Data(data.into()), length);
                }
            }
        }
    }

    /// What is written to a broken connection vanishes.
    fn write_quietly(&mut self, wire: &mut impl Wire, parts: &[IoSlice], length: usize) -> usize {
        match wire.write(self.real, parts).map_err(|error| error.kind()) {
            Ok(count) => return count,
            Err(ErrorKind::WouldBlock) => return 0,
            Err(ErrorKind::ConnectionReset) => self.note_reset(),
            Err(_) => {}
        }
        length
    }

    fn note_reset(&mut self) {
        (self.inflow, self.reset_at) = (Inflow::Reset, Some(AT_ONCE));
    }
}
