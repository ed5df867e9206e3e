//! Carries a group's frames between its members, over TLS that is pinned to the keys in the roster.
//!
//! A member dials each other once for each channel, and only writes to what it has dialled. So no heartbeat waits
//! behind a snapshot. Each connection has a thread, which keeps encryption off the member's own.
//!
//! Each of a member's logs has a [`Transport`] and connections of its own, behind one [`Hub`]. After the handshake come
//! [`GREETING`], the log's id and the channel, and then frames, each behind its length as a `u32`.
#![forbid(unsafe_code)]

mod inbound;
mod outbound;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Lane, PublicKey, Rope, SecretKey};
use scree_group::{Holder, Roster, Transmit};
use scree_net::Tls;

use crate::inbound::Listener;
use crate::outbound::Link;

/// It names the version, and sets these connections apart from the mesh's, which have the same keys.
pub const GREETING: [u8; 13] = *b"scree 3 group";
/// A connection that makes no progress for this long is dialled anew, since TCP's own retries grow to minutes.
const PATIENCE: Duration = Duration::from_secs(2);

/// A frame reaches only the transport that has its author's id.
pub type LogId = [u8; 16];

/// The port on which a member hears the others. It is open while this or one of its transports lasts.
#[derive(Clone)]
pub struct Hub {
    key: PublicKey,
    address: SocketAddr,
    tls: Arc<Tls>,
    listener: Arc<Listener>,
}

/// Dropping it closes all its connections.
pub struct Transport {
    hub: Hub,
    log: LogId,
    links: Vec<(Holder, [Link; 3])>,
}

/// The two lanes of a member's frames, and one for the application's.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Channel {
    Live,
    Bulk,
    Gossip,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Arrival {
    /// For [`scree_group::Member::handle_frame`].
    Frame(PublicKey, Bytes),
    /// For [`scree_group::Member::handle_hangup`].
    Hangup(PublicKey),
    /// For [`scree_group::Member::handle_part`].
    Part(PublicKey),
    /// From [`Transport::gossip`].
    Gossip(PublicKey, Bytes),
}

impl Hub {
    pub fn listen(key: &SecretKey, socket: TcpListener) -> io::Result<Hub> {
        let (tls, address) = (Arc::new(Tls::new(key)), socket.local_addr()?);
        let listener = Listener::start(socket, tls.clone())?.into();
        Ok(Hub { key: key.public().signing, address, tls, listener })
    }

    /// Rises with each frame of the live lane, in any log. See [`scree_group::Member::handle_sign_of_life`].
    pub fn signs_of_life(&self, peer: &PublicKey) -> u64 {
        self.listener.live_frames_from(peer)
    }
}

impl Drop for Transport {
    fn drop(&mut self) {
        self.hub.listener.close(self.log);
    }
}

impl Transport {
    /// `deliver` runs on the connections' threads. While it blocks, nothing more is read from that connection.
    pub fn start(
        hub: &Hub,
        log: LogId,
        roster: &Roster,
        deliver: impl Fn(Arrival) + Send + Sync + 'static,
    ) -> io::Result<Transport> {
        hub.listener.open(log, Arc::new(deliver));
        let mut transport = Transport { hub: hub.clone(), log, links: Vec::new() };
        transport.set_roster(roster).map(|()| transport)
    }

    /// Cuts off the keys that it lacks, and dials its new ones. Other connections stay.
    pub fn set_roster(&mut self, roster: &Roster) -> io::Result<()> {
        let Hub { key, address, tls, listener } = &self.hub;
        let peers = roster.seats.iter().filter(|holder| holder.key != *key);
        listener.admit_only(self.log, peers.clone().map(|peer| peer.key).collect());
        self.links.retain(|(peer, _)| roster.seats.contains(peer));
        for &peer in peers {
            if self.links.iter().all(|(linked, _)| *linked != peer) {
                let link = |channel| Link::start(tls.clone(), *address, peer, self.log, channel);
                self.links.push((peer, [link(Channel::Live)?, link(Channel::Bulk)?, link(Channel::Gossip)?]));
            }
        }
        Ok(())
    }

    /// Never blocks. The frame is dropped if its peer cannot be reached, or is too far behind.
    pub fn send(&self, Transmit { to, lane, frame }: Transmit) {
        self.send_on(if lane == Lane::Live { Channel::Live } else { Channel::Bulk }, to, frame);
    }

    /// The same for what the application has to say, outside the group's log.
    pub fn gossip(&self, to: PublicKey, frame: Rope) {
        self.send_on(Channel::Gossip, to, frame);
    }

    pub fn peers(&self) -> impl Iterator<Item = PublicKey> {
        self.links.iter().map(|(peer, _)| peer.key)
    }

    fn send_on(&self, channel: Channel, to: PublicKey, frame: Rope) {
        if let Some((_, links)) = self.links.iter().find(|(peer, _)| peer.key == to) {
            links[channel as usize].send(frame);
        }
    }
}
