//! A sector that cannot be read is damage, in every kind of file.

use std::sync::Arc;

use scree_log::{Appender, Archive, Cursor, Disk, Files, Log, Record, Register, SimDisk, Span, drop_earlier_versions};

const RECORDS: u64 = 10;

fn record(position: u64) -> Record {
    Record { span: Span::new(position, position), body: vec![position as u8; 100].into() }
}

fn open(disk: &SimDisk, incarnation: u8) -> Log {
    Log::open(Arc::new(disk.clone()), 4000, [incarnation; 32]).unwrap()
}

/// One commit for each record, all in the file that is named.
fn written_log() -> (SimDisk, Log, String) {
    let disk = SimDisk::default();
    let log = open(&disk, 0);
    let mut appender = Appender::urgent(&log);
    (1..=RECORDS).for_each(|position| appender.append(&[record(position)]).unwrap());
    let name = disk.list().unwrap().remove(0);
    (disk, log, name)
}

fn spoil(disk: &SimDisk, name: &str, offset: u64) {
    disk.spoil_sector(name, offset);
    disk.evict(name);
}

fn readable(log: &Log) -> Vec<u64> {
    (1..=RECORDS).filter(|&position| Cursor::new(log, position).read().unwrap() == Some(record(position))).collect()
}

fn is_sound(disk: &SimDisk) -> bool {
    disk.list().unwrap().iter().all(|name| disk.open_uncached(name).unwrap().read_at(0, &mut [0; 4000]).is_ok())
}

#[test]
fn a_segment_loses_only_the_record_on_the_sector_also_at_a_start() {
    let (disk, log, name) = written_log();
    spoil(&disk, &name, 420);
    assert_eq!(readable(&log), [1, 2, 4, 5, 6, 7, 8, 9, 10]);
    assert_eq!(log.held().around(3), None);
    assert_eq!(readable(&open(&disk, 1)), [1, 2, 4, 5, 6, 7, 8, 9, 10]);
}

#[test]
fn an_appender_leaves_a_file_that_it_cannot_write_to() {
    for offset in (0..1500).step_by(20) {
        let disk = SimDisk::default();
        let log = open(&disk, 0);
        log.tend().unwrap();
        spoil(&disk, &disk.list().unwrap()[0], offset);
        let mut appender = Appender::urgent(&log).vouching();
        for position in 1..=RECORDS {
            appender.append(&[record(position)]).or_else(|_| appender.append(&[record(position)])).unwrap();
        }
        assert_eq!(scree_log::unvouched(&disk, &Files::list(&disk).unwrap()).unwrap(), []);
        assert_eq!(readable(&open(&disk, 1)).len() as u64, RECORDS);
    }
}

#[test]
fn a_register_is_mended_at_a_start_by_the_scrubber_and_by_a_write() {
    for (copy, step) in ["value.0", "value.1"].into_iter().flat_map(|copy| (0..3).map(move |step| (copy, step))) {
        let disk = SimDisk::default();
        let open = || Register::open(Arc::new(disk.clone()), "value").unwrap();
        let mut register = open().0;
        [100, 70].into_iter().for_each(|bytes| register.store(&vec![7; bytes]).unwrap());
        disk.spoil_sector(copy, 80);
        if step == 0 {
            register.mend(&[7; 70]).unwrap();
        } else {
            disk.evict(copy);
            if step == 1 { register.store(&[7; 70]).unwrap() } else { drop(open()) }
        }
        assert!(is_sound(&disk), "{copy}, step {step}");
        assert_eq!(open().1, Some(vec![7; 70]));
    }
}

#[test]
fn a_register_that_cannot_be_read_at_all_is_left_as_it_is() {
    let disk = SimDisk::default();
    Register::open(Arc::new(disk.clone()), "value").unwrap().0.store(b"x").unwrap();
    ["value.0", "value.1"].into_iter().for_each(|copy| spoil(&disk, copy, 0));
    let error = Register::open(Arc::new(disk.clone()), "value").err().unwrap();
    assert_eq!((error.kind(), is_sound(&disk)), (std::io::ErrorKind::Other, false));
}

#[test]
fn read_errors_that_pass_and_a_kill_at_any_step_of_the_mending_leave_a_register() {
    for steps in 0..30 {
        let disk = SimDisk::default();
        let open = || Register::open(Arc::new(disk.clone()), "value").unwrap();
        let mut register = open().0;
        register.store(b"x").unwrap();
        ["value.0", "value.1"].into_iter().for_each(|copy| spoil(&disk, copy, 0));
        disk.crash_after(Some(steps));
        register.mend(b"x").ok();
        disk.crash_after(None);
        disk.heal_sectors();
        assert_eq!(open().1.unwrap(), b"x");
    }
}

#[test]
fn read_errors_that_pass_during_a_start_leave_an_archive() {
    for has_second_copy in [true, false] {
        let disk = SimDisk::default();
        let count = || {
            let mut count = 0;
            let archive = Archive::open(Arc::new(disk.clone()), "list", |_, _| {
                count += 1;
                Ok(())
            });
            archive.map(|archive| (archive, count))
        };
        count().unwrap().0.append(&vec![vec![7; 50]; 5]).unwrap();
        ["list.0", "list.1"].into_iter().for_each(|copy| spoil(&disk, copy, 200));
        if has_second_copy {
            spoil(&disk, "list.1", 0)
        } else {
            disk.remove("list.1").unwrap()
        }
        assert!(count().is_err());
        disk.heal_sectors();
        assert_eq!(count().unwrap().1, 5);
    }
}

#[test]
fn a_shorter_value_that_is_written_over_the_front_of_a_register_is_noticed() {
    let (disk, mut shorter) = (SimDisk::default(), [0; 13]);
    let mut register = Register::open(Arc::new(disk.clone()), "value").unwrap().0;
    register.store(b"x").unwrap();
    disk.open("value.0").unwrap().read_at(0, &mut shorter).unwrap();
    register.store(&[7; 70]).unwrap();
    assert!(!register.is_replaced());
    disk.open("value.0").unwrap().write_at(0, &shorter).unwrap();
    assert!(register.is_replaced());
}

#[test]
fn an_archive_is_mended_from_its_other_copy() {
    let disk = SimDisk::default();
    let open = || {
        let mut values = Vec::new();
        let archive = Archive::open(Arc::new(disk.clone()), "list", |value, _| {
            values.push(value.to_vec());
            Ok(())
        });
        (archive.unwrap(), values)
    };
    let mut values: Vec<_> = (1..6).map(|value| vec![value; 50]).collect();
    open().0.append(&values).unwrap();
    for (copy, offset) in [("list.0", 60), ("list.1", 200), ("list.0", 0)] {
        spoil(&disk, copy, offset);
        assert_eq!((open().1, is_sound(&disk)), (values.clone(), true));
    }
    let mut archive = open().0;
    spoil(&disk, "list.1", 309);
    values.push(vec![6; 50]);
    archive.append(&values[5..]).unwrap();
    assert_eq!((open().1, is_sound(&disk)), (values, true));
}

/// One file with three records and then with six, each open or sealed by a start. Gives the folder and both names.
fn two_versions(are_sealed: [bool; 2]) -> (SimDisk, [String; 2]) {
    let (original, folder) = (SimDisk::default(), SimDisk::default());
    let mut appender = Appender::urgent(&Log::open(Arc::new(original.clone()), 4000, [0; 32]).unwrap());
    let names = [0, 1].map(|index| {
        (1..=3).for_each(|n| appender.append(&[record(3 * index as u64 + n)]).unwrap());
        let backup = original.snapshot();
        if are_sealed[index] {
            open(&backup, 1);
        }
        let name = backup.list().unwrap().remove(0);
        let (source, name) = (backup.open(&name).unwrap(), name.replace(".open", [".open", ".unread"][index]));
        let mut bytes = vec![0; source.size().unwrap() as usize];
        source.read_at(0, &mut bytes).and_then(|_| folder.create(&name)?.write_at(0, &bytes)).unwrap();
        name
    });
    (folder, names)
}

fn readable_after_a_start(disk: &SimDisk) -> Vec<u64> {
    drop_earlier_versions(disk).unwrap();
    readable(&open(disk, 2))
}

const STATES: [[bool; 2]; 4] = [[false, false], [false, true], [true, false], [true, true]];

#[test]
fn two_versions_of_a_file_make_up_for_each_others_bad_sectors() {
    for are_sealed in STATES {
        let (disk, [earlier, later]) = two_versions(are_sealed);
        spoil(&disk, &earlier, 350);
        spoil(&disk, &later, 50);
        (0..2).for_each(|_| assert_eq!(readable_after_a_start(&disk), [1, 2, 3, 4, 5, 6], "{are_sealed:?}"));
    }
}

#[test]
fn no_version_of_a_file_is_dropped_for_read_errors_that_pass() {
    for (are_sealed, index) in STATES.into_iter().flat_map(|state| [(state, 0), (state, 1)]) {
        let (disk, names) = two_versions(are_sealed);
        (0..disk.open(&names[index]).unwrap().size().unwrap()).for_each(|offset| spoil(&disk, &names[index], offset));
        assert!(readable_after_a_start(&disk).starts_with(&[1, 2, 3]), "{are_sealed:?} {index}");
        disk.heal_sectors();
        assert_eq!(readable_after_a_start(&disk), [1, 2, 3, 4, 5, 6], "{are_sealed:?} {index}");
        assert_eq!(disk.list().unwrap().len(), 1);
    }
}

#[test]
fn a_register_is_mended_even_where_the_bad_sector_held_only_zeros() {
    let (disk, value) = (SimDisk::default(), [0; 200]);
    let mut register = Register::open(Arc::new(disk.clone()), "zeros").unwrap().0;
    register.store(&value).unwrap();
    disk.spoil_sector("zeros.1", 100);
    register.mend(&value).unwrap();
    assert!(disk.open_uncached("zeros.1").unwrap().read_at(0, &mut [0; 200]).is_ok());
}
