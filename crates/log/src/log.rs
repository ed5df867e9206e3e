//! The set of segments, and the slow work of keeping it.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::index::Index;
use crate::lock::lock;
use crate::recovery::recover;
use crate::segment::{DRAFT, Segment, SegmentId, open_name};
use crate::spare::Spares;
use crate::{Cut, Disk, Files, Offcut, Origin, Span, Spans, Writer, or_if_gone, salvage};

/// A walk through all segments takes this many from the index at a time.
const WALK_SEGMENTS: usize = 256;

/// A handle to one log, to be cloned freely. No lock that an [`Appender`](crate::Appender) needs is held during IO.
#[derive(Clone)]
pub struct Log(Arc<Shared>);

struct Shared {
    disk: Arc<dyn Disk>,
    index: Mutex<Index>,
    spares: Spares,
    has_unreadable_end: bool,
    unread_through: u64,
    partly_read: Spans,
    /// Those that the start could read. If one is aside, then only for an unconfirmed tail.
    doubted: Vec<SegmentId>,
    /// Segments that their appenders have left, waiting to be sealed.
    finished: Mutex<VecDeque<SegmentId>>,
    /// Held while a sealed segment gets another name or another file. No appender needs it.
    renaming: Mutex<()>,
    /// Files that have yet to be removed.
    strays: Mutex<Vec<String>>,
    /// Parity of files that are set aside, or were missing at the start.
    orphans: Mutex<Vec<String>>,
    may_have_offcuts: AtomicBool,
    is_unsynced: AtomicBool,
}

impl Log {
    /// Reads only the files that were still being written. All that is held afterwards is synced.
    /// `seed` must be fresh at each start.
    pub fn open(disk: Arc<dyn Disk>, segment_bytes: u64, seed: [u8; 32]) -> io::Result<Log> {
        Log::open_with_unconfirmed(
            disk.clone(),
            Files::list(&*disk)?,
            segment_bytes,
            seed,
            Origin::Tentative,
            |_, _| false,
        )
    }

    /// The same, but leaves a file unsealed if it `is_unconfirmed`, given its salt and the positions that nothing in it
    /// vouches for. A sealed name would vouch for all, in any folder that the file is moved to.
    /// `origin` is that of the files which this start makes.
    pub fn open_with_unconfirmed(
        disk: Arc<dyn Disk>,
        Files { sealed: mut segments, unsealed, strays, orphans }: Files,
        segment_bytes: u64,
        seed: [u8; 32],
        origin: Origin,
        is_unconfirmed: impl Fn(u64, Span) -> bool,
    ) -> io::Result<Log> {
        let (mut index, mut has_unreadable_end, mut doubted) = (Index::default(), false, Vec::new());
        let (mut unread_through, mut partly_read) = (0, Spans::default());
        let strays = Vec::from_iter(strays.into_iter().filter(|name| !remove(&*disk, name)));
        for (name, salt) in unsealed {
            let recovery = recover(&*disk, &name, salt, |unvouched| is_unconfirmed(salt, unvouched))?;
            has_unreadable_end |= recovery.has_unreadable_end;
            let last = recovery.segment.as_ref().filter(|_| recovery.has_read_errors).map_or(0, |it| it.last);
            unread_through = if recovery.may_go_further { u64::MAX } else { unread_through.max(last) };
            recovery.segment.iter().filter(|_| recovery.has_read_errors).for_each(|it| partly_read.insert(it.span()));
            doubted.extend(recovery.segment.iter().filter(|_| !recovery.has_read_errors).map(|it| it.id));
            segments.extend(recovery.segment);
        }
        segments.sort_by_key(Segment::name_parts);
        let are_twins = |pair: &&[Segment]| pair[0].id == pair[1].id && pair[0].sealed_name() != pair[1].sealed_name();
        if let Some(twins) = segments.windows(2).find(are_twins) {
            return Err(two_versions(&twins[0], &twins[1]));
        }
        segments.into_iter().for_each(|segment| index.insert(segment));
        disk.sync()?;
        let spares = Spares::new(disk.clone(), segment_bytes, seed, origin);
        Ok(Log(Arc::new(Shared {
            disk,
            index: Mutex::new(index),
            spares,
            has_unreadable_end,
            unread_through,
            partly_read,
            doubted,
            finished: Mutex::default(),
            renaming: Mutex::default(),
            strays: strays.into(),
            orphans: orphans.into(),
            may_have_offcuts: true.into(),
            is_unsynced: false.into(),
        })))
    }

    pub fn segment_bytes(&self) -> u64 {
        self.0.spares.segment_bytes
    }

    /// Whether read errors hid from this start how far a file went, so that [`Log::reach`] may be too low.
    pub fn has_unreadable_end(&self) -> bool {
        self.0.has_unreadable_end
    }

    /// The last position that can be in a file in which this start has met read errors, or 0.
    pub fn unread_through(&self) -> u64 {
        self.0.unread_through
    }

    /// The positions that this start has found in those files. They may have others on either side.
    pub fn partly_read(&self) -> &Spans {
        &self.0.partly_read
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
    pub fn unmended(&self) -> Spans {
        self.lacked(|segment| &segment.damaged)
    }

    /// Those of them that the device has failed to read. They may be intact, so they are not known to be absent.
    pub fn unreadable(&self) -> Spans {
        self.lacked(|segment| &segment.unreadable)
    }

    fn lacked(&self, part: fn(&Segment) -> &Spans) -> Spans {
        let index = self.index();
        index.harmed().flat_map(|segment| part(segment).iter()).collect::<Spans>().without(index.held())
    }

    /// The positions around this one that one segment holds, which a cursor can read without a search.
    pub fn segment_around(&self, position: u64) -> Option<Span> {
        let index = self.index();
        let (segment, held) = (index.holders_of(position).next()?.shown(), index.held().around(position)?);
        Some(Span::new(segment.first.max(held.first), segment.last.min(held.last)))
    }

    /// The positions of the segment that goes furthest.
    pub fn newest(&self) -> Option<Span> {
        let (reach, index) = (self.reach(), self.index());
        index
            .overlapping(Span::new(reach, reach))
            .map(Segment::shown)
            .filter(|it| it.contains(reach))
            .min_by_key(|it| it.first)
    }

    /// The highest position that was ever synced, even if it has been damaged since. What is hidden does not count.
    pub fn reach(&self) -> u64 {
        self.newest_first()
            .map(|it| it.shown())
            .filter(|span| !span.is_empty())
            .map(|span| span.last)
            .max()
            .unwrap_or(0)
    }

    /// By the writer's salts, and by its files that go beyond `position`.
    pub fn origin(&self, writer: Writer, position: u64) -> Origin {
        let segments: Vec<Segment> = self.newest_first().filter(|it| it.id.writer() == writer).collect();
        let read = |segment| Origin::of_content(self.disk(), segment).ok();
        match segments.iter().rev().find_map(Origin::of_name).unwrap_or(Origin::Unknown) {
            Origin::Final => Origin::Final,
            named => segments.iter().filter(|it| it.last > position).filter_map(read).fold(named, Origin::max),
        }
    }

    /// Of the files that this start makes.
    pub fn writer(&self) -> Writer {
        self.0.spares.writer()
    }

    /// Further records go to the files of another writer, whose number is the next. So one writer's records are of one
    /// history, even if a cut is followed by others.
    pub fn change_writer(&self) {
        self.0.spares.change_writer();
    }

    /// The last position in the writer's files.
    pub fn last_of(&self, writer: Writer) -> Option<u64> {
        self.index().last_of(writer)
    }

    pub fn has_files_of(&self, writer: Writer) -> bool {
        self.index().has_writer(writer)
    }

    /// The positions in each writer's files, also where they are damaged or hidden.
    pub fn written(&self) -> BTreeMap<Writer, Spans> {
        let mut written = BTreeMap::<Writer, Spans>::new();
        self.newest_first().for_each(|segment| written.entry(segment.id.writer()).or_default().insert(segment.span()));
        written
    }

    /// The writer and the positions of each file with a part of `span`, also where that is damaged or hidden.
    pub fn files_in(&self, span: Span) -> Vec<(Writer, Span)> {
        self.index().overlapping(span).map(|segment| (segment.id.writer(), segment.span())).collect()
    }

    /// Hides what an earlier writer has written after `position`, until the next call or start. No file changes.
    pub fn show_only(&self, writer: Writer, position: u64) {
        self.index().show_only(writer, position);
    }

    pub fn files(&self) -> usize {
        self.index().len()
    }

    pub fn bytes(&self) -> u64 {
        self.index().bytes()
    }

    /// How far it may yet grow, if that is known.
    pub fn room_bytes(&self) -> Option<u64> {
        self.disk().room_bytes()
    }

    /// Of the segments in which rot cannot be mended from this folder. Those that are being written are among them.
    pub fn bytes_without_parity(&self) -> u64 {
        let index = self.index();
        index.bytes().saturating_sub(index.bytes_with_parity()).saturating_add(index.weak().map(|it| it.bytes).sum())
    }

    /// The name of a file that has been read only with the help of its parity, and is not yet written anew.
    pub fn flawed_file(&self) -> Option<String> {
        self.index().flawed().next().map(Segment::sealed_name)
    }

    /// The positions of all such files.
    pub fn flawed(&self) -> Spans {
        self.index().flawed().map(Segment::span).collect()
    }

    /// How many segments this start has written anew from their parity.
    pub fn mended_files(&self) -> u64 {
        self.index().rewrites()
    }

    /// What [`Log::drop_oldest`] would leave.
    pub fn bytes_after_oldest(&self) -> u64 {
        self.bytes().saturating_sub(self.oldest_sealed(&Spans::default(), Unbounded).map_or(0, |oldest| oldest.bytes))
    }

    /// Does a slice of the work that is kept off the appenders' path, and says whether more is waiting.
    pub fn tend(&self) -> io::Result<bool> {
        lock(&self.0.strays).retain(|name| name != DRAFT && !remove(self.disk(), name));
        self.seal_finished()?;
        self.0.spares.prepare()
    }

    /// Forgets all after `position`, which must end a record. No appender may be at work above it.
    pub fn cut_after(&self, position: u64, cut: Cut) -> io::Result<()> {
        self.cut_each(position, cut, |_| Ok(Some(position)))
    }

    /// Seals the files that the start has left as unconfirmed.
    pub fn confirm_tail(&self) -> io::Result<()> {
        let doubted = self.0.doubted.iter().filter_map(|&id| self.index().get(id).cloned());
        doubted.filter(|segment| segment.is_aside).try_for_each(|segment| {
            let sealed = Segment { is_aside: false, ..segment.clone() };
            or_if_gone(self.disk().rename(&segment.sealed_name(), &sealed.sealed_name()), ())?;
            self.index().note_sealed(segment.id);
            self.trim(&sealed)
        })
    }

    /// The last position of the segment that [`Log::drop_oldest`] would remove. `None` while that is being written.
    pub fn oldest(&self) -> Option<u64> {
        self.oldest_sealed(&Spans::default(), Unbounded).map(|segment| segment.last)
    }

    /// The same for those that have none of the `spared` positions, in the order in which they would go. It ends with the
    /// one that reaches either bound.
    pub fn oldest_files_but(&self, spared: &Spans, (files_max, bytes_max): (usize, u64)) -> Vec<u64> {
        let (mut lasts, mut bytes, mut from) = (Vec::new(), 0u64, Unbounded);
        while lasts.len() < files_max
            && bytes < bytes_max
            && let Some(segment) = self.oldest_sealed(spared, from)
        {
            lasts.push(segment.last);
            (bytes, from) = (bytes.saturating_add(segment.bytes), Excluded(segment.id));
        }
        lasts
    }

    /// The highest position that is followed by `bytes` of whole segments which end by `through`, or 0. Each counts by
    /// the share of its positions that are neither hidden nor in a later one.
    pub fn followed_by(&self, bytes: u64, through: u64) -> u64 {
        self.followed_by_counting(bytes, through, false)
    }

    /// The same, but by the room that is taken if it `counts_copies`, such as the damage that a later file has mended.
    pub fn followed_by_counting(&self, bytes: u64, through: u64, counts_copies: bool) -> u64 {
        let (mut position, mut counted, mut covered) = (through, 0u64, Spans::default());
        for segment in self.newest_first() {
            if counted >= bytes {
                break;
            }
            let shown = segment.shown();
            if !shown.is_empty() && shown.last <= through {
                let [own, all] = [covered.gaps_in(shown).positions(), segment.last + 1 - shown.first].map(u128::from);
                if !counts_copies {
                    covered.insert(shown);
                }
                (position, counted) =
                    (shown.first - 1, counted.saturating_add((u128::from(segment.bytes) * own / all) as u64));
            }
        }
        if counted >= bytes { position } else { 0 }
    }

    /// Removes the segments up to `through` that could not be read at all, and that this start has written anew.
    pub fn drop_replaced(&self, through: u64) -> io::Result<()> {
        let is_void = |it: &&Segment| it.sealed && it.last <= through && it.damaged.gaps_in(it.span()).is_empty();
        let void: Vec<Segment> = self.index().harmed().filter(is_void).filter(|it| !it.is_away).cloned().collect();
        let is_fresh = |segment: &&Segment| segment.id.writer() == self.writer() && segment.damaged.is_empty();
        let fresh_in = |span| self.index().overlapping(span).filter(is_fresh).map(Segment::shown).collect::<Spans>();
        for old in void.into_iter().filter(|old| fresh_in(old.span()).gaps_in(old.span()).is_empty()) {
            self.remove_parity(&old);
            match self.disk().remove(&old.sealed_name()) {
                Err(error) if error.kind() == ErrorKind::NotFound => self.index().note_away(old.id),
                removed => removed.map(|()| self.index().remove(old.id))?,
            }
        }
        Ok(())
    }

    pub fn drop_oldest(&self) -> io::Result<()> {
        self.drop_oldest_but(&Spans::default(), u64::MAX)
    }

    /// It stays if it goes beyond `through`.
    pub fn drop_oldest_but(&self, spared: &Spans, through: u64) -> io::Result<()> {
        let oldest = self.oldest_sealed(spared, Unbounded).filter(|segment| segment.last <= through);
        oldest.map_or(Ok(()), |segment| self.shorten(segment, 0))
    }

    /// The positions of the files that were still being written at the start, as far as it could read them.
    pub fn sealed_by_start(&self) -> Spans {
        let index = self.index();
        self.0.doubted.iter().filter_map(|&id| index.get(id)).map(Segment::span).collect()
    }

    /// Whether the sealed files that the start has found may not have reached the device, as after a restore.
    pub fn is_unsynced(&self) -> bool {
        self.0.is_unsynced.load(Ordering::Acquire)
    }

    pub fn set_unsynced(&self, is_unsynced: bool) {
        self.0.is_unsynced.store(is_unsynced, Ordering::Release);
    }

    pub(crate) fn disk(&self) -> &dyn Disk {
        &*self.0.disk
    }

    pub(crate) fn spares(&self) -> &Spares {
        &self.0.spares
    }

    pub(crate) fn may_have_offcuts(&self) -> &AtomicBool {
        &self.0.may_have_offcuts
    }

    pub(crate) fn orphans(&self) -> &Mutex<Vec<String>> {
        &self.0.orphans
    }

    pub(crate) fn index(&self) -> MutexGuard<'_, Index> {
        lock(&self.0.index)
    }

    /// All segments. No commit waits for the whole walk.
    pub(crate) fn newest_first(&self) -> impl Iterator<Item = Segment> {
        let before = |end| Vec::from_iter(self.index().range((Unbounded, end)).rev().take(WALK_SEGMENTS).cloned());
        let next = move |later: &Vec<Segment>| later.last().map(|last| before(Excluded(last.id)));
        std::iter::successors(Some(before(Unbounded)), next).flatten()
    }

    pub(crate) fn note_finished(&self, id: SegmentId) {
        lock(&self.0.finished).push_back(id);
    }

    /// May be called again after an error.
    pub(crate) fn seal_now(&self, id: SegmentId) -> io::Result<()> {
        or_if_gone(self.seal(id), ())?;
        self.disk().sync()
    }

    /// Gives the draft one of the segment's names, or removes it if the segment has gone.
    pub(crate) fn adopt_draft(
        &self,
        id: SegmentId,
        name: fn(&Segment) -> String,
        note: impl FnOnce(&mut Index),
    ) -> io::Result<()> {
        let _renaming = lock(&self.0.renaming);
        let Some(name) = self.index().get(id).map(name) else { return self.disk().remove(DRAFT) };
        self.disk().rename(DRAFT, &name).map(|()| note(&mut self.index()))
    }

    /// Each tending tries again.
    pub(crate) fn remove_or_retry(&self, name: String) {
        let left = Some(name).filter(|name| !remove(self.disk(), name));
        lock(&self.0.strays).extend(left);
    }

    /// A reader that lags would otherwise bring back for good what [`Log::evict_before`] has let go.
    pub(crate) fn note_read(&self, id: SegmentId) {
        let next =
            self.index().range(id..).find(|segment| segment.id > id).filter(|next| next.sealed).map(|next| next.id);
        next.into_iter().for_each(|next| self.evict_before(next));
    }

    fn oldest_sealed(&self, spared: &Spans, mut from: Bound<SegmentId>) -> Option<Segment> {
        let index = self.index();
        loop {
            let oldest = index.range((from, Unbounded)).next()?;
            from = match spared.at_or_after(oldest.id.first).filter(|span| span.first <= oldest.last) {
                None => return oldest.sealed.then(|| oldest.clone()),
                // One step passes all that begin among those positions, since commits wait for the index.
                Some(span) if span.first <= oldest.id.first => Included(SegmentId::new(span.last.checked_add(1)?, 0)),
                Some(_) => Excluded(oldest.id),
            };
        }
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

    /// `last_kept` is asked for each file that goes beyond `position`, and may leave it whole.
    pub(crate) fn cut_each(
        &self,
        position: u64,
        cut: Cut,
        last_kept: impl Fn(&Segment) -> io::Result<Option<u64>>,
    ) -> io::Result<()> {
        self.seal_finished()?;
        let mut doomed: Vec<Segment> =
            self.index().overlapping(Span::new(position.saturating_add(1), u64::MAX)).cloned().collect();
        // From the top down, so that a crash on the way leaves no hole.
        doomed.sort_by_key(|segment| segment.last);
        while let Some(old) = doomed.pop() {
            if let Some(last) = last_kept(&old)? {
                self.set_aside(&old, last, cut)?;
                self.shorten(old, last)?;
                self.0.disk.sync()?;
            }
        }
        self.0.disk.sync()
    }

    /// Precedes the cut of `old` after `last`.
    fn set_aside(&self, old: &Segment, last: u64, cut: Cut) -> io::Result<()> {
        if cut == Cut::Void {
            return Ok(());
        }
        let id = SegmentId { first: old.id.first.max(last + 1), ..old.id };
        let (disk, offcut) = (self.disk(), Offcut { cut, segment: Segment::new(id, old.last, old.bytes) });
        self.hand_parity_to(old, &offcut.segment)?;
        let kept = match id == old.id {
            true => disk.rename(&old.sealed_name(), &offcut.name()),
            false => salvage::link_or_copy(disk, &old.sealed_name(), &offcut.name()),
        };
        self.note_offcut();
        or_if_gone(kept, ())
    }

    pub(crate) fn note_offcut(&self) {
        self.may_have_offcuts().store(true, Ordering::Release);
    }

    fn shorten(&self, old: Segment, last: u64) -> io::Result<()> {
        assert!(old.sealed, "an appender is still at work in {}", old.span());
        let _renaming = lock(&self.0.renaming);
        if old.id.first > last && !lock(self.orphans()).contains(&old.parity_name()) {
            self.remove_parity(&old);
        }
        let has_parity = self.index().get(old.id).is_some_and(|it| it.has_parity);
        let kept = (old.id.first <= last).then(|| Segment {
            last,
            has_parity,
            is_aside: false,
            damaged: Spans::default(),
            unreadable: Spans::default(),
            ..old.clone()
        });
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

    /// For a file that still has the size of a spare. Its name must vouch for its last records first.
    pub(crate) fn trim(&self, sealed: &Segment) -> io::Result<()> {
        self.disk().sync()?;
        or_if_gone(self.disk().open(&sealed.sealed_name()).and_then(|file| file.truncate(sealed.bytes)), ())
    }
}

/// Says whether the file is gone.
fn remove(disk: &dyn Disk, name: &str) -> bool {
    or_if_gone(disk.remove(name), ()).is_ok()
}

/// Either could hold what the stream has since cut, so the log does not choose between them.
fn two_versions(one: &Segment, other: &Segment) -> io::Error {
    let (one, other) = (one.sealed_name(), other.sealed_name());
    let advice = "restore a backup into an empty folder, not over another";
    io::Error::new(ErrorKind::InvalidData, format!("{one} and {other} are two versions of one file: {advice}"))
}
