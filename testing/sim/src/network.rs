//! What carries the frames: the product's own transports, or a quick model of them.

use std::time::Duration;

use clap::ValueEnum;
use scree_base::NodeId;
use scree_net::TransportKind;

use crate::Traffic;
use crate::model::Model;
use crate::sockets::Sockets;
use crate::wires::Wires;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Links {
    /// A model of QUIC, which has no congestion control
    Model,
    /// The product's transports, which fall back from QUIC on TCP
    Auto,
    /// The product's, held to TCP
    Tcp,
    /// The product's, held to QUIC
    Quic,
}

pub enum Network {
    Model(Model),
    Real(Sockets),
}

impl Links {
    pub(crate) fn only(self) -> Option<TransportKind> {
        match self {
            Links::Model | Links::Auto => None,
            Links::Tcp => Some(TransportKind::Tcp),
            Links::Quic => Some(TransportKind::Quic),
        }
    }
}

impl Network {
    pub fn wires(&mut self) -> &mut Wires {
        match self {
            Network::Model(model) => &mut model.wires,
            Network::Real(sockets) => &mut sockets.wires,
        }
    }

    pub fn next_at(&self) -> Option<Duration> {
        match self {
            Network::Model(model) => model.next_at(),
            Network::Real(sockets) => sockets.next_at(),
        }
    }

    /// Does the one thing that is due at [`Network::next_at`].
    pub fn handle_timeout(&mut self, now: Duration) {
        match self {
            Network::Model(model) => model.handle_timeout(now),
            Network::Real(sockets) => sockets.handle_timeout(now),
        }
    }

    /// A process that is stopped completes no handshake. Only the model has to be told.
    pub fn set_answering(&mut self, now: Duration, node: NodeId, answering: bool) {
        if let Network::Model(model) = self {
            model.set_answering(now, node, answering);
        }
    }

    /// Kinder than the lab, where a machine without power tells its neighbours nothing.
    pub fn end_process(&mut self, now: Duration, node: NodeId) {
        self.set_answering(now, node, false);
        match self {
            Network::Model(model) => model.close_all(now, node),
            Network::Real(sockets) => sockets.end_process(now, node),
        }
    }

    pub fn traffic(&self, node: NodeId) -> Traffic {
        match self {
            Network::Model(model) => model.traffic(node),
            Network::Real(sockets) => sockets.traffic(node),
        }
    }
}
