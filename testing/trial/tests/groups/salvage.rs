//! What only replaced or excused members had accepted is kept, and has a way in.

use scree_base::NodeId;
use scree_log::SimDisk;
use scree_stream::salvage::Fate;
use scree_trial::Salvager;

use crate::deposed::waive_bookmarks;
use crate::disks::{backups, restore};
use crate::*;

fn assert_gets_in_once(world: &mut World, read: impl Fn(&World) -> Salvager) {
    assert_eq!(guests_output(world), 0);
    for _ in 0..2 {
        let mut salvager = read(world);
        let step = |world: &mut World| {
            let leader = leader::<Sender>(world);
            let store = world.senders.hosts[leader].process.as_ref().unwrap().store.clone();
            salvager.step(machine::<Sender>(world), &store)
        };
        world.run_until("the salvage", step).unwrap();
        settle(world);
        assert_eq!((salvager.fates_of(GUEST), guests_output(world)), (vec![Fate::Saved], 1));
    }
}

/// They see what a majority sees whose line is down, so no system could keep them from accepting.
#[test]
fn what_a_replaced_majority_has_accepted_gets_in_from_either_members_folder() {
    for holder in 0..2 {
        let world = &mut running([3, 1]);
        let first = leader::<Sender>(world);
        let majority = [first, (first + 1) % 3];
        world.senders.isolate(&majority);
        accept_unsaved(world);
        let mut question = None;
        machine::<Sender>(world).is_confirmed(&mut question);
        world.run_for(SECOND).unwrap();
        assert!(!machine::<Sender>(world).is_confirmed(&mut question), "plain calls would be told its counts");
        let disk = world.senders.hosts[majority[holder]].disk.snapshot();
        world.keys.seat_anew(NodeId::SENDER, majority);
        majority.into_iter().for_each(|seat| world.senders.replace(&world.keys, seat));
        world.senders.hosts[3..].iter_mut().for_each(|host| host.kill());
        world.reload();
        world.forward.forget();
        world.forward.weather = Default::default();
        waive_bookmarks(world);
        recover(world);
        assert_gets_in_once(world, |_| Salvager::of_folders(&[&disk]));
    }
}

/// The other holder has lost its disk. While the member is away, the stream may prune the message's position.
#[test]
fn what_an_excused_member_has_accepted_is_kept_and_gets_in() {
    for keep_bytes in [None, Some(1)] {
        let settings = Settings { segment_bytes: 1 << 12, keep_bytes, ..Settings::default() };
        let world = &mut World::new(1, [3, 1], settings, 2);
        world.twins.guests.push(GUEST);
        settle(world);
        recover(world);
        let first = leader::<Sender>(world);
        let [second, third] = [1, 2].map(|place| (first + place) % 3);
        world.senders.isolate(&[first, second]);
        accept_unsaved(world);
        let position = world.senders.report().unwrap().synced_through;
        world.run_for(SECOND).unwrap();
        world.senders.hosts.iter_mut().for_each(|host| host.kill());
        world.senders.hosts[second].disk = SimDisk::default();
        world.senders.network.heal();
        world.senders.isolate(&[first]);
        world.forward.forget();
        world.forward.weather = Default::default();
        world.start_all();
        world.run_for(3 * SECOND).unwrap();
        for seat in [second, third] {
            world.senders.with_member(world.now, seat, |member| member.excuse(first).unwrap());
        }
        for _ in 0..10 {
            work(world);
            world.run_for(SECOND).unwrap();
        }
        assert_eq!(world.senders.report().unwrap().pruned_through > position, keep_bytes.is_some());
        recover(world);
        recover(world);
        assert_eq!(world.senders.hosts[first].report().unwrap().set_aside.positions(), 1, "{keep_bytes:?}");
        assert_gets_in_once(world, |world| Salvager::of_set_aside(&world.senders.hosts[first].disk));
    }
}

/// The stream has gone on from empty folders, past the message's position. A member may also return late.
#[test]
fn what_a_returning_group_has_accepted_is_kept_and_gets_in() {
    for (keep_bytes, is_one_late) in [(None, false), (Some(1), false), (None, true)] {
        let settings = Settings { segment_bytes: 1 << 12, keep_bytes, ..Settings::default() };
        let world = &mut World::new(1, [3, 1], settings, 2);
        world.twins.guests.push(GUEST);
        settle(world);
        recover(world);
        accept_unsaved(world);
        world.run_for(SECOND).unwrap();
        let folders = backups::<Sender>(world);
        restore::<Sender>(world, &vec![SimDisk::default(); 3]);
        world.forward.forget();
        recover(world);
        restore::<Sender>(world, &folders);
        if is_one_late {
            world.senders.isolate(&[2]);
            world.start_all();
            world.run_for(3 * SECOND).unwrap();
            (0..2).for_each(|seat| _ = world.senders.with_member(world.now, seat, |member| member.excuse(2).unwrap()));
            (0..10).for_each(|_| work(world));
        }
        for _ in 0..10 {
            recover(world);
            world.run_for(SECOND).unwrap();
        }
        let set_aside = [0, 1, 2].map(|seat| world.senders.hosts[seat].report().unwrap().set_aside.positions());
        assert_eq!(set_aside, [1; 3], "{keep_bytes:?}, {is_one_late}");
        assert_gets_in_once(world, |world| Salvager::of_set_aside(&world.senders.hosts[2].disk));
    }
}

/// The group has started cold since the backup, so its terms say nothing of what that has.
#[test]
fn a_restored_member_reports_nothing_that_the_stream_has_saved_and_pruned() {
    let settings = Settings { segment_bytes: 1 << 12, keep_bytes: Some(1), ..Settings::default() };
    let world = &mut World::new(1, [3, 1], settings, 2);
    world.twins.guests.push(GUEST);
    settle(world);
    recover(world);
    accept_unsaved(world);
    let position = world.senders.report().unwrap().synced_through;
    world.run_for(SECOND).unwrap();
    let backup = world.senders.hosts[2].disk.snapshot();
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    recover(world);
    for _ in 0..10 {
        work(world);
        world.run_for(SECOND).unwrap();
    }
    assert!(world.senders.report().unwrap().pruned_through > position && guests_output(world) == 1);
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    world.senders.hosts[2].disk = backup;
    recover(world);
    recover(world);
    world.run_for(SECOND).unwrap();
    assert_eq!(world.senders.hosts[2].report().unwrap().set_aside.positions(), 0);
}
