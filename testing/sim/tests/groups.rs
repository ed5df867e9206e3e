//! Ends that are groups, among corrupt relays.

use scree_base::NodeId;
use scree_faults::{Attack, Disk, ENDS, Layout, Load, Members, Recipe};
use scree_sim::campaign::group_chaos;
use scree_sim::{Ends, Options, Simulation, Streams};

#[test]
fn a_leader_that_loses_power_in_a_siege_costs_under_a_second() {
    for end in ENDS {
        let recipe = Recipe::new(1, Layout::Layered, 30, Load { warmup_s: 3.0, ..Load::steady(6.0, 200.0) });
        let recipe = recipe.members(Members::THREE).siege(10, 1.0, &Attack::main_job());
        let workload = recipe.failover(4.0, end, 1.0, Disk::Empty).build();
        let mut simulation = Simulation::<Streams>::new(workload, Options::new(1));
        simulation.run_until(3.9);
        let victim: NodeId = simulation.ends().leader(end);
        let figures = simulation.run(10.0);
        assert_ne!(simulation.ends().leader(end), victim);
        assert_eq!((&figures.violations[..], figures.messages_unsaved), (&[][..], 0));
        assert!(figures.wait_max_ms < 1000.0, "{end}: {figures:?}");
    }
}

#[test]
fn groups_keep_the_promises_in_storms() {
    for seed in 0..8 {
        let members = if seed < 6 { Members::THREE } else { Members::FIVE };
        let violations = group_chaos::<Streams>(seed, members, seed % 2 == 1).figures.violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
}
