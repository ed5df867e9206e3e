//! A leader that cannot do its work makes way, although its peers hear it.

use scree_group::{Fitness, Stranding};
use scree_trial::groups::lasting::{FAULTS, outlast};

use crate::*;

fn term<E: Side>(world: &mut World) -> u64 {
    E::of(world).leaders().max().unwrap().term
}

fn set_fitness<E: Side>(world: &mut World, seat: usize, fitness: Fitness) {
    E::of(world).hosts[seat].process.as_mut().unwrap().endpoint.set_fitness(fitness);
}

#[test]
fn the_others_carry_the_stream_during_each_lasting_fault_of_a_leader() {
    fn tell<E: Side>() {
        for (fault, is_cut) in FAULTS.into_iter().flat_map(|fault| [(fault, false), (fault, true)]) {
            let mut world = running([3, 3]);
            outlast(&mut world, E::of, fault, is_cut).unwrap();
            recover(&mut world);
        }
    }
    tell::<Sender>();
    tell::<Receiver>();
}

#[test]
fn an_idle_leader_yields_to_the_one_member_that_is_fitter_and_to_no_other() {
    let world = &mut running([3, 3]);
    let (first, before) = (leader::<Receiver>(world), term::<Receiver>(world));
    (0..3).for_each(|seat| set_fitness::<Receiver>(world, seat, Fitness::Unwritable));
    world.run_for(10 * SECOND).unwrap();
    assert_eq!(term::<Receiver>(world), before);
    let heir = (first + 2) % 3;
    set_fitness::<Receiver>(world, heir, Fitness::Impaired);
    world.run_for(10 * SECOND).unwrap();
    assert_eq!((leader::<Receiver>(world), term::<Receiver>(world)), (heir, before + 1));
}

/// Corrupt neighbours can have each leader believe that the others have a link that it lacks.
#[test]
fn the_lead_goes_round_ever_more_slowly_while_every_leader_is_stranded() {
    let world = &mut running([3, 3]);
    let terms_in_100_s = |world: &mut World| {
        let before = term::<Sender>(world);
        for _ in 0..500 {
            for seat in 0..3 {
                let stranding = Some((Stranding::Silence, vec![0, 1, 2]));
                world.senders.with_member(world.now, seat, |member| member.set_stranding(stranding));
            }
            world.run_for(MOMENT).unwrap();
        }
        world.run_until("a leader", |world| world.senders.leader().is_some()).unwrap();
        term::<Sender>(world) - before
    };
    let [early, late] = [(); 2].map(|()| terms_in_100_s(world));
    assert!(early >= 8 && (1..=5).contains(&late), "{early} and {late}");
}

#[test]
fn both_ends_know_while_messages_are_late() {
    let world = &mut running([3, 3]);
    let lateness = |world: &mut World| [machine::<Sender>(world).is_late(), machine::<Receiver>(world).is_late()];
    (world.forward.bytes_per_s, world.load) = (Some(10), 0.2);
    world.run_until("lateness", |world| lateness(world) == [true; 2]).unwrap();
    world.forward.bytes_per_s = None;
    world.run_until("its end", |world| lateness(world) == [false; 2]).unwrap();
}
