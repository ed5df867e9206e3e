//! Parity, and the limits on a slow stream, at every member.

use super::*;

#[test]
fn the_last_folder_of_both_groups_mends_its_own_rot() {
    let world = &mut running([3, 3]);
    write_much(world, 2);
    world.run_for(2 * SECOND).unwrap();
    let [leader, last, other] = seats::<Receiver>(world);
    let disk = world.receivers.hosts[last].disk.clone();
    let rotten = files(&disk, ".log");
    rotten.iter().for_each(|name| disk.flip_bit(name, 8 * 60));
    for seat in 0..3 {
        let folder = world.senders.hosts[seat].disk.clone();
        files(&folder, ".log").iter().for_each(|name| folder.remove(name).unwrap());
        restart_on::<Sender>(world, seat, folder);
    }
    [leader, other].into_iter().for_each(|seat| restart_on::<Receiver>(world, seat, SimDisk::default()));
    world.run_for(20 * SECOND).unwrap();
    assert_all_whole(world);
    assert!(!rotten.is_empty());
    assert_eq!(report::<Receiver>(world, last).mended_files, rotten.len() as u64);
}

#[test]
fn every_member_prunes_a_stream_that_fills_no_file() {
    let settings = Settings { segment_bytes: 1 << 20, keep_seconds: Some(20), ..Settings::default() };
    let world = &mut World::new(1, [3, 3], settings, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec![GUEST]);
    for seq in 1..=2 {
        world.run_until("all to be well", |world| world.is_healthy()).unwrap();
        assert_eq!(machine::<Sender>(world).handle_submit(GUEST, seq, &[b"open breaker 17"]), None);
        world.run_for(19 * SECOND).unwrap();
        assert!(world.reports().flatten().all(|report| report.log_bytes > 0), "{}", world.describe());
        world.run_for(10 * SECOND).unwrap();
        assert!(world.reports().flatten().all(|report| report.log_bytes == 0), "{}", world.describe());
        world.senders.hosts.iter_mut().for_each(|host| host.kill());
        world.receivers.hosts.iter_mut().for_each(|host| host.kill());
        world.start_all();
    }
}
