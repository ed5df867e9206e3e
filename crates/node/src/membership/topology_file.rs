//! The topology as an operator writes it, by itself or in the roster.

use std::path::Path;

use anyhow::{Result, ensure};
use scree_base::{NodeId, Topology};
use serde::Deserialize;

use crate::input;

/// What stands under an unknown key would be left out of the charters.
#[derive(Deserialize)]
#[serde(remote = "Topology", deny_unknown_fields, expecting = "an object with `relays` and `links`")]
pub(super) struct Strict {
    relays: u32,
    links: Vec<(NodeId, NodeId)>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `relays` and `links`")]
struct Whole {
    relays: u32,
    links: Vec<(NodeId, NodeId)>,
    members: Option<u8>,
}

/// Also gives the number of members of each end.
pub fn read(path: &Path) -> Result<(Topology, u8)> {
    let Whole { relays, links, members } = input::TOPOLOGY.read_json(path)?;
    let members = members.unwrap_or(1);
    ensure!(matches!(members, 1 | 3 | 5), "`members` is {members} in {}, and an end has 1, 3 or 5", path.display());
    Ok((Topology { relays, links }, members))
}
