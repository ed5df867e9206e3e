//! Collects what relays sign, and looks for statements that cannot be true. Delivery never waits for it.

use std::collections::BTreeMap;
use std::time::Duration;

use scree_base::{Charter, Instant, NodeId, PublicKey, Signed};

use super::route::{Route, Terrain};
use crate::account::{Conviction, Custody, Evidence, Offence, Proof, Record, Statement};
use crate::limits::RECORD_LINKS_MAX;

/// The budget for records: one request in this time, whatever the churn.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// Doubles with each attempt. The first wait lets the suspect's buffer run empty.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const ATTEMPTS_MAX: u32 = 6;
const RECORD_NOTE_BYTES: u32 = 1024 + 360 * RECORD_LINKS_MAX as u32;
/// What a request pays for a relay through which an earlier one got no answer.
const TRIED_RTTS: f32 = 5.0;

pub struct Auditor {
    root: PublicKey,
    /// Unverified. A signature is checked only when two statements clash.
    latest: BTreeMap<NodeId, Signed<Custody>>,
    cases: BTreeMap<NodeId, Case>,
    requested_at: Instant,
}

struct Case {
    /// The suspect's signature for a packet that went missing.
    exhibit: Signed<Custody>,
    due_at: Instant,
    attempts: u32,
    tried: Vec<NodeId>,
}

impl Auditor {
    pub fn new(root: PublicKey) -> Auditor {
        Auditor { root, latest: BTreeMap::new(), cases: BTreeMap::new(), requested_at: Instant::START }
    }

    pub fn handle_custody(&mut self, charter: &Charter, custody: &Signed<Custody>) -> Option<Conviction> {
        let taker = Some(custody.unverified().taker).filter(|&node| node.is_relay() && charter.keys(node).is_some())?;
        let earlier = self.latest.insert(taker, custody.clone())?;
        self.compare(charter, Statement::Custody(earlier), Statement::Custody(custody.clone()))
    }

    pub fn open_case(&mut self, now: Instant, exhibit: Signed<Custody>) {
        let (suspect, due_at) = (exhibit.unverified().taker, now + RETRY_INTERVAL);
        self.cases.entry(suspect).or_insert(Case { exhibit, due_at, attempts: 0, tried: Vec::new() });
    }

    /// The route for a request that is due. Each attempt keeps away from the ways of those before it.
    pub fn poll_request(&mut self, now: Instant, terrain: &Terrain, origin: NodeId) -> Option<Route> {
        if now - self.requested_at < REQUEST_INTERVAL {
            return None;
        }
        self.requested_at = now;
        self.cases.retain(|suspect, case| {
            !terrain.relays[suspect.index()].is_excluded(now) && (case.attempts < ATTEMPTS_MAX || now < case.due_at)
        });
        let due = self.cases.iter_mut().filter(|(_, case)| case.due_at <= now);
        let (&suspect, case) = due.min_by_key(|(_, case)| (case.attempts, case.due_at))?;
        case.attempts += 1;
        case.due_at = now + RETRY_INTERVAL * (1 << case.attempts);

        let mut costs = terrain.lane_costs(now);
        case.tried.iter().for_each(|relay| costs.nodes[relay.index()] += TRIED_RTTS * terrain.penalty_unit_ms());
        let mut route = Route::new(now, terrain, terrain.graph.tree(suspect, &costs).path(origin)?)?;
        route.map.note_bytes += RECORD_NOTE_BYTES;
        case.tried.extend(route.relays());
        Some(route)
    }

    pub fn handle_record(&mut self, charter: &Charter, record: Signed<Record>) -> Option<Conviction> {
        let suspect = record.unverified().relay;
        let keys = charter.keys(suspect).filter(|_| self.cases.contains_key(&suspect))?;
        record.clone().verify(&keys.signing).ok()?;
        let case = self.cases.remove(&suspect)?;
        let custodies = [case.exhibit].into_iter().chain(self.latest.get(&suspect).cloned());
        let mut clashes = custodies.filter_map(|custody| {
            self.compare(charter, Statement::Custody(custody), Statement::Record(record.clone()))
        });
        clashes.next().or_else(|| self.convict(charter, suspect, Proof::Record(Box::new(record.clone()))))
    }

    fn compare(&self, charter: &Charter, one: Statement, other: Statement) -> Option<Conviction> {
        let mut pair = [one, other];
        pair.sort_by_key(Statement::serial);
        Offence::between(&pair[0], &pair[1])?;
        self.convict(charter, pair[0].signer().0, Proof::Pair(Box::new(pair)))
    }

    /// Passes through the same check as anybody's offline.
    fn convict(&self, charter: &Charter, relay: NodeId, proof: Proof) -> Option<Conviction> {
        let evidence = Evidence { accused: charter.certificate(relay)?.clone(), proof };
        Some(Conviction { verdict: evidence.verify(&self.root).ok()?, evidence })
    }
}
