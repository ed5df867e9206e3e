//! One disk goes back, and nothing may be lost.

use scree_group::wire::{Body, Campaign};
use scree_group_sim::{Fate, Millis};
use scree_log::SimDisk;

use crate::{believes_it_leads, commit, cut_off, elects, ends_with, tell};

fn laggard_beside_an_old_disk(is_empty: bool, laggard_restarts: bool) {
    tell(|world, [leader, restored, laggard]| {
        let backup = if is_empty { SimDisk::default() } else { world.machines[restored].disk.snapshot() };
        cut_off(world, &[laggard]);
        let accepted = commit(world, &[leader]);
        cut_off(world, &[leader]);
        world.restore(restored, &backup);
        if laggard_restarts {
            world.restart(laggard);
        }
        assert!(!elects(world, &[restored, laggard]));
        // They hear that the third runs, and so campaign. It has to be the count of the votes that stops them.
        world.network.heal();
        world.restart(leader);
        world.network.filter(move |from, _, message| match message.body {
            Body::Status(_) => Fate::Pass,
            _ if from == leader => Fate::Drop,
            _ => Fate::Pass,
        });
        assert!(!elects(world, &[restored, laggard]));
        ends_with(world, accepted);
    });
}

#[test]
fn an_emptied_member_does_not_elect_a_laggard() {
    laggard_beside_an_old_disk(true, false);
}

#[test]
fn a_member_on_a_sound_backup_does_not_either() {
    laggard_beside_an_old_disk(false, false);
}

#[test]
fn a_majority_that_has_just_started_waits_for_the_rest() {
    laggard_beside_an_old_disk(false, true);
}

#[test]
fn an_emptied_member_commits_and_confirms_nothing_for_a_deposed_leader() {
    tell(|world, [deposed, second, third]| {
        cut_off(world, &[deposed]);
        world.machines[deposed].paused_until = world.now + 2000;
        let accepted = commit(world, &[second, third]);
        let emptied = second + third - world.leader().unwrap();
        cut_off(world, &[deposed, emptied]);
        world.run(10);
        world.restore(emptied, &SimDisk::default());
        world.run(world.machines[deposed].paused_until - world.now);
        let stale = world.propose(deposed, 1).unwrap();
        world.read(deposed);
        world.run(1000);
        assert_ne!(world.process(deposed).application.state, stale);
        ends_with(world, accepted);
    });
}

#[test]
fn what_a_member_said_while_recovering_does_not_count_once_it_is_current() {
    tell(|world, [deposed, loyal, restored, fourth, fifth]| {
        let backup = world.machines[deposed].disk.snapshot();
        cut_off(world, &[deposed, loyal]);
        world.machines[deposed].paused_until = Millis::MAX;
        let accepted = commit(world, &[restored, fourth, fifth]);
        cut_off(world, &[fourth, fifth]);
        world.restore(restored, &backup);
        world.machines[deposed].paused_until = 0;
        world.run(60);
        world.network.filter(move |from, to, message| match message.body {
            Body::Ack(_) if (from, to) == (restored, deposed) => Fate::Hold,
            _ => Fate::Pass,
        });
        let stale = world.propose(deposed, 1).unwrap();
        world.run(20);
        world.machines[deposed].paused_until = Millis::MAX;
        cut_off(world, &[deposed]);
        world.run_until(2000, |world| world.machines[restored].is_current()).unwrap();
        world.machines[deposed].paused_until = 0;
        world.network.cuts.remove(&(restored, deposed));
        world.run(30);
        assert!(believes_it_leads(world, deposed) && world.network.held() > 0);
        world.network.release();
        world.run(10);
        assert_ne!(world.process(deposed).application.state, stale);
        ends_with(world, accepted);
    });
}

#[test]
fn a_call_for_votes_is_only_for_the_incarnations_that_ran_when_it_began() {
    tell(|world, [leader, candidate, emptied]| {
        world.network.filter(move |_, to, message| match message.body {
            Body::VoteRequest { .. } if to == emptied => Fate::Hold,
            _ => Fate::Pass,
        });
        world.member(leader).hand_over(Some(candidate)).unwrap();
        world.run_until(100, |world| world.network.held() > 0).unwrap();
        cut_off(world, &[emptied]);
        world.run(10);
        world.restore(emptied, &SimDisk::default());
        world.network.release();
        world.run(10);
        assert_eq!(world.member(emptied).report().term, 0);
    });
}

#[test]
fn a_restored_candidate_does_not_win_its_term_again() {
    tell(|world, [first, restored, third]| {
        let backup = world.machines[restored].disk.snapshot();
        world.network.filter(move |from, _, message| match message.body {
            Body::Append { .. } => Fate::Drop,
            Body::VoteRequest { campaign: Campaign::PreVote, .. } if from != restored => Fate::Drop,
            _ => Fate::Pass,
        });
        world.member(first).hand_over(Some(restored)).unwrap();
        assert!(elects(world, &[restored]));
        let won = world.member(restored).report().term;
        world.restore(restored, &backup);
        [first, third].into_iter().for_each(|machine| world.restart(machine));
        assert!(elects(world, &[restored]));
        assert!(world.member(restored).report().term > won);
    });
}

#[test]
fn having_all_that_a_leader_has_committed_does_not_make_a_member_current() {
    tell(|world, [leader, emptied, _, _, _]| {
        let accepted = world.checker.committed();
        cut_off(world, &[leader, emptied]);
        world.restore(emptied, &SimDisk::default());
        assert_eq!(world.run_until(2000, |world| world.machines[emptied].is_current()), None);
        assert_eq!(world.process(emptied).application.state, accepted);
        ends_with(world, accepted);
    });
}

#[test]
fn a_power_cut_of_all_loses_nothing_though_one_disk_is_old() {
    tell(|world, [leader, follower, laggard]| {
        let backup = world.machines[leader].disk.snapshot();
        cut_off(world, &[laggard]);
        let accepted = commit(world, &[leader]);
        world.restore(leader, &backup);
        [follower, laggard].into_iter().for_each(|machine| world.restart(machine));
        ends_with(world, accepted);
    });
}

#[test]
fn a_crash_while_a_dead_tail_is_replaced_does_not_give_it_the_new_term() {
    for changes in 1..30 {
        tell(|world, [deposed, second, third]| {
            cut_off(world, &[deposed]);
            assert!((0..3).all(|_| world.propose(deposed, 1).is_ok()));
            let accepted = commit(world, &[second, third]);
            world.machines[deposed].disk.crash_after(Some(changes));
            world.network.heal();
            world.run_until(100, |world| world.machines[deposed].process.is_none());
            [deposed, second, third].into_iter().for_each(|machine| world.restart(machine));
            ends_with(world, accepted);
        });
    }
}

/// Its grant is the quickest, and it is forgotten in a power cut.
#[test]
fn a_vote_without_a_sync_makes_no_majority() {
    tell(|world, [leader, stalled, other]| {
        world.machines[stalled].disk_hangs_until = u64::MAX;
        let accepted = commit(world, &[leader, other]);
        world.run(4000);
        world.machines[leader].sync_time = 50;
        world.member(leader).hand_over(None).unwrap();
        assert!(elects(world, &[other]));
        assert!(world.checker.tally["votes without a sync"] > 0);
        world.cut_power(stalled);
        (world.machines[stalled].disk_hangs_until, world.machines[leader].sync_time) = (0, 1);
        world.start(stalled);
        ends_with(world, accepted);
    });
}
