//! `scree-lab up`, from the outside.

use std::fs;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use scree_lab::Addresses;
use scree_lab::injector::Client;

use crate::rig::{PROGRAM, Process, chain, eventually, state};

fn up(dir: &std::path::Path, topology: &str) -> Command {
    fs::write(dir.join("topology.json"), topology).unwrap();
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).args(["up", "--topology", "topology.json", "--dir", "mesh"]);
    command
}

fn parent(pid: u32) -> u32 {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    stat.rsplit_once(") ").unwrap().1.split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn the_nodes_go_by_the_names_in_the_topology() {
    let (dir, mut topology) = (tempfile::tempdir().unwrap(), chain());
    topology["labels"] = serde_json::json!({"r0": {"name": "ams-1", "region": "west", "provider": "Acme"}});
    let _launcher = Process(up(dir.path(), &topology.to_string()).stderr(Stdio::null()).spawn().unwrap());
    eventually(|| dir.path().join("mesh/mesh.json").exists());
    assert!(fs::read_to_string(dir.path().join("mesh/sender/labels.json")).unwrap().contains("ams-1"));
}

#[test]
fn nothing_outlives_the_launcher() {
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let dir = tempfile::tempdir().unwrap();
        let mut launcher = Process(up(dir.path(), &chain().to_string()).stderr(Stdio::null()).spawn().unwrap());
        let file = dir.path().join("mesh/mesh.json");
        eventually(|| file.exists());
        let injector = Client::new(&serde_json::from_slice::<Addresses>(&fs::read(file).unwrap()).unwrap().injector);
        injector.post("/events", br#"[{"do": "pause", "nodes": ["r0", "sender"]}]"#).unwrap();
        let mut pids: Vec<u32> = injector.nodes().unwrap().values().map(|report| report.pid.unwrap()).collect();
        pids.push(parent(pids[0]));
        assert_eq!(parent(pids[4]), launcher.0.id(), "the injector is a process of its own");

        kill_process(Pid::from_child(&launcher.0), signal).unwrap();
        let (status, all_gone) = (launcher.0.wait().unwrap(), || pids.iter().all(|&pid| state(pid).is_none()));
        match signal {
            Signal::KILL => eventually(all_gone),
            _ => assert!(status.success() && all_gone()),
        }
    }
}

#[test]
fn a_broken_topology_is_named() {
    let dir = tempfile::tempdir().unwrap();
    let output = up(dir.path(), r#"{"relays": 1, "links": [["sender", "r7"]]}"#).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("r7"));
}
