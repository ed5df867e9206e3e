//! The mesh that a workload is played against: started here for the purpose, or waiting on other hosts.

use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use scree_base::PublicKey;
use scree_mesh::Settings;

use super::{Play, Report};
use crate::hosts::{Coordinator, HostList, Hosts, Secret};
use crate::injector::{Client, Control, Local};
use crate::{Mesh, Retention};

/// A fresh mesh, however it was started.
pub struct Target<'a> {
    pub control: &'a dyn Control,
    pub sender_api: SocketAddr,
    pub receiver_api: SocketAddr,
    pub sender_admin: Client,
    pub root: PublicKey,
    pub startup: Duration,
}

impl Play<'_> {
    /// `program` is the `scree-lab` binary. The mesh lives in a temporary folder, and takes two copies of the stream,
    /// or of its last `keep_bytes`.
    pub fn on_this_machine(&self, program: &Path) -> Result<Report> {
        let dir =
            tempfile::Builder::new().prefix("scree-lab-").tempdir().context("cannot make a folder for the mesh")?;
        let retention = Retention { window: self.workload.load.window(), keep_bytes: self.keep_bytes };
        let settings = Settings { line_kbit_s: self.workload.line_kbit_s(), ..Settings::default() };
        let began = Instant::now();
        let mesh = Mesh::start(program, &self.workload.topology, dir.path(), &retention, settings)?;
        let addresses = &mesh.addresses;
        eprintln!("Watch it live at {}", addresses.sender_admin);
        self.against(&Target {
            control: &Local { client: Client::new(&addresses.injector), dir: dir.path().to_owned() },
            sender_api: addresses.sender_api,
            receiver_api: addresses.receiver_api,
            sender_admin: Client::new(&addresses.sender_admin),
            root: scree_node::key_file::read_public(&addresses.root_key)?,
            startup: began.elapsed(),
        })
    }

    /// Every host must have been started afresh, on this workload's topology and window and with the same `keep_bytes`.
    /// A narrow line is stated in their `--settings`.
    pub fn across(&self, hosts: &Hosts) -> Result<Report> {
        scree_node::process::raise_file_limit()?;
        let (began, topology) = (Instant::now(), &self.workload.topology);
        let secret = Secret::read(&hosts.files.secret)?;
        let list = HostList::read(&hosts.files.list, topology.relays)?;
        let ([sender_api, receiver_api], [sender_admin, _]) = (list.apis(), list.admins());
        self.against(&Target {
            control: &Coordinator::muster(list, &secret, topology, hosts.absent_max, &self.interrupt)?,
            sender_api,
            receiver_api,
            sender_admin: Client::new(&format!("http://{sender_admin}")),
            root: secret.root().public().signing,
            startup: began.elapsed(),
        })
    }
}
