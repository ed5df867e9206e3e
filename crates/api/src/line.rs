//! A TCP connection that ends when the endpoint has gone silent. One that has lost power closes nothing.
//!
//! HTTP/2's pings ask for a sign of life, but are not timed themselves: on a narrow line they wait behind the data.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures_util::future::{BoxFuture, Fuse, FutureExt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, timeout};

use crate::lookups::look_up;

pub const PING_GAP: Duration = Duration::from_secs(2);
pub const ANSWER_WAIT_MIN: Duration = Duration::from_secs(5);
/// The longest message needs this at 7 kbit/s.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(80);
/// A line that is answered, and silent within this many waits, may only be too narrow for a request.
const YOUNG_WAITS_MAX: u32 = 4;
const TICK: Duration = Duration::from_millis(250);

/// Makes one line after another, and hands on how long they must wait for an answer.
#[derive(Clone)]
pub struct Dialler {
    address: Arc<str>,
    answer_wait: Arc<Mutex<Duration>>,
    rota: Arc<Mutex<Rota>>,
}

/// A name's addresses take turns, so that one which accepts connections and serves none does not hide the others.
#[derive(Default)]
struct Rota {
    /// The latest is last.
    tried: Vec<SocketAddr>,
    has_untried: bool,
}

impl Rota {
    fn sort(&self, addresses: &mut [SocketAddr]) {
        addresses.sort_by_key(|address| self.tried.iter().position(|tried| tried == address));
    }

    /// `sorted` was dialled in order, until `peer` accepted.
    fn note_reached(&mut self, sorted: &[SocketAddr], peer: SocketAddr) {
        let count = sorted.iter().position(|&address| address == peer).map_or(sorted.len(), |index| index + 1);
        let (dialled, rest) = sorted.split_at(count);
        self.tried.retain(|address| rest.contains(address) && !dialled.contains(address));
        self.tried.extend(dialled);
        self.has_untried = rest.iter().any(|address| !self.tried.contains(address));
    }
}

impl Dialler {
    pub fn new(address: String) -> Dialler {
        Dialler { address: address.into(), answer_wait: Arc::new(Mutex::new(ANSWER_WAIT_MIN)), rota: Arc::default() }
    }

    pub fn has_untried_address(&self) -> bool {
        self.rota.lock().unwrap().has_untried
    }

    /// Looks the name up each time, since it may have moved. The line also ends when `succession` does.
    pub async fn dial(self, succession: BoxFuture<'static, io::Error>) -> io::Result<Line> {
        self.rota.lock().unwrap().has_untried = false;
        let mut addresses = look_up(&self.address).await?;
        self.rota.lock().unwrap().sort(&mut addresses);
        let stream = connect_to_any(&addresses, ANSWER_WAIT_MIN, TcpStream::connect).await?;
        self.rota.lock().unwrap().note_reached(&addresses, stream.peer_addr()?);
        stream.set_nodelay(true)?;
        let answer_wait = std::mem::replace(&mut *self.answer_wait.lock().unwrap(), ANSWER_WAIT_MIN);
        let (dialled, mut ticks) = (Instant::now(), interval(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Line {
            stream,
            dialler: self,
            answer_wait,
            dialled,
            is_answered: false,
            silence: Duration::ZERO,
            ticks,
            succession: succession.fuse(),
        })
    }
}

pub struct Line {
    stream: TcpStream,
    dialler: Dialler,
    answer_wait: Duration,
    dialled: Instant,
    is_answered: bool,
    /// Counted in ticks, which leaves out any time for which the client itself was held up and sent no ping.
    silence: Duration,
    ticks: Interval,
    succession: Fuse<BoxFuture<'static, io::Error>>,
}

impl Line {
    fn give_up(&self) -> io::Error {
        if self.is_answered && self.dialled.elapsed() < YOUNG_WAITS_MAX * self.answer_wait {
            *self.dialler.answer_wait.lock().unwrap() = ANSWER_WAIT_MAX.min(2 * self.answer_wait);
        }
        io::Error::new(io::ErrorKind::TimedOut, "it has gone silent")
    }
}

/// A forked child may have a copy of the socket, and a mere close would then tell the endpoint nothing.
impl Drop for Line {
    fn drop(&mut self) {
        let _ = Pin::new(&mut self.stream).poll_shutdown(&mut Context::from_waker(Waker::noop()));
    }
}

impl AsyncRead for Line {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if let Poll::Ready(read) = Pin::new(&mut self.stream).poll_read(cx, buffer) {
            (self.is_answered, self.silence) = (true, Duration::ZERO);
            return Poll::Ready(read);
        }
        if let Poll::Ready(error) = self.succession.poll_unpin(cx) {
            return Poll::Ready(Err(error));
        }
        while self.silence <= PING_GAP + self.answer_wait {
            ready!(self.ticks.poll_tick(cx));
            self.silence += TICK;
        }
        Poll::Ready(Err(self.give_up()))
    }
}

impl AsyncWrite for Line {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

/// Each address has its part of the wait, so that a silent one does not hide the next.
pub async fn connect_to_any<F: Future<Output = io::Result<TcpStream>>>(
    addresses: &[SocketAddr],
    wait: Duration,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<TcpStream> {
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    for address in addresses {
        match timeout(wait / addresses.len() as u32, connect(*address)).await {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(error)) => failure = error,
            Err(elapsed) => failure = elapsed.into(),
        }
    }
    Err(failure)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn a_silent_address_does_not_hide_the_next() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (full, live) = (socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = [full.local_addr().unwrap(), live.local_addr().unwrap()];
        // With this in its queue, the kernel ignores further calls.
        let _waiting = TcpStream::connect(addresses[0]).await.unwrap();
        let connecting = connect_to_any(&addresses, ANSWER_WAIT_MIN, TcpStream::connect);
        let stream = timeout(ANSWER_WAIT_MIN, connecting).await.expect("it is in time").unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }
}
