//! A relay whose neighbours, but for the two that the stream needs, do all that they can to wear it out.

use std::fs;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use scree_base::{NodeId, PublicKey, encode};
use scree_mesh::FRAME_BYTES_MAX;
use scree_mesh::wire::{Frame, Note, PacketId};
use scree_net::{Identity, Preambles, Tls};
use serde_json::json;
use tokio_rustls::rustls::Connection;

use crate::mesh::{Mesh, lines, wait_until};

const HUB: NodeId = NodeId::relay(0);
const FIRST_RIOTER: u32 = 3;
const PAUSE: Duration = Duration::from_millis(100);
const TRICKS: [fn(&Rioter) -> io::Result<()>; 5] =
    [Rioter::redial, Rioter::stall_handshakes, Rioter::stall_frame, Rioter::ping_and_never_read, Rioter::send_junk];

#[test]
fn thirty_hostile_neighbours_leave_a_relay_working_within_16_mib() {
    assert_in_range(carry_through_mob(30), 16);
}

#[test]
fn six_hundred_hostile_neighbours_leave_a_relay_working_within_32_mib() {
    assert_in_range(carry_through_mob(597), 32);
}

fn assert_in_range(peak_kib: usize, mib_max: usize) {
    println!("the relay's memory peaked at {peak_kib} KiB");
    assert!(peak_kib <= mib_max << 10);
}

/// The honest neighbours come last, and have to get in past the mob. Returns the hub's peak memory in KiB.
fn carry_through_mob(rioters: u32) -> usize {
    let mut mesh = star(rioters);
    mesh.start("r0");
    let calls = Arc::new(AtomicUsize::new(0));
    for number in FIRST_RIOTER..FIRST_RIOTER + rioters {
        let rioter = Rioter::new(mesh.config(&format!("r{number}")).identity().unwrap(), &calls);
        std::thread::spawn(move || rioter.run(TRICKS[number as usize % TRICKS.len()]));
    }
    wait_until("the mob is at work", || calls.load(Relaxed) > 10 * rioters as usize);
    ["r1", "r2", "receiver", "sender"].into_iter().for_each(|node| mesh.start(node));
    let sent = lines(1..=20_000);
    mesh.succeed("send", &sent);
    assert!(mesh.succeed("read", "") == sent);

    let status = fs::read_to_string(format!("/proc/{}/status", mesh.process("r0").id())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    peak.trim().parse().unwrap()
}

fn star(rioters: u32) -> Mesh {
    let (mesh, relays) = (Mesh::empty("tcp"), FIRST_RIOTER + rioters);
    let spokes = (1..relays).map(|number| json!([HUB, NodeId::relay(number)]));
    let links: Vec<_> = spokes.chain([json!(["sender", "r1"]), json!(["r2", "receiver"])]).collect();
    fs::write(mesh.path("topology.json"), json!({"relays": relays, "links": links}).to_string()).unwrap();
    mesh.succeed(&format!("init --topology topology.json --dir . --first-port {}", mesh.first_port), "");
    mesh
}

struct Rioter {
    tls: Tls,
    preamble: Vec<u8>,
    hub: (SocketAddr, PublicKey),
    calls: Arc<AtomicUsize>,
}

impl Rioter {
    fn new(identity: Identity, calls: &Arc<AtomicUsize>) -> Rioter {
        Rioter {
            tls: Tls::new(&identity.key),
            hub: (identity.addresses[&HUB], identity.charter.keys(HUB).unwrap().signing),
            preamble: Preambles::new(identity).write(HUB).unwrap(),
            calls: calls.clone(),
        }
    }

    /// Until the hub is gone.
    fn run(&self, trick: fn(&Rioter) -> io::Result<()>) {
        while !trick(self).is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused) {
            sleep(PAUSE);
        }
    }

    fn redial(&self) -> io::Result<()> {
        self.connect()?.send(&framed(&Frame::Ping))
    }

    /// Each is most of a greeting of 60 KB, in TLS records of 16 KiB.
    fn stall_handshakes(&self) -> io::Result<()> {
        let record = |start: &[u8]| [&[22, 3, 1, 0x40, 0], start, &vec![0; 0x4000 - start.len()]].concat();
        let greeting = [record(&[1, 0, 0xf0, 0]), record(&[]), record(&[])].concat();
        let mut stalled = (0..8).map(|_| self.call()).collect::<io::Result<Vec<_>>>()?;
        stalled.iter_mut().for_each(|socket| drop(socket.write_all(&greeting)));
        sleep(10 * PAUSE);
        Ok(())
    }

    fn stall_frame(&self) -> io::Result<()> {
        let mut line = self.connect()?;
        line.send(&encode(&vec![0u8; FRAME_BYTES_MAX])[..FRAME_BYTES_MAX - 1000])?;
        line.repeat(&[0])
    }

    fn ping_and_never_read(&self) -> io::Result<()> {
        self.connect()?.repeat(&framed(&Frame::Ping).repeat(1000))
    }

    fn send_junk(&self) -> io::Result<()> {
        let junk = Frame::Note { packet: PacketId(1), note: Note::Ack(vec![0; 100_000].into()) };
        self.connect()?.repeat(&framed(&junk))
    }

    fn call(&self) -> io::Result<TcpStream> {
        self.calls.fetch_add(1, Relaxed);
        let mut socket = TcpStream::connect(self.hub.0)?;
        socket.write_all(&self.preamble)?;
        Ok(socket)
    }

    fn connect(&self) -> io::Result<Line> {
        let mut line = Line { socket: self.call()?, tls: self.tls.client(&[self.hub.1]).unwrap() };
        line.tls.set_buffer_limit(None);
        line.tls.complete_io(&mut line.socket)?;
        Ok(line)
    }
}

struct Line {
    socket: TcpStream,
    tls: Connection,
}

impl Line {
    fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.tls.writer().write_all(bytes)?;
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }

    /// Until it is cut off.
    fn repeat(&mut self, bytes: &[u8]) -> io::Result<()> {
        loop {
            self.send(bytes)?;
            sleep(PAUSE);
        }
    }
}

fn framed(frame: &Frame) -> Vec<u8> {
    encode(&encode(frame))
}
