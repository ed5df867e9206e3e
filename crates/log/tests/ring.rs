//! The ring holds what has not been released, within its bound.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_log::{Record, Ring, SimDisk, Span};

const WINDOW_BYTES: usize = 12 << 20;
const WINDOW_RECORDS: usize = 100_000;

/// The backlog grows to the window and drains in turns, so the ring wraps at every size. Some commits fail.
#[test]
fn no_write_covers_a_record_that_is_held_and_the_file_keeps_to_its_bound() {
    for (seed, longest) in [(0, 60), (1, 100_000), (2, 1 << 20)] {
        let (disk, rng) = (SimDisk::default(), &mut ChaCha8Rng::seed_from_u64(seed));
        let bodies = Bytes::from_iter((0..longest).map(|_| rng.random::<u8>()));
        let mut ring = Ring::open(Arc::new(disk.clone()), None, rng.random()).unwrap().0;
        let (mut held, mut bytes, mut last) = (VecDeque::<Record>::new(), 0, 0);
        for _ in 0..20 {
            while bytes + longest <= WINDOW_BYTES && held.len() < WINDOW_RECORDS {
                let body = bodies.slice(rng.random_range(0..longest)..);
                let record = Record { span: Span::new(last + 1, last + 1), body };
                disk.fail_syncs(rng.random_bool(0.1).into());
                if ring.write(std::slice::from_ref(&record)).and_then(|()| ring.begin_sync()?.wait()).is_ok() {
                    ring.note_synced();
                    (bytes, last) = (bytes + record.body.len(), last + 1);
                    held.push_back(record);
                }
            }
            if rng.random() {
                disk.cut_power(rng);
                let known = Some((ring.salt(), held[0].span.first - 1));
                let (reopened, mut contents) = Ring::open(Arc::new(disk.clone()), known, rng.random()).unwrap();
                contents.records.sort_by_key(|record| record.span.first);
                assert!(held == contents.records, "seed {seed}");
                ring = reopened;
                ring.keep_only(held.make_contiguous()).unwrap();
            }
            for released in held.drain(..rng.random_range(0..=held.len())) {
                ring.release_through(released.span.last);
                bytes -= released.body.len();
            }
        }
        assert!(disk.used_bytes() <= Ring::bytes_max(WINDOW_BYTES as u64, WINDOW_RECORDS as u64, longest as u64));
    }
}

#[test]
fn a_ring_that_drains_stays_small() {
    let disk = SimDisk::default();
    let mut ring = Ring::open(Arc::new(disk.clone()), None, 1).unwrap().0;
    for position in 1..1000 {
        ring.write(&[Record { span: Span::new(position, position), body: vec![7; 1000].into() }]).unwrap();
        ring.note_synced();
        ring.release_through(position);
    }
    assert!(disk.used_bytes() < 2000);
}

#[test]
fn a_start_holds_a_record_once_if_the_log_has_it_too() {
    let (disk, record) = (SimDisk::default(), Record { span: Span::new(1, 1), body: vec![7; 1000].into() });
    let mut ring = Ring::open(Arc::new(disk.clone()), None, 1).unwrap().0;
    ring.keep_only(std::slice::from_ref(&record)).unwrap();
    for (logged, is_shared) in [(record.body.clone(), true), (vec![8; 1000].into(), false)] {
        let found =
            Ring::open_beside(Arc::new(disk.clone()), Some((1, 0)), 2, |_| Some(logged.clone())).unwrap().1.records;
        assert_eq!((&found[0], found[0].body.as_ptr() == logged.as_ptr()), (&record, is_shared));
    }
}

#[test]
fn the_ring_is_written_again_once_its_disk_is_mounted_anew() {
    let disk = SimDisk::default();
    let mut ring = Ring::open(Arc::new(disk.clone()), None, 1).unwrap().0;
    for position in [1, 2] {
        ring.write(&[Record { span: Span::new(position, position), body: vec![7].into() }]).unwrap();
        ring.begin_sync().and_then(|syncing| syncing.wait()).unwrap();
        ring.note_synced();
        disk.remount();
    }
    assert_eq!(Ring::open(Arc::new(disk), Some((1, 0)), 2).unwrap().1.records.len(), 2);
}
