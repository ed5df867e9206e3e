//! The giver's side of a hand-over: offering held packets downhill, booking the answers, and reporting to the origin.

use std::time::Duration;

use scree_base::{Instant, NodeId, Signed};

use super::held::WayState;
use super::{JITTER, Progress, STANDBY_PING_INTERVAL, Slide};
use crate::Connection;
use crate::account::Custody;
use crate::trace::{self, Decision};
use crate::wire::{Course, Frame, Level, Misbehavior, Outcome, PacketId, Refusal, Report};

/// How often waiting packets, which rise with time, are looked at again.
const SLIDE_INTERVAL: Duration = Duration::from_millis(1);

impl Slide {
    /// Hands on, reports or discards each held packet, as is due.
    pub(super) fn slide(&mut self, now: Instant) {
        let mut backlog = self.backlog();
        let (mut index, mut slide_at) = (0, None);
        while let Some(held) = self.buffer.get(index) {
            let mut waiting = held.is_waiting(&self.links);
            if let Some(reason) = held.discard_reason(now, waiting) {
                self.ledger.discard(held.packet.id(), reason);
                self.report(now, index, Outcome::Discarded(reason));
                self.buffer.remove(index);
                backlog -= u32::from(waiting);
                continue;
            }
            self.report_if_held_up(now, index, waiting);
            if waiting && self.hand_over(now, index, backlog) {
                (backlog, waiting) = (backlog - 1, false);
            }
            slide_at = slide_at.into_iter().chain([self.next_look(now, index, waiting)]).min();
            index += 1;
        }
        self.slide_at = slide_at;
    }

    pub(super) fn handle_custody(
        &mut self,
        now: Instant,
        taker: NodeId,
        custody: Signed<Custody>,
        level: Level,
    ) -> Result<(), Misbehavior> {
        let (packet, link) = (custody.unverified().packet, self.links.entry(taker));
        if !link.handle_answer(now, Some(packet), level) {
            return Ok(());
        }
        // It is gone if another neighbour signed first, or if it expired.
        if let Some(index) = self.find(packet) {
            self.book_passed(taker, &custody)?;
            let (held, link) = (&self.buffer[index], self.links.entry(taker));
            link.handle_taken(held.weight_bytes());
            let queued = (now - (held.queued_since + link.idle_time(held.bytes()))).into();
            self.report(now, index, Outcome::Passed { custody, queued });
            self.buffer.remove(index);
        }
        self.slide(now);
        Ok(())
    }

    pub(super) fn handle_refusal(
        &mut self,
        now: Instant,
        peer: NodeId,
        packet: PacketId,
        reason: Refusal,
        level: Level,
    ) {
        if !self.links.entry(peer).handle_answer(now, Some(packet), level) {
            return;
        }
        if reason == Refusal::Full {
            self.links.entry(peer).handle_full(now);
        }
        if let Some(index) = self.find(packet) {
            let state = if reason == Refusal::Full { WayState::Open } else { WayState::Refused };
            self.buffer[index].mark(peer, WayState::Offered, state);
        }
        self.slide(now);
    }

    /// What was offered on a connection that has ended may be offered again on the next.
    pub(super) fn take_back(&mut self, now: Instant, peer: NodeId) {
        for held in self.buffer.iter_mut().filter(|held| held.exits.iter().any(|way| way.peer == peer)) {
            held.mark(peer, WayState::Offered, WayState::Open);
            if held.is_waiting(&self.links) {
                held.queued_since = now;
            }
        }
    }

    fn hand_over(&mut self, now: Instant, index: usize, backlog: u32) -> bool {
        let held = &mut self.buffer[index];
        let Some(peer) = held.lower_exit(now, &self.links, backlog) else {
            // Levels come only with answers, so a blocked node has to ask.
            held.exits.iter().for_each(|way| self.links.poke(now, way.peer, JITTER));
            return false;
        };
        trace::note(|| Decision::HandOver { exit: held.choice(&self.links, peer) });
        if held.is_stranded(&self.links) {
            held.queued_since = now;
        }
        held.mark(peer, WayState::Open, WayState::Offered);
        let dialled = Connection::dialled(peer);
        self.links.keep(now, dialled);
        self.links.poke(now, peer, STANDBY_PING_INTERVAL);
        self.links.entry(peer).ask(now, Some(held.packet.id()), held.bytes());
        self.links
            .send(dialled, &Frame::Offer { giver_life: self.ledger.life(), packet: held.packet.packet().clone() });
        true
    }

    /// Nobody asks for an endpoint's books, and its connection has shown who spoke. So it leaves the signature
    /// unchecked until that is to be evidence.
    pub(super) fn book_passed(&mut self, taker: NodeId, custody: &Signed<Custody>) -> Result<(), Misbehavior> {
        if !self.charter.node.is_relay() {
            return self.ledger.check_address(custody.unverified(), taker);
        }
        let untried = Err(Misbehavior::ForgedCustody);
        self.charter.accepted(taker).fold(untried, |booked, key| booked.or_else(|_| self.ledger.pass(custody, key)))
    }

    fn next_look(&self, now: Instant, index: usize, waiting: bool) -> Instant {
        let held = &self.buffer[index];
        let due = held.report_at.into_iter().fold(held.expires_at(waiting), Instant::min);
        match (waiting, held.has_live_exit(&self.links)) {
            (false, _) => due,
            (true, true) => due.min(now + SLIDE_INTERVAL),
            (true, false) => due.min(now + STANDBY_PING_INTERVAL),
        }
    }

    fn report_if_held_up(&mut self, now: Instant, index: usize, waiting: bool) {
        let held = &mut self.buffer[index];
        let blocked = || waiting && (held.is_stranded(&self.links) || !held.has_live_exit(&self.links));
        if held.report_at.is_some_and(|due| due <= now || blocked()) {
            held.report_at = None;
            self.report(now, index, Outcome::Holding);
        }
    }

    fn report(&mut self, now: Instant, index: usize, outcome: Outcome) {
        let held = &self.buffer[index];
        if let Course::Shaped(_) = held.packet.course {
            let mut report = Report { outcome, news: held.news(now, &self.links) };
            self.watch.tell(now, &self.links, &mut report.news);
            self.reports.push_back(Progress { packet: held.packet.id(), origin: held.packet.signer(), report });
        }
    }
}
