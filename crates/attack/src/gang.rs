//! Whom the adversary holds, and whose keys it has kept.

use std::collections::BTreeMap;

use scree_base::{NodeId, SecretKey};

/// News of a relay that is corrupt, or that was and has been healed.
#[derive(Clone)]
pub struct Member {
    pub relay: NodeId,
    pub key: SecretKey,
    pub corrupt: bool,
}

/// Seeds are a tenth the size of keys, and few of them are ever used.
#[derive(Default)]
pub struct Gang(BTreeMap<NodeId, ([u8; 32], bool)>);

impl Gang {
    pub fn learn(&mut self, member: &Member) {
        self.0.insert(member.relay, (member.key.seed(), member.corrupt));
    }

    pub fn is_corrupt(&self, relay: NodeId) -> bool {
        self.0.get(&relay).is_some_and(|&(_, corrupt)| corrupt)
    }

    pub fn is_healed(&self, relay: NodeId) -> bool {
        self.0.get(&relay).is_some_and(|&(_, corrupt)| !corrupt)
    }

    pub fn healed(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied().filter(|&relay| self.is_healed(relay))
    }

    pub fn key(&self, relay: NodeId) -> SecretKey {
        SecretKey::from_seed(self.0[&relay].0)
    }
}
