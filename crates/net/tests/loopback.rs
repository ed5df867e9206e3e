//! Event loops that talk over real sockets.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::io::{self, IoSlice, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;

use bytes::Bytes;
use scree_base::{Authority, Instant, NodeId, SecretKey, Topology};
use scree_mesh::limits::{CONNECTION_BYTES_MAX, RAISED_CONNECTION_BYTES_MAX};
use scree_mesh::{Connection, FRAME_BYTES_MAX, Input, Machine, Output, Transmit};
use scree_net::{
    Apart, Batch, Cookie, Datagrams, Dual, EventLoop, Handle, Identity, Network, Preambles, Ready, Remote, SocketId,
    Tcp, Tls, TransportKind, Udp, Wire,
};

const HUB: NodeId = NodeId::relay(0);
const SPOKE: NodeId = NodeId::relay(1);
/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(30);
/// TCP holds back all but ten segments until they are acknowledged, which Linux can put off for 200 ms.
const KERNEL_DELIVERY: Duration = Duration::from_millis(600);

#[test]
fn frames_arrive_whole_and_in_order_and_the_end_is_reported() {
    check_frames_and_end(Star::new(2).connected_pair());
}

#[test]
fn quic_carries_frames_too_and_turns_an_impostor_away() {
    let star = Star::new(3);
    let start = |identity| Node::start_quic(&star, identity);
    let (hub, spoke) = (start(star.identity(HUB)), start(star.identity(SPOKE)));
    let impostor = start(Identity { key: key(SPOKE), ..star.identity(NodeId::relay(2)) });
    impostor.output(Output::Dial(HUB));
    spoke.output(Output::Dial(HUB));
    assert!(matches!(
        [hub.next(), spoke.next()],
        [Input::Connected(Connection { peer: SPOKE, .. }), Input::Connected(Connection { peer: HUB, .. })]
    ));
    check_frames_and_end((hub, spoke));
}

/// Or a neighbour would seem as slow as the relay has been sleepy.
#[test]
fn a_frame_that_a_relay_has_slept_through_is_given_the_time_when_it_came() {
    const SLEEP: Duration = Duration::from_millis(100);
    let star = Star::new(2);
    let [hub, spoke] = [HUB, SPOKE].map(|node| Node::start_quic(&star, star.identity(node)));
    spoke.output(Output::Dial(HUB));
    assert!(matches!([hub.next(), spoke.next()], [Input::Connected(_), Input::Connected(_)]));
    std::thread::sleep(KERNEL_DELIVERY);
    hub.output(Output::Send(
        hub.latest(SPOKE),
        Transmit { head: "taken".into(), is_quiet: true, ..Default::default() },
    ));
    while !hub.has_sent_all() {}
    // The turn that has taken it is over.
    hub.has_sent_all();
    std::thread::sleep(SLEEP);
    let (answer, answers) = mpsc::channel();
    spoke.has_sent_all();
    assert_eq!(spoke.next_frame(None).1, "taken");
    spoke.handle.call(move |puppet, now| answer.send(now - puppet.came_at).unwrap());
    assert!(answers.recv_timeout(PATIENCE).unwrap() >= SLEEP);
}

/// Or a neighbour could have a packet wait there, and the next link would get the blame for that time.
#[test]
fn what_a_relay_has_slept_through_does_not_set_its_clock_back() {
    let star = Star::new(2);
    let [hub, spoke] = [HUB, SPOKE].map(|node| Node::start_quic(&star, star.identity(node)));
    hub.output(Output::Dial(SPOKE));
    assert!(matches!([hub.next(), spoke.next()], [Input::Connected(_), Input::Connected(_)]));
    for (head, is_quiet, pause) in [("offer", true, KERNEL_DELIVERY), ("ping", false, Duration::from_millis(20))] {
        std::thread::sleep(pause);
        hub.output(Output::Send(hub.latest(SPOKE), Transmit { head: head.into(), is_quiet, ..Default::default() }));
    }
    assert_eq!([spoke.next_frame(None).1, spoke.next_frame(None).1], ["offer", "ping"]);
}

#[test]
fn a_relay_drops_its_idlest_quic_connection_too() {
    let star = Star::new(66);
    check_idlest_makes_way(|node| Node::start_quic(&star, star.identity(node)));
}

#[test]
fn a_link_takes_tcp_where_udp_goes_unanswered_and_quic_once_it_is_answered() {
    let (star, is_blocked) = (Star::new(2), Arc::new(AtomicBool::new(true)));
    let (hub, spoke) = behind_firewall(&star, is_blocked.clone(), Duration::ZERO);
    is_blocked.store(false, Relaxed);
    let deadline = std::time::Instant::now() + PATIENCE;
    while !matches!(spoke.inputs.recv_timeout(Duration::from_millis(50)), Ok(Input::Connected(_))) {
        assert!(std::time::Instant::now() < deadline, "the link stays on TCP");
        spoke.send(HUB, "hello".into());
    }
    while !matches!(hub.next(), Input::Connected(_)) {}
    spoke.send(HUB, "moved".into());
    while hub.next_frame(None).1 != "moved" {}
    check_frames_and_end((hub, spoke));
}

/// Each dial from the node's own port keeps that mapping alive.
#[test]
fn a_link_on_tcp_gets_back_to_quic_although_a_nat_has_a_stale_mapping_for_its_port() {
    let (star, deadline) = (Star::new(2), std::time::Instant::now() + 4 * PATIENCE);
    let (_hub, wire) = (Node::start_dual(&star, star.identity(HUB), None, |tcp| tcp), star.tcp(&star.identity(SPOKE)));
    let has_heard = Arc::new(AtomicBool::new(false));
    let datagrams = StaleNat(Udp::beside(&wire).unwrap(), has_heard.clone());
    let spoke = Node::start(Dual { wire, datagrams, only: None }, star.identity(SPOKE));
    while !has_heard.load(Relaxed) {
        assert!(std::time::Instant::now() < deadline, "the link stays on TCP");
        spoke.output(Output::Dial(HUB));
        spoke.output(Output::Send(Connection::dialled(HUB), Transmit::default()));
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// It tells whether any datagram has come back.
struct StaleNat(Udp, Arc<AtomicBool>);

impl Datagrams for StaleNat {
    fn send(&mut self, to: Remote, batch: Batch) -> io::Result<()> {
        to.spare_port.map_or(Ok(()), |_| self.0.send(to, batch))
    }

    fn receive(&mut self, _: impl FnMut(Remote, Batch)) {
        self.0.receive(|_, _| self.1.store(true, Relaxed));
    }

    fn next_at(&self) -> Option<std::time::Instant> {
        self.0.next_at()
    }
}

#[test]
fn frames_cross_a_link_on_which_udp_stays_blocked() {
    check_frames_and_end(behind_firewall(&Star::new(2), Arc::new(AtomicBool::new(true)), Duration::ZERO));
}

/// A firewall lets 100 KB of UDP through in a second, which is enough for QUIC's handshakes.
#[test]
fn a_link_goes_over_to_tcp_where_udp_is_held_to_a_trickle() {
    let frame = Bytes::from(vec![0; 20_000]);
    let (hub, spoke) = behind_firewall(&Star::new(2), Arc::default(), Duration::from_micros(10));
    let (deadline, mut arrived) = (std::time::Instant::now() + 2 * PATIENCE, 0);
    while arrived < 500 {
        assert!(std::time::Instant::now() < deadline, "only {arrived} frames have arrived");
        spoke.output(Output::Dial(HUB));
        spoke.send(HUB, frame.clone());
        std::thread::sleep(Duration::from_millis(2));
        arrived += hub.inputs.try_iter().filter(|input| matches!(input, Input::Frame(..))).count();
    }
}

/// A hub, and a spoke with default settings that has dialled it.
fn behind_firewall(star: &Star, is_blocked: Arc<AtomicBool>, time_per_byte: Duration) -> (Node, Node) {
    let (hub, wire) = (Node::start_dual(star, star.identity(HUB), None, |tcp| tcp), star.tcp(&star.identity(SPOKE)));
    let paid_until = std::time::Instant::now();
    let datagrams = Firewall { udp: Udp::beside(&wire).unwrap(), is_blocked, time_per_byte, paid_until };
    let spoke = Node::start(Dual { wire: Jammable(wire, Arc::default()), datagrams, only: None }, star.identity(SPOKE));
    while !matches!(spoke.inputs.recv_timeout(Duration::from_millis(100)), Ok(Input::Connected(_))) {
        assert!(paid_until.elapsed() < PATIENCE, "no dial gets through");
        spoke.output(Output::Dial(HUB));
    }
    spoke.connections.borrow_mut().push(Connection::dialled(HUB));
    assert!(matches!(hub.next(), Input::Connected(Connection { peer: SPOKE, .. })));
    (hub, spoke)
}

struct Firewall {
    udp: Udp,
    is_blocked: Arc<AtomicBool>,
    time_per_byte: Duration,
    paid_until: std::time::Instant,
}

impl Datagrams for Firewall {
    fn send(&mut self, to: Remote, batch: Batch) -> io::Result<()> {
        let now = std::time::Instant::now();
        if !self.is_blocked.load(Relaxed) && self.paid_until < now + Duration::from_millis(200) {
            self.paid_until = self.paid_until.max(now) + self.time_per_byte * batch.bytes.len() as u32;
            self.udp.send(to, batch)?;
        }
        Ok(())
    }

    fn receive(&mut self, deliver: impl FnMut(Remote, Batch)) {
        self.udp.receive(deliver);
    }

    fn next_at(&self) -> Option<std::time::Instant> {
        self.udp.next_at()
    }
}

fn check_frames_and_end((hub, spoke): (Node, Node)) {
    let frames: Vec<Bytes> = (0..=40).map(|index| vec![index as u8; FRAME_BYTES_MAX * index / 40].into()).collect();
    frames.iter().for_each(|frame| spoke.send(HUB, frame.clone()));
    for frame in &frames {
        assert!(matches!(hub.next(), Input::Frame(Connection { peer: SPOKE, .. }, received) if received == frame));
    }
    spoke.output(Output::Close(spoke.latest(HUB)));
    assert!(matches!(hub.next(), Input::Disconnected(Connection { peer: SPOKE, .. })));
}

#[test]
fn an_overlong_frame_cuts_its_sender_off() {
    let (hub, spoke) = Star::new(2).connected_pair();
    spoke.send(HUB, vec![0; FRAME_BYTES_MAX + 1].into());
    assert!(matches!(hub.next(), Input::Disconnected(Connection { peer: SPOKE, .. })));
}

/// An honest neighbour's small frames pile up like this while a node is paused.
#[test]
fn a_hail_of_tiny_frames_arrives_whole_and_over_several_turns() {
    const FRAMES: usize = 20_000;
    let (hub, spoke) = Star::new(2).connected_pair();
    hail_in_one_turn(&hub, &spoke, FRAMES);
    (0..FRAMES).for_each(|_| assert!(matches!(hub.next(), Input::Frame(Connection { peer: SPOKE, .. }, _))));
    let (answer, answers) = mpsc::channel();
    hub.handle.call(move |puppet, _| answer.send(puppet.most_inputs_in_a_turn).unwrap());
    assert!(answers.recv_timeout(PATIENCE).unwrap() <= FRAMES / 2);
}

#[test]
fn a_caller_that_floods_an_unused_link_is_not_heard_until_a_packet_names_it_and_then_has_lost_nothing() {
    for transport in [TransportKind::Tcp, TransportKind::Quic] {
        let star = Star::new(3);
        let start = |node| Node::start_dual(&star, star.identity(node), Some(transport), |tcp| tcp);
        let [hub, pest, other] = [HUB, SPOKE, NodeId::relay(2)].map(start);
        for spoke in [&pest, &other] {
            spoke.output(Output::Dial(HUB));
            assert!(matches!([hub.next(), spoke.next()], [Input::Connected(_), Input::Connected(_)]));
        }
        let hail = Output::Send(Connection::dialled(HUB), Transmit { head: "x".into(), ..Transmit::default() });
        let began = std::time::Instant::now();
        pest.handle.call(move |puppet, _| puppet.outputs.extend(std::iter::repeat_n(hail, 150)));
        (0..150).for_each(|_| _ = hub.next_frame(None));
        // The second answer comes after the end of the turn that has brought those.
        assert!(hub.has_sent_all() && hub.has_sent_all());
        pest.send(HUB, "late".into());
        std::thread::sleep(KERNEL_DELIVERY);
        other.send(HUB, "honest".into());
        let (first, is_in_time) = (hub.next_frame(None).1, began.elapsed() < Duration::from_secs(4));
        assert!(first == "honest" || !is_in_time, "over {transport:?}");
        hub.output(Output::Keep(hub.latest(SPOKE)));
        assert_eq!(BTreeSet::from([first, hub.next_frame(None).1]), ["honest", "late"].map(Bytes::from).into());
    }
}

/// The connections' own thread reads on, and the machine may yet find packets among what that has read.
#[test]
fn a_caller_is_shed_only_once_the_machine_has_answered_its_frames() {
    let star = Star::new(2);
    let (is_muted, spoke) = (Arc::new(AtomicBool::new(false)), star.start(SPOKE));
    let hub = Node::start(Apart(Jammable(star.tcp(&star.identity(HUB)), is_muted.clone())), star.identity(HUB));
    spoke.output(Output::Dial(HUB));
    assert!(matches!([hub.next(), spoke.next()], [Input::Connected(_), Input::Connected(_)]));
    let (resume, pause) = mpsc::channel::<()>();
    let (paused, is_paused) = mpsc::channel();
    hub.handle.call(move |_, _| _ = (paused.send(()), pause.recv()));
    is_paused.recv().unwrap();
    (0..600).for_each(|_| spoke.send(HUB, "x".into()));
    while !spoke.has_sent_all() {}
    std::thread::sleep(KERNEL_DELIVERY);
    assert!(!is_muted.load(Relaxed));
    drop(resume);
    let deadline = std::time::Instant::now() + PATIENCE;
    while !is_muted.load(Relaxed) {
        assert!(std::time::Instant::now() < deadline, "a flooder is not shed");
        (0..200).for_each(|_| spoke.send(HUB, "x".into()));
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// TLS allows 32 in a row, and any byte of a frame starts its count again.
#[test]
fn a_neighbour_that_keeps_changing_its_key_is_cut_off() {
    let (hub, mut socket, mut tls) = Star::new(2).called_by_hand();
    for (changes, is_heard) in [(1, true), (30, false)] {
        (0..changes).for_each(|_| tls.refresh_traffic_keys().unwrap());
        tls.writer().write_all(&[0; 4]).unwrap();
        tls.write_tls(&mut socket).unwrap();
        assert_eq!(matches!(hub.next(), Input::Frame(..)), is_heard);
    }
}

/// The bound is on one turn, so a hub that keeps up with a hail never meets it. This one is held still meanwhile.
fn hail_in_one_turn(hub: &Node, spoke: &Node, frames: usize) {
    let barrier = Arc::new(Barrier::new(2));
    let hubs_barrier = barrier.clone();
    hub.handle.call(move |_, _| (0..2).for_each(|_| _ = hubs_barrier.wait()));
    barrier.wait();
    let hail = Output::Send(Connection::dialled(HUB), Transmit { head: Bytes::new(), ..Transmit::default() });
    for hail in std::iter::repeat_n(hail, frames / 1000) {
        spoke.handle.call(move |puppet, _| puppet.outputs.extend(std::iter::repeat_n(hail, 1000)));
        while !spoke.has_sent_all() {}
    }
    std::thread::sleep(KERNEL_DELIVERY);
    barrier.wait();
}

#[test]
fn a_neighbour_that_does_not_read_is_cut_off() {
    let (hub, spoke) = Star::new(2).connected_pair();
    let (_resume, pause) = mpsc::channel::<()>();
    hub.handle.call(move |_, _| pause.recv().unwrap_or_default());
    let frame = Bytes::from(vec![0; FRAME_BYTES_MAX]);
    (0..1000).for_each(|_| spoke.send(HUB, frame.clone()));
    assert!(matches!(spoke.next(), Input::Disconnected(Connection { peer: HUB, .. })));
}

/// After a mere close the kernel would keep megabytes for it, and as much again for each further call.
#[test]
fn what_waits_in_the_kernel_ends_with_its_connection() {
    let (hub, socket, _) = Star::new(2).called_by_hand();
    let (frame, deadline) = (Bytes::from(vec![0; FRAME_BYTES_MAX]), std::time::Instant::now() + PATIENCE);
    (0..1000).for_each(|_| hub.send(SPOKE, frame.clone()));
    assert!(matches!(hub.next(), Input::Disconnected(_)));
    while socket.take_error().unwrap().is_none() {
        assert!(std::time::Instant::now() < deadline, "the connection is not reset");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Each gets less than its send buffer takes, so the node itself holds none of it.
#[test]
fn what_waits_in_the_kernel_has_a_bound_too() {
    let (star, frame) = (Star::new(49), Bytes::from(vec![0; FRAME_BYTES_MAX]));
    let hub = star.start(HUB);
    let _stalled: Vec<_> = (1..49).map(|number| stall((&hub, HUB), star.start(NodeId::relay(number)))).collect();
    (1..49).for_each(|number| (0..10).for_each(|_| hub.send(NodeId::relay(number), frame.clone())));
    assert!(matches!(hub.next(), Input::Disconnected(_)));
}

#[test]
fn that_bound_grows_with_what_the_operator_lets_a_connection_hold() {
    let (star, frame) = (Star::new(49), Bytes::from(vec![0; FRAME_BYTES_MAX]));
    WINDOW_BYTES.set(RAISED_CONNECTION_BYTES_MAX);
    let hub = star.start(HUB);
    let _stalled: Vec<_> = (1..49).map(|number| stall((&hub, HUB), star.start(NodeId::relay(number)))).collect();
    for spoke in (1..49).map(NodeId::relay) {
        hub.output(Output::Keep(hub.latest(spoke)));
        (0..10).for_each(|_| hub.send(spoke, frame.clone()));
    }
    // A turn's flush comes before the next turn's answer, and what it has cut off is told in the turn after.
    (0..3).for_each(|_| while !hub.has_sent_all() {});
    assert!(hub.inputs.try_recv().is_err());
}

#[test]
fn neighbours_that_do_not_read_share_one_bound() {
    let star = Star::new(21);
    check_shared_bound(HUB, 21, |node| star.start(node));
}

#[test]
fn an_endpoints_neighbours_share_a_bound_too() {
    let star = Star::around(NodeId::SENDER, 61);
    check_shared_bound(NodeId::SENDER, 61, |node| star.start(node));
}

#[test]
fn neighbours_that_do_not_acknowledge_share_one_bound_over_quic() {
    let star = Star::new(21);
    check_shared_bound(HUB, 21, |node| Node::start_quic(&star, star.identity(node)));
}

fn check_shared_bound(centre: NodeId, relays: u32, start: impl Fn(NodeId) -> Node) {
    let (hub, frame) = (start(centre), Bytes::from(vec![0; FRAME_BYTES_MAX]));
    let _stalled: Vec<_> = (1..relays).map(|number| stall((&hub, centre), start(NodeId::relay(number)))).collect();
    // Not quite enough to have any one of them cut off.
    (1..relays).for_each(|number| (0..44).for_each(|_| hub.send(NodeId::relay(number), frame.clone())));
    assert!(matches!(hub.next(), Input::Disconnected(_)));
}

/// Together they all but fill the bound, and each holds less than the honest link has under way.
#[test]
fn hoarders_cannot_have_a_busy_neighbour_cut_off_in_their_place() {
    let (star, frame) = (Star::new(22), Bytes::from(vec![0; FRAME_BYTES_MAX]));
    let start = |node| Node::start_quic(&star, star.identity(node));
    let (hub, honest) = (start(HUB), start(SPOKE));
    let _stalled: Vec<_> = (2..22).map(|number| stall((&hub, HUB), start(NodeId::relay(number)))).collect();
    (2..22).for_each(|number| (0..2).for_each(|_| hub.send(NodeId::relay(number), frame.clone())));
    let _slow = stall((&hub, HUB), honest);
    (0..8).for_each(|_| hub.send(SPOKE, frame.clone()));
    assert!(matches!(hub.next(), Input::Disconnected(hoarder) if hoarder.peer != SPOKE));
}

/// After a mere close, a wire that queues by itself would keep a narrow link from the next connection.
#[test]
fn a_connection_that_overflows_is_reset() {
    let (star, frame, was_reset) = (Star::new(2), Bytes::from(vec![0; FRAME_BYTES_MAX]), Arc::<AtomicBool>::default());
    let wire = Jammable(star.tcp(&star.identity(HUB)), was_reset.clone());
    let hub = Node::start(wire, star.identity(HUB));
    let _stalled = stall((&hub, HUB), star.start(SPOKE));
    (0..1000).for_each(|_| hub.send(SPOKE, frame.clone()));
    assert!(matches!(hub.next(), Input::Disconnected(_)) && was_reset.load(Relaxed));
}

/// Each has as much under way as the machine allows, and all have the same packets, as in a flood.
#[test]
fn kept_neighbours_that_read_slowly_are_not_cut_off_for_what_they_were_sent() {
    let frames: Vec<_> =
        (0..=CONNECTION_BYTES_MAX / FRAME_BYTES_MAX).map(|_| vec![0; FRAME_BYTES_MAX].into()).collect();
    let (hub, stalled) = stall_kept(4);
    for (number, frame) in (1..=4).flat_map(|number| frames.iter().map(move |frame: &Bytes| (number, frame))) {
        hub.output(Output::Send(hub.latest(NodeId::relay(number)), whole(frame.clone())));
    }
    while !hub.has_sent_all() {}
    for (spoke, resume) in stalled {
        let invitation = Transmit { invited_frames: frames.len().try_into().unwrap(), ..whole("more".into()) };
        spoke.output(Output::Send(Connection::dialled(HUB), invitation));
        drop(resume);
        frames.iter().for_each(|_| _ = spoke.next_frame(Some(Connection::dialled(HUB))));
    }
}

/// Those on either transport would fit by themselves.
#[test]
fn kept_neighbours_share_one_bound_over_both_transports() {
    let (hub, _stalled) = stall_kept(4);
    for (number, _) in (1..=4).flat_map(|number| (0..80).map(move |frame| (number, frame))) {
        hub.send(NodeId::relay(number), vec![0; FRAME_BYTES_MAX].into());
    }
    assert!(matches!(hub.next(), Input::Disconnected(_)));
}

/// The hoards fit the bound, and the busy link has the most when it overflows.
#[test]
fn among_kept_neighbours_one_whose_bytes_have_stayed_longest_makes_way() {
    for busy in [1, 2].map(NodeId::relay) {
        let (hub, _stalled) = stall_kept(4);
        let send = |to, frames| (0..frames).for_each(|_| hub.send(to, vec![0; FRAME_BYTES_MAX].into()));
        (1..=4).map(NodeId::relay).filter(|&node| node != busy).for_each(|hoarder| send(hoarder, 40));
        while !hub.has_sent_all() {}
        std::thread::sleep(Duration::from_secs(1));
        // In one turn, or on a crowded machine the first of these could grow as old as the hoards.
        let (call, frames) = (hub.latest(busy), [(); 240].map(|()| whole(vec![0; FRAME_BYTES_MAX].into())));
        hub.handle.call(move |puppet, _| puppet.outputs.extend(frames.map(|frame| Output::Send(call, frame))));
        assert!(matches!(hub.next(), Input::Disconnected(hoarder) if hoarder.peer != busy));
    }
}

/// Each of 64 neighbours has two calls. All are kept anew at each step, or they would make way as strangers.
#[test]
fn frames_that_have_half_come_count_on_kept_connections() {
    let star = Star::new(65);
    let (hub, mut calls) = (star.start(HUB), Vec::new());
    for spoke in (1..65).flat_map(|number| [NodeId::relay(number); 2]) {
        let (mut socket, mut tls) = star.call_by_hand(spoke);
        if matches!(hub.next(), Input::Disconnected(_)) {
            return;
        }
        hub.connections.borrow().iter().for_each(|&call| hub.output(Output::Keep(call)));
        while !hub.has_sent_all() {}
        tls.writer().write_all(&(FRAME_BYTES_MAX as u32).to_le_bytes()).unwrap();
        tls.write_tls(&mut socket).unwrap();
        calls.push(socket);
    }
    let deadline = std::time::Instant::now() + PATIENCE;
    while hub.inputs.recv_timeout(Duration::from_millis(100)).is_err() {
        assert!(std::time::Instant::now() < deadline, "all are held");
        hub.connections.borrow().iter().for_each(|&call| hub.output(Output::Keep(call)));
    }
}

/// The first frame for each is encrypted at once, and the other eight would fit.
#[test]
fn what_is_encrypted_ahead_counts_on_kept_connections() {
    let star = Star::new(23);
    let hub = Node::start(Jammable(star.tcp(&star.identity(HUB)), Arc::default()), star.identity(HUB));
    let _stalled: Vec<_> = (1..23).map(|number| stall((&hub, HUB), star.start(NodeId::relay(number)))).collect();
    let calls = hub.connections.borrow().clone();
    hub.handle.call(move |puppet, _| {
        IS_JAMMED.set(true);
        puppet.outputs.extend(calls.iter().map(|&call| Output::Keep(call)));
        let frames = calls.iter().flat_map(|&call| [call; 9]).map(|call| (call, vec![0; FRAME_BYTES_MAX].into()));
        puppet.outputs.extend(frames.map(|(call, body)| Output::Send(call, whole(body))));
    });
    assert!(matches!(hub.next(), Input::Disconnected(_)));
}

/// Every other one calls over QUIC.
fn stall_kept(spokes: u32) -> (Node, Vec<(Node, mpsc::Sender<()>)>) {
    let star = Star::new(1 + spokes);
    let start = |node, transport| Node::start_dual(&star, star.identity(node), Some(transport), |tcp| tcp);
    let hub = start(HUB, TransportKind::Tcp);
    let spokes = (1..=spokes).map(NodeId::relay).zip([TransportKind::Tcp, TransportKind::Quic].into_iter().cycle());
    let stalled = spokes.map(|(node, transport)| stall((&hub, HUB), start(node, transport))).collect();
    hub.connections.borrow().iter().for_each(|&connection| hub.output(Output::Keep(connection)));
    (hub, stalled)
}

/// Connects `spoke`, which then reads nothing for as long as the result is kept.
fn stall((hub, centre): (&Node, NodeId), spoke: Node) -> (Node, mpsc::Sender<()>) {
    let (resume, pause) = mpsc::channel();
    spoke.output(Output::Dial(centre));
    assert!(matches!([hub.next(), spoke.next()], [Input::Connected(_), Input::Connected(own)] if own.peer == centre));
    spoke.handle.call(move |_, _| pause.recv().unwrap_or_default());
    (spoke, resume)
}

#[test]
fn a_restarted_neighbour_replaces_its_old_connection() {
    let star = Star::new(2);
    // The old process no longer answers at the address, and the hub has not heard that it is gone.
    let (hub, old) = (star.start(HUB), star.start_elsewhere(SPOKE, TransportKind::Tcp));
    old.output(Output::Dial(HUB));
    assert!(matches!(hub.next(), Input::Connected(_)));
    let new = star.start(SPOKE);
    let old_call = hub.latest(SPOKE);
    new.output(Output::Dial(HUB));
    let news = [hub.next(), hub.next()];
    assert!(news.iter().any(|input| matches!(input, Input::Connected(Connection { peer: SPOKE, .. }))));
    assert!(news.iter().any(|input| matches!(input, Input::Disconnected(lost) if *lost == old_call)));
    hub.send(SPOKE, "again".into());
    assert!(matches!(
        [new.next(), new.next()],
        [Input::Connected(Connection { peer: HUB, .. }), Input::Frame(Connection { peer: HUB, .. }, _)]
    ));
}

#[test]
fn thieves_neither_keep_a_neighbour_out_nor_end_its_connections_over_tcp() {
    check_thieves(TransportKind::Tcp);
}

#[test]
fn thieves_neither_keep_a_neighbour_out_nor_end_its_connections_over_quic() {
    check_thieves(TransportKind::Quic);
}

/// Each end's key is used against the other, over both transports, from before the two have met.
fn check_thieves(transport: TransportKind) {
    let (star, has_voucher) = (Star::new(2), Arc::<AtomicBool>::default());
    let hub = Node::start_dual(&star, star.identity(HUB), Some(transport), |tcp| {
        Inquirer(tcp, Vec::new(), has_voucher.clone())
    });
    let spoke = Node::start_dual(&star, star.identity(SPOKE), Some(transport), |tcp| tcp);
    let (calls, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    let deadline = std::time::Instant::now() + PATIENCE;
    let await_calls = |count| {
        let until = calls.load(Relaxed) + count;
        while calls.load(Relaxed) < until {
            assert!(std::time::Instant::now() < deadline);
            std::thread::sleep(Duration::from_millis(1));
        }
    };
    let steal = |name, victim, transport| {
        while !is_over.load(Relaxed) && std::time::Instant::now() < deadline {
            let thief = star.start_elsewhere(name, transport);
            thief.output(Output::Dial(victim));
            calls.fetch_add(1, Relaxed);
            std::thread::sleep(Duration::from_millis(10));
            assert!(!thief.inputs.try_iter().any(|input| matches!(input, Input::Frame(..))));
        }
    };
    std::thread::scope(|scope| {
        for transport in [TransportKind::Tcp, TransportKind::Quic, TransportKind::Tcp, TransportKind::Quic] {
            scope.spawn(move || steal(SPOKE, HUB, transport));
            scope.spawn(move || steal(HUB, SPOKE, transport));
        }
        for _reconnection in 0..3 {
            await_calls(200);
            // An earlier call is one among the thieves'. It can be dropped unseen, and a puppet would not dial again.
            while !has_voucher.load(Relaxed) {
                await_calls(1);
            }
            let dialled = Connection::dialled(HUB);
            while !spoke.inputs.try_iter().any(|input| matches!(input, Input::Connected(it) if it == dialled)) {
                spoke.output(Output::Dial(HUB));
                await_calls(50);
            }
            let mut call = None;
            for frame in (0..20).map(|number| Bytes::from(vec![number; 50_000])) {
                await_calls(20);
                spoke.output(Output::Send(dialled, whole(frame.clone())));
                let (from, received) = hub.next_frame(call);
                assert_eq!((from, &received), (*call.get_or_insert(from), &frame));
                hub.output(Output::Send(from, whole(received)));
                assert_eq!(spoke.next_frame(Some(dialled)), (dialled, frame));
            }
            spoke.output(Output::Close(dialled));
        }
        is_over.store(true, Relaxed);
    });
}

fn whole(body: Bytes) -> Transmit {
    Transmit { head: Bytes::new(), body, ..Transmit::default() }
}

#[test]
fn a_relay_keeps_both_connections_to_each_of_64_neighbours() {
    let star = Star::new(65);
    let (hub, spokes): (_, Vec<_>) =
        (star.start(HUB), (1..65).map(|number| star.start(NodeId::relay(number))).collect());
    for (number, spoke) in (1..).zip(&spokes) {
        hub.output(Output::Dial(NodeId::relay(number)));
        spoke.output(Output::Dial(HUB));
        assert!(matches!([hub.next(), hub.next()], [Input::Connected(_), Input::Connected(_)]));
    }
    hub.connections.borrow().iter().for_each(|&to| hub.output(Output::Send(to, whole("both".into()))));
    spokes.iter().for_each(|spoke| assert_ne!(spoke.next_frame(None).0, spoke.next_frame(None).0));
}

#[test]
fn strangers_are_turned_away() {
    let star = Star::new(3);
    let hub = star.start(HUB);
    let mut stranger = TcpStream::connect(star.address(HUB)).unwrap();
    stranger.write_all(&[b'x'; 100]).unwrap();
    assert!(!matches!(stranger.read(&mut [0]), Ok(1)));

    let impostor = star.start_as(Identity { key: key(NodeId::relay(2)), ..star.identity(SPOKE) });
    impostor.output(Output::Dial(HUB));
    let _idlers: Vec<_> = (0..200).map(|_| TcpStream::connect(star.address(HUB)).unwrap()).collect();
    let honest = star.start(NodeId::relay(2));
    honest.output(Output::Dial(HUB));
    assert!(matches!(hub.next(), Input::Connected(call) if call.peer == NodeId::relay(2)));
}

#[test]
fn a_relay_drops_its_idlest_connection_when_it_has_too_many() {
    let star = Star::new(66);
    check_idlest_makes_way(|node| star.start(node));
}

fn check_idlest_makes_way(start: impl Fn(NodeId) -> Node) {
    let hub = start(HUB);
    let connect = |number| {
        let spoke = start(NodeId::relay(number));
        spoke.output(Output::Dial(HUB));
        assert!(matches!(hub.next(), Input::Connected(_)));
        spoke
    };
    let _spokes: Vec<_> = (1..66).map(connect).collect();
    assert!(matches!(hub.next(), Input::Disconnected(Connection { peer: SPOKE, .. })));
}

/// Relays that are each linked to the hub alone.
struct Star {
    authority: Authority,
    listeners: Vec<TcpListener>,
}

fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([node.index() as u8; 32])
}

fn root() -> SecretKey {
    SecretKey::from_seed([255; 32])
}

impl Star {
    fn new(relays: u32) -> Star {
        Star::around(HUB, relays)
    }

    fn around(centre: NodeId, relays: u32) -> Star {
        let topology = Topology { relays, links: (1..relays).map(|number| (centre, NodeId::relay(number))).collect() };
        // On an address of its own, no other test has the UDP port beside a listener.
        let ip = std::net::Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
        let listeners = topology.nodes().map(|_| TcpListener::bind((ip, 0)).unwrap()).collect();
        Star { authority: Authority::new(root(), topology, |node| key(node).public()).unwrap(), listeners }
    }

    fn address(&self, node: NodeId) -> SocketAddr {
        self.listeners[node.index()].local_addr().unwrap()
    }

    fn identity(&self, node: NodeId) -> Identity {
        let charter = self.authority.charter(node).verify(&root().public().signing).unwrap();
        let addresses = charter.neighbours.iter().map(|&node| (node, self.address(node))).collect();
        Identity { charter, key: key(node), addresses }
    }

    fn start(&self, node: NodeId) -> Node {
        self.start_as(self.identity(node))
    }

    /// With the node's key, at an address that is not in the charter.
    fn start_elsewhere(&self, node: NodeId, only: TransportKind) -> Node {
        let identity = self.identity(node);
        loop {
            let wire = Tcp::new(TcpListener::bind("127.0.0.2:0").unwrap(), &identity).unwrap();
            if let Ok(datagrams) = Udp::beside(&wire) {
                return Node::start(Dual { wire, datagrams, only: Some(only) }, identity);
            }
        }
    }

    fn start_as(&self, identity: Identity) -> Node {
        Node::start(self.tcp(&identity), identity)
    }

    fn tcp(&self, identity: &Identity) -> Tcp {
        Tcp::new(self.listeners[identity.charter.node.index()].try_clone().unwrap(), identity).unwrap()
    }

    fn called_by_hand(&self) -> (Node, TcpStream, rustls::Connection) {
        let (hub, (socket, tls)) = (self.start(HUB), self.call_by_hand(SPOKE));
        assert!(matches!(hub.next(), Input::Connected(_)));
        (hub, socket, tls)
    }

    fn call_by_hand(&self, spoke: NodeId) -> (TcpStream, rustls::Connection) {
        let mut socket = TcpStream::connect(self.address(HUB)).unwrap();
        socket.write_all(&Preambles::new(self.identity(spoke)).write(HUB, Cookie::draw()).unwrap()).unwrap();
        let mut tls = Tls::new(&key(spoke)).client(&[key(HUB).public().signing]).unwrap();
        tls.complete_io(&mut socket).unwrap();
        (socket, tls)
    }

    fn connected_pair(&self) -> (Node, Node) {
        let (hub, spoke) = (self.start(HUB), self.start(SPOKE));
        spoke.output(Output::Dial(HUB));
        assert!(matches!(
            [hub.next(), spoke.next()],
            [Input::Connected(Connection { peer: SPOKE, .. }), Input::Connected(Connection { peer: HUB, .. })]
        ));
        (hub, spoke)
    }
}

struct Node {
    handle: Handle<Puppet>,
    inputs: mpsc::Receiver<Input>,
    /// All that `next` has announced.
    connections: RefCell<Vec<Connection>>,
}

impl Node {
    fn start(wire: impl Network + 'static, identity: Identity) -> Node {
        let (sender, inputs) = mpsc::channel();
        let (outputs, heard_at, came_at, inputs_in_turn, most_inputs_in_a_turn) = Default::default();
        let puppet = Puppet { inputs: sender, outputs, heard_at, came_at, inputs_in_turn, most_inputs_in_a_turn };
        let event_loop = EventLoop::new(puppet, wire, identity);
        let handle = event_loop.handle();
        std::thread::spawn(|| event_loop.run(|puppet, _| puppet.inputs_in_turn = 0).unwrap());
        Node { handle, inputs, connections: RefCell::default() }
    }

    fn start_quic(star: &Star, identity: Identity) -> Node {
        Node::start_dual(star, identity, Some(TransportKind::Quic), |tcp| tcp)
    }

    fn start_dual<W>(star: &Star, identity: Identity, only: Option<TransportKind>, wrap: impl FnOnce(Tcp) -> W) -> Node
    where
        W: Wire + Send + 'static,
    {
        let tcp = star.tcp(&identity);
        Node::start(Dual { datagrams: Udp::beside(&tcp).unwrap(), wire: wrap(tcp), only }, identity)
    }

    fn output(&self, output: Output) {
        self.handle.call(|puppet, _| puppet.outputs.push_back(output));
    }

    fn send(&self, to: NodeId, mut body: Bytes) {
        self.output(Output::Send(
            self.latest(to),
            Transmit { head: body.split_to(body.len() / 9), body, ..Transmit::default() },
        ));
    }

    fn has_sent_all(&self) -> bool {
        let (answer, answers) = mpsc::channel();
        self.handle.call(move |puppet, _| answer.send(puppet.outputs.is_empty()).unwrap());
        answers.recv_timeout(PATIENCE).unwrap()
    }

    fn next(&self) -> Input {
        let input = self.inputs.recv_timeout(PATIENCE).unwrap();
        if let Input::Connected(connection) = input {
            self.connections.borrow_mut().push(connection);
        }
        input
    }

    /// Fails if `watched` ends or is replaced first.
    fn next_frame(&self, watched: Option<Connection>) -> (Connection, Bytes) {
        loop {
            match self.next() {
                Input::Frame(from, frame) => return (from, frame),
                Input::Connected(other) | Input::Disconnected(other) => assert_ne!(Some(other), watched),
                Input::Busy(_) => {}
            }
        }
    }

    fn latest(&self, peer: NodeId) -> Connection {
        *self.connections.borrow().iter().rfind(|connection| connection.peer == peer).unwrap()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.handle.stop();
    }
}

/// It hides loopback's huge MTU, and tells whether it has reset or muted a socket.
struct Jammable(Tcp, Arc<AtomicBool>);

thread_local! {
    /// Its sockets take nothing on this event loop, as if the kernel's buffers were full.
    static IS_JAMMED: Cell<bool> = const { Cell::new(false) };
    /// Of the nodes that this thread starts.
    static WINDOW_BYTES: Cell<usize> = const { Cell::new(CONNECTION_BYTES_MAX) };
}

impl Wire for Jammable {
    fn dial(&mut self, peer: NodeId, address: SocketAddr, cookie: Cookie) -> io::Result<SocketId> {
        self.0.dial(peer, address, cookie)
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(socket, buffer)
    }

    fn write(&mut self, socket: SocketId, buffers: &[IoSlice]) -> io::Result<usize> {
        if IS_JAMMED.get() { Err(io::ErrorKind::WouldBlock.into()) } else { self.0.write(socket, buffers) }
    }

    fn close(&mut self, socket: SocketId) {
        self.0.close(socket);
    }

    fn reset(&mut self, socket: SocketId) {
        self.1.store(true, Relaxed);
        self.0.reset(socket);
    }

    fn set_muted(&mut self, _: SocketId, is_muted: bool) {
        self.1.fetch_or(is_muted, Relaxed);
    }

    fn wait(&mut self, deadline: Option<std::time::Instant>, ready: &mut Vec<Ready>) -> io::Result<()> {
        self.0.wait(deadline, ready)
    }

    fn waker(&self) -> std::task::Waker {
        self.0.waker()
    }

    fn reload(&mut self, identity: &Identity) {
        self.0.reload(identity);
    }
}

/// For a node that dials only to inquire. It has those sockets, and tells whether one has brought a voucher.
struct Inquirer(Tcp, Vec<SocketId>, Arc<AtomicBool>);

impl Wire for Inquirer {
    fn dial(&mut self, peer: NodeId, address: SocketAddr, cookie: Cookie) -> io::Result<SocketId> {
        self.0.dial(peer, address, cookie).inspect(|&socket| self.1.push(socket))
    }

    fn read(&mut self, socket: SocketId, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(socket, buffer)?;
        self.2.fetch_or(count == buffer.len() && self.1.contains(&socket), Relaxed);
        Ok(count)
    }

    fn write(&mut self, socket: SocketId, buffers: &[IoSlice]) -> io::Result<usize> {
        self.0.write(socket, buffers)
    }

    fn close(&mut self, socket: SocketId) {
        self.1.retain(|&open| open != socket);
        self.0.close(socket);
    }

    fn reset(&mut self, socket: SocketId) {
        self.1.retain(|&open| open != socket);
        self.0.reset(socket);
    }

    fn take_reset(&mut self, socket: SocketId) -> bool {
        self.0.take_reset(socket)
    }

    fn wait(&mut self, deadline: Option<std::time::Instant>, ready: &mut Vec<Ready>) -> io::Result<()> {
        self.0.wait(deadline, ready)
    }

    fn waker(&self) -> std::task::Waker {
        self.0.waker()
    }

    fn reload(&mut self, identity: &Identity) {
        self.0.reload(identity);
    }
}

/// Does what the test tells it, and tells the test what it hears.
struct Puppet {
    inputs: mpsc::Sender<Input>,
    outputs: VecDeque<Output>,
    heard_at: Instant,
    came_at: Instant,
    inputs_in_turn: usize,
    most_inputs_in_a_turn: usize,
}

impl Machine for Puppet {
    fn handle_input(&mut self, now: Instant, input: Input) {
        self.handle_late_input(now, now, input);
    }

    fn handle_late_input(&mut self, now: Instant, came_at: Instant, input: Input) {
        assert!(came_at >= std::mem::replace(&mut self.came_at, came_at));
        let earlier = std::mem::replace(&mut self.heard_at, now);
        assert!(now >= earlier && (now == earlier || self.inputs_in_turn == 0), "a turn has one time");
        self.inputs_in_turn += 1;
        self.most_inputs_in_a_turn = self.most_inputs_in_a_turn.max(self.inputs_in_turn);
        if !matches!(input, Input::Busy(_)) {
            self.inputs.send(input).ok();
        }
    }

    fn connection_bytes_max(&self) -> usize {
        WINDOW_BYTES.get()
    }

    fn handle_timeout(&mut self, _: Instant) {}

    fn poll_output(&mut self, _: Instant) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
