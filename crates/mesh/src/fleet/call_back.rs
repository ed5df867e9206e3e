//! Whether anybody can call this endpoint. One that can only dial still sends, but is never backfilled and hears of no
//! change. So it has its neighbours call back.

use scree_base::Instant;

use super::tuning::{CALL_BACK_GAP, CALL_BACK_TIME_MAX, PROMISES_MIN};

#[derive(Debug, Default)]
pub(super) struct CallBack {
    called_at: Option<Instant>,
    /// Since that call. An earlier version promises none.
    first_promised_at: Option<Instant>,
    promises: u32,
    is_overdue: bool,
    has_datagram: bool,
}

impl CallBack {
    pub fn handle_datagram(&mut self) {
        self.has_datagram = true;
    }

    /// A call counts only if the caller's link would have got here too. Returns whether it kept a promise.
    pub fn handle_call(&mut self, now: Instant, needs_udp: bool) -> bool {
        if needs_udp && !self.has_datagram {
            return false;
        }
        std::mem::replace(self, CallBack { called_at: Some(now), ..CallBack::default() }).promises > 0
    }

    /// Only a promise makes it overdue, so an outage does not.
    pub fn handle_promise(&mut self, now: Instant) {
        self.promises = self.promises.saturating_add(1);
        let waited = now - *self.first_promised_at.get_or_insert(now);
        self.is_overdue = waited > CALL_BACK_TIME_MAX && self.promises >= PROMISES_MIN;
    }

    pub fn is_wanted(&self, now: Instant) -> bool {
        self.called_at.is_none_or(|at| now - at > CALL_BACK_GAP)
    }

    /// Those who have promised may be corrupt, so all are to be asked.
    pub fn is_in_doubt(&self) -> bool {
        self.promises > 1
    }

    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }
}
