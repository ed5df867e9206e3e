//! The topology as an operator writes it, by itself or in the roster.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Result, ensure};
use scree_base::{Labels, NodeId, Topology};
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{PlannedStream, input};

/// What stands under an unknown key would be left out of the charters.
#[derive(Deserialize)]
#[serde(remote = "Topology", deny_unknown_fields, expecting = "an object with `relays` and `links`")]
pub(super) struct Strict {
    relays: u32,
    links: Vec<(NodeId, NodeId)>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `relays` and `links`")]
pub struct TopologyFile {
    pub relays: u32,
    /// Of each end.
    #[serde(default = "lone")]
    pub members: u8,
    /// The machine of each node, or of none.
    #[serde(default)]
    pub hosts: BTreeMap<NodeId, String>,
    #[serde(default)]
    pub labels: Labels,
    /// Beside `main`.
    #[serde(default, deserialize_with = "each_once", skip_serializing_if = "BTreeMap::is_empty")]
    pub streams: BTreeMap<String, PlannedStream>,
    pub links: Vec<(NodeId, NodeId)>,
}

impl TopologyFile {
    pub fn read(path: &Path) -> Result<TopologyFile> {
        let file @ TopologyFile { members, .. } = input::TOPOLOGY.read_json(path)?;
        ensure!(matches!(members, 1 | 3 | 5), "`members` is {members} in {}, and an end has 1, 3 or 5", path.display());
        file.labels.check()?;
        PlannedStream::declare_all(&file.streams)?;
        Ok(file)
    }

    pub fn topology(&self) -> Topology {
        Topology { relays: self.relays, links: self.links.clone() }
    }

    pub fn strength(&self) -> Result<String> {
        super::strength(&self.topology(), &self.labels)
    }
}

/// A map would keep only the last of two streams with one name.
fn each_once<'de, D: Deserializer<'de>>(input: D) -> Result<BTreeMap<String, PlannedStream>, D::Error> {
    struct Streams;
    impl<'de> Visitor<'de> for Streams {
        type Value = BTreeMap<String, PlannedStream>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("an object with a key for each stream")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
            let mut streams = BTreeMap::new();
            while let Some((name, stream)) = entries.next_entry::<String, _>()? {
                if streams.insert(name.clone(), stream).is_some() {
                    return Err(A::Error::custom(format!(
                        "two streams are named {name:?}, and each direction needs its own name"
                    )));
                }
            }
            Ok(streams)
        }
    }
    input.deserialize_map(Streams)
}

fn lone() -> u8 {
    1
}
