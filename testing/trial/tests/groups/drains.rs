//! The order to drain, on disks that go back.

use scree_log::{Disk, SimDisk};
use scree_stream::DRAINED;

use crate::disks::backups;
use crate::storage::growth::grow;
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
    }
    world.start_all();
    settle(world);
    assert_eq!(drained_after(world, SimDisk::default()), [Some(true); 3]);
    order(world, false);
    assert_eq!(drained_after(world, SimDisk::default()), [Some(false); 3]);
}
