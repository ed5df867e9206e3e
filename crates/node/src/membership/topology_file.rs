//! The topology as an operator writes it, by itself or in the roster.

use std::path::Path;

use anyhow::Result;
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
struct Whole(#[serde(with = "Strict")] Topology);

pub fn read(path: &Path) -> Result<Topology> {
    input::TOPOLOGY.read_json(path).map(|Whole(topology)| topology)
}
