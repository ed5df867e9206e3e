//! The log's promises, on a disk that breaks them wherever it may.

use std::io;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_log::{Appender, Cursor, Cut, Disk, Files, Folder, Log, Origin, Record, Register, SimDisk, Span, Spans};

const SEGMENT_BYTES: u64 = 400;

/// Record `n` covers positions `2n - 1` and `2n`.
fn record(n: u64) -> Record {
    Record { span: Span::new(2 * n - 1, 2 * n), body: vec![n as u8; 20 + n as usize % 50].into() }
}

fn records(range: std::ops::RangeInclusive<u64>) -> Vec<Record> {
    range.map(record).collect()
}

fn open(disk: &SimDisk, incarnation: u8) -> Log {
    Log::open(Arc::new(disk.clone()), SEGMENT_BYTES, [incarnation; 32]).unwrap()
}

fn read_from(log: &Log, position: u64) -> Vec<Record> {
    let mut cursor = Cursor::new(log, position);
    std::iter::from_fn(|| cursor.read().unwrap()).collect()
}

/// Appends groups of three until the disk fails, and counts the records that were acknowledged.
fn write(log: &Log, groups: u64) -> u64 {
    let mut appender = Appender::urgent(log);
    let append = |group: &u64| log.tend().is_ok() && appender.append(&records(3 * group + 1..=3 * group + 3)).is_ok();
    3 * (0..groups).take_while(append).count() as u64
}

#[test]
fn a_power_cut_at_any_step_leaves_a_prefix_with_all_that_was_acknowledged() {
    for (changes, seed) in (0..70).flat_map(|changes| (0..40).map(move |seed| (changes, seed))) {
        let (disk, mut rng) = (SimDisk::default(), ChaCha8Rng::seed_from_u64(seed));
        let log = open(&disk, 0);
        disk.crash_after(Some(changes));
        let acknowledged = write(&log, 8);
        disk.cut_power(&mut rng);
        disk.crash_after(Some(rng.random_range(0..12)));
        let _ = Log::open(Arc::new(disk.clone()), SEGMENT_BYTES, [1; 32]);
        disk.cut_power(&mut rng);
        disk.crash_after(None);

        let log = open(&disk, 2);
        let found = read_from(&log, 1);
        assert!(found.len() as u64 >= acknowledged);
        assert_eq!(found, records(1..=found.len() as u64));
        assert_eq!(log.reach(), 2 * found.len() as u64, "a torn tail must not look like damage");
    }
}

#[test]
fn a_hidden_segment_does_not_count_towards_what_is_kept() {
    let disk = SimDisk::default();
    write(&open(&disk, 0), 8);
    let log = open(&disk, 1);
    Appender::urgent(&log).append(&[Record { span: Span::new(48, 48), body: vec![0; 50_000].into() }]).unwrap();
    assert_eq!(log.followed_by(50_000, 48), 47);
    log.show_only(log.writer(), 0);
    assert_eq!(log.followed_by(50_000, 48), 0);
}

#[test]
fn a_file_still_counts_once_a_record_in_it_has_been_written_again() {
    let log = open(&SimDisk::default(), 0);
    for positions in [1..=10, 11..=20, 21..=30, 15..=15] {
        let record = |at| Record { span: Span::new(at, at), body: vec![0; 1000].into() };
        Appender::background(&log).append(&Vec::from_iter(positions.map(record))).unwrap();
    }
    assert_eq!([20_000, 30_000, 32_000].map(|bytes| log.followed_by(bytes, 30)), [10, 0, 0]);
}

#[test]
fn a_commit_that_failed_in_one_file_and_was_vouched_for_in_another_is_not_in_doubt() {
    let disk = SimDisk::default();
    let log = open(&disk, 0);
    let mut appender = Appender::urgent(&log).vouching();
    appender.append(&records(1..=1)).unwrap();
    disk.fail_syncs(1);
    appender.append(&records(2..=3)).unwrap_err();
    assert_eq!(scree_log::unvouched(&disk, &Files::list(&disk).unwrap()).unwrap(), [3]);
    while log.tend().unwrap() {}
    appender.append(&records(2..=3)).unwrap();
    assert_eq!(scree_log::unvouched(&disk, &Files::list(&disk).unwrap()).unwrap(), []);
}

#[test]
fn what_a_backup_vouches_for_is_all_that_was_acknowledged_and_outlasts_a_power_cut_in_the_original() {
    let vouched = |disk: &SimDisk| {
        let unconfirmed_from =
            scree_log::unvouched(disk, &Files::list(disk).unwrap()).unwrap().into_iter().min().unwrap_or(u64::MAX);
        read_from(&open(&disk.snapshot(), 1), 1).iter().filter(|record| record.span.first < unconfirmed_from).count()
    };
    for (changes, seed) in (0..90).flat_map(|changes| (0..20).map(move |seed| (changes, seed))) {
        let disk = SimDisk::default();
        let log = open(&disk, 0);
        disk.crash_after(Some(changes));
        let mut appender = Appender::urgent(&log).vouching();
        let append = |n: &u64| log.tend().is_ok() && appender.append(&records(3 * n + 1..=3 * n + 3)).is_ok();
        let acknowledged = 3 * (0..8).take_while(append).count();
        let in_backup = vouched(&disk.snapshot());
        disk.cut_power(&mut ChaCha8Rng::seed_from_u64(seed));
        disk.crash_after(None);
        assert!(in_backup >= acknowledged && vouched(&disk) >= acknowledged);
        assert!(read_from(&open(&disk, 2), 1).len() >= in_backup, "after {changes} changes");
    }
}

#[test]
fn a_file_that_was_in_doubt_takes_no_more_room_than_is_counted() {
    for is_cut in [false, true] {
        let disk = SimDisk::default();
        let log = Log::open(Arc::new(disk.clone()), 10_000, [0; 32]).unwrap();
        while log.tend().unwrap() {}
        Appender::urgent(&log).vouching().append(&records(1..=3)).unwrap();
        let log = Log::open_with_unconfirmed(
            Arc::new(disk.clone()),
            Files::list(&disk).unwrap(),
            10_000,
            [1; 32],
            Origin::Final,
            |_, _| true,
        )
        .unwrap();
        if is_cut { log.cut_after(2, Cut::Void) } else { log.confirm_tail() }.unwrap();
        assert_eq!(disk.used_bytes(), log.bytes());
    }
}

#[test]
fn no_flipped_bit_puts_an_acknowledged_commit_in_doubt() {
    let original = SimDisk::default();
    Appender::urgent(&open(&original, 0)).vouching().append(&records(1..=3)).unwrap();
    for name in original.list().unwrap() {
        for bit in 0..8 * original.open(&name).unwrap().size().unwrap() {
            let disk = original.snapshot();
            disk.flip_bit(&name, bit);
            assert_eq!(scree_log::unvouched(&disk, &Files::list(&disk).unwrap()).unwrap(), [], "bit {bit}");
        }
    }
}

#[test]
fn any_flipped_bit_is_harmless_or_shows_as_a_hole_and_never_shortens_the_log() {
    let original = SimDisk::default();
    let count = write(&open(&original, 0), 3);
    for name in original.list().unwrap() {
        for bit in 0..original.open(&name).unwrap().size().unwrap() * 8 {
            let disk = original.snapshot();
            disk.flip_bit(&name, bit);
            drop(open(&disk, 1));
            let log = open(&disk, 2);
            assert_eq!(log.reach(), 2 * count);
            let found: Vec<_> = (1..=count).filter_map(|n| Cursor::new(&log, 2 * n - 1).read().unwrap()).collect();
            let held = records(1..=count).into_iter().filter(|record| log.held().around(record.span.last).is_some());
            assert_eq!(found, held.collect::<Vec<_>>());
            assert!(found.len() as u64 >= count - 1);
        }
    }
}

#[test]
fn a_mended_hole_stays_mended_across_a_restart() {
    let disk = SimDisk::default();
    write(&open(&disk, 0), 4);
    let log = open(&disk, 1);
    disk.flip_bit(&disk.list().unwrap()[0], 8 * 100);
    assert_eq!(read_from(&log, 1), [record(1)]);
    assert_eq!(log.held().gaps_in(Span::new(1, 24)), Spans::from_iter([record(2).span]));

    Appender::background(&log).append(&[record(2)]).unwrap();
    assert_eq!(read_from(&log, 1), records(1..=12));
    assert_eq!(read_from(&open(&disk, 2), 1), records(1..=12));
}

#[test]
fn what_a_start_finds_after_a_failed_sync_is_really_on_disk() {
    for seed in 0..20 {
        let disk = SimDisk::default();
        let mut appender = Appender::urgent(&open(&disk, 0));
        appender.append(&[record(1)]).unwrap();
        disk.fail_syncs(1);
        appender.append(&[record(2)]).unwrap_err();
        assert_eq!(read_from(&open(&disk, 1), 1), records(1..=2));
        disk.cut_power(&mut ChaCha8Rng::seed_from_u64(seed));
        assert_eq!(read_from(&open(&disk, 2), 1), records(1..=2));
    }
}

#[test]
fn a_cut_and_a_prune_last() {
    let disk = SimDisk::default();
    write(&open(&disk, 0), 8);
    let log = open(&disk, 1);
    let first = log.oldest().unwrap() + 1;
    log.drop_oldest().unwrap();
    log.cut_after(28, Cut::Void).unwrap();
    disk.cut_power(&mut ChaCha8Rng::seed_from_u64(0));
    let log = open(&disk, 2);
    assert_eq!(log.held(), Spans::from_iter([Span::new(first, 28)]));
    assert_eq!(read_from(&log, first), records(first.div_ceil(2)..=14));
}

#[test]
fn readers_follow_a_writer_on_a_real_disk() -> io::Result<()> {
    let scratch = tempfile::tempdir()?;
    let log = Log::open(Arc::new(Folder::lock(scratch.path())?), SEGMENT_BYTES, [0; 32])?;
    let follow = || {
        let mut cursor = Cursor::new(&log, 1);
        let found = std::iter::repeat_with(|| cursor.read().unwrap()).inspect(|_| std::thread::yield_now()).flatten();
        assert_eq!(found.take(150).collect::<Vec<_>>(), records(1..=150));
    };
    std::thread::scope(|scope| {
        let _readers = [scope.spawn(follow), scope.spawn(follow)];
        assert_eq!(write(&log, 50), 150);
    });
    Ok(())
}

#[test]
fn a_register_keeps_the_old_value_or_the_new_through_two_crashes() {
    for seed in 0..3000 {
        let (disk, mut rng) = (SimDisk::default(), ChaCha8Rng::seed_from_u64(seed));
        let reopen = || Register::open(Arc::new(disk.clone()), "value");
        let (old, new) = (rng.random::<bool>().then_some(vec![1; 100]), vec![2; 150]);
        let mut register = reopen().unwrap().0;
        old.iter().for_each(|old| register.store(old).unwrap());
        disk.fail_syncs(rng.random_range(0..2));
        disk.crash_after(Some(rng.random_range(0..10)));
        let is_stored = register.store(&new).is_ok();
        disk.crash_after(Some(rng.random_range(0..8)));
        let seen = reopen().ok().map(|(_, value)| value);
        disk.cut_power(&mut rng);
        disk.crash_after(None);
        disk.fail_syncs(0);

        let value = reopen().unwrap().1;
        assert!(value == Some(new) || (value == old && !is_stored));
        assert!(seen.flatten().is_none_or(|seen| Some(seen) == value));
    }
}

#[test]
fn a_backup_unpacked_over_a_newer_folder_is_refused() {
    let disk = SimDisk::default();
    let log = open(&disk, 0);
    let mut appender = Appender::urgent(&log);
    appender.append(&records(1..=1)).unwrap();
    let backup = disk.snapshot();
    appender.append(&records(2..=2)).unwrap();
    open(&disk, 1);

    for name in backup.list().unwrap() {
        let file = backup.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        disk.create(&name).unwrap().write_at(0, &bytes).unwrap();
    }
    let refusal = Log::open(Arc::new(disk), SEGMENT_BYTES, [2; 32]).err().expect("it would hold what it cannot read");
    assert_eq!(refusal.kind(), io::ErrorKind::InvalidData);
}

/// The retry may go to another file, and the first is then dropped.
#[test]
fn a_commit_that_finds_no_room_for_its_commit_marker_is_not_noted() {
    for room in 0..300 {
        let (disk, mut is_noted) = (SimDisk::default(), false);
        let mut appender = Appender::urgent(&open(&disk, 0)).vouching();
        disk.set_capacity(Some(room));
        let note = |()| {
            is_noted = true;
            Ok(())
        };
        let is_done = appender.append_with(&records(1..=1), |sync| sync().and_then(note)).is_ok();
        assert_eq!(is_noted, is_done, "with room for {room} bytes");
    }
}

/// A backup with a torn first copy may be restored over the folder, and must still pass for one without a value.
#[test]
fn a_full_disk_leaves_no_torn_second_copy_of_a_new_register() {
    let disk = SimDisk::default();
    let reopen = || Register::open(Arc::new(disk.clone()), "value");
    disk.set_capacity(Some(150));
    reopen().unwrap().0.store(&[7; 100]).unwrap_err();
    disk.open("value.0").unwrap().truncate(50).unwrap();
    assert_eq!(reopen().unwrap().1, None);
}

/// Seed 11041808 of the trial. With a backup's torn first copy over the folder, both would be damaged.
#[test]
fn a_second_copy_of_less_than_a_sector_is_also_made_whole_or_not_at_all() {
    let disk = SimDisk::default();
    disk.set_capacity(Some(20));
    Register::open(Arc::new(disk.clone()), "value").unwrap().0.store(b"x").unwrap_err();
    assert_eq!(disk.list().unwrap(), ["value.0"]);
}

/// Seed 9704064 of the trial. A store has reached the second copy and torn the first, of which the disk still has the
/// old value.
#[test]
fn a_register_does_not_go_back_after_a_start_on_a_full_disk() {
    for seed in 0..16 {
        let disk = SimDisk::default();
        let reopen = || Register::open(Arc::new(disk.clone()), "value").unwrap();
        reopen().0.store(&[1; 100]).unwrap();
        let mut register = reopen().0;
        disk.set_capacity(Some(disk.used_bytes() + 100));
        register.store(&[2; 200]).unwrap_err();
        disk.set_capacity(Some(disk.used_bytes() + 200));
        register.store(&[3; 300]).unwrap_err();
        assert_eq!(reopen().1, Some(vec![3; 300]));
        disk.cut_power(&mut ChaCha8Rng::seed_from_u64(seed));
        assert_eq!(reopen().1, Some(vec![3; 300]));
    }
}

/// Arms one fault, or ends all of them.
fn upset(disk: &SimDisk, rng: &mut ChaCha8Rng) {
    match rng.random_range(0..5) {
        0 => disk.fail_syncs(rng.random_range(0..3)),
        1 => disk.crash_after(Some(rng.random_range(0..8))),
        2 | 3 => disk.set_capacity(Some(disk.used_bytes() + rng.random_range(0..100))),
        _ => disk.set_capacity(None),
    }
}

fn end_process(disk: &SimDisk, rng: &mut ChaCha8Rng) {
    disk.crash_after(None);
    if rng.random() {
        disk.cut_power(rng);
    }
}

#[test]
fn a_register_never_goes_back_behind_what_a_store_or_a_start_has_given() {
    for seed in 0..20_000 {
        let (disk, rng) = (SimDisk::default(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut known, mut last) = (0, 0);
        for _ in 0..12 {
            upset(&disk, rng);
            match Register::open(Arc::new(disk.clone()), "value") {
                Ok((mut register, value)) => {
                    let found = value.map_or(0, |value| value[0]);
                    assert!(found >= known, "seed {seed}: from {known} back to {found}");
                    known = found;
                    for _ in 0..rng.random_range(0..4) {
                        upset(&disk, rng);
                        last += 1;
                        known = register.store(&vec![last; rng.random_range(1..150)]).map_or(known, |()| last);
                    }
                }
                Err(error) => assert_ne!(error.kind(), io::ErrorKind::InvalidData, "seed {seed}"),
            }
            end_process(&disk, rng);
        }
    }
}

/// Failed syncs leave old entries where later ones were to cover them.
#[test]
fn no_run_of_failed_writes_loses_a_commit_or_looks_like_damage() {
    for seed in 0..40_000 {
        let (disk, rng) = (SimDisk::default(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut known, mut vouched) = (0, 0);
        for _ in 0..5 {
            if let Ok(log) = Log::open(Arc::new(disk.clone()), 2000, rng.random()) {
                let found = read_from(&log, 1);
                assert!(found.len() as u64 >= known && log.reach() == 2 * found.len() as u64, "seed {seed}");
                known = found.len() as u64;
                assert_eq!(found, records(1..=known));
                let mut appender =
                    if seed % 2 == 0 { Appender::urgent(&log).vouching() } else { Appender::urgent(&log) };
                let mut last = known;
                for _ in 0..rng.random_range(0..20) {
                    match rng.random_range(0..6) {
                        0 => upset(&disk, rng),
                        1 => disk.fail_syncs(1),
                        2 => drop(log.tend()),
                        _ => {
                            last += rng.random_range(u64::from(last == known)..3);
                            known = appender.append(&records(known + 1..=last)).map_or(known, |()| last);
                            vouched = if seed % 2 == 0 { known } else { 0 };
                        }
                    }
                }
            }
            end_process(&disk, rng);
        }
        let disk = disk.snapshot();
        for name in disk.list().unwrap() {
            disk.flip_bit(&name, rng.random_range(0..=8 * disk.open(&name).unwrap().size().unwrap().min(1000)));
        }
        assert!(open(&disk, 0).reach() >= 2 * vouched, "seed {seed}: rot has passed for a torn tail");
    }
}

#[test]
fn a_sealed_file_that_does_not_open_is_damage_once_its_access_has_been_checked() {
    let disk = SimDisk::default();
    let log = open(&disk, 0);
    write(&log, 8);
    log.check_access(1, 100).unwrap();
    assert!(log.damaged().is_empty());
    disk.remove(&disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")).min().unwrap()).unwrap();
    log.check_access(1, 100).unwrap();
    assert!(log.damaged().around(1).is_some());
}

#[test]
fn a_cursor_finds_each_record_of_a_long_file_and_the_last_without_reading_its_start() {
    let disk = SimDisk::default();
    let log = Log::open(Arc::new(disk.clone()), 64 << 20, [0; 32]).unwrap();
    let long = |n: u64| Record { body: vec![n as u8; 40_000].into(), ..record(n) };
    let mut appender = Appender::background(&log);
    (1..=20).for_each(|n| appender.append(&[long(2 * n - 1), long(2 * n)]).unwrap());
    for position in 1..=80 {
        assert_eq!(Cursor::new(&log, position).read().unwrap(), Some(long(position.div_ceil(2))));
    }
    disk.list().unwrap().iter().for_each(|name| disk.spoil_sector(name, 0));
    let mut cursor = Cursor::uncached(&log, 80);
    assert_eq!((cursor.read().unwrap(), cursor.has_read_errors()), (Some(long(40)), false));
}

#[test]
fn a_start_writes_no_more_zeros_than_a_slow_stream_does() {
    let disk = SimDisk::default();
    let log = Log::open(Arc::new(disk.clone()), 64 << 20, [0; 32]).unwrap();
    while log.tend().unwrap() {}
    let sizes = disk.list().unwrap().into_iter().map(|name| disk.open_to_read(&name).unwrap().size().unwrap());
    assert_eq!(sizes.max(), Some(4 << 20));
}
