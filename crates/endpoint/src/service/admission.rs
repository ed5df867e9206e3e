//! Charges a client for what its frames make HTTP/2 hold, and for their time, before HTTP/2 reads them.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Buf;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Sleep, sleep_until};

use super::budget::{Allowance, Rent};
use super::pace::{Pace, TIME_PER_CALL, TIME_PER_FRAME, TIME_PER_HEADER_BYTE, TIME_PER_VISIT};
use crate::access::{Holder, Lease, Quota};

/// All producers may share one connection.
pub const CALLS_MAX: usize = 12_000;
pub const HEADERS_BYTES_MAX: usize = 16 << 10;
/// Headers that are a little too long cost their call, and only longer ones the connection.
const BLOCK_BYTES_MAX: usize = 2 * HEADERS_BYTES_MAX;
/// A call's place in HTTP/2's tables, which never shrink.
const SLOT_BYTES: usize = 2 << 10;
/// The table of headers has 4 KiB, and the shortest path takes 38 bytes of them.
const TABLE_PATHS_MAX: usize = 4096 / 38 + 1;
/// HTTP/2's buffer begins with 8 KiB, and doubles while it has no room for two frames.
const BUFFER_BYTES_MIN: usize = 8 << 10;
const BUFFER_FRAMES_MAX: usize = 4;
/// In one read, which is paid for only afterwards. An honest client has a few such frames under way at most.
const VISITS_MAX: usize = 25 * CALLS_MAX;
/// So many end a turn, however few bytes they have, since HTTP/2 queues only so many short ones.
const TURN_FRAMES_MAX: usize = 512;

const PREFACE_BYTES: usize = 24;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
const CONTINUATION: u8 = 9;
const ACK: u8 = 0x01;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;
/// HPACK's for "the table now has no room".
const EMPTY_THE_TABLE: u8 = 0x20;

/// What a call holds until its last answer is written. Its memory comes first.
pub type Ticket = Vec<Lease>;

pub struct AdmissionControl<R> {
    client: R,
    allowance: Allowance,
    pace: Pace,
    /// For the frames that are yet to be paid for.
    time: Duration,
    visits: usize,
    turn_frames: usize,
    pause: Option<Pin<Box<Sleep>>>,
    /// Of the next frame, which begins after `skip_bytes`.
    head: Vec<u8>,
    skip_bytes: usize,
    /// One for each call that is begun. That of a call which HTTP/2 answers by itself is never taken.
    tickets: mpsc::UnboundedSender<Ticket>,
    last_call: u32,
    open_calls: Quota,
    slots: Vec<Lease>,
    /// Of the headers that are coming in.
    block_bytes: usize,
    longest_bytes: usize,
    /// For what that has added to the buffer.
    growth: Rent,
    table: Table,
    /// A path in the table holds on to the whole buffer that it came in.
    buffers: VecDeque<Lease>,
}

/// The client's table of headers, which the endpoint's settings ask it to do without.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Table {
    Allowed,
    Forbidden,
    Emptied,
}

struct Head {
    bytes: usize,
    kind: u8,
    flags: u8,
    call: u32,
    empties_table: bool,
}

impl<R> AdmissionControl<R> {
    pub fn new(client: R, allowance: Allowance, pace: Pace) -> (AdmissionControl<R>, mpsc::UnboundedReceiver<Ticket>) {
        let (tickets, issued) = mpsc::unbounded_channel();
        let mut admission = AdmissionControl {
            client,
            growth: allowance.rent(),
            allowance,
            pace,
            time: Duration::ZERO,
            visits: 0,
            turn_frames: 0,
            pause: None,
            head: Vec::new(),
            skip_bytes: PREFACE_BYTES,
            tickets,
            last_call: 0,
            open_calls: Quota::new(CALLS_MAX),
            slots: Vec::new(),
            block_bytes: 0,
            longest_bytes: 0,
            table: Table::Allowed,
            buffers: VecDeque::new(),
        };
        admission.pay();
        (admission, issued)
    }

    /// All threads share the paces, so a few short frames wait until they come to as much as a call.
    fn spend_time(&mut self) {
        self.time += TIME_PER_VISIT * std::mem::take(&mut self.visits) as u32;
        if self.time >= TIME_PER_CALL {
            self.pay();
        }
    }

    fn pay(&mut self) {
        self.pause = self.pace.spend(std::mem::take(&mut self.time)).map(|end| Box::pin(sleep_until(end)));
    }

    /// This and those below give `None` if the client cannot pay.
    fn scan(&mut self, mut bytes: &[u8]) -> Option<()> {
        while let Some(&byte) = bytes.get(self.skip_bytes) {
            bytes.advance(std::mem::take(&mut self.skip_bytes));
            if self.head.is_empty()
                && let Some((head, frame_bytes)) = Head::parse(bytes)
            {
                self.skip_bytes = frame_bytes;
                self.charge(&head)?;
                continue;
            }
            bytes.advance(1);
            self.head.push(byte);
            if let Some((head, frame_bytes)) = Head::parse(&self.head) {
                self.skip_bytes = frame_bytes - self.head.len();
                self.head.clear();
                self.charge(&head)?;
            }
        }
        self.skip_bytes -= bytes.len();
        Some(())
    }

    fn charge(&mut self, head: &Head) -> Option<()> {
        self.time += TIME_PER_FRAME;
        self.turn_frames += 1;
        self.charge_length(head.bytes)?;
        match (head.kind, self.table) {
            (SETTINGS, Table::Allowed) if head.flags & ACK != 0 => self.table = Table::Forbidden,
            (HEADERS, Table::Forbidden) if head.empties_table => {
                (self.table, self.buffers) = (Table::Emptied, VecDeque::new());
            }
            _ => {}
        }
        if head.kind == HEADERS && head.call > self.last_call {
            self.last_call = head.call;
            self.charge_call()?;
        }
        match head.kind {
            HEADERS => self.charge_block(0, head.bytes),
            CONTINUATION => self.charge_block(self.block_bytes, head.bytes),
            SETTINGS | GOAWAY => {
                self.visits += self.slots.len();
                (self.visits <= VISITS_MAX).then_some(())
            }
            _ => Some(()),
        }
    }

    fn charge_length(&mut self, bytes: usize) -> Option<()> {
        self.longest_bytes = self.longest_bytes.max(bytes);
        self.growth.raise_to(self.buffer_bytes() - BUFFER_BYTES_MIN).ok()
    }

    fn buffer_bytes(&self) -> usize {
        BUFFER_BYTES_MIN.max(BUFFER_FRAMES_MAX * self.longest_bytes)
    }

    fn charge_call(&mut self) -> Option<()> {
        self.time += TIME_PER_CALL;
        let ticket = vec![self.allowance.call()?, self.open_calls.take(&Holder::Anybody, 1)?];
        if self.slots.len() < CALLS_MAX - self.open_calls.free() {
            self.slots.push(self.allowance.extra(SLOT_BYTES)?);
        }
        self.tickets.send(ticket).ok()
    }

    fn charge_block(&mut self, earlier_bytes: usize, bytes: usize) -> Option<()> {
        let block_bytes = earlier_bytes + bytes;
        self.time += TIME_PER_HEADER_BYTE * bytes as u32;
        self.block_bytes = Some(block_bytes).filter(|&bytes| bytes <= BLOCK_BYTES_MAX)?;
        self.charge_length(block_bytes)?;
        if self.table != Table::Emptied {
            // Each is as large as any before it, so the last ones cover whichever are in the table.
            self.buffers.truncate(TABLE_PATHS_MAX - 1);
            self.buffers.push_front(self.allowance.extra(self.buffer_bytes())?);
        }
        Some(())
    }
}

impl Head {
    /// Once `seen` is enough. Also returns the length of the whole frame.
    fn parse(mut seen: &[u8]) -> Option<(Head, usize)> {
        let seen_bytes = seen.len();
        let (bytes, kind) = (seen.try_get_uint(3).ok()? as usize, seen.try_get_u8().ok()?);
        let (flags, call) = (seen.try_get_u8().ok()?, get_call(&mut seen)?);
        let frame_bytes = seen_bytes - seen.len() + bytes;
        let priority_bytes = if flags & PRIORITY == 0 { 0 } else { 5 };
        let mut empties_table = false;
        if kind == HEADERS && flags & PADDED == 0 && bytes > priority_bytes {
            // HTTP/2 does not decode the headers of a call that waits for itself.
            empties_table = *seen.get(priority_bytes)? == EMPTY_THE_TABLE && get_call(&mut seen) != Some(call);
        }
        Some((Head { bytes, kind, flags, call, empties_table }, frame_bytes))
    }
}

fn get_call(bytes: &mut &[u8]) -> Option<u32> {
    Some(bytes.try_get_u32().ok()? & (u32::MAX >> 1))
}

impl<R: AsyncRead + Unpin> AsyncRead for AdmissionControl<R> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
            self.pause = None;
        }
        if self.turn_frames >= TURN_FRAMES_MAX {
            self.turn_frames = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.client).poll_read(context, buffer))?;
        let paid = self.scan(&buffer.filled()[before..]);
        self.spend_time();
        Poll::Ready(paid.ok_or_else(|| {
            buffer.set_filled(before);
            ErrorKind::QuotaExceeded.into()
        }))
    }
}

impl<W: AsyncWrite + Unpin> AsyncWrite for AdmissionControl<W> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.client).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.client).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.client.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.client).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.client).poll_shutdown(context)
    }
}
