//! The dates under which a stream may have forgotten names (`journal/forgetting-names.md`).
//!
//! One last date would not do: after a spell with a clock that was ahead, it would bar all names until then.

use borsh::{BorshDeserialize, BorshSerialize};

/// Beyond this many, those that lie closest are joined.
const RUNS_MAX: usize = 64;

/// The first and last second of each run, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForgottenDates(Vec<(u32, u32)>);

impl ForgottenDates {
    /// As formats 2 to 4 have it.
    pub fn through(last: Option<u32>) -> ForgottenDates {
        ForgottenDates(Vec::from_iter(last.map(|last| (0, last))))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The last date of the run that has this one.
    pub fn end_of_run(&self, date: u32) -> Option<u32> {
        self.0.iter().find(|&&(first, last)| (first..=last).contains(&date)).map(|&(_, last)| last)
    }

    pub fn extend(&mut self, dates: impl IntoIterator<Item = u32>) {
        self.0.extend(dates.into_iter().map(|date| (date, date)));
        self.0.sort_unstable();
        self.join_within(1);
        let mut gaps = Vec::from_iter(self.0.windows(2).map(|pair| pair[1].0 - pair[0].1));
        if let Some(widest_joined) = gaps.len().checked_sub(RUNS_MAX) {
            self.join_within(*gaps.select_nth_unstable(widest_joined).1);
        }
    }

    fn join_within(&mut self, gap: u32) {
        self.0.dedup_by(|next, run| {
            let is_near = next.0.saturating_sub(run.1) <= gap;
            run.1 = if is_near { run.1.max(next.1) } else { run.1 };
            is_near
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_date_is_dropped_and_the_widest_gaps_stay_open() {
        let (mut forgotten, dates) = (ForgottenDates::default(), (0..1000).map(|it| it * it).chain([9_000_000]));
        dates.clone().for_each(|date| forgotten.extend([date]));
        assert!(forgotten.0.len() <= RUNS_MAX && dates.clone().all(|date| forgotten.end_of_run(date).is_some()));
        assert_eq!(forgotten.end_of_run(5_000_000), None);
    }
}
