//! A network in which the product's sockets meet the kernel's own TCP and UDP.
//!
//! Each node has a network [`Namespace`] whose only way out is a TUN device. The injector's `forwarder` threads carry IP
//! packets between the devices, and do to each what the boards say of its link. It needs root.

mod counting;
mod flow;
mod forwarder;
mod namespace;
mod packet;
mod settings;
mod steal;
mod strain;

use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use scree_base::NodeId;
use scree_faults::{ByNode, Lines};

use crate::board::Board;
pub use counting::counted;
pub use flow::{Flow, FlowFigures};
use forwarder::{Forwarder, Mailbox};
pub use namespace::Namespace;
pub use settings::Settings;
pub use strain::Strain;

/// The nodes follow it, by [`NodeId::index`].
const FIRST_IP: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// A further member's address is its end's, with its seat in these bits.
const SEAT_SHIFT: u32 = 21;
const LINK_PORT: u16 = 7000;
const REPORT_GAP: Duration = Duration::from_secs(1);

/// It runs until the process ends.
pub struct Network {
    settings: Settings,
    /// `None` for the seats that an end does not have.
    hosts: ByNode<Option<Host>>,
    /// One for each forwarder.
    mailboxes: Vec<Mailbox>,
    lines: Lines,
}

struct Host {
    node: NodeId,
    namespace: Namespace,
    device: File,
    board: Arc<Board>,
    neighbours: Vec<NodeId>,
    forwarder: usize,
}

impl Network {
    /// Takes each node's board and neighbours.
    pub fn start(
        settings: Settings,
        nodes: Vec<(NodeId, Arc<Board>, Vec<NodeId>)>,
        lines: Lines,
    ) -> Result<Arc<Network>> {
        let placement = settings.placement()?;
        let mut hosts = ByNode::new(nodes.len(), |_| None);
        for (node, board, neighbours) in nodes {
            let (namespace, device) = Namespace::create(ip(node), settings.mtu, !settings.no_offload)
                .context("the kernel network needs root, /dev/net/tun, `ip` and Linux 6.2")?;
            let forwarder = placement.forwarder_of(node);
            hosts[node.index()] = Some(Host { node, namespace, device, board, neighbours, forwarder });
        }
        let mailboxes = placement.forwarders.iter().map(|_| Mailbox::new()).collect::<Result<_>>()?;
        let network = Arc::new(Network { settings, hosts, mailboxes, lines });
        for (number, cores) in placement.forwarders.into_iter().enumerate() {
            if network.settings.steal_percent > 0 {
                steal::start(&cores, f64::from(network.settings.steal_percent) / 100.0)?;
            }
            Forwarder::spawn(network.clone(), number, cores)?;
        }
        if let Some(path) = network.settings.report.clone() {
            network.write_report(&path)?;
            let network = network.clone();
            std::thread::spawn(move || {
                while network.write_report(&path).is_ok() {
                    std::thread::sleep(REPORT_GAP);
                }
            });
        }
        Ok(network)
    }

    /// Where the node's process can [`Namespace::open`] it.
    pub fn namespace_path(&self, node: NodeId) -> PathBuf {
        self.host(node).namespace.path()
    }

    pub fn strain(&self) -> Strain {
        let unread = self.hosts.values().flatten().map(|host| host.namespace.dropped_packets()).sum();
        Strain::of(self.mailboxes.iter().map(Mailbox::tally), unread, self.settings.machines.is_some())
    }

    fn host(&self, node: NodeId) -> &Host {
        self.hosts[node.index()].as_ref().expect("only nodes of the mesh are named")
    }

    fn node_at(&self, ip: Ipv4Addr) -> Option<NodeId> {
        let offset = ip.to_bits().checked_sub(FIRST_IP.to_bits())?;
        let end = NodeId::from_index(offset as usize % (1 << SEAT_SHIFT));
        Some(self.hosts.get(end.member((offset >> SEAT_SHIFT).try_into().ok()?)?)?.as_ref()?.node)
    }

    fn write_report(&self, path: &Path) -> Result<()> {
        let draft = path.with_added_extension("draft");
        let text = serde_json::to_string_pretty(&self.strain())? + "\n";
        let outcome = fs::write(&draft, text).and_then(|()| fs::rename(draft, path));
        outcome.with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Where the node listens for its neighbours.
pub fn address(node: NodeId) -> SocketAddr {
    (ip(node), LINK_PORT).into()
}

/// If the thread fails it ends the process, and so the mesh.
fn spawn(name: String, work: impl FnOnce() -> Result<()> + Send + 'static) -> io::Result<()> {
    let thread = std::thread::Builder::new().name(name.clone()).spawn(move || {
        if let Err(error) = work() {
            eprintln!("scree-lab: the thread `{name}` failed: {error:#}");
            std::process::exit(2);
        }
    });
    thread.map(drop)
}

fn ip(node: NodeId) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_IP.to_bits() + node.end().index() as u32 + (u32::from(node.seat()) << SEAT_SHIFT))
}
