//! What has come for one program, and is not yet written to it.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::sync::OwnedSemaphorePermit;

use crate::clock::Time;
use crate::limits::{CREDIT_BYTES_MIN, PIECE_COST, stall_min};
use crate::socket::Socket;

/// One without bytes is the end.
pub struct Piece {
    pub bytes: Vec<u8>,
    pub is_first_urgent: bool,
    pub since: Time,
    pub _memory: OwnedSemaphorePermit,
}

#[derive(Default)]
pub struct Outflow {
    /// Each with what had been forgiven when it came.
    pieces: VecDeque<(Piece, Duration)>,
    /// Of the first.
    written_bytes: usize,
    credit: usize,
    /// When the program was last seen to push back, if it still did at the last try.
    pushed_back_at: Option<Time>,
    /// For how long it has done so in all. That does not age the pieces, since they would wait with plain TCP too.
    forgiven: Duration,
    has_end: bool,
}

pub enum Flush {
    Passed,
    ProgramGone,
}

impl Outflow {
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn has_end(&self) -> bool {
        self.has_end
    }

    pub fn is_pushed_back(&self) -> bool {
        self.pushed_back_at.is_some()
    }

    pub fn push(&mut self, piece: Piece) -> Result<()> {
        ensure!(!self.has_end, "bytes have come after its end");
        self.has_end = piece.bytes.is_empty();
        self.pieces.push_back((piece, self.forgiven));
        Ok(())
    }

    /// Writes what the program takes, and fails at a piece that is too old.
    pub fn flush(&mut self, socket: &mut Socket, max_delay: Duration) -> Result<Flush> {
        let now = Time::now();
        // After a longer gap it is this process that was held up.
        let waited = self.pushed_back_at.take().map(|time| now - time).filter(|gap| *gap <= stall_min(max_delay));
        self.forgiven += waited.unwrap_or_default();
        while let Some((piece, forgiven_before)) = self.pieces.front() {
            check_age(piece.since.elapsed().saturating_sub(self.forgiven - *forgiven_before), max_delay)?;
            if piece.bytes.is_empty() {
                socket.write_end();
            }
            while self.written_bytes < piece.bytes.len() {
                let is_urgent = piece.is_first_urgent && self.written_bytes == 0;
                let end = if is_urgent { 1 } else { piece.bytes.len() };
                match socket.write(&piece.bytes[self.written_bytes..end], is_urgent) {
                    Ok(0) => {
                        self.pushed_back_at = Some(now);
                        return Ok(Flush::Passed);
                    }
                    Ok(count) => self.written_bytes += count,
                    Err(_) => return Ok(Flush::ProgramGone),
                }
            }
            self.credit += std::mem::take(&mut self.written_bytes) + PIECE_COST;
            self.pieces.pop_front();
        }
        Ok(Flush::Passed)
    }

    /// Only if it is worth a frame.
    pub fn take_credit(&mut self) -> Option<u32> {
        (self.credit >= CREDIT_BYTES_MIN).then(|| std::mem::take(&mut self.credit) as u32)
    }
}

pub fn check_age(age: Duration, max_delay: Duration) -> Result<()> {
    ensure!(age <= max_delay, "it was held up for {:.1} s, and the limit is {max_delay:?}", age.as_secs_f32());
    Ok(())
}
