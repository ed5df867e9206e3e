//! A majority's disks go back, or a seat is excused. What is accepted afterwards must be as safe as ever.

use scree_group::{Refusal, Standing, Wait};
use scree_group_sim::World;
use scree_log::SimDisk;

use crate::{commit, cut_off, elects, ends_with, tell};

fn excuse(world: &mut World, seat: usize, survivors: &[usize]) {
    world.declare_disaster();
    world.run(400);
    survivors.iter().for_each(|&machine| world.member(machine).excuse(seat).unwrap());
}

#[test]
fn an_emptied_site_goes_on_from_what_the_far_end_has_saved() {
    tell(|world, all @ [_, _, _]| {
        world.far.saved = commit(world, &all);
        world.declare_disaster();
        all.iter().for_each(|&machine| world.restore(machine, &SimDisk::default()));
        ends_with(world, world.far.saved);
    });
}

#[test]
fn a_restored_site_gives_up_batches_that_the_stream_went_on_without() {
    tell(|world, all @ [leader, _, _]| {
        let early = world.machines[leader].disk.snapshot();
        world.propose(leader, 50).unwrap();
        world.recover(1000);
        let abandoned = world.machines[leader].disk.snapshot();
        for backup in [early, abandoned] {
            world.declare_disaster();
            all.iter().for_each(|&machine| world.restore(machine, &backup));
            world.far.saved = commit(world, &all);
        }
        assert!(world.far.saved.position < 50);
        all.iter().for_each(|&machine| world.restart(machine));
        ends_with(world, world.far.saved);
    });
}

#[test]
fn a_later_backup_on_one_seat_does_not_undo_what_a_restored_site_has_accepted() {
    tell(|world, all @ [first, second, third]| {
        let early = world.machines[first].disk.snapshot();
        for _ in 0..3 {
            all.iter().for_each(|&machine| world.restart(machine));
            world.recover(5000);
        }
        let late = world.machines[first].disk.snapshot();
        world.declare_disaster();
        all.iter().for_each(|&machine| world.restore(machine, &early));
        world.recover(5000);
        world.restore(first, &late);
        [second, third].into_iter().for_each(|machine| world.restart(machine));
        ends_with(world, world.checker.committed());
    });
}

#[test]
fn no_later_leader_takes_a_batch_before_the_far_end_has_granted_a_recovery_epoch() {
    tell(|world, all @ [any, _, _]| {
        world.far.is_cut_off = true;
        all.iter().for_each(|&machine| world.restart(machine));
        for _ in 0..2 {
            world.run(2000);
            let leader = world.member(any).leader().unwrap();
            assert_eq!(world.propose(leader, 1), Err(Refusal::NeedsRecoveryEpoch));
            assert!(world.member(any).report().needs_recovery_epoch);
            world.member(leader).hand_over(None).unwrap();
        }
        world.far.is_cut_off = false;
        ends_with(world, world.checker.committed());
    });
}

/// Gives a group in which `excused` has led a term that the others have then won again.
fn win_a_term_twice(world: &mut World, [first, excused, third]: [usize; 3], compacts: bool) {
    let backup = world.machines[first].disk.snapshot();
    world.member(first).hand_over(Some(excused)).unwrap();
    for _ in 0..30 {
        commit(world, &[excused]);
    }
    let process = world.process(excused);
    if compacts {
        process.application.compact(&mut process.member);
    }
    cut_off(world, &[excused]);
    [first, third].into_iter().for_each(|machine| world.restore(machine, &backup));
    excuse(world, excused, &[first, third]);
    world.restart(excused);
}

#[test]
fn entries_of_a_term_that_was_won_twice_are_told_apart() {
    tell(|world, all| {
        win_a_term_twice(world, all, false);
        let accepted = commit(world, &all);
        ends_with(world, accepted);
    });
}

#[test]
fn an_excused_member_that_returns_before_the_far_end_has_agreed_brings_its_history_back() {
    tell(|world, all @ [first, excused, third]| {
        world.far.is_cut_off = true;
        win_a_term_twice(world, all, true);
        assert!(elects(world, &[first, third]));
        world.run(200);
        let abandoned = world.process(excused).application.state;
        world.network.heal();
        world.run(2000);
        assert_eq!(world.process(excused).application.state, abandoned);
        world.far.is_cut_off = false;
        ends_with(world, abandoned);
    });
}

#[test]
fn a_checkpoint_of_an_abandoned_history_is_replaced_once_the_far_end_has_agreed() {
    tell(|world, all @ [first, excused, third]| {
        win_a_term_twice(world, all, true);
        commit(world, &[first, third]);
        let abandoned = world.process(excused).application.state;
        world.network.heal();
        world.recover(5000);
        assert!(world.checker.committed().count < abandoned.count);
    });
}

#[test]
fn a_current_member_that_drops_its_log_is_current_no_longer() {
    tell(|world, all @ [first, excused, third]| {
        let backup = world.machines[first].disk.snapshot();
        world.recover(1000);
        let abandoned = world.checker.committed();
        cut_off(world, &[excused]);
        [first, third].into_iter().for_each(|machine| world.restore(machine, &backup));
        excuse(world, excused, &[first, third]);
        commit(world, &all);
        assert!(world.machines[excused].is_current());
        world.network.heal();
        world.run_until(2000, |world| world.process(excused).application.state != abandoned).unwrap();
        assert!(!world.machines[excused].is_current());
    });
}

#[test]
fn a_waiting_group_says_for_whom_and_goes_on_once_every_survivor_has_excused_it() {
    tell(|world, [dead, second, third]| {
        assert_eq!(world.member(second).excuse(dead), Err(Refusal::NotAwaited));
        [dead, third].into_iter().for_each(|machine| world.cut_power(machine));
        world.run(1000);
        assert_eq!(world.member(second).excuse(dead), Err(Refusal::NoMajority));
        world.start(third);
        excuse(world, dead, &[second]);
        assert!(!elects(world, &[second, third]));
        let wait = world.member(third).report().wait.unwrap();
        assert_eq!(wait, Wait { absent: vec![dead], may_excuse: true });
        assert!(wait.to_string().contains(&format!("waits for seat {dead}")));
        excuse(world, dead, &[third]);
        commit(world, &[second, third]);
        world.run(100);
        let report = world.member(second).report();
        assert_eq!((report.wait, report.members[dead].standing), (None, Standing::Silent));
    });
}
