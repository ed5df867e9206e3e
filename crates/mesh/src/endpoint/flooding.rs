//! The two ends of a round: the origin cuts chunks from its outbox, and the far end signs cumulative ACKs.

use std::time::Duration;

use scree_base::{Instant, decode, encode};

use super::MeshEndpoint;
use super::fallback::Confirmation;
use super::seal::Readers;
use crate::flood::tuning::{CHUNK_DATA_BYTES_MAX, CUMULATIVE_ACK_INTERVAL, PRUNED_ACK_INTERVAL};
use crate::flood::{News, Source};
use crate::mode::Layer;
use crate::wire::{Chunk, ChunkHeader, CumulativeAck, Part, RoundId, Share};

#[derive(Debug, Default)]
pub struct Flooding {
    pub source: Source,
    /// The far end's rounds in which chunks have come since the last cumulative ACK. There are no more than the node
    /// holds.
    owed: Vec<RoundId>,
    cumulative_ack_at: Instant,
}

impl Flooding {
    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.owed.is_empty()).then_some(self.cumulative_ack_at)
    }
}

impl MeshEndpoint {
    /// The beacon that names the round must have gone first.
    pub(super) fn send_chunks(&mut self, now: Instant) {
        let round = self.own_round();
        if let Some(confines) = self.fallback.confines.as_ref().filter(|_| self.slide.flooder.lacks_part(round)) {
            let part = self.slide.key.sign(Part { round, relays: confines.relays() });
            self.slide
                .flooder
                .handle_part(now, &self.slide.charter, part)
                .expect("the charter accepts the node's own key");
        }
        while let unsent_bytes = self.ticket.map_or(0, |_| self.outbox.unsent_bytes(CHUNK_DATA_BYTES_MAX))
            && let Some(bytes_max) = self.flooding.source.poll_cut(now, unsent_bytes)
        {
            let pieces = self.ticket.map_or(Vec::new(), |_| self.outbox.take_unsent(bytes_max, 0));
            let body = self.seal_body(now, &pieces);
            let number = self.flooding.source.handle_cut(now, &pieces, body.bytes.len());
            let header = ChunkHeader { round, number, body_hash: body.hash, payload_bytes: body.payload_bytes };
            self.router.traffic.guaranteed += 1;
            self.slide.share(now, round, Share::Chunk(Chunk { header: self.slide.key.sign(header), body: body.bytes }));
        }
        if self.flooding.source.poll_note(now) {
            let sealed = self.seal.seal(Readers::All, None, &(&self.status, self.presence.echo()), |_| {});
            let note = CumulativeAck { round, number: now.since_start().as_micros() as u64, sealed };
            self.slide.share(now, round, Share::Note(self.slide.key.sign(note)));
        }
    }

    pub(super) fn send_cumulative_acks(&mut self, now: Instant) {
        if self.flooding.poll_timeout().is_none_or(|at| now < at) {
            return;
        }
        let is_pruned = self.flooding.owed.iter().all(|round| round.is_pruned());
        self.flooding.cumulative_ack_at = now + if is_pruned { PRUNED_ACK_INTERVAL } else { CUMULATIVE_ACK_INTERVAL };
        for round in std::mem::take(&mut self.flooding.owed) {
            if let Some((extent, signer)) = self.slide.flooder.extent(round).zip(self.slide.flooder.signer(round)) {
                let sealed = self.confirm(
                    now,
                    (signer, round.incarnation),
                    None,
                    &encode(&self.slide.flooder.note_number(round)),
                );
                let cumulative_ack = self.slide.key.sign(CumulativeAck { round, number: extent.end, sealed });
                self.slide.share(now, round, Share::CumulativeAck(cumulative_ack));
            }
        }
    }

    pub(super) fn handle_flooded(&mut self, now: Instant, news: News) {
        match news {
            News::Chunk(Chunk { header, body }) => {
                let round = header.unverified().round;
                // Relays would drop what a cumulative ACK covers, before it has reached the machine that it is for.
                if self.open_body(now, body).is_some_and(|envelope| self.is_passed_over(&envelope)) {
                    return;
                }
                self.flooding.owed.retain(|&owed| owed != round && self.slide.flooder.extent(owed).is_some());
                self.flooding.owed.push(round);
            }
            News::Note(note) => {
                if let Some((incarnation, (status, echo), _)) = self.open(now, None, note.sealed) {
                    self.presence
                        .handle_packet(now, echo)
                        .into_iter()
                        .for_each(|at| self.incarnations.handle_sign(incarnation, at));
                    self.handle_status(now, incarnation, status);
                }
            }
            News::CumulativeAck(cumulative_ack) => self.handle_cumulative_ack(now, cumulative_ack),
        }
    }

    /// What is under way is of no use, as under a new ticket, or has been lost. All that is left goes again, in order.
    pub(super) fn restart_round(&mut self) {
        if self.layer() == Layer::Flooding {
            self.flooding.source.begin_round();
            self.outbox.handle_loss(0..self.outbox.end());
        }
    }

    /// Whether this node's own flooder has dropped chunks that are not confirmed.
    pub(super) fn is_round_lost(&self) -> bool {
        self.slide.flooder.extent(self.own_round()).map_or(0, |extent| extent.end) != self.flooding.source.end()
    }

    fn own_round(&self) -> RoundId {
        RoundId {
            origin: self.ends()[0],
            incarnation: self.slide.ledger.incarnation(),
            number: self.flooding.source.round(),
        }
    }

    /// Only the present round's count. So each was signed since the present ticket was taken up.
    fn handle_cumulative_ack(&mut self, now: Instant, CumulativeAck { round, number, sealed }: CumulativeAck) {
        let is_present = self.layer() == Layer::Flooding && round == self.own_round();
        let Some(cut_at) = is_present.then(|| self.flooding.source.handle_cumulative_ack(now, number)).flatten() else {
            return;
        };
        if let Some((incarnation, confirmation, note_number)) = self.open::<Confirmation>(now, None, sealed) {
            let noted_at = Instant::START + Duration::from_micros(decode(&note_number).unwrap_or(0));
            self.handle_confirmation(now, cut_at.max(noted_at), incarnation, confirmation);
            if self.flooding.source.is_overtaken(self.outbox.through()) {
                self.restart_round();
            }
        }
        // A deposed leader may have signed for chunks that its successor lacks.
        if self.flooding.source.has_gap(self.outbox.through()) && self.slide.charter.is_group(self.far_end) {
            self.restart_round();
        }
    }
}
