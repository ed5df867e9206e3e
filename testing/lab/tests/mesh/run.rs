//! `scree-lab run`, from the outside.

use std::process::Command;

use scree_base::NodeId;
use scree_faults::{Attack, Disk, Layout, Load, Recipe, Workload};
use serde_json::Value;

use crate::rig::PROGRAM;

/// Returns the figures of a run in which every promise held.
pub fn play(workload: &Workload) -> Value {
    let dir = tempfile::tempdir().unwrap();
    workload.write(dir.path()).unwrap();
    let mut command = Command::new(PROGRAM);
    let output = command.current_dir(&dir).args(["run", "--workload", ".", "--json", "figures.json"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stderr, output.stdout].concat()));
    serde_json::from_slice(&std::fs::read(dir.path().join("figures.json")).unwrap()).unwrap()
}

#[test]
fn a_hunted_mesh_keeps_its_promises_through_two_power_cuts() {
    let load = Load { producers: 5, sizes: vec![(0, 10.0), (1024, 100.0), (65_536, 1.0)], ..Load::steady(6.0, 500.0) };
    let recipe = Recipe::new(1, Layout::Layered, 30, load).flap().siege(10, 2.0, &Attack::catalogue(20)).hunter(1, 10);
    let recipe = recipe.power_cut(1.5, NodeId::RECEIVER, Disk::Kept).power_cut(4.0, NodeId::SENDER, Disk::Empty);
    let figures = play(&recipe.build());
    assert_eq!(figures["messages_output"], 3000);
    assert_eq!(figures["waits_over_time"].as_array().unwrap().len(), 60);
    assert!(figures["receipts_verified"].as_u64() > Some(0));
}
