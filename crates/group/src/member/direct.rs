//! The application's own messages between members, such as for the batches before a snapshot.

use bytes::Bytes;
use scree_base::Incarnation;

use super::Member;
use crate::limits::DIRECTS_QUEUED_MAX;
use crate::roster::Seat;
use crate::wire::Body;

impl Member {
    /// That of a peer that is being heard. What an earlier one has said of its disk no longer holds.
    pub fn incarnation_of(&self, seat: Seat) -> Option<Incarnation> {
        self.peers[seat].incarnation.filter(|_| self.peers[seat].is_heard(self.tick) && !self.is_retired())
    }

    /// It is only for the peer's present incarnation. Like any frame it may be lost, repeated or overtaken, and it
    /// shares a lane with appends. The peer refuses more than [`DIRECT_BYTES_MAX`](crate::DIRECT_BYTES_MAX).
    pub fn send_direct(&mut self, to: Seat, blobs: Vec<Bytes>) {
        if self.incarnation_of(to).is_some() {
            if blobs.len() > 1 {
                self.peers[to].passage.note_direct();
            }
            self.send(to, Body::Direct, blobs);
        }
    }

    /// Whether one of several blobs may still be on its way. Another would only queue behind it.
    pub fn is_direct_under_way(&self, to: Seat) -> bool {
        self.peers[to].passage.has_direct()
    }

    pub fn poll_direct(&mut self) -> Option<(Seat, Vec<Bytes>)> {
        let is_of_present_incarnation =
            |(seat, incarnation, _): &(Seat, _, _)| self.peers[*seat].incarnation == *incarnation;
        std::iter::from_fn(|| self.directs.pop_front())
            .find(is_of_present_incarnation)
            .map(|(seat, _, blobs)| (seat, blobs))
    }

    pub(super) fn handle_direct(&mut self, seat: Seat, blobs: Vec<Bytes>) {
        if self.directs.len() < DIRECTS_QUEUED_MAX {
            self.directs.push_back((seat, self.peers[seat].incarnation, blobs));
        }
    }
}
