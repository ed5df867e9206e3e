//! Follows each message from due to saved and output, and flags whatever the promises rule out. It does no IO.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use scree_api::v1::SubmitResponse;
use scree_api::v1::refusal::Reason;
use scree_faults::{Due, Headline, Load, Meter};

use super::history::History;
use super::payload::Output;
use super::trail::Trail;
use super::violations::{Check, Violations};

/// Verifying every receipt would cost as much as the sender pays.
const RECEIPT_SAMPLE_GAP: Duration = Duration::from_millis(50);
const STAMPED_ONE_IN: u64 = 13;

pub struct Ledger {
    pub meter: Meter,
    pub history: History,
    pub refusals: u64,
    pub violations: Violations,
    pub trail: Trail,
    /// A sample of receipts that are yet to be verified, each with a position that it has to cover.
    pub receipts: Vec<(u64, Bytes)>,
    accounts: Vec<Account>,
    window: u64,
    position: u64,
    /// The latest first submission among the messages output so far.
    output_submitted_at: Duration,
    /// What was accepted before then may have been forgotten, and so has no claim to its place in the order.
    sender_disk_replaced_at: Option<Duration>,
    next_sample_at: Duration,
}

/// One producer. Each count is a seq up to which all messages have got that far.
#[derive(Default)]
struct Account {
    /// Saved and output, and then forgotten.
    settled: u64,
    unsettled: VecDeque<Entry>,
    submitted: u64,
    accepted: u64,
    saved: u64,
    output: u64,
    /// Whether the sender's disk was replaced since the last answer that opened a call.
    may_fall_back: bool,
}

#[derive(Default)]
struct Entry {
    due_at: Duration,
    bytes: u32,
    submitted_at: Duration,
    accepted_at: Option<Duration>,
    saved_at: Duration,
    position: u64,
    receipt: Option<Bytes>,
}

impl Ledger {
    pub fn new(load: &Load, keep_bytes: Option<u64>) -> Ledger {
        Ledger {
            meter: Meter::new(load),
            history: History::new(),
            refusals: 0,
            violations: Violations::default(),
            trail: Trail::new(keep_bytes),
            receipts: Vec::new(),
            accounts: (0..load.producers).map(|_| Account::default()).collect(),
            window: load.window(),
            position: 0,
            output_submitted_at: Duration::ZERO,
            sender_disk_replaced_at: None,
            next_sample_at: Duration::ZERO,
        }
    }

    pub fn handle_due(&mut self, due: Due) {
        let entry = Entry { due_at: due.at, bytes: due.bytes, ..Entry::default() };
        self.accounts[due.producer as usize].unsettled.push_back(entry);
        self.meter.note_due(due.at);
        self.history.note_due(due.at);
    }

    /// The sizes of the due messages from `first_seq` on, for as long as `fits` takes them. They count as submitted.
    pub fn submit(
        &mut self,
        now: Duration,
        producer: usize,
        first_seq: u64,
        mut fits: impl FnMut(u32) -> bool,
    ) -> Vec<u32> {
        let (account, mut sizes) = (&mut self.accounts[producer], Vec::new());
        for seq in first_seq.. {
            let first_time = seq > account.submitted;
            let Some(entry) = account.entry(seq).filter(|entry| fits(entry.bytes)) else { break };
            sizes.push(entry.bytes);
            if first_time {
                entry.submitted_at = now;
                account.submitted = seq;
            }
        }
        sizes
    }

    /// `opens_call` marks the first answer of a call that is no `CATCHING_UP` refusal.
    pub fn handle_answer(&mut self, now: Duration, producer: usize, answer: &SubmitResponse, opens_call: bool) {
        let account = &mut self.accounts[producer];
        if opens_call && std::mem::take(&mut account.may_fall_back) {
            account.accepted = account.saved;
        }
        self.refusals += u64::from(answer.refusal.is_some());
        if let Some(check) = account.first_broken_by(answer, self.window) {
            return self.violations.flag(now, check, format_args!("producer {producer} {}", account.contrast(answer)));
        }
        for seq in account.accepted + 1..=answer.accepted_through {
            account.entry(seq).expect("it is submitted and not saved").accepted_at = Some(now);
        }
        for seq in account.saved + 1..=answer.saved_through {
            let entry = account.entry(seq).expect("it is submitted and not saved");
            entry.saved_at = now;
            self.meter.note_saved(now, entry.due_at, entry.bytes);
            self.history.note_wait(now, entry.due_at);
            if seq == answer.saved_through && now >= self.next_sample_at {
                entry.receipt = Some(Bytes::copy_from_slice(&answer.receipt));
                self.next_sample_at = now + RECEIPT_SAMPLE_GAP;
            }
        }
        (account.accepted, account.saved) = (answer.accepted_through, answer.saved_through);
        account.settle(&mut self.receipts);
    }

    pub fn handle_output(&mut self, now: Duration, output: Output) {
        self.trail.push(&output);
        self.meter.note_output(now, output.bytes);
        let before = std::mem::replace(&mut self.position, output.position);
        if output.position != before + 1 {
            self.violations.flag(now, Check::Position, format_args!("{} follows {before}", output.position));
        }
        if let Err(check) = self.book_output(output) {
            self.violations.flag(now, check, format_args!("{output:?}"));
        }
    }

    /// Call it between the kill and the start.
    pub fn handle_sender_disk_replaced(&mut self, now: Duration) {
        self.sender_disk_replaced_at = Some(now);
        self.accounts.iter_mut().for_each(|account| account.may_fall_back = true);
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    /// How long the oldest message that is not yet saved has been due.
    pub fn lag(&self, now: Duration) -> Duration {
        let oldest = self.accounts.iter().filter_map(|account| account.unsaved_due_at().next()).min();
        now.saturating_sub(oldest.unwrap_or(now))
    }

    pub fn is_drained(&self) -> bool {
        self.accounts.iter().all(|account| account.unsettled.is_empty())
    }

    /// Whatever is unsettled now counts as lost or stalled.
    pub fn close(&mut self, now: Duration) -> Headline {
        for (producer, account) in self.accounts.iter().enumerate().filter(|(_, account)| !account.unsettled.is_empty())
        {
            let Account { settled, unsettled, saved, output, .. } = account;
            let due = settled + unsettled.len() as u64;
            let check = if saved > output { Check::Lost } else { Check::Stalled };
            self.violations.flag(
                now,
                check,
                format_args!("producer {producer}: {due} due, {saved} saved, {output} output"),
            );
            account.unsaved_due_at().for_each(|due_at| self.history.note_wait(now, due_at));
        }
        self.meter.headline(now, self.accounts.iter().flat_map(Account::unsaved_due_at))
    }

    fn book_output(&mut self, output: Output) -> Result<(), Check> {
        let account = output.producer.and_then(|producer| self.accounts.get_mut(producer));
        let account = account.filter(|account| (1..=account.submitted).contains(&output.seq)).ok_or(Check::Forged)?;
        if output.seq <= account.output {
            return Err(Check::Duplicate);
        }
        let in_turn = std::mem::replace(&mut account.output, output.seq) + 1 == output.seq;
        let entry = account.entry(output.seq).expect("it is submitted and not output");
        entry.position = output.position;
        let intact = output.intact && output.bytes == entry.bytes;
        let accepted_at = entry.accepted_at.filter(|&at| Some(at) > self.sender_disk_replaced_at);
        let overtaken = accepted_at.is_some_and(|at| at < self.output_submitted_at);
        self.output_submitted_at = self.output_submitted_at.max(entry.submitted_at);
        account.settle(&mut self.receipts);
        first_broken([(in_turn, Check::Order), (intact, Check::Altered), (!overtaken, Check::RealTimeOrder)])
            .map_or(Ok(()), Err)
    }
}

impl Entry {
    fn stamp(&self) {
        let [due, submitted, saved] = [&self.due_at, &self.submitted_at, &self.saved_at].map(Duration::as_micros);
        if self.position.is_multiple_of(STAMPED_ONE_IN) {
            scree_base::stamp!("message {} {due} {submitted} {saved}", self.position);
        }
    }
}

impl Account {
    fn entry(&mut self, seq: u64) -> Option<&mut Entry> {
        self.unsettled.get_mut(seq.checked_sub(self.settled + 1)? as usize)
    }

    fn first_broken_by(&self, answer: &SubmitResponse, window: u64) -> Option<Check> {
        let (accepted, saved) = (answer.accepted_through, answer.saved_through);
        let refusal = answer.refusal.as_ref();
        first_broken([
            (saved >= self.saved, Check::SavedWentBack),
            (accepted >= self.accepted, Check::AcceptedWentBack),
            (accepted <= self.submitted, Check::AcceptedUnsubmitted),
            (saved <= accepted, Check::SavedOverAccepted),
            (accepted.saturating_sub(saved) <= window, Check::Window),
            (refusal.is_none_or(|it| it.next_seq > accepted && it.reason() != Reason::TooLarge), Check::Refusal),
        ])
    }

    fn contrast(&self, answer: &SubmitResponse) -> String {
        let Account { submitted, accepted, saved, .. } = self;
        format!(
            "had submitted {submitted}, accepted {accepted} and saved {saved}, and was told accepted {}, saved {}, {:?}",
            answer.accepted_through, answer.saved_through, answer.refusal
        )
    }

    fn unsaved_due_at(&self) -> impl Iterator<Item = Duration> {
        self.unsettled.iter().skip((self.saved - self.settled) as usize).map(|entry| entry.due_at)
    }

    fn settle(&mut self, receipts: &mut Vec<(u64, Bytes)>) {
        let settled = self.saved.min(self.output);
        let entries = self.unsettled.drain(..(settled - self.settled) as usize).inspect(Entry::stamp);
        receipts.extend(entries.filter_map(|entry| Some((entry.position, entry.receipt?))));
        self.settled = settled;
    }
}

fn first_broken<const N: usize>(rules: [(bool, Check); N]) -> Option<Check> {
    rules.into_iter().find_map(|(holds, check)| (!holds).then_some(check))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two producers with three messages due each, and a window of two.
    struct Script {
        ledger: Ledger,
        now: Duration,
    }

    impl Script {
        fn new() -> Script {
            let mut ledger = Ledger::new(&Load { producers: 2, window: Some(2), ..Load::steady(1.0, 1.0) }, None);
            (0..6).for_each(|count| ledger.handle_due(Due { at: Duration::ZERO, producer: count % 2, bytes: 5 }));
            Script { ledger, now: Duration::ZERO }
        }

        fn tick(&mut self) -> Duration {
            self.now += Duration::from_millis(1);
            self.now
        }

        fn submit(mut self, producer: usize) -> Script {
            let now = self.tick();
            assert_eq!(self.ledger.submit(now, producer, 1, |_| true), [5; 3]);
            self
        }

        fn answer(mut self, producer: usize, accepted_through: u64, saved_through: u64) -> Script {
            let (now, answer) = (self.tick(), SubmitResponse { accepted_through, saved_through, ..Default::default() });
            self.ledger.handle_answer(now, producer, &answer, true);
            self
        }

        fn output(self, producer: usize, seq: u64) -> Script {
            self.output_with(producer, seq, |_| {})
        }

        fn output_with(mut self, producer: usize, seq: u64, spoil: fn(&mut Output)) -> Script {
            let position = self.ledger.position + 1;
            let (now, mut output) =
                (self.tick(), Output { position, producer: Some(producer), seq, bytes: 5, intact: true });
            spoil(&mut output);
            self.ledger.handle_output(now, output);
            self
        }

        fn replace_disk(mut self) -> Script {
            let now = self.tick();
            self.ledger.handle_sender_disk_replaced(now);
            self
        }

        fn close(mut self) -> Script {
            self.ledger.close(self.now);
            self
        }

        fn first_violation(&self) -> Option<Check> {
            self.ledger.violations.0.first().map(|violation| violation.check)
        }
    }

    fn begun() -> Script {
        Script::new().submit(0)
    }

    #[test]
    fn an_honest_stream_passes_and_drains() {
        let deliver = |script: Script, producer| (1..=3).fold(script, |script, seq| script.output(producer, seq));
        let script = begun().answer(0, 2, 0).replace_disk().submit(1).answer(0, 0, 0).answer(1, 3, 3);
        let script = deliver(deliver(script, 1), 0).answer(0, 3, 3).close();
        assert_eq!((script.first_violation(), script.ledger.is_drained()), (None, true));
    }

    #[test]
    fn each_planted_bug_is_named() {
        for (script, check) in [
            (begun().output_with(0, 1, |output| output.position = 2), Check::Position),
            (begun().output(0, 1).output(0, 1), Check::Duplicate),
            (begun().output(0, 2), Check::Order),
            (begun().answer(0, 1, 0).submit(1).output(1, 1).output(0, 1), Check::RealTimeOrder),
            (begun().output_with(0, 1, |output| output.intact = false), Check::Altered),
            (begun().output_with(0, 1, |output| output.bytes = 4), Check::Altered),
            (begun().output(1, 1), Check::Forged),
            (begun().answer(0, 1, 1).close(), Check::Lost),
            (begun().close(), Check::Stalled),
            (begun().answer(0, 2, 0).answer(0, 1, 0), Check::AcceptedWentBack),
            (begun().answer(1, 1, 0), Check::AcceptedUnsubmitted),
            (begun().answer(0, 2, 2).replace_disk().answer(0, 2, 1), Check::SavedWentBack),
            (begun().answer(0, 1, 2), Check::SavedOverAccepted),
            (begun().answer(0, 3, 0), Check::Window),
        ] {
            assert_eq!(script.first_violation(), Some(check));
        }
    }
}
