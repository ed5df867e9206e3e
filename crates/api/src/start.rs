//! Where a reader begins that has no position.

use std::time::SystemTime;

use crate::message::unix_us;
use crate::v1::{LocateRequest, locate_request};

/// For [`Reader::starting`](crate::Reader::starting).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// With the oldest message that the receiver keeps.
    Oldest,
    /// After all that is saved by now.
    Now,
    /// With the first message kept that the sender accepted then or later. If there is none, it is like `Now`.
    Time(SystemTime),
}

impl From<Start> for LocateRequest {
    fn from(start: Start) -> LocateRequest {
        let (start, unix_us) = match start {
            Start::Oldest => (locate_request::Start::Oldest, 0),
            Start::Now => (locate_request::Start::Now, 0),
            Start::Time(time) => (locate_request::Start::Time, unix_us(time)),
        };
        LocateRequest { start: start.into(), unix_us, ..LocateRequest::default() }
    }
}
