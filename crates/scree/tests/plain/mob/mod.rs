//! A relay whose neighbours, but for the two that the stream needs, do all that they can to wear it out.

mod quic;
mod tcp;

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use scree_base::NodeId;
use scree_mesh::wire::{Frame, Outcome, PacketId, Proof, Report};
use scree_net::Identity;
use serde_json::json;

use crate::mesh::{Mesh, lines, wait_until};

const HUB: NodeId = NodeId::relay(0);
const FIRST_RIOTER: u32 = 3;
const PAUSE: Duration = Duration::from_millis(100);
/// What a relay of the release build maps of its program and libraries. See journal/bugs/t1-mob-memory.md.
const PROGRAM_KIB: usize = 10 << 10;

#[test]
fn thirty_hostile_neighbours_leave_a_relay_working_within_16_mib() {
    let (peak_kib, mapped_kib) = carry_through_mob(30, "tcp", tcp::riot);
    // How much of the larger debug program is mapped depends on the kernel's cache of files, and not on the mob.
    assert_in_range(if cfg!(debug_assertions) { peak_kib - mapped_kib + PROGRAM_KIB } else { peak_kib }, 16);
}

#[test]
fn six_hundred_hostile_neighbours_leave_a_relay_working_within_32_mib() {
    assert_in_range(carry_through_mob(597, "tcp", tcp::riot).0, 32);
}

#[test]
fn thirty_hostile_neighbours_on_quic_leave_a_relay_working_within_32_mib() {
    assert_in_range(carry_through_mob(30, "quic", quic::riot).0, 32);
}

fn assert_in_range(peak_kib: usize, mib_max: usize) {
    println!("the relay's memory peaked at {peak_kib} KiB");
    assert!(peak_kib <= mib_max << 10);
}

/// The honest neighbours come last, and have to get in past the mob. Returns the hub's peak memory in KiB, and how
/// much of that is mapped files.
fn carry_through_mob(rioters: u32, links: &'static str, riot: fn(Identity, Arc<AtomicUsize>)) -> (usize, usize) {
    let mut mesh = star(rioters, links);
    mesh.start("r0");
    let calls = Arc::new(AtomicUsize::new(0));
    for number in FIRST_RIOTER..FIRST_RIOTER + rioters {
        let (identity, calls) = (mesh.config(&format!("r{number}")).identity().unwrap(), calls.clone());
        std::thread::spawn(move || riot(identity, calls));
    }
    wait_until("the mob is at work", || calls.load(Relaxed) > 10 * rioters as usize);
    ["r1", "r2", "receiver", "sender"].into_iter().for_each(|node| mesh.start(node));
    let sent = lines(1..=20_000);
    mesh.succeed("send", &sent);
    assert!(mesh.succeed("read", "") == sent);

    let status = fs::read_to_string(format!("/proc/{}/status", mesh.process("r0").id())).unwrap();
    let kib = |name| -> usize {
        status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB")).unwrap().trim().parse().unwrap()
    };
    (kib("VmHWM:"), kib("RssFile:") + kib("RssShmem:"))
}

fn star(rioters: u32, links: &'static str) -> Mesh {
    let (mesh, relays) = (Mesh::empty(links), FIRST_RIOTER + rioters);
    let spokes = (1..relays).map(|number| json!([HUB, NodeId::relay(number)]));
    let links: Vec<_> = spokes.chain([json!(["sender", "r1"]), json!(["r2", "receiver"])]).collect();
    fs::write(mesh.path("topology.json"), json!({"relays": relays, "links": links}).to_string()).unwrap();
    mesh.succeed(&format!("init --topology topology.json --dir . --first-port {}", mesh.first_port), "");
    mesh
}

/// Well formed, and of no use.
fn junk() -> Frame {
    let outcome = Outcome::Delivered { proof: Proof::default(), ack: vec![0; 100_000].into() };
    Frame::Report { packet: PacketId(1), report: Report::new(outcome) }
}
