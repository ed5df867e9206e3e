//! The product's TLS, QUIC and choice between the two, on a simulated kernel.

use std::cell::LazyCell;
use std::time::Duration;

use bytes::Bytes;
use scree_base::{Charter, Instant, SecretKey, Verified};
use scree_mesh::{Connection, Foresight, Input, Output};
use scree_net::{Dual, Identity, Network, Simulated, Transport, TransportKind};

use crate::sockets::{Kernel, address};

const NEVER_FAILS: &str = "the simulated kernel's wait never fails";

type Links = Box<<Dual<Kernel, Kernel> as Network>::Links>;

/// Each turn: `receive`, the machine's outputs, and `flush`.
pub struct Transports {
    pub kernel: Kernel,
    /// Made on first use, since most relays of a vast mesh never hear from anybody.
    links: LazyCell<Links, Box<dyn FnOnce() -> Links + Send>>,
    is_used: bool,
}

impl Transports {
    pub fn new(
        kernel: Kernel,
        (charter, key): (Verified<Charter>, SecretKey),
        only: Option<TransportKind>,
        connection_bytes: usize,
    ) -> Transports {
        let dual = Dual { wire: kernel.clone(), datagrams: kernel.clone(), only };
        let make = move || {
            let addresses = charter.neighbours.iter().map(|&peer| (peer, address(peer))).collect();
            Box::new(dual.into_links(Identity { charter, key, addresses }, connection_bytes))
        };
        Transports { kernel, links: LazyCell::new(Box::new(make)), is_used: false }
    }

    pub fn receive(&mut self, mut deliver: impl FnMut(Instant, Input)) {
        self.is_used = self.is_used || self.kernel.has_news();
        if self.is_used {
            let woken = self.links.wait(None).expect(NEVER_FAILS);
            self.links.receive(woken, |at, input| deliver(self.kernel.reading(at), input));
        }
    }

    pub fn handle_output(&mut self, output: Output) {
        if let Output::Send(..) = output {
            self.kernel.count_frame();
        }
        self.is_used = true;
        self.links.handle_output(self.kernel.now(), output);
    }

    pub fn pass_fronts(&mut self, foresee: impl FnMut(Connection, Bytes) -> Option<Foresight>) {
        if self.is_used {
            self.links.pass_fronts(foresee);
        }
    }

    /// Returns when they next need a turn.
    pub fn flush(&mut self) -> Option<Duration> {
        if self.is_used {
            self.links.flush();
            self.links.wait(None).expect(NEVER_FAILS);
        }
        self.kernel.deadline()
    }
}
