//! Every job, with a power cut at each of its steps.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_log::{Cursor, SimDisk};

use super::*;

const BATCH: Kind = Kind::Batch { count: 3 };

/// A job, and what the folder may hold while it runs and must hold afterwards.
struct Case {
    steps: Vec<Step>,
    /// The folder ends at one of these wherever the job is cut short, and at the last once it is done.
    ends: Vec<Point>,
}

fn elected(term: u64) -> Kind {
    Kind::Elected { term, id: term, is_cold: false }
}

fn extend(mut end: Point, kinds: &[Kind]) -> Vec<Entry> {
    let mut next = |kind: Kind| {
        let length = if matches!(kind, Kind::Elected { .. }) { 0 } else { 9 };
        end.next(kind, end.digest.to_le_bytes().repeat(length).into()).inspect(|entry| end = entry.point).unwrap()
    };
    kinds.iter().map(|&kind| next(kind)).collect()
}

fn appends(entries: &[Entry]) -> Vec<Step> {
    let step = |entry: &Entry| {
        let mut batches = Batches::default();
        batches.push(entry);
        entry.span().map_or(Step::Entry(entry.clone()), |_| Step::Batches(batches))
    };
    entries.iter().map(step).collect()
}

fn points(entries: &[Entry]) -> Vec<Point> {
    entries.iter().map(|entry| entry.point).collect()
}

fn snapshot(point: Point) -> Snapshot {
    Snapshot { point, state: vec![5; 70].into() }
}

fn open(disk: &SimDisk, on_damage: OnDamage, rng: &mut impl Rng) -> Result<(Store, Recovered), OpenError> {
    let disk = Arc::new(disk.clone());
    Store::open(disk.clone(), Log::open(disk, 400, rng.random())?, on_damage)
}

fn end(recovered: &Recovered) -> Point {
    recovered.entries.last().map_or(recovered.snapshot.point, |entry| entry.point)
}

fn run(store: &Store, steps: Vec<Step>) -> Done {
    store.run(Job {
        reached: None,
        worker: Worker::Commit,
        steps: steps.into(),
        commit_marker: None,
        label: None,
        end: Point::default(),
        is_blocking: false,
    })
}

/// A folder with several segments, and its entries, of which the first has index 2.
fn folder(rng: &mut impl Rng) -> (SimDisk, Store, Vec<Entry>) {
    let disk = SimDisk::default();
    found(Arc::new(disk.clone()), 0, "state".into()).unwrap();
    let (store, recovered) = open(&disk, OnDamage::Refuse, rng).unwrap();
    let log = extend(end(&recovered), &[elected(2), BATCH, BATCH, Kind::Note, BATCH, elected(3), BATCH, BATCH]);
    while store.tend().unwrap() {}
    run(&store, appends(&log)).result.unwrap();
    (disk, store, log)
}

fn check(case: impl Fn(&[Entry]) -> Case) {
    for (changes, seed) in (0..).flat_map(|changes| (0..24).map(move |seed| (changes, seed))) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed << 32 | u64::from(changes));
        let (disk, store, log) = folder(rng);
        let Case { steps, ends } = case(&log);
        disk.crash_after(Some(changes));
        let mut done = run(&store, steps);
        let is_last = !disk.has_crashed();
        if seed % 3 == 0 {
            // It was only an error, which passes.
            disk.crash_after(None);
            disk.fail_syncs(seed as u32 % 2);
            done = store.run(store.run(done.job).job);
            assert!(done.result.is_ok());
            disk.fail_syncs(0);
        }
        // The next start is cut short too.
        disk.cut_power(rng);
        disk.crash_after(Some(rng.random_range(0..40)));
        drop(open(&disk, OnDamage::Refuse, rng));
        disk.cut_power(rng);
        disk.crash_after(None);
        let (store, recovered) = open(&disk, OnDamage::Refuse, rng).unwrap();
        let allowed = if done.result.is_ok() { &ends[ends.len() - 1..] } else { &ends };
        assert!(allowed.contains(&end(&recovered)), "after {changes} changes it ends at {:?}", end(&recovered));
        // Nothing that was left over may get into the log as it grows.
        let more = extend(end(&recovered), &[Kind::Note, Kind::Batch { count: 1 }, BATCH, BATCH]);
        let is_adopting = recovered.entries.iter().any(|entry| matches!(entry.kind, Kind::Adopt { .. }));
        let more = &more[..if is_adopting { 1 } else { 4 }];
        run(&store, appends(more)).result.unwrap();
        disk.cut_power(rng);
        assert_eq!(open(&disk, OnDamage::Refuse, rng).unwrap().1.entries, [&recovered.entries, more].concat());
        if is_last {
            return;
        }
    }
}

/// `first`, and then more entries after `start`. `ends` are those that `first` may leave.
fn going_on(first: Vec<Step>, mut ends: Vec<Point>, start: Point) -> Case {
    let new = extend(start, &[BATCH, elected(9), BATCH]);
    ends.extend([start].into_iter().chain(points(&new)));
    Case { steps: first.into_iter().chain(appends(&new)).collect(), ends }
}

#[test]
fn an_append_leaves_a_prefix() {
    check(|log| going_on(Vec::new(), Vec::new(), log[7].point));
}

#[test]
fn a_new_term_never_claims_the_batches_that_it_replaces() {
    check(|log| {
        let first = extend(log[1].point, &[elected(4)]).remove(0);
        let cut = Step::Cut { index: 3, position: Some(3), cut: Cut::Doubtful };
        going_on(vec![Step::Term(4), cut, Step::Entry(first.clone())], points(&log[1..]), first.point)
    });
}

#[test]
fn a_compaction_loses_no_entry() {
    check(|log| {
        going_on(vec![Step::Compact { version: 1, snapshot: snapshot(log[4].point) }], Vec::new(), log[7].point)
    });
}

#[test]
fn a_snapshot_from_the_leader_is_never_followed_by_the_old_tail() {
    for position in [1, 3, 6, 100] {
        check(|log| {
            let point = Point { index: 5, term: 4, position, ..log[0].point };
            let install = Step::Install { version: 1, snapshot: snapshot(point) };
            going_on(vec![Step::Cut { index: 3, position: Some(3), cut: Cut::Doubtful }, install], points(log), point)
        });
    }
}

#[test]
fn nor_is_a_reset_to_an_earlier_index() {
    check(|log| {
        let point = Point { index: 2, term: 4, position: 3, ..log[0].point };
        let compact = || Step::Compact { version: 1, snapshot: snapshot(log[2].point) };
        let install = Step::Install { version: 3, snapshot: snapshot(point) };
        going_on(vec![compact(), Step::Clear { version: 2 }, install, compact()], points(&log[2..]), point)
    });
}

#[test]
fn an_adoption_drops_batches_only_once_it_is_safe() {
    for position in [0, 6, 7, 15, 100] {
        check(|log| {
            let adoption = extend(log[7].point, &[Kind::Adopt { position }]).remove(0);
            let adopt = Step::Adopt { version: 1, snapshot: snapshot(adoption.point) };
            going_on(vec![Step::Entry(adoption.clone()), adopt], vec![log[7].point], adoption.point)
        });
    }
}

#[test]
fn the_term_is_synced_with_its_job() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (disk, store, _) = folder(rng);
    run(&store, vec![Step::Term(7)]).result.unwrap();
    disk.cut_power(rng);
    assert_eq!(open(&disk, OnDamage::Refuse, rng).unwrap().1.term, 7);
}

#[test]
fn no_entry_is_cut_before_the_term_that_orders_it_is_stored() {
    for changes in 0..40 {
        let rng = &mut ChaCha8Rng::seed_from_u64(changes.into());
        let (disk, store, log) = folder(rng);
        disk.crash_after(Some(changes));
        drop(run(&store, vec![Step::Term(4), Step::Cut { index: 3, position: Some(3), cut: Cut::Doubtful }]));
        disk.cut_power(rng);
        disk.crash_after(None);
        let recovered = open(&disk, OnDamage::Refuse, rng).unwrap().1;
        assert!(recovered.term == 4 || recovered.entries == log);
    }
}

#[test]
fn damage_is_refused_alone_and_is_an_old_disk_in_a_group() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (disk, _, log) = folder(rng);
    open(&disk, OnDamage::Refuse, rng).unwrap();
    disk.flip_bit(disk.list().unwrap().iter().find(|name| name.ends_with(".log")).unwrap(), 8 * 100);
    assert!(matches!(open(&disk, OnDamage::Refuse, rng), Err(OpenError::Damaged(0))));
    let (store, recovered) = open(&disk, OnDamage::Truncate, rng).unwrap();
    assert_eq!((&recovered.entries[..], recovered.dropped), (&log[..1], Some(Span::new(1, 15))));
    let more = extend(log[0].point, &[BATCH; 8]);
    run(&store, appends(&more)).result.unwrap();
    assert_eq!(end(&open(&disk, OnDamage::Refuse, rng).unwrap().1), more[7].point);
}

#[test]
fn a_lone_folder_is_left_alone_until_it_is_founded_and_then_keeps_its_tail() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (disk, _, log) = folder(rng);
    assert!(matches!(found(Arc::new(disk.clone()), 6, "other".into()), Err(OpenError::AlreadyFounded)));
    ["raft.0", "raft.1", "snapshot.0", "snapshot.1"].iter().for_each(|name| disk.remove(name).unwrap());
    assert!(matches!(open(&disk, OnDamage::Truncate, rng), Err(OpenError::NoSnapshot)));
    for _ in 0..2 {
        let segments = Log::open(Arc::new(disk.clone()), 400, rng.random()).unwrap();
        let tail = [4, 6, 7].map(|at| Record { span: log[at].span().unwrap(), body: log[at].body.clone() });
        found_with_batches(
            Arc::new(disk.clone()),
            &segments,
            (6, "checkpoint".into()),
            Rank { term: 0, index: 1 },
            tail,
        )
        .unwrap();
    }
    let recovered = open(&disk, OnDamage::Refuse, rng).unwrap().1;
    assert_eq!((recovered.snapshot.point.index, recovered.snapshot.point.term), (1, 1));
    assert!(recovered.entries.iter().map(|entry| &entry.body).eq([4, 6, 7].map(|at| &log[at].body)));
}

/// Known issue (K39 of `journal/bugs/known-at-cdcd9d7f.md`). A backup's snapshot can be that far behind the folder's log.
#[test]
#[should_panic(expected = "TooLong")]
fn a_member_starts_although_more_follows_its_snapshot_than_it_may_read() {
    let (disk, _, log) = folder(&mut ChaCha8Rng::seed_from_u64(1));
    let (disk, bytes): (_, usize) = (Arc::new(disk), log.iter().map(Entry::bytes).sum());
    Store::open_within(disk.clone(), Log::open(disk, 400, [0; 32]).unwrap(), OnDamage::Truncate, bytes - 1).unwrap();
}

#[test]
fn a_start_reads_no_more_into_memory_than_it_may() {
    let (disk, _, log) = folder(&mut ChaCha8Rng::seed_from_u64(1));
    let (disk, bytes): (_, usize) = (Arc::new(disk), log.iter().map(Entry::bytes).sum());
    let open = |max| Store::open_within(disk.clone(), Log::open(disk.clone(), 400, [0; 32])?, OnDamage::Truncate, max);
    assert!(matches!(open(bytes - 1), Err(OpenError::TooLong)));
    assert_eq!(open(bytes).unwrap().1.entries, log);
}

#[test]
fn read_errors_fail_a_start_and_cost_nothing_once_they_have_passed() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (disk, _, log) = folder(rng);
    let mut refusals = 0;
    for name in disk.list().unwrap().iter().filter(|name| name.ends_with(".open")) {
        for offset in (0..disk.open(name).unwrap().size().unwrap()).step_by(32) {
            let disk = disk.snapshot();
            disk.spoil_sector(name, offset);
            disk.evict(name);
            match open(&disk, OnDamage::Truncate, rng) {
                Err(OpenError::Unreadable(_)) => refusals += 1,
                opened => assert_eq!(opened.unwrap().1.entries, log),
            }
            disk.heal_sectors();
            assert_eq!(open(&disk, OnDamage::Truncate, rng).unwrap().1.entries, log);
        }
    }
    assert!(refusals > 10);
}

#[test]
fn batches_that_are_written_again_make_up_for_damage() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let (disk, _, log) = folder(rng);
    let store = open(&disk, OnDamage::Refuse, rng).unwrap().0;
    disk.flip_bit(disk.list().unwrap().iter().find(|name| name.ends_with(".log")).unwrap(), 8 * 100);
    let mut batches = Batches::default();
    batches.push(&log[1]);
    run(&store, vec![Step::Rewrite(batches)]).result.unwrap();
    assert_eq!(open(&disk, OnDamage::Refuse, rng).unwrap().1.entries, log);
}

/// Replaces all after the first batch by a new term's, and compacts. Gives a backup from before, with the files that
/// `are_later` from after, and the new entries.
fn backup_of_two_moments(rng: &mut impl Rng, are_later: &[&str]) -> (SimDisk, Vec<Entry>) {
    let (disk, store, log) = folder(rng);
    let (backup, new) = (disk.snapshot(), extend(log[1].point, &[elected(4), BATCH, BATCH, BATCH]));
    let compact = Step::Compact { version: 1, snapshot: snapshot(new[1].point) };
    run(
        &store,
        [Step::Cut { index: 3, position: Some(3), cut: Cut::Doubtful }].into_iter().chain(appends(&new)).collect(),
    )
    .result
    .unwrap();
    run(&store, vec![compact]).result.unwrap();
    for name in disk.list().unwrap().iter().filter(|name| are_later.iter().any(|part| name.contains(part))) {
        let (from, to) = (disk.open(name).unwrap(), backup.create(name).unwrap());
        let mut bytes = vec![0; from.size().unwrap() as usize];
        from.read_at(0, &mut bytes).and_then(|_| to.truncate(0)).and_then(|()| to.write_at(0, &bytes)).unwrap();
    }
    (backup, new)
}

#[test]
fn dead_batches_in_a_backup_of_two_moments_follow_neither_a_later_entry_nor_a_later_snapshot() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for (later, last) in [("raft", 0), ("snapshot", 1)] {
        let (backup, new) = backup_of_two_moments(rng, &[later]);
        let recovered = open(&backup, OnDamage::Truncate, rng).unwrap().1;
        assert_eq!(end(&recovered), new[last].point, "dead batches count as the new term's");
    }
}

#[test]
fn nor_does_a_reader_find_them_beside_those_that_have_replaced_them() {
    for seed in 0..8 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (backup, new) = backup_of_two_moments(rng, &["raft", ".open"]);
        let (store, recovered) = open(&backup, OnDamage::Truncate, rng).unwrap();
        assert_eq!(end(&recovered), new[3].point);
        for entry in &new[1..] {
            assert_eq!(Cursor::new(&store.0.log, entry.point.position).read().unwrap().unwrap().body, entry.body);
        }
    }
}
