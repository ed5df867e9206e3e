//! `scree keygen`, `scree install` and `scree check`, which are run on a node's own machine.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use scree_base::{SecretKey, Topology};
use scree_node::Config;
use scree_node::expiry::Expiry;
use scree_node::key_file::{self, NodeKey};
use scree_node::membership::{Paths, charter_file, replace_file, serials};

use super::init::read_topology;

#[derive(clap::Args)]
pub struct Keygen {
    /// Gets the secret. It must not exist yet
    file: PathBuf,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("files").required(true).multiple(true))]
pub struct Install {
    #[arg(long)]
    config: PathBuf,
    /// A charter from `scree member`
    #[arg(long, group = "files")]
    charter: Option<PathBuf>,
    /// A secret from `scree keygen`. It is moved, and the old key is gone
    #[arg(long, group = "files")]
    key: Option<PathBuf>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Check {
    /// A node's config, with the files that it names
    #[arg(long)]
    config: Option<PathBuf>,
    /// A topology by itself, as for `scree init`
    #[arg(long)]
    topology: Option<PathBuf>,
}

impl Keygen {
    pub fn run(self) -> Result<()> {
        let key = SecretKey::generate(&mut rand::rng());
        key_file::write_secret(&self.file, &key)?;
        fs::File::open(&self.file)?.sync_all()?;
        // No command prints it again, so the secret would be of no use.
        outln!("{}", String::from(NodeKey(key.public()))).inspect_err(|_| _ = fs::remove_file(&self.file))
    }
}

impl Install {
    pub fn run(self) -> Result<()> {
        let config = Config::load(&self.config)?;
        let mut next = config.clone();
        next.charter = self.charter.clone().unwrap_or(next.charter);
        next.key = self.key.clone().unwrap_or(next.key);
        let identity = next.identity()?;
        charter_file::check_succession(&charter_file::read(&config.charter, &config.root_key)?, &identity.charter)?;
        replace_file(&config.charter, &charter_file::to_bytes(identity.charter.signed()))?;
        if fs::canonicalize(&next.key)? != fs::canonicalize(&config.key)? {
            replace_file(&config.key, &key_file::read_private(&next.key)?)?;
            fs::remove_file(&next.key).with_context(|| format!("cannot remove {}", next.key.display()))?;
        }
        let (serial, key) = (identity.charter.edition.serial, identity.key.public().signing);
        outln!("{} has charter {serial} and key {key}, for its next SIGHUP or start", config.node)?;
        Ok(())
    }
}

impl Check {
    pub fn run(self) -> Result<()> {
        match (self.config, self.topology) {
            (Some(config), _) => check_node(&config),
            (None, topology) => check_topology(&read_topology(&topology.context("there is nothing to check")?)?),
        }
    }
}

/// An expiry is no failure, since the node would run all the same.
fn check_node(path: &Path) -> Result<()> {
    let config = Config::load(path)?;
    let identity = config.identity()?;
    let mut expiries = vec![Expiry::of_charter(&identity.charter)];
    if let Some(endpoint) = &config.endpoint {
        endpoint.check_exposure()?;
        scree_endpoint::check_data(&config, &identity.charter)?;
        expiries.extend(scree_endpoint::access::Policy::of(endpoint)?.into_iter().flat_map(|policy| policy.expiries));
    } else {
        serials::check_relay(&config, &identity.charter)?;
    }
    let charter = &identity.charter;
    outln!("node: {}\nkey: {}\nserial: {}", config.node, identity.key.public().signing, charter.edition.serial)?;
    outln!("neighbours: {}", charter.neighbours.len())?;
    for successor in charter.successors.iter().map(|successor| successor.unverified()) {
        outln!("note: the {} is changing to key {}", successor.node, successor.keys.signing)?;
    }
    for expiry in expiries {
        outln!("{}: {expiry}", if expiry.is_near() { "warning" } else { "note" })?;
    }
    charter.topology.as_ref().map_or(Ok(()), check_topology)
}

fn check_topology(topology: &Topology) -> Result<()> {
    topology.check().context("the topology is broken")?;
    let paths = Paths::find(topology);
    outln!("relays: {}\n{paths}", topology.relays)?;
    ensure!(paths.disjoint > 0, "no path leads from the sender to the receiver");
    Ok(())
}
