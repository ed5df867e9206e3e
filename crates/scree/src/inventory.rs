//! The operator's list of machines, and the links that are proposed for it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use scree_base::{Label, Labels, NodeId};
use scree_mesh::limits::END_LINKS_MAX;
use scree_node::input;
use scree_node::membership::topology_file::TopologyFile;
use serde::Deserialize;

const COLUMNS: [&str; 5] = ["name", "role", "address", "region", "provider"];
/// What spreadsheets save with, by their language.
const DELIMITERS: [u8; 3] = *b"\t;,";

#[derive(Default)]
pub struct Inventory {
    labels: Labels,
    hosts: BTreeMap<NodeId, String>,
    relays: u32,
    /// Of the sender and of the receiver.
    members: [u8; 2],
}

#[derive(Deserialize)]
struct Row {
    name: String,
    role: String,
    address: String,
    region: String,
    provider: String,
}

impl Inventory {
    /// Relays and members are numbered in the order of their rows. Other columns are the operator's own business.
    pub fn read(path: &Path) -> Result<Inventory> {
        let text = input::INVENTORY.read_text(path)?;
        Inventory::parse(&text).with_context(|| format!("the inventory {} is broken", path.display()))
    }

    fn parse(text: &str) -> Result<Inventory> {
        let text = text.lines().map(|line| if line.trim().is_empty() { "" } else { line }).join("\n");
        let open = |delimiter| {
            csv::ReaderBuilder::new().delimiter(delimiter).trim(csv::Trim::All).from_reader(text.as_bytes())
        };
        let is_known = |column: &&str| COLUMNS.contains(&column.to_lowercase().as_str());
        let known = |delimiter: &u8| open(*delimiter).headers().map_or(0, |all| all.iter().filter(is_known).count());
        let mut reader = open(DELIMITERS.into_iter().max_by_key(known).expect("there are some"));
        let columns: csv::StringRecord = reader.headers()?.iter().map(str::to_lowercase).collect();
        if let Some(column) = COLUMNS.iter().find(|&column| !columns.iter().contains(column)) {
            bail!("it has no column `{column}`. Its first line must name {}, with commas between", COLUMNS.join(", "));
        }
        let mut inventory = Inventory::default();
        for record in reader.records().filter_ok(|record| !record.as_slice().is_empty()) {
            let row: Row = record?.deserialize(Some(&columns))?;
            let name = row.name.clone();
            inventory.add(row).with_context(|| format!("the row of {name:?}"))?;
        }
        let [senders, receivers] = inventory.members;
        ensure!(
            senders == receivers && matches!(senders, 1 | 3 | 5),
            "it has {senders} senders and {receivers} receivers, and needs 1, 3 or 5 of each, as many at both ends"
        );
        inventory.labels.check()?;
        Ok(inventory)
    }

    fn add(&mut self, Row { name, role, address, region, provider }: Row) -> Result<()> {
        let node = match role.to_lowercase().as_str() {
            "relay" => {
                self.relays += 1;
                NodeId::relay(self.relays - 1)
            }
            end @ ("sender" | "receiver") => {
                let end: NodeId = end.parse()?;
                self.members[end.index()] += 1;
                end.member(self.members[end.index()] - 1).context("an end has at most 5 members")?
            }
            _ => bail!("the role {role:?} is none of sender, receiver and relay"),
        };
        self.labels.0.insert(node, Label { name, region, provider });
        self.hosts.insert(node, address);
        Ok(())
    }

    /// Paths cross the stages of `route` in order, each a list of regions. Without any, all relays are one stage.
    ///
    /// Neighbouring stages are joined by `links` random matchings, so there are as many disjoint paths as the smallest
    /// has relays. A further one for each provider gives it a path of its own, if it is in every stage.
    pub fn propose(mut self, route: &[Vec<String>], links: usize) -> Result<TopologyFile> {
        let (mut stages, mut rng, mut all) = (self.stages(route)?, ChaCha8Rng::seed_from_u64(0), Vec::new());
        self.labels = self.labels.with_one_spelling();
        stages.iter_mut().for_each(|stage| *stage = self.mix(stage));
        for (end, stage) in [(NodeId::SENDER, &stages[0]), (NodeId::RECEIVER, &stages[stages.len() - 1])] {
            all.extend(stage.iter().take(END_LINKS_MAX).map(|&relay| (end, relay)));
        }
        for (near, far) in stages.iter().tuple_windows() {
            let far_by_provider = self.by_provider(far);
            for (provider, own) in self.by_provider(near) {
                all.extend(far_by_provider.get(provider).into_iter().flat_map(|others| pair(&own, others)));
            }
            // The first is in order, which carries the ends' neighbours straight through.
            let (mut near, mut far) = (near.clone(), far.clone());
            for _ in 0..links {
                all.extend(pair(&near, &far));
                near.shuffle(&mut rng);
                far.shuffle(&mut rng);
            }
        }
        // A ring in each stage, for detours.
        all.extend(stages.iter().flat_map(|stage| stage.iter().copied().circular_tuple_windows::<(_, _)>()));
        let links = BTreeSet::from_iter(all.into_iter().filter(|(a, b)| a != b).map(|(a, b)| (a.min(b), a.max(b))));
        let Inventory { labels, hosts, relays, members: [members, _] } = self;
        Ok(TopologyFile { relays, members, hosts, labels, streams: Default::default(), links: Vec::from_iter(links) })
    }

    fn stages(&self, route: &[Vec<String>]) -> Result<Vec<Vec<NodeId>>> {
        let relays = || (0..self.relays).map(NodeId::relay);
        let region = |relay| &self.labels.0[&relay].region;
        ensure!(self.relays > 0, "the inventory has no relay");
        if route.is_empty() {
            return Ok(vec![relays().collect()]);
        }
        let (named, known) = (route.concat(), BTreeSet::from_iter(relays().map(region)));
        ensure!(
            named.iter().sorted().eq(known.iter().copied()),
            "--route must name each region that has relays once, and no other: {}",
            known.iter().map(|region| format!("{region:?}")).join(", ")
        );
        Ok(route.iter().map(|regions| relays().filter(|&relay| regions.contains(region(relay))).collect()).collect())
    }

    /// One relay of each provider in each region, then a second of each, and so on. Each provider's machines take turns
    /// likewise.
    fn mix(&self, relays: &[NodeId]) -> Vec<NodeId> {
        let group = |relay| (&self.labels.0[&relay].region, &self.labels.0[&relay].provider);
        in_turns(&in_turns(relays, |relay| (group(relay), &self.hosts[&relay])), group)
    }

    fn by_provider(&self, relays: &[NodeId]) -> BTreeMap<&str, Vec<NodeId>> {
        BTreeMap::from_iter(relays.iter().copied().into_group_map_by(|relay| self.labels.0[relay].provider.as_str()))
    }
}

/// The first of each group, then the second of each, and so on.
fn in_turns<G: Ord>(relays: &[NodeId], group: impl Fn(NodeId) -> G) -> Vec<NodeId> {
    let mut counts = BTreeMap::new();
    let rank = |&relay: &NodeId| (*counts.entry(group(relay)).and_modify(|count| *count += 1).or_insert(0), relay);
    relays.iter().map(rank).sorted().map(|(_, relay)| relay).collect()
}

/// Each relay of the longer list with one of the shorter, in turn.
fn pair(near: &[NodeId], far: &[NodeId]) -> Vec<(NodeId, NodeId)> {
    near.iter().copied().cycle().zip(far.iter().copied().cycle()).take(near.len().max(far.len())).collect()
}
