//! The product's programs and admin address, used as an operator would.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub const SENDER: &str = "sender";
pub const RECEIVER: &str = "receiver";
pub const ENDPOINTS: [&str; 2] = [SENDER, RECEIVER];
pub const MAIN: &str = "main";
/// Those that some drills have beside it, each with the site that sends it and its class.
pub const FURTHER_STREAMS: [(&str, &str, &str); 2] = [("history", SENDER, "bulk"), ("results", RECEIVER, "live")];
/// Far longer than anything waited for should take, so that only a real stall reaches it.
pub const PATIENCE: Duration = Duration::from_secs(90);
/// The warnings that the drills' attacks and clients cause on purpose. None is about a copy.
const PROVOKED: [&str; 6] =
    ["fallback", "few_paths", "behind", "reader_lags", "reader_refused", "plain_client_refused"];

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) -> Result<()> {
    let start = Instant::now();
    while !holds() {
        ensure!(start.elapsed() < PATIENCE, "waited {PATIENCE:?} in vain until {what}");
        sleep_s(0.02);
    }
    Ok(())
}

pub fn sleep_s(seconds: f64) {
    std::thread::sleep(Duration::from_secs_f64(seconds));
}

/// The programs under test lie beside the witness.
pub fn program(name: &str) -> Result<Command> {
    let path = std::env::current_exe()?.with_file_name(name);
    ensure!(path.exists(), "{} is missing: run cargo build --release", path.display());
    Ok(Command::new(path))
}

pub fn run(command: &mut Command) -> Result<()> {
    output(command).map(drop)
}

/// What a command that has to succeed prints.
pub fn output(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

pub fn signal(pid: u32, signal: Signal) -> Result<()> {
    let process = Pid::from_raw(pid.try_into()?).context("0 is no process")?;
    kill_process(process, signal).with_context(|| format!("cannot send {signal:?} to process {pid}"))
}

/// Waits until the node has logged that it took up its files.
pub fn reload(pid: u32, log: &Path) -> Result<()> {
    wait_until("the process has started", || heeds_hangup(pid))?;
    let before = mentions(log, "reloaded");
    signal(pid, Signal::HUP)?;
    wait_until(&format!("{} tells of a reload", log.display()), || mentions(log, "reloaded") > before)
}

/// In its first moments any process would die of SIGHUP, which is the lowest bit of these masks.
fn heeds_hangup(pid: u32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let mut masks = status.lines().filter_map(|line| line.strip_prefix("SigCgt:").or(line.strip_prefix("SigBlk:")));
    masks.any(|mask| u64::from_str_radix(mask.trim(), 16).is_ok_and(|mask| mask & 1 == 1))
}

/// How often the log has these words.
pub fn mentions(log: &Path, words: &str) -> usize {
    std::fs::read_to_string(log).unwrap_or_default().matches(words).count()
}

pub fn get(url: &str) -> Result<Vec<u8>> {
    let request = ureq::get(url).config().timeout_global(Some(Duration::from_secs(5))).build();
    Ok(request.call()?.body_mut().read_to_vec()?)
}

/// Null while the endpoint does not answer.
pub fn status(admin: &str) -> Value {
    get(&format!("{admin}/status")).ok().and_then(|body| serde_json::from_slice(&body).ok()).unwrap_or_default()
}

pub fn is_running(status: &Value) -> bool {
    status["state"] == "running"
}

pub fn is_stopped(status: &Value) -> bool {
    status["state"] == "stopped"
}

/// Whether the endpoint runs, and says that every saved message is on both disks.
pub fn is_whole(status: &Value) -> bool {
    is_running(status) && status["only_one_copy"] == false && status["lost_messages"] == 0
}

/// Waits as an operator does, on `scree status` at one end, and gives the status that lets the next disk go.
pub fn await_verdict(admins: &str) -> Result<Value> {
    await_verdict_despite(admins, &[])
}

/// The same, in a drill that causes further warnings on purpose.
pub fn await_verdict_despite(admins: &str, provoked: &[&str]) -> Result<Value> {
    let mut status = Value::Null;
    let waited = wait_until("the status is good", || {
        let output = program("scree").and_then(|mut it| Ok(it.args(["status", "--json", "--at", admins]).output()?));
        status = output.ok().and_then(|output| serde_json::from_slice(&output.stdout).ok()).unwrap_or_default();
        let is_provoked = |finding: &Value| PROVOKED.iter().chain(provoked).any(|reason| finding["reason"] == *reason);
        status["findings"].as_array().is_some_and(|findings| findings.iter().all(is_provoked))
    });
    waited.with_context(|| format!("it last found {}", status["findings"]))?;
    Ok(status)
}

/// The names in a group of three.
pub fn members(end: &str) -> [String; 3] {
    [end.to_owned(), format!("{end}.1"), format!("{end}.2")]
}

/// Waits until any member may go, and gives the name of this end's leader.
pub fn await_full_group(end: &str, admin_of: impl Fn(&str) -> String) -> Result<String> {
    let status = await_verdict(&members(end).map(|member| admin_of(&member)).join(","))?;
    Ok(status["group"]["leader"].as_str().context("the status is good without a leader")?.to_owned())
}

/// Checks proofs offline, with the mesh's public root key.
pub struct Verifier {
    pub root_key: PathBuf,
}

impl Verifier {
    /// What `scree KIND verify` prints, if it takes the proof.
    pub fn verify(&self, kind: &str, options: &[&str], proof: &[u8]) -> Result<Option<String>> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, proof)?;
        let output = program("scree")?
            .args([kind, "verify", "--root-key"])
            .arg(&self.root_key)
            .args(options)
            .arg(file.path())
            .output()?;
        Ok(output.status.success().then(|| String::from_utf8_lossy(&output.stdout).into_owned()))
    }
}
