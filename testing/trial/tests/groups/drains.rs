//! The order to drain, on disks that go back.

use scree_log::{Disk, SimDisk};
use scree_stream::DRAINED;

use crate::disks::{backups, restore};
use crate::storage::growth::grow;
use crate::storage::make_leader;
use crate::*;

fn order(world: &mut World, is_drained: bool) {
    let leader = leader::<Sender>(world);
    world.senders.hosts[leader].process.as_mut().unwrap().endpoint.propose_drain(is_drained).unwrap();
    world.run_for(SECOND).unwrap();
}

/// By each member, once the last has started on this disk.
fn drained_after(world: &mut World, disk: SimDisk) -> Vec<Option<bool>> {
    world.senders.hosts[2].kill();
    world.senders.hosts[2].disk = disk;
    world.start_all();
    settle(world);
    world.senders.hosts.iter().map(|host| host.process.as_ref().unwrap().endpoint.is_drained()).collect()
}

#[test]
fn no_lost_disk_undoes_it_and_no_backup_brings_it_back() {
    let world = &mut running([3, 3]);
    order(world, true);
    let drained = backups::<Sender>(world).remove(2);
    assert_eq!(drained_after(world, SimDisk::default()), [Some(true); 3]);
    order(world, false);
    assert_eq!(drained_after(world, drained), [Some(false); 3]);
}

#[test]
fn a_lone_sender_brings_it_into_its_group() {
    let world = &mut running([1, 1]);
    world.senders.hosts[0].anchor.create(DRAINED).unwrap();
    grow::<Sender>(world, 3);
    assert_eq!(drained_after(world, SimDisk::default()), [Some(true); 3]);
}

#[test]
fn the_files_of_format_4_count_until_the_log_has_an_order() {
    let world = &mut running([3, 3]);
    for host in &mut world.senders.hosts {
        host.kill();
        host.disk.create(DRAINED).unwrap();
        host.anchor = SimDisk::default();
    }
    world.start_all();
    settle(world);
    assert_eq!(drained_after(world, SimDisk::default()), [Some(true); 3]);
    order(world, false);
    assert_eq!(drained_after(world, SimDisk::default()), [Some(false); 3]);
}

#[test]
fn the_last_order_holds_though_all_data_folders_go_back_the_moment_that_it_is_answered() {
    for (is_drained, is_empty) in [(true, true), (true, false), (false, false)] {
        let world = &mut running([3, 3]);
        order(world, !is_drained);
        let old = if is_empty { (0..3).map(|_| SimDisk::default()).collect() } else { backups::<Sender>(world) };
        let seat = leader::<Sender>(world);
        let proposed = world.senders.hosts[seat].process.as_mut().unwrap().endpoint.propose_drain(is_drained).unwrap();
        let is_answered = |world: &mut World| {
            world.senders.hosts[seat].process.as_ref().unwrap().endpoint.is_committed(proposed).unwrap()
        };
        world.run_until("the answer", is_answered).unwrap();
        restore::<Sender>(world, &old);
        assert_eq!(drained_after(world, SimDisk::default()), [Some(is_drained); 3]);
    }
}

#[test]
fn the_anchors_undo_no_order_that_was_given_since_the_folders_went_back() {
    let world = &mut running([3, 3]);
    let old = backups::<Sender>(world);
    recover(world);
    restore::<Sender>(world, &old);
    world.forward.weather.is_blocked = true;
    world.start_all();
    world.run_for(2 * SECOND).unwrap();
    order(world, true);
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    world.forward.weather.is_blocked = false;
    assert_eq!(drained_after(world, SimDisk::default()), [Some(true); 3]);
}

#[test]
fn a_file_of_format_4_in_a_backup_drains_no_group_that_has_gone_on() {
    for restarted in [1, 3] {
        let world = &mut running([3, 3]);
        world.senders.hosts[..restarted].iter_mut().for_each(|host| {
            host.kill();
            host.disk.create(DRAINED).unwrap();
        });
        world.start_all();
        settle(world);
        make_leader::<Sender>(world, 0);
        assert_eq!(drained_after(world, SimDisk::default()), [Some(false); 3]);
    }
}

/// Known issue (`journal/bugs/group-forgets-a-drain-with-its-folders.md`).
#[test]
#[should_panic(expected = "it is open again")]
fn an_order_to_a_cold_group_outlasts_its_data_folders() {
    let world = &mut running([3, 3]);
    let old = backups::<Sender>(world);
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    world.forward.weather.is_blocked = true;
    world.start_all();
    world.run_for(2 * SECOND).unwrap();
    order(world, true);
    restore::<Sender>(world, &old);
    world.forward.weather.is_blocked = false;
    assert_eq!(drained_after(world, SimDisk::default()), [Some(true); 3], "it is open again");
}
