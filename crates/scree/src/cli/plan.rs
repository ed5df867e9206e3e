//! `scree plan`

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use scree::Proposal;
use scree_node::membership::topology_file::TopologyFile;
use scree_node::output;

use super::values;

#[derive(clap::Args)]
pub struct Plan {
    #[command(flatten)]
    proposal: Proposal,
    /// Gets topology.json for `scree init`, and hosts.ini for Ansible. Without it, nothing is written
    #[arg(long, value_parser = values::new_folder())]
    dir: Option<PathBuf>,
}

impl Plan {
    pub fn run(self) -> Result<()> {
        let file = self.proposal.topology_file()?;
        let (hosts, strength) = (ansible_inventory(&file)?, file.strength()?);
        outln!("relays: {}\nlinks: {}\n{strength}", file.relays, file.links.len())?;
        let Some(dir) = self.dir else { return Ok(()) };
        let files = [(dir.join("topology.json"), serde_json::to_string_pretty(&file)?), (dir.join("hosts.ini"), hosts)];
        for (path, _) in &files {
            ensure!(!path.try_exists()?, "{} exists, and may be that of a running mesh", path.display());
        }
        output::create_folder(&dir)?;
        for (path, text) in files {
            output::put(&path, (text + "\n").as_bytes())?;
            outln!("written: {}", path.display())?;
        }
        Ok(())
    }
}

/// Names and addresses have been checked, so neither can pass for Ansible's syntax. Free text is left out.
fn ansible_inventory(file: &TopologyFile) -> Result<String> {
    let mut lines = Vec::new();
    for (&node, host) in file.hosts.iter().sorted_by_key(|(node, _)| node.end()) {
        let (name, role) = (file.labels.name(node), if node.is_relay() { "relay".into() } else { node.to_string() });
        let host = values::host(host).with_context(|| format!("{name} has the address {host:?}"))?;
        lines.extend((node.index() <= 2).then(|| format!("\n[scree_{role}s]")));
        lines.push(format!("{name} ansible_host={} scree_node={node}", host.to_str()));
    }
    Ok(format!("[scree:children]\nscree_senders\nscree_receivers\nscree_relays\n{}", lines.join("\n")))
}
