//! Tells which sockets have news, in the order in which that came.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::frame::ConnectionId;
use crate::limits::CONNECTIONS_MAX;

pub struct Poller(AsyncFd<OwnedFd>);

impl Poller {
    #[expect(
        deprecated,
        reason = "it is unsound only for descriptors that it does not own, and its successor is unsafe"
    )]
    pub fn new() -> io::Result<Poller> {
        Ok(Poller(AsyncFd::with_interest(epoll::create(CreateFlags::CLOEXEC)?, Interest::READABLE)?))
    }

    /// Until the socket is closed.
    pub fn watch(&self, socket: impl AsFd, id: ConnectionId) -> io::Result<()> {
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
        Ok(epoll::add(&self.0, socket, EventData::new_u64(id), flags)?)
    }

    /// [`Poller::news`] must follow.
    pub async fn ready(&self) {
        self.0.readable().await.expect("the runtime outlasts the tunnel").clear_ready();
    }

    pub fn news(&self) -> Vec<ConnectionId> {
        let mut events = Vec::with_capacity(2 * CONNECTIONS_MAX);
        epoll::wait(&self.0, spare_capacity(&mut events), Some(&Timespec::default())).expect("it does not wait");
        events.iter().map(|event| event.data.u64()).collect()
    }
}
