//! Turns pieces of the outbox into signed packets.

use std::ops::Range;
use std::sync::mpsc::{SyncSender, TrySendError};

use rand::Rng;
use scree_base::{Instant, NodeId};

use super::MeshEndpoint;
use super::seal::{Address, Envelope, Status};
use super::sealing::{Body, Draft, Numbering, Sealed, Sealing};
use crate::erasure::Shard;
use crate::mode::Layer;
use crate::outbox::length;
use crate::router::Plan;
use crate::wire::{Course, ForwardingGraph, Proof, VerifiedPacket};

impl MeshEndpoint {
    /// At high rates it then leaves encrypting and signing to another thread, which answers by
    /// [`MeshEndpoint::handle_sealed`]. Whatever that has no room for, it still does itself.
    pub fn with_sealer(mut self, sealer: SyncSender<Box<Sealing>>) -> MeshEndpoint {
        self.sealer = Some(sealer);
        self
    }

    /// Packets of an earlier term, key or turn have been given up already.
    pub fn handle_sealed(&mut self, now: Instant, Sealed(packets): Sealed) {
        for packet in packets {
            let is_own =
                packet.incarnation == self.slide.ledger.incarnation() && packet.signer() == self.slide.key.public();
            if is_own && self.layer() == Layer::Fast {
                self.slide.hold(now, packet, None);
            }
        }
    }

    pub(super) fn send_on_router(&mut self, now: Instant) {
        self.router.handle_passed(std::mem::take(&mut self.slide.signed_bytes));
        self.slide.repeated_bytes_max = self.router.handle_repeats(std::mem::take(&mut self.slide.repeated_bytes));
        self.ways_back.take(now).for_each(|relays| self.router.handle_way_back(now, &relays));
        let plans = self.router.poll_plans(now, &mut self.outbox, self.serial + 1);
        self.launch(now, plans);
        self.gauge_line(now, None);
        if let Some(auditor) = &mut self.auditor
            && let Some((suspect, tried)) = auditor
                .poll_request(now, self.router.audit_interval(), |relay| !self.router.is_freshly_excluded(now, relay))
            && let Some((plan, relays)) = self.router.plan_audit(suspect, tried, self.serial + 1, &self.outbox)
        {
            tried.extend(relays);
            self.launch(now, vec![plan]);
        }
    }

    /// `oncoming` is that of a packet of the far end's, if it is those that fill the line.
    pub(super) fn gauge_line(&mut self, now: Instant, oncoming: Option<&ForwardingGraph>) {
        while let Some((peer, idle_time)) = self.router.poll_ping(now, oncoming, self.slide.charter.links()) {
            self.slide.links.poke(now, peer, idle_time);
        }
    }

    pub(super) fn seal_body(&mut self, now: Instant, ranges: &[Range<u64>]) -> Body {
        self.draft(now, ranges, Shard::PLAIN).seal(&mut self.seal).remove(0)
    }

    fn draft(&mut self, now: Instant, ranges: &[Range<u64>], first @ Shard { code, index }: Shard) -> Draft {
        let shards = index..if first.is_parity() { code.shards } else { index + 1 };
        let envelopes = shards.map(|index| self.envelope(now, ranges, code.shard(index))).collect();
        Draft { envelopes, pieces: ranges.iter().map(|range| self.outbox.slice(range)).collect() }
    }

    fn envelope(&mut self, now: Instant, ranges: &[Range<u64>], shard: Option<Shard>) -> Envelope {
        let pieces = ranges.iter().map(|range| (range.start, length(range) as u32)).collect();
        scree_base::stamp!("cut {}", ranges.last().map_or(0, |range| range.end));
        let address = Address::new(self.ticket, self.incarnations.twins(self.session).collect());
        let (cumulative_ack, status, proof) =
            (self.outbox.cumulative_ack(), self.next_status(now), Proof(self.rng.random()));
        let (exclusion, echo) = (self.next_exclusion(now), self.presence.echo());
        Envelope { address, cumulative_ack, pieces, shard, status, proof, exclusion, echo }
    }

    pub(super) fn sign_body(&mut self, body: &Body, course: Course) -> VerifiedPacket {
        let header = self.numbering().next_header(body, course);
        self.serial += 1;
        VerifiedPacket::sign(&self.slide.key, header, body.bytes.clone())
    }

    fn numbering(&self) -> Numbering {
        Numbering { origin: self.slide.charter.node, incarnation: self.slide.ledger.incarnation(), serial: self.serial }
    }

    fn launch(&mut self, now: Instant, plans: Vec<Plan>) {
        if plans.is_empty() {
            return;
        }
        let mut sealing = self.prepare(now, plans);
        if let Some(sealer) = self.sealer.as_ref().filter(|_| self.router.is_worth_a_sealer()) {
            match sealer.try_send(sealing) {
                Ok(()) => return,
                Err(TrySendError::Full(refused) | TrySendError::Disconnected(refused)) => sealing = refused,
            }
        }
        sealing.run().0.into_iter().for_each(|packet| self.slide.hold(now, packet, None));
    }

    pub(super) fn prepare(&mut self, now: Instant, plans: Vec<Plan>) -> Box<Sealing> {
        let (numbering, mut drafts) = (self.numbering(), Vec::new());
        for Plan { pieces, first, courses } in plans {
            let draft = self.draft(now, &pieces, first);
            self.serial += courses.len() as u64;
            drafts.push((draft, courses));
        }
        Box::new(Sealing::new(&mut self.seal, self.slide.key.clone(), numbering, drafts))
    }

    /// The far end ignores the blank one, as it does before the first is set.
    fn next_status(&mut self, now: Instant) -> Status {
        let is_due = self.reminders.poll_due(now, (self.status.version, self.ticket), self.serial + 1);
        let is_backlog = self.layer() == Layer::Fast && self.outbox.next_unsent(1).is_some();
        if is_backlog && !is_due { Status::default() } else { self.status.clone() }
    }

    fn next_exclusion(&mut self, now: Instant) -> Option<(NodeId, u32)> {
        let (relay, until) = std::iter::from_fn(|| self.exclusions.pop_front()).find(|&(_, until)| now < until)?;
        self.exclusions.push_back((relay, until));
        Some((relay, (until - now).as_secs().try_into().unwrap_or(u32::MAX)))
    }
}
