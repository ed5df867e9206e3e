//! The rosters that the root key signs for the ends that are groups.

use std::collections::BTreeMap;
use std::path::Path;

use itertools::Itertools;
use scree_base::{Authority, Charter, Lineage, NodeId, SecretKey, Signed};
use scree_group::Roster;

use crate::charter_file::{Parts, seats};
use crate::layout::charter_path;

/// Makes the charter files of one issue.
pub struct CharterFiles {
    /// By end.
    rosters: BTreeMap<NodeId, Signed<Roster>>,
    root: SecretKey,
    lineage: Lineage,
}

impl CharterFiles {
    /// For those of `nodes`. A group whose members are as on file in `dir` keeps its roster, since members that are
    /// given a new one stop working together until all have it.
    pub fn new(
        dir: Option<&Path>,
        root: &SecretKey,
        authority: &Authority,
        nodes: impl Iterator<Item = NodeId>,
    ) -> Self {
        let roster = |end: NodeId| {
            let charter = Some(authority.charter(end)).filter(|charter| charter.unverified().is_group(end))?;
            let (serial, seats) = (charter.unverified().edition.serial, seats(charter.unverified()));
            let on_file = end.seats().filter_map(|member| Parts::read(&charter_path(dir?, member)).ok()?.group);
            let newest = on_file.filter_map(|it| it.verify(&root.public().signing).ok()).max_by_key(|it| it.serial);
            let serial = newest.filter(|roster| roster.seats == seats).map_or(serial, |roster| roster.serial);
            Some((end, root.sign(Roster { end, serial, seats })))
        };
        let ends = nodes.filter(|node| !node.is_relay()).map(NodeId::end).unique();
        CharterFiles { rosters: ends.filter_map(roster).collect(), root: root.clone(), lineage: Lineage::default() }
    }

    /// For any issue but the founding one.
    pub(super) fn with_lineage(self, lineage: Lineage) -> CharterFiles {
        CharterFiles { lineage, ..self }
    }

    /// By end, for the membership log.
    pub(super) fn encoded_rosters(&self) -> BTreeMap<NodeId, Vec<u8>> {
        self.rosters.iter().map(|(&end, roster)| (end, scree_base::encode(roster))).collect()
    }

    pub fn bytes(&self, charter: &Signed<Charter>) -> Vec<u8> {
        let group = self.rosters.get(&charter.unverified().node.end()).cloned();
        Parts::new(charter.clone(), group, &self.lineage, &self.root).to_bytes()
    }
}
