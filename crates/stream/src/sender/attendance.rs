//! For how long the receiver has been seen to serve this stream. Only that time counts towards the sender's ages.
//!
//! The sender asks by the echo. It earns the time up to an answer, if one running receiver has said throughout that
//! readers are served, and spends it afterwards. The receiver's site may be heard in the mesh while this stream is closed
//! there, so nothing else is evidence.

use std::time::Duration;

use scree_base::Instant;

use crate::limits::{AGE_STEP_MAX, ATTENDANCE_GAP_MIN, ATTENDANCE_ROUND_TRIP};

#[derive(Default)]
pub struct Attendance {
    /// The echo's count, and when that was asked.
    question: Option<(u64, Instant)>,
    /// When the session with this receiver opened, and when that last answered.
    opened_at: Option<Instant>,
    answered_at: Option<Instant>,
    /// Since then every status has said that readers are served, and nothing has been earned.
    served_since: Option<Instant>,
    earned_until: Instant,
}

impl Attendance {
    /// Another receiver, or another run of the same, vouches for nothing that came before it.
    pub fn begin_leg(&mut self) {
        *self = Attendance { earned_until: self.earned_until, ..Attendance::default() };
    }

    /// `asked` is the sender's count in the echo. The first gaps are shorter, so that brief sessions count too.
    pub fn ask_if_due(&mut self, now: Instant, gap_max: Duration, asked: &mut u64) {
        let opened_at = *self.opened_at.get_or_insert(now);
        let last = self.answered_at.unwrap_or(opened_at);
        let gap = (last - opened_at).clamp(ATTENDANCE_GAP_MIN.max(gap_max / 4), gap_max);
        if now >= last + gap {
            self.ask(now, asked);
        }
    }

    pub fn ask(&mut self, now: Instant, asked: &mut u64) {
        if self.question.is_none() {
            *asked += 1;
            self.question = Some((*asked, now));
        }
    }

    /// For each status of the session. After an answer that has taken long, nobody knows when the receiver had left.
    pub fn handle_status(&mut self, now: Instant, gap_max: Duration, answered: u64, is_serving: bool) {
        if let Some((_, asked_at)) = self.question.take_if(|(count, _)| answered >= *count) {
            self.answered_at = Some(now);
            if let Some(since) = self.served_since.take().filter(|_| is_serving && now - asked_at <= AGE_STEP_MAX) {
                let most = now + gap_max + ATTENDANCE_ROUND_TRIP;
                self.earned_until = most.min(self.earned_until.max(now) + (now - since));
            }
        }
        self.served_since = is_serving.then(|| self.served_since.unwrap_or(now));
    }

    pub fn unanswered_since(&self) -> Option<Instant> {
        self.question.map(|(_, asked_at)| asked_at)
    }

    pub fn has_time_to_spend(&self, now: Instant) -> bool {
        now < self.earned_until
    }
}
