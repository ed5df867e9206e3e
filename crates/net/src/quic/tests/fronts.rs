//! The fronts of long frames, between an endpoint and a relay.

use std::sync::Arc;

use scree_mesh::Foresight;

use super::*;

const RELAY: NodeId = NodeId::relay(0);

struct Link(Pair, Arc<lines::Clock>);

impl Link {
    /// Both ends have dialled, and have settled on this version.
    fn new(version: u8) -> Link {
        let clock = lines::Clock::new();
        let mut link = Link(Pair::between([NEAR, RELAY], &System::simulated(clock.clone())), clock);
        let Link(Pair { near, far, peers: [near_peers, far_peers], .. }, clock) = &mut link;
        near.dial(near_peers, clock.now(), RELAY);
        far.dial(far_peers, clock.now(), NEAR);
        link.run(500);
        for session in link.0.near.sessions.values_mut().chain(link.0.far.sessions.values_mut()) {
            assert_eq!(session.version.replace(version), Some(5));
        }
        link
    }

    /// Returns the frames that the endpoint has heard.
    fn run(&mut self, ms: u32) -> Vec<Bytes> {
        for _ in 0..ms {
            self.1.set(self.1.now() + Duration::from_millis(1));
            self.0.turn(|_| {});
        }
        let inputs = std::iter::from_fn(|| self.0.peers[0].poll_input());
        inputs.filter_map(|input| if let Input::Frame(_, frame) = input { Some(frame) } else { None }).collect()
    }

    /// Only the frame's first packet arrives, and the relay sends any front back. Returns how many bytes that takes.
    fn echo_front(&mut self) -> usize {
        let Pair { near, far, peers: [near_peers, far_peers], .. } = &mut self.0;
        near.send(near_peers, scree_mesh::Connection::dialled(RELAY), long_frame(1, 7));
        let outgoing = &mut near.outlet.datagrams.outgoing;
        let first = outgoing[0][..2].to_vec();
        far.outlet.datagrams.incoming.extend(outgoing.extract_if(.., |it| it[..2] == first));
        far.receive(far_peers, self.1.now());
        far.pass_fronts(far_peers, |_, _| {
            Some(Foresight { to: scree_mesh::Connection::dialled(NEAR), payload_bytes: 0 })
        });
        self.relay_bytes()
    }

    fn echo(&mut self, frame: Transmit) -> usize {
        let before = self.relay_bytes();
        self.0.far.send(&mut self.0.peers[1], scree_mesh::Connection::dialled(NEAR), frame);
        self.relay_bytes() - before
    }

    /// In thousands, without parity and probes.
    fn relay_bytes(&self) -> usize {
        self.0.far.sessions.values().map(|it| it.path.window.totals.sent_bytes).sum::<usize>() / 1000
    }
}

fn long_frame(head: u8, body: u8) -> Transmit {
    Transmit {
        head: vec![head; 20].into(),
        body: vec![body; 80_000].into(),
        is_foreseeable: true,
        ..Transmit::default()
    }
}

fn whole(frame: Transmit) -> Bytes {
    [frame.head, frame.body].concat().into()
}

#[test]
fn half_of_a_frame_goes_on_before_the_rest_has_come_and_is_not_sent_again() {
    let mut link = Link::new(5);
    let before = link.relay_bytes();
    assert_eq!([link.echo_front() - before, link.echo(long_frame(2, 7))], [40, 40]);
    assert_eq!(link.run(10), [whole(long_frame(2, 7))]);
}

#[test]
fn a_false_front_changes_no_frame_and_is_taken_back() {
    let mut link = Link::new(5);
    link.echo_front();
    assert_eq!(link.echo(long_frame(2, 8)), 80);
    assert_eq!(link.run(10), [whole(long_frame(2, 8))]);
    assert!(link.0.near.held.values().any(|held| held.receiving_bytes >= 40_000));
    assert!(link.run(20).is_empty() && link.0.near.held.values().all(|held| held.receiving_bytes == 0));
}

#[test]
fn a_neighbour_of_version_4_gets_only_whole_frames() {
    let mut link = Link::new(4);
    let before = link.relay_bytes();
    assert_eq!(link.echo_front(), before);
    assert!(link.0.far.sessions.values().all(|it| it.streams.joiner.held_bytes() == 0));
    let mut link = Link::new(5);
    link.0.far.sessions.values_mut().for_each(|it| it.version = Some(4));
    assert_eq!([link.echo_front() - before, link.echo(long_frame(2, 7))], [0, 80]);
}
