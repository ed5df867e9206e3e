//! What a sender keeps of the messages that it prunes, so that their repeats can still be compared.
//!
//! No answer depends on having it: without it such a repeat is refused. So pruning goes on whatever fails here.
//!
//! Two neighbouring checksums let anybody test a guess at the message between them, so none outlasts `keep_seconds`.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use scree_log::{Cursor, Disk, Log, Register, Span};

use super::{invalid, lock};
use crate::ProducerId;
use crate::batch::{StoredRun, runs_in};
use crate::checksums::RecentChecksums;
use crate::limits::{
    PEER_CHECKSUMS_MAX, PRUNED_BYTES_PER_TENDING, PRUNED_CHECKSUMS_MAX, PRUNED_CHECKSUMS_MIN, PRUNED_CHECKSUMS_SHARE,
};
use crate::recovery::admission::Tip;
use crate::recovery::base::Base;

const NAME: &str = "checksums";

pub struct PrunedChecksums {
    disk: Arc<dyn Disk>,
    log: Log,
    /// `None` until the register has been read, which no start waits for.
    loaded: Mutex<Option<Loaded>>,
}

/// One tending's pruning. What it has taken is written at the latest when it is dropped, since there is room by then.
pub struct Pruning<'a> {
    kept: &'a PrunedChecksums,
    is_full: bool,
    do_expire: bool,
    expired_through: u64,
    base: Option<Arc<Base>>,
    bytes_read: usize,
}

struct Loaded {
    register: Register,
    checksums: RecentChecksums,
    is_synced: bool,
}

impl PrunedChecksums {
    pub fn new(disk: Arc<dyn Disk>, log: &Log) -> PrunedChecksums {
        PrunedChecksums { disk, log: log.clone(), loaded: Mutex::default() }
    }

    /// The name's checksum after message `seq`. The folder may have been rolled back since it was kept, so it counts
    /// only for a history that has the tip.
    pub fn get(&self, producer: ProducerId, seq: u64) -> Option<(u128, Tip)> {
        self.load().as_ref()?.checksums.get(producer, seq)
    }

    /// For a peer that has missed some of what was pruned.
    pub fn export(&self) -> Bytes {
        let mut checksums = self.load().as_ref().map(|it| it.checksums.clone()).unwrap_or_default();
        checksums.keep_within(PEER_CHECKSUMS_MAX);
        checksums.to_bytes().into()
    }

    pub fn import(&self, bytes: &[u8], base: &Base) {
        if let Some((loaded, checksums)) = self.load().as_mut().zip(RecentChecksums::from_bytes(bytes)) {
            loaded.checksums.merge(checksums, |tip| base.tip_at(tip.position) == tip, self.capacity());
            loaded.is_synced = false;
        }
        self.sync();
    }

    /// Nothing stays of the messages up to `expired_through`, which is `None` if none ever expire.
    pub fn begin_pruning(&self, is_full: bool, expired_through: Option<u64>) -> Pruning<'_> {
        let (do_expire, expired_through) = (expired_through.is_some(), expired_through.unwrap_or(0));
        if expired_through > 0
            && let Some(loaded) = self.load().as_mut()
        {
            loaded.is_synced &= !loaded.checksums.forget_through(expired_through);
        }
        Pruning { kept: self, is_full, do_expire, expired_through, base: None, bytes_read: 0 }
    }

    /// Gives how many bytes it has read of the file that ends at `last`, and whether they had anything to keep.
    fn read_file(&self, last: u64, base: &Base, do_expire: bool, is_behind: bool) -> (usize, bool) {
        let files = self.log.files_in(Span::new(last, last));
        let span = Span::new(files.iter().map(|(_, file)| file.first).min().unwrap_or(last), last);
        // Lookups do not wait for the file to be read.
        let Some(mut checksums) = self.load().as_ref().map(|it| it.checksums.clone()) else { return (0, false) };
        let (mut bytes, mut has_changed) = (0, false);
        let mut take = |run: StoredRun| {
            let (producer, tip) = (ProducerId::of(run.producer), base.tip_at(run.end.position));
            let is_recent = base.is_recent(producer, run.end.seq);
            // A file that was spared is pruned after later ones.
            let is_later = |kept: Tip| kept.position >= tip.position && base.tip_at(kept.position) == kept;
            if is_recent && tip.writer_epoch.is_some() && !checksums.tip(producer).is_some_and(is_later) {
                let own = run.checksums();
                checksums.extend(producer, &own, (run.end, tip.writer_epoch), self.capacity());
                if do_expire {
                    checksums.note_run(producer, own.len() as u64 - 1);
                }
                has_changed = true;
            }
        };
        // The page cache would read ahead, and commits would wait behind megabytes. That is only worth it in a backlog.
        let cursor = if is_behind { Cursor::new } else { Cursor::uncached };
        cursor(&self.log, span.first)
            .survey(span, |record| {
                bytes += record.body.len();
                runs_in(&record.body, &mut take).map_err(invalid)
            })
            .ok();
        if let Some(loaded) = lock(&self.loaded).as_mut().filter(|_| has_changed) {
            (loaded.checksums, loaded.is_synced) = (checksums, false);
        }
        (bytes, has_changed)
    }

    fn capacity(&self) -> usize {
        let capacity = (self.log.segment_bytes() / PRUNED_CHECKSUMS_SHARE) as usize / size_of::<u128>();
        capacity.clamp(PRUNED_CHECKSUMS_MIN, PRUNED_CHECKSUMS_MAX)
    }

    fn sync(&self) {
        if let Some(loaded) = lock(&self.loaded).as_mut().filter(|it| !it.is_synced) {
            loaded.is_synced = loaded.register.store(&loaded.checksums.to_bytes()).is_ok();
        }
    }

    /// It stays `None` while the disk fails, and starts anew if both copies are damaged.
    fn load(&self) -> MutexGuard<'_, Option<Loaded>> {
        let mut loaded = lock(&self.loaded);
        if loaded.is_none() {
            *loaded = Loaded::open(self.disk.clone()).ok();
        }
        loaded
    }
}

impl Pruning<'_> {
    /// Precedes the removal of the file that ends at `last`. Says whether that may go now, or must wait for the next tending.
    pub fn take_from_file(&mut self, last: u64, is_behind: bool, base: impl FnOnce() -> Arc<Base>) -> bool {
        if last <= self.expired_through {
            return true;
        } else if self.bytes_read >= PRUNED_BYTES_PER_TENDING {
            return self.is_full;
        }
        let (bytes, has_changed) =
            self.kept.read_file(last, self.base.get_or_insert_with(base), self.do_expire, is_behind);
        self.bytes_read += bytes;
        // The pruning itself may need what room is left.
        if has_changed && !self.is_full {
            self.kept.sync();
        }
        true
    }
}

impl Drop for Pruning<'_> {
    fn drop(&mut self) {
        if self.base.is_some() || self.expired_through > 0 {
            self.kept.sync();
        }
    }
}

impl Loaded {
    fn open(disk: Arc<dyn Disk>) -> io::Result<Loaded> {
        let (register, bytes) = match Register::open(disk.clone(), NAME) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                Register::discard(&*disk, NAME).and_then(|()| Register::open(disk, NAME))
            }
            opened => opened,
        }?;
        let checksums = bytes.and_then(|bytes| RecentChecksums::from_bytes(&bytes)).unwrap_or_default();
        Ok(Loaded { register, checksums, is_synced: true })
    }
}
