//! Where programs call. A caller ages while it waits in the kernel, as it does while this process is held up.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use rustix::event::PollFlags;
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::time::{sleep, timeout};

use crate::clock::Time;
use crate::limits::{CONNECTIONS_MAX, LOOK_GAP};
use crate::socket::{self, Socket};

pub struct Entrance {
    listener: TcpListener,
    /// Nobody was waiting then.
    empty_at: Time,
}

pub struct Caller {
    pub socket: Socket,
    /// A time before the program called.
    pub since: Time,
}

/// Callers are refused until [`Entrance::open`].
pub async fn bind(address: &str) -> io::Result<TcpSocket> {
    let no_address = || io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    let address = lookup_host(address).await?.next().ok_or_else(no_address)?;
    let socket = socket::prepare(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

impl Entrance {
    pub fn open(socket: TcpSocket) -> io::Result<Entrance> {
        Ok(Entrance { empty_at: Time::now(), listener: socket.listen(2 * CONNECTIONS_MAX as u32)? })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    pub async fn next(&mut self) -> Caller {
        loop {
            let now = Time::now();
            if !socket::has_news(&self.listener, PollFlags::IN) {
                self.empty_at = now;
            }
            let Ok(accepted) = timeout(LOOK_GAP, self.listener.accept()).await else { continue };
            match accepted.and_then(|(stream, _)| Socket::new(stream)) {
                Ok(socket) => return Caller { socket, since: self.empty_at },
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }
}
