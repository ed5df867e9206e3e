//! A workload folder: a mesh, a timeline of faults and a load.

use std::fmt::Display;
use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use scree_base::Topology;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Corruption, Fault, Load};

pub const TOPOLOGY_FILE: &str = "topology.json";
const FAULTS_FILE: &str = "faults.jsonl";
const LOAD_FILE: &str = "load.json";

#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    pub topology: Topology,
    /// In order of time.
    pub faults: Vec<Timed>,
    pub load: Load,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timed {
    /// Seconds from the start of the load. Zero or less comes before it.
    pub at: f64,
    #[serde(flatten)]
    pub fault: Fault,
}

#[derive(Debug, thiserror::Error)]
#[error("{}: {reason}", path.display())]
pub struct BadWorkload {
    path: PathBuf,
    reason: String,
}

impl Workload {
    /// What an operator would state as the narrowest shared line. The protocol learns nothing else from a workload.
    pub fn line_kbit_s(&self) -> Option<NonZeroU32> {
        let rate = |timed: &Timed| if let Fault::Line { mbit_s, .. } = timed.fault { mbit_s } else { None };
        self.faults.iter().filter_map(rate).filter_map(|mbit_s| NonZeroU32::new((mbit_s * 1e3) as u32)).min()
    }

    /// Reads the folder, and checks that its parts fit each other.
    pub fn read(dir: &Path) -> Result<Workload, BadWorkload> {
        let topology = read_topology(&dir.join(TOPOLOGY_FILE))?;
        let load = read(&dir.join(LOAD_FILE), |text| parse(text, Load::check))?;
        let neighbours = topology.neighbours();
        let mut faults: Vec<Timed> = read(&dir.join(FAULTS_FILE), |text| {
            let lines = (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty());
            let timed = |line| parse(line, |timed: &Timed| timed.fault.check(&neighbours));
            lines.map(|(number, line)| timed(line).map_err(|reason| format!("event {number}: {reason}"))).collect()
        })?;
        faults.sort_by(|a, b| a.at.total_cmp(&b.at));
        Ok(Workload { topology, faults, load })
    }

    pub fn write(&self, dir: &Path) -> std::io::Result<()> {
        let lines = self.faults.iter().map(|timed| serde_json::to_string(timed).map(|line| line + "\n"));
        fs::create_dir_all(dir)?;
        fs::write(dir.join(TOPOLOGY_FILE), serde_json::to_vec(&self.topology)?)?;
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
        let place = self.faults.partition_point(|timed| timed.at <= at);
        self.faults.insert(place, Timed { at, fault });
    }
}

pub fn read_topology(path: &Path) -> Result<Topology, BadWorkload> {
    read(path, |text| parse(text, Topology::check))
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
