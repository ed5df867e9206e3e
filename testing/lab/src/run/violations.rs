//! The promises that a run can find broken.

use std::fmt::Display;
use std::time::Duration;

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// The output skipped or repeated a position.
    Position,
    /// A message was output again, or behind a later one of its producer.
    Duplicate,
    /// A producer's message was output ahead of an earlier one, or in place of it.
    Order,
    /// A message was output behind one that was first submitted after it had been accepted.
    RealTimeOrder,
    /// A payload differs from the one submitted.
    Altered,
    /// A message was output that nobody had submitted.
    Forged,
    /// A message was saved and never output.
    Lost,
    /// A message was never saved, though every fault had been undone.
    Stalled,
    /// A second read of the stream failed, or gave something else.
    Reread,
    /// It may only when the sender's disk has been replaced.
    AcceptedWentBack,
    AcceptedUnsubmitted,
    SavedWentBack,
    SavedOverAccepted,
    /// One producer alone had more accepted and unsaved than the window holds.
    Window,
    /// It names a seq that was already accepted, or calls a fair request too large.
    Refusal,
    ReceiptInvalid,
    /// The receipt ends before the message that it was given for.
    ReceiptShort,
    /// The relay had not been corrupt by then.
    ExclusionHonest,
    /// Its term is longer than a year.
    ExclusionEndless,
    /// It does not verify, or convicts another relay.
    EvidenceInvalid,
    /// A node ended that nobody had killed.
    NodeDied,
}

/// How often one check failed, and its first failure.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub check: Check,
    pub count: u64,
    pub at_s: f64,
    pub detail: String,
}

#[derive(Default)]
pub struct Violations(pub Vec<Violation>);

impl Violations {
    pub fn flag(&mut self, now: Duration, check: Check, detail: impl Display) {
        match self.0.iter_mut().find(|violation| violation.check == check) {
            Some(violation) => violation.count += 1,
            None => self.0.push(Violation { check, count: 1, at_s: now.as_secs_f64(), detail: detail.to_string() }),
        }
    }
}
