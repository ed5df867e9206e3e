//! What the status says of readers that lag or are refused, and of producers that are shut out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use scree_log::Spans;
use scree_stream::{Overreach, Report, Setback, State, Store};

use super::findings::{Finding, critical, warning};
use super::{SAMPLE_GAP, Watch};
use crate::driver::Role;
use crate::lag::{Accepted, ReaderLag};
use crate::receiving::readers::{advise, name_place};

/// Such a client ends with an error, and may not come again. This outlasts the gap between two checks of a monitor.
const REFUSAL_MEMORY: Duration = Duration::from_secs(300);
/// Nothing is left to mend, so the status must become good again. The report and the log keep the positions.
const GIVEN_UP_MEMORY: Duration = Duration::from_secs(10);
/// The status is not good while a reader's lag is unknown, so that is looked up again soon.
const UNKNOWN_LAG_GAP: Duration = Duration::from_millis(100);

impl<R: Role> Watch<R> {
    pub async fn follow_readers(self: Arc<Self>, store: Store) {
        loop {
            let (report, confirmations) = (self.driver.report(), self.driver.inspect(|role, _| role.confirmations()));
            self.name_places(&report, &store).await;
            let wanted: Vec<_> = {
                let arrivals = &mut self.samples().arrivals;
                let may_leap = matches!(report.state, State::CatchingUp | State::Following);
                arrivals.note(Instant::now(), report.saved_through, may_leap);
                let next = confirmations.into_iter().map(|(name, confirmed)| (name, confirmed + 1));
                let old =
                    next.filter(|&(_, position)| position <= report.saved_through && arrivals.needs_log_for(position));
                old.map(|(name, position)| (arrivals.accepted.get(&name).copied(), name, position)).collect()
            };
            let (store, count) = (store.clone(), wanted.len());
            let look_up = move |(known, name, position): (Option<Accepted>, _, u64)| {
                // What has been pruned is at least as old as the first that is kept.
                let read = || store.accepted_unix_us(position.max(report.pruned_through + 1));
                let known = known.filter(|known| known.position == position);
                Some((name, known.or_else(|| read().map(|unix_us| Accepted { position, unix_us }))?))
            };
            let times = tokio::task::spawn_blocking(|| BTreeMap::from_iter(wanted.into_iter().filter_map(look_up)));
            let times = times.await.unwrap_or_default();
            let is_settled = times.len() == count && report.state != State::CatchingUp;
            self.samples().arrivals.accepted = times;
            tokio::time::sleep(if is_settled { SAMPLE_GAP } else { UNKNOWN_LAG_GAP }).await;
        }
    }

    async fn name_places(&self, report: &Report, store: &Store) {
        let positions = Vec::from_iter(report.setbacks.values().filter_map(|it| Some(it.way_back?.earliest)));
        let store = store.clone();
        let horizon = (!positions.is_empty()).then(|| self.driver.inspect(|role, _| role.horizon())).flatten();
        let Some(horizon) = horizon else { return self.samples().places.clear() };
        let name = move || positions.into_iter().map(|it| (it, name_place(&store, &horizon, it))).collect();
        let places = tokio::task::spawn_blocking(name).await.unwrap_or_default();
        self.samples().places = places;
    }

    /// The demand alone is no finding, since it may have to stand for good, and Scree's own clients meet it.
    pub(super) fn refused_plain_client(&self, report: &Report) -> Option<Finding> {
        let age = self.driver.inspect(|role, now| Some(now - role.leadership().plain_refused_at?));
        age.filter(|&age| report.refuses_plain_clients && age < REFUSAL_MEMORY)?;
        let cause = if self.driver.inspect(|role, _| role.gauge().is_some()) {
            "A producer without a bookmark was refused. This sender has new keys or a new anchor, so an earlier one may \
             still give out old counts. Once none can ever run again"
        } else {
            "A reader without a mark was refused, since positions have gone to other messages in a rollback. Once no \
             reader from before that is left"
        };
        Some(warning("plain_client_refused", format!("{cause}, run `scree reinstate --allow-plain-clients` here.")))
    }

    pub(super) fn refused_kafka_client(&self) -> Option<Finding> {
        let refused_at = *self.kafka_crowding.lock().expect("nothing panics under this lock");
        let words = "A new Kafka connection, consumer or group was turned away, since there are too many. Close idle \
                     ones, or see `scree offsets`.";
        refused_at.filter(|at| at.elapsed() < REFUSAL_MEMORY).map(|_| warning("kafka_full", words.to_owned()))
    }

    pub(super) fn given_up(&self, report: &Report) -> Option<Finding> {
        let spans: Spans = report.rolled_back.iter().chain(report.unsaved_lost.iter()).collect();
        let known = &mut self.samples().given_up;
        known.take_if(|(known, _)| *known != spans);
        let (spans, since) = known.get_or_insert((spans, Instant::now()));
        let words = || {
            let remedy = "Producers must resend what was accepted there, and readers may have seen it.";
            format!("Positions {} have just been given up, and go to other messages. {remedy}", spans.iter().join(", "))
        };
        (!spans.is_empty() && since.elapsed() < GIVEN_UP_MEMORY).then(|| warning("given_up", words()))
    }

    pub(super) fn reader_lags(&self, report: &Report) -> Vec<ReaderLag> {
        let (confirmations, samples) = (self.driver.inspect(|role, _| role.confirmations()), self.samples());
        confirmations.into_iter().map(|it| samples.arrivals.lag(Instant::now(), report.saved_through, it)).collect()
    }
}

pub fn refused(report: &Report, places: &BTreeMap<u64, String>) -> Option<Finding> {
    let known = report.setbacks.iter().map(|(name, Setback { reason, way_back })| {
        let place = |position| places.get(&position).cloned().unwrap_or_else(|| format!("position {position}"));
        let advice = way_back.map(|it| format!(" {}", advise(it, &place(it.earliest))));
        format!("Reader {name:?} is refused: {reason}.{}", advice.unwrap_or_default())
    });
    let others = report.refusals.iter().filter(|(name, _)| !report.setbacks.contains_key(*name));
    let others = others.map(|(name, overreach): (_, &Overreach)| {
        format!(
            "Reader {name:?} {overreach}. Either it has a bug, or both disks were rolled back. It is refused until \
             `scree reset-reader`, and the receiver's status says where it is to go back to."
        )
    });
    let words = known.chain(others).join(" ");
    (!words.is_empty()).then(|| warning("reader_refused", words))
}

pub fn lagging(readers: &[ReaderLag], lag_s_max: u64) -> Option<Finding> {
    let describe = |ReaderLag { name, lag_messages, lag_s, .. }: &ReaderLag| {
        let who = name.as_ref().map_or("One of the receiver's readers".to_owned(), |name| format!("The reader {name}"));
        let wait = lag_s.map_or("for a time that is not known yet".to_owned(), |lag_s| format!("{lag_s:.0} s"));
        format!("{who} has yet to confirm {lag_messages} messages, of which the first has waited {wait}.")
    };
    let is_late = |reader: &&ReaderLag| reader.lag_s.is_none_or(|lag_s| lag_s > lag_s_max as f64);
    let words = readers.iter().filter(is_late).map(describe).join(" ");
    (!words.is_empty()).then(|| warning("reader_lags", words))
}

pub fn closed_intake() -> Finding {
    critical(
        "intake_closed",
        "An operator has closed this sender to new messages. `scree drain --undo` opens it.".into(),
    )
}
