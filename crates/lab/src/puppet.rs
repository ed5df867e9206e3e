//! A relay that takes the adversary's orders from the board.

use std::path::PathBuf;
use std::sync::Arc;

use scree::key_file;
use scree_attack::{Corruptible, Member};
use scree_base::{Instant, NodeId};
use scree_mesh::{Input, Machine, Output};
use scree_net::Identity;

use crate::board::{Allegiance, Board, Gauge};

pub struct Puppet {
    relay: Corruptible,
    board: Arc<Board>,
    /// Holds the neighbours' folders, from which the adversary takes their keys.
    mesh_dir: PathBuf,
    /// In order of name, with what the relay has been told of each.
    neighbours: Vec<(NodeId, Allegiance)>,
    defections_seen: u64,
    orders_seen: u64,
}

impl Puppet {
    pub fn new(identity: &Identity, mesh_dir: PathBuf, board: Arc<Board>) -> Puppet {
        Puppet {
            relay: Corruptible::new(identity.charter.clone(), identity.key.clone(), rand::random()),
            board,
            mesh_dir,
            neighbours: identity.charter.neighbours.iter().map(|&node| (node, Allegiance::NeverCorrupt)).collect(),
            defections_seen: 0,
            orders_seen: 0,
        }
    }

    /// The relay as the adversary wants it now. Unless something has changed, this costs one load from memory.
    fn current(&mut self, now: Instant) -> &mut Corruptible {
        let defections = self.board.get(Gauge::Defections);
        if std::mem::replace(&mut self.defections_seen, defections) != defections {
            match self.board.orders().news(&mut self.orders_seen) {
                Some(Some(corruption)) => self.relay.corrupt(now, corruption),
                Some(None) => self.relay.heal(now),
                None => {}
            }
            if self.board.orders().get().is_some() {
                self.meet_accomplices();
            }
        }
        &mut self.relay
    }

    fn meet_accomplices(&mut self) {
        for (rank, (relay, told)) in self.neighbours.iter_mut().enumerate() {
            let allegiance = self.board.link(rank).get().peer_allegiance;
            if std::mem::replace(told, allegiance) != allegiance {
                let key = key_file::read_secret(&scree::key_path(&self.mesh_dir, *relay));
                let key = key.expect("a node's key stays for as long as the mesh runs");
                self.relay.learn(Member { relay: *relay, key, corrupt: allegiance == Allegiance::Corrupt });
            }
        }
    }
}

impl Machine for Puppet {
    fn handle_input(&mut self, now: Instant, input: Input) {
        self.current(now).handle_input(now, input);
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.current(now).handle_timeout(now);
    }

    fn poll_output(&mut self, now: Instant) -> Option<Output> {
        self.current(now).poll_output(now)
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.relay.poll_timeout()
    }
}
