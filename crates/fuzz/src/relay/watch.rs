//! Judges all that the relay sends.

use std::collections::{BTreeMap, VecDeque};

use scree_base::{Instant, Signed};
use scree_mesh::account::{Offence, Proof, Record, Statement};
use scree_mesh::limits::{ANSWERS_PER_S_MAX, BUFFER_BYTES_MAX, CONTROL_BYTES_PER_S_MAX, CRUMBS_MAX, FRAME_BYTES_MAX};
use scree_mesh::wire::{Frame, Note, PacketId};
use scree_mesh::{BadEvidence, Connection, Evidence, Side};

use super::stock::{CAST, RELAY};

/// A cap may be spent this far ahead.
const BURST_S: f64 = 0.25;

#[derive(Default)]
pub struct Watch {
    /// The relay's first statement and its latest.
    statements: Option<[Statement; 2]>,
    /// Newest first.
    taken: VecDeque<PacketId>,
    control_bytes: BTreeMap<Connection, Pace>,
    answers: BTreeMap<Connection, Pace>,
}

impl Watch {
    pub fn handle_frame(&mut self, now: Instant, to: Connection, frame: &Frame, bytes: usize) {
        assert!(bytes <= FRAME_BYTES_MAX);
        assert!(
            frame.is_outward().is_none_or(|is_outward| is_outward == (to.side == Side::Dialled)),
            "the relay asks a caller, or answers one that it dialled"
        );
        match frame {
            Frame::Note { .. } | Frame::Flood { .. } => {
                self.control_bytes.entry(to).or_default().spend(now, bytes as f64 / CONTROL_BYTES_PER_S_MAX);
            }
            Frame::Pong { .. } | Frame::Refusal { .. } => {
                self.answers.entry(to).or_default().spend(now, 1.0 / ANSWERS_PER_S_MAX);
            }
            _ => {}
        }
        match frame {
            Frame::Custody { custody, level } => {
                assert!(level.room_bytes as usize <= BUFFER_BYTES_MAX);
                self.taken.push_front(custody.unverified().packet);
                self.taken.truncate(CRUMBS_MAX + 1);
                self.compare(Statement::Custody(custody.clone()));
            }
            Frame::Note { note: Note::Record(record), .. } if record.unverified().relay == RELAY => self.judge(record),
            _ => {}
        }
    }

    /// The latest packet that the relay signed for, or the one `age` before it.
    pub fn taken(&self, age: usize) -> Option<PacketId> {
        self.taken.get(age).copied()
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
            assert_eq!(Offence::between(earlier, &statement), None);
        }
        known[1] = statement;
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
