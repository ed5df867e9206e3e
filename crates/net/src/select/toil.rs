//! Whether TCP has trouble with a link. While it has none, nothing is to be gained by trying QUIC again.

use std::time::{Duration, Instant};

use crate::tcp::black_hole::Progress;

/// Each look at the kernel's counts takes a system call.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// A link is lossy if TCP resends this part of its bytes, and more than one segment.
const RESENT_ONE_IN: u64 = 200;
const RESENT_BYTES_MIN: u64 = 2 << 10;
const HEAVILY_RESENT_ONE_IN: u64 = 12;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trouble {
    #[default]
    None,
    /// Data mostly waits to be sent.
    Backlog,
    Loss,
    /// It may be all that QUIC had suffered from.
    HeavyLoss,
}

#[derive(Default)]
pub(super) struct Toil {
    looked_at: Option<Instant>,
    /// Of the present connection, at the last look.
    seen: Progress,
    span: Span,
}

/// Since the trouble was last taken, over all connections.
#[derive(Default)]
struct Span {
    looks: u32,
    backlogs: u32,
    acknowledged_bytes: u64,
    resent_bytes: u64,
}

impl Toil {
    pub fn handle_connected(&mut self) {
        self.seen = Progress::default();
    }

    pub fn look(&mut self, now: Instant, progress: impl FnOnce() -> Progress) {
        if self.looked_at.is_some_and(|at| now < at + LOOK_GAP) {
            return;
        }
        let before = std::mem::replace(&mut self.seen, progress());
        self.looked_at = Some(now);
        self.span.looks += 1;
        self.span.backlogs += u32::from(self.seen.unsent_bytes > 0);
        self.span.acknowledged_bytes += self.seen.acknowledged_bytes.saturating_sub(before.acknowledged_bytes);
        self.span.resent_bytes += self.seen.resent_bytes.saturating_sub(before.resent_bytes);
    }

    /// Since the trouble was last taken.
    pub fn acknowledged_bytes(&self) -> u64 {
        self.span.acknowledged_bytes
    }

    pub fn take_trouble(&mut self) -> Trouble {
        let trouble = self.trouble();
        self.span = Span::default();
        trouble
    }

    pub fn trouble(&self) -> Trouble {
        let Span { looks, backlogs, acknowledged_bytes, resent_bytes } = self.span;
        match resent_bytes > RESENT_BYTES_MIN.max(acknowledged_bytes / RESENT_ONE_IN) {
            true if resent_bytes > acknowledged_bytes / HEAVILY_RESENT_ONE_IN => Trouble::HeavyLoss,
            true => Trouble::Loss,
            false if 2 * backlogs > looks => Trouble::Backlog,
            false => Trouble::None,
        }
    }
}
