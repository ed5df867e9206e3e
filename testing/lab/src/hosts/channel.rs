//! All that the injector and a host can say to each other, over TLS with both keys pinned.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rustix::net::sockopt;
use rustls::{Connection, StreamOwned};
use scree_base::{NodeId, PublicKey, SecretKey};
use scree_net::Tls;

use crate::injector::NodeReport;
use crate::usage::MachineUsage;

/// A machine whose kernel does not answer for this long is out of touch. A busy process does not count.
const SILENCE_MAX: Duration = Duration::from_secs(5);
const KEEPALIVE_GAP: Duration = Duration::from_secs(2);
/// Also how long a stranger can keep one of a host's threads.
const HANDSHAKE_WAIT_MAX: Duration = Duration::from_secs(10);
/// As for `POST /events`.
const MESSAGE_BYTES_MAX: usize = 64 << 20;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub batches: Vec<Batch>,
    pub wants_counts: bool,
    pub wants_usage: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// When the injector was given it, on the host's clock. Both ends of a link begin to flap from the same moment.
    pub at_ns: u64,
    /// Then `at_ns` is when it is due, and the reply does not wait for that.
    pub is_foretold: bool,
    /// As for `POST /events`.
    pub events: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// Differs for each start of the host's share.
    pub incarnation: u64,
    pub clock_ns: u64,
    pub failure: Option<String>,
    /// The most by which foretold events were late, of those that have fallen due since the last reply.
    pub lag_ns: u64,
    /// Those that are [news](super::told), or all if usage is wanted too.
    pub counts: Option<Vec<(NodeId, NodeReport)>>,
    pub usage: Option<MachineUsage>,
}

pub struct Channel(Box<dyn Duplex>);

trait Duplex: Read + Write + Send {}

impl<T: Read + Write + Send> Duplex for T {}

impl Channel {
    pub fn call(address: SocketAddr, own: &SecretKey, host: &PublicKey) -> Result<Channel> {
        Channel::open(TcpStream::connect_timeout(&address, SILENCE_MAX)?, Tls::new(own).client(&[*host])?)
    }

    /// Fails unless the caller holds the injector's key.
    pub fn answer(socket: TcpStream, own: &SecretKey, injector: &PublicKey) -> Result<Channel> {
        Channel::open(socket, Tls::new(own).server(&[*injector])?)
    }

    /// The second encoding puts the length in front.
    pub fn send(&mut self, message: &impl BorshSerialize) -> Result<()> {
        self.0.write_all(&borsh::to_vec(&borsh::to_vec(message)?)?)?;
        Ok(self.0.flush()?)
    }

    pub fn receive<T: BorshDeserialize>(&mut self) -> Result<T> {
        let length = u32::deserialize_reader(&mut self.0)? as usize;
        ensure!(length <= MESSAGE_BYTES_MAX, "a message of {length} bytes is too long");
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes)?;
        Ok(borsh::from_slice(&bytes)?)
    }

    fn open(mut socket: TcpStream, mut tls: Connection) -> Result<Channel> {
        socket.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, KEEPALIVE_GAP)?;
        sockopt::set_tcp_keepintvl(&socket, KEEPALIVE_GAP)?;
        sockopt::set_tcp_user_timeout(&socket, SILENCE_MAX.as_millis() as u32)?;
        socket.set_read_timeout(Some(HANDSHAKE_WAIT_MAX))?;
        tls.complete_io(&mut socket)?;
        ensure!(!tls.is_handshaking(), "the handshake took too long");
        socket.set_read_timeout(None)?;
        Ok(Channel(match tls {
            Connection::Client(tls) => Box::new(StreamOwned::new(tls, socket)),
            Connection::Server(tls) => Box::new(StreamOwned::new(tls, socket)),
        }))
    }
}
