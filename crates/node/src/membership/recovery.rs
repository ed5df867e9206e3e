//! Setting a roster right: after a mistake, or after the offline CA has come back from a backup.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use itertools::Itertools;
use scree_base::{Change, Fingerprint, NodeId};

use super::{Member, Roster};
use crate::key_file::NodeKey;

impl Roster {
    /// Relays that were added since keep their names, and have no links.
    pub(super) fn revert(&mut self, earlier: Roster, restores_keys: bool) -> Result<()> {
        let seats = |roster: &Roster| roster.members.keys().filter(|node| !node.is_relay()).count();
        ensure!(seats(self) == seats(&earlier), "an end has grown since serial {}, which is final", earlier.serial);
        let in_use = self.keys_in_use();
        let revived = earlier
            .keys()
            .filter(|(_, key)| !in_use.contains(&key.fingerprint()))
            .map(|(node, _)| node)
            .dedup()
            .join(" ");
        ensure!(
            restores_keys || revived.is_empty(),
            "that would bring back the withdrawn keys of {revived}. If nobody else has them, add --restore-keys"
        );
        // No next key is among them: a fork may have known one, and yet have missed that it took over.
        self.undone_keys.extend(self.present_and_withdrawn_keys());
        self.members.extend(earlier.members);
        self.labels.0.extend(earlier.labels.0);
        (self.topology.links, self.expires_unix_s) = (earlier.topology.links, earlier.expires_unix_s);
        self.forget_retirement_of_keys_in_use();
        Ok(())
    }

    /// The keys that the change displaces are retired.
    pub(super) fn adopt(&mut self, change: &Change) {
        for (&node, enrolment) in &change.members {
            let successor = change.successors.iter().map(|it| it.unverified()).find(|it| it.node == node);
            let member = Member {
                next_key: successor.map(|it| NodeKey(it.keys)),
                peer_address: enrolment.peer_address,
                ..Member::new(enrolment.address, enrolment.certificate.unverified().keys)
            };
            self.retired_keys.extend(self.members.insert(node, member).iter().flat_map(Member::keys));
        }
        self.serial = self.serial.max(change.edition.serial);
        self.lineage.extend(change.lineage.clone().or_serial(change.edition.serial));
        self.forget_retirement_of_keys_in_use();
        self.labels.0.extend(change.labels.0.clone());
        (self.topology, self.expires_unix_s) = (change.redraw(&self.topology), change.edition.expires_unix_s);
    }

    pub(super) fn forget_retirement_of_keys_in_use(&mut self) {
        let in_use = self.keys_in_use();
        self.lineage.withdrawn.retain(|key| !in_use.contains(key));
        let mut seen = in_use;
        self.retired_keys.retain(|key| seen.insert(key.fingerprint()));
    }

    fn keys_in_use(&self) -> BTreeSet<Fingerprint> {
        self.keys().map(|(_, key)| key.fingerprint()).collect()
    }

    fn keys(&self) -> impl Iterator<Item = (NodeId, NodeKey)> {
        self.members.iter().flat_map(|(&node, member)| member.keys().map(move |key| (node, key)))
    }
}
