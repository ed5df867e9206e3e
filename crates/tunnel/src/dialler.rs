//! Calls the target for one connection after another, so that it accepts them in the order of their opening.

use std::collections::VecDeque;
use std::future::pending;
use std::io;
use std::net::SocketAddr;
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

pub struct Dialler {
    target: Rc<str>,
    /// Each with its deadline. The first is being called.
    queue: VecDeque<(ConnectionId, Time)>,
    call: Option<LocalBoxFuture<'static, io::Result<TcpStream>>>,
    /// It is tried first, so that a silent address does not hold up every connection.
    last_reached: Option<SocketAddr>,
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
            self.last_reached = stream.peer_addr().ok().or(self.last_reached);
        }
        (id, outcome.and_then(Socket::new).with_context(|| format!("cannot connect to {}", self.target)))
    }
}

/// Looks the name up each time, since it may have moved.
async fn call(target: Rc<str>, first: Option<SocketAddr>, wait: Duration) -> io::Result<TcpStream> {
    if wait.is_zero() {
        return Err(io::ErrorKind::TimedOut.into());
    }
    let connecting = async {
        let mut addresses = Vec::from_iter(lookup_host(&*target).await?);
        addresses.sort_by_key(|address| Some(*address) != first);
        scree_api::connect_to_any(&addresses, wait, |address| async move {
            socket::prepare(address)?.connect(address).await
        })
        .await
    };
    timeout(wait, connecting).await?
}
