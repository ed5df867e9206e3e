//! Collects what relays sign, and looks for statements that cannot be true. Delivery never waits for it.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use scree_base::{Charter, Instant, NodeId, PublicKey, RateLimit, Signed};

use crate::account::{Conviction, Custody, Evidence, Offence, Proof, Record, Statement};
use crate::limits::RECORD_LINKS_MAX;

/// The budget for records: one request in this time, whatever the churn.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// Doubles with each attempt.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const ATTEMPTS_MAX: u32 = 6;
/// Clashes that one relay can have looked into. Each takes up to three signature checks, on the thread that sends.
const CHECKS_PER_S_MAX: f64 = 4.0;
/// For all relays together, which comes to 0.5% of that thread. Liars who use it up only put off a conviction.
const ALL_CHECKS_PER_S_MAX: f64 = 32.0;
/// Those of three seconds or more, which is far longer than a loss takes to be reported.
const RECORDS_KEPT_MAX: usize = 32;

pub struct Auditor {
    root: PublicKey,
    /// Unverified. A signature is checked only when two statements clash.
    latest: HashMap<NodeId, Signed<Custody>>,
    /// Oldest first. A statement that refutes a record can arrive after it, since it comes only with a timeout.
    records: VecDeque<Signed<Record>>,
    /// By reporter, so that a few liars use up nobody else's.
    checks: BTreeMap<NodeId, RateLimit<Instant>>,
    all_checks: RateLimit<Instant>,
    cases: BTreeMap<NodeId, Case>,
    requested_at: Instant,
}

struct Case {
    /// The suspect's signature for a packet that went missing.
    exhibit: Signed<Custody>,
    due_at: Instant,
    attempts: u32,
    /// Each request pays for checking one answer, so that forged ones cannot keep the sender busy.
    answers: u32,
    tried: Vec<NodeId>,
}

impl Auditor {
    pub fn new(root: PublicKey) -> Auditor {
        Auditor {
            root,
            latest: HashMap::new(),
            records: VecDeque::new(),
            checks: BTreeMap::new(),
            all_checks: RateLimit::per_second(ALL_CHECKS_PER_S_MAX),
            cases: BTreeMap::new(),
            requested_at: Instant::START,
        }
    }

    /// A packet was lost on that link of its forwarding graph. `custody` is said to be its downstream node's next two
    /// statements.
    pub fn handle_loss(
        &mut self,
        now: Instant,
        charter: &Charter,
        [upstream, downstream]: [NodeId; 2],
        mut custody: Vec<Signed<Custody>>,
    ) -> Option<Conviction> {
        // Or a thief could denounce every relay whose key it has, wherever that lies.
        custody.retain(|it| it.unverified().downstream == downstream);
        let exhibit = custody.first().filter(|_| downstream.is_relay())?.clone();
        let due_at = now + RETRY_INTERVAL;
        self.cases.entry(downstream).or_insert(Case { exhibit, due_at, attempts: 0, answers: 0, tried: Vec::new() });
        custody.iter().find_map(|custody| self.handle_custody(now, charter, upstream, custody))
    }

    fn handle_custody(
        &mut self,
        now: Instant,
        charter: &Charter,
        reporter: NodeId,
        custody: &Signed<Custody>,
    ) -> Option<Conviction> {
        let downstream = custody.unverified().downstream;
        let earlier = self.latest.insert(downstream, custody.clone()).map(Statement::Custody);
        let records = self.records.iter().filter(|record| record.unverified().relay == downstream);
        let mut others = earlier.into_iter().chain(records.cloned().map(Statement::Record));
        let proof = others.find_map(|other| clash(other, Statement::Custody(custody.clone())))?;
        let checks = self.checks.entry(reporter).or_insert_with(|| RateLimit::per_second(CHECKS_PER_S_MAX));
        (checks.allow(now, 1) && self.all_checks.allow(now, 1)).then(|| self.convict(charter, downstream, proof))?
    }

    /// The suspect that is to be asked now, and the relays through which earlier requests got no answer.
    pub fn poll_request(
        &mut self,
        now: Instant,
        interval: Duration,
        matters: impl Fn(NodeId) -> bool,
    ) -> Option<(NodeId, &mut Vec<NodeId>)> {
        if now - self.requested_at < interval.max(REQUEST_INTERVAL) {
            return None;
        }
        self.requested_at = now;
        self.cases.retain(|&suspect, case| matters(suspect) && (case.attempts < ATTEMPTS_MAX || now < case.due_at));
        let due = self.cases.iter_mut().filter(|(_, case)| case.due_at <= now);
        let (&suspect, case) = due.min_by_key(|(_, case)| (case.attempts, case.due_at))?;
        case.attempts += 1;
        case.due_at = now + RETRY_INTERVAL * (1 << case.attempts);
        Some((suspect, &mut case.tried))
    }

    pub fn handle_record(&mut self, charter: &Charter, record: Signed<Record>) -> Option<Conviction> {
        let suspect = record.unverified().relay;
        self.cases.get_mut(&suspect).filter(|case| case.answers < case.attempts)?.answers += 1;
        // A longer record than any ledger writes would only be a way to fill the docket.
        let keys = charter.keys(suspect).filter(|_| record.unverified().links.len() <= RECORD_LINKS_MAX)?;
        record.clone().verify(&keys.signing).ok()?;
        let case = self.cases.remove(&suspect)?;
        if self.records.len() == RECORDS_KEPT_MAX {
            self.records.pop_front();
        }
        self.records.push_back(record.clone());
        let custodies = [case.exhibit].into_iter().chain(self.latest.get(&suspect).cloned());
        let clashes =
            custodies.filter_map(|custody| clash(Statement::Custody(custody), Statement::Record(record.clone())));
        let mut proofs = [Proof::Record(Box::new(record.clone()))].into_iter().chain(clashes);
        proofs.find_map(|proof| self.convict(charter, suspect, proof))
    }

    /// Passes through the same check as anybody's offline.
    fn convict(&self, charter: &Charter, relay: NodeId, proof: Proof) -> Option<Conviction> {
        let evidence = Evidence { accused: charter.certificate(relay)?.clone(), proof };
        Some(Conviction { verdict: evidence.verify(&self.root).ok()?, evidence })
    }
}

fn clash(one: Statement, other: Statement) -> Option<Proof> {
    let mut pair = [one, other];
    pair.sort_by_key(Statement::serial);
    Offence::between(&pair[0], &pair[1]).map(|_| Proof::Pair(Box::new(pair)))
}

#[cfg(test)]
mod tests {
    use scree_base::{Authority, SecretKey, Topology, Verified};

    use super::*;
    use crate::account::{Discard, Ledger};
    use crate::wire::PacketId;

    fn mesh_of_one_relay() -> (SecretKey, NodeId, Verified<Charter>) {
        let (key, suspect) = (SecretKey::from_seed([1; 32]), NodeId::relay(0));
        let topology = Topology { relays: 1, links: vec![(NodeId::SENDER, suspect)] };
        let authority = Authority::new(key.clone(), topology, |_| key.public()).unwrap();
        let charter = authority.charter(NodeId::SENDER).verify(&key.public().signing).unwrap();
        (key, suspect, charter)
    }

    #[test]
    fn a_record_is_refuted_by_a_statement_that_arrives_after_it() {
        let ((key, suspect, charter), incarnation) = (mesh_of_one_relay(), scree_base::decode(&[0; 16]).unwrap());
        for is_honest in [true, false] {
            let (root, link, mut ledger) =
                (key.public().signing, [NodeId::SENDER, suspect], Ledger::new(suspect, incarnation));
            let [first, second, third] =
                [1, 2, 3].map(|packet| ledger.take(NodeId::SENDER, incarnation, PacketId(packet)));
            let taken = if is_honest { third.taken } else { second.taken };
            ledger.discard(taken, Discard::Expired);
            let record = Record { taken, ..ledger.record(root) };
            let (mut auditor, later) = (Auditor::new(root), Instant::START + RETRY_INTERVAL);
            assert!(auditor.handle_loss(Instant::START, &charter, link, vec![key.sign(first)]).is_none());
            assert!(auditor.poll_request(later, Duration::ZERO, |_| true).is_some());
            assert!(auditor.handle_record(&charter, key.sign(record)).is_none());
            assert_eq!(auditor.handle_loss(later, &charter, link, vec![key.sign(third)]).is_none(), is_honest);
        }
    }

    /// Each conviction stands for three signature checks.
    #[test]
    fn many_liars_together_cannot_keep_the_sender_checking() {
        let (key, suspect, charter) = mesh_of_one_relay();
        let incarnation = scree_base::decode(&[0; 16]).unwrap();
        let first_custody =
            |packet| key.sign(Ledger::new(suspect, incarnation).take(NodeId::SENDER, incarnation, PacketId(packet)));
        let (mut auditor, clashing) = (Auditor::new(key.public().signing), [1, 2].map(first_custody));
        let convictions = (0..4000).filter_map(|turn: u32| {
            let now = Instant::START + Duration::from_micros(250) * turn;
            auditor.handle_custody(now, &charter, NodeId::relay(turn % 400), &clashing[turn as usize % 2])
        });
        let in_one_second = convictions.count();
        assert!((1..=50).contains(&in_one_second), "{in_one_second}");
    }
}
