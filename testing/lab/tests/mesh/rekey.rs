//! A convicted relay is given a new key, while a thief goes on with the old one.

use rustix::process::{Pid, Signal, kill_process};
use scree_base::{NodeId, SecretKey};
use scree_node::membership::OfflineCa;
use serde_json::{Value, json};

use crate::rig::{Rig, eventually};

const CLEANED: NodeId = NodeId::relay(1);

fn get(rig: &Rig, path: &str) -> Value {
    rig.sender_admin().get(path).map_or(Value::Null, |body| serde_json::from_slice(&body).unwrap())
}

fn restart(rig: &Rig, nodes: Value) {
    rig.inject(json!({"do": "kill", "nodes": nodes}));
    rig.inject(json!({"do": "start", "nodes": nodes, "disk": "kept"}));
}

/// Only the sender hears of it.
fn rekey(rig: &Rig, key: &SecretKey) {
    let mut offline_ca = OfflineCa::open(rig.dir()).unwrap();
    offline_ca.roster.rekey(CLEANED, key.public()).unwrap();
    offline_ca.issue().unwrap();
    let sender = Pid::from_raw(rig.node("sender").pid.unwrap() as i32).unwrap();
    kill_process(sender, Signal::HUP).unwrap();
    eventually(|| get(rig, "/status")["charter_serial"] == 2);
}

#[test]
fn a_new_key_ends_the_term_and_the_old_one_frames_nobody() {
    let mut rig = Rig::start();
    rig.inject(json!({"do": "corrupt", "relays": [CLEANED], "as": {"kind": "cook", "one_in": 2}}));
    eventually(|| {
        rig.submit(1);
        get(&rig, "/relays/r1")["exclusions"] == 1
    });
    let is_free = |rig: &Rig| {
        let relay = get(rig, "/relays/r1");
        relay["exclusions"] == 0 && relay["standing"] != "excluded" && relay["standing"] != "on_parole"
    };

    let (key, key_path) = (SecretKey::from_seed([9; 32]), scree_node::key_path(rig.dir(), CLEANED));
    rekey(&rig, &key);
    eventually(|| is_free(&rig));
    // Its neighbours still take the thief for the relay, so it gets the stream and goes on cooking its books.
    (0..30).for_each(|_| _ = rig.deliver(1));
    assert!(is_free(&rig));

    std::fs::remove_file(&key_path).unwrap();
    scree_node::key_file::write_secret(&key_path, &key).unwrap();
    rig.inject(json!({"do": "heal", "relays": [CLEANED]}));
    restart(&rig, json!(["r0", "r1", "receiver", "sender"]));
    rig.deliver(100);
    eventually(|| is_free(&rig));
    assert_eq!(get(&rig, "/exclusions").as_array().unwrap().len(), 1);
}
