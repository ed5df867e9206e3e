//! One node's process, through all its incarnations.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use scree_base::NodeId;
use scree_node::Config;

use super::Client;
use crate::board::{Board, Gauge};
use crate::tether::Tether;

/// Still the injector's own code if a build has replaced the file meanwhile.
const PROGRAM: &str = "/proc/self/exe";
/// Room for an endpoint to check a long log, on a machine that is starting thousands of others.
const START_WAIT_MAX: Duration = Duration::from_secs(100);
/// Far more than a leader needs to hand over.
const EXIT_WAIT_MAX: Duration = Duration::from_secs(30);
const POLL_GAP: Duration = Duration::from_millis(1);
/// Of the log of a node that ended by itself.
const LAST_WORDS_LINES: usize = 5;

pub struct Process {
    pub board: Arc<Board>,
    /// In the kernel network.
    pub namespace: Option<PathBuf>,
    node: NodeId,
    mesh_dir: PathBuf,
    lines: PathBuf,
    gang: PathBuf,
    /// An event counter, which the node has as its standard input.
    doorbell: File,
    child: Option<Child>,
    /// [`Gauge::Starts`] as it was at the last spawn.
    starts_before: u64,
}

impl Process {
    pub fn new(mesh_dir: &Path, node: NodeId, links: usize, lines: PathBuf, gang: PathBuf) -> Result<Process> {
        let (board, doorbell) = (Arc::new(Board::create(links)?), eventfd(0, EventfdFlags::CLOEXEC)?.into());
        Ok(Process {
            board,
            namespace: None,
            node,
            mesh_dir: mesh_dir.to_owned(),
            lines,
            gang,
            doorbell,
            child: None,
            starts_before: 0,
        })
    }

    pub fn is_alive(&self) -> bool {
        self.child.is_some()
    }

    /// Follow it with [`Process::await_start`]. In between, other nodes can be started too.
    pub fn spawn(&mut self) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.log_path())?;
        let mut command = Tether::command(Path::new(PROGRAM), "node");
        command.arg0("scree-lab").arg("--dir").arg(&self.mesh_dir).arg("--gang").arg(&self.gang);
        command.arg("--board").arg(self.board.path()).arg("--lines").arg(&self.lines).arg(self.node.to_string());
        if let Some(namespace) = &self.namespace {
            command.arg("--namespace").arg(namespace);
        }
        command.stdin(self.doorbell.try_clone()?).stdout(log.try_clone()?).stderr(log);
        self.starts_before = self.board.get(Gauge::Starts);
        let child = self.child.insert(command.spawn().with_context(|| format!("cannot start {}", self.node))?);
        self.board.set(Gauge::Pid, child.id().into());
        Ok(())
    }

    pub fn await_start(&mut self) -> Result<()> {
        let began = Instant::now();
        while self.board.get(Gauge::Starts) == self.starts_before {
            if let Some(obituary) = self.reap() {
                bail!(obituary);
            }
            ensure!(began.elapsed() < START_WAIT_MAX, "{} is not up after {START_WAIT_MAX:?}", self.node);
            std::thread::sleep(POLL_GAP);
        }
        Ok(())
    }

    /// Makes a sleeping node look at its board.
    pub fn ring(&self) -> Result<()> {
        Ok((&self.doorbell).write_all(&1u64.to_ne_bytes())?)
    }

    /// A dead node ignores it.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(self.child.iter().try_for_each(|child| kill_process(Pid::from_child(child), signal))?)
    }

    pub fn await_stop(&self) -> Result<()> {
        if let Some(child) = &self.child {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(child)), options))?;
        }
        Ok(())
    }

    pub fn await_end(&mut self) -> Result<()> {
        if let Some(mut child) = self.child.take() {
            child.wait()?;
            self.board.set(Gauge::Pid, 0);
        }
        Ok(())
    }

    /// Like [`Process::await_end`], for a node that was only asked to end.
    pub fn await_exit(&mut self) -> Result<()> {
        let began = Instant::now();
        while self.child.as_mut().map(Child::try_wait).transpose()? == Some(None) {
            ensure!(began.elapsed() < EXIT_WAIT_MAX, "{} still runs {EXIT_WAIT_MAX:?} after SIGTERM", self.node);
            std::thread::sleep(POLL_GAP);
        }
        self.await_end()
    }

    /// Returns once another member leads.
    pub fn hand_over(&self) -> Result<()> {
        let config = Config::load(&scree_node::config_path(&self.mesh_dir, self.node))?;
        let admin = Client::new(&format!("http://{}", config.endpoint.context("a relay leads nothing")?.admin));
        admin.post("/group/handover", &[]).map(drop).with_context(|| format!("{} did not hand over", self.node))
    }

    /// If the node has ended by itself, says how.
    pub fn reap(&mut self) -> Option<String> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        self.board.set(Gauge::Pid, 0);
        Some(self.obituary(status))
    }

    fn obituary(&self, status: ExitStatus) -> String {
        let log = fs::read_to_string(self.log_path()).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let last_words = lines[lines.len().saturating_sub(LAST_WORDS_LINES)..].join("\n");
        format!("{} ended by itself ({status}). Its log ends:\n{last_words}", self.node)
    }

    fn log_path(&self) -> PathBuf {
        scree_node::config_path(&self.mesh_dir, self.node).with_file_name("log")
    }
}
