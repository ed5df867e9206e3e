//! One connection at one of the two tunnels.
//!
//! Each direction ends by itself. A socket's error ends only the writing: what the program wrote before is still read
//! and delivered, and how it ended follows that. An error that a method returns means a reset, and is the only way in
//! which anything is discarded.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::ages::Ages;
use crate::budget::Share;
use crate::clock::Time;
use crate::frame::{ConnectionId, Part};
use crate::limits::{CREDIT_BYTES_MIN, SILENCE_MARGIN, WINDOW_BYTES_MIN};
use crate::link::Link;
use crate::outflow::{Flush, Outflow, Piece};
use crate::socket::{Input, Socket, VANISHED_AFTER};
use crate::window::Window;

pub struct Connection {
    id: ConnectionId,
    stage: Stage,
    /// A time before the program called.
    since: Time,
    far: Far,
    has_input_ended: bool,
    ages: Ages,
    window: Window,
    /// Why bytes have been left in the socket since the last look.
    hold: Option<Hold>,
    /// The same before that look.
    last_hold: Option<Hold>,
    /// `None` once the program takes no more.
    outflow: Option<Outflow>,
    unanswered_since: Option<Time>,
    /// How much the program had taken at that time, by when it had written to one that was gone.
    unwanted_since: Option<(Time, u64)>,
}

enum Stage {
    Dialling,
    Open(Socket),
    /// The far tunnel may still be delivering, so the connection keeps its place and its part of the pool.
    Closed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Far {
    Dialling,
    Open,
    Gone,
    Closed { was_gone: bool },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Hold {
    Line,
    Reader,
}

impl Connection {
    pub fn accepted(id: ConnectionId, socket: Socket, since: Time, window: Window) -> Connection {
        let mut connection = Connection { far: Far::Dialling, ..Connection::dialling(id, since, window) };
        connection.ages.note_flowing(Time::now(), socket.waiting_bytes());
        Connection { stage: Stage::Open(socket), ..connection }
    }

    pub fn dialling(id: ConnectionId, since: Time, window: Window) -> Connection {
        Connection {
            id,
            stage: Stage::Dialling,
            since,
            far: Far::Open,
            has_input_ended: false,
            ages: Ages::new(since),
            window,
            hold: None,
            last_hold: None,
            outflow: Some(Outflow::default()),
            unanswered_since: None,
            unwanted_since: None,
        }
    }

    pub fn is_finished(&self) -> bool {
        matches!((&self.stage, self.far), (Stage::Closed, Far::Closed { .. }))
    }

    pub fn is_ending(&self) -> bool {
        self.has_input_ended || matches!(self.stage, Stage::Closed)
    }

    pub fn is_pushed_back(&self) -> bool {
        self.outflow.as_ref().is_some_and(Outflow::is_pushed_back)
    }

    pub fn handle_answer(&mut self, socket: Socket, link: &mut Link) {
        self.stage = Stage::Open(socket);
        link.tell(self.id, Part::Credit(0));
    }

    pub fn handle_piece(&mut self, piece: Piece) -> Result<()> {
        self.outflow.as_mut().map_or(Ok(()), |outflow| outflow.push(piece))
    }

    pub fn handle_credit(&mut self, credit: u32) {
        if self.far == Far::Dialling {
            self.far = Far::Open;
        }
        self.window.note_credit(Time::now(), credit as usize);
    }

    pub fn handle_gone(&mut self) {
        self.far = Far::Gone;
    }

    pub fn handle_closed(&mut self) {
        self.far = Far::Closed { was_gone: self.far == Far::Gone };
    }

    /// Writes what the program takes.
    pub fn write(&mut self, link: &mut Link) -> Result<()> {
        if let (Stage::Open(socket), Some(outflow)) = (&mut self.stage, &mut self.outflow)
            && let Flush::ProgramGone = outflow.flush(socket, link.max_delay())?
        {
            self.outflow = None;
            link.tell(self.id, Part::Gone);
        }
        Ok(())
    }

    pub fn give_credit(&mut self, link: &mut Link) {
        if let Some(credit) = self.outflow.as_mut().and_then(Outflow::take_credit) {
            link.tell(self.id, Part::Credit(credit));
        }
    }

    /// How many bytes wait in the socket, if the far program has room for some. An end is sent at once.
    pub fn offer(&mut self, link: &mut Link) -> Option<usize> {
        let Stage::Open(socket) = &self.stage else { return None };
        if self.has_input_ended || !matches!(self.far, Far::Dialling | Far::Open) {
            return None;
        }
        match socket.input() {
            Input::Bytes(count) if self.window.room(Time::now()) >= count.min(CREDIT_BYTES_MIN) => return Some(count),
            Input::Bytes(_) => self.hold = Some(Hold::Reader),
            Input::Nothing => {}
            Input::End => {
                self.has_input_ended = true;
                link.send_part(Share::Commands, self.id, self.ages.take(Time::now(), 0), Part::End);
            }
            Input::Cut => self.close(link),
        }
        None
    }

    /// Its bytes must wait for their turn.
    pub fn note_queued(&mut self) {
        self.hold = self.hold.max(Some(Hold::Line));
    }

    /// After an [offer](Connection::offer).
    pub fn send(&mut self, link: &mut Link, share: Share, bytes_max: usize) -> Result<()> {
        // What has made room has also shown that the way works, so the wait for that is no age.
        self.hold.max(self.last_hold).into_iter().for_each(|hold| self.note_held(link, hold));
        let Stage::Open(socket) = &self.stage else { return Ok(()) };
        // The window may have shrunk since the offer.
        let room @ 1.. = self.window.room(Time::now()) else { return Ok(()) };
        let (bytes, is_first_urgent) = socket.read(bytes_max.min(room)).context("cannot read from the program here")?;
        if !bytes.is_empty() {
            self.window.note_sent(bytes.len());
            let age = self.ages.take(Time::now(), bytes.len());
            link.send_part(share, self.id, age, if is_first_urgent { Part::Urgent(bytes) } else { Part::Bytes(bytes) });
        }
        Ok(())
    }

    /// Closes the socket once neither direction has anything left.
    pub fn settle(&mut self, link: &mut Link) {
        let Stage::Open(socket) = &self.stage else { return };
        let is_far_closed = matches!(self.far, Far::Closed { .. });
        if self.has_input_ended || is_far_closed || self.far == Far::Gone {
            // A close would drop what the kernel has not delivered yet.
            let (delivery, is_written) = (socket.delivery(), self.outflow.as_ref().is_none_or(Outflow::is_empty));
            if delivery.is_over || is_far_closed && is_written && delivery.is_complete {
                self.close(link);
            }
        }
    }

    /// Once in each [`LOOK_GAP`](crate::limits::LOOK_GAP). Ages the waiting bytes, and fails if a wait has been too long.
    pub fn look(&mut self, link: &Link, is_queued: bool) -> Result<()> {
        let (now, max_delay) = (Time::now(), link.max_delay());
        ensure!(now - self.heard_at(link) < max_delay + SILENCE_MARGIN, "the far tunnel is dead or cut off");
        let is_unopened = self.far == Far::Dialling && now - self.since > max_delay;
        ensure!(!is_unopened, "the far tunnel has not opened it within {max_delay:?}");
        let Stage::Open(socket) = &self.stage else { return Ok(()) };

        let (waiting_bytes, delivery) = (socket.waiting_bytes(), socket.delivery());
        self.last_hold = self.hold.take().or(is_queued.then_some(Hold::Line));
        match self.last_hold {
            None => self.ages.note_flowing(now, waiting_bytes),
            Some(hold) => self.note_held(link, hold),
        }

        self.unanswered_since = delivery.is_unanswered.then(|| self.unanswered_since.unwrap_or(now));
        let unanswered_for = self.unanswered_since.map_or(Duration::ZERO, |since| now - since);
        ensure!(unanswered_for <= max_delay.min(VANISHED_AFTER), "the program's machine does not answer");

        // Plain TCP would answer its bytes with a reset. Without one, it might wait for ever to write the rest.
        if matches!(self.far, Far::Gone | Far::Closed { was_gone: true })
            || matches!(self.far, Far::Closed { .. }) && waiting_bytes > 0
        {
            let unchanged = self.unwanted_since.filter(|(_, taken)| *taken == delivery.acknowledged_bytes);
            let (since, _) = *self.unwanted_since.insert(unchanged.unwrap_or((now, delivery.acknowledged_bytes)));
            // A kernel shows that its program reads only in steps of 64 KB or more. A writer that is not held up can wait for one.
            let may_be_reading = !delivery.is_complete && waiting_bytes < WINDOW_BYTES_MIN;
            let wait_max = if may_be_reading { max_delay.max(VANISHED_AFTER) } else { max_delay };
            ensure!(now - since <= wait_max, "the far program has gone, and the one here writes but does not read");
        }
        Ok(())
    }

    fn note_held(&mut self, link: &Link, hold: Hold) {
        let Stage::Open(socket) = &self.stage else { return };
        let worked_at = match hold {
            Hold::Line => link.worked_at(Time::now()),
            Hold::Reader if self.far == Far::Dialling => return,
            Hold::Reader => link.worked_at(Time::now()).min(self.heard_at(link)),
        };
        self.ages.note_held(worked_at, link.stall_min(), socket.waiting_bytes());
    }

    fn heard_at(&self, link: &Link) -> Time {
        link.peer.as_ref().map_or(self.since, |peer| peer.heard_at.max(self.since))
    }

    fn close(&mut self, link: &mut Link) {
        let has_all = self.outflow.take().is_some_and(|outflow| outflow.has_end() && outflow.is_empty());
        if let Stage::Open(socket) = std::mem::replace(&mut self.stage, Stage::Closed)
            && has_all
            && self.far == (Far::Closed { was_gone: false })
        {
            socket.close_cleanly();
        }
        link.send_part(Share::Commands, self.id, Duration::ZERO, Part::Closed);
    }
}
