//! The receiver keeps no paths ready, but it answers each conviction with a note. A flood for that would stall the stream.

use rayon::prelude::*;
use scree_base::NodeId;
use scree_faults::{Attack, Layout, Load, Recipe};
use scree_sim::{MeshEndpoints, Options, Simulation};

const NOTES: u32 = 12;
const GAP_S: f64 = 1.5;

/// The floods that the receiver has sent for them.
fn play(seed: u64) -> u64 {
    scree_sim::use_cheap_signatures();
    let load = Load::steady(GAP_S * f64::from(NOTES + 2), 2000.0);
    let workload =
        Recipe::new(seed, Layout::Layered, 600, load).flap().open_siege(400, 10.0, &Attack::main_job()).build();
    let mut simulation = Simulation::<MeshEndpoints>::new(workload, Options::new(seed));
    for number in 1..=NOTES {
        simulation.run_until(GAP_S * f64::from(number));
        assert_eq!(simulation.ends().notes, 0, "seed {seed}: the last is still under way");
        simulation.send_note(1000);
    }
    assert_eq!(simulation.run(0.0).violations, [""; 0]);
    simulation.survey_at(NodeId::RECEIVER).expect("it runs").traffic.floods
}

#[test]
fn the_receivers_notes_go_back_the_way_that_the_stream_came() {
    let floods: Vec<_> = (1..=4).into_par_iter().map(play).collect();
    // Without the ways back, more than one note in three takes a flood.
    assert!(floods.iter().sum::<u64>() <= 2, "{floods:?}");
}
