//! Links that lose nearly all their capacity at once, with megabytes offered to them.

use rayon::prelude::*;
use scree_base::{NodeId, Topology};
use scree_faults::{Fault, Links, Load, Shape, Workload};
use scree_sim::{Figures, Options, Simulation, Streams};

const NARROWING_AT_S: f64 = 4.0;

/// Two paths of three links.
fn narrow(delay_ms: f64, mbit_s: f64) -> Figures {
    let path = |first| [NodeId::SENDER, NodeId::relay(first), NodeId::relay(first + 1), NodeId::RECEIVER];
    let links = [path(0), path(2)].iter().flat_map(|path| path.windows(2).map(|hop| (hop[0], hop[1]))).collect();
    let rate = vec![(0.0, 20_000.0), (NARROWING_AT_S + 1.0, 0.0)];
    let load = Load { warmup_s: 30.0, rate, ..Load::steady(60.0, 0.0) };
    let mut workload = Workload { topology: Topology { relays: 4, links }, faults: Vec::new(), load };
    for (at, mbit_s) in [(0.0, None), (NARROWING_AT_S, Some(mbit_s))] {
        workload.add(at, Fault::Shape { links: Links::All, shape: Shape { delay_ms, mbit_s, ..Shape::default() } });
    }
    Simulation::<Streams>::new(workload, Options::new(1)).run(0.0)
}

/// At 0.2 Mbit/s the link's own queue takes 2.6 s to drain, on each hop, and one batch takes 5 s to cross.
#[test]
fn delivery_recovers_on_short_and_long_links() {
    let cases = [(2.0, 0.2, 15.0), (7.0, 0.2, 15.0), (40.0, 0.2, 20.0), (40.0, 1.0, 12.0)];
    cases.into_par_iter().for_each(|(delay_ms, mbit_s, gap_s_max)| {
        let figures = narrow(delay_ms, mbit_s);
        assert_eq!(figures.violations, [""; 0]);
        assert!(figures.longest_gap_s < gap_s_max, "{delay_ms} ms, {mbit_s} Mbit/s: {figures:?}");
        assert!(figures.saved_mbit_s > mbit_s, "under half of both paths at {delay_ms} ms: {figures:?}");
    });
}
