//! How long things take on the virtual clock, where a frame takes 1 ms. `--nocapture` prints the figures.

use scree_base::Lane;
use scree_group::{Fitness, Stranding};
use scree_group_sim::{Fate, Millis, World};

use crate::{cut_off, tell};

/// The longest wait from a fault at the leader to the next commit by another, over 200 seeds.
fn longest_wait(name: &str, seats: usize, sync_time: Millis, fault: impl Fn(&mut World, usize)) -> Millis {
    let wait = |seed| {
        let mut world = World::running(seed, seats);
        world.run(50 + seed % 20);
        world.machines.iter_mut().for_each(|machine| machine.sync_time = sync_time);
        let leader = world.leader().unwrap();
        fault(&mut world, leader);
        world.commit_among(&Vec::from_iter((0..seats).filter(|&it| it != leader)), 60_000).unwrap()
    };
    let mut waits: Vec<Millis> = (0..200).map(wait).collect();
    waits.sort_unstable();
    println!("{name}, {seats} seats, syncs of {sync_time} ms: median {} ms, longest {} ms", waits[100], waits[199]);
    waits[199]
}

#[test]
fn a_leader_that_loses_power_is_replaced_within_a_second() {
    assert!([3, 5].into_iter().all(|seats| longest_wait("power cut", seats, 1, World::cut_power) < 1000));
}

/// By then the timeout has fallen from where a start sets it.
const CALM: Millis = 11_000;

#[test]
fn after_a_calm_that_takes_little_over_a_tenth_of_a_second() {
    let cut_power = |world: &mut World, leader| {
        world.run(CALM);
        world.cut_power(leader);
    };
    assert!([3, 5].into_iter().all(|seats| longest_wait("power cut after a calm", seats, 1, cut_power) < 130));
}

/// Whether that costs the leader its office.
fn stall_leader(world: &mut World, time: Millis) -> bool {
    let leader = world.leader().unwrap();
    let term = world.member(leader).report().term;
    world.machines[leader].paused_until = world.now + time;
    world.run(time + 100);
    world.recover(1000);
    world.member(leader).report().term != term
}

#[test]
fn a_leader_whose_stalls_grow_to_a_quarter_of_a_second_is_kept() {
    tell(|world, [_, _, _]| {
        world.run(CALM);
        assert!([60, 90, 140, 250, 250, 250].into_iter().all(|time| !stall_leader(world, time)));
    });
}

#[test]
fn rare_stalls_cost_one_needless_election_and_no_second() {
    tell(|world, [_, _, _]| {
        let elections = [(); 3].map(|()| {
            world.run(3 * CALM);
            stall_leader(world, 200)
        });
        assert_eq!(elections, [true, false, false]);
    });
}

#[test]
fn an_outage_does_not_slow_the_next_election() {
    tell(|world, all @ [_, _, _]| {
        world.run(CALM);
        assert!(stall_leader(world, 3000));
        let leader = world.leader().unwrap();
        world.cut_power(leader);
        assert!(world.commit_among(&Vec::from_iter(all.into_iter().filter(|&it| it != leader)), 130).is_some());
    });
}

/// The follower that stands second has the longer timeout and the shorter log.
#[test]
fn a_candidate_that_has_met_a_lease_asks_again_once_that_has_ended() {
    tell(|world, [leader, first, second]| {
        world.run(CALM);
        world.network.cuts.insert((leader, second));
        world.run(70);
        world.network.heal();
        world.run(40);
        world.network.cuts.insert((leader, second));
        world.commit_among(&[leader], 10).unwrap();
        world.cut_power(leader);
        assert!(world.commit_among(&[first, second], 270).is_some());
    });
}

#[test]
fn a_leader_whose_connections_close_is_replaced_without_a_timeout() {
    let kill = |world: &mut World, leader: usize| {
        world.machines[leader].kill();
        world.run(1);
        let key = world.machines[leader].config.key;
        world.machines.iter_mut().flat_map(|it| &mut it.process).for_each(|it| it.member.handle_hangup(&key));
    };
    assert!([3, 5].into_iter().all(|seats| longest_wait("kill", seats, 1, kill) < 100));
}

#[test]
fn elections_do_not_starve_on_slow_disks() {
    for seats in [3, 5] {
        assert!(longest_wait("power cut", seats, 30, World::cut_power) < 1000);
        assert!(longest_wait("power cut", seats, 80, World::cut_power) < 2000);
        assert!(longest_wait("power cut", seats, 300, World::cut_power) < 5000);
    }
}

#[test]
fn a_candidate_with_a_fast_disk_learns_to_wait_for_a_slow_voter() {
    tell(|world, [leader, fast, slow]| {
        cut_off(world, &[slow]);
        world.commit_among(&[leader], 100).unwrap();
        cut_off(world, &[leader]);
        world.machines[slow].sync_time = 300;
        assert!(world.commit_among(&[fast], 20_000).is_some());
    });
}

#[test]
fn a_handover_takes_no_timeout() {
    let hand_over = |world: &mut World, leader| assert!(world.member(leader).hand_over(None).is_ok());
    assert!(longest_wait("handover", 3, 1, hand_over) < 50);
}

#[test]
fn a_handover_to_a_member_that_dies_is_given_up() {
    tell(|world, [leader, heir, _]| {
        world.cut_power(heir);
        world.member(leader).hand_over(Some(heir)).unwrap();
        assert!(world.commit_among(&[leader], 600).is_some());
    });
}

#[test]
fn a_commit_takes_one_sync_and_one_round_trip_and_proposals_overlap() {
    tell(|world, [leader, _, _]| {
        world.run(500);
        world.recover(1000);
        world.machines.iter_mut().for_each(|machine| machine.sync_time = 20);
        let last = (0..10).map(|_| world.propose(leader, 1).unwrap()).max().unwrap();
        assert_eq!(world.run_until(100, |world| world.checker.committed() == last), Some(23));
    });
}

#[test]
fn a_leader_whose_disk_hangs_commits_on_and_hands_over() {
    tell(|world, all @ [leader, _, _]| {
        world.machines[leader].disk_hangs_until = Millis::MAX;
        (0..200).for_each(|_| assert!(world.commit_among(&all, 50).is_some()));
        assert_ne!(world.leader().unwrap(), leader);
    });
}

#[test]
fn a_leader_whose_heartbeats_pass_and_whose_appends_do_not_makes_way() {
    tell(|world, all @ [leader, _, _]| {
        world.network.filter(move |from, _, message| match message.body.lane() {
            Lane::Bulk if from == leader => Fate::Drop,
            _ => Fate::Pass,
        });
        assert!(world.commit_among(&all, 4000).is_some());
    });
}

fn keeps_its_leader(fault: impl Fn(&mut World, [usize; 3])) {
    tell(|world, all @ [leader, _, _]| {
        let term = world.member(leader).report().term;
        world.propose(leader, 1).unwrap();
        fault(world, all);
        world.run(3000);
        world.network.heal();
        world.recover(1000);
        assert_eq!(world.member(leader).report().term, term);
    });
}

#[test]
fn a_stall_of_all_disks_deposes_no_leader() {
    keeps_its_leader(|world, [leader, ..]| {
        world.machines.iter_mut().for_each(|machine| machine.disk_hangs_until = world.now + 600);
        world.machines[leader].disk_hangs_until += 50;
    });
}

#[test]
fn nor_does_a_pause_of_all_members() {
    keeps_its_leader(|world, [leader, ..]| {
        world.machines.iter_mut().for_each(|machine| machine.paused_until = world.now + 2000);
        world.machines[leader].paused_until += 50;
    });
}

#[test]
fn nor_does_a_follower_that_is_cut_off_or_restarts_or_mistakes_a_hangup() {
    keeps_its_leader(|world, [_, follower, _]| cut_off(world, &[follower]));
    keeps_its_leader(|world, [leader, follower, _]| assert!(world.network.cuts.insert((leader, follower))));
    keeps_its_leader(|world, [_, follower, _]| world.restart(follower));
    keeps_its_leader(|world, [leader, follower, _]| {
        let key = world.machines[leader].config.key;
        world.member(follower).handle_hangup(&key);
    });
}

/// Other logs of the same processes keep talking meanwhile.
fn starve(world: &mut World, time: Millis) {
    for _ in 0..time / 20 {
        world.run(20);
        for (machine, peer) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
            let key = world.machines[peer].config.key;
            world.member(machine).handle_sign_of_life(&key);
        }
    }
}

#[test]
fn nor_do_members_that_are_silent_only_in_this_log_unless_that_lasts() {
    keeps_its_leader(|world, [leader, ..]| {
        cut_off(world, &[leader]);
        starve(world, 2500);
        world.network.heal();
    });
    tell(|world, [leader, a, b]| {
        cut_off(world, &[leader]);
        starve(world, 3500);
        assert!(world.leader().is_some_and(|it| it == a || it == b));
    });
}

#[test]
fn stalls_of_a_third_of_a_second_that_befall_every_leader_cost_each_member_one_handover() {
    tell(|world, all @ [_, _, _]| {
        let first_term = world.member(0).report().term;
        for _ in 0..20 {
            let leader = world.leader().unwrap();
            world.machines[leader].disk_hangs_until = world.now + 350;
            world.commit_among(&all, 100).unwrap();
            world.run(1000);
        }
        assert!((1..=3).contains(&(world.member(0).report().term - first_term)));
    });
}

#[test]
fn a_follower_that_cannot_compact_stops_taking_entries_until_it_can() {
    tell(|world, [leader, hung, _]| {
        let bytes_max = world.machines[hung].config.log_bytes_max;
        world.member(hung).set_fitness(Fitness::Hung);
        (0..3 * bytes_max / 256).for_each(|_| assert!(world.commit_among(&[leader], 1000).is_some()));
        assert!((bytes_max..bytes_max + 1024).contains(&world.member(hung).log_bytes()));
        world.member(hung).set_fitness(Fitness::Fit);
        world.recover(5000);
    });
}

/// Corrupt relays can make every leader crawl, and every other member look better. Flooding takes 150 s to begin.
#[test]
fn a_stream_that_crawls_under_every_leader_still_gets_one_that_stays_through_a_warm_up() {
    let mut world = World::running(0, 3);
    let mut reign = (world.leader(), world.now);
    let has_stayed = world.run_until(1_500_000, |world| {
        if world.leader() != reign.0 {
            reign = (world.leader(), world.now);
        }
        reign.0.inspect(|&it| world.member(it).set_stranding(Some((Stranding::Trickle, vec![0, 1, 2]))));
        reign.0.is_some() && world.now - reign.1 > 150_000
    });
    println!("after {} s", has_stayed.expect("the lead goes round for ever") / 1000);
}
