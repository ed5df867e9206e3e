//! Flooding's frames. They share the node's connections, and stay out of its books, so they can convict nobody.

use scree_base::Instant;

use super::{Arrival, Slide};
use crate::Connection;
use crate::wire::{Frame, Misbehavior, RoundId, Share};

impl Slide {
    /// An endpoint's own chunk or cumulative ACK.
    pub fn share(&mut self, now: Instant, round: RoundId, share: Share) {
        let taken = self.flooder.handle_share(now, &self.charter, (self.charter.node.end(), round), share);
        taken.expect("a node does not check its own work");
    }

    pub(super) fn handle_share(
        &mut self,
        now: Instant,
        call: Connection,
        (round, serial): (RoundId, u64),
        share: Share,
    ) -> Result<Option<Arrival>, Misbehavior> {
        let (before, is_question) = (self.flooder.extent(round), matches!(share, Share::Nothing));
        let bytes = if let Share::Chunk(chunk) = &share { chunk.body.len() } else { 0 };
        let news = self.flooder.handle_share(now, &self.charter, (call.peer, round), share)?;
        let has = self.flooder.extent(round);
        let answer = Frame::Has { round, serial, has };
        if has != before {
            self.links.keep(now, call);
            self.links.confirm(call, &answer, bytes);
        } else if is_question || has.is_none() {
            // An answer that is left out is made up for by the next.
            self.reply(now, call, &answer);
        } else {
            self.links.send(call, &answer);
        }
        Ok(news.map(Arrival::Flooded))
    }
}
