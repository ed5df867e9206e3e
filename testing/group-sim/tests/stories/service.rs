//! What the application and the operator get from a group.

use bytes::Bytes;
use scree_base::Lane;
use scree_group::{Event, Introduction, NOTE_BYTES_MAX, RecoveryEpoch, Refusal, SOFT_STATE_BYTES_MAX, Standing};
use scree_group_sim::{Fate, World};
use scree_log::RECORD_BYTES_MAX;

use crate::{commit, cut_off, ends_with, tell};

#[test]
fn a_batch_goes_to_the_transport_uncopied_and_before_the_leader_has_synced() {
    tell(|world, [leader, _, _]| {
        let body = Bytes::from(vec![7; 1000]);
        world.propose_body(leader, 1, body.clone()).unwrap();
        for _ in 0..2 {
            let transmit = world.member(leader).poll_transmit().unwrap();
            assert_eq!((transmit.lane, transmit.frame.strands().last().unwrap().as_ptr()), (Lane::Bulk, body.as_ptr()));
        }
    });
}

#[test]
fn nothing_is_committed_before_a_majority_has_synced_it() {
    for hung in [[0, 1], [1, 2]] {
        tell(|world, all @ [leader, _, _]| {
            hung.iter().for_each(|&place| world.machines[all[place]].disk_hangs_until = world.now + 200);
            assert!(world.commit_among(&[leader], 1000).unwrap() >= 200);
        });
    }
}

#[test]
fn a_bad_proposal_is_refused_and_harms_nothing() {
    tell(|world, [leader, follower, _]| {
        let zeros = |bytes: usize| Bytes::from(vec![0; bytes + 1]);
        assert_eq!(world.propose(follower, 1), Err(Refusal::NotLeader));
        let member = world.member(leader);
        assert_eq!(member.propose_batch(0, zeros(0)), Err(Refusal::Invalid));
        assert_eq!(member.propose_batch(1, zeros(RECORD_BYTES_MAX)), Err(Refusal::Invalid));
        assert_eq!(member.propose_note(zeros(NOTE_BYTES_MAX)), Err(Refusal::Invalid));
        assert_eq!(member.propose_adoption(u64::MAX, zeros(0)), Err(Refusal::Invalid));
        let Introduction { roster, recovery_epoch, .. } = member.introduction();
        for (number, roster) in [(recovery_epoch, roster), (u32::MAX, roster), (recovery_epoch + 1, roster - 1)] {
            assert_eq!(member.propose_recovery_epoch(RecoveryEpoch { number, roster }), Err(Refusal::Invalid));
        }
        assert_eq!(member.set_soft_state(zeros(SOFT_STATE_BYTES_MAX)), Err(Refusal::Invalid));
        assert_eq!(member.hand_over(Some(9)), Err(Refusal::NoSuccessor));
        assert_eq!(member.excuse(9), Err(Refusal::NotAwaited));
        world.recover(100);
    });
}

#[test]
fn a_read_is_confirmed_only_by_a_round_that_began_after_it() {
    tell(|world, [leader, _, _]| {
        let first = world.member(leader).begin_read().unwrap();
        world.run(2);
        cut_off(world, &[leader]);
        world.read(leader);
        world.run(1000);
        assert!(!world.checker.tally.contains_key("reads confirmed"), "{first:?} has confirmed a later one");
    });
    tell(|world, [leader, _, _]| {
        (0..100).for_each(|_| world.read(leader));
        world.run(5);
        assert_eq!(world.checker.tally["reads confirmed"], 100);
    });
    tell(|world, [lone]| {
        let read = world.member(lone).begin_read().unwrap();
        assert_eq!(world.member(lone).poll_event(), Some(Event::Read(read)));
    });
}

#[test]
fn a_follower_takes_a_snapshot_only_if_it_lags_by_more_than_the_slack() {
    for (batches, needs_snapshot) in [(5, false), (50, true)] {
        tell(|world, [leader, laggard, _]| {
            cut_off(world, &[laggard]);
            let accepted = (0..batches).map(|_| commit(world, &[leader])).max().unwrap();
            let process = world.process(leader);
            process.application.compact(&mut process.member);
            ends_with(world, accepted);
            assert_eq!(world.process(laggard).application.restored.point.position > 0, needs_snapshot);
        });
    }
}

/// Offers 100 MiB while these disks hang. Gives how many MiB were taken, and the most that a member held.
fn flood(hung: usize) -> (usize, usize) {
    let mut world = World::new(1, 3);
    for machine in 0..3 {
        world.machines[machine].config.log_bytes_max = 40 << 20;
        world.start(machine);
    }
    world.recover(5000);
    let (leader, body) = (world.leader().unwrap(), Bytes::from(vec![1; 1 << 20]));
    (1..=hung).for_each(|place| world.machines[(leader + place) % 3].disk_hangs_until = world.now + 2000);
    let (mut taken, mut most) = (0, 0);
    for _ in 0..100 {
        taken += usize::from(world.propose_body(leader, 1, body.clone()).is_ok());
        world.run(10);
        most = (0..3).map(|machine| world.member(machine).report().memory_bytes >> 20).fold(most, usize::max);
    }
    world.recover(5000);
    (taken, most)
}

#[test]
fn memory_is_bounded_while_disks_hang() {
    assert_eq!(flood(1), (100, 64));
    assert_eq!(flood(2), (32, 32));
}

#[test]
fn a_log_that_is_not_compacted_refuses_batches_and_then_notes() {
    tell(|world, [lone]| {
        let (member, body) = (world.member(lone), Bytes::from(vec![0; 16 << 10]));
        assert_eq!(std::iter::from_fn(|| member.propose_batch(1, body.clone()).ok()).count(), 4);
        assert_eq!(std::iter::from_fn(|| member.propose_note(body.clone()).ok()).count(), 252);
        assert_eq!(member.takes_batches(), Err(Refusal::Full));
    });
}

#[test]
fn soft_state_reaches_the_others_with_the_next_heartbeat_and_outlasts_its_author() {
    tell(|world, [leader, follower, _]| {
        world.member(leader).set_soft_state("routes".into()).unwrap();
        world.run(22);
        world.cut_power(leader);
        world.run(1000);
        assert_eq!(world.member(follower).soft_state(leader), "routes");
    });
}

#[test]
fn the_report_gives_each_lag_and_how_many_more_may_fail() {
    tell(|world, [leader, dead, hung, sound, _]| {
        world.run(50);
        assert_eq!(world.member(sound).report().may_fail, 2);
        world.cut_power(dead);
        world.propose(leader, 7).unwrap();
        world.run(500);
        assert_eq!(world.member(leader).report().may_fail, 1);
        world.machines[hung].disk.fail_syncs(100);
        world.propose(leader, 3).unwrap();
        world.run(500);
        for witness in [leader, sound] {
            let report = world.member(witness).report();
            let seen =
                [dead, hung, sound].map(|seat| (report.members[seat].standing, report.members[seat].lag_messages));
            assert_eq!(
                seen,
                [(Standing::Silent, Some(10)), (Standing::Stalled, Some(3)), (Standing::Current, Some(0))]
            );
            assert_eq!((report.leader, report.may_fail, report.wait), (Some(leader), 0, None));
        }
        assert!(world.member(hung).report().disk_failure.is_some());
    });
}

/// Only `hub` hears both others, and it lacks what the leader has taken since it stopped.
fn restart_beside_a_dead_link(world: &mut World, hub: usize, dead: &[(usize, usize)]) {
    world.network.cuts.extend(dead);
    world.run(1000);
    let accepted = commit(world, &[0, 1, 2]);
    let leader = world.leader().unwrap();
    world.network.filter(move |_, to, _| if to == hub { Fate::Drop } else { Fate::Pass });
    world.propose(leader, 1).unwrap();
    world.run(1);
    world.cut_power(hub);
    world.run(500);
    world.network.filter(|_, _, _| Fate::Pass);
    world.start(hub);
    world.commit_among(&[0, 1, 2], 10_000).expect("the group has no leader");
    ends_with(world, accepted);
}

#[test]
fn a_member_that_restarts_between_two_that_do_not_hear_each_other_is_elected() {
    tell(|world, [leader, a, b]| restart_beside_a_dead_link(world, leader, &[(a, b), (b, a)]));
    tell(|world, [leader, a, b]| restart_beside_a_dead_link(world, leader, &[(a, b)]));
    tell(|world, [leader, hub, b]| restart_beside_a_dead_link(world, hub, &[(leader, b), (b, leader)]));
    tell(|world, [leader, hub, b]| restart_beside_a_dead_link(world, hub, &[(b, leader)]));
}
