//! What holds of a receiver between any two calls. The simulators check it after every step.

use super::Receiver;
use crate::FencingToken;
use crate::wire::Reused;

impl Receiver {
    /// Panics if this crate has a bug. Nothing that a peer, a client or a disk does can break these.
    pub(super) fn check_own_invariants(&self) {
        self.backfiller.check_invariants();
        self.check_receipt();
        self.ledger.check_queue();
        self.check_session();
        self.confirmations().keys().for_each(|name| self.check_record(name));
    }

    /// Every build checks these before each status, since a crash is better than a wrong receipt.
    pub(super) fn check_receipt(&self) {
        let (ledger, position) = (&self.ledger, self.ledger.position());
        assert!(ledger.readable_through() <= position, "readers see only what is synced");
        let signed = ledger.receipt().map(|receipt| receipt.unverified().mark);
        assert_eq!(signed, ledger.synced().map(|synced| synced.mark), "the receipt is for the end of what is synced");
        assert!(ledger.trusted().is_none_or(|it| it.mark.position <= position), "no checkpoint is ahead of the log");
    }

    fn check_session(&self) {
        let (state, readers) = (&self.anchoring.state, &self.readers);
        assert!(self.target.is_none_or(|it| it.due <= it.head), "readers are served before they are told of an end");
        assert!(self.target.is_none() || self.progress.is_judged, "no reader is served on records that are unjudged");
        assert!(!readers.has_recalled || self.progress.is_judged, "the sender's copy comes after the verdict");
        assert!(!self.progress.is_judged || !self.progress.are_lost(), "a verdict draws the consequences of a loss");
        assert!(self.issuer.since.is_none_or(|since| since <= state.generation), "generations only rise");
    }

    fn check_record(&self, name: &str) {
        let record = self.progress.latest(name);
        assert!(!record.is_rolled_back || record.holder.is_some(), "a rollback fences the holder");
        assert!(record.forgotten_through == 0 || record.holder.is_some(), "so does a loss of confirmations");
        if let Some(confirmed) = self.recalled_confirmation(name) {
            assert!(self.synced_confirmation(name) <= confirmed, "no reader is told more than is recorded");
        }
        if self.progress.is_judged && record.holder.is_some() {
            let untouched = Reused::untouched_through(self.anchoring.state.reused);
            let credible = record.confirmed.max(untouched);
            assert!(self.backfiller.confirmed <= credible, "nothing is pruned on a confirmation of another history");
        }
        let is_own = |token: &FencingToken| token.holder().is_some() && self.has_given(*token);
        let highest = self.token(self.issuer.count);
        assert!(record.holder.filter(is_own).is_none_or(|it| it <= highest), "the next holder's token is higher");
    }
}
