//! A workload folder: a mesh, a timeline of faults and a load.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use scree_base::{BadName, NodeId, Topology};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Corruption, Fault, Load, Members, Role};

pub const TOPOLOGY_FILE: &str = "topology.json";
const FAULTS_FILE: &str = "faults.jsonl";
const LOAD_FILE: &str = "load.json";

#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    pub topology: Topology,
    pub members: Members,
    /// In order of time.
    pub faults: Vec<Timed>,
    pub load: Load,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "TimedLine", into = "TimedLine")]
pub struct Timed {
    /// Seconds from the start of the load. Zero or less comes before it.
    pub at: f64,
    pub fault: Fault,
    /// It also befalls the members that have these roles by then. See [`crate::Roles`].
    pub roles: Vec<Role>,
}

/// In a file, the roles stand among the nodes.
#[derive(Serialize, Deserialize)]
struct TimedLine {
    at: f64,
    #[serde(flatten)]
    fault: Fault<String>,
}

#[derive(Serialize, Deserialize)]
struct TopologyFile<'a> {
    relays: u32,
    #[serde(default, skip_serializing_if = "Members::is_lone")]
    members: Members,
    links: Cow<'a, [(NodeId, NodeId)]>,
}

#[derive(Debug, thiserror::Error)]
#[error("{}: {reason}", path.display())]
pub struct BadWorkload {
    path: PathBuf,
    reason: String,
}

impl Workload {
    /// With lone ends and no faults.
    pub fn new(topology: Topology, load: Load) -> Workload {
        Workload { topology, members: Members::LONE, faults: Vec::new(), load }
    }

    /// What an operator would state as the narrowest shared line. The protocol learns nothing else from a workload.
    pub fn line_kbit_s(&self) -> Option<NonZeroU32> {
        let rate = |timed: &Timed| if let Fault::Line { mbit_s, .. } = timed.fault { mbit_s } else { None };
        self.faults.iter().filter_map(rate).filter_map(|mbit_s| NonZeroU32::new((mbit_s * 1e3) as u32)).min()
    }

    /// Reads the folder, and checks that its parts fit each other.
    pub fn read(dir: &Path) -> Result<Workload, BadWorkload> {
        let (topology, members) = read_topology(&dir.join(TOPOLOGY_FILE))?;
        let load = read(&dir.join(LOAD_FILE), |text| parse(text, Load::check))?;
        let neighbours = topology.neighbours();
        let mut faults: Vec<Timed> = read(&dir.join(FAULTS_FILE), |text| {
            let lines = (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty());
            let timed = |line| parse(line, |timed: &Timed| timed.fault.check(&neighbours, members));
            lines.map(|(number, line)| timed(line).map_err(|reason| format!("event {number}: {reason}"))).collect()
        })?;
        faults.sort_by(|a, b| a.at.total_cmp(&b.at));
        check_roles(&faults, members).map_err(|reason| BadWorkload { path: dir.join(FAULTS_FILE), reason })?;
        Ok(Workload { topology, members, faults, load })
    }

    pub fn write(&self, dir: &Path) -> std::io::Result<()> {
        let lines = self.faults.iter().map(|timed| serde_json::to_string(timed).map(|line| line + "\n"));
        fs::create_dir_all(dir)?;
        write_topology(dir, &self.topology, self.members)?;
        fs::write(dir.join(FAULTS_FILE), lines.collect::<Result<String, _>>()?)?;
        fs::write(dir.join(LOAD_FILE), serde_json::to_vec(&self.load)?)
    }

    /// Has every relay that is ever corrupt, the hunter's too, play this instead.
    pub fn replace_attacks(&mut self, with: Corruption) -> Result<(), &'static str> {
        with.attacks().try_for_each(|attack| attack.check())?;
        for timed in &mut self.faults {
            if let Fault::Corrupt { corruption, .. } = &mut timed.fault {
                *corruption = with;
            }
        }
        self.load.hunter.iter_mut().for_each(|hunter| hunter.corruption = with);
        Ok(())
    }

    /// Adds a fault after all others of its time.
    pub fn add(&mut self, at: f64, fault: Fault) {
        self.insert(Timed { at, fault, roles: Vec::new() });
    }

    /// Likewise for a fault that names roles.
    pub fn add_for_roles(&mut self, at: f64, fault: &Fault<Role>) {
        self.insert(Timed { at, fault: fault.with_nodes(Vec::new()), roles: fault.nodes().to_vec() });
    }

    fn insert(&mut self, timed: Timed) {
        self.faults.insert(self.faults.partition_point(|other| other.at <= timed.at), timed);
    }
}

impl TryFrom<TimedLine> for Timed {
    type Error = BadName;

    fn try_from(TimedLine { at, fault }: TimedLine) -> Result<Timed, BadName> {
        let (mut nodes, mut roles) = (Vec::new(), Vec::new());
        for name in fault.nodes() {
            match Role::parse(name) {
                Some(role) => roles.push(role),
                None => nodes.push(name.parse()?),
            }
        }
        Ok(Timed { at, fault: fault.with_nodes(nodes), roles })
    }
}

impl From<Timed> for TimedLine {
    fn from(Timed { at, fault, roles }: Timed) -> TimedLine {
        let names = fault.nodes().iter().map(NodeId::to_string).chain(roles.iter().map(Role::to_string));
        TimedLine { at, fault: fault.with_nodes(names.collect()) }
    }
}

pub fn read_topology(path: &Path) -> Result<(Topology, Members), BadWorkload> {
    read(path, |text| {
        let TopologyFile { relays, members, links } = serde_json::from_str(text).map_err(|error| error.to_string())?;
        let topology = Topology { relays, links: links.into_owned() };
        topology.check().map_err(|error| error.to_string())?;
        Ok((topology, members))
    })
}

/// Writes [`TOPOLOGY_FILE`] in `dir`.
pub fn write_topology(dir: &Path, topology: &Topology, members: Members) -> std::io::Result<()> {
    let file = TopologyFile { relays: topology.relays, members, links: Cow::Borrowed(&topology.links) };
    fs::write(dir.join(TOPOLOGY_FILE), serde_json::to_vec(&file)?)
}

/// Each role must stand for some member when its event falls due.
fn check_roles(timeline: &[Timed], members: Members) -> Result<(), String> {
    let mut ends_with_victims = BTreeSet::new();
    for (timed, &role) in timeline.iter().flat_map(|timed| timed.roles.iter().map(move |role| (timed, role))) {
        let is_first = ends_with_victims.insert(role.end());
        let flaw = match (role, &timed.fault) {
            (_, Fault::Corrupt { .. } | Fault::Heal { .. }) => "is not a relay",
            (Role::Follower(_), _) | (_, Fault::Isolate { .. } | Fault::Rejoin { .. } | Fault::Handover { .. })
                if members.is_lone() =>
            {
                "needs a group, and the topology has no \"members\""
            }
            (Role::Victim(_), _) if is_first => "comes before any event for that end's leader or follower",
            _ => continue,
        };
        return Err(format!("at {} s: {role} {flaw}", timed.at));
    }
    Ok(())
}

fn read<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, String>) -> Result<T, BadWorkload> {
    let text = fs::read_to_string(path).map_err(|error| error.to_string());
    text.and_then(|text| parse(&text)).map_err(|reason| BadWorkload { path: path.to_owned(), reason })
}

fn parse<T: DeserializeOwned, E: Display>(text: &str, check: impl FnOnce(&T) -> Result<(), E>) -> Result<T, String> {
    let value = serde_json::from_str(text).map_err(|error| error.to_string())?;
    check(&value).map_err(|error| error.to_string())?;
    Ok(value)
}
