//! What the operator sees of relays that die.

use itertools::Itertools;

use crate::inventory::named_mesh;
use crate::mesh::wait_until;

#[test]
fn a_dead_relay_is_named_and_its_neighbours_and_the_count_of_paths_show_it() {
    let mut mesh = named_mesh();
    let at = format!("--at {}", mesh.config("sender").endpoint.unwrap().admin);
    let version = env!("CARGO_PKG_VERSION");
    let words = mesh.succeed(&format!("fleet --wait 60 {at}"), "").split_whitespace().join(" ");
    assert!(
        words.contains("r2 Ams-2 west Birch") && words.contains("own word") && !words.contains("SILENT"),
        "{words}"
    );
    assert_eq!(words.matches(&format!("s ago {version} 1 ")).count(), 6, "{words}");
    wait_until("both paths work", || mesh.get("sender", "/metrics").1.contains("scree_disjoint_paths 2\n"));

    mesh.kill("r2");
    wait_until("it is missed", || {
        let table = mesh.succeed(&format!("fleet --wait 6 {at}"), "");
        let has = |node, words| table.lines().any(|line| line.starts_with(node) && line.contains(words));
        has("r2", "s ago, SILENT") && has("r3", "3 of 4") && has("receiver", "2 of 2") && has("sender", "1 of 2")
    });
    let (code, words) = mesh.await_findings("sender", &["few_paths"]);
    assert!(code == 1 && words.contains("One more relay may cut it"), "{words}");
    wait_until("it is counted", || mesh.status("sender")["fleet"] == serde_json::json!({"answering": 5, "silent": 1}));
    mesh.start("r2");
    mesh.await_findings("sender", &[]);
}
