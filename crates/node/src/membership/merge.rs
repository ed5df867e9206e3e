//! Joins two lines of changes, as after the offline CA has come from a backup. What either has withdrawn stays so.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use scree_base::{Fingerprint, NodeId};

use super::{Member, Roster};
use crate::key_file::NodeKey;

impl Roster {
    /// Both build on `base`. Where both have changed a thing, this one holds, being what the operator meant last.
    pub(super) fn merge(&mut self, base: &Roster, other: Roster) -> Result<()> {
        let withdrawn = &self.withdrawn_keys() | &other.withdrawn_keys();
        let (own_linked, other_linked) = (self.linked_nodes(), other.linked_nodes());
        for (&node, theirs) in &other.members {
            let (own, earlier) = (self.members.get(&node).unwrap_or(theirs), base.members.get(&node));
            let is_clash = earlier.is_none() && node.is_relay() && own.key != theirs.key;
            ensure!(
                !is_clash || !own_linked.contains(&node),
                "the name {node} has been published for another relay: run `scree member remove {node}`, restate, \
                 and add that relay again with a new key"
            );
            let merged = match earlier {
                _ if is_clash => theirs.clone(),
                earlier => own
                    .merge(node, earlier.unwrap_or(theirs), theirs, &withdrawn, &self.rotated_keys)
                    .with_context(|| {
                        format!("each key of {node} has been withdrawn, here or in the mesh: give it a new one first")
                    })?,
            };
            self.retired_keys.extend(own.keys().chain(theirs.keys()));
            self.members.insert(node, merged);
            if is_clash || self.labels.0.get(&node) == base.labels.0.get(&node) {
                self.labels.0.remove(&node);
                self.labels.0.extend(other.labels.only([node]).0);
            }
        }
        let removed = &base.linked_nodes() - &(&own_linked & &other_linked);
        let is_removed = |node: NodeId| node.is_relay() && removed.contains(&node);
        let (own, earlier, theirs) = (self.links(), base.links(), other.links());
        let unlinked = &earlier - &(&own & &theirs);
        let links = &(&own | &theirs) - &unlinked;
        self.topology.links = links.into_iter().filter(|&(a, b)| !is_removed(a) && !is_removed(b)).collect();
        self.topology.relays = self.topology.relays.max(other.topology.relays);
        self.expires_unix_s = pick(self.expires_unix_s, base.expires_unix_s, other.expires_unix_s);
        self.serial = self.serial.max(other.serial);
        self.retired_keys.extend(other.retired_keys);
        self.lineage.extend(other.lineage);
        self.forget_retirement_of_keys_in_use();
        Ok(())
    }

    pub(super) fn links(&self) -> BTreeSet<(NodeId, NodeId)> {
        self.topology.links.iter().map(|&(a, b)| (a.min(b), a.max(b))).collect()
    }
}

impl Member {
    /// None if no key is left.
    fn merge(
        &self,
        node: NodeId,
        base: &Member,
        other: &Member,
        withdrawn: &BTreeSet<Fingerprint>,
        rotated: &BTreeSet<Fingerprint>,
    ) -> Option<Member> {
        let counts = |key: &NodeKey| !withdrawn.contains(&key.fingerprint());
        let sides = if self.key == base.key && other.key != base.key { [other, self] } else { [self, other] };
        let key = sides.iter().map(|side| side.key).find(counts)?;
        // A next key was made on the machine that holds the present one, and goes with it.
        let next_key = sides.iter().filter(|side| side.key == key).filter_map(|side| side.next_key).find(counts);
        // So do the addresses, where the other side has given an endpoint's seat to another machine. But a key
        // that this side has only rotated says nothing of where it is.
        let [holder, rest] = if self.key == key { [self, other] } else { [other, self] };
        let stays_in_place = node.is_relay() || self.key == key && rotated.contains(&key.fingerprint());
        let rest = if stays_in_place || [key, base.key].contains(&rest.key) { rest } else { holder };
        Some(Member {
            key,
            next_key,
            address: pick(holder.address, base.address, rest.address),
            peer_address: pick(holder.peer_address, base.peer_address, rest.peer_address),
        })
    }
}

fn pick<T: PartialEq>(own: T, base: T, other: T) -> T {
    if own == base { other } else { own }
}
