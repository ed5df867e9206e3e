//! Tells a frame that is lost from one that is still crossing a narrow line, without timing either.
//!
//! Behind its frames on the bulk lane a member sends a marker, which costs next to nothing to repeat. Once that is echoed,
//! all before it has arrived or is lost, and only then is anything sent again. A lane that reorders only causes repeats.

use scree_base::PublicKey;

use super::Member;
use crate::limits::{CROSSING_TICKS, HEARTBEAT_TICKS, MARKER_TICKS_MAX};
use crate::roster::Seat;
use crate::wire::{Body, Crossing};

/// The bulk lane to one incarnation, and back.
#[derive(Clone, Copy, Default)]
pub struct Passage {
    /// Frames are counted. These are the last of the log's, the last of the application's long ones, and the last that is
    /// known to have passed.
    order: u64,
    direct: u64,
    passed: u64,
    /// Since when a marker has been awaited, and when the next is due.
    awaited_since: Option<u64>,
    marker_at: u64,
    /// How often this member has got a part of a frame from the peer, and how often the peer has from this member.
    parts_got: u64,
    parts_given: u64,
    moves_until: u64,
}

impl Passage {
    pub fn note_order(&mut self) {
        self.order = self.sent() + 1;
    }

    pub fn note_direct(&mut self) {
        self.direct = self.sent() + 1;
    }

    /// An append, a snapshot or a reset may still be on its way.
    pub fn has_order(&self) -> bool {
        self.passed < self.order
    }

    pub fn has_direct(&self) -> bool {
        self.passed < self.direct
    }

    /// A long frame has lately been seen to move.
    pub fn is_moving(&self, tick: u64) -> bool {
        tick < self.moves_until
    }

    fn sent(&self) -> u64 {
        self.order.max(self.direct)
    }
}

impl Member {
    /// A hint from the transport, a few times a second, that a long frame from this peer is arriving.
    pub fn handle_part(&mut self, from: &PublicKey) {
        if let Some(seat) = self.config.roster.seat_of(from).filter(|&seat| seat != self.seat && !self.is_retired()) {
            self.peers[seat].passage.parts_got += 1;
            self.send(seat, Body::Crossing(Crossing::Parts(self.peers[seat].passage.parts_got)), Vec::new());
        }
    }

    pub(super) fn handle_crossing(&mut self, seat: Seat, crossing: Crossing) {
        let passage = &mut self.peers[seat].passage;
        match crossing {
            Crossing::Marker(count) => self.send(seat, Body::Crossing(Crossing::Echo(count)), Vec::new()),
            Crossing::Echo(count) if count > passage.passed => {
                (passage.passed, passage.awaited_since, passage.marker_at) = (count.min(passage.sent()), None, 0);
            }
            Crossing::Parts(count) if count != passage.parts_given => {
                (passage.parts_given, passage.moves_until) = (count, self.tick + CROSSING_TICKS);
            }
            Crossing::Echo(_) | Crossing::Parts(_) => {}
        }
    }

    /// With each heartbeat, and more rarely while none comes back from a peer that is heard.
    pub(super) fn send_markers(&mut self) {
        for seat in self.others() {
            let (tick, is_heard) = (self.tick, self.peers[seat].is_heard(self.tick));
            let passage = &mut self.peers[seat].passage;
            if !is_heard {
                (passage.awaited_since, passage.marker_at) = (None, 0);
            } else if passage.passed < passage.sent() && passage.marker_at <= tick {
                let waited = tick - *passage.awaited_since.get_or_insert(tick);
                passage.marker_at = tick + (waited / 4).clamp(HEARTBEAT_TICKS, MARKER_TICKS_MAX);
                let marker = Crossing::Marker(passage.sent());
                self.send(seat, Body::Crossing(marker), Vec::new());
            }
        }
    }
}
