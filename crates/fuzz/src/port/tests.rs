//! Lies that once cost the sender more than they should.

use super::relays::{Books, Fate};
use super::*;

const LIAR: NodeId = CORRUPT[0];
const SECOND: Duration = Duration::from_secs(1);

/// Each conviction stands for three signature checks on the sender's one thread.
#[test]
fn repeating_a_report_does_not_repeat_the_signature_checks() {
    let (mut mesh, passage) = packet_with_the_liar();
    let accomplice = passage.exit_from(LIAR);
    mesh.puppet(accomplice).conduct.books = Books::OneSerial;
    let taker = Liar(CORRUPT.iter().position(|&relay| relay == accomplice).unwrap() as u8);
    (0..1000).for_each(|_| Extra::Passed { taker }.add(&mut mesh, LIAR, passage.clone()));
    mesh.wait(Duration::ZERO);
    assert_eq!(mesh.convicted, [accomplice]);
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
fn claiming_endless_round_trips_does_not_keep_the_honest_path_from_being_used() {
    let mut mesh = Mesh::new();
    CORRUPT.into_iter().for_each(|relay| mesh.puppet(relay).conduct.rtt = Magnitude(u8::MAX));
    mesh.puppet(HONEST).conduct.fate = Fate::Ignored;
    mesh.wait(30 * SECOND);
    CORRUPT.into_iter().for_each(|relay| mesh.puppet(relay).conduct.fate = Fate::Dropped);
    mesh.puppet(HONEST).conduct.fate = Fate::Passed;
    check_delivery(&mut mesh, 0);
}

fn packet_with_the_liar() -> (Mesh, Passage) {
    let mut mesh = Mesh::new();
    mesh.wait(SECOND);
    mesh.puppet(LIAR).conduct.fate = Fate::Dropped;
    mesh.recent.clear();
    loop {
        mesh.wait(Duration::from_millis(1));
        if let Some(passage) = mesh.recent.iter().find(|passage| passage.first_hop == LIAR).cloned() {
            return (mesh, passage);
        }
    }
}

impl Passage {
    fn exit_from(&self, relay: NodeId) -> NodeId {
        let scree_mesh::wire::Course::Shaped(map) = &self.packet.header.unverified().course else { unreachable!() };
        map.exits.iter().find(|exit| exit.from == relay).unwrap().to
    }
}
