//! Lies that once cost the sender more than they should.

use scree_mesh::wire::{Course, Flood, Frame};
use scree_mesh::{MeshEndpoint, Settings};

use super::relays::{Books, CAST, Fate};
use super::*;
use crate::cast::incarnation;

const LIAR: NodeId = CORRUPT[0];
const SECOND: Duration = Duration::from_secs(1);

/// Each conviction stands for three signature checks on the sender's one thread.
#[test]
fn repeating_a_report_does_not_repeat_the_signature_checks() {
    let (convicted, accomplice) = denounce_an_accomplice(0);
    assert_eq!(convicted, [accomplice]);
}

/// A report that is looked at costs the sender a MAC or a decryption, and a neighbour can send a million a second.
#[test]
fn a_packet_pays_for_looking_at_only_so_many_reports() {
    assert_eq!(denounce_an_accomplice(1000).0, []);
}

/// The liar sends some junk about a packet, and then a thousand reports with its accomplice's false books.
fn denounce_an_accomplice(junk_reports: usize) -> (Vec<NodeId>, NodeId) {
    let (mut mesh, passage) = packet_with_the_liar(|passage| CORRUPT.contains(&passage.path()[2]));
    let accomplice = passage.path()[2];
    (0..junk_reports).for_each(|_| Extra::Timeout.add(&mut mesh, passage.clone(), &[]));
    mesh.puppet(accomplice).conduct.books = Books::OneSerial;
    (0..1000).for_each(|_| Extra::Timeout.add(&mut mesh, passage.clone(), &[accomplice]));
    mesh.wait(Duration::ZERO);
    (mesh.convicted, accomplice)
}

#[test]
fn claiming_an_endless_round_trip_does_not_put_off_the_blame() {
    let mut mesh = Mesh::new();
    let endless = Magnitude(u8::MAX);
    let conduct = Conduct { rtt: endless, waited: endless, took: endless, ..Conduct::default() };
    CORRUPT.into_iter().for_each(|relay| mesh.puppet(relay).conduct = conduct);
    mesh.puppet(HONEST).conduct.fate = Fate::Ignored;
    mesh.wait(5 * SECOND);
    CORRUPT.into_iter().for_each(|relay| mesh.puppet(relay).conduct.fate = Fate::Dropped);
    mesh.wait(10 * SECOND);
    let survey = mesh.endpoints[0].survey(mesh.clock.now);
    assert!(survey.relays.iter().any(|relay| relay.counts.lost > 0), "{survey:?}");
}

#[test]
fn a_request_for_a_record_pays_for_checking_one_answer() {
    let (mut mesh, _) = packet_with_the_liar(|_| true);
    mesh.puppet(LIAR).conduct.withholds_record = true;
    let request = wait_for(&mut mesh, |passage| {
        passage.path() == [NodeId::SENDER, LIAR] && passage.packet.header.unverified().forwarding_graph().is_some()
    });
    for books in [Books::Forged, Books::Huge] {
        mesh.puppet(LIAR).conduct.books = books;
        Extra::Record(Liar(0)).add(&mut mesh, request.clone(), &[]);
    }
    mesh.wait(Duration::ZERO);
    assert_eq!(mesh.convicted, []);
}

/// Each such relay would be asked six times for its record, ahead of the true suspects.
#[test]
fn a_loss_on_a_link_outside_the_forwarding_graph_opens_no_case() {
    let (mut mesh, passage) = packet_with_the_liar(|_| true);
    mesh.puppet(LIAR).conduct.fate = Fate::Passed;
    let audits = mesh.endpoints[0].survey(mesh.clock.now).traffic.audits;
    Extra::Timeout.add(&mut mesh, passage, &[HONEST]);
    mesh.wait(SECOND);
    assert_eq!(mesh.endpoints[0].survey(mesh.clock.now).traffic.audits, audits);
}

#[test]
fn a_report_denounces_nobody_but_the_downstream_node_of_its_link() {
    let (mut mesh, _) = packet_with_the_liar(|_| true);
    let stranger = CORRUPT[2];
    mesh.puppet(stranger).conduct.books = Books::OneSerial;
    for _ in 0..3 {
        let passage = wait_for(&mut mesh, |passage| passage.first_hop == LIAR && passage.path().len() > 2);
        let [own, stolen] =
            [LIAR, stranger].map(|downstream| mesh.puppet(downstream).take(NodeId::SENDER, incarnation(0), passage.id));
        mesh.report(passage.id, &passage.path()[..2], Outcome::Timeout { rtt: None, custody: vec![own, stolen] });
        mesh.wait(Duration::ZERO);
    }
    assert!(!mesh.convicted.contains(&stranger));
}

#[test]
fn a_neighbour_that_forges_custody_is_not_redialled_without_pause() {
    let mut mesh = Mesh::new();
    mesh.puppet(LIAR).conduct.books = Books::Forged;
    mesh.wait(SECOND);
    check_delivery(&mut mesh, 0);
}

/// The sender would claim the dead incarnation's challenge for ever, and a receiver that waits for a claim says nothing
/// new.
#[test]
fn a_status_held_back_from_a_dead_receiver_does_not_have_the_last_word() {
    let (mut mesh, relays) = (Mesh::new(), || CORRUPT.into_iter().chain([HONEST]));
    mesh.endpoints[1].send(vec![0; 100].into(), 0);
    mesh.wait(SECOND);
    relays().for_each(|relay| mesh.puppet(relay).conduct.fate = Fate::Dropped);
    mesh.endpoints[1].set_status("dead".into());
    mesh.endpoints[1].send(vec![0; 100].into(), 0);
    let held_back = wait_for(&mut mesh, |passage| passage.origin == NodeId::RECEIVER && passage.path().len() > 2);

    restart_receiver(&mut mesh);
    mesh.endpoints[1].set_status("alive".into());
    relays().for_each(|relay| mesh.puppet(relay).conduct.fate = Fate::Passed);
    mesh.wait(SECOND);
    assert_eq!(mesh.statuses[0], "alive");
    mesh.carry(held_back);
    mesh.wait(SECOND);
    assert_eq!(mesh.statuses[0], "alive");
}

#[test]
fn only_the_far_ends_packets_count_as_misheard() {
    for origin in [NodeId::RECEIVER, NodeId::SENDER] {
        let mut mesh = Mesh::new();
        mesh.wait(SECOND);
        CORRUPT.into_iter().chain([HONEST]).for_each(|relay| mesh.puppet(relay).conduct.fate = Fate::Dropped);
        mesh.wait(Duration::from_millis(1));
        let course = Course::Flood(Flood::default());
        let packet = CAST.packet((origin, incarnation(0)), 1, course, "sealed by another version".into());
        mesh.send(LIAR, NodeId::SENDER, &Frame::Flood(packet));
        mesh.wait(Duration::ZERO);
        assert_eq!(mesh.endpoints[0].survey(mesh.clock.now).misheard, origin == NodeId::RECEIVER);
    }
}

fn restart_receiver(mesh: &mut Mesh) {
    let end = NodeId::RECEIVER;
    mesh.endpoints[1] =
        MeshEndpoint::new(CAST.charter(end).clone(), CAST.key(end).clone(), Settings::default(), [2; 32]);
    CORRUPT.into_iter().chain([HONEST]).for_each(|relay| mesh.disconnect(relay, end));
}

fn packet_with_the_liar(suits: impl Fn(&Passage) -> bool) -> (Mesh, Passage) {
    let mut mesh = Mesh::new();
    mesh.wait(SECOND);
    mesh.puppet(LIAR).conduct.fate = Fate::Dropped;
    let passage =
        wait_for(&mut mesh, |passage| passage.first_hop == LIAR && passage.path().len() > 2 && suits(passage));
    (mesh, passage)
}

fn wait_for(mesh: &mut Mesh, is_wanted: impl Fn(&Passage) -> bool) -> Passage {
    mesh.recent.clear();
    for _ in 0..60_000 {
        mesh.wait(Duration::from_millis(1));
        if let Some(passage) = mesh.recent.iter().find(|passage| is_wanted(passage)) {
            return passage.clone();
        }
    }
    panic!("no such packet is sent");
}
