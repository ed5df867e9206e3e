//! Numbers the messages that a program gives to its producer, and pushes back while too many are unsaved.

use std::pin::pin;
use std::sync::{Mutex, MutexGuard};

use tokio::sync::{Notify, oneshot};
use tonic::Code;

use crate::ticket::Saved;
use crate::{Draft, ProducerError};

/// No producer gets this far. A damaged bookmark can, and the numbers after it could overflow.
const SEQ_MAX: u64 = u64::MAX / 2;

/// A message, and where its ticket's answer goes.
pub(crate) type Queued = (Draft, Option<oneshot::Sender<Saved>>);

pub(crate) struct Intake {
    messages_max: usize,
    bytes_max: usize,
    state: Mutex<State>,
    input: Notify,
    room: Notify,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    pub messages: usize,
    pub bytes: usize,
    /// Those that have had no answer.
    pub tickets: usize,
}

#[derive(Default)]
struct State {
    queue: Vec<Queued>,
    last_seq: u64,
    /// What is in the queue, and what has been taken from it and is still held.
    queued: Load,
    held: Load,
    /// The sender had the messages up to here before they were given.
    repeats_through: u64,
    is_ended: bool,
    failure: Option<ProducerError>,
}

impl Intake {
    pub fn new(last_seq: u64, messages_max: usize, bytes_max: usize) -> Intake {
        let state = Mutex::new(State { last_seq, ..State::default() });
        Intake { messages_max, bytes_max, state, input: Notify::new(), room: Notify::new() }
    }

    /// Returns the message's number, or else the message if there is no room.
    pub fn push(&self, queued: Queued) -> Result<Result<u64, Queued>, ProducerError> {
        let mut state = self.state();
        if state.failure.is_some() {
            return Err(ProducerError::Stopped);
        }
        if state.last_seq >= SEQ_MAX {
            let words = format!("no producer has sent {} messages, so the bookmark is wrong", state.last_seq);
            return Err(ProducerError::Refused(Code::InvalidArgument, words));
        }
        if !self.has_room(&state) {
            return Ok(Err(queued));
        }
        state.queued.messages += 1;
        state.queued.bytes += queued.0.bytes();
        state.queued.tickets += usize::from(queued.1.is_some());
        state.queue.push(queued);
        state.last_seq += 1;
        let (seq, is_first) = (state.last_seq, state.queue.len() == 1);
        drop(state);
        if is_first {
            self.input.notify_one();
        }
        Ok(Ok(seq))
    }

    /// Waits until `push` would not hand a message back.
    pub async fn room(&self) {
        loop {
            let change = pin!(self.room.notified());
            if self.is_ready() {
                return;
            }
            change.await;
        }
    }

    /// `None` once the input has ended. Nothing is lost if the future is dropped.
    pub async fn take(&self) -> Option<Vec<Queued>> {
        loop {
            {
                let mut state = self.state();
                if !state.queue.is_empty() {
                    state.held = std::mem::take(&mut state.queued).plus(state.held);
                    return Some(std::mem::take(&mut state.queue));
                }
                if state.is_ended {
                    return None;
                }
            }
            self.input.notified().await;
        }
    }

    pub fn note_held(&self, held: Load, repeats_through: u64) {
        let mut state = self.state();
        let had_room = self.has_room(&state);
        (state.held, state.repeats_through) = (held, repeats_through);
        if !had_room && self.has_room(&state) {
            drop(state);
            self.room.notify_waiters();
        }
    }

    /// No more will be given.
    pub fn end(&self) {
        self.state().is_ended = true;
        self.input.notify_one();
    }

    /// No more will be taken. The first cause stands.
    pub fn fail(&self, failure: ProducerError) {
        let mut state = self.state();
        state.failure.get_or_insert(failure);
        state.queue.clear();
        drop(state);
        self.room.notify_waiters();
    }

    pub fn failure(&self) -> Option<ProducerError> {
        self.state().failure.clone()
    }

    pub fn last_seq(&self) -> u64 {
        self.state().last_seq
    }

    fn is_ready(&self) -> bool {
        let state = self.state();
        state.failure.is_some() || self.has_room(&state)
    }

    fn has_room(&self, state: &State) -> bool {
        let Load { messages, bytes, tickets } = state.queued.plus(state.held);
        // Positions that take a search of the sender's log come late, and then the tickets push back. But once the log
        // is pruned, no repeat's ticket is answered before the last repeat has been compared.
        let has_room_for_ticket = tickets / 2 < self.messages_max || state.last_seq < state.repeats_through;
        messages < self.messages_max && bytes < self.bytes_max && has_room_for_ticket
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

impl Load {
    fn plus(self, other: Load) -> Load {
        Load {
            messages: self.messages + other.messages,
            bytes: self.bytes + other.bytes,
            tickets: self.tickets + other.tickets,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::Ticket;

    fn push(intake: &Intake) -> Option<u64> {
        intake.push((Draft::new("open"), Some(Ticket::new().1))).unwrap().ok()
    }

    #[test]
    fn the_limit_covers_what_is_queued_and_what_is_held() {
        let intake = Intake::new(7, 2, usize::MAX);
        assert_eq!(push(&intake), Some(8));
        assert_eq!(intake.take().now_or_never().flatten().map(|taken| taken.len()), Some(1));
        assert_eq!([push(&intake), push(&intake)], [Some(9), None]);
        let mut room = intake.room().boxed();
        assert_eq!((&mut room).now_or_never(), None);
        intake.note_held(Load::default(), 0);
        assert_eq!(room.now_or_never(), Some(()));
        assert_eq!([push(&intake), push(&intake)], [Some(10), None]);
    }

    #[test]
    fn unanswered_tickets_push_back_only_after_the_last_repeat() {
        let intake = Intake::new(0, 5, usize::MAX);
        intake.note_held(Load { tickets: 10, ..Load::default() }, 2);
        assert_eq!([push(&intake), push(&intake), push(&intake)], [Some(1), Some(2), None]);
    }
}
