//! How much of the stream is kept, and so what is missing by design and what is lost.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::{Span, Spans};
use serde::{Deserialize, Serialize};

use crate::Role;
use crate::Settings;
use crate::limits::{
    ATTENDANCE_GAP_MAX, ATTENDANCE_GAP_MIN, ATTENDANCE_ROUND_TRIP, ATTENDANCE_SHARE, OPEN_AGE_MAX, OPEN_AGE_MIN,
    OPEN_SHARE,
};

/// What the backfiller remembers from one start to the next.
#[derive(Clone, Debug, Default)]
pub struct Retention {
    pub watermarks: Watermarks,
    pub confirmations: BTreeMap<String, u64>,
    pub refusals: Refusals,
    /// Saved positions that this end lacks, and that the far end was found to lack too.
    pub lost: Spans,
}

impl Retention {
    /// Later positions have gone to other messages.
    pub fn cut_after(&mut self, position: u64) {
        self.watermarks = self.watermarks.at_most(position);
        self.confirmations.values_mut().for_each(|confirmed| *confirmed = position.min(*confirmed));
        self.lost.remove(Span::new(position + 1, u64::MAX));
    }
}

/// For each end, the position up to which it needs nothing. Both ends know both, so either disk may be lost.
///
/// Readers are served by the receiver, so only its limits can excuse a missing message. The sender has no use for what
/// they have let go, and its low watermark is never the lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermarks {
    pub sender: u64,
    pub receiver: u64,
}

impl Watermarks {
    pub fn raise(&mut self, other: Watermarks) {
        self.receiver = self.receiver.max(other.receiver);
        self.sender = self.sender.max(other.sender).max(self.receiver);
    }

    pub fn at_most(self, position: u64) -> Watermarks {
        Watermarks { sender: self.sender.min(position), receiver: self.receiver.min(position) }
    }

    pub fn of(self, role: Role) -> u64 {
        if role == Role::Sender { self.sender } else { self.receiver }
    }
}

/// All up to `position` was saved at least this long ago.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Age {
    pub position: u64,
    pub ms: u64,
}

/// One end's settings for pruning. The default keeps everything.
///
/// The highest number stands for no limit, since the receiver's status has no room for more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Limits {
    keep_bytes: u64,
    keep_seconds: u32,
    drop_unconfirmed: bool,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits { keep_bytes: u64::MAX, keep_seconds: u32::MAX, drop_unconfirmed: false }
    }
}

impl Limits {
    pub fn of(&Settings { keep_bytes, keep_seconds, drop_unconfirmed, .. }: &Settings) -> Limits {
        let keep_seconds = keep_seconds.and_then(|seconds| seconds.try_into().ok()).unwrap_or(u32::MAX);
        Limits { keep_bytes: keep_bytes.unwrap_or(u64::MAX), keep_seconds, drop_unconfirmed }
    }

    pub fn keep_bytes(self) -> Option<u64> {
        Some(self.keep_bytes).filter(|&bytes| bytes < u64::MAX)
    }

    pub fn keep_age(self) -> Option<Duration> {
        (self.keep_seconds < u32::MAX).then(|| Duration::from_secs(self.keep_seconds.into()))
    }

    /// How long after its first message a segment of so many `bytes` is sealed, although it is not full.
    pub fn open_age_max(self, bytes: u64) -> Duration {
        let by_size = self.keep_bytes().filter(|&keep| bytes >= keep / u64::from(OPEN_SHARE)).map(|_| OPEN_AGE_MIN);
        let by_age = self.keep_age().map(|keep| keep / OPEN_SHARE);
        by_size.or(by_age).unwrap_or(OPEN_AGE_MAX).clamp(OPEN_AGE_MIN, OPEN_AGE_MAX)
    }

    /// How often the sender asks whether the receiver serves, if either end has a limit of age.
    pub fn attendance_gap(self, other: Limits) -> Option<Duration> {
        let keep = self.keep_age().into_iter().chain(other.keep_age()).min()?;
        Some((keep / ATTENDANCE_SHARE).clamp(ATTENDANCE_GAP_MIN, ATTENDANCE_GAP_MAX))
    }

    /// How far the sender's ages lag at most, since it earns their time before it spends that.
    pub fn ageing_lag(self, other: Limits) -> Option<Duration> {
        self.attendance_gap(other).map(|gap| gap + ATTENDANCE_ROUND_TRIP)
    }

    pub fn eased_by(self, Leeway { bytes, seconds }: Leeway) -> Limits {
        let (keep_bytes, keep_seconds) =
            (self.keep_bytes.saturating_add(bytes), self.keep_seconds.saturating_add(seconds));
        Limits { keep_bytes, keep_seconds, ..self }
    }

    /// How far named readers let this end prune.
    pub fn released(self, confirmed: u64) -> u64 {
        if self.drop_unconfirmed { u64::MAX } else { confirmed }
    }
}

/// What an end keeps beyond the limits, for readers that a catch-up has held.
#[derive(Clone, Copy, Debug, Default)]
pub struct Leeway {
    pub bytes: u64,
    pub seconds: u32,
}

impl Leeway {
    pub fn is_any(self) -> bool {
        self.bytes > 0 || self.seconds > 0
    }
}

/// Leave to prune. There is none until this incarnation has found that the two logs agree: until then this folder
/// may be the only copy, and the far end's positions may be another stream's.
#[derive(Clone, Copy, Debug)]
pub struct Consent {
    /// Every named reader has confirmed this position.
    pub confirmed: u64,
    pub receivers_limits: Limits,
    pub leeway: Leeway,
    /// The receiver has yet to get saved messages from this end, which therefore keeps all that the receiver would.
    pub is_receiver_short: bool,
    /// What is due beyond this has to wait.
    pub through: u64,
}

/// The named readers that are refused. Only the receiver changes them, and both ends keep them, so either disk may be
/// lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refusals {
    /// Rises with each change. An end that has a lower one takes the other's.
    pub version: u32,
    pub readers: BTreeMap<String, Overreach>,
}

/// A named reader claimed to have got to `position` while the stream ended at `head`. If that is not beyond the end,
/// the reader had another message there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Overreach {
    pub position: u64,
    pub head: u64,
}

/// It leaves out `head`, which would pass for the position to go back to.
impl fmt::Display for Overreach {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Overreach { position, head } = self;
        match position > head {
            true => write!(f, "claimed position {position}, which was beyond the end"),
            false => write!(f, "has had a message at position {position} that the stream does not have"),
        }
    }
}
