//! Gangs that keep both layers from the honest path.

use scree_faults::Attack::{Ghost, Molasses};

use super::Case;

#[test]
#[should_panic(expected = "only a share of")]
fn a_path_that_moves_among_molasses_is_followed() {
    Case::new(4.0, 200.0).moving_gang(5, 6, &[Molasses]).share_from(150.0).assert_holds();
}

#[test]
#[should_panic(expected = "only a share of")]
fn a_path_of_healed_relays_is_used_although_the_gang_has_their_keys() {
    let case = Case::new(1.0, 200.0).needle(14, 3, &[Molasses, Ghost], &Vec::from_iter(0..14));
    case.gaps_from(15.0).share_from(165.0).assert_holds();
}
