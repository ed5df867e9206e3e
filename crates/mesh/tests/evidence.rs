//! Honest books convict nobody, whatever the neighbours sign. Each way of lying in them convicts.

use proptest::prelude::*;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use scree_base::{Authority, Certificate, Incarnation, NodeId, SecretKey, Signed, Topology};
use scree_mesh::account::{Custody, Discard, Ledger, Offence, Passes, Proof, Record, Statement, Tally};
use scree_mesh::wire::PacketId;
use scree_mesh::{BadEvidence, Docket, Evidence, Verdict};

const RELAY: NodeId = NodeId::relay(0);
const UPSTREAM: NodeId = NodeId::relay(1);
const DOWNSTREAM: NodeId = NodeId::relay(2);

fn root() -> SecretKey {
    SecretKey::from_seed([255; 32])
}

fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([node.index() as u8; 32])
}

fn certificate(node: NodeId) -> Signed<Certificate> {
    root().sign(Certificate { node, keys: key(node).public() })
}

fn incarnation(number: u64) -> Incarnation {
    Incarnation::draw(&mut ChaCha20Rng::seed_from_u64(number))
}

fn evidence(proof: Proof) -> Evidence {
    Evidence { accused: certificate(RELAY), proof }
}

fn of_record(record: Record) -> Evidence {
    evidence(Proof::Record(Box::new(key(RELAY).sign(record))))
}

fn of_pair(earlier: Statement, later: Statement) -> Evidence {
    evidence(Proof::Pair(Box::new([earlier, later])))
}

fn judge(evidence: &Evidence) -> Result<Verdict, BadEvidence> {
    evidence.verify(&root().public().signing)
}

fn offence(evidence: &Evidence) -> Offence {
    judge(evidence).unwrap().offence
}

/// A relay that takes packets 1 to 3 and passes on those in `passed`. Returns its last custody statement too.
fn books(relay_incarnation: Incarnation, passed: &[u128]) -> (Ledger, Custody) {
    let (mut ledger, mut next_hop) = (Ledger::new(RELAY, relay_incarnation), Ledger::new(DOWNSTREAM, incarnation(2)));
    let custodies = [1, 2, 3].map(|packet| ledger.take(UPSTREAM, incarnation(1), PacketId(packet)));
    for &packet in passed {
        let custody = key(DOWNSTREAM).sign(next_hop.take(RELAY, relay_incarnation, PacketId(packet)));
        ledger.pass(&custody, &certificate(DOWNSTREAM)).unwrap();
    }
    (ledger, custodies[2].clone())
}

fn record(passed: &[u128]) -> Record {
    books(incarnation(0), passed).0.record(root().public().signing)
}

#[test]
fn a_dropped_or_substituted_packet_unbalances_the_record() {
    assert_eq!(judge(&of_record(record(&[1, 2, 3]))), Err(BadEvidence::Innocent));
    assert!(matches!(offence(&of_record(record(&[1, 3]))), Offence::Unbalanced { .. }));
    assert!(matches!(offence(&of_record(record(&[1, 1, 3]))), Offence::Unbalanced { .. }));
}

#[test]
fn each_way_of_cooking_the_record_convicts() {
    let mut inflated = record(&[1, 3]);
    inflated.links[0].passed += PacketId(2).into();
    assert_eq!(offence(&of_record(inflated)), Offence::Unvouched { neighbour: DOWNSTREAM });

    let mut absorbed = record(&[1, 1, 3]);
    absorbed.retired.digest = 1;
    assert_eq!(offence(&of_record(absorbed)), Offence::PhantomDigest);

    let (mut ledger, custody) = books(incarnation(0), &[1, 3]);
    let mut understated = ledger.record(root().public().signing);
    understated.taken = understated.outgoings().sum();
    let (signed_for, denied) = (key(RELAY).sign(custody.clone()), key(RELAY).sign(understated.clone()));
    let pair = of_pair(Statement::Custody(signed_for.clone()), Statement::Record(denied));
    assert!(matches!(offence(&pair), Offence::IntakeDenied { .. }));

    understated.serial = custody.serial;
    let pair = of_pair(Statement::Custody(signed_for), Statement::Record(key(RELAY).sign(understated)));
    assert!(matches!(offence(&pair), Offence::SerialReused { .. }));
}

#[test]
fn a_loss_that_is_left_out_of_the_next_statement_convicts_however_many_packets_that_covers() {
    let mut ledger = Ledger::new(RELAY, incarnation(0));
    let [earlier, mut later] = [1..2000, 2000..2064].map(|packets| {
        packets
            .map(|packet| ledger.take(UPSTREAM, incarnation(1), PacketId(packet)))
            .max_by_key(|it| it.serial)
            .unwrap()
    });
    let signed = |custody: &Custody| Statement::Custody(key(RELAY).sign(custody.clone()));
    assert_eq!(judge(&of_pair(signed(&earlier), signed(&later))), Err(BadEvidence::Innocent));
    later.taken = later.taken.since(PacketId(7).into()).unwrap();
    assert!(matches!(offence(&of_pair(signed(&earlier), signed(&later))), Offence::IntakeDenied { .. }));
}

#[test]
fn evidence_never_spans_two_incarnations() {
    let before_crash = key(RELAY).sign(books(incarnation(0), &[]).1);
    let mut reborn = Ledger::new(RELAY, incarnation(9));
    for _ in 0..5 {
        let after_crash = Statement::Record(key(RELAY).sign(reborn.record(root().public().signing)));
        assert_eq!(judge(&of_pair(Statement::Custody(before_crash.clone()), after_crash)), Err(BadEvidence::Innocent));
    }
}

#[test]
fn only_the_accuseds_own_key_convicts_it() {
    let forged = evidence(Proof::Record(Box::new(key(UPSTREAM).sign(record(&[1])))));
    assert_eq!(judge(&forged), Err(BadEvidence::NotTheirs));
    let accused = key(UPSTREAM).sign(Certificate { node: RELAY, keys: key(UPSTREAM).public() });
    assert_eq!(judge(&Evidence { accused, ..forged }), Err(BadEvidence::UnknownAccused));
}

#[test]
fn honest_books_convict_under_no_other_root_that_certifies_the_same_key() {
    let other_root = SecretKey::from_seed([254; 32]);
    let accused = other_root.sign(Certificate { node: RELAY, keys: key(RELAY).public() });
    let evidence = Evidence { accused, ..of_record(record(&[1, 2, 3])) };
    assert_eq!(evidence.verify(&other_root.public().signing), Err(BadEvidence::OtherMesh));
}

#[test]
fn the_terms_of_an_old_key_do_not_count_against_a_new_one() {
    let (mut docket, old) = (Docket::default(), judge(&of_record(record(&[1]))).unwrap());
    let first = docket.sentence(&old, 0).unwrap();
    let second = docket.sentence(&Verdict { key: key(UPSTREAM).public().signing, ..old }, 0).unwrap();
    assert_eq!(second.until_unix_s, first.until_unix_s);
}

#[test]
fn any_flipped_bit_makes_a_file_invalid() {
    let file = of_record(record(&[1, 3])).to_bytes();
    assert!(Evidence::from_bytes(&file).and_then(|evidence| judge(&evidence)).is_ok());
    for bit in 0..file.len() * 8 {
        let mut damaged = file.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(Evidence::from_bytes(&damaged).and_then(|evidence| judge(&evidence)).is_err(), "bit {bit}");
    }
}

#[test]
fn one_offence_gives_one_term_and_terms_grow_to_a_cap() {
    let convict = |record| judge(&of_record(record)).unwrap();
    let (mut docket, mut now_s, mut terms_s) = (Docket::default(), 1000, Vec::new());
    for number in 0..15 {
        let mut ledger = books(incarnation(number), &[1, 3]).0;
        let exclusion = docket.sentence(&convict(ledger.record(root().public().signing)), now_s).unwrap();
        terms_s.push(exclusion.until_unix_s - exclusion.since_unix_s);
        now_s = exclusion.until_unix_s;
        assert!(docket.sentence(&convict(ledger.record(root().public().signing)), now_s).is_none());
    }
    assert_eq!((&terms_s[..3], &terms_s[13..]), (&[30, 60, 120][..], &[86_400; 2][..]));
}

#[test]
fn a_term_that_began_while_the_clock_was_years_ahead_ends() {
    let convict =
        |number| judge(&of_record(books(incarnation(number), &[1, 3]).0.record(root().public().signing))).unwrap();
    let (mut docket, now_s, wrong_s) = (Docket::default(), 1000, 300_000_000);
    let exclusion = docket.sentence(&convict(0), wrong_s).unwrap();
    assert_eq!([wrong_s + 10, wrong_s - 10, now_s].map(|clock_s| exclusion.remaining_s(clock_s)), [20, 30, 0]);
    assert!(docket.sentence(&convict(1), now_s).is_some());
}

proptest! {
    /// A thief can call in an upstream node's name with any incarnation, which starts that link's tally afresh.
    #[test]
    fn no_two_honest_statements_clash(steps in prop::collection::vec((1u32..3, prop::bool::weighted(0.2), 0u128..4), 1..40)) {
        let mut ledger = Ledger::new(RELAY, incarnation(0));
        let take = |(upstream, is_thief, packet): (_, bool, _)| ledger.take(NodeId::relay(upstream), incarnation(is_thief.into()), PacketId(packet));
        let statements: Vec<_> = steps.into_iter().map(take).map(|it| Statement::Custody(Signed::from_parts(it, [0; 64]))).collect();
        for (one, other) in statements.iter().flat_map(|one| statements.iter().map(move |other| (one, other))) {
            prop_assert_eq!(Offence::between(one, other), None);
        }
    }

    /// The downstream node signs what it likes, when it likes, and sometimes with junk.
    #[test]
    fn unchecked_statements_never_make_a_record_false(
        steps in prop::collection::vec((0u128..4, 0u64..2, prop_oneof![0u64..9, Just(u64::MAX)], 0u128..4, 0..8), 1..30),
    ) {
        let links = vec![(NodeId::SENDER, UPSTREAM), (UPSTREAM, RELAY), (RELAY, DOWNSTREAM), (DOWNSTREAM, NodeId::RECEIVER)];
        let authority = Authority::new(root(), Topology { relays: 3, links }, |node| key(node).public()).unwrap();
        let charter = authority.charter(RELAY).verify(&root().public().signing).unwrap();
        let (mut ledger, mut passes) = (Ledger::new(RELAY, incarnation(0)), Passes::default());
        for (packets, its_incarnation, count, digest, lot) in steps {
            for packet in (0..packets).map(PacketId) {
                ledger.take(UPSTREAM, incarnation(1), packet);
                passes.add(packet);
            }
            let (link, packet) = (Tally { count, digest }, PacketId(digest));
            let claim = Custody { downstream: DOWNSTREAM, incarnation: incarnation(its_incarnation), serial: 0, upstream: RELAY, upstream_incarnation: incarnation(0), packet, link, taken: link };
            match lot {
                0 => passes.settle(&mut ledger, &charter),
                1 => _ = passes.cover(&mut ledger, &charter, Signed::from_parts(claim, [1; 64])),
                2 => {}
                _ => prop_assert_eq!(passes.cover(&mut ledger, &charter, key(DOWNSTREAM).sign(claim)), Ok(())),
            }
        }
        passes.settle(&mut ledger, &charter);
        prop_assert_eq!(judge(&of_record(ledger.record(root().public().signing))), Err(BadEvidence::Innocent));
    }

    /// The neighbours sign whatever tallies they like, under whatever incarnations.
    #[test]
    fn honest_books_never_convict(
        steps in prop::collection::vec((1u32..40, 0u64..2, prop_oneof![0u64..4, Just(u64::MAX)], 0u128..6, 0u128..4), 1..60),
    ) {
        let (mut ledger, mut statements) = (Ledger::new(RELAY, incarnation(0)), Vec::new());
        for (neighbour, its_incarnation, count, digest, packet) in steps {
            let (downstream, its_incarnation, packet) = (NodeId::relay(neighbour), incarnation(its_incarnation), PacketId(packet));
            statements.push(Statement::Custody(key(RELAY).sign(ledger.take(downstream, its_incarnation, packet))));
            let link = Tally { count, digest };
            let claim = Custody { downstream, incarnation: its_incarnation, serial: 0, upstream: RELAY, upstream_incarnation: incarnation(0), packet, link, taken: link };
            if ledger.pass(&key(downstream).sign(claim), &certificate(downstream)).is_err() {
                ledger.discard(packet, Discard::Refused);
            }
        }
        let record = ledger.record(root().public().signing);
        prop_assert_eq!(judge(&of_record(record.clone())), Err(BadEvidence::Innocent));
        statements.push(Statement::Record(key(RELAY).sign(record)));
        for (one, other) in statements.iter().flat_map(|one| statements.iter().map(move |other| (one, other))) {
            prop_assert_eq!(Offence::between(one, other), None);
        }
    }
}
