//! However long the log grows, it keeps little of itself in the page cache.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex};

use scree_log::{Appender, Cursor, Disk, File, Log, Record, SimDisk, Span};

/// Each record fills a segment.
const SEGMENT_BYTES: usize = 1000;
const SEGMENTS: u64 = 24;

#[test]
fn one_sealed_segment_stays_even_if_several_are_finished_between_tendings() {
    for at_a_time in 1..=3 {
        assert_eq!(write(at_a_time).0.cached_sealed_segments(), 1, "{at_a_time} at a time");
    }
}

#[test]
fn a_reader_that_lags_lets_go_of_what_it_has_read() {
    let (disk, log) = write(1);
    let mut cursor = Cursor::new(&log, 1);
    while cursor.read().unwrap().is_some() {
        assert!(disk.cached_sealed_segments() <= 2, "at position {}", cursor.position());
    }
    assert_eq!((cursor.position(), disk.cached_sealed_segments()), (SEGMENTS + 1, 1));
}

fn write(segments_per_tending: u64) -> (Arc<CachingDisk>, Log) {
    let disk = Arc::new(CachingDisk::default());
    let log = Log::open(disk.clone(), SEGMENT_BYTES as u64, [0; 32]).unwrap();
    let mut appender = Appender::urgent(&log);
    for position in 1..=SEGMENTS {
        appender
            .append(&[Record { span: Span::new(position, position), body: vec![7; SEGMENT_BYTES].into() }])
            .unwrap();
        if position.is_multiple_of(segments_per_tending) {
            log.tend().unwrap();
        }
    }
    (disk, log)
}

/// A file counts as cached from when it is opened until it is evicted.
#[derive(Default)]
struct CachingDisk {
    disk: SimDisk,
    cached: Mutex<BTreeSet<String>>,
}

impl CachingDisk {
    fn cached_sealed_segments(&self) -> usize {
        self.cached.lock().unwrap().iter().filter(|name| name.ends_with(".log")).count()
    }

    fn cache(&self, name: &str) {
        self.cached.lock().unwrap().insert(name.to_owned());
    }
}

impl Disk for CachingDisk {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.disk.create(name).inspect(|_| self.cache(name))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.disk.open(name).inspect(|_| self.cache(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        if self.cached.lock().unwrap().remove(from) {
            self.cache(to);
        }
        self.disk.rename(from, to)
    }

    fn evict(&self, name: &str) {
        self.cached.lock().unwrap().remove(name);
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }
}
