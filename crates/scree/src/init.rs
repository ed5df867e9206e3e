//! Founds a mesh: a root key, and for each node a folder with all that it needs.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use scree_base::{Authority, NodeId, PublicKeys, Seat, SecretKey};
use scree_node::expiry::{self, VALID_DAYS};
use scree_node::layout::{
    CHARTER, DATA, ROOT_PUBLIC, ROOT_SECRET, ROSTER, config_path, data_path, key_path, root_key_path, stream_of,
};
use scree_node::membership::{CharterFiles, FOUNDING_SERIAL, Member, OfflineCa, Roster, write_public_files};
use scree_node::{Config, EndpointConfig, PlannedStream, StreamConfig, folder, key_file, output, published};

use crate::{Plan, declare};

/// Makes every node's key here, which is for trials. See [`enrol`].
pub fn init(dir: &Path, plan: &Plan) -> Result<Roster> {
    let keys: Vec<_> = plan.nodes().map(|_| SecretKey::generate(&mut rand::rng())).collect();
    ensure_absent(dir, plan.nodes().map(|node| key_path(dir, node)))?;
    let roster = enrol(dir, plan, keys.iter().map(SecretKey::public).collect())?;
    plan.nodes().zip(&keys).try_for_each(|(node, key)| key_file::write_secret(&key_path(dir, node), key))?;
    // An overrule asks a lone end for this. A folder that is to be deployed gets none, since it may be deployed again
    // after any change.
    for &node in plan.apis.keys().filter(|node| !plan.peer_addresses.contains_key(node)) {
        let config = Config::load(&config_path(dir, node))?;
        published::begin(&config, &config.installed_charter()?.charter)?;
    }
    sync_nodes(dir, plan)?;
    Ok(roster)
}

/// Founds a mesh of nodes that have made their own keys. Their folders lack nothing else.
/// `keys` are in the order of [`Plan::nodes`].
pub fn enrol(dir: &Path, plan: &Plan, keys: Vec<PublicKeys>) -> Result<Roster> {
    let configs = plan.nodes().map(|node| config_path(dir, node));
    let of_nodes = configs.flat_map(|path| [path.with_file_name(CHARTER), path.with_file_name(ROOT_PUBLIC), path]);
    ensure_absent(dir, [ROOT_SECRET, ROOT_PUBLIC, ROSTER].map(|name| dir.join(name)).into_iter().chain(of_nodes))?;
    for data in plan.apis.keys().map(|&node| data_path(dir, node)) {
        let names = folder::list(&data)?;
        let is_data = |it: &PathBuf| !it.is_dir() || it.file_name().and_then(|it| stream_of(it.to_str()?)).is_some();
        ensure_absent(dir, names.iter().map(|name| data.join(name)).filter(is_data))?;
    }
    let declarations = PlannedStream::declare_all(&plan.streams)?;
    let member = |(node, key)| {
        let peer_address = plan.peer_addresses.get(&node).copied();
        (node, Member { peer_address, ..Member::new(plan.addresses[&node], key) })
    };
    let roster = Roster {
        serial: FOUNDING_SERIAL,
        expires_unix_s: expiry::in_days(VALID_DAYS).as_secs(),
        members: plan.nodes().zip(keys).map(member).collect(),
        labels: plan.labels.clone(),
        retired_keys: Vec::new(),
        undone_keys: Default::default(),
        rotated_keys: Default::default(),
        topology: plan.topology.clone(),
        lineage: Default::default(),
    };
    let root = SecretKey::generate(&mut rand::rng());
    let authority = roster.authority(root.clone())?;

    output::create_folder(dir)?;
    key_file::write_secret(&dir.join(ROOT_SECRET), &root)?;
    key_file::write_public(&root_key_path(dir), &root.public().signing)?;
    OfflineCa::found(dir, &roster)?;
    let founding = Founding { dir, plan, root, authority };
    founding.write_nodes(plan.nodes())?;
    found_stream(dir, rand::random())?;
    for declaration in declarations {
        let own = StreamConfig::new(&declaration.name, plan.streams[&declaration.name].class, plan.stream.clone());
        declare::found_stream(dir, &founding.root, declaration, &own)?;
    }
    sync_nodes(dir, plan)?;
    Ok(roster)
}

fn sync_nodes(dir: &Path, plan: &Plan) -> Result<()> {
    output::sync_folders(&Vec::from_iter(plan.nodes().map(|node| dir.join(node.to_string()))))
}

fn ensure_absent(dir: &Path, files: impl IntoIterator<Item = PathBuf>) -> Result<()> {
    for file in files {
        let exists = file.try_exists().with_context(|| format!("cannot look for {}", file.display()))?;
        ensure!(!exists, "{} already holds a mesh, and {} would be lost", dir.display(), file.display());
    }
    Ok(())
}

/// What the machines of a test mesh have in common, so that each can found its own nodes without the others.
pub struct Secrets<'a> {
    pub root: SecretKey,
    pub key_of: &'a (dyn Fn(NodeId) -> SecretKey + Sync),
    pub stream_seed: [u8; 32],
}

/// Like [`init`], for some of the nodes. Unless one is an endpoint, its signing does not grow with the mesh.
pub fn init_share(dir: &Path, plan: &Plan, secrets: Secrets, nodes: &BTreeSet<NodeId>) -> Result<()> {
    ensure_absent(dir, [root_key_path(dir)])?;
    ensure!(plan.streams.is_empty(), "a mesh that is founded in shares has only the stream main");
    let Secrets { root, key_of, stream_seed } = secrets;
    let has_endpoint = nodes.iter().any(|node| !node.is_relay());
    // A relay's charter has the keys of its neighbours and of the endpoints. An endpoint's has all.
    let links = plan.topology.links.iter().filter(|(a, b)| nodes.contains(a) || nodes.contains(b));
    let mut known: BTreeSet<NodeId> = links.flat_map(|&(a, b)| [a, b]).chain(nodes.iter().map(|it| it.end())).collect();
    known.extend(plan.topology.nodes().filter(|node| has_endpoint || !node.is_relay()));
    let public = root.public().signing;
    let keys_of = |node| key_of(node).public();
    let mut authority = Authority::partial(root.clone(), plan.topology.clone(), known.into_iter(), keys_of)
        .context("the topology is broken")?
        .with_addresses(plan.topology.nodes().map(|node| plan.addresses[&node]).collect());
    for end in [NodeId::SENDER, NodeId::RECEIVER] {
        let seat = |node| Some(Seat { address: Some(*plan.addresses.get(&node)?), keys: keys_of(node) });
        let peer_addresses = end.seats().map_while(|node| plan.peer_addresses.get(&node).copied()).collect();
        authority = authority.with_group(end, &Vec::from_iter(end.seats().skip(1).map_while(seat)), peer_addresses)?;
    }

    output::create_folder(dir)?;
    key_file::write_public(&root_key_path(dir), &public)?;
    Founding { dir, plan, root, authority }.write_nodes(nodes.iter().copied())?;
    nodes.iter().try_for_each(|&node| key_file::write_secret(&key_path(dir, node), &key_of(node)))?;
    if has_endpoint { found_stream(dir, stream_seed) } else { Ok(()) }
}

/// Only here does a stream begin. Two endpoints that later find both their disks empty stop instead.
fn found_stream(dir: &Path, seed: [u8; 32]) -> Result<()> {
    let disk = |node| scree_endpoint::lock_data(&data_path(dir, node));
    scree_stream::found([disk(NodeId::SENDER)?, disk(NodeId::RECEIVER)?], seed).context("cannot start the stream")
}

struct Founding<'a> {
    dir: &'a Path,
    plan: &'a Plan,
    root: SecretKey,
    authority: Authority,
}

impl Founding<'_> {
    /// On all cores, since a dense mesh's charters come to tens of megabytes to sign.
    fn write_nodes(&self, nodes: impl Iterator<Item = NodeId>) -> Result<()> {
        let nodes: Vec<NodeId> = nodes.collect();
        let share = nodes.len().div_ceil(std::thread::available_parallelism().map_or(1, NonZero::get)).max(1);
        let files = CharterFiles::new(Some(self.dir), &self.root, &self.authority, nodes.iter().copied());
        let write = |&node| self.write_node(node, &files).with_context(|| format!("cannot write the files of {node}"));
        std::thread::scope(|scope| {
            let writers = nodes.chunks(share).map(|nodes| scope.spawn(move || nodes.iter().try_for_each(write)));
            let writers: Vec<_> = writers.collect();
            writers.into_iter().try_for_each(|writer| writer.join().expect("a writer does not panic"))
        })
    }

    fn write_node(&self, node: NodeId, files: &CharterFiles) -> Result<()> {
        let plan = self.plan;
        let endpoint = (!node.is_relay()).then(|| EndpointConfig {
            api: plan.apis[&node],
            admin: plan.admins[&node],
            group_listen: None,
            data: DATA.into(),
            anchor: None,
            tls: None,
            kafka: None,
            stream: plan.stream.clone(),
            streams: Default::default(),
            mesh: plan.mesh.clone(),
        });
        let config = Config::new(node, plan.addresses[&node], endpoint);
        write_public_files(self.dir, &self.root.public().signing, &files.bytes(&self.authority.charter(node)), &config)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use scree_base::Topology;

    use super::*;

    fn chain(relays: u32) -> Topology {
        let relays_in_order = (0..relays).map(NodeId::relay);
        let nodes: Vec<_> = [NodeId::SENDER].into_iter().chain(relays_in_order).chain([NodeId::RECEIVER]).collect();
        Topology { relays, links: nodes.windows(2).map(|pair| (pair[0], pair[1])).collect() }
    }

    #[test]
    fn no_two_listeners_share_an_address_on_any_number_of_hosts() {
        for (members, listeners) in [(1, 16), (3, 34), (5, 50)] {
            for count in [1].into_iter().chain(2 * members..2 * members + 7) {
                let hosts: Vec<IpAddr> = (1..=count).map(|host| [127, 0, 0, 1 + host % 5].into()).collect();
                let plan = Plan::spread(chain(10), members, &hosts, 7000).unwrap();
                let lists = [plan.addresses, plan.apis, plan.admins, plan.peer_addresses];
                assert_eq!(BTreeSet::from_iter(lists.iter().flat_map(|list| list.values())).len(), listeners);
            }
        }
    }

    #[test]
    fn each_node_can_load_what_init_wrote() {
        for members in [1, 3, 5] {
            let dir = tempfile::tempdir().unwrap();
            let plan = Plan::spread(chain(3), members, &[Ipv4Addr::LOCALHOST.into()], 7000).unwrap();
            init(dir.path(), &plan).unwrap();
            assert_eq!(plan.nodes().count(), 3 + 2 * usize::from(members));
            for node in plan.nodes() {
                let config = Config::load(&config_path(dir.path(), node)).unwrap();
                let identity = config.identity().unwrap();
                assert_eq!(identity.charter.node, node);
                let roster = config.group(&identity.charter).unwrap();
                let seat = roster.and_then(|roster| roster.seat_of(&identity.key.public().signing));
                assert_eq!(seat, (members > 1 && !node.is_relay()).then_some(node.seat().into()));
            }
        }
    }
}
