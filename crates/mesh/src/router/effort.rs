//! How much of the search the mesh can bear.
//!
//! Floods and trials make relays dial, verify and sign. Where cores are short that makes data late, which calls for more
//! of them. So the search gives way to two signs: a full line at this endpoint, and floods that are answered late.
//! A flood takes the quickest way there is, so relays that only hold packets back cannot make it late beside an honest path.
//!
//! A vast mesh can hardly ever afford a flood, so there any late answer brakes the trials. A gang can bring those about, so
//! the brake ends by the clock, and the trials then have a turn that no answer shortens.
//!
//! Silence is no such sign. It may be an outage, whose end only a flood finds soon.

use super::tuning::*;

#[derive(Debug)]
pub struct Effort {
    /// The share of the full search that each sign leaves.
    by_line: f64,
    by_answers: f64,
    /// The widest flood has gone unanswered, and no answer has been prompt since.
    is_vain: bool,
    /// When the latest flood left that was answered. If that came late, other late answers count too until this time.
    flooded_at: f64,
    suspect_until: f64,
    /// A packet that left earlier says nothing new: there has been a cut since, or a later packet was prompt.
    judged_as_of: f64,
    /// For the first answer to a flood, only the cut counts.
    cut_at: f64,
    /// The quickest answer of late. The links' own times may all have been taken while their nodes were starved.
    quickest: f64,
    /// The mesh is too large to be flooded unless the stream stalls for long.
    pub lacks_floods: bool,
    /// How long ago a late answer last braked the trials there.
    since_brake: f64,
}

/// A packet was delivered.
pub struct Answer {
    pub sent_at: f64,
    pub is_flood: bool,
    /// Its round trip, and the sum of the shortest that its links have shown.
    pub took: f64,
    pub base: f64,
    /// How much of it went on waiting for links to come up.
    pub for_links: f64,
}

impl Default for Effort {
    fn default() -> Effort {
        Effort {
            by_line: 1.0,
            by_answers: 1.0,
            is_vain: false,
            flooded_at: 0.0,
            suspect_until: 0.0,
            judged_as_of: 0.0,
            cut_at: 0.0,
            quickest: f64::INFINITY,
            lacks_floods: false,
            since_brake: f64::INFINITY,
        }
    }
}

impl Effort {
    /// The share of their usual dials that relays are asked for.
    pub fn for_dials(&self) -> f64 {
        self.by_line.min(self.by_answers).min(if self.is_vain { STARVED_EFFORT_MAX } else { 1.0 })
    }

    /// The share of the most new paths that is tried, where the stream's need calls for the share `wanted`.
    pub fn for_trials(&self, wanted: f64) -> f64 {
        let released = ((self.since_brake - BRAKE_HOLD) / BRAKE_RISE).clamp(0.0, 1.0);
        self.for_dials() * wanted.clamp(EFFORT_MIN, 1.0).min(EFFORT_MIN.powf(1.0 - released))
    }

    /// A full line stops floods only while it is full. Neither data nor a flood has been answered for `silence`.
    pub fn for_floods(&self, silence: f64) -> f64 {
        if silence > STARVED_SILENCE_MAX { 1.0 } else { self.by_answers }
    }

    pub fn advance(&mut self, elapsed: f64, is_line_full: bool) {
        let doublings = elapsed / if is_line_full { -ROUND_MAX / 2.0 } else { SHORT_MEMORY };
        self.by_line = (self.by_line * doublings.exp2()).clamp(EFFORT_MIN, 1.0);
        self.by_answers = (self.by_answers * (elapsed / LONG_MEMORY).exp2()).min(1.0);
        self.since_brake += elapsed;
        self.quickest *= (elapsed / LONG_MEMORY).exp2();
    }

    /// A flood has had all links dialled in this stall, and the next has left before any answer came. Trials will hardly
    /// get through where it does not, so they can be spared, whatever the cause.
    pub fn handle_vain_flood(&mut self) {
        self.is_vain = true;
    }

    /// An end was away, which explains the signs.
    pub fn forget_stall(&mut self, now: f64) {
        (self.by_answers, self.flooded_at, self.suspect_until, self.is_vain) = (1.0, now, 0.0, false);
        self.since_brake = f64::INFINITY;
    }

    pub fn handle_answer(&mut self, now: f64, Answer { sent_at, is_flood, took, base, for_links }: Answer) {
        self.quickest = self.quickest.min(took.max(RTT_FLOOR));
        let due = STARVED_RTTS * base.min(self.quickest + STARVED_DETOUR) + STARVED_WAIT;
        let is_late = took > due;
        self.is_vain &= is_late;
        if is_late && self.lacks_floods && self.since_brake > BRAKE_PERIOD {
            self.since_brake = 0.0;
        }
        // The flood that ends an outage has waited for its links, and shows nothing of the nodes.
        if is_flood && is_late && took - for_links <= due {
            return;
        }
        // Relays that stood still answer all at once, old packets and new. So it is chance which comes first, and a flood
        // that left before a cut does not undo it.
        let is_news = is_flood && sent_at > self.flooded_at && (is_late || sent_at >= self.cut_at);
        if is_news {
            (self.flooded_at, self.suspect_until) = (sent_at, if is_late { now + FLOOD_REST_MAX } else { 0.0 });
            self.by_answers = if is_late { self.by_answers } else { (STARVED_CUT * self.by_answers).min(1.0) };
        }
        if !is_late {
            self.judged_as_of = self.judged_as_of.max(sent_at);
        } else if now < self.suspect_until && sent_at > if is_news { self.cut_at } else { self.judged_as_of } {
            self.cut(now);
        }
    }

    fn cut(&mut self, now: f64) {
        self.cut_at = now;
        (self.by_answers, self.judged_as_of) =
            ((self.by_answers / STARVED_CUT).clamp(STARVED_EFFORT_MIN, STARVED_EFFORT_MAX), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A packet leaves each half second, and is answered after so long. Its path needs 10 ms.
    fn effort_after(answers: &[(bool, f64)]) -> f64 {
        let mut effort = Effort::default();
        for (&(is_flood, took), number) in answers.iter().zip(1..) {
            let sent_at = 500.0 * f64::from(number);
            effort.handle_answer(sent_at + took, Answer { sent_at, is_flood, took, base: 10.0, for_links: 0.0 });
        }
        effort.for_floods(0.0)
    }

    #[test]
    fn late_answers_cut_the_search_only_while_floods_are_late_too() {
        let [flood, late_flood, late_data] = [(true, 20.0), (true, 400.0), (false, 400.0)];
        assert_eq!(effort_after(&[flood, late_data, late_data]), 1.0);
        assert_eq!(effort_after(&[late_flood, late_data, flood, late_data]), STARVED_EFFORT_MAX);
        assert_eq!(effort_after(&[late_flood, late_data, late_data]), STARVED_EFFORT_MIN);
        assert_eq!(effort_after(&[late_flood, flood, flood, flood]), 1.0);
    }

    #[test]
    fn where_no_flood_can_be_afforded_late_answers_brake_the_trials_but_leave_them_a_third() {
        for gap_ms in [1, 700, 3100] {
            let mut effort = Effort { lacks_floods: true, ..Effort::default() };
            let step = |ms: u32| {
                let answer = Answer { sent_at: ms.into(), is_flood: false, took: 400.0, base: 10.0, for_links: 0.0 };
                ms.is_multiple_of(gap_ms).then(|| effort.handle_answer(answer.sent_at + answer.took, answer));
                effort.advance(1.0, false);
                effort.for_trials(1.0)
            };
            let shares = Vec::from_iter((0..30_000).map(step));
            assert_eq!(shares[1000], EFFORT_MIN);
            assert!(shares.windows(3001).all(|period| period.iter().sum::<f64>() > 1000.0), "every {gap_ms} ms");
        }
    }

    #[test]
    fn an_outage_spares_only_trials_and_leaves_no_cut() {
        let mut effort = Effort::default();
        effort.handle_vain_flood();
        assert_eq!((effort.for_floods(0.0), effort.for_dials()), (1.0, STARVED_EFFORT_MAX));
        let flood = Answer { sent_at: 3000.0, is_flood: true, took: 700.0, base: 10.0, for_links: 680.0 };
        let data = Answer { sent_at: 3700.0, is_flood: false, took: 20.0, base: 10.0, for_links: 0.0 };
        [flood, data].into_iter().for_each(|answer| effort.handle_answer(answer.sent_at + answer.took, answer));
        assert_eq!((effort.for_floods(0.0), effort.for_dials()), (1.0, 1.0));
    }

    #[test]
    fn a_flood_that_leaves_just_as_the_relays_wake_does_not_hide_a_late_one() {
        let answer = |sent_at, is_flood, now| {
            (now, Answer { sent_at, is_flood, took: now - sent_at, base: 10.0, for_links: 0.0 })
        };
        let mut effort = Effort::default();
        for (now, answer) in [answer(495.0, false, 501.0), answer(100.0, true, 502.0), answer(499.0, true, 505.0)] {
            effort.handle_answer(now, answer);
        }
        assert_eq!(effort.for_floods(0.0), STARVED_EFFORT_MAX);
    }

    #[test]
    fn all_that_one_pause_has_held_up_counts_once() {
        assert_eq!(effort_after(&[(true, 5000.0), (true, 4500.0), (false, 4000.0)]), STARVED_EFFORT_MAX);
    }
}
