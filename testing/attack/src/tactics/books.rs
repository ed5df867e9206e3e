//! Droppers that plead no excuse. They differ in what they do about their books.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use scree_base::{Instant, NodeId};
use scree_mesh::Connection;
use scree_mesh::account::{Discard, Record, Tally};
use scree_mesh::wire::{Frame, Outcome, Report, VerifiedPacket};

use super::{Tactic, own_record};
use crate::host::Host;

/// Its records are true, and convict it.
pub struct Dropper {
    pub one_in: u32,
}

impl Tactic for Dropper {
    fn handle_packet(&mut self, host: &mut Host, _: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if !host.picks(&packet, self.one_in) {
            host.forward(upstream, packet);
        }
    }
}

/// Shows no record.
pub struct Mute(pub Dropper);

impl Tactic for Mute {
    fn handle_packet(&mut self, host: &mut Host, now: Instant, upstream: NodeId, packet: VerifiedPacket) {
        self.0.handle_packet(host, now, upstream, packet);
    }

    fn rewrite(&mut self, host: &mut Host, _: Instant, _: Connection, frame: Frame) -> Option<Frame> {
        own_record(host, &frame).is_none().then_some(frame)
    }
}

/// Every record that it signs balances.
pub struct Cook {
    one_in: u32,
    method: Method,
    /// Lost, with a signature for them still to go out. By upstream node.
    fresh: BTreeMap<NodeId, Tally>,
    /// Lost, and signed for.
    hidden: Tally,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Method {
    /// Records leave the lost packets out of the intake.
    UnderstateIntake,
    /// So does every later custody statement, so that only the two on either side of a loss disagree.
    SecondSetOfBooks,
    /// Records add the lost packets to what was passed to a neighbour.
    OverstateOutput,
}

impl Cook {
    pub fn new(host: &mut Host, one_in: u32) -> Cook {
        let methods = [Method::UnderstateIntake, Method::SecondSetOfBooks, Method::OverstateOutput];
        let method = *methods.choose(&mut host.rng).expect("there are three");
        Cook { one_in, method, fresh: BTreeMap::new(), hidden: Tally::EMPTY }
    }

    fn doctor(&self, mut record: Record) -> Record {
        let lost = self.hidden + self.fresh.values().copied().sum();
        match record.links.first_mut() {
            Some(busiest) if self.method == Method::OverstateOutput => busiest.passed += lost,
            _ => record.taken = without(record.taken, lost),
        }
        record
    }
}

impl Tactic for Cook {
    fn handle_packet(&mut self, host: &mut Host, _: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if host.picks(&packet, self.one_in) {
            *self.fresh.entry(upstream).or_default() += packet.id().into();
        } else {
            host.forward(upstream, packet);
        }
    }

    fn rewrite(&mut self, host: &mut Host, _: Instant, _: Connection, mut frame: Frame) -> Option<Frame> {
        match &mut frame {
            Frame::Custody(custody) => {
                let mut statement = custody.unverified().clone();
                let upstream = statement.upstream;
                if self.method == Method::SecondSetOfBooks {
                    statement.taken = without(statement.taken, self.hidden);
                    *custody = host.key.sign(statement);
                }
                self.hidden += self.fresh.remove(&upstream).unwrap_or_default();
            }
            Frame::Report { report: Report { outcome: Outcome::Record(record), .. }, .. }
                if record.unverified().relay == host.name() =>
            {
                **record = host.key.sign(self.doctor(record.unverified().clone()));
            }
            _ => {}
        }
        Some(frame)
    }
}

/// Its counts balance, and only the digests give it away.
pub struct Substitute {
    one_in: u32,
    /// The first packet that it passed on after the last loss, which is long gone by the next.
    spare: Option<VerifiedPacket>,
    owed: u32,
}

impl Substitute {
    pub fn new(one_in: u32) -> Substitute {
        Substitute { one_in, spare: None, owed: 0 }
    }
}

impl Tactic for Substitute {
    fn handle_packet(&mut self, host: &mut Host, _: Instant, upstream: NodeId, packet: VerifiedPacket) {
        if host.picks(&packet, self.one_in) {
            self.owed += 1;
        } else {
            if self.spare.is_none() && !host.is_audit(&packet) {
                self.spare = Some(packet.clone());
            }
            host.forward(upstream, packet);
        }
        if let Some(spare) = self.spare.take_if(|_| self.owed > 0) {
            self.owed -= 1;
            if let Some(downstream) = host.next_hops(&spare).pop() {
                let offer = host.offer(spare.packet());
                host.inject(downstream, &offer);
            }
            host.write_off(&spare, Discard::Refused);
        }
    }
}

fn without(all: Tally, part: Tally) -> Tally {
    Tally { count: all.count.saturating_sub(part.count), digest: all.digest.wrapping_sub(part.digest) }
}
