//! Ends of three members, under `scree-lab run`.

use scree_base::NodeId;
use scree_faults::{Attack, Disk, ENDS, Fault, Layout, Load, Members, Recipe, Role};
use serde_json::Value;

use crate::run::play;

fn groups(seconds: f64) -> Recipe {
    Recipe::new(1, Layout::Layered, 12, Load { producers: 3, ..Load::steady(seconds, 200.0) }).members(Members::THREE)
}

fn count_failovers(figures: &Value, end: NodeId) -> usize {
    let leader = |failover: &Value| failover["leader"].as_str().unwrap().parse::<NodeId>().unwrap();
    figures["failovers"].as_array().unwrap().iter().filter(|failover| leader(failover).end() == end).count()
}

#[test]
fn both_leaders_lose_power_and_their_disks_in_a_siege() {
    let recipe = groups(4.0).siege(4, 1.0, &Attack::catalogue(20));
    let recipe = recipe.failover(1.0, NodeId::SENDER, 2.0, Disk::Empty);
    let figures = play(&recipe.failover(1.5, NodeId::RECEIVER, 2.0, Disk::Snapshot).build());
    assert_eq!(figures["messages_output"], 800);
    assert!(ENDS.into_iter().all(|end| count_failovers(&figures, end) >= 1), "{}", figures["failovers"]);
}

#[test]
fn a_handover_a_stop_and_isolation_each_move_the_lead() {
    let mut workload = groups(4.0).build();
    let [sender, receiver] = ENDS.map(|end| vec![Role::Leader(end)]);
    workload.add_for_roles(0.5, &Fault::Isolate { nodes: receiver });
    workload.add_for_roles(1.0, &Fault::Handover { nodes: sender.clone() });
    workload.add_for_roles(3.0, &Fault::Stop { nodes: sender });
    let figures = play(&workload);
    assert_eq!(figures["messages_output"], 800);
    let [at_sender, at_receiver] = ENDS.map(|end| count_failovers(&figures, end));
    assert!(at_sender >= 2 && at_receiver >= 1, "{}", figures["failovers"]);
}

#[test]
fn nothing_is_saved_before_a_slow_majority_has_synced_it() {
    let mut workload = groups(1.0).build();
    let majority = (1..3).filter_map(|seat| NodeId::RECEIVER.member(seat));
    workload.add(0.0, Fault::SlowSyncs { nodes: majority.collect(), ms: 150 });
    let figures = play(&workload);
    assert!(figures["wait_p50_ms"].as_f64() >= Some(150.0), "{}", figures["wait_p50_ms"]);
}
