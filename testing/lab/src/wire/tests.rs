//! Two faulty wires over real loopback. A fault may only ever make things later, so times have lower bounds only.

use std::net::{Ipv4Addr, TcpListener};

use scree_base::{Authority, SecretKey, Topology};
use scree_faults::{Flap, LinkChange, Shape};
use scree_net::{Identity, Tcp};

use super::*;

pub const ENDS: (NodeId, NodeId) = (NodeId::SENDER, NodeId::RECEIVER);
/// Many times what loopback takes.
const QUIET: Duration = Duration::from_millis(100);

struct End {
    wire: FaultyWire<Tcp>,
    address: SocketAddr,
    socket: Option<SocketId>,
    received: Vec<u8>,
    ended: bool,
}

struct Pair {
    caller: End,
    callee: End,
    lines: Lines,
}

pub fn identity(node: NodeId) -> Identity {
    let (root, key) = (SecretKey::from_seed([9; 32]), |node: NodeId| SecretKey::from_seed([node.index() as u8; 32]));
    let authority = Authority::new(root.clone(), Topology { relays: 0, links: vec![ENDS] }, |node| key(node).public());
    let charter = authority.unwrap().charter(node).verify(&root.public().signing).unwrap();
    Identity { charter, key: key(node), addresses: BTreeMap::new() }
}

impl End {
    fn new(node: NodeId, lines: Lines) -> End {
        let identity = identity(node);
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let (address, board) = (listener.local_addr().unwrap(), Arc::new(Board::create(1).unwrap()));
        let wire = FaultyWire::new(Tcp::new(listener, &identity).unwrap(), &identity.charter, board, lines);
        End { wire, address, socket: None, received: Vec::new(), ended: false }
    }

    fn turn(&mut self, patience: Duration) {
        let mut ready = Vec::new();
        self.wire.wait(Some(Instant::now() + patience), &mut ready).unwrap();
        for Ready::Accepted(id, ..) | Ready::Readable(id) | Ready::Writable(id) in ready {
            self.socket = Some(id);
            let mut buffer = [0; 16 << 10];
            while !self.ended
                && let Ok(count) = self.wire.read(id, &mut buffer)
            {
                self.ended = count == 0;
                self.received.extend_from_slice(&buffer[..count]);
            }
        }
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.wire.write(self.socket.unwrap(), &[IoSlice::new(bytes)])
    }
}

impl Pair {
    fn new() -> Pair {
        let lines = Lines::new(2);
        Pair { caller: End::new(ENDS.0, lines.clone()), callee: End::new(ENDS.1, lines.clone()), lines }
    }

    fn connected() -> Pair {
        let mut pair = Pair::new();
        pair.dial();
        pair.until(|pair| pair.caller.socket.is_some());
        pair.transfer(b"hello");
        pair
    }

    fn dial(&mut self) {
        self.caller.wire.dial(ENDS.1, self.callee.address, Cookie::draw()).unwrap();
    }

    fn change(&self, change: LinkChange) {
        let at = clock::now();
        for end in [&self.caller, &self.callee] {
            end.wire.board.link(0).update(|condition| condition.change(ENDS, at, change));
        }
    }

    fn until(&mut self, mut done: impl FnMut(&mut Pair) -> bool) {
        while !done(self) {
            self.caller.turn(Duration::from_millis(1));
            self.callee.turn(Duration::from_millis(1));
        }
    }

    fn wait(&mut self, span: Duration) {
        let end = Instant::now() + span;
        self.until(|_| Instant::now() > end);
    }

    /// Returns how long it took.
    fn transfer(&mut self, bytes: &[u8]) -> Duration {
        let (began, mut rest) = (Instant::now(), bytes);
        self.until(|pair| {
            while !rest.is_empty()
                && let Ok(count) = pair.caller.write(rest)
            {
                rest = &rest[count..];
            }
            pair.callee.received.len() >= bytes.len()
        });
        assert!(std::mem::take(&mut self.callee.received) == bytes);
        began.elapsed()
    }
}

fn delay(delay_ms: f64) -> LinkChange {
    LinkChange::Shape(Shape { delay_ms, ..Shape::default() })
}

#[test]
fn more_than_all_buffers_hold_arrives_intact() {
    let mut pair = Pair::connected();
    pair.change(delay(5.0));
    pair.transfer(&(0..3_000_000u64).flat_map(u64::to_le_bytes).collect::<Vec<u8>>());
}

/// The bytes never arrive within the test, and are more than the kernel holds.
#[test]
fn a_long_wide_link_takes_what_fills_it() {
    let (mut pair, began, mut written) = (Pair::connected(), Instant::now(), 0);
    pair.change(LinkChange::Shape(Shape { delay_ms: 1e6, mbit_s: Some(1.0), ..Shape::default() }));
    pair.until(|pair| {
        assert!(began.elapsed() < Duration::from_secs(100), "it took only {written} bytes");
        written += pair.caller.write(&[0; 64 << 10]).unwrap_or(0);
        written > 48 << 20
    });
}

#[test]
fn a_dial_takes_a_round_trip_and_a_write_one_way() {
    let (mut pair, began) = (Pair::new(), Instant::now());
    pair.change(delay(40.0));
    pair.dial();
    pair.until(|pair| pair.caller.socket.is_some());
    assert!(began.elapsed() >= Duration::from_millis(80));
    assert!(pair.transfer(b"x") >= Duration::from_millis(40));
}

#[test]
fn capacity_and_loss_slow_a_transfer() {
    let mut pair = Pair::connected();
    pair.change(LinkChange::Shape(Shape { mbit_s: Some(8.0), ..Shape::default() }));
    assert!(pair.transfer(&[7; 200_000]) >= Duration::from_millis(200));
    pair.change(LinkChange::Shape(Shape { delay_ms: 2.0, loss: 0.02, ..Shape::default() }));
    // Long enough that a lucky first write, which keeps its slow start, cannot decide it.
    assert!(pair.transfer(&vec![7; 4_000_000]) >= Duration::from_millis(800));
}

#[test]
fn the_line_of_either_end_slows_a_transfer() {
    for end in [ENDS.0, ENDS.1] {
        let mut pair = Pair::connected();
        pair.lines.set(end, Some(80.0));
        assert!(pair.transfer(&vec![7; 6_000_000]) >= Duration::from_millis(600));
    }
}

#[test]
fn an_outage_hides_data_and_the_close_until_a_retransmission() {
    let (mut pair, began) = (Pair::connected(), Instant::now());
    pair.change(LinkChange::Down);
    pair.caller.write(b"last words").unwrap();
    pair.caller.wire.close(pair.caller.socket.unwrap());
    pair.until(|pair| {
        pair.callee.write(b"anyone?").expect("no reset crosses a link that is down");
        began.elapsed() > Duration::from_millis(250)
    });
    assert!(pair.callee.received.is_empty() && !pair.callee.ended);
    pair.change(LinkChange::Up);
    pair.until(|pair| pair.callee.ended);
    assert_eq!(pair.callee.received, b"last words");
    assert!(began.elapsed() >= Duration::from_millis(600), "the tries come at 200 and 600 ms");
}

#[test]
fn a_reset_drops_what_a_narrow_link_has_not_queued() {
    let mut pair = Pair::connected();
    pair.change(LinkChange::Shape(Shape { mbit_s: Some(1.0), ..Shape::default() }));
    let began = Instant::now();
    (0..30).for_each(|_| drop(pair.caller.write(&[7; 100_000])));
    pair.wait(QUIET);
    pair.caller.wire.reset(pair.caller.socket.unwrap());
    pair.until(|pair| pair.callee.ended);
    assert!(pair.callee.received.len() < 1_000_000);
    assert!(began.elapsed() >= Duration::from_millis(520), "the link queues 64 KiB");
}

#[test]
fn a_reset_that_meets_an_outage_comes_again_only_for_a_write() {
    let mut pair = Pair::connected();
    pair.change(LinkChange::Down);
    pair.caller.wire.reset(pair.caller.socket.unwrap());
    pair.wait(QUIET);
    pair.change(LinkChange::Up);
    pair.wait(7 * QUIET);
    assert!(!pair.callee.ended);
    pair.callee.write(b"anyone?").unwrap();
    pair.until(|pair| pair.callee.ended);
}

#[test]
fn a_dial_into_an_outage_waits_for_its_second_syn() {
    let (mut pair, began) = (Pair::new(), Instant::now());
    pair.change(LinkChange::Down);
    pair.dial();
    pair.wait(QUIET);
    pair.change(LinkChange::Up);
    pair.until(|pair| pair.caller.socket.is_some());
    assert!(began.elapsed() >= Duration::from_secs(1) && pair.callee.socket.is_none());
}

#[test]
fn a_machine_without_power_sends_no_reset() {
    let mut pair = Pair::connected();
    pair.callee.wire.board.link(0).update(|condition| condition.peer_unpowered = true);
    pair.caller.wire.close(pair.caller.socket.unwrap());
    pair.wait(QUIET);
    assert!(!pair.callee.ended);
    pair.callee.wire.board.link(0).update(|condition| condition.peer_unpowered = false);
    pair.until(|pair| pair.callee.ended);
}

#[test]
fn a_flapping_link_stalls_and_recovers_by_itself() {
    let mut pair = Pair::connected();
    pair.change(LinkChange::Flap(Flap { up_s: [0.1, 0.3], down_s: [0.05, 0.1], seed: 1 }));
    assert!((0..2000).any(|_| pair.transfer(b"x") >= Duration::from_millis(200)));
}

#[test]
fn an_idle_wire_sets_no_timer() {
    let mut pair = Pair::connected();
    pair.change(LinkChange::Flap(Flap { up_s: [0.1, 0.3], down_s: [0.05, 0.1], seed: 1 }));
    pair.wait(QUIET);
    assert!(pair.caller.wire.alarms.is_empty() && pair.callee.wire.alarms.is_empty());
}

#[test]
#[ignore = "a benchmark: run it with --release and --nocapture"]
fn how_late_a_delayed_write_arrives() {
    const WRITES: usize = 4000;
    for (bytes, delay_us) in [(100, 0), (100, 3000), (32 << 10, 0), (32 << 10, 3000)] {
        let pair = Pair::connected();
        pair.change(delay(delay_us as f64 / 1e3));
        let Pair { mut caller, mut callee, .. } = pair;
        let writer = std::thread::spawn(move || {
            let write = |_| {
                std::thread::sleep(Duration::from_micros(700));
                let (payload, sent) = (vec![0; bytes], Instant::now());
                caller.write(&payload).map(|_| sent).unwrap()
            };
            (0..WRITES).map(write).collect::<Vec<_>>()
        });
        let mut arrivals = Vec::new();
        while arrivals.len() < WRITES {
            callee.turn(Duration::from_secs(1));
            arrivals.extend(std::iter::repeat_n(Instant::now(), callee.received.len() / bytes));
            callee.received.drain(..callee.received.len() / bytes * bytes);
        }
        let spans = arrivals.into_iter().zip(writer.join().unwrap()).map(|(arrived, sent)| arrived - sent);
        let mut late_us: Vec<u128> = spans.map(|span| span.as_micros() - delay_us).collect();
        late_us.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| late_us[WRITES * percent / 100]);
        println!("{bytes} B over {delay_us} us: late by {p50} us at p50, {p99} us at p99");
    }
}
