//! Replacing a member, and growing a group.

use scree_base::{NodeId, SecretKey};
use scree_group::{BadRoster, Standing};
use scree_group_sim::{State, World};
use scree_log::SimDisk;

use crate::{commit, cut_off, elects, ends_with, tell};

/// The old machine is only cut off. Only the leader is told, and the others lose their disks afterwards.
fn replaced_machine_finds_no_majority<const SEATS: usize>() {
    tell::<SEATS>(|world, machines| {
        let (leader, old, others) = (machines[0], machines[1], &machines[2..2 + SEATS / 2]);
        world.issue(old..old + 1);
        cut_off(world, &[old]);
        let roster = world.signed_roster();
        world.member(leader).handle_roster(roster).unwrap();
        world.start(SEATS);
        world.recover(2000);
        for &machine in others {
            world.restore(machine, &SimDisk::default());
            world.recover(2000);
        }
        let side = [others, &[old]].concat();
        cut_off(world, &side);
        assert!(!elects(world, &side));
        let accepted = commit(world, &[leader]);
        ends_with(world, accepted);
    });
}

#[test]
fn a_replaced_machine_does_not_split_a_group_of_three() {
    replaced_machine_finds_no_majority::<3>();
}

#[test]
fn a_replaced_machine_does_not_split_a_group_of_five() {
    replaced_machine_finds_no_majority::<5>();
}

#[test]
fn a_roster_outlasts_a_power_cut_and_retires_its_old_key_for_good() {
    tell(|world, all @ [leader, old, third]| {
        world.issue(old..old + 1);
        let roster = world.signed_roster();
        [leader, old].into_iter().for_each(|machine| world.member(machine).handle_roster(roster.clone()).unwrap());
        world.run(100);
        assert_eq!(world.member(old).report().members[old].standing, Standing::Retired);
        all.into_iter().for_each(|machine| world.restart(machine));
        assert!(world.machines[old].process.is_none());
        assert_eq!(world.member(third).roster(), &roster);
    });
}

#[test]
fn a_bad_roster_is_refused() {
    tell(|world, [leader, _, _]| {
        let offer = |world: &mut World| {
            let roster = world.signed_roster();
            world.member(leader).handle_roster(roster)
        };
        world.issue(3..4);
        assert_eq!(offer(world), Err(BadRoster::Shape));
        world.issue(4..5);
        assert_eq!(offer(world), Err(BadRoster::NeedsRestart));
        world.roster.end = NodeId::RECEIVER;
        assert_eq!(offer(world), Err(BadRoster::Foreign));
        (world.roster.end, world.root) = (NodeId::SENDER, SecretKey::from_seed([1; 32]));
        assert_eq!(offer(world), Err(BadRoster::Foreign));
    });
}

#[test]
fn a_lone_end_grows_to_three_and_to_five_with_no_loss() {
    tell(|world, [_]| {
        for seats in [1, 3] {
            let accepted = world.checker.committed();
            world.issue(seats..seats + 2);
            (seats..seats + 2).for_each(|newcomer| world.start(newcomer));
            assert!(!elects(world, &[seats, seats + 1]));
            for machine in 0..seats {
                world.machines[machine].config.roster = world.signed_roster();
                world.restart(machine);
            }
            ends_with(world, accepted);
        }
    });
}

#[test]
fn a_founded_folder_without_entries_beats_empty_ones() {
    for seed in 0..50 {
        let mut world = World::new(seed, 3);
        (0..3).for_each(|machine| world.start(machine));
        assert!(elects(&mut world, &[0, 1, 2]));
        assert_eq!(world.member(0).leader(), Some(0));
    }
}

#[test]
fn a_newcomer_counts_only_for_members_whose_config_has_it() {
    tell(|world, [leader, old, third]| {
        world.issue(old..old + 1);
        world.install_roster(third);
        world.start(3);
        world.run(2000);
        assert_eq!(world.member(leader).report().members[old].standing, Standing::NotConfigured);
        assert!(!world.machines[3].is_current());
        let accepted = commit(world, &[leader]);
        [leader, third].into_iter().for_each(|machine| world.restart(machine));
        assert!(!elects(world, &[leader, third, 3]), "a voter could go back to the retired roster");
        world.install_roster(leader);
        ends_with(world, accepted);
    });
}

/// Two machines are replaced at once, and run on without hearing of it. The third accepts something with one of the
/// newcomers, and then loses its disk beside the two. Gives what was accepted.
fn last_of_a_roster_is_emptied(
    world: &mut World,
    all @ [last, second, third]: [usize; 3],
    loses_config: bool,
) -> State {
    let earlier = world.signed_roster();
    [second, third].into_iter().for_each(|old| world.issue(old..old + 1));
    cut_off(world, &[second, third]);
    [last, 3].into_iter().for_each(|machine| world.install_roster(machine));
    [3, 4].into_iter().for_each(|newcomer| world.start(newcomer));
    world.recover(5000);
    world.isolate(&[4]);
    let accepted = commit(world, &[last, 3]);
    if loses_config {
        world.machines[last].config.roster = earlier;
    }
    cut_off(world, &all);
    world.isolate(&[4]);
    world.restore(last, &SimDisk::default());
    accepted
}

#[test]
fn a_retired_roster_elects_nobody_once_the_configs_have_the_new_one() {
    check_that_a_retired_roster_elects_nobody(false);
}

fn check_that_a_retired_roster_elects_nobody(loses_config: bool) {
    tell(|world, all @ [_, second, third]| {
        let accepted = last_of_a_roster_is_emptied(world, all, loses_config);
        [second, third].into_iter().for_each(|machine| world.restart(machine));
        assert!(!elects(world, &all), "a retired roster elects");
        ends_with(world, accepted);
    });
}

/// `journal/bugs/replaced-majority-accepts-what-is-never-saved.md`
#[test]
#[should_panic = "a retired roster elects"]
fn nor_should_it_if_a_config_goes_back_too() {
    check_that_a_retired_roster_elects_nobody(true);
}

/// Nothing that these three hold can tell them, so they elect, and take the emptied one for current.
#[test]
fn if_a_config_goes_back_too_a_retired_roster_takes_no_batch_and_leaves_nobody_current() {
    tell(|world, all @ [last, second, third]| {
        let accepted = last_of_a_roster_is_emptied(world, all, true);
        [second, third].into_iter().for_each(|machine| world.restart(machine));
        all.into_iter().for_each(|machine| world.process(machine).application.owed = State::default());
        let serves = world.run_until(3000, |world| all.iter().any(|&machine| world.takes_batches(machine)));
        assert_eq!(serves, None, "a retired roster is given a recovery epoch");
        assert!(world.machines[last].is_current());
        cut_off(world, &[last, 4]);
        world.install_roster(last);
        assert!(!elects(world, &[last, 4]), "two members elect without what was accepted");
        ends_with(world, accepted);
    });
}

#[test]
fn nor_does_one_that_joins_two_retired_machines_stay_current_if_it_hears_of_one_change_at_a_time() {
    tell(|world, all @ [last, _, third]| {
        let retired = world.roster.seats[third];
        let accepted = last_of_a_roster_is_emptied(world, all, true);
        world.process(last).application.owed = State::default();
        world.run_until(3000, |world| world.machines[last].is_current()).unwrap();
        let newest = world.roster.clone();
        (world.roster.serial, world.roster.seats[third]) = (newest.serial - 1, retired);
        world.install_roster(last);
        world.roster = newest;
        world.install_roster(last);
        cut_off(world, &[last, 4]);
        assert!(!elects(world, &[last, 4]), "two members elect without what was accepted");
        ends_with(world, accepted);
    });
}
