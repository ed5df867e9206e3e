//! Whom the adversary holds, and whose keys it has kept.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::Rng;
use rand::seq::IteratorRandom;
use scree_base::{NodeId, SecretKey};

/// News of a relay that is corrupt, or that was and has been healed.
#[derive(Clone)]
pub struct Member {
    pub relay: NodeId,
    pub key: SecretKey,
    pub corrupt: bool,
}

/// Clones share what they know, so that a simulated mesh keeps one list and not one for each relay.
#[derive(Clone, Default)]
pub struct Gang(Arc<Mutex<BTreeMap<NodeId, Loot>>>);

struct Loot {
    /// A tenth the size of the key, which is seldom used.
    seed: [u8; 32],
    corrupt: bool,
}

impl Gang {
    pub fn learn(&self, member: &Member) {
        self.members().insert(member.relay, Loot { seed: member.key.seed(), corrupt: member.corrupt });
    }

    pub fn is_corrupt(&self, relay: NodeId) -> bool {
        self.members().get(&relay).is_some_and(|loot| loot.corrupt)
    }

    pub fn is_healed(&self, relay: NodeId) -> bool {
        self.members().get(&relay).is_some_and(|loot| !loot.corrupt)
    }

    pub fn any_healed(&self, rng: &mut impl Rng) -> Option<NodeId> {
        self.members().iter().filter(|(_, loot)| !loot.corrupt).map(|(&relay, _)| relay).choose(rng)
    }

    pub fn key(&self, relay: NodeId) -> SecretKey {
        SecretKey::from_seed(self.members()[&relay].seed)
    }

    fn members(&self) -> MutexGuard<'_, BTreeMap<NodeId, Loot>> {
        self.0.lock().expect("no holder panics")
    }
}
