//! Turns the inventory and the operator's choices into workloads.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use itertools::Itertools;
use scree_base::{Label, NodeId, Topology};
use scree_faults::{Attack, Fault, Links, Load, Shape, Workload};
use scree_node::membership::Paths;
use scree_node::membership::topology_file::TopologyFile;
use scree_sim::{Figures, MeshEndpoints, Simulation};

use crate::options::{Distance, Options};

/// The router settles on its paths first, so that the faults hit those in use and their first moment counts.
const CALM_S: f64 = 3.0;
/// After the load, for the last messages.
const DRAIN_S: f64 = 5.0;
const REGION_DELAY_MS: f64 = 1.0;
/// The simulator holds what is unsaved in memory.
const LOAD_MBIT_S_MAX: f64 = 5000.0;
/// Of the names that an error offers.
const NAMES_MAX: usize = 20;
/// The corrupt relays share each one's attacks out.
const ATTACKS: [(&str, &[Attack]); 5] = [
    ("swallow everything", &[Attack::Sinkhole]),
    ("drop, delay, forge and flood", &Attack::catalogue(20)),
    ("pass tests, and fail the load", &[Attack::Ambush { packets: 10 }]),
    ("serve and fail in turns", &[Attack::Tenure { packets: 20 }]),
    ("all fail at once, every 3 s", &[Attack::Mutiny { ms: 500 }]),
];

pub struct Stage {
    calm: Workload,
    dark: BTreeSet<NodeId>,
    /// None of them is dark.
    corrupt: BTreeSet<NodeId>,
    seed: u64,
}

pub struct Scene {
    pub name: String,
    faults: Vec<Fault>,
}

impl Stage {
    pub fn new(options: &Options) -> Result<Stage> {
        let (file, seconds) = (options.proposal.topology_file()?, CALM_S + f64::from(options.seconds));
        let (dark, corrupt) = (chosen(&file, &options.dark)?, chosen(&file, &options.corrupt)?);
        let load =
            Load { warmup_s: CALM_S, sizes: vec![(options.bytes, 1.0)], ..Load::steady(seconds, options.rate.into()) };
        let mbit_s = load.peak_mbit_s();
        ensure!(
            mbit_s <= LOAD_MBIT_S_MAX,
            "--rate and --bytes make {mbit_s:.0} Mbit/s, and it plays up to {LOAD_MBIT_S_MAX}"
        );
        // Whether a path is left is the very question.
        let mut calm = Workload::new(file.topology(), Load { connected: Vec::new(), ..load });
        shapes(&file, options)?.into_iter().for_each(|shape| calm.add(0.0, shape));
        if let Some(mbit_s) = options.line_mbit_s {
            let nodes = (0..file.relays).map(NodeId::relay).collect();
            calm.add(0.0, Fault::Line { nodes, mbit_s: Some(mbit_s.into()) });
        }
        Ok(Stage { calm, corrupt: &corrupt - &dark, dark, seed: options.seed })
    }

    pub fn describe(&self) -> String {
        let Topology { relays, links } = &self.calm.topology;
        let is_sound = |node| !self.dark.contains(node) && !self.corrupt.contains(node);
        let sound = links.iter().filter(|(a, b)| is_sound(a) && is_sound(b)).copied().collect();
        let paths = Paths::find(&Topology { relays: *relays, links: sound }).disjoint.len();
        let (dark, corrupt) = (self.dark.len(), self.corrupt.len());
        format!(
            "relays: {relays}, of which {dark} dark and {corrupt} corrupt\nhonest paths with no relay in common: {paths}"
        )
    }

    /// The dark relays stay so in the scenes of the corrupt ones.
    pub fn scenes(&self) -> Vec<Scene> {
        let is_cut = |(a, b): &&(NodeId, NodeId)| self.dark.contains(a) || self.dark.contains(b);
        let cut =
            Fault::LinkDown { links: Links::Pairs(self.calm.topology.links.iter().filter(is_cut).copied().collect()) };
        let hostile = |(what, attacks): (&str, &[Attack])| {
            let corruptions = self.corrupt.iter().zip(attacks.iter().cycle());
            let faults = corruptions.map(|(&relay, &it)| Fault::Corrupt { relays: vec![relay], corruption: it.into() });
            Scene { name: format!("corrupt: {what}"), faults: faults.chain([cut.clone()]).collect() }
        };
        let mut scenes = vec![Scene { name: "calm".to_owned(), faults: Vec::new() }];
        scenes.extend((!self.dark.is_empty()).then(|| Scene { name: "dark".to_owned(), faults: vec![cut.clone()] }));
        scenes.extend(ATTACKS.into_iter().filter(|_| !self.corrupt.is_empty()).map(hostile));
        scenes
    }

    pub fn play(&self, scene: &Scene) -> Figures {
        let mut workload = self.calm.clone();
        scene.faults.iter().for_each(|fault| workload.add(CALM_S, fault.clone()));
        Simulation::<MeshEndpoints>::new(workload, scree_sim::Options::new(self.seed)).run(DRAIN_S)
    }
}

/// The relays whose provider, region or own name is one of `names`.
fn chosen(file: &TopologyFile, names: &[String]) -> Result<BTreeSet<NodeId>> {
    let (labels, mut all) = (|| file.labels.0.iter().filter(|(node, _)| node.is_relay()), BTreeSet::new());
    for name in names {
        let is_named = |text: &&String| !text.is_empty() && Label::fold(text) == Label::fold(name);
        let relays = labels().filter(|(_, it)| [&it.provider, &it.region, &it.name].iter().any(is_named)).collect_vec();
        if relays.is_empty() {
            let (providers, regions) = (list(labels().map(|it| &it.1.provider)), list(labels().map(|it| &it.1.region)));
            bail!(
                "the inventory has no provider, region or relay {name:?}\nproviders: {providers}\nregions: {regions}"
            );
        }
        all.extend(relays.into_iter().map(|(&relay, _)| relay));
    }
    Ok(all)
}

fn shapes(file: &TopologyFile, options: &Options) -> Result<Vec<Fault>> {
    let region = |node| file.labels.0.get(node).map_or(String::new(), |label| Label::fold(&label.region));
    let (known, mut delays) = (BTreeSet::from_iter(file.labels.0.keys().map(region)), BTreeMap::new());
    for Distance { regions, delay_ms } in &options.between {
        if let Some(name) = regions.iter().find(|name| !known.contains(&Label::fold(name))) {
            let regions = list(file.labels.0.values().map(|label| &label.region));
            bail!("the inventory has no region {name:?}\nregions: {regions}");
        }
        delays.insert(BTreeSet::from(regions.each_ref().map(|name| Label::fold(name))), *delay_ms);
    }
    let by_regions = file.links.iter().map(|link| (BTreeSet::from([region(&link.0), region(&link.1)]), *link));
    let shape = |(regions, links): (BTreeSet<String>, _)| {
        let usual = if regions.len() == 1 && !regions.contains("") { REGION_DELAY_MS } else { options.delay_ms };
        let shape = Shape { delay_ms: delays.get(&regions).copied().unwrap_or(usual), ..Shape::default() };
        Fault::Shape { links: Links::Pairs(links), shape }
    };
    Ok(BTreeMap::from_iter(by_regions.into_group_map()).into_iter().map(shape).collect())
}

fn list<'a>(names: impl Iterator<Item = &'a String>) -> String {
    let names = names.filter(|name| !name.is_empty()).sorted().dedup().collect_vec();
    let more = if names.len() > NAMES_MAX { ", and more" } else { "" };
    format!("{}{more}", names.iter().take(NAMES_MAX).map(|name| format!("{name:?}")).join(", "))
}
