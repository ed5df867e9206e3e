//! Cheap signatures change what a run costs, and nothing else.

use std::process::Command;

use scree_faults::{Attack, Layout, Load, Recipe};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_scree-sim");

#[test]
fn forgers_fare_the_same_with_either_kind_of_signature() {
    let forgers = [Attack::Forge, Attack::Ghost, Attack::Tamper { one_in: 5 }, Attack::Cook { one_in: 5 }];
    let workload = Recipe::new(1, Layout::Layered, 40, Load::steady(6.0, 1000.0)).sweep(2.0, 5.0, &forgers).build();
    let dir = tempfile::tempdir().unwrap();
    workload.write(dir.path()).unwrap();
    let [cheap, real] = [&["run"][..], &["run", "--real-signatures"]].map(|arguments| {
        let output = Command::new(PROGRAM).args(arguments).arg(dir.path()).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        ["history", "frames", "exclusions", "violations"].map(|figure| report[figure].clone())
    });
    assert_eq!(cheap, real);
    assert!(cheap[2] != 0 && cheap[3] == Value::Array(Vec::new()), "{cheap:?}");
}

#[test]
fn a_program_that_can_replace_signatures_shows_it() {
    let program = std::fs::read(PROGRAM).unwrap();
    assert!(String::from_utf8_lossy(&program).contains(scree_base::REPLACED_TOO_LATE));
}

#[test]
#[should_panic(expected = "cannot be replaced")]
fn the_first_signature_settles_the_kind() {
    let workload = Recipe::new(1, Layout::Layered, 12, Load::steady(1.0, 1.0)).build();
    scree_sim::Simulation::<scree_sim::MeshEndpoints>::new(workload, scree_sim::Options::new(1));
    scree_sim::use_cheap_signatures();
}
