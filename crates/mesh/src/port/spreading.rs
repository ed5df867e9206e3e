//! The two ends of a round: the origin cuts chunks from its outbox, and the far end signs floors.

use std::time::Duration;

use scree_base::{Instant, decode, encode};

use super::Port;
use super::guarantee::Confirmation;
use super::seal::Readers;
use crate::flood::tuning::{CHUNK_DATA_BYTES_MAX, FLOOR_INTERVAL};
use crate::flood::{News, Source};
use crate::mode::Layer;
use crate::wire::{Chunk, ChunkHeader, Floor, RoundId, Share};

#[derive(Debug, Default)]
pub struct Spreading {
    pub source: Source,
    /// The far end's rounds in which chunks have come since the last floor. There are no more than the node holds.
    owed: Vec<RoundId>,
    floor_at: Instant,
}

impl Spreading {
    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.owed.is_empty()).then_some(self.floor_at)
    }
}

impl Port {
    /// The beacon that names the round must have gone first.
    pub(super) fn send_chunks(&mut self, now: Instant) {
        let round = self.own_round();
        while let unsent_bytes = self.ticket.map_or(0, |_| self.outbox.unsent_bytes(CHUNK_DATA_BYTES_MAX))
            && let Some(bytes_max) = self.spreading.source.poll_cut(now, unsent_bytes)
        {
            let pieces = self.ticket.map_or(Vec::new(), |_| self.outbox.take_unsent(bytes_max, 0));
            let body = self.seal_body(now, &pieces);
            let number = self.spreading.source.handle_cut(now, &pieces, body.bytes.len());
            let header = ChunkHeader { round, number, body_hash: body.hash, payload_bytes: body.payload_bytes };
            self.router.traffic.guaranteed += 1;
            self.slide.share(now, round, Share::Chunk(Chunk { header: self.slide.key.sign(header), body: body.bytes }));
        }
        if self.spreading.source.poll_note(now) {
            let sealed = self.seal.seal(Readers::All, None, &(&self.status, self.presence.echo()), |_| {});
            let note = Floor { round, number: now.since_start().as_micros() as u64, sealed };
            self.slide.share(now, round, Share::Note(self.slide.key.sign(note)));
        }
    }

    pub(super) fn send_floors(&mut self, now: Instant) {
        if self.spreading.poll_timeout().is_none_or(|at| now < at) {
            return;
        }
        self.spreading.floor_at = now + FLOOR_INTERVAL;
        for round in std::mem::take(&mut self.spreading.owed) {
            if let Some((extent, signer)) = self.slide.spreader.extent(round).zip(self.slide.spreader.signer(round)) {
                let sealed =
                    self.confirm(now, (signer, round.life), None, &encode(&self.slide.spreader.note_number(round)));
                let floor = self.slide.key.sign(Floor { round, number: extent.end, sealed });
                self.slide.share(now, round, Share::Floor(floor));
            }
        }
    }

    pub(super) fn handle_spread(&mut self, now: Instant, news: News) {
        match news {
            News::Chunk(Chunk { header, body }) => {
                let round = header.unverified().round;
                // Relays would drop what a floor covers, before it has reached the machine that it is for.
                if self.open_body(now, body).is_some_and(|envelope| self.is_passed_over(&envelope)) {
                    return;
                }
                self.spreading.owed.retain(|&owed| owed != round && self.slide.spreader.extent(owed).is_some());
                self.spreading.owed.push(round);
            }
            News::Note(note) => {
                if let Some((life, (status, echo), _)) = self.open(now, None, note.sealed) {
                    self.presence.handle_packet(now, echo).into_iter().for_each(|at| self.lives.handle_sign(life, at));
                    self.handle_status(now, life, status);
                }
            }
            News::Floor(floor) => self.handle_floor(now, floor),
        }
    }

    /// What is under way is of no use, as under a new ticket, or has been lost. All that is left goes again, in order.
    pub(super) fn restart_round(&mut self) {
        if self.layer() == Layer::Spreading {
            self.spreading.source.begin_round();
            self.outbox.handle_loss(0..self.outbox.end());
        }
    }

    /// Whether this node's own spreader has dropped chunks that are not confirmed.
    pub(super) fn is_round_lost(&self) -> bool {
        self.slide.spreader.extent(self.own_round()).map_or(0, |extent| extent.end) != self.spreading.source.end()
    }

    fn own_round(&self) -> RoundId {
        RoundId { origin: self.ends()[0], life: self.slide.ledger.life(), number: self.spreading.source.round() }
    }

    /// Only the present round's count. So each was signed since the present ticket was taken up.
    fn handle_floor(&mut self, now: Instant, Floor { round, number, sealed }: Floor) {
        let is_present = self.layer() == Layer::Spreading && round == self.own_round();
        let Some(cut_at) = is_present.then(|| self.spreading.source.handle_floor(now, number)).flatten() else {
            return;
        };
        if let Some((life, confirmation, note_number)) = self.open::<Confirmation>(now, None, sealed) {
            let noted_at = Instant::START + Duration::from_micros(decode(&note_number).unwrap_or(0));
            self.handle_confirmation(now, cut_at.max(noted_at), life, confirmation);
            if self.spreading.source.is_overtaken(self.outbox.through()) {
                self.restart_round();
            }
        }
        // A deposed leader may have signed for chunks that its successor lacks.
        if self.spreading.source.has_gap(self.outbox.through()) && self.slide.charter.is_group(self.far_end) {
            self.restart_round();
        }
    }
}
