//! Keeps a further stream from filling a volume that the others need. A floor refuses growth, and never causes a deletion.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use scree_log::{Disk, Volume};
use scree_stream::{Settings, ring_bytes_max};

use super::rings::ring_bytes;
use super::yielding::Yielding;

/// A log beyond its `keep_bytes` may hold this many times what it leaves free. So the largest is the first to stop.
const HELD_PER_FREE_MAX: u64 = 15;
/// What the manual asks for beyond `keep_bytes`, with the window.
const SPARE_SEGMENTS: u64 = 4;
/// For the small files in `main`'s anchor.
const ANCHOR_SPARE_BYTES: u64 = 4 << 20;

/// Where `main` keeps what grows.
pub struct Mains<'a> {
    pub settings: &'a Settings,
    pub data: &'a Path,
    /// `None` if its place is unknown.
    pub anchor: Option<PathBuf>,
    /// A single sender has one.
    pub has_ring: bool,
}

/// How much one stream must leave free, on the volume of its data folder and on that of its anchor.
pub struct Floor {
    own: Settings,
    main: Settings,
    shares: [Share; 2],
}

/// What `main` has on one of those.
#[derive(Default)]
struct Share {
    volume_bytes: Option<u64>,
    has_log: bool,
    has_anchor: bool,
    /// The anchor, if it has a ring.
    ring: Option<PathBuf>,
    /// As of the last review.
    for_logs: AtomicU64,
}

impl Floor {
    /// It leaves room only for `main`'s anchor before the first [`Floor::review`].
    pub fn new(folders: [&Path; 2], own: &Settings, mains: Mains) -> io::Result<Arc<Floor>> {
        let share = |folder| {
            let volume = Volume::of(folder)?;
            let is_here = |folder: &Path| folder.exists() && Volume::of(folder).is_ok_and(|it| it == volume);
            let anchor = mains.anchor.clone().filter(|anchor| is_here(anchor));
            let (has_log, has_anchor, ring) =
                (is_here(mains.data), anchor.is_some(), anchor.filter(|_| mains.has_ring));
            io::Result::Ok(Share { volume_bytes: volume.bytes(), has_log, has_anchor, ring, for_logs: 0.into() })
        };
        let shares = [share(folders[0])?, share(folders[1])?];
        Ok(Arc::new(Floor { own: own.clone(), main: mains.settings.clone(), shares }))
    }

    pub fn guard(self: &Arc<Self>, [data, anchor]: [Arc<dyn Disk>; 2]) -> [Arc<dyn Disk>; 2] {
        [(0, data), (1, anchor)].map(|(place, real)| {
            let floor = self.clone();
            Yielding::guard(real, move || floor.bytes(&floor.shares[place]))
        })
    }

    /// While the size of `main`'s log is unknown, only its spare is kept free, since its files may all be there.
    pub fn review(&self, own_log_bytes: u64, main_log_bytes: Option<u64>) {
        let is_within_limit =
            self.own.keep_bytes.is_some_and(|it| own_log_bytes <= it.saturating_add(spare(&self.own)));
        let for_others = if is_within_limit { 0 } else { own_log_bytes / HELD_PER_FREE_MAX };
        // A ring is bounded by its window, and so yields only to `main`'s anchor.
        let share = &self.shares[0];
        // A limit that the disk could never reach says nothing of what `main` needs.
        let kept = self.main.keep_bytes.filter(|&bytes| Some(bytes) <= share.volume_bytes);
        let growth = kept.and_then(|kept| kept.saturating_add(spare(&self.main)).checked_sub(main_log_bytes?));
        let for_main = if share.has_log { growth.unwrap_or(spare(&self.main)) } else { 0 };
        share.for_logs.store(for_others.saturating_add(for_main), Relaxed);
    }

    /// It may block on that volume. What `main`'s ring has taken counts no longer, or its growth would stop the small streams.
    fn bytes(&self, share: &Share) -> u64 {
        let for_ring = share.ring.as_ref().map_or(0, |it| ring_bytes_max(&self.main).saturating_sub(ring_bytes(it)));
        let for_anchor = if share.has_anchor && !share.has_log { ANCHOR_SPARE_BYTES } else { 0 };
        share.for_logs.load(Relaxed).saturating_add(for_ring).saturating_add(for_anchor)
    }
}

fn spare(settings: &Settings) -> u64 {
    settings.window_bytes.saturating_add(SPARE_SEGMENTS * settings.segment_bytes)
}

#[cfg(test)]
mod tests {
    use scree_log::Ring;

    use super::*;

    const GB: u64 = 1 << 30;

    /// On a disk of 1,000 GB.
    fn floor_beside(keep_gb: [Option<u64>; 2], own_gb: u64, has_log: bool, mains_gb: Option<u64>) -> u64 {
        let [own, main] = keep_gb.map(|gb| Settings { keep_bytes: gb.map(|it| it * GB), ..Settings::default() });
        let data = Share { volume_bytes: Some(1000 * GB), has_log, ..Share::default() };
        let floor = Floor { own, main, shares: [data, Share::default()] };
        floor.review(own_gb * GB, mains_gb.map(|it| it * GB));
        floor.bytes(&floor.shares[0]) / GB
    }

    #[test]
    fn a_log_leaves_what_main_is_to_keep_and_the_more_the_further_it_has_outgrown_its_limit() {
        let floor_gb = |keep_gb, own_gb, is_mains| floor_beside(keep_gb, own_gb, is_mains, Some(10));
        assert_eq!([0, 150, 900].map(|own_gb| floor_gb([None, None], own_gb, true)), [0, 10, 60]);
        assert_eq!([900, 930].map(|own_gb| floor_gb([Some(900), None], own_gb, true)), [0, 62]);
        assert_eq!([true, false].map(|is_mains| floor_gb([None, Some(100)], 150, is_mains)), [100, 10]);
        assert_eq!(floor_gb([None, Some(5000)], 0, true), 0);
    }

    #[test]
    fn a_main_that_is_not_open_is_not_taken_for_empty() {
        assert_eq!([Some(0), None].map(|mains_gb| floor_beside([None, Some(100)], 0, true, mains_gb)), [100, 0]);
    }

    #[test]
    fn a_stream_with_a_disk_of_its_own_is_not_stopped_by_mains_log_beside_its_anchor() {
        let main = Settings { keep_bytes: Some(100 * GB), ..Settings::default() };
        let anchor = Share { volume_bytes: Some(1000 * GB), has_log: true, ..Share::default() };
        let floor = Floor { own: Settings::default(), main, shares: [Share::default(), anchor] };
        floor.review(0, Some(0));
        assert_eq!(floor.shares.each_ref().map(|share| floor.bytes(share)), [0, 0]);
    }

    #[test]
    fn both_folders_leave_room_for_mains_ring_but_not_for_what_that_has_taken() {
        let (folder, settings) = (tempfile::tempdir().unwrap(), &Settings::default());
        let floors = |has_ring| {
            let mains = Mains { settings, data: folder.path(), anchor: Some(folder.path().into()), has_ring };
            let floor = Floor::new([folder.path(); 2], settings, mains).unwrap();
            floor.shares.each_ref().map(|share| floor.bytes(share))
        };
        assert_eq!([floors(true), floors(false)], [[ring_bytes_max(settings); 2], [0; 2]]);
        std::fs::write(folder.path().join(Ring::NAME), [1; 5000]).unwrap();
        assert_eq!(floors(true), [ring_bytes_max(settings) - 5000; 2]);
    }
}
