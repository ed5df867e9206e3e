//! Notices that the mesh has become far slower. Late answers teach little, so the means would take minutes to follow.
//!
//! Floods leave in such a stall, and one is answered as quickly as any honest path allows. So corrupt relays can bring a
//! shift about only in an outage, and the first quick answer undoes it.

use super::tuning::*;

#[derive(Debug, Default)]
pub struct Shift {
    /// Since when every answer has been slow. Those that a pause has held up all come at once.
    slow_since: Option<f64>,
    /// What an answer took at the last shift, until that is undone.
    took: Option<f64>,
}

impl Shift {
    /// Returns whether the delays are to be measured afresh.
    pub fn handle_answer(&mut self, now: f64, took: f64, rtt: f64) -> bool {
        let is_slow = took > SHIFT_MIN.max(SHIFT_RTTS * rtt);
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
        if self.slow_since.take_if(|since| now - *since > SHIFT_TIME).is_some() {
            self.took = Some(took);
            return true;
        }
        self.took.take_if(|slow| SHIFT_RTTS * took < *slow).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_slowness_is_a_shift_until_a_quick_answer_and_a_pause_is_none() {
        let mut shift = Shift::default();
        let mut shifts = |answers: &[(f64, f64)]| {
            answers.iter().map(|&(now, took)| shift.handle_answer(now, took, 30.0)).collect::<Vec<_>>()
        };
        assert_eq!(shifts(&[(20e3, 20e3), (20.1e3, 9e3), (20.2e3, 30.0)]), [false; 3]);
        assert_eq!(shifts(&[(40e3, 4e3), (42e3, 4e3), (43e3, 30.0), (44e3, 30.0)]), [false, true, true, false]);
    }
}
