//! Stored folders, which every later version must open as a member's.
//!
//! `versions.rs` of the commands' tests says what those of formats 1 to 3 hold.

use std::fs;
use std::path::{Path, PathBuf};

use super::growth::grow;
use super::*;

fn path_of(folder: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/scree/tests").join(folder)
}

fn load(folder: &str) -> SimDisk {
    let disk = SimDisk::default();
    for entry in fs::read_dir(path_of(folder)).unwrap().map(Result::unwrap) {
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &fs::read(entry.path()).unwrap()).unwrap();
    }
    disk.snapshot()
}

/// It has no clients, since they would not know those messages.
fn unread_world(seats: [usize; 2]) -> World {
    let readers = vec!["scada".to_owned(), "rash".to_owned()];
    let mut world = World::new(1, seats, Settings { segment_bytes: 1 << 12, readers, ..Settings::default() }, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec![GUEST]);
    world
}

fn assert_all_hold(world: &mut World, count: u64) {
    let is_saved = |world: &mut World| world.reports().all(|it| it.is_some_and(|it| it.saved_through == count));
    world.run_until("all to be saved", |world| is_saved(world) && world.is_healthy()).unwrap();
    let expected = messages::<Sender>(world, 0, count);
    assert!(expected.iter().all(Option::is_some));
    for seat in 0..3 {
        assert_eq!(messages::<Sender>(world, seat, count), expected);
        assert_eq!(messages::<Receiver>(world, seat, count), expected);
    }
}

#[test]
fn lone_folders_of_each_earlier_format_grow() {
    for (format, count) in [(1, 12), (2, 20), (3, 20)] {
        let world = &mut unread_world([1, 1]);
        grow::<Sender>(world, 3);
        grow::<Receiver>(world, 3);
        let folders = |end: &str| {
            let anchor = if format == 3 { load(&format!("format-3/{end}.anchor")) } else { SimDisk::default() };
            (load(&format!("format-{format}/{end}")), anchor)
        };
        (world.senders.hosts[0].disk, world.senders.hosts[0].anchor) = folders("sender");
        (world.receivers.hosts[0].disk, world.receivers.hosts[0].anchor) = folders("receiver");
        world.start_all();
        assert_all_hold(world, count);
        make_leader::<Receiver>(world, 1);
        let Report { confirmed_through, refused_readers, .. } = report::<Receiver>(world, 1);
        assert!(format < 3 || (confirmed_through, refused_readers) == (Some(4), 1));
    }
}

/// `format-4` has one member's folder from each of two groups of three, and is never to be made afresh. Twelve messages are
/// saved, and the sender has accepted eight more. Each has batches after its snapshot, and the sender a file that
/// was backfilled. The reader `scada` has confirmed 8, and `rash` 4 before it was refused.
#[test]
fn a_group_goes_on_from_one_stored_members_folder() {
    let world = &mut unread_world([3, 3]);
    for seat in 0..3 {
        let folder = |end: &str| if seat == 1 { load(&format!("format-4/{end}.member")) } else { SimDisk::default() };
        restart_on::<Sender>(world, seat, folder("sender"));
        restart_on::<Receiver>(world, seat, folder("receiver"));
    }
    let payloads = |held: Vec<Option<Message>>| Vec::from_iter(held.into_iter().flatten().map(|it| it.payload));
    assert_eq!(payloads(messages::<Sender>(world, 1, 20)), commands(1..=20));
    assert_eq!(payloads(messages::<Receiver>(world, 1, 20)), commands(1..=12));
    assert_all_hold(world, 20);
    let Report { confirmed_through, refused_readers, .. } = world.receivers.report().unwrap();
    assert_eq!((confirmed_through, refused_readers, guests_counts(world).saved.seq), (Some(4), 1, 20));
    // No consumer group has been used, so none can have lost its offset.
    assert_eq!(machine::<Receiver>(world).revisions().unwrap().known, None);
}

#[test]
#[ignore = "writes those folders, if there are none for this format yet"]
fn store_members_folders() {
    let world = &mut unread_world([3, 3]);
    let submit = |world: &mut World, first: u64| {
        assert_eq!(machine::<Sender>(world).handle_submit(GUEST, first, &commands(first..=first + 3)), None);
        world.run_for(MOMENT).unwrap();
    };
    for first in [1, 5] {
        world.run_for(3 * SECOND).unwrap();
        submit(world, first);
    }
    for (reader, position) in [("scada", 8), ("rash", 4), ("rash", 99)] {
        machine::<Receiver>(world).handle_confirm(reader, position).ok();
    }
    world.run_for(3 * SECOND).unwrap();
    (0..3).for_each(|seat| {
        restart_on::<Sender>(
            world,
            seat,
            if seat == 1 { SimDisk::default() } else { world.senders.hosts[seat].disk.clone() },
        )
    });
    world.run_for(5 * SECOND).unwrap();
    // A compaction, so that the next is a second away.
    let heir = seats::<Receiver>(world)[1];
    make_leader::<Receiver>(world, heir);
    submit(world, 9);
    world.forward.weather.is_blocked = true;
    [13, 17].into_iter().for_each(|first| submit(world, first));
    for (end, disk) in [("sender", &world.senders.hosts[1].disk), ("receiver", &world.receivers.hosts[1].disk)] {
        let path = path_of(&format!("{}/{end}.member", scree_stream::FORMAT));
        assert!(!path.exists(), "{} is never to be made afresh", path.display());
        fs::create_dir_all(&path).unwrap();
        for name in files(disk, "").iter().filter(|name| *name != "reserve") {
            let (file, mut bytes) = (disk.open(name).unwrap(), vec![0; 1 << 20]);
            let length = file.read_at(0, &mut bytes).unwrap();
            fs::write(path.join(name), &bytes[..length]).unwrap();
        }
    }
}

fn commands(seqs: std::ops::RangeInclusive<u64>) -> Vec<Vec<u8>> {
    seqs.map(|seq| format!("command {seq}").into()).collect()
}
