//! Where programs call. A caller ages while it waits in the kernel, as it does while this process is held up.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::time::{sleep, timeout};

use crate::clock::Time;
use crate::limits::{CONNECTIONS_MAX, LOOK_GAP};
use crate::socket::{self, Socket};

pub struct Entrance {
    listener: TcpListener,
    /// For each caller that is known to wait in the kernel, a time before its call.
    waiting: VecDeque<Time>,
    looked_at: Time,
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
        Ok(Entrance {
            waiting: VecDeque::new(),
            looked_at: Time::now(),
            listener: socket.listen(2 * CONNECTIONS_MAX as u32)?,
        })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    pub async fn next(&mut self) -> Caller {
        loop {
            // Of a listener, the kernel gives the length of its queue there.
            let (now, count) = (Time::now(), scree_net::tcp_info(&self.listener).tcpi_unacked);
            self.waiting.resize(count as usize, std::mem::replace(&mut self.looked_at, now));
            let Ok(accepted) = timeout(LOOK_GAP, self.listener.accept()).await else { continue };
            match accepted.and_then(|(stream, _)| Socket::new(stream)) {
                Ok(socket) => return Caller { socket, since: self.waiting.pop_front().unwrap_or(self.looked_at) },
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }
}
