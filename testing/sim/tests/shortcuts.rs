//! A small mesh whose one honest path has room to spare, among quicker paths that serve only a light load.

use rayon::prelude::*;
use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Fault, Links, Load, Shape, Workload};
use scree_sim::{MeshEndpoints, Options, Simulation};

const HONEST: u32 = 6;
const GANG: u32 = 12;
/// The honest round trip takes 70 ms.
const WAIT_P50_MS_MAX: f64 = 1000.0;

/// Each member has links to four others and to two honest relays, and three have one to each endpoint.
fn mesh(attack: Attack) -> Workload {
    let (honest, member) = (|it| NodeId::relay(it % HONEST), |it| NodeId::relay(HONEST + it % GANG));
    let path = Vec::from_iter([NodeId::SENDER].into_iter().chain((0..HONEST).map(honest)).chain([NodeId::RECEIVER]));
    let path = Vec::from_iter(path.windows(2).map(|hop| (hop[0], hop[1])));
    let peers = |it| [member(it + 1), member(it + 5), honest(it), honest(it + 2)].map(|peer| (member(it), peer));
    let doors = (0..3).flat_map(|it| [(NodeId::SENDER, member(it)), (member(it + 3), NodeId::RECEIVER)]);
    let others = Vec::from_iter((0..GANG).flat_map(peers).chain(doors));

    let topology = Topology { relays: HONEST + GANG, links: [&path[..], &others].concat() };
    let mut workload = Workload::new(topology, Load { warmup_s: 10.0, ..Load::steady(30.0, 400.0) });
    for (links, delay_ms, mbit_s) in [(path, 5.0, Some(8.0)), (others, 2.0, Some(100.0))] {
        let shape = Shape { delay_ms, mbit_s, ..Shape::default() };
        workload.add(0.0, Fault::Shape { links: Links::Pairs(links), shape });
    }
    workload.add(0.0, Fault::Corrupt { relays: (0..GANG).map(member).collect(), corruption: attack.into() });
    workload
}

fn assert_keeps_up(attack: Attack) {
    let wait_ms = |seed| {
        let figures = Simulation::<MeshEndpoints>::new(mesh(attack), Options::new(seed)).run(0.0);
        assert_eq!(figures.violations, [""; 0]);
        figures.wait_p50_ms
    };
    let waits_ms: Vec<_> = (1..=3).into_par_iter().map(wait_ms).collect();
    assert!(waits_ms.iter().all(|&it| it < WAIT_P50_MS_MAX), "the stream stays with the gang: {waits_ms:?}");
}

#[test]
fn the_stream_leaves_relays_that_drop_all_but_a_light_load() {
    assert_keeps_up(Attack::Turncoat);
}

#[test]
fn the_stream_leaves_relays_that_delay_all_but_a_light_load() {
    assert_keeps_up(Attack::Dawdle { ms: 900 });
}
