//! Issues of format 4 have no digest, so their lineage cannot tell a fork. Their keys often can.

use std::collections::{BTreeMap, BTreeSet};

use scree_base::{Certificate, ChangeLog, Charter, Fingerprint, Lineage, NodeId, Signed};

/// What an endpoint's charter and log have said of keys.
#[derive(Default)]
pub(crate) struct KeyRecord {
    present: BTreeMap<NodeId, Fingerprint>,
    next: BTreeSet<Fingerprint>,
    seen: BTreeSet<Fingerprint>,
}

impl KeyRecord {
    pub fn new(installed: Option<&Charter>, log: &ChangeLog) -> KeyRecord {
        let (mut record, mut installed) = (KeyRecord::default(), installed);
        for change in log.changes() {
            if let Some(charter) = installed.take_if(|it| it.edition.serial <= change.edition.serial) {
                record.note(&charter.certificates, &charter.successors);
            }
            record.note(change.members.values().map(|it| &it.certificate), &change.successors);
        }
        installed.inspect(|charter| record.note(&charter.certificates, &charter.successors));
        record
    }

    /// A node whose keys in `later` show that its signer has missed some of this record.
    pub fn missed_by(&self, later: &Charter, lineage: &Lineage) -> Option<NodeId> {
        let lists_withdrawals = lineage.head().is_some_and(|head| head.digest.is_some());
        let is_missed = |&(&node, present): &(&NodeId, &Fingerprint)| {
            let keys = Vec::from_iter(later.accepted(node).map(fingerprint));
            let is_revived = |key| key != present && self.seen.contains(key) && !self.next.contains(key);
            let is_displaced = lists_withdrawals && keys.first() != Some(present);
            (is_displaced || keys.iter().any(is_revived)) && !lineage.withdrawn.contains(present)
        };
        self.present.iter().find(is_missed).map(|(&node, _)| node)
    }

    fn note<'a>(&mut self, present: impl IntoIterator<Item = &'a Signed<Certificate>>, next: &[Signed<Certificate>]) {
        for certificate in present {
            self.present.insert(certificate.unverified().node, fingerprint(certificate));
            self.seen.insert(fingerprint(certificate));
        }
        self.next = next.iter().map(fingerprint).collect();
        self.seen.extend(&self.next);
    }
}

fn fingerprint(certificate: &Signed<Certificate>) -> Fingerprint {
    Fingerprint::of_key(&certificate.unverified().keys.signing)
}
