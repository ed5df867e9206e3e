//! TCP and QUIC side by side. To the machine, a link that moves from one to the other has been dialled anew.
//!
//! A neighbour has a connection on one of them at most. QUIC's replaces TCP's and ends its attempts. TCP's, which shows
//! that the neighbour has given up on QUIC, replaces only the connection. So calls that cross settle on QUIC.

use std::collections::BTreeMap;
use std::io;
use std::task::Waker;
use std::time::{Duration, Instant};

use scree_base::NodeId;
use scree_mesh::{Input, Output};

use crate::links::Links;
use crate::network::Transport;
use crate::quic::Quic;
use crate::{Carrier, Choice, Datagrams, Disorder, Identity, Network, Wire};

/// How often the kernel is asked about a connection that is in use.
const LOOK_GAP: Duration = Duration::from_millis(10);

pub struct Dual<W, D> {
    pub wire: W,
    pub datagrams: D,
    /// Call neighbours over this alone, whatever the links lose. Calls are answered over both.
    pub only: Option<Carrier>,
}

pub struct DualLinks<W, D> {
    tcp: Links<W>,
    quic: Quic<D>,
    only: Option<Carrier>,
    choice: Choice,
    start: Instant,
    looks: BTreeMap<NodeId, Look>,
    speakers: Vec<NodeId>,
}

/// What the kernel last said of a neighbour's TCP connection.
struct Look {
    early_segments: u32,
    next_at: Instant,
}

impl<W: Wire, D: Datagrams> Network for Dual<W, D> {
    type Links = DualLinks<W, D>;

    fn into_links(self, identity: Identity) -> DualLinks<W, D> {
        DualLinks {
            tcp: Links::new(self.wire, identity.clone()),
            quic: Quic::new(self.datagrams, identity),
            only: self.only,
            choice: Choice::default(),
            start: Instant::now(),
            looks: BTreeMap::new(),
            speakers: Vec::new(),
        }
    }
}

impl<W: Wire, D: Datagrams> Transport for DualLinks<W, D> {
    fn waker(&self) -> Waker {
        self.tcp.waker()
    }

    fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Instant> {
        self.tcp.wait(deadline.into_iter().chain(self.quic.next_at()).min())
    }

    fn receive(&mut self, now: Instant, mut deliver: impl FnMut(Input)) {
        self.receive_quic(now, &mut deliver);
        self.receive_tcp(now, &mut deliver);
    }

    fn handle_output(&mut self, now: Instant, output: Output) {
        match output {
            Output::Send(node, transmit) if self.quic.is_connected(node) => self.quic.send(node, transmit),
            Output::Send(..) => self.tcp.handle_output(now, output),
            Output::Dial(node) => self.dial(now, node),
            Output::Keep(node) => {
                self.quic.keep(now, node);
                self.tcp.handle_output(now, output);
            }
            Output::Close(node) => {
                self.quic.hang_up(node);
                self.tcp.handle_output(now, output);
            }
        }
    }

    fn flush(&mut self) {
        self.tcp.flush();
        self.quic.flush();
    }

    fn reload(&mut self, identity: Identity) {
        self.tcp.reload(identity.clone());
        self.quic.reload(identity);
    }
}

impl<W: Wire, D: Datagrams> DualLinks<W, D> {
    fn receive_quic(&mut self, now: Instant, deliver: &mut impl FnMut(Input)) {
        for node in self.quic.receive(now) {
            self.choice.handle_loss(now - self.start, node);
        }
        while let Some(input) = self.quic.poll_input() {
            match input {
                Input::Connected(node) => {
                    self.choice.handle_connected(now - self.start, node, Carrier::Quic);
                    self.tcp.abandon(node);
                }
                Input::Frame(node, ref frame) => self.choice.handle_frame(node, frame.len()),
                _ => {}
            }
            deliver(input);
        }
    }

    fn receive_tcp(&mut self, now: Instant, deliver: &mut impl FnMut(Input)) {
        self.tcp.receive(now, |input| {
            match input {
                Input::Connected(node) => {
                    self.choice.handle_connected(now - self.start, node, Carrier::Tcp);
                    self.quic.hang_up(node);
                    self.looks.remove(&node);
                }
                Input::Frame(node, ref frame) => {
                    self.choice.handle_frame(node, frame.len());
                    self.speakers.push(node);
                }
                _ => {}
            }
            deliver(input);
        });
        self.speakers.dedup();
        while let Some(node) = self.speakers.pop() {
            self.look_for_loss(now, node);
        }
    }

    /// Segments that arrive early show loss, and unlike retransmissions they do not come of an outage.
    /// How many there are tells only how much was under way, so any rise counts as one loss.
    fn look_for_loss(&mut self, now: Instant, node: NodeId) {
        let look = self.looks.entry(node).or_insert(Look { early_segments: 0, next_at: now });
        if self.only.is_some() || now < look.next_at {
            return;
        }
        let Some(Disorder { early_segments, path }) = self.tcp.disorder(node) else { return };
        if early_segments > look.early_segments {
            self.choice.handle_tcp_loss(now - self.start, node, path);
        }
        *look = Look { early_segments, next_at: now + LOOK_GAP };
        if self.choice.start_move(now - self.start, node) {
            self.quic.dial(now, node);
        }
    }

    fn dial(&mut self, now: Instant, node: NodeId) {
        if self.quic.is_connected(node) {
            return;
        }
        for carrier in self.only.as_ref().map_or(self.choice.dial(now - self.start, node), std::slice::from_ref) {
            match carrier {
                Carrier::Tcp => self.tcp.handle_output(now, Output::Dial(node)),
                Carrier::Quic => self.quic.dial(now, node),
            }
        }
    }
}
