//! Corrupt relays, each a process of its own, act as one.

use serde_json::{Value, json};

use crate::rig::{Rig, eventually};

fn long_chain() -> Rig {
    let links = json!([["sender", "r0"], ["r0", "r1"], ["r1", "r2"], ["r2", "receiver"]]);
    Rig::start_on(json!({"relays": 3, "links": links}))
}

fn corrupt(rig: &Rig, relays: &[&str], kind: &str) {
    rig.inject(json!({"do": "corrupt", "relays": relays, "as": {"kind": kind, "packets": 0}}));
}

fn steal_key(rig: &Rig, relay: &str) {
    corrupt(rig, &[relay], "ghost");
    rig.inject(json!({"do": "heal", "relays": [relay]}));
}

#[test]
fn the_gang_keeps_receipts_from_the_sender() {
    let mut rig = long_chain();
    for kind in ["scapegoat", "groom", "blackout", "warp+nursery"] {
        corrupt(&rig, &["r0", "r2"], kind);
        if kind != "scapegoat" {
            // More than floods can carry, which these kinds pass.
            rig.submit(200);
        }
        rig.assert_blocked();
        rig.inject(json!({"do": "heal", "relays": ["r0", "r2"]}));
        rig.deliver(1);
    }
    corrupt(&rig, &["r0", "r1", "r2"], "groom");
    rig.deliver(1);
}

#[test]
fn a_ghost_has_the_key_of_a_healed_relay_that_is_no_neighbour() {
    let mut rig = long_chain();
    // A report on r2 needs the MAC of the relay between.
    ["r1", "r2"].into_iter().for_each(|relay| steal_key(&rig, relay));
    corrupt(&rig, &["r0"], "ghost");
    eventually(|| {
        rig.submit(1);
        let exclusions: Vec<Value> = serde_json::from_slice(&rig.sender_admin().get("/exclusions").unwrap()).unwrap();
        exclusions.iter().any(|exclusion| exclusion["relay"] == "r2")
    });
}

#[test]
fn a_squatter_is_answered_in_place_of_a_relay_that_is_dead() {
    let rig = long_chain();
    steal_key(&rig, "r0");
    rig.inject(json!({"do": "kill", "nodes": ["r0"]}));
    let before = rig.node("sender").bytes_out;
    corrupt(&rig, &["r2"], "sinkhole+squat");
    eventually(|| rig.node("sender").bytes_out > before + 3000);
}
