//! A relay that takes the adversary's orders from the board.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use scree_attack::{Corruptible, Gang};
use scree_base::{Charter, Instant, SecretKey, Verified};
use scree_mesh::{Connection, Foresight, Input, Machine, Output};
use scree_net::Identity;

use crate::board::{Board, Gauge};
use crate::squat::Squat;

pub struct Puppet {
    relay: Corruptible,
    board: Arc<Board>,
    orders_seen: u64,
    /// Of the packets that it has harmed, those that are on the board.
    harm_posted: u64,
    gang: Gang,
    /// Holds the other relays' folders, in which a squatter finds their charters.
    mesh_dir: PathBuf,
    squat: Option<Squat>,
}

impl Puppet {
    pub fn new(identity: &Identity, mesh_dir: PathBuf, board: Arc<Board>, gang: Gang) -> Puppet {
        let relay = Corruptible::new(identity.charter.clone(), identity.key.clone(), rand::random(), gang.clone());
        Puppet { relay, board, orders_seen: 0, harm_posted: 0, gang, mesh_dir, squat: None }
    }

    pub fn reload(&mut self, now: Instant, charter: Verified<Charter>, key: SecretKey) {
        self.current(now).reload(now, charter, key);
    }

    /// The relay as the adversary wants it now. Unless something has changed, this costs one load from shared memory.
    fn current(&mut self, now: Instant) -> &mut Corruptible {
        match self.board.orders().news(&mut self.orders_seen) {
            Some(Some(corruption)) => self.relay.corrupt(now, corruption),
            Some(None) => self.relay.heal(now),
            None => {}
        }
        if self.relay.squats() != self.squat.is_some() {
            self.squat = self.relay.squats().then(|| Squat::start(self.mesh_dir.clone(), self.gang.clone()));
        }
        &mut self.relay
    }
}

impl Machine for Puppet {
    fn handle_input(&mut self, now: Instant, input: Input) {
        self.handle_late_input(now, now, input);
    }

    fn handle_late_input(&mut self, now: Instant, came_at: Instant, input: Input) {
        self.current(now).handle_late_input(now, came_at, input);
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.current(now).handle_timeout(now);
    }

    fn poll_output(&mut self, now: Instant) -> Option<Output> {
        let (output, harmed) = (self.current(now).poll_output(now), self.relay.packets_harmed());
        if harmed > self.harm_posted {
            self.board.add(Gauge::PacketsHarmed, harmed - std::mem::replace(&mut self.harm_posted, harmed));
        }
        output
    }

    fn foresee(&mut self, now: Instant, from: Connection, front: Bytes) -> Option<Foresight> {
        self.current(now).foresee(now, from, front)
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.relay.poll_timeout()
    }
}
