//! How much of the disk parity may have. The log always comes first.

/// In segments: the most free room that the log is taken to need. New parity leaves twice that.
const NEEDED_MAX: u64 = 2;
/// In steps: how long parity grows no further after a write has found no room. That is four times as long each time that
/// it happens again, since the parity may be the cause.
const REST_MIN: u64 = 1200;
const REST_MAX: u64 = 36_000;
/// A disk that has shown ample room for this many steps, and yet refuses a write, has a quota.
const QUOTA_STEPS: u64 = 50;

/// The disk and the log at one moment.
#[derive(Clone, Copy)]
pub struct Usage {
    pub log_bytes: u64,
    /// Of the segments that have parity.
    pub covered_bytes: u64,
    /// `None` if it is unknown, which is neither short nor full.
    pub free_bytes: Option<u64>,
}

pub struct Allowance {
    segment_bytes: u64,
    keep_bytes: u64,
    /// The last step in which the disk has shown less than ample room.
    short_at: Option<u64>,
    limit: Option<Limit>,
}

#[derive(Clone, Copy)]
struct Limit {
    covered_bytes: u64,
    rest: u64,
    until: u64,
    /// Free room then lifts no limit.
    is_quota: bool,
}

impl Allowance {
    pub fn new(segment_bytes: u64, keep_bytes: Option<u64>) -> Allowance {
        Allowance { segment_bytes, keep_bytes: keep_bytes.unwrap_or(u64::MAX), short_at: None, limit: None }
    }

    /// Whether the log needs room that parity has. One that has reached `keep_bytes` makes its own by pruning.
    pub fn is_short(&mut self, step: u64, usage: Usage) -> bool {
        self.short_at = if self.is_ample(usage) { self.short_at } else { Some(step) };
        !usage.has(self.needed(usage))
    }

    /// A write has found no room, or parity has gone because of that.
    pub fn note_full(&mut self, step: u64, usage: Usage) {
        let rest = match self.limit {
            Some(Limit { rest, until, .. }) if step < until => rest,
            Some(Limit { rest, until, .. }) if step < until + REST_MAX => REST_MAX.min(4 * rest),
            _ => REST_MIN,
        };
        let is_quota = self.is_ample(usage) && self.short_at.is_none_or(|at| at + QUOTA_STEPS < step);
        self.limit = Some(Limit { covered_bytes: usage.covered_bytes, rest, until: step + rest, is_quota });
    }

    /// Whether a segment of `bytes` that has no parity may get `parity_bytes` of it. What is left then is never short.
    pub fn admits(&self, step: u64, usage: Usage, bytes: u64, parity_bytes: u64) -> bool {
        let is_within = |limit: Limit| {
            usage.covered_bytes.saturating_add(bytes) <= limit.covered_bytes || !limit.is_quota && self.is_ample(usage)
        };
        // Pruning takes whole files, and the next is made ahead of need.
        let peak = self.keep_bytes.saturating_add(self.segments(NEEDED_MAX));
        let kept = peak.saturating_sub(usage.log_bytes).min(self.segments(2 * NEEDED_MAX));
        self.limit.filter(|limit| step < limit.until).is_none_or(is_within)
            && usage.has(kept.saturating_add(parity_bytes))
    }

    /// Whether there is room for a file of `bytes` that replaces another.
    pub fn admits_draft(&self, usage: Usage, bytes: u64) -> bool {
        usage.has(bytes.saturating_add(self.needed(usage) / 2))
    }

    /// What is given up at a time.
    pub fn share(&self) -> u64 {
        self.segments(NEEDED_MAX)
    }

    fn needed(&self, usage: Usage) -> u64 {
        self.keep_bytes.saturating_sub(usage.log_bytes).min(self.segments(NEEDED_MAX))
    }

    fn is_ample(&self, usage: Usage) -> bool {
        usage.has(self.segments(2 * NEEDED_MAX))
    }

    fn segments(&self, count: u64) -> u64 {
        self.segment_bytes.saturating_mul(count)
    }
}

impl Usage {
    fn has(self, bytes: u64) -> bool {
        self.free_bytes.is_none_or(|free| free >= bytes)
    }
}
