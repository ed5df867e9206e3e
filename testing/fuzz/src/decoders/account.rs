//! Records, evidence and the docket.

use std::sync::LazyLock;

use scree_base::{NodeId, decode, encode};
use scree_mesh::account::{Custody, Discard, Ledger, Proof, Record, Statement};
use scree_mesh::wire::PacketId;
use scree_mesh::{Docket, Evidence, Exclusion, Verdict};

use super::{CAST, CORRUPT, HONEST, decode_exactly};
use crate::cast::incarnation;

/// A corrupt relay signs any record that it likes. That can convict nobody else, and one offence gets one term.
pub fn record(input: &[u8]) {
    let Some(record) = decode_exactly::<Record>(input).filter(|record| record.relay == CORRUPT) else { return };
    let evidence = accuse(CORRUPT, Proof::Record(CAST.key(CORRUPT).sign(record).into()));
    let Ok(verdict) = evidence.verify(&CAST.root) else { return };
    assert_eq!(verdict.to_string().lines().next(), Some("r1"));
    let mut docket = Docket::default();
    let until_unix_s = docket.sentence(&verdict, 0).expect("it is a first offence").until_unix_s;
    assert!(docket.sentence(&verdict, until_unix_s).is_none());
}

pub fn record_seeds() -> Vec<Vec<u8>> {
    vec![encode(&books(CORRUPT, HONEST).1), encode(&Ledger::new(CORRUPT, incarnation(0)).record(CAST.root))]
}

/// However the signed statements of both relays are spliced, only the corrupt one is convicted.
pub fn evidence(input: &[u8]) {
    let Ok(evidence) = Evidence::from_bytes(input) else { return };
    assert_eq!(evidence.to_bytes(), input);
    if let Ok(verdict) = evidence.verify(&CAST.root) {
        assert_eq!(verdict.relay, CORRUPT, "{verdict}");
    }
}

pub fn evidence_seeds() -> Vec<Vec<u8>> {
    accusations().iter().map(Evidence::to_bytes).collect()
}

static VERDICT: LazyLock<Verdict> = LazyLock::new(|| {
    accusations().iter().find_map(|evidence| evidence.verify(&CAST.root).ok()).expect("the corrupt relay has lied")
});

/// Whatever list is found on disk can be shown and added to.
pub fn docket(input: &[u8]) {
    let Some((now_unix_s, found)) = decode_exactly::<(u32, Vec<Exclusion>)>(input) else { return };
    let added = Docket::from_iter(found.clone()).sentence(&VERDICT, now_unix_s.into());
    for exclusion in found.iter().chain(&added) {
        let term_s = exclusion.until_unix_s.saturating_sub(exclusion.since_unix_s);
        assert!(exclusion.remaining_s(now_unix_s.into()) <= term_s);
        assert_eq!(decode::<Exclusion>(&encode(exclusion)).expect("it was just encoded").id(), exclusion.id());
    }
}

pub fn docket_seeds() -> Vec<Vec<u8>> {
    vec![encode(&(1010u32, Vec::from_iter(Docket::default().sentence(&VERDICT, 1000))))]
}

/// True books in which two packets came in and one was passed on: the first custody statement, and the last record.
pub fn books(relay: NodeId, downstream: NodeId) -> (Custody, Record) {
    let mut ledger = Ledger::new(relay, incarnation(0));
    let [first, _] = [1, 2].map(|packet| ledger.take(NodeId::SENDER, incarnation(2), PacketId(packet)));
    let passed =
        CAST.key(downstream).sign(Ledger::new(downstream, incarnation(1)).take(relay, incarnation(0), PacketId(1)));
    ledger.pass(&passed, CAST.certificate(downstream)).expect("the downstream node signed it");
    ledger.discard(PacketId(2), Discard::Expired);
    (first, ledger.record(CAST.root))
}

fn accusations() -> Vec<Evidence> {
    let (custody, record) = books(CORRUPT, HONEST);
    let short = Record { discards: Default::default(), ..record };
    let blank = Record { serial: 9, ..Ledger::new(CORRUPT, incarnation(0)).record(CAST.root) };
    let cases = [(HONEST, books(HONEST, CORRUPT)), (CORRUPT, (custody.clone(), short)), (CORRUPT, (custody, blank))];
    let both_ways = |(relay, (custody, record)): (NodeId, (Custody, Record))| {
        let (custody, record) = (CAST.key(relay).sign(custody), CAST.key(relay).sign(record));
        let pair = [Statement::Custody(custody), Statement::Record(record.clone())];
        [accuse(relay, Proof::Record(record.into())), accuse(relay, Proof::Pair(pair.into()))]
    };
    cases.into_iter().flat_map(both_ways).collect()
}

fn accuse(relay: NodeId, proof: Proof) -> Evidence {
    Evidence { accused: CAST.certificate(relay).clone(), proof }
}
