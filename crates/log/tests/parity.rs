//! A sealed segment's own folder mends its rot.

use std::sync::Arc;

use proptest::prelude::*;
use scree_log::{
    Appender, Cursor, Cut, Disk, Log, LooseFile, ParityKeeper, Record, SimDisk, Span, drop_earlier_versions,
};

const SEGMENT_BYTES: u64 = 1 << 20;
const PAGE: u64 = 4096;
/// Enough for each rest of the keeper's but that after a full disk.
const MANY_STEPS: usize = 700;

struct Rig {
    disk: SimDisk,
    log: Log,
    keeper: ParityKeeper,
    records: u64,
}

fn record(position: u64) -> Record {
    let body = Vec::from_iter((0..500 + position * 37 % 9000).map(|at| (at * position + at / 251) as u8));
    Record { span: Span::new(position, position), body: body.into() }
}

impl Rig {
    /// All is sealed, by an earlier start that made no parity.
    fn bare(records: u64) -> Rig {
        let disk = SimDisk::default();
        let mut appender = Appender::background(&Rig::open(&disk, 0).log);
        (1..=records).for_each(|position| appender.append(&[record(position)]).unwrap());
        Rig::open(&disk, records)
    }

    fn with_parity(records: u64) -> Rig {
        let mut rig = Rig::bare(records);
        rig.step(3);
        assert_eq!(rig.log.bytes_without_parity(), 0);
        rig
    }

    fn open(disk: &SimDisk, records: u64) -> Rig {
        let log = Log::open(Arc::new(disk.clone()), SEGMENT_BYTES, [u8::from(records > 0); 32]).unwrap();
        Rig { disk: disk.clone(), keeper: ParityKeeper::new(&log, true, None), log, records }
    }

    fn step(&mut self, count: usize) {
        (0..count).for_each(|_| self.keeper.step(0));
    }

    fn names(&self, suffix: &str) -> Vec<String> {
        self.disk.list().unwrap().into_iter().filter(|name| name.ends_with(suffix)).collect()
    }

    fn content(&self, name: &str) -> Vec<u8> {
        let file = self.disk.open_uncached(name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).map(|_| bytes).unwrap()
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) {
        let file = self.disk.open(name).unwrap();
        file.write_at(offset, bytes).and_then(|()| file.sync()).unwrap();
    }

    fn rot(&self, name: &str, offset: u64, bytes: u64) {
        let content = self.content(name);
        let rotten = content.iter().skip(offset as usize).take(bytes as usize).map(|byte| !byte);
        self.write(name, offset, &Vec::from_iter(rotten));
    }

    /// No record is ever wrong.
    fn unreadable(&self) -> Vec<u64> {
        let mut cursor = Cursor::uncached(&self.log, 1);
        let is_missing = |&position: &u64| {
            cursor.seek(position);
            cursor.read().unwrap().inspect(|found| assert!(*found == record(position))).is_none()
        };
        (1..=self.records).filter(is_missing).collect()
    }
}

#[test]
fn a_file_that_is_read_apart_from_its_log_is_mended_too() {
    let rig = Rig::with_parity(100);
    let name = rig.names(".log").remove(0);
    rig.rot(&name, 5 * PAGE, PAGE);
    let (file, rotten) = (LooseFile::from_name(&name).unwrap(), rig.content(&name));
    assert!(file.read(&rig.disk).unwrap().intact == Vec::from_iter((1..=100).map(record)));
    assert!(rig.content(&name) == rotten);
    rig.disk.remove(&file.parity_name().unwrap()).unwrap();
    assert!((90..100).contains(&file.read(&rig.disk).unwrap().intact.len()));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_page_of_rot_is_read_through_and_then_mended(records in 1..300u64, place in 0.0..1.0) {
        let mut rig = Rig::with_parity(records);
        let name = rig.names(".log").remove(0);
        let whole = rig.content(&name);
        rig.rot(&name, (whole.len() as f64 * place) as u64, PAGE);
        prop_assert!(rig.unreadable().is_empty() && rig.log.damaged().is_empty());
        rig.step(1);
        prop_assert!(rig.content(&name) == whole && rig.log.mended_files() == 1);
    }
}

#[test]
fn so_is_rot_in_the_marker_that_follows_the_last_record() {
    let mut rig = Rig::with_parity(1);
    let name = rig.names(".log").remove(0);
    let whole = rig.content(&name);
    rig.rot(&name, whole.len() as u64 - 1, 1);
    assert_eq!(rig.unreadable(), []);
    rig.step(1);
    assert!(rig.content(&name) == whole);
}

#[test]
fn parity_takes_a_thirtieth_and_mends_a_run_as_long_as_itself() {
    let rig = Rig::with_parity(300);
    let (name, parity_bytes) = (rig.names(".log").remove(0), rig.content(&rig.names(".parity")[0]).len() as u64);
    assert!(parity_bytes < SEGMENT_BYTES / 30 + 2 * PAGE);
    rig.rot(&name, 7 * PAGE, parity_bytes / PAGE * PAGE);
    assert_eq!(rig.unreadable(), []);
}

#[test]
fn bad_sectors_and_a_cut_end_are_mended_after_a_restart_too() {
    let rig = Rig::with_parity(100);
    let name = rig.names(".log").remove(0);
    let whole = rig.content(&name);
    rig.disk.spoil_sector(&name, 0);
    rig.disk.open(&name).unwrap().truncate(whole.len() as u64 - 10).unwrap();
    let mut rig = Rig::open(&rig.disk.snapshot(), 100);
    assert_eq!(rig.unreadable(), []);
    rig.step(1);
    assert!(rig.content(&name) == whole);
}

#[test]
fn more_damage_than_that_costs_only_its_own_records_and_a_read_error_may_yet_pass() {
    let mut rig = Rig::with_parity(100);
    let name = rig.names(".log").remove(0);
    let whole = rig.content(&name);
    [4, 20, 40].into_iter().for_each(|block| rig.disk.spoil_sector(&name, block * PAGE + 100));
    assert!((3..=6).contains(&rig.unreadable().len()) && rig.log.unreadable() == rig.log.damaged());
    rig.step(MANY_STEPS);
    rig.disk.heal_sectors();
    assert!(rig.content(&name) == whole);
}

#[test]
fn rot_is_not_called_lost_while_its_parity_has_read_errors() {
    for is_table in [false, true] {
        let mut rig = Rig::with_parity(100);
        let (name, parity) = (rig.names(".log").remove(0), rig.names(".parity").remove(0));
        let (whole, parity_bytes) = (rig.content(&name), rig.content(&parity).len() as u64);
        rig.rot(&name, 3 * PAGE, PAGE);
        let bad = if is_table { parity_bytes - 1..parity_bytes } else { 0..parity_bytes / PAGE * PAGE };
        bad.step_by(PAGE as usize).for_each(|offset| rig.disk.spoil_sector(&parity, offset));
        assert!(!rig.unreadable().is_empty());
        assert_eq!(rig.log.unreadable(), rig.log.damaged());
        rig.step(MANY_STEPS);
        rig.disk.heal_sectors();
        rig.log.retry_damage(Span::new(1, 100)).unwrap();
        assert_eq!(rig.unreadable(), []);
        rig.step(MANY_STEPS);
        assert!(rig.content(&name) == whole);
    }
}

/// Parity of the rotten bytes would bring them back, once the file has been restored and rots elsewhere.
#[test]
fn parity_is_made_only_of_intact_records() {
    let mut rig = Rig::bare(100);
    let name = rig.names(".log").remove(0);
    let whole = rig.content(&name);
    rig.rot(&name, 30 * PAGE + 100, 1);
    rig.step(1);
    rig.write(&name, 0, &whole);
    rig.rot(&name, 5 * PAGE, PAGE);
    assert_eq!(rig.unreadable(), []);
    rig.step(MANY_STEPS);
    rig.rot(&name, 30 * PAGE, PAGE);
    assert_eq!(rig.unreadable(), []);
}

#[test]
fn parity_that_is_missing_or_rotten_is_no_damage_and_is_made_again() {
    let mut rig = Rig::with_parity(100);
    let name = rig.names(".parity").remove(0);
    let whole = rig.content(&name);
    for offset in [Some(0), Some(whole.len() as u64 - 9), None] {
        offset.map_or_else(|| rig.disk.remove(&name).unwrap(), |offset| rig.rot(&name, offset, 1));
        assert_eq!(rig.unreadable(), []);
        rig.step(MANY_STEPS);
        assert!(rig.content(&name) == whole);
    }
}

#[test]
fn a_name_that_claims_far_more_than_its_file_has_gets_no_parity() {
    let rig = Rig::bare(10);
    rig.disk.create(&format!("{:020}-{:020}-{}-{:016x}.log", 11, 12, u64::MAX / 2, 7)).unwrap();
    let mut rig = Rig::open(&rig.disk, 10);
    rig.step(MANY_STEPS);
    assert_eq!(rig.names(".parity").len(), 1);
}

#[test]
fn earlier_files_wait_until_the_start_has_checked_them() {
    let mut rig = Rig::bare(10);
    for (is_starting, files) in [(true, 0), (false, 1)] {
        rig.keeper.set_starting(is_starting);
        rig.step(1);
        assert_eq!(rig.names(".parity").len(), files);
    }
}

#[test]
fn another_files_parity_mends_nothing() {
    let rig = Rig::with_parity(300);
    let (parities, name) = (rig.names(".parity"), rig.names(".log").remove(0));
    rig.disk.rename(&parities[1], &parities[0]).unwrap();
    rig.rot(&name, PAGE, 1);
    assert_eq!(rig.unreadable().len(), 1);
}

#[test]
fn parity_outlasts_a_cut_and_goes_with_its_segment() {
    let mut rig = Rig::with_parity(300);
    rig.log.cut_after(50, Cut::Void).unwrap();
    rig.records = 50;
    rig.rot(&rig.names(".log")[0], PAGE, PAGE);
    assert_eq!((rig.unreadable(), rig.names(".parity").len()), (vec![], 1));
    rig.log.drop_oldest().unwrap();
    rig.step(1);
    assert_eq!(rig.names(""), [""; 0]);
}

#[test]
fn the_parity_of_a_file_that_is_away_for_a_start_stays_until_pruning_has_passed_it() {
    let rig = Rig::with_parity(100);
    let name = rig.names(".log").remove(0);
    rig.rot(&name, PAGE, PAGE);
    rig.disk.rename(&name, "away").unwrap();
    Rig::open(&rig.disk, 100).log.drop_orphans(0).unwrap();
    rig.disk.rename("away", &name).unwrap();
    assert_eq!(Rig::open(&rig.disk, 100).unreadable(), []);
    rig.disk.remove(&name).unwrap();
    Rig::open(&rig.disk, 100).log.drop_orphans(1).unwrap();
    assert_eq!(rig.names(""), [""; 0]);
}

#[test]
fn what_is_set_aside_keeps_its_parity_for_as_long_as_it_stays() {
    for last in [0, 40] {
        let rig = Rig::with_parity(100);
        rig.rot(&rig.names(".log")[0], 50 * PAGE, PAGE);
        rig.log.cut_after(last, Cut::Doubtful).unwrap();
        let rig = Rig::open(&rig.disk, last);
        rig.log.drop_oldest().and_then(|()| rig.log.drop_orphans(100)).unwrap();
        let (offcut, aside) = (rig.log.offcuts().unwrap().remove(0), Vec::from_iter((last + 1..=100).map(record)));
        assert!(LooseFile::from_name(&offcut.name()).unwrap().read(&rig.disk).unwrap().intact == aside);
        let mut found = Vec::new();
        let visit = |record| {
            found.push(record);
            Ok(())
        };
        assert!(rig.log.read_offcut(&offcut, visit).unwrap() && found == aside);
        rig.log.judge_offcut(&offcut, Cut::Void).unwrap();
        assert_eq!(rig.names(""), [""; 0]);
    }
}

/// The file's name claims more than it has, so neither version makes the other needless.
#[test]
fn a_version_that_gets_another_name_keeps_its_parity() {
    let rig = Rig::with_parity(100);
    let name = rig.names(".log").remove(0);
    let (whole, later) = (rig.content(&name), name.replacen("0100-", "0101-", 1));
    rig.disk.create(&later).unwrap().write_at(0, &whole).unwrap();
    rig.rot(&later, 5 * PAGE, PAGE);
    rig.rot(&name, 50 * PAGE, 2 * PAGE + 9000);
    drop_earlier_versions(&rig.disk).unwrap();
    let names = rig.names(".log");
    assert!(names.len() == 2 && names.iter().all(|it| rig.disk.open(&parity_of(it)).is_ok()), "{names:?}");
}

fn parity_of(name: &str) -> String {
    LooseFile::from_name(name).unwrap().parity_name().unwrap()
}

/// After a restart nothing remembers the flaw.
#[test]
fn the_parity_of_a_rotten_file_does_not_make_way_and_the_flaw_shows_until_there_is_room() {
    for (was_full, makes_parity) in [(false, true), (true, true), (true, false)] {
        let rig = Rig::with_parity(500);
        let name = rig.names(".log").remove(0);
        let whole = rig.content(&name);
        rig.rot(&name, PAGE, PAGE);
        let mut rig = Rig::open(&rig.disk, 500);
        rig.keeper = ParityKeeper::new(&rig.log, makes_parity, None);
        rig.disk.set_capacity(Some(rig.disk.used_bytes()));
        rig.keeper.make_way(was_full);
        rig.step(MANY_STEPS);
        assert_eq!((rig.names(".parity"), rig.log.flawed_file()), (vec![parity_of(&name)], Some(name.clone())));
        assert_eq!(rig.unreadable(), []);
        rig.disk.set_capacity(None);
        rig.step(1);
        assert!(rig.content(&name) == whole && rig.log.flawed().is_empty());
    }
}

#[test]
fn the_simulated_disk_counts_what_the_removal_of_parity_destroys() {
    let rig = Rig::with_parity(100);
    rig.rot(&rig.names(".log")[0], 0, 1);
    assert!(rig.disk.take_destroyed().is_empty() && rig.disk.holds(&record(1)));
    rig.disk.remove(&rig.names(".parity")[0]).unwrap();
    assert!(rig.disk.take_destroyed() == [record(1)]);
}

#[test]
fn a_rewrite_that_fails_leaves_the_flaw_in_sight() {
    let mut rig = Rig::with_parity(100);
    rig.rot(&rig.names(".log")[0], PAGE, PAGE);
    assert_eq!(rig.unreadable(), []);
    rig.disk.use_up_quota();
    rig.step(2);
    assert!(!rig.log.flawed().is_empty());
}

#[test]
fn a_flawed_file_that_loses_its_parity_has_damage() {
    let mut rig = Rig::with_parity(100);
    rig.rot(&rig.names(".log")[0], PAGE, PAGE);
    assert_eq!(rig.unreadable(), []);
    rig.disk.remove(&rig.names(".parity")[0]).unwrap();
    rig.step(1);
    assert!(rig.log.flawed().is_empty() && !rig.log.damaged().is_empty());
}

/// Each block is tried, also those that intact records share with the damage.
#[test]
fn a_file_whose_damage_has_been_backfilled_gets_parity_that_works() {
    for (has_read_errors, restarts) in [(false, false), (true, false), (false, true)] {
        let mut rig = Rig::with_parity(60);
        let name = rig.names(".log").remove(0);
        match has_read_errors {
            true => (0..12).for_each(|block| rig.disk.spoil_sector(&name, block * PAGE + 100)),
            false => rig.rot(&name, 0, 12 * PAGE),
        }
        let lacked = rig.unreadable();
        let old = rig.content(&parity_of(&name));
        rig.step(MANY_STEPS);
        assert!(rig.content(&parity_of(&name)) == old && rig.log.bytes_without_parity() == rig.log.bytes());
        let mut filler = Appender::background(&rig.log);
        lacked.into_iter().for_each(|position| filler.append(&[record(position)]).unwrap());
        filler.finish();
        rig.log.tend().unwrap();
        if restarts {
            rig = Rig::open(&rig.disk, 60);
            assert_eq!(rig.unreadable(), []);
        }
        rig.step(MANY_STEPS);
        assert_eq!(rig.log.bytes_without_parity(), 0);
        for block in 12..rig.disk.open(&name).unwrap().size().unwrap().div_ceil(PAGE) {
            let copy = Rig::open(&rig.disk.snapshot(), 60);
            copy.write(&name, block * PAGE, &[0; 10]);
            copy.write(&name, (block + 1) * PAGE - 10, &[0; 10]);
            assert_eq!(copy.unreadable(), [], "{block}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_run_of_3_percent_is_mended_in_a_file_of_any_length(records in 1..220u64, place in 0.0..1.0) {
        let rig = Rig::with_parity(records);
        let name = rig.names(".log").remove(0);
        let bytes = rig.content(&name).len() as u64;
        rig.rot(&name, (bytes as f64 * place) as u64 | (PAGE - 1), bytes * 3 / 100);
        prop_assert!(rig.unreadable().is_empty());
    }
}

/// The manual asks for `keep_bytes`, its parity, the window and four files. The window is left out here.
#[test]
fn a_disk_of_the_manuals_size_has_parity_and_one_without_room_for_that_is_never_full() {
    const KEEP: u64 = 40 * SEGMENT_BYTES;
    for (capacity, has_room) in [(KEEP + KEEP / 25 + 4 * SEGMENT_BYTES, true), (KEEP + 7 * SEGMENT_BYTES / 2, false)] {
        let disk = SimDisk::default();
        disk.set_capacity(Some(capacity));
        let log = Rig::open(&disk, 0).log;
        let (mut keeper, mut appender) = (ParityKeeper::new(&log, true, Some(KEEP)), Appender::background(&log));
        for position in 1..=1500 {
            appender.append(&[Record { span: Span::new(position, position), body: vec![7; 60_000].into() }]).unwrap();
            keeper.make_way(false);
            while log.bytes_after_oldest() >= KEEP {
                log.drop_oldest().unwrap();
            }
            while log.tend().unwrap() {}
            keeper.step(60_000);
            assert!(!has_room || log.bytes_without_parity() < 3 * SEGMENT_BYTES);
        }
        assert_eq!(keeper.lacks_room(), !has_room);
    }
}

#[test]
fn parity_comes_back_as_soon_as_a_disk_that_was_full_has_room() {
    let mut rig = Rig::with_parity(700);
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    rig.keeper.make_way(true);
    rig.step(1);
    assert!(rig.keeper.lacks_room());
    rig.disk.set_capacity(None);
    rig.keeper.make_way(true);
    rig.step(2);
    assert!(rig.log.bytes_without_parity() == 0 && !rig.keeper.lacks_room());
}

#[test]
fn parity_makes_way_for_the_log_and_comes_back_with_the_room() {
    for is_quota in [false, true] {
        let mut rig = Rig::with_parity(300);
        if is_quota {
            rig.disk.use_up_quota()
        } else {
            rig.disk.set_capacity(Some(rig.disk.used_bytes()))
        }
        rig.keeper.make_way(is_quota);
        rig.step(MANY_STEPS);
        assert_eq!((rig.names(".parity").len(), rig.log.bytes_without_parity()), (0, rig.log.bytes()));
        rig.disk.set_capacity(None);
        rig.step(if is_quota { 36_000 } else { 1 });
        assert_eq!(rig.log.bytes_without_parity(), 0);
    }
}

#[test]
fn a_power_cut_at_any_step_of_making_or_mending_loses_nothing() {
    for (changes, is_mending) in (0..12).flat_map(|changes| [(changes, false), (changes, true)]) {
        let mut rig = if is_mending { Rig::with_parity(20) } else { Rig::bare(20) };
        let name = rig.names(".log").remove(0);
        let whole = rig.content(&name);
        rig.rot(&name, PAGE, if is_mending { PAGE } else { 0 });
        rig.disk.sync().unwrap();
        rig.disk.crash_after(Some(changes));
        rig.unreadable();
        rig.step(1);
        rig.disk.cut_power(&mut <rand_chacha::ChaCha8Rng as rand::SeedableRng>::seed_from_u64(changes.into()));
        rig.disk.crash_after(None);
        let mut rig = Rig::open(&rig.disk, 20);
        assert_eq!(rig.unreadable(), []);
        rig.step(1);
        assert!(rig.content(&name) == whole && rig.log.bytes_without_parity() == 0 && rig.names(".new").is_empty());
    }
}

/// Each step follows four times what a step does by itself.
#[test]
fn parity_keeps_up_with_a_log_that_grows_at_any_rate() {
    let disk = SimDisk::default();
    let Rig { log, mut keeper, .. } = Rig::open(&disk, 0);
    let (mut appender, body) = (Appender::background(&log), bytes::Bytes::from(vec![7; 1 << 20]));
    for position in 1..=48 {
        appender.append(&[Record { span: Span::new(position, position), body: body.clone() }]).unwrap();
        if position % 16 == 0 {
            log.tend().unwrap();
            keeper.step(16 << 20);
            assert!(log.bytes_without_parity() < 2 * SEGMENT_BYTES);
        }
    }
}
