//! For how long the receiver has been seen to serve this stream. Only that time counts towards the sender's ages.
//!
//! The sender asks by the echo. It earns the time between two answers of one running receiver, both of which say that
//! readers are served, and spends it afterwards. The receiver's site may be heard in the mesh while this stream is closed
//! there, so nothing else is evidence.

use std::time::Duration;

use scree_base::Instant;

use crate::limits::{AGE_STEP_MAX, ATTENDANCE_GAP_MIN, ATTENDANCE_ROUND_TRIP};

#[derive(Default)]
pub struct Attendance {
    /// The echo's count, and when that was asked.
    question: Option<(u32, Instant)>,
    /// The last answer of this receiver, and the first. The gaps grow with the time between them.
    answered_at: Option<Instant>,
    first_answered_at: Option<Instant>,
    /// The receiver has served its readers ever since that last answer, for all that it has said.
    has_served: bool,
    /// By its last status.
    is_serving: bool,
    earned_until: Instant,
}

impl Attendance {
    /// Another receiver, or another run of the same, vouches for nothing that came before it.
    pub fn begin_leg(&mut self) {
        *self = Attendance { earned_until: self.earned_until, ..Attendance::default() };
    }

    /// `asked` is the sender's count in the echo.
    pub fn ask_if_due(&mut self, now: Instant, gap_max: Duration, asked: &mut u32) {
        let gap = |(first, last): (Instant, Instant)| last + (last - first).clamp(ATTENDANCE_GAP_MIN, gap_max);
        let is_due = self.first_answered_at.zip(self.answered_at).is_none_or(|answers| now >= gap(answers));
        if self.question.is_none() && (is_due || self.is_serving && !self.has_served) {
            *asked = asked.wrapping_add(1);
            self.question = Some((*asked, now));
        }
    }

    /// For each status of the session. After an answer that has taken long, nobody knows when the receiver had left.
    pub fn handle_status(&mut self, now: Instant, gap_max: Duration, answered: u32, is_serving: bool) {
        (self.is_serving, self.has_served) = (is_serving, self.has_served && is_serving);
        let Some((_, asked_at)) = self.question.take_if(|(count, _)| answered >= *count) else { return };
        if let Some(since) = self.answered_at.filter(|_| self.has_served && now - asked_at <= AGE_STEP_MAX) {
            self.earned_until = (self.earned_until.max(now) + (now - since)).min(now + gap_max + ATTENDANCE_ROUND_TRIP);
        }
        (self.answered_at, self.has_served) = (Some(now), is_serving);
        self.first_answered_at.get_or_insert(now);
    }

    pub fn has_time_to_spend(&self, now: Instant) -> bool {
        now < self.earned_until
    }
}
