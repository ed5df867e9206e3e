//! A small mesh of real processes.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Seek, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use itertools::Itertools;
use rustix::process::{Pid, Signal, kill_process};
use scree_base::NodeId;
use scree_node::Config;
use tempfile::TempDir;

/// Two routes of two relays each.
const TOPOLOGY: &str = r#"{"relays": 4, "links": [
    ["sender", "r0"], ["r0", "r1"], ["r1", "receiver"], ["sender", "r2"], ["r2", "r3"], ["r3", "receiver"]]}"#;
pub const NODES: [&str; 6] = ["r0", "r1", "r2", "r3", "receiver", "sender"];
/// With one for a relay that joins.
const PORTS: u16 = 11;
/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Mesh {
    pub first_port: u16,
    /// Further addresses on the producers' list.
    pub spare_senders: Vec<SocketAddr>,
    pub links: &'static str,
    nodes: BTreeMap<&'static str, Process>,
    dir: TempDir,
}

impl Mesh {
    pub fn empty(links: &'static str) -> Mesh {
        let mesh = Mesh {
            first_port: free_ports(),
            spare_senders: Vec::new(),
            links,
            nodes: BTreeMap::new(),
            dir: tempfile::tempdir().unwrap(),
        };
        fs::write(mesh.path("topology.json"), TOPOLOGY).unwrap();
        mesh
    }

    pub fn init() -> Mesh {
        let mesh = Mesh::empty("tcp");
        mesh.succeed(&format!("init --topology topology.json --dir . --first-port {}", mesh.first_port), "");
        mesh
    }

    pub fn running() -> Mesh {
        let mut mesh = Mesh::init();
        mesh.start_all();
        mesh
    }

    pub fn start_all(&mut self) {
        NODES.into_iter().for_each(|node| self.start(node));
    }

    pub fn start(&mut self, node: &'static str) {
        self.spawn(node);
        wait_until(&format!("{node} listens"), || {
            ["serving", "relaying"].iter().any(|word| self.log(node).contains(word))
        });
    }

    /// Returns at once, as a service manager does.
    pub fn spawn(&mut self, node: &'static str) {
        let role = ["sender", "receiver"].into_iter().find(|end| node.contains(end)).unwrap_or("relay");
        let links = self.links;
        let mut command = self.command(&format!("{role} --config {node}/config.toml --links {links}"));
        let log = fs::File::create(self.path(&format!("{node}.log"))).unwrap();
        self.nodes.insert(node, Process(command.stderr(log).spawn().unwrap()));
    }

    /// Waits until the node has logged `outcome`.
    #[track_caller]
    pub fn hang_up(&self, node: &str, outcome: &str) {
        let before = self.log(node).len();
        kill_process(Pid::from_child(&self.nodes[node].0), Signal::HUP).unwrap();
        wait_until(&format!("{node} says {outcome}"), || self.log(node)[before..].contains(outcome));
    }

    /// Since its last start.
    pub fn log(&self, node: &str) -> String {
        fs::read_to_string(self.path(&format!("{node}.log"))).unwrap()
    }

    pub fn copy_folder(&self, from: &Path, to: &Path) {
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    }

    pub fn kill(&mut self, node: &str) {
        self.nodes.remove(node).unwrap();
    }

    pub fn process(&mut self, node: &str) -> &mut Child {
        &mut self.nodes.get_mut(node).unwrap().0
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn config(&self, node: &str) -> Config {
        Config::load(&self.path(&format!("{node}/config.toml"))).unwrap()
    }

    pub fn configure(&self, node: &str, change: impl FnOnce(&mut Config)) {
        let mut config = self.config(node);
        change(&mut config);
        fs::write(self.path(&format!("{node}/config.toml")), toml::to_string(&config).unwrap()).unwrap();
    }

    pub fn configure_stream(&self, change: impl Fn(&mut scree_stream::Settings)) {
        for node in ["sender", "receiver"] {
            self.configure(node, |config| change(&mut config.endpoint.as_mut().unwrap().stream));
        }
    }

    pub fn api(&self, node: &str) -> SocketAddr {
        self.config(node).endpoint.unwrap().api
    }

    /// Of all members of that end, with commas between them.
    pub fn apis(&self, end: &str) -> String {
        let members = end.parse::<NodeId>().unwrap().seats().map(|member| member.to_string());
        members
            .filter(|member| self.path(member).join("config.toml").exists())
            .map(|member| self.api(&member))
            .chain(self.spare_senders.iter().copied().filter(|_| end == "sender"))
            .join(",")
    }

    /// Returns the status code and the body.
    pub fn get(&self, node: &str, path: &str) -> (u16, String) {
        let (code, body) = self.get_bytes(node, path);
        (code, String::from_utf8(body).unwrap())
    }

    pub fn get_bytes(&self, node: &str, path: &str) -> (u16, Vec<u8>) {
        let mut admin = TcpStream::connect(self.config(node).endpoint.unwrap().admin).unwrap();
        let mut response = Vec::new();
        admin.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        admin.read_to_end(&mut response).unwrap();
        let body = response.split_off(response.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4);
        (String::from_utf8(response).unwrap().split(' ').nth(1).unwrap().parse().unwrap(), body)
    }

    pub fn status(&self, node: &str) -> serde_json::Value {
        serde_json::from_str(&self.get(node, "/status").1).unwrap()
    }

    /// Waits until `scree status` gives just these reasons, and returns its exit code and its words.
    #[track_caller]
    pub fn await_findings(&self, node: &str, reasons: &[&str]) -> (i32, String) {
        let command = format!("status --json --at {}", self.config(node).endpoint.unwrap().admin);
        let mut verdict = (0, String::new());
        wait_until(&format!("the {node} finds {reasons:?}"), || {
            let output = self.run(&command, "");
            let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
            let each = |field| status["findings"].as_array().unwrap().iter().map(move |it| it[field].as_str().unwrap());
            verdict = (output.status.code().unwrap(), each("words").collect());
            each("reason").eq(reasons.iter().copied())
        });
        verdict
    }

    /// Runs in the mesh's folder. Clients are pointed at the mesh, unless they are given an address.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_scree"));
        // All the words after that are the program's.
        let (arguments, program) = arguments.split_at(arguments.find("--exec ").unwrap_or(arguments.len()));
        command.current_dir(self.dir.path()).args(arguments.split_whitespace()).stdin(Stdio::null());
        match arguments.split(' ').next() {
            _ if arguments.contains("--to ") || arguments.contains("--at ") => &mut command,
            Some("send") => command.arg(format!("--to={}", self.apis("sender"))),
            Some("read" | "confirm" | "reset-reader") => command.arg(format!("--at={}", self.apis("receiver"))),
            _ => &mut command,
        };
        command.args(program.split_whitespace());
        command
    }

    /// Returns the standard output.
    #[track_caller]
    pub fn succeed(&self, arguments: &str, input: &str) -> String {
        let output = self.run(arguments, input);
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Returns the whole complaint.
    #[track_caller]
    pub fn fail(&self, arguments: &str, input: &str, complaint: &str) -> String {
        let output = self.run(arguments, input);
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(1) && stderr.contains(complaint), "{arguments}: {stderr}");
        stderr
    }

    pub fn run(&self, arguments: &str, input: impl AsRef<[u8]>) -> Output {
        let mut stdin = tempfile::tempfile().unwrap();
        stdin.write_all(input.as_ref()).and_then(|()| stdin.rewind()).unwrap();
        self.command(arguments).stdin(stdin).output().unwrap()
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        for node in self.nodes.keys().filter(|_| std::thread::panicking()) {
            eprintln!("the log of {node}:\n{}", self.log(node));
        }
    }
}

/// Killed when dropped.
pub struct Process(pub Child);

impl Process {
    /// A command whose input stays open.
    pub fn start(mesh: &Mesh, arguments: &str) -> Process {
        Process(mesh.command(arguments).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap())
    }

    pub fn feed(&mut self, input: &str) {
        self.0.stdin.as_mut().unwrap().write_all(input.as_bytes()).unwrap();
    }

    /// Waits for it to end by itself, and returns its exit code and its standard error.
    #[track_caller]
    pub fn end(&mut self) -> (Option<i32>, String) {
        wait_until("the command ends", || self.0.try_wait().unwrap().is_some());
        let stderr = self.0.stderr.take().map(std::io::read_to_string);
        (self.0.wait().unwrap().code(), stderr.transpose().unwrap().unwrap_or_default())
    }

    #[track_caller]
    pub fn succeed(&mut self) {
        self.0.stdin.take();
        let (code, stderr) = self.end();
        assert_eq!(code, Some(0), "{stderr}");
    }

    #[track_caller]
    pub fn fail(&mut self, complaint: &str) -> String {
        let (code, stderr) = self.end();
        assert!(code == Some(1) && stderr.contains(complaint), "{stderr}");
        stderr
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// One line of about a kilobyte for each number.
pub fn lines(numbers: RangeInclusive<u32>) -> String {
    numbers.map(|number| format!("{number:09} ").repeat(100) + "\n").collect()
}

#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Below the range that the kernel deals out, so that the ports stay free while a node is down.
fn free_ports() -> u16 {
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    // A run takes some 200 ranges, and the last start leaves room for 900.
    let own_range = 10_000 + (std::process::id() % 12) as u16 * 90 * (PORTS + 1);
    let mut candidates = std::iter::repeat_with(|| own_range + TAKEN.fetch_add(PORTS + 1, Ordering::Relaxed));
    // Not by binding, since a child of another test could inherit that socket and hold the port a moment longer.
    let is_free = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
    // One more port is held until this process ends, so that no other run takes the range while its nodes are down.
    let reserve = |port| TcpListener::bind(("127.0.0.1", port)).map(std::mem::forget).is_ok();
    candidates.find(|&first| reserve(first + PORTS) && (first..first + PORTS).all(is_free)).unwrap()
}

/// The command that a stop's words advise.
#[track_caller]
pub fn advised_order(words: &str) -> &str {
    words[words.find("reinstate --overrule --stop").expect("it names the stop")..].split('`').next().unwrap()
}
