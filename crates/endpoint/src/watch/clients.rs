//! What the status says of readers that lag, and of producers that are shut out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use itertools::Itertools;
use scree_stream::{Report, State, Store};

use super::findings::{Finding, critical, warning};
use super::{SAMPLE_GAP, Watch};
use crate::driver::Role;
use crate::lag::ReaderLag;

impl<R: Role> Watch<R> {
    pub async fn follow_readers(self: Arc<Self>, store: Store) {
        loop {
            let (report, confirmations) = (self.driver.report(), self.driver.inspect(|role, _| role.confirmations()));
            let wanted: Vec<_> = {
                let arrivals = &mut self.samples().arrivals;
                let may_leap = matches!(report.state, State::CatchingUp | State::Following);
                arrivals.note(Instant::now(), report.saved_through, may_leap);
                let positions = confirmations.iter().map(|(_, confirmed)| confirmed + 1);
                let old = positions.filter(|&position| arrivals.needs_log_for(position));
                old.map(|position| (position, arrivals.accepted_unix_us.get(&position).copied())).collect()
            };
            let store = store.clone();
            let time = move |(position, known): (u64, Option<u64>)| {
                Some((position, known.or_else(|| store.accepted_unix_us(position))?))
            };
            let times = tokio::task::spawn_blocking(|| BTreeMap::from_iter(wanted.into_iter().filter_map(time))).await;
            self.samples().arrivals.accepted_unix_us = times.unwrap_or_default();
            tokio::time::sleep(SAMPLE_GAP).await;
        }
    }

    pub(super) fn reader_lags(&self, report: &Report) -> Vec<ReaderLag> {
        let (confirmations, samples) = (self.driver.inspect(|role, _| role.confirmations()), self.samples());
        confirmations.into_iter().map(|it| samples.arrivals.lag(Instant::now(), report.saved_through, it)).collect()
    }
}

pub fn lagging(readers: &[ReaderLag], lag_s_max: u64) -> Option<Finding> {
    let describe = |ReaderLag { name, lag_messages, lag_s, .. }: &ReaderLag| {
        let who = name.as_ref().map_or("One of the receiver's readers".to_owned(), |name| format!("The reader {name}"));
        format!("{who} has yet to confirm {lag_messages} messages, of which the first has waited {lag_s:.0} s.")
    };
    let words = readers.iter().filter(|reader| reader.lag_s > lag_s_max as f64).map(describe).join(" ");
    (!words.is_empty()).then(|| warning("reader_lags", words))
}

pub fn closed_intake() -> Finding {
    critical(
        "intake_closed",
        "An operator has closed this sender to new messages. `scree drain --undo` opens it.".into(),
    )
}
