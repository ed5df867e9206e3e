//! Keeps a further stream from filling a disk that the others need. To that stream the disk is then simply full.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use scree_log::{AtFloor, Disk, File, LooseFile, Ring, Syncing};
use scree_stream::{Settings, ring_bytes_max};

/// A log beyond its `keep_bytes` may hold this many times what it leaves free. So the largest is the first to stop.
const HELD_PER_FREE_MAX: u64 = 15;
/// What the manual asks for beyond `keep_bytes`, with the window.
const SPARE_SEGMENTS: u64 = 4;

/// How much of its disk one stream's log must leave free.
pub struct Floor {
    data: PathBuf,
    own: Settings,
    main: Settings,
    /// Whether the disk also has `main`'s data folder.
    is_mains: bool,
    /// If the disk also has `main`'s anchor.
    mains_ring: Option<PathBuf>,
    volume_bytes: u64,
    bytes: AtomicU64,
}

/// Only the log's files are held back, since pruning needs the small ones.
struct Yielding<T> {
    real: T,
    floor: Arc<Floor>,
}

impl Floor {
    /// It leaves room only for `main`'s ring before the first [`Floor::review`].
    pub fn new((data, own): (&Path, &Settings), (mains, main): (&[PathBuf; 2], &Settings)) -> io::Result<Arc<Floor>> {
        let (device, volume) = (data.metadata()?.dev(), rustix::fs::statvfs(data)?);
        let is_here = |folder: &&PathBuf| folder.metadata().is_ok_and(|it| it.dev() == device);
        Ok(Arc::new(Floor {
            data: data.into(),
            own: own.clone(),
            main: main.clone(),
            is_mains: is_here(&&mains[0]),
            mains_ring: Some(&mains[1]).filter(is_here).map(|anchor| anchor.join(Ring::NAME)),
            volume_bytes: volume.f_blocks.saturating_mul(volume.f_frsize),
            bytes: 0.into(),
        }))
    }

    pub fn guard(self: &Arc<Self>, real: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Yielding { real, floor: self.clone() })
    }

    pub fn review(&self, own_log_bytes: u64, main_log_bytes: u64) {
        let is_within_limit =
            self.own.keep_bytes.is_some_and(|it| own_log_bytes <= it.saturating_add(spare(&self.own)));
        let for_others = if is_within_limit { 0 } else { own_log_bytes / HELD_PER_FREE_MAX };
        // A limit that the disk could never reach says nothing of what `main` needs.
        let kept = self.main.keep_bytes.filter(|&bytes| bytes <= self.volume_bytes);
        let growth = kept.and_then(|kept| kept.saturating_add(spare(&self.main)).checked_sub(main_log_bytes));
        let for_main = if self.is_mains { growth.unwrap_or(spare(&self.main)) } else { 0 };
        self.bytes.store(for_others.saturating_add(for_main), Ordering::Relaxed);
    }

    /// It may block on this disk. What `main`'s ring has taken counts no longer, or its growth would stop the small streams.
    fn bytes(&self) -> u64 {
        let taken = |ring: &PathBuf| ring.metadata().map_or(0, |it| it.len());
        let for_ring = self.mains_ring.as_ref().map_or(0, |it| ring_bytes_max(&self.main).saturating_sub(taken(it)));
        self.bytes.load(Ordering::Relaxed).saturating_add(for_ring)
    }

    fn room_bytes(&self) -> Option<u64> {
        let volume = rustix::fs::statvfs(&self.data).ok()?;
        Some(volume.f_bavail.saturating_mul(volume.f_frsize).saturating_sub(self.bytes()))
    }
}

fn spare(settings: &Settings) -> u64 {
    settings.window_bytes.saturating_add(SPARE_SEGMENTS * settings.segment_bytes)
}

impl Yielding<Arc<dyn Disk>> {
    fn guard(&self, name: &str, real: Box<dyn File>) -> Box<dyn File> {
        if LooseFile::from_name(name).is_some() { Box::new(Yielding { real, floor: self.floor.clone() }) } else { real }
    }
}

impl Disk for Yielding<Arc<dyn Disk>> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.real.list()
    }

    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        self.real.list_unsealed()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.guard(name, self.real.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.guard(name, self.real.open(name)?))
    }

    fn open_to_read(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.real.open_to_read(name)
    }

    fn open_uncached(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.real.open_uncached(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.real.rename(from, to)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.real.link(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.real.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.real.sync()
    }

    fn evict(&self, name: &str) {
        self.real.evict(name);
    }

    fn free_bytes(&self) -> Option<u64> {
        self.real.free_bytes()
    }

    fn room_bytes(&self) -> Option<u64> {
        self.floor.room_bytes()
    }
}

impl File for Yielding<Box<dyn File>> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.real.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let growth = (offset + bytes.len() as u64).saturating_sub(self.real.size()?);
        if growth > 0 && self.floor.room_bytes().is_some_and(|room| room < growth) {
            return Err(AtFloor.into());
        }
        self.real.write_at(offset, bytes)
    }

    fn size(&self) -> io::Result<u64> {
        self.real.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.real.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.real.sync()
    }

    fn begin_sync(&self) -> io::Result<Syncing> {
        self.real.begin_sync()
    }

    fn identity(&self) -> io::Result<u64> {
        self.real.identity()
    }

    fn sector_bytes(&self) -> usize {
        self.real.sector_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1 << 30;

    /// On a disk of 1,000 GB, beside a `main` that has 10.
    fn floor_gb(keep_gb: [Option<u64>; 2], own_gb: u64, is_mains: bool) -> u64 {
        let [own, main] = keep_gb.map(|gb| Settings { keep_bytes: gb.map(|it| it * GB), ..Settings::default() });
        let (data, bytes) = Default::default();
        let floor = Floor { data, own, main, is_mains, mains_ring: None, volume_bytes: 1000 * GB, bytes };
        floor.review(own_gb * GB, 10 * GB);
        floor.bytes.into_inner() / GB
    }

    #[test]
    fn a_log_leaves_what_main_is_to_keep_and_the_more_the_further_it_has_outgrown_its_limit() {
        assert_eq!([0, 150, 900].map(|own_gb| floor_gb([None, None], own_gb, true)), [0, 10, 60]);
        assert_eq!([900, 930].map(|own_gb| floor_gb([Some(900), None], own_gb, true)), [0, 62]);
        assert_eq!([true, false].map(|is_mains| floor_gb([None, Some(100)], 150, is_mains)), [100, 10]);
        assert_eq!(floor_gb([None, Some(5000)], 0, true), 0);
    }

    #[test]
    fn what_mains_ring_has_taken_is_not_kept_free_as_well() {
        let (folder, settings) = (tempfile::tempdir().unwrap(), Settings::default());
        let mains = [(); 2].map(|()| folder.path().to_owned());
        let floor = Floor::new((folder.path(), &settings), (&mains, &settings)).unwrap();
        assert_eq!(floor.bytes(), ring_bytes_max(&settings));
        std::fs::write(folder.path().join(Ring::NAME), [1; 5000]).unwrap();
        assert_eq!(floor.bytes(), ring_bytes_max(&settings) - 5000);
    }
}
