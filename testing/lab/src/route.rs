//! The lab's faults on the calls that carry the membership log.

use std::io::ErrorKind;
use std::sync::Arc;

use scree_base::NodeId;
use scree_node::courier::{Dialled, Route};

use crate::board::Board;
use crate::clock;
use crate::kernel::Namespace;
use crate::wire::Links;

/// A corrupt relay neither makes nor takes them.
pub struct FaultyRoute {
    pub board: Arc<Board>,
    /// On loopback, where a link that is down refuses a call, and one that is up neither delays nor loses any of it.
    pub links: Option<Links>,
    /// An endpoint's on the kernel network, where the calls meet every fault.
    pub namespace: Option<Namespace>,
}

impl Route for FaultyRoute {
    fn call(&mut self, peer: NodeId, dial: &dyn Fn() -> Dialled) -> Dialled {
        let is_up = |links: &mut Links| links.is_neighbour(peer) && links.incoming(peer).is_up(clock::now());
        if !self.takes_calls() || !self.links.as_mut().is_none_or(is_up) {
            return Err(ErrorKind::HostUnreachable.into());
        }
        self.namespace.as_ref().map_or_else(dial, |namespace| namespace.visit(dial)?)
    }

    fn takes_calls(&mut self) -> bool {
        self.board.orders().get().is_none()
    }
}
