//! The programs' sockets. What waits in the kernel ages too, as it does while this process is held up.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::{sleep, timeout};

use crate::clock::Time;
use crate::limits::{CONNECTIONS_MAX, LOOK_GAP, PIECE_BYTES_MAX};

/// A program whose machine has vanished gives up its place after about two minutes.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(30);
const KEEPALIVE_GAP: Duration = Duration::from_secs(10);

pub struct Entrance {
    listener: TcpListener,
    /// Nobody was waiting then.
    empty_at: Time,
}

/// Reads a socket, and knows since when its bytes can have been there.
pub struct Inflow<'a> {
    socket: &'a TcpStream,
    since: Time,
    /// At the last look so many were waiting that are still unread. All behind them came later.
    looked_at: Time,
    counted: usize,
}

impl Entrance {
    pub async fn open(address: &str) -> io::Result<Entrance> {
        let address = lookup_host(address).await?.next().ok_or_else(no_address)?;
        let (socket, empty_at) = (new_socket(address)?, Time::now());
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Entrance { listener: socket.listen(2 * CONNECTIONS_MAX as u32)?, empty_at })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Also gives a time before the program called.
    pub async fn next(&mut self) -> (TcpStream, Time) {
        loop {
            let (now, mut question) = (Time::now(), [PollFd::new(&self.listener, PollFlags::IN)]);
            if poll(&mut question, Some(&Timespec::default())) == Ok(0) {
                self.empty_at = now;
            }
            match timeout(LOOK_GAP, self.listener.accept()).await {
                Ok(Ok((socket, _))) => return (socket, self.empty_at),
                Ok(Err(error)) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_secs(1)).await;
                }
                Err(_) => {}
            }
        }
    }
}

/// Looks the name up each time, since it may have moved.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    let mut failure = no_address();
    for address in lookup_host(address).await? {
        match new_socket(address)?.connect(address).await {
            Ok(socket) => return Ok(socket),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

/// Any other end of a socket is a reset, also that of the process.
pub fn close_cleanly(socket: TcpStream) -> io::Result<()> {
    Ok(sockopt::set_socket_linger(&socket, None)?)
}

impl<'a> Inflow<'a> {
    pub fn new(socket: &'a TcpStream, since: Time) -> Inflow<'a> {
        Inflow { socket, since, looked_at: since, counted: 0 }
    }

    /// No bytes are the end.
    pub async fn read(&mut self, bytes_max: usize) -> io::Result<(Vec<u8>, Time)> {
        loop {
            if self.counted == 0 {
                self.since = std::mem::replace(&mut self.looked_at, Time::now());
                self.counted = rustix::io::ioctl_fionread(self.socket)? as usize;
                self.since = if self.counted == 0 { self.looked_at } else { self.since };
            }
            let Ok(readiness) = timeout(LOOK_GAP, self.socket.readable()).await else { continue };
            readiness?;
            let mut bytes = Vec::with_capacity(bytes_max.min(PIECE_BYTES_MAX));
            match self.socket.try_read_buf(&mut bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => {
                    self.counted = self.counted.saturating_sub(outcome?);
                    return Ok((bytes, self.since));
                }
            }
        }
    }

    /// For when the program has been pushed back, which is no delay of the tunnel's.
    pub fn forgive(&mut self) {
        *self = Inflow::new(self.socket, Time::now());
    }
}

/// A listener hands these settings on.
fn new_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    sockopt::set_socket_linger(&socket, Some(Duration::ZERO))?;
    sockopt::set_tcp_nodelay(&socket, true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE_IDLE)?;
    sockopt::set_tcp_keepintvl(&socket, KEEPALIVE_GAP)?;
    Ok(socket)
}

fn no_address() -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, "the name has no address")
}
