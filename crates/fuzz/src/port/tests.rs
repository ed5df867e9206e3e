//! Lies that once cost the sender more than they should.

use scree_mesh::wire::{Course, Map};
use scree_mesh::{Port, Settings};

use super::relays::{Books, CAST, Fate};
use super::*;
use crate::cast::life;

const LIAR: NodeId = CORRUPT[0];
const SECOND: Duration = Duration::from_secs(1);

/// Each conviction stands for three signature checks on the sender's one thread.
#[test]
fn repeating_a_report_does_not_repeat_the_signature_checks() {
    let (convicted, accomplice) = denounce_an_accomplice(0);
    assert_eq!(convicted, [accomplice]);
}

/// A note that is looked at costs the sender a MAC or a decryption, and a neighbour can send a million a second.
#[test]
fn a_packet_pays_for_looking_at_only_so_many_notes() {
    assert_eq!(denounce_an_accomplice(1000).0, []);
}

/// The liar sends some junk about a packet, and then a thousand reports with its accomplice's false books.
fn denounce_an_accomplice(junk_notes: usize) -> (Vec<NodeId>, NodeId) {
    let next = |passage: &Passage| passage.map().exits.iter().find(|exit| exit.from == LIAR).map(|exit| exit.to);
    let (mut mesh, passage) = packet_with_the_liar(|passage| next(passage).is_some_and(|to| CORRUPT.contains(&to)));
    let junk = Frame::Note { packet: passage.id, note: Note::Ack(vec![0; 100].into()) };
    (0..junk_notes).for_each(|_| mesh.send(LIAR, NodeId::SENDER, &junk));
    let accomplice = next(&passage).unwrap();
    mesh.puppet(accomplice).conduct.books = Books::OneSerial;
    let taker = Liar(CORRUPT.iter().position(|&relay| relay == accomplice).unwrap() as u8);
    (0..1000).for_each(|_| Extra::Passed { taker }.add(&mut mesh, LIAR, passage.clone()));
    mesh.wait(Duration::ZERO);
    (mesh.convicted, accomplice)
}

#[test]
fn claiming_an_endless_round_trip_does_not_put_off_the_blame() {
    let mut mesh = Mesh::new();
    CORRUPT.into_iter().for_each(|relay| mesh.puppet(relay).conduct.rtt = Magnitude(u8::MAX));
    mesh.puppet(HONEST).conduct.fate = Fate::Ignored;
    mesh.wait(5 * SECOND);
    CORRUPT.into_iter().for_each(|relay| mesh.puppet(relay).conduct.fate = Fate::Dropped);
    mesh.wait(10 * SECOND);
    let survey = mesh.ports[0].survey(mesh.clock.now);
    assert!(survey.relays.iter().any(|relay| relay.counts.lost > 0), "{survey:?}");
}

#[test]
fn a_request_for_a_record_pays_for_checking_one_answer() {
    let (mut mesh, _) = packet_with_the_liar(|_| true);
    mesh.puppet(LIAR).conduct.withholds_record = true;
    let request = wait_for(&mut mesh, |passage| passage.map().goal == LIAR);
    for books in [Books::Forged, Books::Huge] {
        mesh.puppet(LIAR).conduct.books = books;
        Extra::Record.add(&mut mesh, LIAR, request.clone());
    }
    mesh.wait(Duration::ZERO);
    assert_eq!(mesh.convicted, []);
}

#[test]
fn a_neighbour_that_forges_custody_is_not_redialled_without_pause() {
    let mut mesh = Mesh::new();
    mesh.puppet(LIAR).conduct.books = Books::Forged;
    mesh.wait(SECOND);
    check_delivery(&mut mesh, 0);
}

/// The sender would claim the dead life's challenge for ever, and a receiver that waits for a claim says nothing new.
#[test]
fn a_status_held_back_from_a_dead_receiver_does_not_have_the_last_word() {
    let (mut mesh, relays) = (Mesh::new(), || CORRUPT.into_iter().chain([HONEST]));
    mesh.ports[1].send(vec![0; 100].into(), 0);
    mesh.wait(SECOND);
    relays().for_each(|relay| mesh.puppet(relay).conduct.fate = Fate::Dropped);
    mesh.ports[1].set_status("dead".into());
    mesh.ports[1].send(vec![0; 100].into(), 0);
    let held_back = wait_for(&mut mesh, |passage| passage.origin == NodeId::RECEIVER);

    restart_receiver(&mut mesh);
    mesh.ports[1].set_status("alive".into());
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
        let course = Course::Flood { reach: 0, within: Vec::new() };
        let packet = CAST.packet((origin, life(0)), 1, course, "sealed by another version".into());
        mesh.send(LIAR, NodeId::SENDER, &Frame::Flood { trail: Vec::new(), packet });
        mesh.wait(Duration::ZERO);
        assert_eq!(mesh.ports[0].survey(mesh.clock.now).misheard, origin == NodeId::RECEIVER);
    }
}

fn restart_receiver(mesh: &mut Mesh) {
    let end = NodeId::RECEIVER;
    mesh.ports[1] = Port::new(CAST.charter(end).clone(), CAST.key(end).clone(), Settings::default(), [2; 32]);
    CORRUPT.into_iter().chain([HONEST]).for_each(|relay| mesh.disconnect(relay, end));
}

fn packet_with_the_liar(suits: impl Fn(&Passage) -> bool) -> (Mesh, Passage) {
    let mut mesh = Mesh::new();
    mesh.wait(SECOND);
    mesh.puppet(LIAR).conduct.fate = Fate::Dropped;
    let passage = wait_for(&mut mesh, |passage| passage.first_hop == LIAR && suits(passage));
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

impl Passage {
    fn map(&self) -> &Map {
        let Course::Shaped(map) = &self.packet.header.unverified().course else { unreachable!() };
        map
    }
}
