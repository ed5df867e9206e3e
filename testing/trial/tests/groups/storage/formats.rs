//! Stored folders, which every later version must open as a member's.
//!
//! `versions.rs` of the commands' tests says what those of formats 1 to 3 hold.

use std::fs;
use std::path::Path;

use super::growth::grow;
use super::*;

fn load(path: &str) -> SimDisk {
    let (disk, path) =
        (SimDisk::default(), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/scree/tests").join(path));
    for entry in fs::read_dir(path).unwrap().map(Result::unwrap) {
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &fs::read(entry.path()).unwrap()).unwrap();
    }
    disk.snapshot()
}

/// It has no clients, since they would not know those messages.
fn unread_world(seats: [usize; 2]) -> World {
    let mut world = World::new(1, seats, Settings { segment_bytes: 1 << 14, ..Settings::default() }, 0);
    world.followers.clear();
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
        world.settings.readers = vec!["scada".to_owned(), "rash".to_owned()];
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
