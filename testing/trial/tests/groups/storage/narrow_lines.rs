//! Members time silence, and not transfers. So each of these takes about as long as its bytes need.

use super::*;

const MEGABYTE: u64 = 1 << 20;

/// The line brings so many seconds a MiB.
fn narrow(world: &mut World, seat: usize, seconds: f64) {
    world.senders.network.narrow.insert(seat, (MEGABYTE as f64 / seconds / 1000.0) as u64);
}

fn is_level(world: &mut World, seat: usize, position: u64) -> bool {
    let Report { synced_through, missing, .. } = report::<Sender>(world, seat);
    world.senders.is_current(seat) && synced_through >= position && missing.is_empty()
}

#[test]
fn an_emptied_member_is_refilled_although_each_answer_outlasts_its_patience() {
    let world = &mut running([3, 1]);
    write_much(world, 6);
    (0..3).for_each(|seat| restart_on::<Sender>(world, seat, world.senders.hosts[seat].disk.clone()));
    settle(world);
    let (emptied, position) = (seats::<Sender>(world)[1], world.checker.output());
    narrow(world, emptied, 3.0);
    restart_on::<Sender>(world, emptied, SimDisk::default());
    world.run_for(35 * SECOND).unwrap();
    assert!(is_level(world, emptied, position), "{}", world.describe());
    assert_eq!(lacks::<Sender>(world, emptied), 0);
}

#[test]
fn a_member_that_has_missed_much_catches_up_and_is_sent_little_twice() {
    let world = &mut running([3, 1]);
    let absent = seats::<Sender>(world)[1];
    world.senders.kill(world.now, absent);
    (0..50).for_each(|_| write_megabyte(world));
    narrow(world, absent, 0.4);
    restart_on::<Sender>(world, absent, world.senders.hosts[absent].disk.clone());
    world.load = 0.02;
    world.run_for(24 * SECOND).unwrap();
    let position = world.checker.output();
    world.run_for(SECOND).unwrap();
    assert!(is_level(world, absent, position), "{}", world.describe());
}

#[test]
fn a_leader_stays_while_one_append_takes_seconds_to_reach_any_follower() {
    let world = &mut running([3, 1]);
    (0..3).for_each(|seat| narrow(world, seat, 8.0));
    let (before, began) = (world.senders.leaders().max(), world.now);
    write_megabyte(world);
    assert!(world.senders.leaders().max() == before && world.now - began < 10 * SECOND);
}
