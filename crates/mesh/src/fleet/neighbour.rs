//! When one neighbour is called, and how much it may be sent.

use scree_base::{Instant, PublicKeys, Signed};

use super::Summary;
use super::hold::{Held, Holding};
use super::tuning::{ABSENT_DOUBLINGS_MAX, ANSWER_TIME, CALL_GAP, DOUBLINGS_MAX, FREE_COPIES};

#[derive(Debug, Default)]
pub(super) struct Neighbour {
    /// How many more calls it gets, unless one finds that it lacks nothing.
    pub tries: u8,
    pub held: Option<Held>,
    /// Calls since one last found that, or saw it take something.
    pub vain_calls: u32,
    /// When its last call ended.
    pub called_at: Option<Instant>,
    /// When the first call since its last answer began.
    pub awaited_since: Option<Instant>,
    /// By its last answer.
    pub has: Option<Summary>,
    /// The serial of a charter that it has had by hand, by that answer too.
    pub offered: u64,
    /// An endpoint whose last call had no answer, and which this node may have to tell of a change.
    pub is_absent: bool,
    pub charter_debt: Debt,
    pub log_debt: Debt,
    pub roll_debt: Debt,
    keys: Option<PublicKeys>,
    volume: u64,
}

impl Neighbour {
    /// A relay that has been cleaned does not pay for whoever had it before.
    pub fn set_keys(&mut self, keys: Option<PublicKeys>) {
        if std::mem::replace(&mut self.keys, keys) != keys {
            self.log_debt = Debt::default();
        }
    }

    /// Each volume of the log brings its own free copies. Only the root can begin one.
    pub fn set_volume(&mut self, volume: u64) {
        if std::mem::replace(&mut self.volume, volume) != volume {
            self.log_debt = Debt::default();
        }
    }

    /// Gives it at least one more call.
    pub fn call(&mut self) {
        self.tries = self.tries.max(1);
    }

    pub fn take_turn(&mut self) {
        match &mut self.held {
            Some(held) => *held = Held::PastTurn,
            None => self.call(),
        }
    }

    pub fn has_signed(&self, holding: Signed<Holding>) -> bool {
        self.keys.is_some_and(|keys| holding.verify(&keys.signing).is_ok())
    }

    pub fn was_called(&self) -> bool {
        self.has.is_some() || self.awaited_since.is_some()
    }

    pub fn is_up(&self, now: Instant) -> bool {
        self.has.is_some() && self.awaited_since.is_none_or(|since| now - since < ANSWER_TIME)
    }

    pub fn due_at(&self) -> Option<Instant> {
        let doublings_max = if self.is_absent { ABSENT_DOUBLINGS_MAX } else { DOUBLINGS_MAX };
        let gap = CALL_GAP * (1 << self.vain_calls.min(doublings_max));
        (self.tries > 0).then(|| self.called_at.map_or(Instant::START, |at| at + gap))
    }
}

/// The bytes that a neighbour has been sent, less what time has forgiven. It may claim for ever to have nothing.
#[derive(Debug, Default)]
pub(super) struct Debt {
    bytes: f64,
    at: Instant,
}

impl Debt {
    pub fn forgive(&mut self, now: Instant, bytes_per_s: f64) {
        (self.bytes, self.at) = ((self.bytes - (now - self.at).as_secs_f64() * bytes_per_s).max(0.0), now);
    }

    /// Whether so much more may be sent of something that has `whole_bytes`.
    pub fn allow(&mut self, bytes: usize, whole_bytes: usize) -> bool {
        let is_allowed = self.bytes + bytes as f64 <= (FREE_COPIES * whole_bytes) as f64;
        self.bytes += if is_allowed { bytes as f64 } else { 0.0 };
        is_allowed
    }
}
