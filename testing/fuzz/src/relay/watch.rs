//! Judges all that the relay sends.

use std::collections::{BTreeMap, VecDeque};

use scree_base::{Instant, NodeId, Signed};
use scree_mesh::account::{Offence, Proof, Record, Statement};
use scree_mesh::limits::{
    ACK_BYTES_MAX, ACKS_PER_PACKET_MAX, ANSWERS_PER_S_MAX, CONTROL_BYTES_PER_S_MAX, FRAME_BYTES_MAX,
    REPORT_FRAME_BYTES_MIN, STALLS_PER_PACKET_MAX, TIMEOUTS_PER_PACKET_MAX, TRANSITS_MAX, UNSIGNED_PACKETS_MAX,
};
use scree_mesh::wire::{Frame, Outcome, PacketId, Report};
use scree_mesh::{BadEvidence, Connection, Evidence, Side};

use super::stock::{CAST, RELAY, UPSTREAM};
use crate::cast::PROOF;

/// A cap may be spent this far ahead.
const BURST_S: f64 = 0.25;
/// With one timeout, and one that is given again to an upstream node that has called anew.
const REPORTS_PER_PACKET_MAX: u8 = ACKS_PER_PACKET_MAX + STALLS_PER_PACKET_MAX + 2;

#[derive(Default)]
pub struct Watch {
    /// The relay's first statement and its latest.
    statements: Option<[Statement; 2]>,
    /// Newest first.
    taken: VecDeque<PacketId>,
    /// The latest packet on each call since its last statement, and how many there are.
    unsigned: BTreeMap<Connection, (PacketId, usize)>,
    control_bytes: BTreeMap<Connection, Pace>,
    answers: BTreeMap<Connection, Pace>,
    /// On each neighbour's latest call, by the low half of the packet's id.
    reports: BTreeMap<NodeId, (Side, BTreeMap<u64, Reports>)>,
}

/// Those on one packet.
#[derive(Default)]
struct Reports {
    count: u8,
    /// These come on top, since each reaches further than all timeouts before it.
    further_timeouts: u8,
    timeout_hops: Option<usize>,
}

impl Watch {
    pub fn handle_frame(
        &mut self,
        now: Instant,
        to: Connection,
        frame: &Frame,
        bytes: usize,
        is_timed: impl Fn(&PacketId) -> bool,
    ) {
        assert!(bytes <= FRAME_BYTES_MAX);
        assert!(
            frame.is_outward().is_none_or(|is_outward| is_outward == (to.side == Side::Dialled)),
            "the relay asks a caller, or answers one that it dialled"
        );
        match frame {
            Frame::Report { .. } | Frame::Flood(_) => {
                self.control_bytes.entry(to).or_default().spend(now, bytes as f64 / CONTROL_BYTES_PER_S_MAX);
            }
            Frame::Received { packet } if is_timed(packet) => {}
            Frame::Pong(_) | Frame::Received { .. } => {
                self.answers.entry(to).or_default().spend(now, 1.0 / ANSWERS_PER_S_MAX);
            }
            _ => {}
        }
        match frame {
            Frame::Taken { packet, .. } => {
                self.taken.push_front(*packet);
                self.taken.truncate(TRANSITS_MAX + 1);
                let (latest, count) = self.unsigned.entry(to).or_insert((*packet, 0));
                (*latest, *count) = (*packet, *count + 1);
                assert!(*count <= UNSIGNED_PACKETS_MAX, "the relay takes packets and does not sign for them");
            }
            Frame::Custody(custody) => {
                let latest = self.unsigned.remove(&to).map(|(latest, _)| latest);
                assert_eq!(latest, Some(custody.unverified().packet), "the upstream node would ignore this statement");
                self.compare(Statement::Custody(custody.clone()));
            }
            Frame::Report { packet, report } => {
                assert!(bytes >= REPORT_FRAME_BYTES_MIN);
                self.handle_report(to, *packet, report);
            }
            _ => {}
        }
    }

    pub fn owes_custody(&self, call: &Connection) -> bool {
        self.unsigned.contains_key(call)
    }

    /// The latest packet that the relay took, or the one `age` before it.
    pub fn taken(&self, age: usize) -> Option<PacketId> {
        self.taken.get(age).copied()
    }

    fn handle_report(&mut self, to: Connection, packet: PacketId, report: &Report) {
        let (call, counts) = self.reports.entry(to.peer).or_insert((to.side, BTreeMap::new()));
        if std::mem::replace(call, to.side) != to.side {
            counts.clear();
        }
        counts.entry(packet.0 as u64).or_default().add(report);
        match &report.outcome {
            // The upstream node would cut the relay off for anything else.
            Outcome::Delivered { proof, ack } => assert!(proof.0 == PROOF.0 && ack.len() <= ACK_BYTES_MAX),
            Outcome::Timeout { custody, .. } => assert!(custody.len() <= 2),
            Outcome::Stalled { .. } => {}
            Outcome::Record(record) if record.unverified().relay == RELAY => self.judge(record),
            Outcome::Record(_) => {
                assert_ne!(to.peer, UPSTREAM, "a record stands in for the report on a packet of data")
            }
        }
        assert!(to.peer != UPSTREAM || report.hops.len() <= 4, "a report has more hops than any path has links");
    }

    fn judge(&mut self, record: &Signed<Record>) {
        let evidence =
            Evidence { accused: CAST.certificate(RELAY).clone(), proof: Proof::Record(record.clone().into()) };
        match evidence.verify(&CAST.root) {
            Ok(verdict) => panic!("the relay's own record convicts it: {verdict}"),
            Err(BadEvidence::Innocent) => self.compare(Statement::Record(record.clone())),
            // A neighbour made it up, and the relay passed it on.
            Err(_) => {}
        }
    }

    fn compare(&mut self, statement: Statement) {
        let known = self.statements.get_or_insert_with(|| [statement.clone(), statement.clone()]);
        for earlier in &*known {
            // A statement can be signed after one with a higher serial.
            assert_eq!(Offence::between(earlier, &statement).or(Offence::between(&statement, earlier)), None);
        }
        known[1] = statement;
    }
}

impl Reports {
    fn add(&mut self, report: &Report) {
        let hops = matches!(report.outcome, Outcome::Timeout { .. }).then_some(report.hops.len());
        if self.timeout_hops.is_some()
            && hops > self.timeout_hops
            && self.further_timeouts + 1 < TIMEOUTS_PER_PACKET_MAX
        {
            self.further_timeouts += 1;
        } else {
            self.count += 1;
        }
        self.timeout_hops = self.timeout_hops.max(hops);
        assert!(self.count <= REPORTS_PER_PACKET_MAX, "one packet pays for any number of reports");
    }
}

/// A leaky bucket, in seconds of a cap.
#[derive(Default)]
struct Pace {
    paid_until_s: f64,
}

impl Pace {
    fn spend(&mut self, now: Instant, cost_s: f64) {
        const ROUNDING_S: f64 = 1e-4;
        let now_s = now.since_start().as_secs_f64();
        self.paid_until_s = self.paid_until_s.max(now_s) + cost_s;
        assert!(self.paid_until_s - now_s <= BURST_S + ROUNDING_S, "the relay sends more than its cap");
    }
}
