//! Keeps a sender with an old folder waiting while another is refilling the receiver.
//!
//! It could not carry the refill on. The other may be dead, so the wait ends once the refill stands still. The newcomer
//! then gets a session, in which it takes over if it has what the receiver lacks, and otherwise stops.

use scree_base::Instant;

use crate::limits::TAKEOVER_PATIENCE;
use crate::wire::Claim;

#[derive(Default)]
pub struct Deferral {
    /// A port passes on only changes, so it may not come again.
    claim: Option<Claim>,
    /// Counted from the first such claim, and anew whenever the refill gets on.
    until: Option<Instant>,
    refilled_bytes: u64,
}

impl Deferral {
    pub fn hold(&mut self, claim: Claim) {
        self.claim = Some(claim);
    }

    /// Gives the claim once it need wait no longer.
    pub fn poll(&mut self, now: Instant, has_holes: bool, refilled_bytes: u64) -> Option<Claim> {
        if std::mem::replace(&mut self.refilled_bytes, refilled_bytes) != refilled_bytes || !has_holes {
            self.until = None;
        }
        self.claim.take_if(|_| !has_holes || *self.until.get_or_insert(now + TAKEOVER_PATIENCE) <= now)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.claim.and(self.until)
    }
}
