//! Founds a mesh on free ports, starts it and ends it.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use anyhow::{Context, Result, bail};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};
use rustix::process::{self, Pid, Signal, WaitOptions};
use scree_base::{NodeId, Topology};
use scree_faults::{ENDS, Load, Members, write_topology};
use scree_mesh::Settings;
use serde::{Deserialize, Serialize};

use crate::kafka::{self, Brokers};
use crate::kernel;
use crate::tether::Tether;

const SEGMENT_BYTES_MIN: u64 = 4 << 20;

/// A running mesh. It ends when this is dropped, or when the thread that started it ends.
pub struct Mesh {
    pub addresses: Addresses,
    family: Family,
    _ports: Ports,
}

/// The content of `mesh.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Addresses {
    pub sender_api: SocketAddr,
    pub receiver_api: SocketAddr,
    pub sender_admin: String,
    pub receiver_admin: String,
    /// Of all members, by seat. The four above are the first member's.
    pub sender_apis: Vec<SocketAddr>,
    pub receiver_apis: Vec<SocketAddr>,
    pub sender_admins: Vec<String>,
    pub receiver_admins: Vec<String>,
    pub injector: String,
    pub root_key: PathBuf,
    #[serde(flatten)]
    pub kafka: Option<Brokers>,
}

/// How much of the stream the endpoints hold.
#[derive(clap::Args)]
pub struct Retention {
    /// How many messages may be accepted and not yet saved.
    #[arg(long, value_name = "MESSAGES", default_value_t = Load::WINDOW_DEFAULT)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    pub window: u64,
    /// Each endpoint prunes its log beyond this size. Without it, all is kept.
    #[arg(long, value_name = "BYTES")]
    pub keep_bytes: Option<u64>,
}

/// What a mesh can do without. It can be read from a topology file, which has only the labels and the streams.
#[derive(Default, serde::Deserialize)]
#[serde(default)]
pub struct Extras {
    #[serde(skip)]
    pub mesh: Settings,
    pub labels: scree_base::Labels,
    pub streams: std::collections::BTreeMap<String, scree_node::PlannedStream>,
}

/// What a node listens for. A relay has only its links, and only a group's member has peers.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Service {
    Links,
    Api,
    Admin,
    Peers,
}

/// The injector, which leads a process group that holds all nodes.
struct Family(Child);

/// Sockets that are bound and do not listen. The kernel gives their ports to nobody who asks for a free one and to no
/// outgoing connection, yet lets a node bind them by number. While the node is down, a call is refused as it should be.
#[derive(Default)]
struct Ports(Vec<OwnedFd>);

impl Mesh {
    /// `program` is the `scree-lab` binary. Returns once every node listens.
    pub fn start(
        program: &Path,
        topology: &Topology,
        members: Members,
        dir: &Path,
        retention: &Retention,
        Extras { mesh, labels, streams }: Extras,
        has_kafka: bool,
    ) -> Result<Mesh> {
        // The launcher and the injector hold a few files for each node.
        scree_node::process::raise_file_limit()?;
        let (dir, mut ports) = (std::path::absolute(dir)?, Ports::default());
        let is_kernel_network = kernel::Settings::from_environment()?.is_some();
        let plan = retention.plan(topology, members, |node, service| match service {
            Service::Links if is_kernel_network => Ok(kernel::address(node)),
            _ => ports.reserve(),
        })?;
        let plan = scree::Plan { mesh, labels, streams, ..plan };
        scree::init(&dir, &plan)?;
        write_topology(&dir, topology, members)?;
        let kafka =
            has_kafka.then(|| kafka::configure(&dir, members, plan.streams.keys(), || ports.reserve())).transpose()?;

        let mut family = Family::start(program, &dir)?;
        let apis = |end| Vec::from_iter(members.of(end).map(|member| plan.apis[&member]));
        let admins = |end| Vec::from_iter(members.of(end).map(|member| format!("http://{}", plan.admins[&member])));
        let ([sender_apis, receiver_apis], [sender_admins, receiver_admins]) = (ENDS.map(apis), ENDS.map(admins));
        let addresses = Addresses {
            sender_api: sender_apis[0],
            receiver_api: receiver_apis[0],
            sender_admin: sender_admins[0].clone(),
            receiver_admin: receiver_admins[0].clone(),
            sender_apis,
            receiver_apis,
            sender_admins,
            receiver_admins,
            injector: format!("http://{}", family.injector_address()?),
            root_key: scree_node::root_key_path(&dir),
            kafka,
        };
        addresses.publish(&dir)?;
        Ok(Mesh { addresses, family, _ports: ports })
    }

    /// Fails once the injector has ended, which takes the nodes with it.
    pub fn check(&mut self) -> Result<()> {
        match self.family.0.try_wait()? {
            Some(status) => bail!("the injector ended ({status})"),
            None => Ok(()),
        }
    }
}

impl Addresses {
    pub const FILE: &str = "mesh.json";

    /// Of every member.
    pub(crate) fn apis(&self) -> BTreeMap<NodeId, SocketAddr> {
        by_member([&self.sender_apis, &self.receiver_apis])
    }

    pub(crate) fn admins(&self) -> BTreeMap<NodeId, String> {
        by_member([&self.sender_admins, &self.receiver_admins])
    }

    /// The file appears whole, since its appearance tells others that the mesh is up.
    fn publish(&self, dir: &Path) -> Result<()> {
        let path = dir.join(Addresses::FILE);
        let draft = path.with_extension("draft");
        fs::write(&draft, serde_json::to_string_pretty(self)? + "\n")?;
        Ok(fs::rename(draft, path)?)
    }
}

impl Retention {
    pub(crate) fn plan(
        &self,
        topology: &Topology,
        members: Members,
        mut address_of: impl FnMut(NodeId, Service) -> Result<SocketAddr>,
    ) -> Result<scree::Plan> {
        let mut addresses = |service| {
            let offers = |node: &NodeId| match service {
                Service::Links => true,
                Service::Api | Service::Admin => !node.is_relay(),
                Service::Peers => !node.is_relay() && !members.is_lone(),
            };
            let nodes = members.and_relays(topology).filter(offers);
            nodes.map(|node| Ok((node, address_of(node, service)?))).collect::<Result<_>>()
        };
        let Retention { window: window_messages, keep_bytes } = *self;
        let usual = scree_stream::Settings::default();
        // Only whole segments are pruned, and each member begins by filling two with zeros.
        let segment_bytes = keep_bytes.unwrap_or(u64::MAX).clamp(SEGMENT_BYTES_MIN, usual.segment_bytes);
        Ok(scree::Plan {
            topology: topology.clone(),
            labels: Default::default(),
            addresses: addresses(Service::Links)?,
            apis: addresses(Service::Api)?,
            admins: addresses(Service::Admin)?,
            peer_addresses: addresses(Service::Peers)?,
            streams: Default::default(),
            // Its producers resume from the counts, so that no resend makes up for a loss.
            stream: scree_stream::Settings {
                window_messages,
                keep_bytes,
                segment_bytes,
                allow_plain_counts: true,
                ..usual
            },
            mesh: Default::default(),
        })
    }
}

impl Family {
    fn start(program: &Path, dir: &Path) -> Result<Family> {
        // Orphaned nodes become our children, so that we can wait for their end.
        process::set_child_subreaper(Some(process::getpid()))?;
        let mut command = Tether::command(program, "injector");
        command.arg("--dir").arg(dir).stdin(Stdio::null()).stdout(Stdio::piped()).process_group(0);
        Ok(Family(command.spawn().context("cannot start the injector")?))
    }

    /// The injector prints it once all nodes are up.
    fn injector_address(&mut self) -> Result<SocketAddr> {
        let mut line = String::new();
        BufReader::new(self.0.stdout.take().expect("it is piped")).read_line(&mut line)?;
        line.trim().parse().ok().context("the mesh did not come up")
    }
}

impl Drop for Family {
    fn drop(&mut self) {
        let group = Pid::from_child(&self.0);
        process::kill_process_group(group, Signal::KILL).ok();
        while let Ok(_) | Err(Errno::INTR) = process::waitpgid(group, WaitOptions::empty()) {}
    }
}

impl Ports {
    fn reserve(&mut self) -> Result<SocketAddr> {
        let socket = net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        net::bind(&socket, &SocketAddr::from((Ipv4Addr::LOCALHOST, 0))).context("cannot find a free port")?;
        // Set only after the bind, so that no kernel can take it as leave to pick a port that is already shared.
        net::sockopt::set_socket_reuseaddr(&socket, true)?;
        let address = net::getsockname(&socket)?.try_into()?;
        self.0.push(socket);
        // A node takes the same number for UDP, where another program may have it.
        if UdpSocket::bind(address).is_err_and(|error| error.kind() == ErrorKind::AddrInUse) {
            return self.reserve();
        }
        Ok(address)
    }
}

fn by_member<T: Clone>(lists: [&[T]; 2]) -> BTreeMap<NodeId, T> {
    ENDS.into_iter().zip(lists).flat_map(|(end, list)| end.seats().zip(list.iter().cloned())).collect()
}
