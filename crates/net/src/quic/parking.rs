//! A session outlives the connection that the machine gives up, so that an outage costs no handshake.
//!
//! Each connection is one stream each way. The dialler *parks* a session by resetting both, which drops what they hold. It
//! *knocks* by opening its next stream, and the callee answers by opening its own. A callee admits a knock exactly as it
//! does any call, so each packet of a knock is led by the id that a call would have:
//!
//! ```text
//! knock:   | 0 | first connection id | QUIC packet |
//! refusal: | 1 | the same id |
//! ```
//!
//! A callee that no longer has the session sends a refusal, and the dialler starts a handshake. To forge one gains no more.

use std::net::SocketAddr;
use std::time::Instant;

use quinn_proto::Side;
use scree_base::NodeId;

use super::handshake::{FirstId, REFUSAL};
use super::streams::StreamError;
use super::{Cut, Quic};
use crate::peer::sockets::Purpose;
use crate::{Datagrams, Peers, RELAY_NEIGHBOURS_MAX, Remote, SocketId, TransportKind};

/// The oldest makes way, which costs its link one handshake.
const PARKED_MAX: usize = RELAY_NEIGHBOURS_MAX;

impl<D: Datagrams> Quic<D> {
    /// Ends the connection, and keeps its session for the next.
    pub(crate) fn park(&mut self, peers: &mut Peers, id: SocketId) {
        peers.forget((TransportKind::Quic, id));
        let session = self.sessions.get_mut(&id).expect("a connection has a session");
        // QUIC can stop only a stream that has been opened.
        if session.connection.side().is_client() && !session.streams.is_greeted() {
            return self.close(peers, id);
        }
        session.park(self.outlet.system.now());
        self.unflushed.insert(id);
        let link = (session.node, session.connection.side());
        let oldest = self.parked.first().filter(|_| self.parked.len() == PARKED_MAX).map(|&(_, id)| id);
        self.parked_for(link).or(oldest).into_iter().for_each(|surplus| self.close(peers, surplus));
        self.parked.push((link, id));
    }

    /// Returns whether a knock was due, or `None` if it takes a handshake.
    pub(super) fn knock(&mut self, peers: &mut Peers, now: Instant, node: NodeId) -> Option<bool> {
        let id = self.parked_for((node, Side::Client))?;
        let session = self.sessions.get_mut(&id).expect("it is parked");
        if self.handshakes.identity.address(node).ok() != Some(session.connection.remote_address()) {
            self.close(peers, id);
            return None;
        }
        let is_first = session.knock.is_none();
        if is_first {
            let Some(cookie) = peers.admit_dial(now, node, TransportKind::Quic) else { return Some(false) };
            session.knock = Some(self.handshakes.first_id(node, cookie, &self.outlet.system)?);
        }
        let is_due = session.knock_if_due(now);
        self.unflushed.insert(id);
        if is_first {
            peers.begin(now, node, (TransportKind::Quic, id), Purpose::Dial);
        }
        Some(is_due)
    }

    /// For a parked session, after each of its packets.
    pub(super) fn resume_if_asked(&mut self, peers: &mut Peers, now: Instant, id: SocketId) -> Result<(), StreamError> {
        let session = self.sessions.get_mut(&id).expect("it is parked");
        if !session.streams.is_greeted() {
            return Ok(());
        }
        let (node, knock) = (session.node, session.knock.take());
        if session.connection.side().is_server() {
            let caller = knock.and_then(|id| self.handshakes.caller(&id)).filter(|&(caller, _)| caller == node);
            let admitted = caller.filter(|&(_, cookie)| peers.admit_call(now, node, TransportKind::Quic, cookie));
            let Some((_, cookie)) = admitted else { return Ok(()) };
            peers.begin(now, node, (TransportKind::Quic, id), Purpose::Call(cookie));
        } else if knock.is_none() {
            return Err(StreamError::Misuse);
        }
        session.resume(now);
        self.parked.retain(|&(_, parked)| parked != id);
        peers.resume(now, (TransportKind::Quic, id));
        Ok(())
    }

    /// For a knock that has found no session. Only the link's pass earns an answer, which is shorter than the knock.
    pub(super) fn refuse(&mut self, to: Remote, id: FirstId) {
        if self.handshakes.caller(&id).is_some() {
            let refusal = self.outlet.protector.protect(&mut [&[REFUSAL], &id[..]].concat(), Cut::default());
            self.outlet.datagrams.send(to, refusal).ok();
        }
    }

    pub(super) fn handle_refusal(&mut self, peers: &mut Peers, now: Instant, from: SocketAddr, id: FirstId) {
        let is_refused = |&&((_, side), parked): &&((NodeId, Side), SocketId)| {
            let session = &self.sessions[&parked];
            side.is_client() && session.knock == Some(id) && session.connection.remote_address() == from
        };
        let Some(&((node, _), refused)) = self.parked.iter().find(is_refused) else { return };
        self.close(peers, refused);
        peers.note_refusal(now, node);
        self.dial(peers, now, node);
    }

    fn parked_for(&self, link: (NodeId, Side)) -> Option<SocketId> {
        self.parked.iter().find(|&&(parked, _)| parked == link).map(|&(_, id)| id)
    }
}
