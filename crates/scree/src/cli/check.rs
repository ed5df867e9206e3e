//! `scree check`, which changes nothing, and may run beside the node.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpListener};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use rustix::process::geteuid;
use scree_base::{Charter, Labels, Topology};
use scree_endpoint::access::Policy;
use scree_net::Identity;
use scree_node::expiry::Expiry;
use scree_node::membership::topology_file::TopologyFile;
use scree_node::membership::{serials, strength};
use scree_node::{Config, SiteStream, config, folder, input, issue_notes, labels, process};
use scree_stream::Role;

use super::node_user::NodeUser;
use super::port_holder;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Check {
    /// A node's config, with the files, folders and addresses that it names. Root is taken to ask for the node's user
    #[arg(long)]
    config: Option<PathBuf>,
    /// A topology by itself, as for `scree init`
    #[arg(long)]
    topology: Option<PathBuf>,
}

impl Check {
    pub fn run(self) -> Result<()> {
        match (self.config, self.topology) {
            (Some(config), _) => check_node(&config),
            (None, topology) => {
                let file = TopologyFile::read(&topology.context("there is nothing to check")?)?;
                show_members(file.members.into())?;
                check_topology(&file.topology(), &file.labels)
            }
        }
    }
}

/// Takes the steps of a start. An expiry is no failure, since the node would run.
fn check_node(path: &Path) -> Result<()> {
    process::log_to_stderr();
    let config = Config::load(path)?;
    input::refuse_pipes();
    let (identity, expiries) = check_files(&config)?;
    let charter = &identity.charter;
    check_as_user(path, &config)?;
    // The files of one that runs change meanwhile, and it has opened them.
    let runs = || config::bind(config.listen, "neighbours").is_err() && is_running(&config);
    let rehearse = |stream: &SiteStream| scree_endpoint::rehearse_start(stream, &identity);
    check_streams(&config, |stream| {
        if runs() { Ok(()) } else { rehearse(stream).or_else(|error| if runs() { Ok(()) } else { Err(error) }) }
    })?;
    check_certificate(&config, runs())?;
    outln!("node: {}\nkey: {}\nserial: {}", config.node, identity.key.public().signing, charter.edition.serial)?;
    outln!("neighbours: {}", charter.neighbours.len())?;
    show_members(charter.members(config.node).count())?;
    show_streams(&config)?;
    for successor in charter.successors.iter().map(|successor| successor.unverified()) {
        outln!("note: the {} is changing to key {}", successor.node, successor.keys.signing)?;
    }
    for expiry in expiries {
        outln!("{}: {expiry}", if expiry.is_near() { "warning" } else { "note" })?;
    }
    check_addresses(&config, charter)?;
    charter.topology.as_ref().map_or(Ok(()), |topology| check_topology(topology, &labels::load(&config, charter)))
}

fn check_files(config: &Config) -> Result<(Identity, Vec<Expiry>)> {
    issue_notes::check_not_redeployed(config, &config.standing()?)?;
    let identity = config.identity()?;
    let charter = &identity.charter;
    let mut expiries = vec![Expiry::of_charter(charter)];
    if let Some(endpoint) = &config.endpoint {
        endpoint.check_exposure()?;
        let members = charter.members(config.node).count();
        endpoint.kafka_sections().try_for_each(|(_, kafka)| kafka.check_members(members))?;
        check_streams(config, |stream| scree_endpoint::check_data(&stream.config()?, charter))?;
        check_folders_apart(config)?;
        if let Some((policy, tls)) = Policy::of(endpoint)?.zip(endpoint.tls.as_ref()) {
            policy.review(tls)?;
            expiries.extend(policy.expiries);
        }
    } else {
        serials::check_relay(config, charter)?;
    }
    Ok((identity, expiries))
}

fn check_streams(config: &Config, check: impl Fn(&SiteStream) -> Result<()>) -> Result<()> {
    config.configured_streams().iter().try_for_each(|stream| match check(stream) {
        outcome if stream.is_main() => outcome,
        outcome => outcome.with_context(|| format!("the stream {} would not open", stream.name)),
    })
}

/// Each folder has one use, and an anchor outlasts all data folders.
fn check_folders_apart(config: &Config) -> Result<()> {
    let mut folders = Vec::new();
    for stream in config.configured_streams() {
        for (kind, path) in [("data folder", stream.data()?), ("anchor", stream.anchor()?)] {
            folders.push((stream.name.clone(), kind, folder::real_path(&path)?));
        }
    }
    for pair in folders.iter().permutations(2) {
        let [(name, kind, path), (other, other_kind, other_path)] = [pair[0], pair[1]];
        let both = format!("the {kind} of {name}");
        ensure!(path != other_path, "{both} is also the {other_kind} of {other}: give each a folder of its own");
        let is_inside = (*kind, *other_kind) == ("anchor", "data folder") && path.starts_with(other_path);
        ensure!(!is_inside, "{both} lies in the data folder of {other}, which it must outlast: move it");
    }
    Ok(())
}

fn show_streams(config: &Config) -> Result<()> {
    for stream in config.configured_streams().iter().filter(|stream| !stream.is_main()) {
        let verb = if stream.role()? == Role::Sender { "sent" } else { "received" };
        outln!("stream: {}, {verb} here", stream.name)?;
    }
    for name in config.site_streams().left_out()? {
        outln!("warning: this site has had the stream {name}, which the config leaves out")?;
    }
    Ok(())
}

/// Root may use files that the node's user may not.
fn check_as_user(path: &Path, config: &Config) -> Result<()> {
    let Some(user) = NodeUser::of(path, config).filter(|_| geteuid().is_root()) else { return Ok(()) };
    let check = || user.become_in_this_thread().and_then(|()| check_files(&Config::load(path)?));
    let outcome = std::thread::scope(|scope| scope.spawn(check).join()).expect("it does not panic");
    outcome.map(drop).with_context(|| format!("the node cannot start as {user}"))
}

/// No client would take it. One that runs may be known by another address, as behind NAT, and has shown that it is.
fn check_certificate(config: &Config, runs: bool) -> Result<()> {
    let Some((endpoint, tls)) = config.endpoint.as_ref().and_then(|it| Some((it, it.tls.as_ref()?))) else {
        return Ok(());
    };
    // A name can stand for any address.
    let Some(listed) = Policy::only_addresses(tls)? else { return Ok(()) };
    let is_own = |ip: &IpAddr| TcpListener::bind((*ip, 0)).is_ok();
    let is_named = |own: IpAddr| match own.to_canonical() {
        own if own.is_unspecified() => listed.iter().any(is_own),
        // Only a proxy on this machine can call there.
        own => listed.contains(&own) || own == Ipv4Addr::LOCALHOST || own == Ipv6Addr::LOCALHOST,
    };
    if [endpoint.api, endpoint.admin].iter().any(|own| is_named(own.ip())) {
        return Ok(());
    }
    let words = format!(
        "the certificate {} is for [{}], so a client that calls {} refuses it: issue one whose --host has this \
         machine's address too",
        tls.certificate.display(),
        listed.iter().join(", "),
        endpoint.api
    );
    if runs { outln!("warning: {words}") } else { bail!(words) }
}

fn check_addresses(config: &Config, charter: &Charter) -> Result<()> {
    let mut addresses = vec![(config.listen, "neighbours")];
    if let Some(endpoint) = &config.endpoint {
        addresses.extend([(endpoint.api, "clients"), (endpoint.admin, "operators")]);
        addresses.extend(endpoint.kafka_sections().map(|(_, kafka)| (kafka.listen, "Kafka's clients")));
    }
    addresses.extend(config.group_address(charter).map(|address| (address, "the other members")));
    // A relay locks nothing.
    let may_be_running = || match &config.endpoint {
        Some(_) => is_running(config),
        None => !port_holder::is_other_than(config.node, config.listen.port()),
    };
    for (address, callers) in addresses {
        match config::bind(address, callers) {
            Err(error)
                if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::AddrInUse) && may_be_running() =>
            {
                outln!("note: {address} is in use, which stops a start unless this node is what uses it")?;
                continue;
            }
            bound => drop(bound?),
        }
        if address == config.listen {
            scree_net::listen::udp(address).with_context(|| format!("cannot listen for UDP on {address}"))?;
        }
    }
    Ok(())
}

/// An endpoint takes its locks before any port. So once a port is in use, asking turns away no start.
fn is_running(config: &Config) -> bool {
    config.configured_streams().iter().any(|stream| stream.data().is_ok_and(|data| folder::is_locked(&data)))
}

fn show_members(members: usize) -> Result<()> {
    if members > 1 { outln!("members: {members}, of which {} may fail", members / 2) } else { Ok(()) }
}

fn check_topology(topology: &Topology, labels: &Labels) -> Result<()> {
    outln!("relays: {}\n{}", topology.linked_relays().count(), strength(topology, labels)?)
}
