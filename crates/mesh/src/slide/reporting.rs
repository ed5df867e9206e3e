//! Every packet is reported on, to all who brought it: when its downstream node reports, or else at its deadline.

use scree_base::{Instant, NodeId};

use super::Slide;
use super::link::Subject;
use super::links::Rank;
use crate::Connection;
use crate::limits::FLOOD_LINKS_MAX;
use crate::wire::{Frame, Hop, Mac, Misbehavior, Outcome, PacketId, Report};

/// On a packet of this node's own. The last hop is its own, and the others are unchecked.
pub struct Returned {
    pub packet: PacketId,
    pub serial: u64,
    pub report: Report,
}

impl Slide {
    /// For the packet's goal.
    pub fn report(&mut self, now: Instant, packet: PacketId, outcome: Outcome) {
        self.send_back(now, packet, Report::new(outcome), None);
    }

    pub fn poll_returned(&mut self) -> Option<Returned> {
        self.returned.pop_front()
    }

    pub(super) fn handle_report(
        &mut self,
        now: Instant,
        downstream: NodeId,
        packet: PacketId,
        report: Report,
    ) -> Result<(), Misbehavior> {
        let Some(transit) = self.transits.get_mut(packet).filter(|transit| transit.has_downstream(downstream)) else {
            return Ok(());
        };
        if transit.admit(now, downstream, &report)? {
            self.pass_back(now, packet, downstream, report);
        }
        self.links.handle_reply(now, downstream, Subject::Packet(packet));
        Ok(())
    }

    pub(super) fn report_own(&mut self, now: Instant, packet: PacketId, downstream: NodeId, outcome: Outcome) {
        let report = Report::new(outcome);
        if self.transits.get_mut(packet).is_some_and(|transit| transit.admit(now, downstream, &report) == Ok(true)) {
            self.pass_back(now, packet, downstream, report);
        }
    }

    pub(super) fn handle_deadline(&mut self, now: Instant, packet: PacketId) {
        if let Some(transit) = self.transits.get_mut(packet)
            && let Some(downstream) = transit.downstreams.last().map(|downstream| downstream.peer)
        {
            let (rtt, custody) =
                (self.links.entry(downstream).rtt(now).map(Into::into), std::mem::take(&mut transit.custody));
            let rtt = rtt.or(self.find(packet).is_none().then_some(Outcome::DOWN_SINCE_TAKEN));
            self.report_own(now, packet, downstream, Outcome::Timeout { rtt, custody });
        }
        self.release(packet);
    }

    /// The packet has come again, on another call. An earlier one in the same name may be a thief's, or may have ended.
    pub(super) fn add_upstream(&mut self, now: Instant, packet: PacketId, upstream: Connection) {
        let Some(transit) = self.transits.get_mut(packet) else { return };
        if transit.upstreams.is_empty() || transit.upstreams.iter().any(|&(call, _)| call == upstream) {
            return;
        }
        // Any neighbour can bring a flood again, however much later.
        let has_room = transit.upstreams.len() < FLOOD_LINKS_MAX;
        transit
            .upstreams
            .retain(|&(call, _)| has_room && call.peer != upstream.peer || self.links.allowance(call).is_some());
        transit.upstreams.push((upstream, now));
        if let Some((report, hop)) = transit.is_reported.then(|| self.transits.latest_report(packet)).flatten() {
            self.send_to(now, packet, (upstream, now), (report, hop), Rank::Spare);
        }
    }

    fn pass_back(&mut self, now: Instant, packet: PacketId, downstream: NodeId, report: Report) {
        let Some(transit) = self.transits.get(packet) else { return };
        let handed_at =
            transit.downstreams.iter().find(|it| it.peer == downstream).map_or(now, |downstream| downstream.since);
        let (waited, took) = ((now - transit.taken_at).into(), (now - handed_at).into());
        let hop = Hop { downstream, waited, took, is_superseded: !transit.is_with(downstream), mac: Mac::default() };
        self.send_back(now, packet, report, Some(hop));
    }

    fn send_back(&mut self, now: Instant, packet: PacketId, mut report: Report, hop: Option<Hop>) {
        let Some(transit) = self.transits.get_mut(packet) else { return };
        let (upstreams, serial, is_flood) = (transit.upstreams.clone(), transit.serial, transit.is_flood());
        let is_hint = matches!(report.outcome, Outcome::Stalled { .. });
        let rank = if is_hint || transit.is_reported { Rank::Spare } else { Rank::First };
        if !is_hint {
            (transit.is_reported, transit.custody) = (true, Vec::new());
            if !upstreams.is_empty() {
                self.transits.keep_report(packet, report.clone(), hop);
            }
            // A flood still waits for the links that are being dialled.
            if !is_flood {
                self.transits.cancel_deadline(packet);
                self.release(packet);
            }
        }
        upstreams.iter().for_each(|&upstream| self.send_to(now, packet, upstream, (report.clone(), hop), rank));
        if upstreams.is_empty() {
            report.hops.extend(hop);
            self.returned.push_back(Returned { packet, serial, report });
        }
    }

    fn send_to(
        &mut self,
        now: Instant,
        packet: PacketId,
        (upstream, since): (Connection, Instant),
        (mut report, hop): (Report, Option<Hop>),
        rank: Rank,
    ) {
        if let Some((hop, key)) = hop.zip(self.transits.get(packet).and_then(|transit| transit.key.as_ref())) {
            report.wrap(key, packet, upstream.peer, Hop { waited: (now - since).into(), ..hop });
        }
        self.links.send_back(now, upstream, &Frame::Report { packet, report }, rank);
        self.owed.handle_report(now, upstream, packet);
    }
}
