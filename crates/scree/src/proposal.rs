//! The options that turn an inventory into a topology, for every command that takes one.

use std::path::PathBuf;

use anyhow::Result;
use itertools::Itertools;
use scree_node::membership::topology_file::TopologyFile;

use crate::inventory::Inventory;

#[derive(clap::Args)]
pub struct Proposal {
    /// CSV with the columns name, role (sender, receiver or relay), address, region and provider
    inventory: PathBuf,
    /// The regions that paths cross, from the sender on, such as west,north+south,east. A + joins those that lie side
    /// by side. Without it, both ends are linked to the same relays
    #[arg(long, value_delimiter = ',')]
    route: Vec<String>,
    /// How many links each relay gets to the next region, besides one to its own provider
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u8).range(1..=64))]
    links: u8,
}

impl Proposal {
    pub fn topology_file(&self) -> Result<TopologyFile> {
        let route = self.route.iter().map(|stage| stage.split('+').map(|it| it.trim().to_owned()).collect());
        Inventory::read(&self.inventory)?.propose(&route.collect_vec(), self.links.into())
    }
}
