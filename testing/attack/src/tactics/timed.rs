//! Plays a [`Strategy`] in the scheduled mode's frames: offers with a timetable, answers, confirmations and beacons.
//!
//! The origin blames the link after the last relay whose MAC is on a timeout. So a packet travels to the first member
//! that has the keys up to the chosen link, which writes that timeout, or to the member at the link's far end, which is
//! silent. Packets and answers run ahead of their timetable, so the first member holds the timeout as long as it may.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use scree_base::{Instant, NodeId};
use scree_mesh::Connection;
use scree_mesh::account::Discard;
use scree_mesh::scheduled::tuning::{
    ALLOWANCE_MIN, ALLOWANCE_RATIO, BEACON_INTERVAL, BEACONS_KEPT, DATA_BYTES_FIRST, MBIT_S, OVERHEAD_BYTES, RATE_MIN,
    RATE_RATIO, SLACK,
};
use scree_mesh::wire::{Answer, Frame, Mac, PacketId, VerifiedPacket};

use super::{Tactic, content};
use crate::host::Host;
use crate::strategy::{Fate, Lie, Manner, Strategy, Timing, Verdict, View, until_next};
use crate::visit::{Visit, blamable};

/// The first two packets of a flow are no larger, unless a high rate class sends.
const PROBE_BYTES_MAX: usize = DATA_BYTES_FIRST + OVERHEAD_BYTES;
/// Jammers all let go of what they have hoarded this often.
const BURST_PERIOD: Duration = Duration::from_millis(250);
/// A sluggard confirms this often. That is a little longer than the stall which its upstream node's window rides out.
const SLUGGARD_PERIOD: Duration = Duration::from_millis(600);
/// How often a jammer repeats a packet or an answer in the next burst.
const JAM_COPIES: usize = 2;
/// For as long as it takes relays to forget their prompt beacons, and one more, beacons are this late. Then one is prompt.
const WARP_SKEW: Duration = Duration::from_millis(1500);
const WARP_BEACONS: u128 = BEACONS_KEPT as u128 + 2;

pub struct TimedAdapter {
    strategy: Strategy,
    manner: Manner,
    plots: BTreeMap<PacketId, Plot>,
    /// When each plot's timetable is over.
    ends: BTreeSet<(Instant, PacketId)>,
    held: BTreeMap<(Instant, PacketId), (NodeId, VerifiedPacket)>,
    confirm_at: Instant,
}

/// What becomes of the relay's answers to one packet.
#[derive(Clone, Copy)]
struct Plot {
    /// The gang has its own story, which the relay's timeout would spoil.
    mutes_timeout: bool,
    holds_timeout: bool,
    holds_delivery: bool,
    ack_delay: Duration,
    answer_by: Instant,
}

impl TimedAdapter {
    pub fn new(strategy: Strategy) -> TimedAdapter {
        let (plots, ends, held, confirm_at) = Default::default();
        TimedAdapter { manner: strategy.manner(), strategy, plots, ends, held, confirm_at }
    }

    /// Also returns the link that the packet is to seem lost on, even if it gets through.
    fn judge(&self, host: &Host, now: Instant, packet: &VerifiedPacket, visit: &Visit) -> (Verdict, Option<usize>) {
        let (timetable, bytes) = (packet.timetable().expect("it has a visit"), packet.packet().body.len());
        let allowances: Vec<_> =
            timetable.stops.windows(2).map(|hop| allowance(hop[1].forward_ms - hop[0].forward_ms)).collect();
        let timing = Timing {
            class: timetable.class,
            mbit_s: RATE_MIN * RATE_RATIO.powi(timetable.class.into()) / MBIT_S,
            allowances: &allowances,
            time_left: visit.answer_by - now,
            life_left: visit.ends_at - now,
            is_late: now > visit.forward_at,
        };
        let view = View {
            me: host.name(),
            packet: packet.id().0,
            content: content(packet),
            bytes,
            is_probe: bytes <= PROBE_BYTES_MAX,
            has_detours: false,
            path: &visit.path,
            blamable: &blamable(host, self.manner.forges, &visit.path, visit.here),
            blames_downstreams: false,
            timing: Some(timing),
        };
        let verdict = self.strategy.judge(&host.gang, &view);
        let link = match verdict.fate {
            Some(Fate::FailAt(link)) => Some(link),
            Some(Fate::Swallow) => Some(visit.here - 1),
            _ if verdict.ack_delay > timing.time_left => {
                let blamable: Vec<_> = (visit.here - 1..=self.reach(host, visit)).collect();
                self.strategy.place(&host.gang, &View { blamable: &blamable, ..view })
            }
            _ => {
                (self.manner.lie == Some(Lie::Smear) && is_honest_relay(host, visit.downstream())).then_some(visit.here)
            }
        };
        (verdict, link)
    }

    fn reach(&self, host: &Host, visit: &Visit) -> usize {
        visit.reach(|relay| host.has_key(self.manner.forges, relay))
    }

    /// When the packet is to go on. A jammer hoards it for the next burst, or sends it early if that would be too late.
    fn leaves_at(&self, host: &Host, now: Instant, visit: &Visit, verdict: Verdict) -> Instant {
        let at = if verdict.lags { visit.forward_at.max(now + verdict.delay) } else { now + verdict.delay };
        let burst_at = next_burst(host, now);
        let hoards =
            verdict.jams && is_honest_relay(host, visit.downstream()) && burst_at < visit.forward_at + SLACK / 2;
        if hoards { at.max(burst_at) } else { at }
    }

    fn send_answer(&self, host: &mut Host, now: Instant, plot: Plot, to: Connection, mut frame: Frame) {
        let Frame::Answer { answer, .. } = &mut frame else { return };
        let mut due = match answer {
            Answer::Timeout(chain) => {
                if self.manner.garbles {
                    garble(host, chain);
                }
                if plot.holds_timeout { plot.answer_by } else { now }
            }
            Answer::Delivered(_) if plot.ack_delay == Duration::MAX => return,
            Answer::Delivered(_) if plot.holds_delivery => plot.answer_by.max(now + plot.ack_delay),
            Answer::Delivered(_) => now + plot.ack_delay,
        };
        if self.manner.jams && is_honest_relay(host, to.peer) {
            let burst_at = next_burst(host, now);
            due = due.max(burst_at.min(plot.answer_by));
            (0..JAM_COPIES).for_each(|_| host.send_at(due.max(burst_at), to, frame.clone()));
        }
        host.send_at(due, to, frame);
    }

    /// Confirmations have to keep their order.
    fn next_confirmation(&mut self, now: Instant) -> Instant {
        if self.confirm_at < now {
            self.confirm_at = now + SLUGGARD_PERIOD;
        }
        self.confirm_at
    }

    fn forget_past(&mut self, now: Instant) {
        while let Some(&(_, packet)) = self.ends.first().filter(|(at, _)| *at < now) {
            self.ends.pop_first();
            self.plots.remove(&packet);
        }
    }
}

impl Tactic for TimedAdapter {
    fn handle_packet(&mut self, host: &mut Host, now: Instant, upstream: NodeId, packet: VerifiedPacket) {
        let Some(visit) = Visit::of(host, &packet) else { return host.forward(upstream, packet) };
        let (verdict, link) = self.judge(host, now, &packet, &visit);
        let me = host.name().index() as u64;
        let is_first_member = host.gang.agree(("first", packet.id().0), || me) == me;
        let own_link = link.filter(|&link| link <= self.reach(host, &visit));
        let is_doomed = !matches!(verdict.fate, None | Some(Fate::Serve));
        let plot = Plot {
            mutes_timeout: own_link.is_some(),
            holds_timeout: is_first_member && (is_doomed || !verdict.ack_delay.is_zero()),
            holds_delivery: verdict.lags || link.is_some(),
            ack_delay: verdict.ack_delay,
            answer_by: visit.answer_by,
        };
        self.forget_past(now);
        self.plots.insert(visit.packet, plot);
        self.ends.insert((visit.ends_at, visit.packet));
        if let Some(link) = own_link.filter(|&link| link >= visit.here) {
            let timeout = visit.timeout(host, link, Vec::new());
            self.send_answer(host, now, plot, visit.upstream, timeout);
        } else if self.manner.alarms && is_first_member {
            let timeout = visit.timeout(host, visit.here, Vec::new());
            host.send_at(now, visit.upstream, timeout);
        }

        let leaves_at = self.leaves_at(host, now, &visit, verdict);
        host.packets_harmed += u64::from(link.is_some() || leaves_at > now || !verdict.ack_delay.is_zero());
        let jams = verdict.jams && crosses_honest_relay(host, &visit);
        if own_link.is_some() && is_doomed && !jams {
            return host.write_off(&packet, Discard::Expired);
        }
        if jams && is_honest_relay(host, visit.downstream()) {
            let offer = host.offer(packet.packet());
            let due = next_burst(host, now).max(leaves_at);
            (0..JAM_COPIES).for_each(|_| host.send_at(due, Connection::dialled(visit.downstream()), offer.clone()));
        }
        if leaves_at > now {
            self.held.insert((leaves_at, visit.packet), (upstream, packet));
        } else {
            host.spared = verdict.fate.map_or(host.spared, |_| Some(packet.id()));
            host.forward(upstream, packet);
        }
    }

    fn rewrite(&mut self, host: &mut Host, now: Instant, to: Connection, frame: Frame) -> Option<Frame> {
        let is_victim = !host.gang.is_corrupt(to.peer);
        let is_sluggish = is_victim && !self.manner.endpoint_delay.is_zero();
        let due = match &frame {
            Frame::Answer { packet, answer } => {
                let Some(&plot) = self.plots.get(packet) else { return Some(frame) };
                if !plot.mutes_timeout || matches!(answer, Answer::Delivered(_)) {
                    self.send_answer(host, now, plot, to, frame);
                }
                return None;
            }
            Frame::Taken { packet, .. } if is_sluggish && self.plots.contains_key(packet) => {
                self.next_confirmation(now)
            }
            Frame::Custody(custody) if is_sluggish && self.plots.contains_key(&custody.unverified().packet) => {
                self.next_confirmation(now)
            }
            Frame::Received { .. } if is_sluggish => self.next_confirmation(now),
            Frame::Beacon(beacon) if is_victim && self.manner.lie == Some(Lie::Warp) => {
                let number = u128::from(beacon.unverified().time_us) / BEACON_INTERVAL.as_micros();
                if number.is_multiple_of(WARP_BEACONS) { now } else { now + WARP_SKEW }
            }
            _ => return Some(frame),
        };
        host.send_at(due, to, frame);
        None
    }

    fn handle_timeout(&mut self, host: &mut Host, now: Instant) {
        while let Some(first) = self.held.first_entry().filter(|first| first.key().0 <= now) {
            let (upstream, packet) = first.remove();
            host.forward(upstream, packet);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.held.first_key_value().map(|(&(due, _), _)| due)
    }
}

/// The largest that fits between two booked times. The rest is a wait for other bookings.
fn allowance(gap_ms: u16) -> Duration {
    let all = std::iter::successors(Some(ALLOWANCE_MIN), |&allowance| Some(allowance * ALLOWANCE_RATIO));
    all.take_while(|allowance| allowance.as_millis() <= gap_ms.into()).last().unwrap_or(ALLOWANCE_MIN)
}

fn next_burst(host: &Host, now: Instant) -> Instant {
    now + until_next(host.gang.now(), BURST_PERIOD)
}

fn is_honest_relay(host: &Host, node: NodeId) -> bool {
    node.is_relay() && !host.gang.is_corrupt(node)
}

/// Whether the path goes on through an honest relay, to a member that can still stop the packet.
fn crosses_honest_relay(host: &Host, visit: &Visit) -> bool {
    let mut beyond = visit.path[visit.here..].iter().skip_while(|&&node| host.gang.is_corrupt(node));
    beyond.any(|&node| host.gang.is_corrupt(node))
}

/// Cuts the chain at either end, spoils one MAC, or makes it longer than any path. Half of the chains are left whole.
fn garble(host: &mut Host, chain: &mut Vec<Mac>) {
    let place = host.rng.random_range(0..chain.len().max(1));
    match (host.rng.random_range(0..8), chain.get_mut(place)) {
        (0, _) => chain.truncate(place),
        (1, Some(_)) => _ = chain.drain(..=place),
        (2, Some(mac)) => *mac = host.rng.random(),
        (3, _) => chain.resize(100, host.rng.random()),
        _ => {}
    }
}
