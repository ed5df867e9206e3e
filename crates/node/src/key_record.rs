//! Issues of format 4 have no digest, so their lineage cannot tell a fork. Their keys often can.

use std::collections::{BTreeMap, BTreeSet};

use scree_base::{Certificate, ChangeLog, Charter, Fingerprint, Lineage, NodeId, Signed, encode};

/// What an endpoint's charter and log have said of keys.
#[derive(Default)]
pub(crate) struct KeyRecord {
    /// With the last serial that has stated it.
    present: BTreeMap<NodeId, (Fingerprint, u64)>,
    next: BTreeSet<Fingerprint>,
    seen: BTreeSet<Fingerprint>,
}

impl KeyRecord {
    pub fn new(installed: Option<&Charter>, log: &ChangeLog) -> KeyRecord {
        let (mut record, mut installed) = (KeyRecord::default(), installed);
        for change in log.changes() {
            if let Some(charter) = installed.take_if(|it| it.edition.serial <= change.edition.serial) {
                record.note(charter.edition.serial, &charter.certificates, &charter.successors);
            }
            record.note(change.edition.serial, change.members.values().map(|it| &it.certificate), &change.successors);
        }
        installed.inspect(|charter| record.note(charter.edition.serial, &charter.certificates, &charter.successors));
        record
    }

    /// A node whose keys in `later` show that its signer has missed some of this record.
    pub fn missed_by(&self, later: &Charter, lineage: &Lineage) -> Option<NodeId> {
        let lists_withdrawals = lineage.head().is_some_and(|head| head.digest.is_some());
        let is_missed = |&(&node, (present, serial)): &(&NodeId, &(Fingerprint, u64))| {
            let keys = Vec::from_iter(later.accepted(node).map(fingerprint));
            let is_revived = |key| key != present && self.seen.contains(key) && !self.next.contains(key);
            let is_displaced = lists_withdrawals && keys.first() != Some(present);
            let is_known = [*present, enrolment(*present, *serial)].iter().any(|it| lineage.withdrawn.contains(it));
            (is_displaced || keys.iter().any(is_revived)) && !is_known
        };
        self.present.iter().find(is_missed).map(|(&node, _)| node)
    }

    fn note<'a>(
        &mut self,
        serial: u64,
        present: impl IntoIterator<Item = &'a Signed<Certificate>>,
        next: &[Signed<Certificate>],
    ) {
        for certificate in present {
            self.present.insert(certificate.unverified().node, (fingerprint(certificate), serial));
            self.seen.insert(fingerprint(certificate));
        }
        self.next = next.iter().map(fingerprint).collect();
        self.seen.extend(&self.next);
    }
}

/// Those that changes of format 4 have made and taken back again, but for the keys that are `withdrawn` for good. It
/// would not do to list their keys, since another copy of the offline CA may have enrolled one of them again.
pub(crate) fn undone_enrolments(log: &ChangeLog, withdrawn: &BTreeSet<Fingerprint>) -> Vec<Fingerprint> {
    let (mut all, mut last) = (Vec::new(), BTreeMap::new());
    for change in log.changes().filter(|change| change.lineage.is_empty()) {
        for (node, key) in change.members.iter().map(|(&node, it)| (node, fingerprint(&it.certificate))) {
            all.push((node, key, change.edition.serial));
            last.insert(node, key);
        }
    }
    let undone = all.into_iter().filter(|(node, key, _)| last[node] != *key && !withdrawn.contains(key));
    undone.map(|(_, key, serial)| enrolment(key, serial)).collect()
}

/// Stands for a key as that serial has stated it.
fn enrolment(key: Fingerprint, serial: u64) -> Fingerprint {
    Fingerprint::of_bytes(&encode(&(key, serial)))
}

fn fingerprint(certificate: &Signed<Certificate>) -> Fingerprint {
    Fingerprint::of_key(&certificate.unverified().keys.signing)
}
