//! A small mesh of plain `scree` processes on loopback: two paths, through r0 and r1 or through r2 and r3.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU16, Ordering::SeqCst};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::system::{self, ENDPOINTS, FURTHER_STREAMS, MAIN, RECEIVER, SENDER, program, run, wait_until};

pub const RELAYS: [&str; 4] = ["r0", "r1", "r2", "r3"];
/// Ten for the mesh, and the rest for a second sender.
const PORTS: u16 = 16;

pub struct Mesh {
    dir: PathBuf,
    first_port: u16,
    processes: BTreeMap<String, Child>,
    mounts: Vec<PathBuf>,
    /// For the nodes that start from now on.
    pub environment: Vec<(&'static str, PathBuf)>,
    /// The warnings that only this drill's clients cause on purpose.
    pub provoked: &'static [&'static str],
}

impl Mesh {
    /// `streams` are as the topology has them.
    pub fn init(dir: &Path, streams: &Value) -> Result<Mesh> {
        let links = [[SENDER, "r0"], ["r0", "r1"], ["r1", RECEIVER], [SENDER, "r2"], ["r2", "r3"], ["r3", RECEIVER]];
        let (topology, first_port) = (dir.join("topology.json"), free_ports());
        fs::write(&topology, json!({"relays": RELAYS.len(), "links": links, "streams": streams}).to_string())?;
        let mut init = program("scree")?;
        init.args(["init", "--first-port", &first_port.to_string(), "--topology"]).arg(topology).arg("--dir").arg(dir);
        run(&mut init)?;
        let mesh = Mesh {
            dir: dir.to_owned(),
            first_port,
            processes: BTreeMap::new(),
            mounts: Vec::new(),
            environment: Vec::new(),
            provoked: &[],
        };
        // The producers resume from the counts.
        let further = streams.as_object().into_iter().flatten().map(|(name, _)| format!("endpoint.streams.{name}"));
        for table in further.chain(["endpoint".to_owned()]) {
            let key = format!("{table}.stream.allow_plain_counts");
            ENDPOINTS.iter().try_for_each(|node| mesh.configure(node, &key, true))?;
        }
        Ok(mesh)
    }

    /// Addresses that `init` left unused.
    pub fn spare_addresses(&self) -> [String; 4] {
        [1, 2, 3, 4].map(|back| format!("127.0.0.1:{}", self.first_port + PORTS - back))
    }

    pub fn api(&self, node: &str) -> String {
        self.service(node, "api")
    }

    pub fn admin(&self, node: &str) -> String {
        self.service(node, "admin")
    }

    pub fn status(&self, node: &str) -> Value {
        system::status(&format!("http://{}", self.admin(node)))
    }

    pub fn await_status(&self, node: &str, what: &str, holds: impl Fn(&Value) -> bool) -> Result<()> {
        wait_until(&format!("the {node} {what}"), || holds(&self.status(node)))
    }

    pub fn await_finding(&self, node: &str, reason: &str) -> Result<()> {
        wait_until(&format!("the {node} finds {reason}"), || self.has_finding(node, reason))
    }

    pub fn has_finding(&self, node: &str, reason: &str) -> bool {
        self.status(node)["findings"].as_array().is_some_and(|all| all.iter().any(|found| found["reason"] == reason))
    }

    pub fn await_two_copies(&self) -> Result<()> {
        system::await_verdict_despite(&self.admin(SENDER), self.provoked).map(drop)
    }

    /// Sets a dotted key in a node's config, for its next start.
    pub fn configure(&self, node: &str, key: &str, value: impl Into<toml::Value>) -> Result<()> {
        let mut config = self.config(node)?;
        let (tables, last) = key.rsplit_once('.').unwrap_or(("", key));
        let mut table = &mut config;
        for name in tables.split_terminator('.') {
            table = table.get_mut(name).and_then(toml::Value::as_table_mut).with_context(|| format!("no {key}"))?;
        }
        table.insert(last.to_owned(), value.into());
        Ok(fs::write(self.path(node, "config.toml"), config.to_string())?)
    }

    pub fn configure_both(&self, setting: &str, value: impl Into<toml::Value> + Copy) -> Result<()> {
        ENDPOINTS.iter().try_for_each(|node| self.configure(node, &format!("endpoint.stream.{setting}"), value))
    }

    pub fn start_all(&mut self) -> Result<()> {
        self.start_each(&RELAYS)?;
        self.start_each(&ENDPOINTS)
    }

    pub fn start_each(&mut self, nodes: &[&str]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.start(node))
    }

    pub fn kill_each(&mut self, nodes: &[&str]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.kill(node))
    }

    pub fn start(&mut self, node: &str) -> Result<()> {
        let config = self.config(node)?;
        let role = config["node"]
            .as_str()
            .and_then(|name| name.split('.').next())
            .filter(|name| ENDPOINTS.contains(name))
            .unwrap_or("relay");
        let log = File::options().create(true).append(true).open(self.path(node, "log"))?;
        let mut command = program("scree")?;
        command.args([role, "--config"]).arg(self.path(node, "config.toml")).envs(self.environment.clone());
        self.processes.insert(node.to_owned(), command.stderr(log).spawn()?);
        Ok(())
    }

    /// Fails if the node has already died by itself.
    pub fn kill(&mut self, node: &str) -> Result<()> {
        let mut child = self.processes.remove(node).with_context(|| format!("{node} is not running"))?;
        ensure!(child.try_wait()?.is_none(), "{node} had died by itself");
        child.kill()?;
        child.wait()?;
        Ok(())
    }

    /// Like `kill`, for a node that may have given up by itself.
    pub fn discard(&mut self, node: &str) -> Result<()> {
        self.take_failure(node)?.map_or_else(|| self.kill(node), |_| Ok(()))
    }

    pub fn restart(&mut self, node: &str) -> Result<()> {
        self.kill(node)?;
        self.start(node)
    }

    pub fn restart_empty(&mut self, node: &str) -> Result<()> {
        self.kill(node)?;
        self.wipe(node)?;
        self.start(node)
    }

    pub fn reload(&self, node: &str) -> Result<()> {
        system::reload(self.processes[node].id(), &self.path(node, "log"))
    }

    /// The last line of its log, once the process has failed by itself.
    pub fn take_failure(&mut self, node: &str) -> Result<Option<String>> {
        let child = self.processes.get_mut(node).with_context(|| format!("{node} is not running"))?;
        let Some(exit) = child.try_wait()? else { return Ok(None) };
        ensure!(exit.code() == Some(1), "{node} ended with {exit}");
        self.processes.remove(node);
        Ok(Some(fs::read_to_string(self.path(node, "log"))?.lines().last().unwrap_or_default().to_owned()))
    }

    pub fn signal(&self, node: &str, signal: Signal) -> Result<()> {
        system::signal(self.processes[node].id(), signal)
    }

    /// The most memory that the process has held so far.
    pub fn peak_mib(&self, node: &str) -> Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.processes[node].id()))?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("the process is dead")?;
        Ok(line.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
    }

    pub fn path(&self, node: &str, name: &str) -> PathBuf {
        self.dir.join(node).join(name)
    }

    /// Copies a dead node's whole folder to another name, in place of what was there.
    pub fn copy(&self, from: &str, to: &str) -> Result<()> {
        run(Command::new("rm").arg("-rf").arg(self.dir.join(to)))?;
        run(Command::new("cp").arg("-a").arg(self.dir.join(from)).arg(self.dir.join(to)))
    }

    /// The same for a copy that is to pass for the original, as a snapshot of its disk would, and so waits for no neighbour.
    pub fn snapshot(&self, from: &str, to: &str) -> Result<()> {
        self.copy(from, to)?;
        let [config, charter] = ["config.toml", "charter"].map(|name| self.path(to, name));
        run(program("scree")?.arg("install").arg("--config").arg(config).arg("--charter").arg(charter))
    }

    /// A new machine for a member, with no key or charter yet, an empty data folder and the config of a peer.
    /// Gives where it is to listen for relays, and for its peers.
    pub fn set_up_member(&self, member: &str, peer: &str) -> Result<[String; 2]> {
        run(Command::new("rm").arg("-rf").arg(self.dir.join(member)))?;
        fs::create_dir_all(self.path(member, "data"))?;
        for name in ["config.toml", "root.pub"] {
            fs::copy(self.path(peer, name), self.path(member, name))?;
        }
        for file in self.further_streams(peer).map(|(name, ..)| format!("{name}.stream")) {
            fs::copy(self.path(peer, &file), self.path(member, &file))?;
        }
        let [listen, api, admin, for_peers] = free_addresses();
        let settings = [("node", member), ("listen", &listen), ("endpoint.api", &api), ("endpoint.admin", &admin)];
        settings.into_iter().try_for_each(|(key, value)| self.configure(member, key, value))?;
        Ok([listen, for_peers])
    }

    /// Puts a dead endpoint's whole machine back, with its anchor. The witness's producers have no bookmarks.
    pub fn put_back(&self, copy: &str, node: &str) -> Result<()> {
        self.copy(copy, node)?;
        let mut sent = self.further_streams(node).chain([(MAIN, SENDER, "")]).filter(|(_, from, _)| *from == node);
        sent.try_for_each(|(name, ..)| self.reinstate_in(name, node, "--allow-plain-clients"))
    }

    fn further_streams(&self, node: &str) -> impl Iterator<Item = (&'static str, &'static str, &'static str)> {
        FURTHER_STREAMS.into_iter().filter(move |(name, ..)| self.path(node, &format!("{name}.stream")).exists())
    }

    /// Puts back only the data folder.
    pub fn restore(&self, copy: &str, node: &str) -> Result<()> {
        self.copy(&format!("{copy}/data"), &format!("{node}/data"))
    }

    pub fn reinstate(&self, node: &str, order: &str) -> Result<()> {
        self.reinstate_in(MAIN, node, order)
    }

    fn reinstate_in(&self, stream: &str, node: &str, order: &str) -> Result<()> {
        let options = if stream == MAIN { &[][..] } else { &["--stream", stream] };
        run(program("scree")?
            .arg("reinstate")
            .args(options)
            .args([order, "--config"])
            .arg(self.path(node, "config.toml")))
    }

    /// Submits what the running sender has set aside, if anything.
    pub fn salvage(&self) -> Result<()> {
        let options = ["salvage", "--submit", "--at", &self.admin(SENDER), "--config"];
        run(program("scree")?.args(options).arg(self.path(SENDER, "config.toml")))
    }

    pub fn wipe(&self, node: &str) -> Result<()> {
        fs::remove_dir_all(self.path(node, "data"))?;
        Ok(fs::create_dir(self.path(node, "data"))?)
    }

    /// The data files with this extension, in order of name.
    pub fn files(&self, node: &str, extension: &str) -> Result<Vec<PathBuf>> {
        let all = fs::read_dir(self.path(node, "data"))?.filter_map(|entry| Some(entry.ok()?.path()));
        let mut files: Vec<_> = all.filter(|path| path.extension().is_some_and(|found| found == extension)).collect();
        files.sort();
        Ok(files)
    }

    /// Moves a dead node's data to a file system of its own.
    pub fn mount_small_disk(&mut self, node: &str, mib: u64) -> Result<()> {
        let (data, aside) = (self.path(node, "data"), self.path(node, "aside"));
        fs::rename(&data, &aside)?;
        fs::create_dir(&data)?;
        run(Command::new("mount").args(["-t", "tmpfs", "-o", &format!("size={mib}m"), "tmpfs"]).arg(&data))
            .context("this drill mounts a file system: run it as root, or under `unshare -rm`")?;
        self.mounts.push(data.clone());
        run(Command::new("cp").arg("-aT").arg(aside).arg(data))
    }

    pub fn config(&self, node: &str) -> Result<toml::Table> {
        Ok(fs::read_to_string(self.path(node, "config.toml"))?.parse()?)
    }

    fn service(&self, node: &str, key: &str) -> String {
        let config = self.config(node).expect("init wrote a config");
        config["endpoint"][key].as_str().expect("an address is a string").to_owned()
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        for child in self.processes.values_mut() {
            child.kill().and_then(|()| child.wait()).ok();
        }
        for mount in &self.mounts {
            run(Command::new("umount").arg(mount)).ok();
        }
    }
}

pub fn free_addresses() -> [String; 4] {
    let first = free_ports();
    [0, 1, 2, 3].map(|offset| format!("127.0.0.1:{}", first + offset))
}

/// Below the ephemeral range, so that no outgoing connection takes the port of a node that is down.
fn free_ports() -> u16 {
    static BLOCKS_TRIED: AtomicU16 = AtomicU16::new(0);
    let own_range = 20_000 + (std::process::id() % 20) as u16 * 500;
    loop {
        let first = own_range + BLOCKS_TRIED.fetch_add(1, SeqCst) * PORTS;
        if (first..first + PORTS).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok()) {
            return first;
        }
    }
}
