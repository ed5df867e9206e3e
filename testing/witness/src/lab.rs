//! A mesh under `scree-lab up`, for what plain processes cannot do: corrupt relays, bad links and power cuts.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use anyhow::{Context, Result};
use rustix::process::Signal;
use serde::Serialize;
use serde_json::{Value, json};

use crate::clients::Clients;
use crate::record::Event;
use crate::system::{self, SENDER, Verifier, get, program, wait_until};

/// What a node finds when it starts after a power cut.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    Kept,
    Empty,
    Snapshot,
}

pub struct Lab {
    launcher: Child,
    addresses: Value,
    pub dir: PathBuf,
}

impl Lab {
    pub fn up(topology: &Path, dir: &Path) -> Result<Lab> {
        let mut command = program("scree-lab")?;
        command.args(["up", "--topology"]).arg(topology).arg("--dir").arg(dir).stdout(Stdio::null());
        // Only the log shows that a link has moved to QUIC, or that a node has reloaded.
        command.env("SCREE_LOG", "debug");
        let mut lab = Lab { launcher: command.spawn()?, addresses: Value::Null, dir: dir.to_owned() };
        wait_until("the lab is up", || dir.join("mesh.json").exists())?;
        lab.addresses = serde_json::from_slice(&fs::read(dir.join("mesh.json"))?)?;
        Ok(lab)
    }

    pub fn address(&self, key: &str) -> &str {
        self.addresses[key].as_str().expect("mesh.json names it")
    }

    pub fn verifier(&self) -> Verifier {
        Verifier { root_key: PathBuf::from(self.address("root_key")) }
    }

    /// Of all its members, with commas between them.
    pub fn apis(&self, end: &str) -> String {
        self.list(&format!("{end}_apis")).join(",")
    }

    pub fn admin(&self, member: &str) -> String {
        let (end, seat) = member.split_once('.').unwrap_or((member, "0"));
        self.list(&format!("{end}_admins"))[seat.parse::<usize>().expect("a seat is a number")].to_owned()
    }

    pub fn status(&self, member: &str) -> Value {
        system::status(&self.admin(member))
    }

    pub fn await_two_copies(&self) -> Result<()> {
        system::await_verdict(&self.admin(SENDER)).map(drop)
    }

    /// The record is told of each corruption first, so that the judge knows whom the sender may exclude.
    pub fn inject(&self, clients: &Clients, events: &[Value]) -> Result<()> {
        let corruptions = events.iter().filter(|event| event["do"] == "corrupt");
        for relay in corruptions.filter_map(|event| event["relays"].as_array()).flatten().filter_map(Value::as_str) {
            clients.note(Event::Corrupted { relay: relay.into() });
        }
        let posted = ureq::post(format!("{}/events", self.address("injector"))).send(json!(events).to_string());
        posted.map(drop).context("the injector refused")
    }

    /// Starts the node again at once. The sender's exclusions are noted first if its disk is about to go.
    ///
    /// The lab keeps the anchor, so nothing that was accepted may be lost.
    pub fn cut_power(&self, clients: &Clients, node: &str, disk: Disk) -> Result<()> {
        if node == SENDER && disk != Disk::Kept {
            self.note_exclusions(clients)?;
        }
        self.inject(clients, &[json!({"do": "kill", "nodes": [node], "unsynced": "lost"})])?;
        self.inject(clients, &[json!({"do": "start", "nodes": [node], "disk": disk})])
    }

    pub fn reload(&self, endpoint: &str) -> Result<()> {
        let nodes: Value = serde_json::from_slice(&get(&format!("{}/nodes", self.address("injector")))?)?;
        let pid = nodes[endpoint]["pid"].as_u64().with_context(|| format!("the {endpoint} is down"))?;
        system::reload(pid.try_into()?, &self.log(endpoint))
    }

    pub fn log(&self, node: &str) -> PathBuf {
        self.dir.join(node).join("log")
    }

    pub fn exclusions(&self) -> Result<Vec<Value>> {
        Ok(serde_json::from_slice(&self.ask_sender("/exclusions")?)?)
    }

    pub fn note_exclusions(&self, clients: &Clients) -> Result<()> {
        for exclusion in self.exclusions()? {
            let text = |key: &str| exclusion[key].as_str().with_context(|| format!("an exclusion lacks its {key}"));
            let term_s =
                exclusion["until"].as_f64().zip(exclusion["since"].as_f64()).map(|(until, since)| until - since);
            let convicts = self.verifier().verify("evidence", &[], &self.ask_sender(text("evidence")?)?)?;
            clients.note(Event::Excluded { relay: text("relay")?.into(), term_s, convicts });
        }
        Ok(())
    }

    fn ask_sender(&self, path: &str) -> Result<Vec<u8>> {
        let admins = self.list("sender_admins");
        let is_ready = |admin: &&&str| get(&format!("{admin}/readyz")).is_ok();
        get(&format!("{}{path}", admins[1..].iter().find(is_ready).unwrap_or(&admins[0])))
    }

    fn list(&self, key: &str) -> Vec<&str> {
        self.addresses[key].as_array().expect("mesh.json lists them").iter().filter_map(Value::as_str).collect()
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        system::signal(self.launcher.id(), Signal::TERM).ok();
        self.launcher.wait().ok();
    }
}
