//! Calls the target for one connection after another, so that it accepts them in the order of their opening.

use std::collections::VecDeque;
use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

use crate::clock::Time;
use crate::frame::ConnectionId;
use crate::socket::{self, Socket};

/// The kernel repeats an unanswered call after this.
const KERNELS_WAIT: Duration = Duration::from_secs(1);
const WAIT_MIN: Duration = Duration::from_millis(5);

pub struct Dialler {
    target: Rc<str>,
    /// Each with its deadline. The first is being called.
    queue: VecDeque<(ConnectionId, Time)>,
    call: Option<LocalBoxFuture<'static, io::Result<TcpStream>>>,
    /// It is tried first, so that a silent address does not hold up every connection.
    last_reached: Option<Reached>,
}

#[derive(Clone, Copy)]
struct Reached {
    address: SocketAddr,
    round_trip: Duration,
}

impl Dialler {
    pub fn new(target: &str) -> Dialler {
        Dialler { target: target.into(), queue: VecDeque::new(), call: None, last_reached: None }
    }

    pub fn is_busy(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn push(&mut self, id: ConnectionId, deadline: Time) {
        self.queue.push_back((id, deadline));
    }

    pub fn cancel(&mut self, id: ConnectionId) {
        self.call.take_if(|_| self.queue[0].0 == id);
        self.queue.retain(|(queued, _)| *queued != id);
    }

    /// Cancelling it loses nothing. The next call begins only when this is awaited again.
    pub async fn next(&mut self) -> (ConnectionId, Result<Socket>) {
        let Some(&(id, deadline)) = self.queue.front() else { return pending().await };
        let begin = || call(self.target.clone(), self.last_reached, deadline - Time::now()).boxed_local();
        let outcome = self.call.get_or_insert_with(begin).await;
        self.cancel(id);
        if let Ok(stream) = &outcome {
            let round_trip = Duration::from_micros(scree_net::tcp_info(stream).tcpi_rtt.into());
            self.last_reached =
                stream.peer_addr().ok().map(|address| Reached { address, round_trip }).or(self.last_reached);
        }
        (id, outcome.and_then(Socket::new).with_context(|| format!("cannot connect to {}", self.target)))
    }
}

/// Looks the name up each time, since it may have moved.
async fn call(target: Rc<str>, last: Option<Reached>, wait: Duration) -> io::Result<TcpStream> {
    if wait.is_zero() {
        return Err(io::ErrorKind::TimedOut.into());
    }
    let round_trip_of = |address| last.filter(|it| it.address == address).map(|it| it.round_trip);
    let connecting = async {
        let mut addresses = Vec::from_iter(lookup_host(&*target).await?);
        addresses.sort_by_key(|address| round_trip_of(*address).is_none());
        scree_api::connect_to_any(&addresses, wait, |address| insist(address, round_trip_of(address))).await
    };
    timeout(wait, connecting).await?
}

/// A target whose backlog is full ignores a call. All later callers wait meanwhile, so it is repeated sooner than the
/// kernel would.
async fn insist(address: SocketAddr, round_trip: Option<Duration>) -> io::Result<TcpStream> {
    let mut wait = round_trip.map_or(KERNELS_WAIT, |it| WAIT_MIN.max(4 * it));
    loop {
        let socket = socket::prepare(address)?;
        let handle = socket.as_fd().try_clone_to_owned()?;
        let mut connecting = pin!(socket.connect(address));
        match timeout(wait, &mut connecting).await {
            Ok(outcome) => return outcome,
            // The runtime can learn of an answer late, and the target must not get a connection that is then dropped.
            Err(_) if wait >= KERNELS_WAIT || rustix::net::getpeername(&handle).is_ok() => return connecting.await,
            Err(_) => wait *= 2,
        }
    }
}
