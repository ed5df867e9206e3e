//! What the event loop needs of a node's connections, whichever protocol carries them.

use std::io;
use std::task::Waker;
use std::time::Instant;

use bytes::Bytes;
use scree_mesh::{Connection, Foresight, Input, Output};

use crate::Identity;

/// Any [`crate::Wire`], with TLS on top, or a [`crate::Dual`] that has QUIC as well.
pub trait Network {
    type Links: Transport;

    /// With room for what [the machine](scree_mesh::Machine::connection_bytes_max) has unconfirmed.
    fn into_links(self, identity: Identity, connection_bytes: usize) -> Self::Links;
}

/// How many a machine has been given, and of how many the outputs have come.
#[derive(Clone, Copy, Default)]
pub struct Inputs {
    pub told: u64,
    pub answered: u64,
}

pub trait Transport: Send + 'static {
    fn waker(&self) -> Waker;

    /// Sleeps until there is work or the deadline has come. Returns the time of waking.
    fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Instant>;

    /// With each input's time, which is `now` unless it has come while the node slept.
    fn receive(&mut self, now: Instant, deliver: impl FnMut(Instant, Input));

    fn handle_output(&mut self, now: Instant, output: Output);

    /// After the machine's outputs. `foresee` is [its own](scree_mesh::Machine::foresee).
    fn pass_fronts(&mut self, _foresee: impl FnMut(Connection, Bytes) -> Option<Foresight>) {}

    fn flush(&mut self);

    /// As `flush`, for a machine that has yet to answer some of its inputs.
    fn flush_ahead(&mut self, _inputs: Inputs) {
        self.flush();
    }

    /// Ends the connections that a link or a key of the earlier identity was needed for, and keeps the others.
    fn reload(&mut self, identity: Identity);
}
