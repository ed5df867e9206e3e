//! Why a client's call ends, in terms that any front end can translate.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub struct CallError {
    pub cause: Cause,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The same call may succeed later, or at another member.
    Unavailable,
    BadRequest,
    Forbidden,
    /// The stream has other messages under those numbers.
    Conflict,
    UnknownName,
    /// The position is pruned, or beyond the end.
    OutOfRange,
    Lost,
    /// The client or an operator has to change something first.
    Refused,
    /// An exclusive reader has lost its lease.
    Fenced,
    ClientGone,
    Internal,
}

impl Cause {
    pub fn with(self, detail: impl ToString) -> CallError {
        CallError { cause: self, detail: detail.to_string() }
    }
}
