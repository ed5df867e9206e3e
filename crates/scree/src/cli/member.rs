//! `scree member`

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use scree_base::{Label, Labels, NodeId};
use scree_node::expiry::{self, VALID_DAYS};
use scree_node::folder;
use scree_node::key_file::read_node_key;
use scree_node::layout::MEMBERSHIP;
use scree_node::membership::{Issued, OfflineCa, strength};

use super::values;

#[derive(clap::Args)]
pub struct Member {
    /// The folder that `scree init` made, with root.key in it
    #[arg(long, global = true, default_value = ".")]
    dir: PathBuf,
    #[command(subcommand)]
    change: Change,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Enrol a relay under the next free name
    Add {
        /// What `scree keygen` printed on the relay's machine
        #[arg(long)]
        key: PathBuf,
        /// Where it listens
        #[arg(long, value_parser = values::address)]
        address: SocketAddr,
        #[arg(long, value_delimiter = ',', required = true)]
        links: Vec<String>,
        /// Your own name for it. All these commands take that as well as one like r17
        #[arg(long)]
        name: Option<String>,
        #[arg(long, requires = "name")]
        region: Option<String>,
        #[arg(long, requires = "name")]
        provider: Option<String>,
    },
    /// Take all links away from these relays
    Remove {
        #[arg(required = true)]
        relays: Vec<String>,
    },
    /// Link two nodes
    Link { node: String, peer: String },
    /// Take away one link
    Unlink { node: String, peer: String },
    /// Tell a node's neighbours its new address
    Move {
        node: String,
        #[arg(value_parser = values::address)]
        address: SocketAddr,
    },
    /// Replace relays' keys, or give an endpoint a second one
    Rekey {
        #[arg(required_unless_present = "keys", requires = "key")]
        node: Option<String>,
        /// What `scree rekey` printed on the node's machine
        #[arg(long, requires = "node")]
        key: Option<PathBuf>,
        /// For many nodes at once, a folder of such files with names like r17.pub
        #[arg(long, conflicts_with_all = ["node", "key"])]
        keys: Option<PathBuf>,
    },
    /// Withdraw an endpoint's old key, once it has changed over to its second
    Retire { endpoint: String },
    /// Give an endpoint's place to a new machine, and withdraw the old one's key at once
    Replace {
        endpoint: String,
        /// What `scree keygen` printed on the new machine
        #[arg(long)]
        key: PathBuf,
        /// Where it listens, unless that is where the old one did
        #[arg(long, value_parser = values::address)]
        address: Option<SocketAddr>,
        /// The same for where a member of a group listens for the others
        #[arg(long, value_parser = values::address)]
        peer_address: Option<SocketAddr>,
    },
    /// Make an end a group of three or five
    Grow(super::group::Grow),
    /// Put off the expiry of all charters
    Renew {
        #[arg(long, default_value_t = VALID_DAYS, value_parser = values::days())]
        days: u32,
    },
    /// Sign the mesh as it was before the last change
    Undo {
        /// Go back to this serial instead
        #[arg(long, value_name = "SERIAL")]
        to: Option<u64>,
        // It gains the way back from a mistaken re-keying. It is off because a key is mostly withdrawn for having been
        // stolen. Turn it on only if none of those keys can have leaked. See journal/membership-log.md.
        /// Even if that brings back keys that have been withdrawn
        #[arg(long)]
        restore_keys: bool,
    },
    /// Sign the whole mesh afresh, as an offline CA must that has come from a backup
    Restate {
        /// What an endpoint's admin address gives at /membership, or a charter that was installed by hand. Give one
        /// for each end. The offline CA first takes over the changes that it lacks, and keeps its own
        #[arg(long, value_name = "FILE")]
        published: Vec<PathBuf>,
    },
}

impl Member {
    pub fn run(self) -> Result<()> {
        let mut offline_ca = OfflineCa::open(&self.dir)?;
        let is_unfinished = offline_ca.is_unfinished()?;
        let outcome = self.change.apply(&mut offline_ca).and_then(|added| issue(&self.dir, offline_ca, added));
        match outcome {
            // The same command, run again, may well be refused for what the first run did.
            Err(error) if is_unfinished => {
                issue(&self.dir, OfflineCa::open(&self.dir)?, None)?;
                Err(error.context("an earlier command had failed and is now finished, but this one is refused"))
            }
            outcome => outcome,
        }
    }
}

fn issue(dir: &Path, mut offline_ca: OfflineCa, added: Option<NodeId>) -> Result<()> {
    let paths = strength(&offline_ca.roster.topology, &offline_ca.roster.labels)?;
    let Issued { nodes, signed, withdrawn } = offline_ca.issue()?;
    let say = |line: String| outln!("{}", offline_ca.roster.labels.annotate(&line));
    added.into_iter().try_for_each(|relay| outln!("name: {relay}"))?;
    signed.iter().try_for_each(|claim| say(format!("signed: {claim}")))?;
    withdrawn.iter().try_for_each(|claim| say(format!("withdrawn: {claim}")))?;
    let all = nodes.len() == offline_ca.roster.members.len();
    let nodes = if all { "all nodes".to_owned() } else { nodes.iter().join(" ") };
    outln!(
        "{paths}\nserial: {}\nfile to publish, instead of installing: {}",
        offline_ca.roster.serial,
        dir.join(MEMBERSHIP).display()
    )?;
    say(format!("new charters to install: {nodes}"))?;
    offline_ca.finish()
}

impl Change {
    /// Gives the relay that it has added.
    fn apply(self, offline_ca: &mut OfflineCa) -> Result<Option<NodeId>> {
        let roster = &mut offline_ca.roster;
        match self {
            Change::Add { key, address, links, name, region, provider } => {
                let peers: Vec<_> = links.iter().map(|peer| roster.find(peer)).try_collect()?;
                let relay = roster.add(address, read_node_key(&key)?);
                peers.into_iter().for_each(|peer| roster.link(relay, peer));
                let (region, provider) = (region.unwrap_or_default(), provider.unwrap_or_default());
                roster.labels.0.extend(name.map(|name| (relay, Label { name, region, provider })));
                return Ok(Some(relay));
            }
            Change::Remove { relays } => relays.iter().try_for_each(|relay| roster.remove(roster.find(relay)?))?,
            Change::Link { node, peer } => roster.link(roster.find(&node)?, roster.find(&peer)?),
            Change::Unlink { node, peer } => {
                ensure!(roster.unlink(roster.find(&node)?, roster.find(&peer)?), "{node} has no link to {peer}")
            }
            Change::Move { node, address } => roster.member(roster.find(&node)?)?.address = address,
            Change::Rekey { node, key, keys } => {
                let one = Vec::from_iter(node.map(|node| roster.find(&node)).transpose()?.zip(key));
                for (node, key) in keys.map_or(Ok(one), |keys| list_keys(&keys, &roster.labels))? {
                    roster.rotate(node, read_node_key(&key)?)?;
                }
            }
            Change::Retire { endpoint } => roster.retire(roster.find(&endpoint)?)?,
            Change::Grow(grow) => grow.apply(roster)?,
            Change::Replace { endpoint, key, address, peer_address } => {
                let endpoint = roster.find(&endpoint)?;
                ensure!(!endpoint.is_relay(), "a relay is replaced by `rekey` and `move`");
                // The old machine may have died in the midst of a rotation.
                if roster.member(endpoint)?.next_key.is_some() {
                    roster.retire(endpoint)?;
                }
                roster.rekey(endpoint, read_node_key(&key)?)?;
                roster.retire(endpoint)?;
                let member = roster.member(endpoint)?;
                if let Some((new, peer)) = address.zip(member.peer_address).filter(|_| peer_address.is_none()) {
                    ensure!(
                        new.ip() == member.address.ip() || peer.ip() != member.address.ip(),
                        "{endpoint} is in a group, whose other members would go on calling it at {peer}: add \
                         --peer-address. If the whole site is lost, replace each member"
                    );
                }
                member.peer_address = peer_address.or(member.peer_address);
                member.address = address.unwrap_or(member.address);
                // That is how a member of a group gets a new key where it is.
                let rotated = (address.is_none() && member.peer_address.is_some()).then(|| member.key.fingerprint());
                roster.rotated_keys.extend(rotated);
            }
            Change::Renew { days } => roster.expires_unix_s = expiry::in_days(days).as_secs(),
            Change::Undo { to, restore_keys } => offline_ca.undo(to, restore_keys)?,
            Change::Restate { published } => offline_ca.restate(published.iter().map(PathBuf::as_path))?,
        }
        Ok(None)
    }
}

/// Any other file may be a key that would be left out, but for those that systems hide in folders.
fn list_keys(keys: &Path, labels: &Labels) -> Result<Vec<(NodeId, PathBuf)>> {
    let names: Vec<_> = folder::list(keys)?.into_iter().filter(|name| !name.starts_with('.')).sorted().collect();
    ensure!(!names.is_empty(), "there are no keys in {}", keys.display());
    let identify = |name: String| {
        let (node, path) = (name.strip_suffix(".pub").and_then(|node| labels.find(node)), keys.join(&name));
        Ok((node.with_context(|| format!("{} is not named after a node, like r17.pub", path.display()))?, path))
    };
    names.into_iter().map(identify).collect()
}
