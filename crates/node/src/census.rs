//! What each node has last said of itself. The leading sender calls the roll now and then, and every endpoint listens.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;
use scree_base::{Charter, Label, Labels, NodeId};
use scree_mesh::fleet::tuning::ROLL_NAMES_MAX;
use scree_mesh::fleet::{Report, RollId};
use serde::{Deserialize, Serialize};

use crate::reload::Handle;
use crate::roll_call::{self, Name, ROLL_TIME, unix_ms};

/// Between routine roll calls. Every relay checks every reply, and calls every neighbour.
/// So the gap grows with both, and they take about 0.05% of its core.
const GAP: Duration = Duration::from_secs(30);
const GAP_PER_NAME: Duration = Duration::from_millis(500);
const GAP_PER_LINK: Duration = Duration::from_secs(1);
/// A larger mesh is called only when an operator asks. One round of it would take hours, and each call would cost every
/// relay the checking of a thousand replies at the same moment, which stalls machines that run hundreds of them.
const ROUTINE_NAMES_MAX: usize = 4 * ROLL_NAMES_MAX;

/// Its methods block.
pub struct Census {
    reloader: Handle,
    contacts: BTreeMap<NodeId, Contact>,
    uncalled: Vec<Name>,
    /// An operator waits for those.
    is_urgent: bool,
    /// When an operator last asked: by this process's clock, and in Unix milliseconds.
    asked: Option<(Instant, u64)>,
    /// The latest roll call of any endpoint, and when it came: by this process's clock, and in Unix milliseconds.
    latest: (RollId, Instant, u64),
}

/// Whoever has a node's key can say this in its name, so nothing but displays may depend on it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Contact {
    /// When the last roll call that it has answered was made, so holding back a reply cannot freshen it.
    pub last_contact_unix_ms: Option<u64>,
    /// It has missed a later one.
    pub silent: bool,
    /// When the last roll call that named it was made.
    #[serde(default)]
    pub last_call_unix_ms: Option<u64>,
    pub own_word: Option<Report>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Row {
    pub node: NodeId,
    pub label: Option<Label>,
    #[serde(flatten)]
    pub contact: Contact,
}

/// Of the nodes that have been called.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Turnout {
    pub answering: usize,
    pub silent: usize,
}

impl Census {
    pub fn new(reloader: Handle) -> Census {
        let latest = (RollId::default(), Instant::now(), 0);
        Census { reloader, contacts: BTreeMap::new(), uncalled: Vec::new(), is_urgent: false, asked: None, latest }
    }

    /// Call it about once a second.
    pub fn tick(&mut self, charter: &Charter, calls_by_routine: bool) -> Result<Turnout> {
        self.gather()?;
        let gap = GAP + GAP_PER_NAME * charter.certificates.len().min(ROLL_NAMES_MAX) as u32;
        let age = self.latest.1.elapsed();
        let is_due = || age > gap && age > gap + GAP_PER_LINK * most_links(charter);
        let is_routine = calls_by_routine && charter.certificates.len() <= ROUTINE_NAMES_MAX;
        if self.is_urgent && age > ROLL_TIME || is_routine && is_due() {
            self.call_next(charter)?;
        }
        let silent = self.contacts.values().filter(|contact| contact.silent).count();
        let answering = self.contacts.values().filter(|it| !it.silent && it.own_word.is_some()).count();
        Ok(Turnout { answering, silent })
    }

    /// Calls all nodes now. Returns the time, in Unix milliseconds.
    pub fn call_all(&mut self, charter: &Charter) -> Result<u64> {
        let now = unix_ms();
        self.gather()?;
        (self.uncalled, self.is_urgent) = (Vec::new(), true);
        self.call_next(charter)?;
        self.asked = Some((Instant::now(), now));
        Ok(now)
    }

    /// The same for a viewer, who must not be able to load the relays. It shares a round that is under way or recent.
    pub fn call_all_unless_recent(&mut self, charter: &Charter) -> Result<u64> {
        let recent = self.asked.filter(|(at, _)| self.is_urgent || at.elapsed() < GAP);
        recent.map_or_else(|| self.call_all(charter), |(_, unix_ms)| Ok(unix_ms))
    }

    pub fn contact(&self, node: NodeId) -> Contact {
        self.contacts.get(&node).copied().unwrap_or_default()
    }

    pub fn rows(&self, charter: &Charter, labels: &Labels) -> Vec<Row> {
        let nodes = roll_call::names(charter).into_iter().map(|(node, _)| node).dedup();
        nodes.map(|node| Row { node, label: labels.0.get(&node).cloned(), contact: self.contact(node) }).collect()
    }

    fn call_next(&mut self, charter: &Charter) -> Result<()> {
        if self.uncalled.is_empty() {
            self.uncalled = roll_call::names(charter);
            let kept = self.uncalled.iter().filter_map(|&(node, _)| Some((node, *self.contacts.get(&node)?)));
            self.contacts = kept.collect();
        }
        let ends = roll_call::end_members(charter).flat_map(|member| roll_call::names_of(charter, member));
        let names = take_batch(&mut self.uncalled, ends.collect());
        self.is_urgent &= !self.uncalled.is_empty();
        self.latest.1 = Instant::now();
        roll_call::make(&self.reloader, names, true)
    }

    fn gather(&mut self) -> Result<()> {
        let roll = self.reloader.call(|node| {
            node.gossip.roll().map(|roll| (roll.id(), roll.call.round, roll.reports().into_group_map()))
        })?;
        let Some((id, round, reports)) = roll else { return Ok(()) };
        if id != self.latest.0 {
            self.latest = (id, Instant::now(), round.min(unix_ms()));
        }
        let last_contact_unix_ms = Some(self.latest.2);
        for (node, reports) in BTreeMap::from_iter(reports) {
            let contact = self.contacts.entry(node).or_default();
            contact.last_call_unix_ms = last_contact_unix_ms;
            match reports.into_iter().flatten().next() {
                None => contact.silent |= self.latest.1.elapsed() >= ROLL_TIME,
                own_word => *contact = Contact { last_contact_unix_ms, silent: false, own_word, ..*contact },
            }
        }
        Ok(())
    }
}

/// Each has the `ends`, since it may take the place of a roll call by which `scree publish` asks them for objections.
fn take_batch(uncalled: &mut Vec<Name>, mut ends: Vec<Name>) -> Vec<Name> {
    uncalled.retain(|name| !ends.contains(name));
    ends.extend(uncalled.drain(..uncalled.len().min(ROLL_NAMES_MAX - ends.len())));
    ends
}

/// Of any relay.
fn most_links(charter: &Charter) -> u32 {
    let Some(topology) = &charter.topology else { return 0 };
    let mut counts = vec![0; topology.node_count()];
    topology.links.iter().flat_map(|&(a, b)| [a, b]).filter(|it| it.is_relay()).for_each(|it| counts[it.index()] += 1);
    counts.into_iter().max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_roll_call_of_a_large_mesh_names_the_ends() {
        let ends = Vec::from([NodeId::SENDER, NodeId::RECEIVER].map(|end| (end, [0; 32])));
        let relays = Vec::from_iter((0..3000).map(|number| (NodeId::relay(number), [0; 32])));
        let (mut uncalled, mut called) = ([&ends[..], &relays].concat(), Vec::<Name>::new());
        while !uncalled.is_empty() {
            let batch = take_batch(&mut uncalled, ends.clone());
            assert!(batch.len() <= ROLL_NAMES_MAX);
            called.extend(batch.strip_prefix(&ends[..]).unwrap());
        }
        assert_eq!(called, relays);
    }
}
