//! A sender that has the first machine's key, and another address.

use std::time::Duration;

use scree_base::NodeId;

use crate::mesh::{Mesh, side_by_side};

/// Known issue. Relays cannot tell it from a thief, although the first machine is gone.
#[test]
#[should_panic(expected = "the twin never gets in")]
fn a_twin_at_another_address_hears_from_the_receiver() {
    let [at_home, elsewhere] = [vec![], vec![NodeId::SENDER]].map(|elsewhere| {
        let mut mesh = Mesh::new(side_by_side(2), Vec::new());
        mesh.elsewhere = elsewhere;
        mesh.ports[1].send(vec![0; 100].into(), 0);
        mesh.wait(Duration::from_secs(120));
        mesh.delivered_bytes
    });
    assert_eq!(at_home, 100);
    assert_eq!(elsewhere, 100, "the twin never gets in");
}
