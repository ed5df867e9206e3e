//! Each event has its effect. Nothing here is a test of speed: a fault can only set a lower bound on time.

use std::fs;
use std::time::Duration;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde_json::{Value, json};

use crate::rig::{MESSAGE_BYTES, Rig, eventually, state};

fn middle() -> Value {
    json!([["r1", "r0"]])
}

#[test]
fn a_link_carries_nothing_while_it_is_down() {
    let mut rig = Rig::start();
    for outage in [
        json!({"do": "link_down", "links": middle()}),
        json!({"do": "link_down", "links": "all"}),
        json!({"do": "flap", "links": middle(), "up_s": [0, 0], "down_s": [1000, 1000], "seed": 1}),
    ] {
        rig.inject(outage);
        rig.assert_blocked();
        rig.inject(json!({"do": "link_up", "links": "all"}));
        rig.deliver(1);
    }
}

#[test]
fn a_shape_sets_delay_capacity_and_loss_and_replaces_the_last() {
    let mut rig = Rig::start();
    rig.inject(json!({"do": "shape", "links": "all", "delay_ms": 30}));
    assert!(rig.deliver(1) >= Duration::from_millis(2 * 3 * 30));
    rig.inject(json!({"do": "shape", "links": middle(), "mbit_s": 4}));
    assert!(rig.deliver(500) >= Duration::from_secs(1));
    rig.inject(json!({"do": "shape", "links": middle(), "loss": 1}));
    rig.assert_blocked();
    rig.inject(json!({"do": "shape", "links": "all"}));
    rig.deliver(1);
}

#[test]
fn links_that_loss_has_moved_to_quic_meet_every_fault_too() {
    let mut rig = Rig::start();
    rig.inject(json!({"do": "shape", "links": "all", "delay_ms": 2, "loss": 0.03}));
    (0..4).for_each(|_| _ = rig.deliver(500));
    // A datagram has a stamp of its own, while a packet on a stream shares one.
    let before = rig.node("r0");
    rig.deliver(900);
    assert!(rig.node("r0").stamp_bytes_out - before.stamp_bytes_out > 12 * 900 * MESSAGE_BYTES as u64 / 1500);

    rig.inject(json!({"do": "shape", "links": middle(), "mbit_s": 4, "loss": 0.03}));
    assert!(rig.deliver(500) >= Duration::from_secs(1));
    rig.inject(json!({"do": "link_down", "links": middle()}));
    rig.assert_blocked();
    rig.inject(json!({"do": "kill", "nodes": ["r1"]}));
    rig.inject(json!({"do": "start", "nodes": ["r1"], "disk": "kept"}));
    rig.inject(json!({"do": "link_up", "links": middle()}));
    rig.deliver(1);
}

#[test]
fn a_killed_node_is_gone_and_comes_back_with_its_counts() {
    let mut rig = Rig::start();
    let before = rig.node("r0");
    rig.inject(json!({"do": "kill", "nodes": ["r0"]}));
    assert_eq!((rig.node("r0").pid, state(before.pid.unwrap())), (None, None));
    rig.assert_blocked();
    rig.inject(json!({"do": "start", "nodes": ["r0"], "disk": "kept"}));
    assert!(rig.node("r0").bytes_out >= before.bytes_out);
    rig.deliver(1);
    assert!(rig.node("r0").payload_bytes_out > before.payload_bytes_out);
}

#[test]
fn a_paused_node_is_stopped() {
    let mut rig = Rig::start();
    rig.inject(json!({"do": "pause", "nodes": ["receiver"]}));
    assert_eq!(state(rig.node("receiver").pid.unwrap()), Some('T'));
    rig.assert_blocked();
    rig.inject(json!({"do": "resume", "nodes": ["receiver"]}));
    rig.deliver(1);
}

#[test]
fn a_node_that_comes_back_finds_what_was_done_in_its_absence() {
    let mut rig = Rig::start();
    for (leave, come_back) in [("pause", "resume"), ("kill", "start")] {
        rig.inject(json!({"do": leave, "nodes": ["r1"]}));
        rig.inject(json!({"do": "corrupt", "relays": ["r1"], "as": {"kind": "silent"}}));
        rig.inject(json!({"do": come_back, "nodes": ["r1"]}));
        assert!(rig.node("r1").corrupt);
        rig.assert_blocked();
        rig.inject(json!({"do": "heal", "relays": ["r0", "r1"]}));
        assert!(!rig.node("r1").corrupt);
        rig.deliver(1);
    }
}

#[test]
fn a_relay_acts_on_its_orders_with_no_traffic_to_wake_it() {
    let rig = Rig::start();
    rig.inject(json!({"do": "kill", "nodes": ["sender", "receiver"]}));
    let before = rig.node("r0").bytes_out;
    rig.inject(json!({"do": "corrupt", "relays": ["r0"], "as": {"kind": "flood", "mbit_s": 8}}));
    eventually(|| rig.node("r0").bytes_out > before + 200_000);
}

#[test]
fn a_node_starts_on_the_disk_that_it_is_given() {
    change_disks(Rig::start());
}

#[test]
fn so_does_each_of_its_streams() {
    let mut topology = crate::rig::chain();
    topology["streams"] = json!({"history": {"from": "sender"}});
    change_disks(Rig::start_on(topology));
}

fn change_disks(mut rig: Rig) {
    rig.deliver(9);
    rig.inject(json!({"do": "snapshot", "nodes": ["receiver"]}));
    rig.deliver(10);
    rig.inject(json!({"do": "kill", "nodes": ["sender"], "unsynced": "lost"}));
    for (disk, held) in [("kept", 20), ("snapshot", 10), ("empty", 0), ("snapshot", 10)] {
        rig.inject(json!({"do": "kill", "nodes": ["receiver"], "unsynced": "lost"}));
        rig.inject(json!({"do": "start", "nodes": ["receiver"], "disk": disk}));
        assert_eq!(rig.held_by_receiver(), held, "{disk}");
    }
    rig.inject(json!({"do": "start", "nodes": ["sender"], "disk": "kept"}));
    rig.deliver(1);
}

#[test]
fn one_bad_event_voids_its_whole_list() {
    let rig = Rig::start();
    for bad in [
        json!({"do": "explode"}),
        json!({"do": "pause", "nodes": ["r2"]}),
        json!({"do": "link_down", "links": [["sender", "r1"]]}),
        json!({"do": "corrupt", "relays": ["r0"], "as": {"kind": "drop"}}),
        json!({"do": "start", "nodes": ["r0"], "disk": "snapshot"}),
        json!({"do": "start", "nodes": ["sender"], "disk": "empty"}),
    ] {
        let events = json!([{"do": "kill", "nodes": ["r0"]}, bad]).to_string();
        let error = rig.injector.post("/events", events.as_bytes()).unwrap_err();
        assert!(format!("{error:#}").contains("400 Bad Request"), "{error:#}");
        assert!(rig.node("r0").pid.is_some());
    }
}

#[test]
fn the_counts_agree_with_the_kernel() {
    const MESSAGES: usize = 4 * 900;
    let mut rig = Rig::start();
    (0..4).for_each(|_| _ = rig.deliver(MESSAGES / 4));
    rig.inject(json!({"do": "pause", "nodes": ["r0"]}));
    let report = rig.node("r0");
    assert!(((MESSAGES * MESSAGE_BYTES) as u64..report.bytes_out).contains(&report.payload_bytes_out));

    // The kernel counts a process's writes to TCP, and not its datagrams.
    if std::env::var("SCREE_LAB_LINKS").as_deref() != Ok("tcp") {
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        let output = again.arg("the_counts_agree_with_the_kernel").env("SCREE_LAB_LINKS", "tcp").output().unwrap();
        return assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
    // A relay writes to nothing but its sockets and its log. The pause may fall between a small write and its count.
    let io = std::fs::read_to_string(format!("/proc/{}/io", report.pid.unwrap())).unwrap();
    let written: u64 = io.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap();
    assert!(written.abs_diff(report.bytes_out + report.stamp_bytes_out) < 2000, "{written}, {report:?}");
}

#[test]
fn an_exclusion_and_its_evidence_outlast_a_power_cut() {
    let mut rig = Rig::start();
    let admin = rig.sender_admin();
    let first_case = || {
        let exclusions: Vec<serde_json::Value> = serde_json::from_slice(&admin.get("/exclusions").ok()?).unwrap();
        let first = exclusions.into_iter().next()?;
        Some((admin.get(first["evidence"].as_str().unwrap()).unwrap(), first))
    };
    rig.inject(json!({"do": "corrupt", "relays": ["r0"], "as": {"kind": "cook", "one_in": 2}}));
    eventually(|| {
        rig.submit(1);
        first_case().is_some()
    });
    let before = first_case();
    rig.inject(json!({"do": "kill", "nodes": ["sender"], "unsynced": "lost"}));
    rig.inject(json!({"do": "start", "nodes": ["sender"], "disk": "kept"}));
    assert_eq!(first_case(), before);
}

#[test]
fn evidence_that_is_found_without_mains_folder_goes_into_it_once_it_is_back() {
    let mut topology = crate::rig::chain();
    topology["streams"] = json!({"history": {"from": "sender"}});
    let mut rig = Rig::start_on(topology);
    let [config, log, data, away, own] =
        ["config.toml", "log", "data", "away", "history"].map(|name| rig.dir().join("sender").join(name));
    rig.inject(json!({"do": "kill", "nodes": ["sender"]}));
    let (text, section) = (fs::read_to_string(&config).unwrap(), "[endpoint.streams.history]\n");
    fs::write(config, text.replace(section, &format!("{section}data = \"history\"\n"))).unwrap();
    fs::rename(data.join("stream-history"), own).unwrap();
    fs::rename(&data, &away).and_then(|()| fs::write(&data, "no folder")).unwrap();
    rig.inject(json!({"do": "start", "nodes": ["sender"], "disk": "kept"}));

    let first_id = || Some(fs::read_to_string(&log).ok()?.split_once("evidence=\"")?.1.split_once('"')?.0.to_owned());
    rig.inject(json!({"do": "corrupt", "relays": ["r0"], "as": {"kind": "cook", "one_in": 2}}));
    eventually(|| {
        rig.submit(1);
        first_id().is_some()
    });
    renameat_with(CWD, &away, CWD, &data, RenameFlags::EXCHANGE).unwrap();
    let (admin, id) = (rig.sender_admin(), first_id().unwrap());
    eventually(|| admin.get("/exclusions").is_ok());
    assert!(String::from_utf8(admin.get("/exclusions").unwrap()).unwrap().contains(&id));
}
