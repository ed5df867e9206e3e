//! An adversary that watches the traffic, and takes whichever relays carry it.

use std::cmp::Reverse;
use std::time::Duration;

use scree_base::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Corruption, Fault};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hunter {
    pub every_s: f64,
    /// How many relays it takes in one turn.
    pub count: usize,
    /// To stay within this, it lets go of those that have been corrupt the longest.
    pub max_corrupt: usize,
    /// Never taken.
    #[serde(default)]
    pub spare: Vec<NodeId>,
    #[serde(rename = "as")]
    pub corruption: Corruption,
}

/// What the hunter sees of a running relay.
#[derive(Clone, Copy, Debug)]
pub struct Quarry {
    pub relay: NodeId,
    /// Sent since the hunter's last turn.
    pub payload_bytes: u64,
    pub corrupt_since: Option<Duration>,
}

impl Hunter {
    /// One turn: whom to let go, then whom to take.
    pub fn strike(&self, relays: impl IntoIterator<Item = Quarry>) -> Vec<Fault> {
        let (mut held, mut prey): (Vec<_>, Vec<_>) =
            relays.into_iter().partition(|quarry| quarry.corrupt_since.is_some());
        prey.retain(|quarry| quarry.relay.is_relay() && quarry.payload_bytes > 0);
        prey.retain(|quarry| !self.spare.contains(&quarry.relay));
        prey.sort_by_key(|quarry| Reverse(quarry.payload_bytes));
        prey.truncate(self.count.min(self.max_corrupt));
        held.sort_by_key(|quarry| quarry.corrupt_since);
        held.truncate((held.len() + prey.len()).saturating_sub(self.max_corrupt));

        let names = |list: Vec<Quarry>| list.iter().map(|quarry| quarry.relay).collect();
        let faults =
            [Fault::Heal { relays: names(held) }, Fault::Corrupt { relays: names(prey), corruption: self.corruption }];
        faults.into_iter().filter(|fault| !fault.nodes().is_empty()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Attack;

    #[test]
    fn it_takes_the_busiest_and_frees_the_longest_held() {
        let corruption = Attack::Sinkhole.into();
        let hunter = Hunter { every_s: 1.0, count: 1, max_corrupt: 2, spare: vec![NodeId::relay(0)], corruption };
        let seen = [(900, None), (10, None), (50, None), (0, Some(7)), (99, Some(3))];
        let relays = (0..).zip(seen).map(|(number, (payload_bytes, since))| Quarry {
            relay: NodeId::relay(number),
            payload_bytes,
            corrupt_since: since.map(Duration::from_secs),
        });
        let taken = Fault::Corrupt { relays: vec![NodeId::relay(2)], corruption };
        assert_eq!(hunter.strike(relays), [Fault::Heal { relays: vec![NodeId::relay(4)] }, taken]);
    }
}
