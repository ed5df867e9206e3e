//! The mesh that a workload is played against: started here for the purpose, or waiting on other hosts.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use scree_base::{NodeId, PublicKey};
use scree_mesh::Settings;

use super::{Play, Report};
use crate::hosts::{Coordinator, HostList, Hosts, Secret};
use crate::injector::{Client, Control, Local};
use crate::launcher::Service;
use crate::{Extras, Mesh, Retention};

/// A fresh mesh, however it was started.
pub struct Target<'a> {
    pub control: &'a dyn Control,
    /// Of every member.
    pub apis: BTreeMap<NodeId, SocketAddr>,
    admins: BTreeMap<NodeId, String>,
    pub root: PublicKey,
    pub startup: Duration,
}

impl Target<'_> {
    pub fn admin(&self, member: NodeId) -> Client {
        Client::new(&self.admins[&member])
    }
}

impl Play<'_> {
    /// `program` is the `scree-lab` binary. The mesh lives in a temporary folder, where each member keeps the stream,
    /// or its last `keep_bytes`. The load goes on `main`, and any further streams are left to other clients.
    pub fn on_this_machine(&self, program: &Path, extras: Extras) -> Result<Report> {
        let dir =
            tempfile::Builder::new().prefix("scree-lab-").tempdir().context("cannot make a folder for the mesh")?;
        let retention = Retention { window: self.workload.load.window(), keep_bytes: self.keep_bytes };
        let settings = Settings { line_kbit_s: self.workload.line_kbit_s(), ..Settings::default() };
        let began = Instant::now();
        let mesh = Mesh::start(
            program,
            &self.workload.topology,
            self.workload.members,
            dir.path(),
            &retention,
            Extras { mesh: settings, ..extras },
            false,
        )?;
        let addresses = &mesh.addresses;
        eprintln!("Watch it live at {}", addresses.sender_admins.join(" or "));
        self.against(&Target {
            control: &Local { client: Client::new(&addresses.injector), dir: dir.path().to_owned() },
            apis: addresses.apis(),
            admins: addresses.admins(),
            root: scree_node::key_file::read_public(&addresses.root_key)?,
            startup: began.elapsed(),
        })
    }

    /// Every host must have been started afresh, on this workload's topology and window and with the same `keep_bytes`.
    /// A narrow line is stated in their `--settings`.
    pub fn across(&self, hosts: &Hosts) -> Result<Report> {
        scree_node::process::raise_file_limit()?;
        let (began, topology, members) = (Instant::now(), &self.workload.topology, self.workload.members);
        let secret = Secret::read(&hosts.files.secret)?;
        let list = HostList::read(&hosts.files.list, topology.relays, members)?;
        let apis = members.of_both_ends().map(|it| (it, list.address(it, Service::Api))).collect();
        let admins = members.of_both_ends().map(|it| (it, format!("http://{}", list.address(it, Service::Admin))));
        let admins = admins.collect();
        self.against(&Target {
            control: &Coordinator::muster(list, &secret, topology, hosts.absent_max, &self.interrupt)?,
            apis,
            admins,
            root: secret.root().public().signing,
            startup: began.elapsed(),
        })
    }
}
