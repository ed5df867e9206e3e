//! Gangs that keep both the router and the ladder from the honest path, so that it takes spreading.

use scree_base::NodeId;
use scree_faults::Attack::{self, Ghost, Leech, Molasses, Stuff};
use scree_faults::Disk;
use scree_sim::Streams;

use super::Case;

fn healed_path(seconds: f64, gang: &[Attack]) -> Case {
    Case::new(1.0, seconds).needle(14, 3, gang, &Vec::from_iter(0..14)).gaps_from(15.0).share_from(165.0)
}

#[test]
fn a_path_that_moves_among_molasses_is_followed() {
    Case::new(4.0, 200.0).moving_gang(5, 6, &[Molasses]).share_from(150.0).assert_holds();
}

#[test]
fn a_path_that_moves_among_leeches_is_followed() {
    Case::new(1.0, 240.0).moving_gang(5, 4, &[Molasses, Leech]).share_from(150.0).assert_holds();
}

#[test]
fn a_path_of_healed_relays_is_used_although_the_gang_has_their_keys() {
    healed_path(200.0, &[Molasses, Ghost]).assert_holds();
}

#[test]
fn it_is_used_although_the_gang_stuffs_its_relays() {
    healed_path(240.0, &[Molasses, Ghost, Stuff]).assert_holds();
}

/// Each starts its warm-up again, and the last has data go both ways.
#[test]
fn it_is_used_again_after_a_power_cut_at_either_end() {
    let cuts = [(NodeId::SENDER, Disk::Kept), (NodeId::RECEIVER, Disk::Kept), (NodeId::SENDER, Disk::Empty)];
    for (node, disk) in cuts {
        let case = healed_path(480.0, &[Molasses, Ghost]).offer(0.5).restart(110.0, node, disk);
        case.gaps_from(111.0).share_from(330.0).assert_holds_between::<Streams>();
    }
}
