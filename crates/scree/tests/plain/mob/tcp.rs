//! A hostile neighbour on TCP.

use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;

use scree_base::{PublicKey, encode};
use scree_mesh::FRAME_BYTES_MAX;
use scree_mesh::wire::Frame;
use scree_net::{Cookie, Identity, Preambles, Tls};
use tokio_rustls::rustls::Connection;

use super::{HUB, PAUSE, junk};

const TRICKS: [fn(&Rioter) -> io::Result<()>; 5] =
    [Rioter::redial, Rioter::stall_handshakes, Rioter::stall_frame, Rioter::ping_and_never_read, Rioter::send_junk];

pub fn riot(identity: Identity, calls: Arc<AtomicUsize>) {
    let trick = TRICKS[(identity.charter.node.index() - HUB.index()) % TRICKS.len()];
    Rioter::new(identity, calls).run(trick);
}

struct Rioter {
    tls: Tls,
    preamble: Vec<u8>,
    hub: (SocketAddr, PublicKey),
    calls: Arc<AtomicUsize>,
}

impl Rioter {
    fn new(identity: Identity, calls: Arc<AtomicUsize>) -> Rioter {
        Rioter {
            tls: Tls::new(&identity.key),
            hub: (identity.addresses[&HUB], identity.charter.keys(HUB).unwrap().signing),
            preamble: Preambles::new(identity).write(HUB, Cookie::draw()).unwrap(),
            calls,
        }
    }

    /// Until the hub is gone.
    fn run(&self, trick: fn(&Rioter) -> io::Result<()>) {
        while !trick(self).is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused) {
            sleep(PAUSE);
        }
    }

    fn redial(&self) -> io::Result<()> {
        self.connect()?.send(&framed(&Frame::Ping(0)))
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
        self.connect()?.repeat(&framed(&Frame::Ping(0)).repeat(1000))
    }

    fn send_junk(&self) -> io::Result<()> {
        self.connect()?.repeat(&framed(&junk()))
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
