//! What holds of a backfiller between any two inputs. The simulators check it after every step.

use super::{Backfiller, Exchange};

impl Backfiller {
    pub fn check_invariants(&self) {
        self.check_leave_to_prune();
        let held = &self.inventory.held;
        assert!(self.holes.within(held).is_empty(), "what the log holds is no hole");
        assert!(self.unreadable.without(&self.holes).is_empty(), "only a hole is called unreadable");
        if self.has_looked_for_holes {
            assert!(self.retention.lost.within(held).is_empty(), "what the log holds is not called lost");
            assert!(self.retention.lost.within(&self.inventory.unreadable).is_empty(), "a read error is no loss");
            assert!(
                self.prunable_through() <= self.inventory.checkpoint_position,
                "a start needs all after the checkpoint"
            );
        }
        if let Some(Exchange { is_open, pull, .. }) = &self.exchange {
            assert!(*is_open || pull.is_none(), "nothing is asked for before the logs agree");
        }
    }

    /// Every build checks these before each tending, since a crash is better than a wrong removal.
    pub(super) fn check_leave_to_prune(&self) {
        let watermarks = self.retention.watermarks;
        assert!(watermarks.receiver <= watermarks.sender, "the sender needs nothing that the receiver has let go");
        assert!(self.fork.is_none() || !self.may_prune, "nothing is pruned once the logs are found to differ");
        if let Some(Exchange { denied, deferred, .. }) = &self.exchange {
            assert!(deferred.without(denied).is_empty(), "what was put off counts as denied, and so is not pruned");
        }
        if self.is_following() {
            assert!(self.exchange.is_none() && !self.may_prune, "only a leader deals with the far end");
        }
    }
}
