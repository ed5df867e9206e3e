//! What a port does with what reaches it: the far end's packets, and the notes about its own.

use std::time::Duration;

use scree_base::{Instant, Life, NodeId};

use super::acks::WayBack;
use super::seal::{Ack, Arrivals, Envelope, Status, Ticket};
use super::{Event, Port};
use crate::Connection;
use crate::account::{Conviction, Discard};
use crate::limits::{LIVES_MAX, WATCHED_LINKS_MAX};
use crate::slide::Arrival;
use crate::wire::{Frame, LinkNews, Note, Outcome, PacketId, Report, ReportKey, SealedReport, VerifiedPacket};

impl Port {
    pub(super) fn handle_arrival(&mut self, now: Instant, arrival: Arrival) {
        match arrival {
            Arrival::Packet { giver, packet } => self.handle_packet(now, giver, packet),
            Arrival::Flood { trail, packet, .. } => self.handle_flood(now, trail, &packet),
            Arrival::Note { from, packet, note } => self.handle_note(now, from, packet, note),
        }
    }

    pub(super) fn send_acks(&mut self, now: Instant) {
        while let Some(WayBack { packet, life, giver }) = self.acks.poll(now) {
            let ack = self.ack(life);
            let note = Note::Ack(self.seal.seal(Some(packet), &ack, |_| {}));
            self.slide.links.send_back(now, giver, &Frame::Note { packet, note });
        }
    }

    /// The origin is the first custodian of its packets, and reports to itself.
    pub(super) fn drain_own_reports(&mut self, now: Instant) {
        while let Some(progress) = self.slide.poll_progress() {
            self.handle_report(now, progress.packet, self.slide.charter.node, &progress.report);
        }
    }

    pub(super) fn handle_news(&mut self, now: Instant, reporter: NodeId, news: LinkNews) {
        if self.terrain.handle_news(now, reporter, news).is_some_and(|link| self.lanes.uses_link(link)) {
            self.lanes.invalidate();
        }
    }

    fn handle_packet(&mut self, now: Instant, giver: Connection, packet: VerifiedPacket) {
        self.slide.ledger.discard(packet.id(), Discard::Arrived);
        if packet.timetable().is_some() {
            return self.handle_timed_packet(now, giver, packet);
        }
        let (events_before, way) = (self.events.len(), WayBack { packet: packet.id(), life: packet.life, giver });
        if self.unpack(now, packet).is_some() {
            let completed_items = self.events.range(events_before..).any(|event| matches!(event, Event::Item(_)));
            self.acks.handle_packet(now, way, completed_items);
        }
    }

    pub(super) fn unpack(&mut self, now: Instant, packet: VerifiedPacket) -> Option<Envelope> {
        let body = Some(packet).filter(|packet| packet.origin == self.far_end)?.into_body();
        let Some((life, envelope, data)) = self.seal.open::<Envelope>(None, body) else {
            self.misheard_at = now;
            return None;
        };
        self.heard_at = now;
        if let Some(assembly) = self.inbox.admit(life, envelope.ticket, &mut self.rng) {
            assembly.insert(&envelope, data);
            let items: Vec<_> = std::iter::from_fn(|| assembly.poll_item()).collect();
            // The status first, since it may say how to read the items.
            self.handle_status(life, envelope.status.clone());
            self.events.extend(items.into_iter().map(Event::Item));
            if let Some((relay, left_s)) =
                envelope.exclusion.filter(|&(relay, _)| !self.terrain.is_excluded(now, relay))
            {
                self.exclude(relay, now + Duration::from_secs(left_s.into()));
            }
        }
        Some(envelope)
    }

    pub(super) fn ack(&self, life: Life) -> Ack {
        let (ticket, through) = self.inbox.standing(life);
        let mut arrivals = Arrivals::default();
        if let Some(window) = self.slide.seen.window(life) {
            arrivals.first_word = (window.highest() / 64 + 1).saturating_sub(arrivals.words.len() as u64);
            arrivals.words = std::array::from_fn(|index| window.word(arrivals.first_word + index as u64));
        }
        Ack { ticket, through, arrivals, status: self.status.clone() }
    }

    fn handle_note(&mut self, now: Instant, from: NodeId, packet: PacketId, note: Note) {
        let Some(flight) = self.flights.get_mut(packet) else { return };
        if !flight.pay_for_note(from, &note) {
            return;
        }
        let ticket = flight.cargo.ticket;
        match note {
            Note::Report(sealed) if flight.route.as_ref().is_some_and(|route| route.next(sealed.relay).is_some()) => {
                let relay = sealed.relay;
                if let Some(report) = self.open_report(packet, sealed) {
                    self.handle_report(now, packet, relay, &report);
                }
            }
            Note::Ack(sealed) => {
                if let Some((life, ack, _)) = self.seal.open(Some(packet), sealed) {
                    self.handle_ack(now, (packet, ticket), life, ack);
                }
            }
            Note::Record(record)
                if flight.route.as_ref().is_some_and(|route| route.map.goal == record.unverified().relay) =>
            {
                let conviction =
                    self.auditor.as_mut().and_then(|auditor| auditor.handle_record(&self.slide.charter, record));
                self.announce(now, conviction);
            }
            Note::Report(_) | Note::Record(_) => {}
        }
    }

    fn open_report(&mut self, packet: PacketId, sealed: SealedReport) -> Option<Report> {
        self.report_key(sealed.relay)?.open(packet, sealed)
    }

    pub(super) fn report_key(&mut self, relay: NodeId) -> Option<&ReportKey> {
        let keys = self.slide.charter.keys(relay).filter(|_| relay.is_relay())?;
        Some(self.report_keys.entry(relay).or_insert_with(|| ReportKey::new(&self.slide.key, keys)))
    }

    fn handle_report(&mut self, now: Instant, packet: PacketId, reporter: NodeId, report: &Report) {
        let Some(route) = self.flights.get(packet).and_then(|flight| flight.route.clone()) else { return };
        for &news in report.news.iter().take(route.exits_from(reporter) + WATCHED_LINKS_MAX) {
            self.handle_news(now, reporter, news);
        }
        let hindered = self
            .flights
            .get_mut(packet)
            .and_then(|flight| flight.handle_report(now, &mut self.terrain, reporter, report));
        if hindered.is_some_and(|link| self.lanes.uses_link(link)) {
            self.lanes.invalidate();
        }
        if let (Outcome::Passed { custody, .. }, Some(auditor)) = (&report.outcome, &mut self.auditor) {
            let conviction = auditor.handle_custody(now, &self.slide.charter, reporter, custody);
            self.announce(now, conviction);
        }
    }

    /// `ticket` is the one that the packet was sent under.
    pub(super) fn handle_ack(
        &mut self,
        now: Instant,
        (packet, ticket): (PacketId, Option<Ticket>),
        life: Life,
        ack: Ack,
    ) {
        self.heard_at = now;
        self.flights.get(packet).inspect(|flight| self.guarantee.handle_answered(flight.sent_at));
        // An answer to a packet sent under an older ticket may be older than the present ticket.
        if ticket == self.ticket && self.ticket != Some(ack.ticket) {
            self.adopt_ticket(ack.ticket);
        }
        let arrived = self.flights.handle_ack(now, (&mut self.terrain, &mut self.lanes), packet, &ack);
        if self.ticket != Some(ack.ticket) {
            return;
        }
        let through = self.outbox.through();
        let fresh_bytes: u64 =
            arrived.into_iter().chain(Some(0..ack.through)).map(|range| self.outbox.handle_ack(range)).sum();
        self.delivered_bytes += fresh_bytes;
        self.pace.handle_acked(now, self.rtt_scale(), fresh_bytes);
        if fresh_bytes > 0 {
            self.search.handle_delivery(now);
        }
        if self.outbox.is_empty() || self.outbox.through() > through {
            self.search.handle_progress(now);
        }
        self.handle_status(life, ack.status);
    }

    /// The far end has lost its buffer, or has only now given us one.
    pub(super) fn adopt_ticket(&mut self, ticket: Ticket) {
        self.ticket = Some(ticket);
        self.abandon_ladder_flights();
        self.outbox.rewind();
        self.rhythm.status_changed = true;
    }

    /// A status is given again after one of another life. That may be a dead life's, which relays have held back.
    pub(super) fn handle_status(&mut self, life: Life, status: Status) {
        let known = self.far_versions.iter().find(|(known, _)| *known == life).map_or(0, |(_, version)| *version);
        if status.version >= known.max(1) && self.far_versions.front() != Some(&(life, status.version)) {
            self.far_versions.retain(|(known, _)| *known != life);
            self.far_versions.push_front((life, status.version));
            self.far_versions.truncate(LIVES_MAX);
            self.events.push_back(Event::Status(status.bytes));
        }
    }

    fn announce(&mut self, now: Instant, conviction: Option<Conviction>) {
        let is_news = |conviction: &Conviction| !self.terrain.is_excluded(now, conviction.verdict.relay);
        self.events.extend(conviction.filter(is_news).map(Box::new).map(Event::Convicted));
    }
}
