//! All of a node's links, and what is to be sent on them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::link::{Alarm, Link};
use crate::Output;
use crate::limits::KEEP_TIME;
use crate::wire::Frame;

#[derive(Debug, Default)]
pub struct Links {
    /// Only neighbours that have been used or have called.
    links: BTreeMap<NodeId, Link>,
    /// Those that may have a timer running, so that the others cost nothing.
    watched: BTreeSet<NodeId>,
    outputs: VecDeque<Output>,
}

impl Links {
    pub fn get(&self, peer: NodeId) -> Option<&Link> {
        self.links.get(&peer)
    }

    pub fn entry(&mut self, peer: NodeId) -> &mut Link {
        self.watched.insert(peer);
        self.links.entry(peer).or_insert_with(Link::new)
    }

    /// Dials the link if it is missing, and pings it if it has been silent for `interval`.
    pub fn poke(&mut self, now: Instant, peer: NodeId, interval: Duration) {
        let link = self.entry(peer);
        if link.start_dial(now) {
            self.outputs.push_back(Output::Dial(peer));
        } else if link.start_ping(now, interval) {
            self.send(peer, &Frame::Ping);
        }
    }

    pub fn keep(&mut self, now: Instant, peer: NodeId) {
        let link = self.entry(peer);
        if now >= link.keep_again_at {
            link.keep_again_at = now + KEEP_TIME / 3;
            self.outputs.push_back(Output::Keep(peer));
        }
    }

    /// Offered on links that have gone quiet. It stays queued there when the packets have long left by other exits.
    pub fn stranded_bytes(&self) -> usize {
        self.watched.iter().map(|peer| &self.links[peer]).filter(|link| link.is_down()).map(Link::offered_bytes).sum()
    }

    /// For offers and answers, which the protocol itself keeps in bounds.
    pub fn send(&mut self, peer: NodeId, frame: &Frame) {
        self.outputs.push_back(Output::Send(peer, frame.encode()));
    }

    /// For notes and floods. They are dropped if the link is missing or has used up its control budget.
    pub fn send_control(&mut self, now: Instant, peer: NodeId, frame: &Frame) {
        let Some(link) = self.links.get_mut(&peer).filter(|link| link.is_connected()) else { return };
        let transmit = frame.encode();
        if link.control.allow(now, transmit.head.len() + transmit.body.len()) {
            self.outputs.push_back(Output::Send(peer, transmit));
        }
    }

    pub fn close(&mut self, peer: NodeId) {
        self.set_connected(peer, false);
        self.outputs.push_back(Output::Close(peer));
    }

    /// Frames meant for the old connection must not go out on the next.
    pub fn set_connected(&mut self, peer: NodeId, connected: bool) {
        self.entry(peer).set_connected(connected);
        self.outputs.retain(|output| !matches!(output, Output::Send(to, _) | Output::Close(to) if *to == peer));
    }

    /// Returns the neighbours whose connections it gave up.
    pub fn handle_timeout(&mut self, now: Instant) -> Vec<NodeId> {
        let mut closed = Vec::new();
        self.watched.retain(|peer| {
            let link = self.links.get_mut(peer).expect("a watched link exists");
            if let Some(Alarm::Close) = link.handle_timeout(now) {
                closed.push(*peer);
            }
            link.poll_timeout().is_some()
        });
        closed.iter().for_each(|&peer| self.close(peer));
        closed
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.watched.iter().filter_map(|peer| self.links[peer].poll_timeout()).min()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
