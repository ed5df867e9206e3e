//! The callers that have yet to show a certificate. Anybody can be one, so a newcomer always gets a place, and the
//! largest crowd pays for it.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools;
use tokio::task::AbortHandle;

pub struct Lobby {
    /// Oldest first.
    callers: Vec<Caller>,
    callers_max: usize,
}

pub struct Caller {
    pub from: IpAddr,
    /// It has sent the whole first message of TLS.
    pub has_greeted: Arc<AtomicBool>,
    pub handshake: AbortHandle,
}

impl Lobby {
    pub fn new(callers_max: usize) -> Lobby {
        Lobby { callers: Vec::new(), callers_max }
    }

    /// Says whether another had to make way.
    pub fn enter(&mut self, caller: Caller) -> bool {
        self.callers.retain(|caller| !caller.handshake.is_finished());
        let is_full = self.callers.len() >= self.callers_max;
        if is_full {
            self.callers.remove(self.one_of_largest_crowd()).handshake.abort();
        }
        self.callers.push(caller);
        is_full
    }

    /// Narrows the crowd down by how far its handshakes have got, then by its network, then by its address. Any of its
    /// older half may go, so that even a client that looks just like the crowd gets in if it keeps trying.
    fn one_of_largest_crowd(&self) -> usize {
        let mut crowd = self.callers.iter().map(Caller::marks).enumerate().collect_vec();
        for level in 0..3 {
            let sizes = crowd.iter().counts_by(|(_, marks)| marks[level]);
            let largest = crowd.iter().rev().map(|(_, marks)| marks[level]).max_by_key(|mark| sizes[mark]);
            crowd.retain(|(_, marks)| Some(marks[level]) == largest);
        }
        crowd[rand::random_range(..crowd.len().div_ceil(2))].0
    }
}

impl Caller {
    fn marks(&self) -> [u128; 3] {
        let (network, address) = match self.from.to_canonical() {
            IpAddr::V4(address) => ((address.to_bits() >> 8).into(), address.to_bits().into()),
            IpAddr::V6(address) => (address.to_bits() >> 80 << 80, address.to_bits()),
        };
        [self.has_greeted.load(Ordering::Relaxed).into(), network, address]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn caller(from: [u8; 4]) -> Caller {
        let handshake = tokio::spawn(std::future::pending::<()>()).abort_handle();
        Caller { from: from.into(), has_greeted: Arc::new(true.into()), handshake }
    }

    #[tokio::test]
    async fn a_client_that_looks_like_the_rush_gets_in_if_it_keeps_trying() {
        let mut lobby = Lobby::new(8);
        let outlasts_a_full_lobby = |_| {
            let client = caller([10, 0, 0, 1]);
            let id = client.handshake.id();
            lobby.enter(client);
            (0..8).for_each(|_| _ = lobby.enter(caller([10, 0, 0, 1])));
            lobby.callers.iter().any(|caller| caller.handshake.id() == id)
        };
        assert!((0..1000).any(outlasts_a_full_lobby));
    }

    #[tokio::test]
    async fn a_rush_from_elsewhere_displaces_only_itself() {
        let rushes: [fn(u8) -> [u8; 4]; 2] = [|_| [10, 0, 0, 2], |host| [10, 0, 1, host]];
        for rush in rushes {
            let mut lobby = Lobby::new(8);
            lobby.enter(caller([10, 0, 0, 1]));
            (0..100).for_each(|host| _ = lobby.enter(caller(rush(host))));
            assert_eq!((lobby.callers.len(), lobby.callers[0].from), (8, [10, 0, 0, 1].into()));
        }
    }
}
