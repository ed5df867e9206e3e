//! What holds of a sender between any two inputs. The simulators check it after every step.

use super::Sender;
use super::session::Stage;
use crate::recovery::lineage::Generation;

impl Sender {
    pub(super) fn check_own_invariants(&self) {
        self.backlog.check_invariants();
        self.backfiller.check_invariants();
        self.check_session();
        let Some(intake) = &self.intake else { return };
        intake.check_invariants(&self.backlog);
        let saved = self.backlog.saved().expect("requests are taken only after a checkpoint").mark;
        let signed = self.last_receipt.as_ref().map(|receipt| receipt.unverified().mark);
        assert_eq!(signed, Some(saved), "what is called saved is what the receiver has signed for");
        assert!(self.has_anchored, "no request is taken before a session is in the anchor");
        assert!(self.adoption.is_none(), "a sender that has given answers adopts no other history");
        assert!(self.backfiller.prunable_through() <= saved.position, "nothing unsaved is due to be pruned");
    }

    fn check_session(&self) {
        let Some(session_state) = &self.session_state else { return };
        let (stage, anchoring) = (session_state.stage(), &self.anchoring);
        let is_anchored = anchoring.synced_lineage.anchor == session_state.generation;
        let is_confirmed = anchoring.synced_state.is_some_and(|state| state.confirmed != Generation::default());
        assert!(stage == Stage::Granted || is_anchored, "a session goes on only while the anchor has its generation");
        assert!(stage > Stage::Granted || !self.backlog.has_sent(), "nothing is sent before the session is anchored");
        assert!(stage < Stage::Confirmed || is_confirmed, "receipts count only once the receiver's anchor is known");
        assert!(stage < Stage::CaughtUp || !session_state.is_hiding, "a tail that is hidden has saved nothing");
    }
}
