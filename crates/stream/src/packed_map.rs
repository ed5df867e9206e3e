//! An ordered map for millions of small entries. A tree would leave a third of its memory empty, and share none.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;

/// Changes are packed once they are more than this many, and a share of the rest.
const CHANGES_MIN: usize = 64;
const CHANGES_SHARE: usize = 16;

#[derive(Clone, Debug)]
pub struct PackedMap<K, V> {
    /// In order. Clones share it.
    packed: Arc<[(K, V)]>,
    changes: BTreeMap<K, V>,
}

impl<K: Copy + Ord, V: Copy> PackedMap<K, V> {
    pub fn get(&self, key: K) -> Option<V> {
        let packed = || Some(self.packed[self.packed.binary_search_by_key(&key, |entry| entry.0).ok()?].1);
        self.changes.get(&key).copied().or_else(packed)
    }

    /// Gives the value that the key had.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let old = self.get(key);
        self.changes.insert(key, value);
        if self.changes.len() > CHANGES_MIN + self.packed.len() / CHANGES_SHARE {
            self.retain(|_| true);
        }
        old
    }

    pub fn retain(&mut self, is_kept: impl FnMut(&(K, V)) -> bool) {
        self.packed = self.iter().filter(is_kept).collect();
        self.changes.clear();
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        let changes = self.changes.iter().map(|(&key, &value)| (key, value));
        self.packed.iter().copied().merge_join_by(changes, |old, new| old.0.cmp(&new.0)).map(|it| it.into_right())
    }
}

impl<K, V> Default for PackedMap<K, V> {
    fn default() -> Self {
        PackedMap { packed: Arc::default(), changes: BTreeMap::new() }
    }
}

impl<K: Copy + Ord, V: Copy + PartialEq> PartialEq for PackedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<K: Copy + Ord, V: Copy + Eq> Eq for PackedMap<K, V> {}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn it_answers_as_a_tree_does() {
        let (mut rng, mut map, mut tree) = (ChaCha20Rng::seed_from_u64(1), PackedMap::default(), BTreeMap::new());
        for step in 1..20_000 {
            let key = rng.random_range(0..3000);
            assert_eq!(map.insert(key, step), tree.insert(key, step));
            if step % 1000 == 0 {
                assert!(map.iter().eq(tree.clone()) && map.changes.len() < 300);
                map.retain(|(_, value)| value % 7 > 0);
                tree.retain(|_, value| *value % 7 > 0);
            }
        }
    }
}
