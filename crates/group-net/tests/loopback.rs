//! Transports on real sockets.

use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use bytes::Bytes;
use scree_base::{Lane, NodeId, PublicKey, Rope, SecretKey};
use scree_group::{Holder, Roster, Transmit};
use scree_group_net::{Arrival, Hub, Transport};

const LONG: Duration = Duration::from_secs(30);

struct Node {
    key: PublicKey,
    transport: Transport,
    arrivals: Receiver<Arrival>,
}

fn secret(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

/// Adds a seat.
fn listen(roster: &mut Roster, number: u8) -> TcpListener {
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    roster.seats.push(Holder { key: secret(number).public().signing, address: socket.local_addr().unwrap() });
    socket
}

fn start(number: u8, roster: &Roster, socket: TcpListener) -> Node {
    open(number, &Hub::listen(&secret(number), socket).unwrap(), 0, roster)
}

/// Frames of over 1 MiB are never taken, as if the member hung.
fn open(number: u8, hub: &Hub, log: u8, roster: &Roster) -> Node {
    let (sender, arrivals) = mpsc::channel();
    let deliver = move |arrival| match arrival {
        Arrival::Frame(_, frame) if frame.len() > 1 << 20 => std::thread::sleep(LONG),
        Arrival::Part(_) => {}
        arrival => drop(sender.send(arrival)),
    };
    let transport = Transport::start(hub, [log; 16], roster, deliver).unwrap();
    Node { key: secret(number).public().signing, transport, arrivals }
}

fn pair() -> (Roster, Node, Node) {
    let mut roster = Roster { end: NodeId::SENDER, serial: 1, seats: Vec::new() };
    let [one, other] = [0, 1].map(|number| listen(&mut roster, number));
    let (one, other) = (start(0, &roster, one), start(1, &roster, other));
    assert!([Lane::Live, Lane::Bulk].into_iter().all(|lane| one.reaches(&other, lane, LONG)));
    (roster, one, other)
}

impl Node {
    fn send(&self, to: &Node, lane: Lane, frame: impl Into<Rope>) {
        self.transport.send(Transmit { to: to.key, lane, frame: frame.into() });
    }

    /// Sends probes, which are the only frames of 8 bytes.
    fn reaches(&self, to: &Node, lane: Lane, within: Duration) -> bool {
        let (probe, period) = (Bytes::from_owner(rand::random::<[u8; 8]>()), Duration::from_millis(10));
        (0..within.div_duration_f64(period) as u32).any(|_| {
            self.send(to, lane, probe.clone());
            std::iter::from_fn(|| to.arrivals.recv_timeout(period).ok())
                .any(|arrival| matches!(arrival, Arrival::Frame(_, frame) if frame == probe))
        })
    }

    fn next(&self) -> Arrival {
        let is_probe = |arrival: &Arrival| matches!(arrival, Arrival::Frame(_, frame) if frame.len() == 8);
        std::iter::from_fn(|| self.arrivals.recv_timeout(LONG).ok()).find(|arrival| !is_probe(arrival)).unwrap()
    }
}

#[test]
fn frames_arrive_whole_in_order_and_under_their_authors_key() {
    let (_, one, other) = pair();
    let frames = [0, 1, 16_385, 500_000].map(|length| Rope::from_iter([1, 2].map(|byte| vec![byte; length].into())));
    frames.iter().for_each(|frame| one.send(&other, Lane::Bulk, frame.clone()));
    frames.into_iter().for_each(|frame| assert_eq!(other.next(), Arrival::Frame(one.key, frame.join())));
}

#[test]
fn a_blocked_lane_holds_up_no_other_and_keeps_a_bounded_queue() {
    let (_, one, other) = pair();
    let frames: Vec<Bytes> = (0..20).map(|_| vec![0; 8 << 20].into()).collect();
    frames.iter().for_each(|frame| one.send(&other, Lane::Bulk, frame.clone()));
    assert!(one.reaches(&other, Lane::Live, LONG));
    assert!(frames.iter().filter(|frame| !frame.is_unique()).count() <= 9);
}

#[test]
fn a_frame_reaches_only_its_own_log_which_may_open_late_and_waits_for_no_other() {
    let mut roster = Roster { end: NodeId::SENDER, serial: 1, seats: Vec::new() };
    let hubs = [0, 1].map(|number| Hub::listen(&secret(number), listen(&mut roster, number)).unwrap());
    let [first, second] = [1, 2].map(|log| open(0, &hubs[0], log, &roster));
    let far_first = open(1, &hubs[1], 1, &roster);
    assert!(first.reaches(&far_first, Lane::Bulk, LONG));
    assert!(!second.reaches(&far_first, Lane::Bulk, Duration::from_millis(300)));

    first.send(&far_first, Lane::Bulk, Bytes::from(vec![0; 2 << 20]));
    let far_second = open(1, &hubs[1], 2, &roster);
    assert!([Lane::Live, Lane::Bulk].into_iter().all(|lane| second.reaches(&far_second, lane, LONG / 2)));
    drop(second);
    assert_eq!(far_second.next(), Arrival::Hangup(first.key));
    assert!(first.reaches(&far_first, Lane::Live, LONG));
}

#[test]
fn a_member_that_ends_is_reported_and_is_dialled_again() {
    let (roster, one, other) = pair();
    let key = one.key;
    drop(one);
    let one = start(0, &roster, TcpListener::bind(roster.seats[0].address).unwrap());
    assert!(other.reaches(&one, Lane::Bulk, LONG) && one.reaches(&other, Lane::Live, LONG));
    drop(one);
    assert_eq!(other.next(), Arrival::Hangup(key));
}

#[test]
fn a_key_is_heard_only_while_the_roster_has_it() {
    let (mut roster, mut one, retired) = pair();
    let socket = listen(&mut roster, 2);
    roster.seats.remove(1);
    let newcomer = start(2, &roster, socket);
    assert!(!newcomer.reaches(&one, Lane::Live, Duration::from_millis(300)));
    one.transport.set_roster(&roster).unwrap();
    assert!(newcomer.reaches(&one, Lane::Live, LONG) && one.reaches(&newcomer, Lane::Live, LONG));
    assert!(!retired.reaches(&one, Lane::Live, Duration::from_millis(300)));
}

#[test]
fn nothing_is_sent_to_another_key_at_a_members_address() {
    let (mut roster, mut one, other) = pair();
    roster.seats[1].key = secret(2).public().signing;
    one.transport.set_roster(&roster).unwrap();
    assert!(!one.reaches(&Node { key: roster.seats[1].key, ..other }, Lane::Live, Duration::from_millis(300)));
}

#[test]
fn callers_that_say_nothing_are_closed_and_keep_no_member_out() {
    let (mut roster, mut one, _other) = pair();
    let idle: Vec<_> = (0..200).map(|_| TcpStream::connect(roster.seats[0].address).unwrap()).collect();
    let socket = listen(&mut roster, 2);
    one.transport.set_roster(&roster).unwrap();
    assert!(start(2, &roster, socket).reaches(&one, Lane::Live, LONG));
    for mut caller in idle {
        caller.set_read_timeout(Some(LONG)).unwrap();
        assert_eq!(caller.read(&mut [0]).unwrap(), 0);
    }
}

#[test]
fn a_member_dials_from_the_address_that_it_listens_on() {
    let mut roster = Roster { end: NodeId::SENDER, serial: 1, seats: Vec::new() };
    let (peer, own) = (listen(&mut roster, 0), TcpListener::bind("127.0.0.2:0").unwrap());
    let address = own.local_addr().unwrap();
    let _node = start(1, &roster, own);
    assert_eq!(peer.accept().unwrap().1.ip(), address.ip());
}
