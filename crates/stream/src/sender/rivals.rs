//! A receiver that still runs after a standby has displaced it.
//!
//! The sender stays with the standby for as long as that answers, and then tells the other that it is fenced. If the
//! standby is silent, the other is tried like any receiver on an old disk.

use scree_base::Instant;

use crate::limits::TAKEOVER_PATIENCE;
use crate::wire::{Holdings, ReceiverStatus, Session};

#[derive(Default)]
pub struct Rivals {
    /// How often the session's receiver has been asked for a sign of life.
    pub asked: u32,
    /// The challenge of the receiver that is to be fenced. It is void once that receiver has had another session.
    pub displaced: Option<Session>,
    watch: Watch,
    trial: Trial,
    /// The last status heard, if it is being held back. The port would not give it again.
    held: Option<ReceiverStatus>,
}

#[derive(Default)]
enum Watch {
    #[default]
    Calm,
    Asking {
        rival: Session,
        until: Instant,
    },
    Unanswered,
}

/// What the session's receiver and the sender have between them.
#[derive(Clone, Copy, PartialEq)]
pub enum Copies {
    Two,
    /// One of them is being refilled.
    One,
    /// Each has been asked for all that the other lacks. Both lack some positions, which a rival may have.
    Lost,
}

impl Copies {
    pub fn of(holdings: [Holdings; 2], is_far_anchored: bool) -> Copies {
        if holdings.iter().any(|end| end.has_holes) {
            Copies::One
        } else if holdings.iter().any(|end| end.loss.is_some()) {
            Copies::Lost
        } else if is_far_anchored {
            Copies::Two
        } else {
            Copies::One
        }
    }
}

/// A loss is a reason to change receivers only once, since both may have it.
#[derive(Default, PartialEq)]
enum Trial {
    #[default]
    Unneeded,
    Due,
    /// The other has the session, and may yet turn out to have what is lost. If it falls silent, that proves nothing.
    UnderWay,
    Done,
}

impl Rivals {
    /// Gives the status back unless it is to be held. `is_rival` is also true of a replay from an earlier session.
    pub fn screen(&mut self, now: Instant, status: ReceiverStatus, is_rival: bool) -> Option<ReceiverStatus> {
        self.held = None;
        match &mut self.watch {
            _ if !is_rival => return Some(status),
            Watch::Unanswered => return Some(status),
            Watch::Asking { rival, .. } => *rival = status.challenge,
            Watch::Calm => {
                self.asked = self.asked.wrapping_add(1);
                self.watch = Watch::Asking { rival: status.challenge, until: now + TAKEOVER_PATIENCE };
            }
        }
        self.held = Some(status);
        None
    }

    /// The rival is fenced only once the stream has two copies without it.
    pub fn handle_answer(&mut self, answered: u32, copies: Copies) {
        let is_whole = copies == Copies::Two;
        if is_whole {
            self.trial = Trial::Unneeded;
        } else if copies == Copies::Lost && self.trial == Trial::UnderWay {
            self.trial = Trial::Done;
        }
        match self.watch {
            _ if answered != self.asked => {}
            Watch::Asking { .. } | Watch::Unanswered if copies == Copies::Lost && self.trial != Trial::Done => {
                self.trial = Trial::Due;
            }
            Watch::Asking { rival, .. } => {
                self.displaced = if is_whole { Some(rival) } else { self.displaced };
                self.watch = Watch::Calm;
            }
            Watch::Unanswered | Watch::Calm => self.watch = Watch::Calm,
        }
    }

    /// The new session's receiver gets its own time to answer.
    pub fn handle_new_session(&mut self) {
        let has_changed_over = matches!(self.watch, Watch::Unanswered);
        if has_changed_over {
            self.watch = Watch::Calm;
        }
        match (&self.trial, has_changed_over) {
            (Trial::Due, true) => self.trial = Trial::UnderWay,
            (Trial::Due, false) | (Trial::UnderWay, true) => self.trial = Trial::Unneeded,
            _ => {}
        }
    }

    /// The status that was held, once the session's receiver has been silent for too long.
    pub fn handle_timeout(&mut self, now: Instant) -> Option<ReceiverStatus> {
        self.poll_timeout().filter(|&until| until <= now)?;
        (self.watch, self.displaced) = (Watch::Unanswered, None);
        self.held.take()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        if let Watch::Asking { until, .. } = self.watch { Some(until) } else { None }
    }
}
