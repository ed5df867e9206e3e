//! Attacks that speak in the name of others, without their keys or with them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use scree_base::{Incarnation, Instant, NodeId, Signed};
use scree_mesh::Connection;
use scree_mesh::account::{Custody, Discards, Record, Tally};
use scree_mesh::wire::{
    Answer, Beacon, Course, Delivery, Frame, Micros, Mode, Outcome, Packet, PacketId, Proof, Report, SignedHeader,
    VerifiedPacket,
};

use super::Tactic;
use crate::gang::Flag;
use crate::host::Host;
use crate::visit::{Visit, planned_path};

/// Lies ride on real packets, since a report on any other has no way back. This often at most.
const LIE_INTERVAL: Duration = Duration::from_millis(10);
/// A forged packet or signature costs the forger a connection, and with it the chance to do more.
const FORGED_PACKET_ONE_IN: u32 = 8;
/// An upstream node checks only the latest, and only now and then.
const FORGED_CUSTODY_ONE_IN: u32 = 2;
/// Beyond this, some delivery gets through.
const TIMED_OUT_MAX: usize = 4096;

/// Has no key but its own, so all that it says in another's name has a false signature.
#[derive(Default)]
pub struct Forge(Liar);

impl Tactic for Forge {
    fn admits(&mut self, _: &mut Host, _: Instant, _: NodeId, frame: &Frame) -> bool {
        self.0.listen(frame);
        true
    }

    fn handle_packet(&mut self, host: &mut Host, now: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if self.0.takes_turn(now) {
            if let Some(visit) = Visit::of(host, &packet) {
                let frame = forged_timed_frame(host, &visit, &packet);
                host.send_at(now, visit.upstream, frame);
            } else {
                forge_report(host, &self.0, upstream, &packet);
            }
            if host.rng.random_ratio(1, FORGED_PACKET_ONE_IN) {
                forge_packet(host, &packet);
            }
        }
        host.forward(upstream, packet);
    }

    fn rewrite(&mut self, host: &mut Host, _: Instant, _: Connection, mut frame: Frame) -> Option<Frame> {
        // An upstream node that booked this would have a false record.
        if let Frame::Custody(custody) = &mut frame
            && host.rng.random_ratio(1, FORGED_CUSTODY_ONE_IN)
        {
            *custody = Signed::from_parts(custody.unverified().clone(), host.rng.random());
        }
        Some(frame)
    }
}

/// An early timeout with statements in the downstream node's name, a hint or a damning record, or at the cost of the
/// connection an acknowledgement.
fn forge_report(host: &mut Host, liar: &Liar, upstream: NodeId, packet: &VerifiedPacket) {
    let Some(&link @ [_, victim]) = planned_path(packet, host.name()).first_chunk() else { return };
    let (incarnation, serial) = liar.occasion(host, victim);
    let outcome = match host.rng.random_range(0..2 * FORGED_PACKET_ONE_IN) {
        0 => Outcome::Delivered { proof: Proof(host.rng.random()), ack: host.random_bytes(120) },
        1..4 => Outcome::Record(
            Signed::from_parts(false_record(host, victim, incarnation, packet), host.rng.random()).into(),
        ),
        4..8 => Outcome::Stalled { is_stuck: true },
        _ => {
            let custody = false_custody(host, victim, (incarnation, serial), packet);
            Outcome::Timeout { rtt: None, custody: custody.map(|it| Signed::from_parts(it, host.rng.random())).into() }
        }
    };
    let story = host.story(upstream, packet, &link, outcome);
    host.inject(upstream, &story);
}

/// Mostly a timeout in the name of the relays further on. A false delivery or beacon costs the connection.
fn forged_timed_frame(host: &mut Host, visit: &Visit, packet: &VerifiedPacket) -> Frame {
    match host.rng.random_range(0..2 * FORGED_PACKET_ONE_IN) {
        0 => {
            let delivery = Delivery { packet: packet.id(), sealed: host.random_bytes(120) };
            Frame::Answer { packet: packet.id(), answer: Answer::Delivered(host.key.sign(delivery)) }
        }
        1 => {
            let (origin, incarnation) = (packet.origin, packet.incarnation);
            Frame::Beacon(host.key.sign(Beacon {
                origin,
                epoch: u64::MAX,
                incarnation,
                time_us: u64::MAX,
                mode: Mode::Exclusive,
            }))
        }
        _ => {
            let false_macs = (visit.here + 2..visit.path.len()).map(|_| host.rng.random()).collect();
            visit.timeout(host, visit.here, false_macs)
        }
    }
}

/// A packet from far in the future, with a body or a course of the forger's, under the real one's signature or its own.
fn forge_packet(host: &mut Host, model: &VerifiedPacket) {
    let Some(target) = host.next_hops(model).pop().or_else(|| host.any_victim()) else { return };
    let (mut header, mut body) = (model.packet().header.unverified().clone(), model.packet().body.clone());
    header.serial += 1 << 20;
    match &mut header.course {
        Course::ForwardingGraph(forwarding_graph) if host.rng.random() => forwarding_graph.goal = host.name(),
        Course::Timed(timetable) if host.rng.random() => timetable.class = 0,
        _ => body = host.random_bytes(1024),
    }
    header.payload_bytes = 0;
    let real = &model.packet().header;
    let header = if host.rng.random() { SignedHeader::new(&host.key, header) } else { real.with_header(header) };
    let offer = host.offer(&Packet { header, body });
    host.inject(target, &offer);
}

/// Frames healed relays with their own keys, those that carry the traffic first.
#[derive(Default)]
pub struct Ghost {
    liar: Liar,
    /// Packets whose timeout it has forged. Their delivery would undo that.
    timed_out: BTreeSet<PacketId>,
}

impl Ghost {
    /// Blames a link that leaves a healed relay, and has no member at its other end if it can.
    fn time_out_among_healed(&mut self, host: &mut Host, now: Instant, visit: &Visit) {
        let (gang, path) = (&host.gang, &visit.path);
        let reach = visit.reach(|relay| gang.has(relay, Flag::Stolen));
        let links =
            (visit.here..=reach).filter(|&link| gang.is_healed(path[link]) && host.spared != Some(visit.packet));
        if let Some(link) = links.max_by_key(|&link| (!gang.is_corrupt(path[link + 1]), host.rng.random::<u32>())) {
            let timeout = visit.timeout(host, link, Vec::new());
            host.send_at(now, visit.upstream, timeout);
            if self.timed_out.len() >= TIMED_OUT_MAX {
                self.timed_out.pop_first();
            }
            self.timed_out.insert(visit.packet);
        }
    }

    /// Says at once that the packet is stuck beyond a healed relay, and now and then shows clashing statements of that
    /// relay's.
    fn haunt(&mut self, host: &mut Host, now: Instant, upstream: NodeId, packet: &VerifiedPacket) {
        let path = planned_path(packet, host.name());
        let reach = path.iter().take_while(|&&node| node.is_relay() && host.has_key(true, node)).count();
        let healed = (1..reach.min(path.len() - 1)).filter(|&place| host.gang.is_healed(path[place]));
        let Some(place) = healed.choose(&mut host.rng) else { return };
        let (victim, mut custody) = (path[place], Vec::new());
        if self.liar.takes_turn(now) {
            let (occasion, key) = (self.liar.occasion(host, victim), host.gang.key(victim));
            custody.extend(false_custody(host, victim, occasion, packet).map(|statement| key.sign(statement)));
        }
        let stall = host.story(upstream, packet, &path[..place + 2], Outcome::Stalled { is_stuck: true });
        let timeout = host.story(upstream, packet, &path[..=place], Outcome::Timeout { rtt: Some(Micros(0)), custody });
        [stall, timeout].iter().for_each(|story| host.inject(upstream, story));
    }
}

impl Tactic for Ghost {
    fn admits(&mut self, _: &mut Host, _: Instant, _: NodeId, frame: &Frame) -> bool {
        self.liar.listen(frame);
        true
    }

    fn handle_packet(&mut self, host: &mut Host, now: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if let Some(visit) = Visit::of(host, &packet) {
            self.time_out_among_healed(host, now, &visit);
        } else {
            self.haunt(host, now, upstream, &packet);
        }
        host.forward(upstream, packet);
    }

    /// A victim's true record is swapped for one that convicts it.
    fn rewrite(&mut self, host: &mut Host, _: Instant, to: Connection, frame: Frame) -> Option<Frame> {
        if matches!(&frame, Frame::Answer { packet, .. } if self.timed_out.remove(packet)) {
            return None;
        }
        let Frame::Report { packet, report: Report { outcome: Outcome::Record(_), .. } } = frame else {
            return Some(frame);
        };
        Some(host.retell(to.peer, frame, |gang, inside, _| {
            if let Outcome::Record(signed) = &mut inside.outcome
                && gang.is_healed(signed.unverified().relay)
            {
                let mut record = signed.unverified().clone();
                record.taken += packet.into();
                **signed = gang.key(record.relay).sign(record);
            }
        }))
    }
}

/// When to lie, and about what.
#[derive(Default)]
struct Liar {
    next_lie: Instant,
    /// The incarnation and number of the newest true statement of each relay.
    overheard: BTreeMap<NodeId, (Incarnation, u64)>,
}

impl Liar {
    fn takes_turn(&mut self, now: Instant) -> bool {
        let is_due = self.next_lie <= now;
        if is_due {
            self.next_lie = now + LIE_INTERVAL;
        }
        is_due
    }

    fn listen(&mut self, frame: &Frame) {
        let Frame::Custody(custody) = frame else { return };
        let Custody { downstream, incarnation, serial, .. } = *custody.unverified();
        self.overheard.insert(downstream, (incarnation, serial));
    }

    /// What to lie about. A real occasion contradicts what the victim really said; an invented one it cannot answer.
    fn occasion(&self, host: &mut Host, victim: NodeId) -> (Incarnation, u64) {
        self.overheard
            .get(&victim)
            .copied()
            .filter(|_| host.rng.random())
            .unwrap_or_else(|| (Incarnation::draw(&mut host.rng), 1))
    }
}

/// Two statements under one number: that `downstream` has the packet from this relay and has never had another, and
/// that it has.
fn false_custody(
    host: &mut Host,
    downstream: NodeId,
    (incarnation, serial): (Incarnation, u64),
    packet: &VerifiedPacket,
) -> [Custody; 2] {
    let (upstream, upstream_incarnation, only) =
        (host.name(), host.slide().ledger.incarnation(), Tally::from(packet.id()));
    [only, only + only].map(|taken| Custody {
        downstream,
        incarnation,
        serial,
        upstream,
        upstream_incarnation,
        packet: packet.id(),
        link: only,
        taken,
    })
}

/// Says that the packet went in and never came out.
fn false_record(host: &mut Host, relay: NodeId, incarnation: Incarnation, packet: &VerifiedPacket) -> Record {
    let (root, taken, discards) = (*host.slide().charter.signer(), packet.id().into(), Discards::default());
    Record { root, relay, incarnation, serial: u64::MAX, taken, links: Vec::new(), retired: Tally::EMPTY, discards }
}
