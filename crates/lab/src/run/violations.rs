//! The promises that a run can find broken.

use std::fmt::Display;
use std::time::Duration;

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    Position,
    Duplicate,
    /// A producer's message was output ahead of an earlier one, or in place of it.
    Order,
    /// A message was output behind one that was first submitted after it had been accepted.
    RealTimeOrder,
    Altered,
    Forged,
    Lost,
    Stalled,
    Reread,
    AcceptedWentBack,
    AcceptedUnsubmitted,
    SavedWentBack,
    SavedOverAccepted,
    Window,
    Refusal,
    ReceiptInvalid,
    /// The receipt ends before the message that it was given for.
    ReceiptShort,
    ExclusionHonest,
    ExclusionEndless,
    EvidenceInvalid,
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
