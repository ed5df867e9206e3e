//! How an offline CA takes over what the mesh has and it lacks.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use scree_base::{Change, Charter, Enrolment, Lineage, NodeId};

use super::history::History;
use super::{Member, Roster};
use crate::dossier::Paper;
use crate::key_file::NodeKey;

/// Gives the rosters that the papers have come to. Adds to `forked` the serials without a digest that one of them lacks.
pub(super) fn take_over(
    own: &mut Roster,
    history: &History,
    papers: &[Paper],
    forked: &mut Vec<u64>,
) -> Result<Vec<Roster>> {
    // Each paper's own roster may be the base of a later one.
    let (mut learned, mut missed, mut highest) = (Vec::new(), Vec::new(), 0);
    for paper in papers {
        match paper {
            Paper::Log(log) => missed.push((log.lineage()?, paper)),
            Paper::Charter(file) if file.charter.node.is_relay() => highest = highest.max(file.charter.edition.serial),
            Paper::Charter(file) => missed.push((file.lineage(), paper)),
        }
    }
    missed.sort_by_key(|(lineage, paper)| (lineage.head(), matches!(paper, Paper::Charter(_))));
    for (lineage, paper) in missed {
        let Some(head) = lineage.head() else { continue };
        if head.digest.is_some() && own.lineage.builds_on(&lineage) {
            continue;
        }
        // A backup that is copied over the folder leaves rosters that the offline CA knows nothing of.
        let is_own = |roster: &Roster| own.lineage.builds_on(&roster.lineage);
        let is_base = |it: &Roster| is_own(it) && lineage.builds_on(&it.lineage) && agrees(it, paper);
        let is_behind = is_base(own);
        let kept = if is_behind { Some(own.clone()) } else { history.newest_roster(is_base)? };
        let merged = history.merged_rosters()?.into_iter().chain(learned.iter().cloned()).filter(is_base);
        let base = merged.chain(kept).max_by_key(|it| (it.serial, it.lineage.issues.len()));
        // Without a digest, an issue that is older than all kept rosters cannot be merged, so it must have nothing to add.
        if base.is_none() && own.lineage.builds_on(&lineage) && head.serial < own.serial {
            check_has_withdrawals(own, paper)?;
            continue;
        }
        let base = base.context(
            "the offline CA has kept no roster from before it parted from the mesh: restore its backup again, and \
             restate before you sign anything",
        )?;
        let mut theirs = base.clone();
        match paper {
            Paper::Log(log) => log.changes().for_each(|change| theirs.adopt(&change)),
            Paper::Charter(file) => theirs.adopt(&statement(&file.charter, lineage.clone(), &base, papers)?),
        }
        if is_behind {
            *own = theirs.clone();
        } else {
            // An `undo` retires no key, so that a change can be signed again. Only the kept rosters tell of those.
            let since = history.serials()?.into_iter().filter(|&serial| serial >= base.serial);
            let since: Vec<_> = since.filter_map(|serial| history.roster(serial).transpose()).try_collect()?;
            let is_undigested = |it: &&Roster| it.lineage.issues.iter().all(|issue| issue.digest.is_none());
            let undigested = since.iter().filter(is_undigested).map(|it| it.serial);
            forked.extend(undigested.filter(|&serial| serial.min(theirs.serial) > base.serial));
            let had = since.into_iter().filter(is_own).flat_map(|it| it.members.into_values()).collect_vec();
            own.retired_keys.extend(had.iter().flat_map(Member::keys));
            own.forget_retirement_of_keys_in_use();
            own.merge(&base, theirs.clone())?;
        }
        learned.push(theirs);
    }
    // A relay heeds no log below the serial of its charter.
    own.serial = own.serial.max(highest);
    Ok(learned)
}

/// Fails if the paper shows that a key, a relay or a link has been withdrawn which `own` may still trust.
fn check_has_withdrawals(own: &Roster, paper: &Paper) -> Result<()> {
    let changes = match paper {
        Paper::Log(log) => log.changes().collect(),
        Paper::Charter(file) => vec![statement(&file.charter, Lineage::default(), own, &[])?],
    };
    let (known, linked) = (&own.present_and_withdrawn_keys() | &own.undone_keys, own.linked_nodes());
    let words = "a file is older than all kept rosters, so it cannot be merged, and it";
    for (node, enrolment) in BTreeMap::from_iter(changes.iter().flat_map(|change| &change.members)) {
        let key = NodeKey(enrolment.certificate.unverified().keys);
        ensure!(
            known.contains(&key.fingerprint()),
            "{words} gives {node} a key that this offline CA does not know: replace that node's key, list {} under \
             `retired_keys` in the roster, and restate again",
            String::from(key)
        );
    }
    let links = BTreeMap::from_iter(changes.iter().flat_map(|change| &change.links));
    for (&node, neighbours) in &links {
        let is_back = neighbours.is_empty() && linked.contains(node);
        ensure!(!is_back, "{words} has {node} without links: remove that relay, and restate again");
    }
    // Nothing shows whether the paper has removed it, or is from before it was added.
    let lacks = |node, peer| links.get(node).is_some_and(|neighbours| !neighbours.contains(peer));
    for (node, peer) in &own.topology.links {
        ensure!(
            !(lacks(node, peer) && lacks(peer, node)),
            "{words} lacks the link between {node} and {peer}: remove that, restate again, and add it only if it is wanted"
        );
    }
    Ok(())
}

/// Whether a roster says all that the paper had said by its serial. Only an issue without a digest can fail in that.
fn agrees(roster: &Roster, paper: &Paper) -> bool {
    let mut amended = roster.clone();
    match paper {
        _ if roster.lineage.head().is_some_and(|head| head.digest.is_some()) => {}
        Paper::Log(log) if log.changes().any(|change| change.edition.serial == roster.serial) => {
            log.changes().filter(|it| it.edition.serial <= roster.serial).for_each(|change| amended.adopt(&change))
        }
        Paper::Charter(file) if file.charter.edition.serial == roster.serial => {
            let Ok(change) = statement(&file.charter, Lineage::default(), roster, &[]) else { return false };
            amended.adopt(&change);
        }
        _ => {}
    }
    amended.members == roster.members && amended.links() == roster.links()
}

/// An endpoint's charter states the whole mesh, but for the addresses of nodes that are not its neighbours. Those come
/// from the latest of the other charters, or else from `base`.
fn statement(charter: &Charter, lineage: Lineage, base: &Roster, papers: &[Paper]) -> Result<Change> {
    let mut charters: Vec<&Charter> = vec![charter];
    for paper in papers {
        if let Paper::Charter(file) = paper
            && (base.serial + 1..=charter.edition.serial).contains(&file.charter.edition.serial)
        {
            charters.push(&file.charter);
        }
    }
    charters.sort_by_key(|charter| std::cmp::Reverse(charter.edition.serial));
    let enrol = |node: NodeId, certificate| {
        let earlier = base.members.get(&node);
        let address = charters.iter().find_map(|it| it.addresses.get(it.neighbours.binary_search(&node).ok()?));
        let address = *address.or(earlier.map(|member| &member.address)).with_context(|| {
            format!("{node} was added by hand: give the charter of one of its neighbours as a further --published")
        })?;
        let peer_address = charters.iter().flat_map(|it| it.peer_addresses()).find(|&(member, _)| member == node);
        let peer_address = peer_address.map(|(_, address)| address).or(earlier.and_then(|it| it.peer_address));
        anyhow::ensure!(
            peer_address.is_some() || !charter.is_group(node),
            "the {} was made a group by hand: give what one of its members has as a further --published",
            node.end()
        );
        Ok((node, Enrolment { certificate, address, peer_address }))
    };
    let topology = charter.topology.as_ref().context("an endpoint's charter lacks the topology")?;
    Ok(Change {
        edition: charter.edition,
        relays: topology.relays,
        members: charter
            .certificates
            .iter()
            .map(|it| enrol(it.unverified().node, it.clone()))
            .collect::<Result<_>>()?,
        links: topology.nodes().zip(topology.neighbours()).collect(),
        successors: charter.successors.clone(),
        groups: Default::default(),
        labels: Default::default(),
        lineage,
    })
}
