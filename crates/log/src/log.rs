//! The set of segments, and the slow work of keeping it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::recovery::recover;
use crate::segment::{Index, Segment, SegmentId, open_name, salt_of_unsealed_name};
use crate::spare::Spares;
use crate::{Cursor, Disk, Origin, Record, Span, Spans, Writer};

/// A handle to one log, to be cloned freely. No lock that an [`Appender`](crate::Appender) needs is held during IO.
#[derive(Clone)]
pub struct Log(Arc<Shared>);

struct Shared {
    disk: Arc<dyn Disk>,
    index: Mutex<Index>,
    spares: Spares,
    has_unreadable_end: bool,
    /// Those that the start could read. If one is aside, then only for a doubt.
    doubted: Vec<SegmentId>,
    /// Segments that their appenders have left, waiting to be sealed.
    finished: Mutex<VecDeque<SegmentId>>,
}

impl Log {
    /// Reads only the files that were still being written. All that is held afterwards is synced.
    /// `seed` must be fresh at each start.
    pub fn open(disk: Arc<dyn Disk>, segment_bytes: u64, seed: [u8; 32]) -> io::Result<Log> {
        Log::open_doubting(disk, segment_bytes, seed, Origin::Tentative, |_, _| false)
    }

    /// The same, but leaves a file unsealed if it `is_in_doubt`, given its salt and the positions that nothing in it
    /// vouches for. A sealed name would vouch for all, in any folder that the file is moved to.
    /// `origin` is that of the files which this start makes.
    pub fn open_doubting(
        disk: Arc<dyn Disk>,
        segment_bytes: u64,
        seed: [u8; 32],
        origin: Origin,
        is_in_doubt: impl Fn(u64, Span) -> bool,
    ) -> io::Result<Log> {
        let (mut index, mut has_unreadable_end, mut doubted) = (Index::default(), false, Vec::new());
        let mut names = disk.list()?;
        names.sort_unstable();
        for name in names {
            let segment = match salt_of_unsealed_name(&name) {
                Some(salt) => {
                    let recovery = recover(&*disk, &name, salt, |unvouched| is_in_doubt(salt, unvouched))?;
                    has_unreadable_end |= recovery.has_unreadable_end;
                    doubted.extend(recovery.segment.iter().filter(|_| !recovery.has_read_errors).map(|it| it.id));
                    recovery.segment
                }
                None => Segment::from_sealed_name(&name),
            };
            let Some(segment) = segment else { continue };
            if let Some(twin) = index.get(segment.id).filter(|twin| twin.sealed_name() != segment.sealed_name()) {
                return Err(two_versions(twin, &segment));
            }
            index.insert(segment);
        }
        disk.sync()?;
        let spares = Spares::new(disk.clone(), segment_bytes, seed, origin);
        Ok(Log(Arc::new(Shared {
            disk,
            index: Mutex::new(index),
            spares,
            has_unreadable_end,
            doubted,
            finished: Mutex::default(),
        })))
    }

    /// Whether read errors hid from this start how far a file went, so that [`Log::reach`] may be too low.
    pub fn has_unreadable_end(&self) -> bool {
        self.0.has_unreadable_end
    }

    /// The positions that are synced, and not known to be damaged.
    pub fn held(&self) -> Spans {
        self.index().held().clone()
    }

    /// The positions that cursors have found damaged, and that no other segment holds.
    pub fn damaged(&self) -> Spans {
        self.index().damaged()
    }

    /// Those of them whose segments have not been removed.
    pub fn unreadable(&self) -> Spans {
        let index = self.index();
        index.iter().flat_map(|segment| segment.damaged.iter()).collect::<Spans>().without(index.held())
    }

    /// The positions around this one that one segment holds, which a cursor can read without a search.
    pub fn segment_around(&self, position: u64) -> Option<Span> {
        let index = self.index();
        let (segment, held) = (index.holders_of(position).next()?.shown(), index.held().around(position)?);
        Some(Span::new(segment.first.max(held.first), segment.last.min(held.last)))
    }

    /// The highest position that was ever synced, even if it has been damaged since. What is hidden does not count.
    pub fn reach(&self) -> u64 {
        self.index().iter().map(Segment::shown).filter(|span| !span.is_empty()).map(|span| span.last).max().unwrap_or(0)
    }

    /// By the writer's salts, and by its files that go beyond `position`.
    pub fn origin(&self, writer: Writer, position: u64) -> Origin {
        let segments: Vec<Segment> = self.index().iter().filter(|it| it.id.writer() == writer).cloned().collect();
        let read = |segment| Origin::of_content(self.disk(), segment).ok();
        match segments.iter().find_map(Origin::of_name).unwrap_or(Origin::Unknown) {
            Origin::Final => Origin::Final,
            named => segments.iter().filter(|it| it.last > position).filter_map(read).fold(named, Origin::max),
        }
    }

    /// Of the files that this start makes.
    pub fn writer(&self) -> Writer {
        self.0.spares.writer
    }

    /// The positions in each writer's files, also where they are damaged or hidden.
    pub fn written(&self) -> BTreeMap<Writer, Spans> {
        let mut written = BTreeMap::<Writer, Spans>::new();
        self.index().iter().for_each(|segment| written.entry(segment.id.writer()).or_default().insert(segment.span()));
        written
    }

    /// The writer and the positions of each file with a part of `span`, also where that is damaged or hidden.
    pub fn files_in(&self, span: Span) -> Vec<(Writer, Span)> {
        self.index().overlapping(span).map(|segment| (segment.id.writer(), segment.span())).collect()
    }

    /// The writer's record that contains `position`, even if it is hidden. That is quick at either end of a file.
    pub fn record_of(&self, writer: Writer, position: u64) -> io::Result<Option<Record>> {
        let segments: Vec<Segment> = self.index().overlapping(Span::new(position, position)).cloned().collect();
        let mut own = segments.iter().filter(|segment| segment.id.writer() == writer);
        own.find_map(|segment| Cursor::find(self, segment, position).transpose()).transpose()
    }

    /// Fails if one of the first `count` files that begin at `first` or later may not be read. Gives where to go on.
    pub fn check_access(&self, first: u64, count: usize) -> io::Result<Option<u64>> {
        let segments: Vec<Segment> = self.index().range(SegmentId::new(first, 0)..).take(count).cloned().collect();
        let mut errors = segments.iter().filter_map(|it| self.disk().open_to_read(&it.sealed_name()).err());
        let denied = errors.find(|error| error.kind() == ErrorKind::PermissionDenied);
        denied.map_or(Ok(segments.get(count - 1).map(|last| last.id.first.max(first + 1))), Err)
    }

    /// Takes the sealed files that are gone from the folder for damage, without waiting for a cursor to get there.
    pub fn notice_missing_files(&self) -> io::Result<()> {
        let is_held = |segment: &&Segment| segment.sealed && !segment.damaged.gaps_in(segment.span()).is_empty();
        let sealed: Vec<Segment> = self.index().iter().filter(is_held).cloned().collect();
        let names: BTreeSet<String> = self.disk().list()?.into_iter().collect();
        for segment in sealed.iter().filter(|segment| !names.contains(&segment.sealed_name())) {
            // A cursor makes sure, since the file may have been renamed since.
            Cursor::of_writer(self, segment.id.writer()).survey(segment.span(), |_| Ok(()))?;
        }
        Ok(())
    }

    /// Looks again at the first damage within `span` that no other segment makes up for, since read errors can pass.
    /// What is readable is held again. Gives the positions that it has looked at, and whether any of them is.
    pub fn retry_damage(&self, span: Span) -> io::Result<Option<(Span, bool)>> {
        let Some(missing) = self.unreadable().at_or_after(span.first) else { return Ok(None) };
        let first = missing.first.max(span.first);
        let (mut last, mut is_found) = (missing.last.min(span.last), false);
        if first > last {
            return Ok(None);
        }
        let is_asked = |segment: &&Segment| segment.shown().last >= first && segment.id.first <= last;
        let segments: Vec<Segment> = self.index().iter().filter(is_asked).cloned().collect();
        for segment in &segments {
            last = last.min(if segment.id.first > first { segment.id.first - 1 } else { segment.shown().last });
        }
        for segment in segments.iter().filter(|segment| segment.id.first <= first) {
            if let Some(intact) = Cursor::retry(self, segment, Span::new(first, last))? {
                self.index().clear_damage(segment.id, intact);
                is_found = true;
            }
        }
        Ok(Some((Span::new(first, last), is_found)))
    }

    /// Hides what an earlier writer has written after `position`, until the next call or start. No file changes.
    pub fn show_only(&self, writer: Writer, position: u64) {
        self.index().show_only(writer, position);
    }

    pub fn bytes(&self) -> u64 {
        self.index().bytes()
    }

    /// Does a slice of the work that is kept off the appenders' path, and says whether more is waiting.
    pub fn tend(&self) -> io::Result<bool> {
        self.seal_finished()?;
        self.0.spares.prepare()
    }

    /// Forgets all after `position`, which must end a record. No appender may be at work above it.
    pub fn cut_after(&self, position: u64) -> io::Result<()> {
        self.seal_finished()?;
        let mut doomed: Vec<Segment> = self.index().iter().filter(|old| old.last > position).cloned().collect();
        // From the top down, so that a crash on the way leaves no hole.
        doomed.sort_by_key(|segment| segment.last);
        while let Some(old) = doomed.pop() {
            self.shorten(old, position)?;
            self.0.disk.sync()?;
        }
        self.0.disk.sync()
    }

    /// Seals the files that the start has left for a doubt.
    pub fn end_doubt(&self) -> io::Result<()> {
        let is_doubted = |segment: &&Segment| segment.is_aside && self.0.doubted.contains(&segment.id);
        let doubted: Vec<Segment> = self.index().iter().filter(is_doubted).cloned().collect();
        doubted.into_iter().try_for_each(|segment| {
            let sealed = Segment { is_aside: false, ..segment.clone() };
            or_if_gone(self.disk().rename(&segment.sealed_name(), &sealed.sealed_name()), ())?;
            self.index().note_sealed(segment.id);
            self.trim(&sealed)
        })
    }

    /// The last position of the segment that [`Log::drop_oldest`] would remove. `None` while that is being written.
    pub fn oldest(&self) -> Option<u64> {
        self.oldest_sealed().map(|segment| segment.last)
    }

    /// The highest position that is followed by `bytes` of whole segments which end by `through`, or 0. Of segments
    /// that overlap, only one counts, and none that is hidden.
    pub fn followed_by(&self, bytes: u64, through: u64) -> u64 {
        let (mut position, mut counted) = (through, 0u64);
        for segment in self.index().iter().rev() {
            if counted >= bytes {
                break;
            }
            if segment.last <= position.min(segment.shown_through) {
                (position, counted) = (segment.id.first - 1, counted.saturating_add(segment.bytes));
            }
        }
        if counted >= bytes { position } else { 0 }
    }

    /// Removes the segments up to `through` that could not be read at all, and that this start has written anew.
    pub fn drop_replaced(&self, through: u64) -> io::Result<()> {
        let is_void = |it: &&Segment| it.sealed && it.last <= through && it.damaged.gaps_in(it.span()).is_empty();
        let void: Vec<Segment> = self.index().iter().filter(is_void).filter(|it| !it.is_away).cloned().collect();
        if void.is_empty() {
            return Ok(());
        }
        let is_fresh = |segment: &&Segment| segment.id.writer() == self.writer() && segment.damaged.is_empty();
        let fresh: Spans = self.index().iter().filter(is_fresh).map(Segment::shown).collect();
        for old in void.into_iter().filter(|old| fresh.gaps_in(old.span()).is_empty()) {
            match self.disk().remove(&old.sealed_name()) {
                Err(error) if error.kind() == ErrorKind::NotFound => self.index().note_away(old.id),
                removed => removed.map(|()| self.index().remove(old.id))?,
            }
        }
        Ok(())
    }

    pub fn drop_oldest(&self) -> io::Result<()> {
        self.oldest_sealed().map_or(Ok(()), |segment| self.shorten(segment, 0))
    }

    pub(crate) fn disk(&self) -> &dyn Disk {
        &*self.0.disk
    }

    pub(crate) fn spares(&self) -> &Spares {
        &self.0.spares
    }

    pub(crate) fn index(&self) -> MutexGuard<'_, Index> {
        lock(&self.0.index)
    }

    pub(crate) fn note_finished(&self, id: SegmentId) {
        lock(&self.0.finished).push_back(id);
    }

    /// May be called again after an error.
    pub(crate) fn seal_now(&self, id: SegmentId) -> io::Result<()> {
        or_if_gone(self.seal(id), ())?;
        self.disk().sync()
    }

    /// A reader that lags would otherwise bring back for good what [`Log::evict_before`] has let go.
    pub(crate) fn note_read(&self, id: SegmentId) {
        let next =
            self.index().range(id..).find(|segment| segment.id > id).filter(|next| next.sealed).map(|next| next.id);
        next.into_iter().for_each(|next| self.evict_before(next));
    }

    fn oldest_sealed(&self) -> Option<Segment> {
        self.index().iter().next().filter(|segment| segment.sealed).cloned()
    }

    fn seal_finished(&self) -> io::Result<()> {
        loop {
            let Some(id) = lock(&self.0.finished).pop_front() else { return Ok(()) };
            or_if_gone(self.seal(id), ()).inspect_err(|_| self.note_finished(id))?;
        }
    }

    fn seal(&self, id: SegmentId) -> io::Result<()> {
        let (disk, name) = (self.disk(), open_name(id.salt));
        let Some(segment) = self.index().get(id).cloned() else { return disk.remove(&name) };
        // Renamed first: the truncation takes away the entry that vouches for the last records.
        let renamed = disk.open(&name).and_then(|file| disk.rename(&name, &segment.sealed_name()).map(|()| Some(file)));
        // One that has been deleted must not hold up pruning.
        let file = or_if_gone(renamed, None)?;
        self.index().note_sealed(id);
        let Some(file) = file else { return Ok(()) };
        disk.sync()?;
        self.evict_before(id);
        file.truncate(segment.bytes)
    }

    /// Left alone, the stream would fill all memory with its past. Each write would then need pages that have gone
    /// cold, which a virtual machine has to get from its host first. One sealed segment stays, for live readers.
    fn evict_before(&self, id: SegmentId) {
        let previous = self.index().range(..id).next_back().map(Segment::sealed_name);
        previous.iter().for_each(|name| self.disk().evict(name));
    }

    fn shorten(&self, old: Segment, last: u64) -> io::Result<()> {
        assert!(old.sealed, "an appender is still at work in {}", old.span());
        let kept =
            (old.id.first <= last).then(|| Segment { last, is_aside: false, damaged: Spans::default(), ..old.clone() });
        let changed = match &kept {
            Some(kept) => self.0.disk.rename(&old.sealed_name(), &kept.sealed_name()),
            None => self.0.disk.remove(&old.sealed_name()),
        };
        or_if_gone(changed, ())?;
        let mut index = self.index();
        index.remove(old.id);
        kept.iter().for_each(|kept| index.insert(kept.clone()));
        drop(index);
        kept.filter(|_| old.is_aside).map_or(Ok(()), |kept| self.trim(&kept))
    }

    /// For a file that was aside, and still has the size of a spare. Its name must vouch for its last records first.
    fn trim(&self, sealed: &Segment) -> io::Result<()> {
        self.disk().sync()?;
        or_if_gone(self.disk().open(&sealed.sealed_name()).and_then(|file| file.truncate(sealed.bytes)), ())
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a thread panicked while it held the log")
}

/// Either could hold what the stream has since cut, so the log does not choose between them.
fn two_versions(one: &Segment, other: &Segment) -> io::Error {
    let (one, other) = (one.sealed_name(), other.sealed_name());
    let advice = "restore a backup into an empty folder, not over another";
    io::Error::new(ErrorKind::InvalidData, format!("{one} and {other} are two versions of one file: {advice}"))
}

/// An operator may have deleted a file to make room.
pub fn or_if_gone<T>(result: io::Result<T>, value: T) -> io::Result<T> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(value) } else { Err(error) })
}
