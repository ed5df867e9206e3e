//! Which of the log's records are known to lead to a mark that the receiver has signed.
//!
//! A folder that is put together from the files of several times can hold a dead branch: batches that the stream went
//! on without. Each start writes one chain, and a member goes on as another writer after each cut. So a single position says how far its files are of the stream. That holds
//! in any copy, as far as the checkpoint shares the history that it is stamped with. All else has to be verified by its
//! marks before the checkpoint passes it, or is hidden.
//!
//! Below the checkpoint that takes only the first and the last batch of each start's files, so a log of any size can do
//! without verified extents.

mod unproven;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use bytes::Bytes;
use scree_log::{Cursor, Log, Origin, Sought, Span, Spans, Writer, is_full};

use super::invalid;
use super::legacy::untied::has_trust_failed;
use super::stamps::{Released, Stamp, Stamps, Through};
use crate::Mark;
use crate::Role;
use crate::batch::{Batch, whole_requests};
use crate::checkpoint::Checkpoint;
use crate::recovery::base::Base;

pub struct VerifiedExtents {
    log: Log,
    stamps: Stamps,
    /// Of the last checkpoint, and otherwise empty.
    history: Option<Stamp>,
    /// What a slow backup has from after its checkpoint. A later checkpoint shows how much of it is true.
    ahead: Option<Stamp>,
    released: Released,
    through: Through,
    /// What earlier starts have written beyond that.
    loose: BTreeMap<Writer, Loose>,
    /// In order, of the loose batches that this start has read.
    marks: BTreeMap<Writer, VecDeque<Mark>>,
    /// How often something that was hidden has been verified.
    pub finds: u32,
    are_stored: bool,
    /// A read error has broken off the last walk down the hash chain.
    is_chain_unread: bool,
    /// From where on each of these writers is known to be of another history.
    refuted: BTreeMap<Writer, u64>,
    /// Footholds from which the hash chain has led nowhere.
    dead_ends: BTreeSet<(Writer, u64)>,
    /// Those at which read errors have stopped it so far.
    unread: BTreeSet<(Writer, u64)>,
    /// This process has written this history as each writer from that one to its present one.
    first_writer: Writer,
}

struct Loose {
    spans: Spans,
    /// What follows is hidden until it is verified.
    shown_through: u64,
}

impl Loose {
    fn begins_by(&self, position: u64) -> bool {
        self.spans.at_or_after(0).is_some_and(|span| span.first <= position)
    }
}

/// The intact batches after the checkpoint by their last positions, all of one branch as far as their marks can tell.
type Tail = BTreeMap<u64, Batch>;

impl VerifiedExtents {
    /// Verifies what it can, and gives the batches that follow the checkpoint.
    /// At a receiver it also says how far that is known not to be from a sender's files.
    pub fn open(
        role: Role,
        stamps: Stamps,
        log: &Log,
        start: Option<&Checkpoint>,
        released: Released,
    ) -> io::Result<(VerifiedExtents, Vec<Batch>, u64)> {
        let mut extents = VerifiedExtents::new(stamps, log, released);
        let (checkpoint, branches) = (start.map(|start| start.mark), extents.begin_at(start, None)?);
        let position = checkpoint.map_or(0, |mark| mark.position);
        let branches: Vec<_> =
            branches.into_iter().map(|(writer, it)| (writer, extents.without_torn_request(writer, it))).collect();
        extents.verify_the_rest(checkpoint)?;
        let unknown = if role == Role::Receiver { extents.hide_borrowed(position, &branches) } else { BTreeMap::new() };
        let (tail, own_through) = extents.choose_tail(checkpoint, branches, &unknown);
        extents.keep_at_start()?;
        Ok((extents, tail.into_values().collect(), own_through))
    }

    /// For a member's folder, in which all that follows the checkpoint has been checked against the group's log.
    pub fn open_member(
        stamps: Stamps,
        log: &Log,
        start: Option<&Checkpoint>,
        released: Released,
    ) -> io::Result<VerifiedExtents> {
        let mut extents = VerifiedExtents::new(stamps, log, released);
        extents.begin_at(start, None)?;
        extents.verify_the_rest(start.map(|start| start.mark))?;
        extents.keep_at_start().map(|()| extents)
    }

    /// A member goes on from a snapshot that its log may not lead to. All files are judged anew, as at a start.
    pub fn replace_history(&mut self, earlier: &Base, checkpoint: &Checkpoint, released: Released) -> io::Result<()> {
        // Of a retry too, so it must be the stamp of the earlier history.
        if self.history.as_ref().is_some_and(|history| history.digest == Some(earlier.mark.digest)) {
            self.stamps.start_from(self.stamp().into_iter().chain(self.ahead.clone()).collect());
        }
        (self.released, self.first_writer) = (released, self.log.writer());
        (self.refuted, self.dead_ends, self.unread) = Default::default();
        self.begin_at(Some(checkpoint), self.last_shared(earlier, checkpoint)?)?;
        self.verify_the_rest(Some(checkpoint.mark))?;
        self.keep_at_start()
    }

    /// The receiver has synced `mark`. Returns once a start would know what that verifies.
    pub fn keep_saved(&mut self, mark: Mark) -> io::Result<()> {
        self.note_saved(mark);
        self.keep()
    }

    /// Precedes the writing of `checkpoint`.
    pub fn keep_checkpoint(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        let proven: Through = self.ahead.iter().flat_map(|ahead| ahead.extents_in(checkpoint)).collect();
        let marks = proven.iter().flat_map(|(&writer, &last)| self.verify(writer, last)).collect();
        self.note_true(marks);
        self.ahead.take_if(|ahead| ahead.position <= checkpoint.mark.position);
        self.history = Some(Stamp::new(checkpoint, Through::new()));
        self.keep_saved(checkpoint.mark)
    }

    /// A member has compacted its log to `checkpoint`. What earlier starts had written of that log, and no cut has taken
    /// since, leads there.
    pub fn keep_compacted(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        let earlier = self.history.as_ref().map_or(0, |history| history.position);
        let last_passed = |(&writer, marks): (&Writer, &VecDeque<Mark>)| {
            let last = self.log.last_of(writer)?.min(checkpoint.mark.position);
            marks.range(..marks.partition_point(|mark| mark.position <= last)).next_back().copied()
        };
        self.note_true(self.marks.iter().filter_map(last_passed).filter(|mark| mark.position > earlier).collect());
        self.keep_checkpoint(checkpoint)
    }

    /// That is written along with the next checkpoint, or by [`VerifiedExtents::keep_released`].
    pub fn note_released(&mut self, released: Released) {
        self.released = released;
    }

    pub fn keep_released(&mut self) -> io::Result<()> {
        let released = self.history.as_ref().map(|history| self.released.at_most(history.position));
        let is_kept = released.is_none_or(|it| it == Released::default() || Some(&it) == self.stamps.kept_released());
        if is_kept { Ok(()) } else { self.keep() }
    }

    /// Precedes the writing of a backfill, which lies at or before `saved`.
    pub fn cover(&mut self, last: u64, saved: Mark) -> io::Result<()> {
        if last <= self.stamps.kept_through(self.log.writer()) { Ok(()) } else { self.keep_saved(saved) }
    }

    /// These are marks of the stream, and so is all that leads to them.
    pub fn note_true(&mut self, mut marks: Vec<Mark>) {
        while let Some(mark) = marks.pop() {
            let has_it = |known: &VecDeque<Mark>| {
                known.range(..known.partition_point(|it| it.position <= mark.position)).next_back() == Some(&mark)
            };
            let writers: Vec<Writer> = self.marks.iter().filter(|(_, known)| has_it(known)).map(|(&w, _)| w).collect();
            marks.extend(writers.into_iter().flat_map(|writer| self.verify(writer, mark.position)));
        }
    }

    /// Follows the hash chain down from each stretch that is verified, through the files that nobody has read yet.
    pub fn follow_chain(&mut self) -> io::Result<()> {
        let checkpoint = self.history.as_ref().and_then(|it| Some(Mark { position: it.position, digest: it.digest? }));
        self.follow_chain_from(checkpoint.filter(|_| self.is_chain_unread))
    }

    /// For each hole, the part of it in its last hidden file. A backfill of that may verify all the others.
    pub fn last_hidden(&self, holes: &Spans) -> Spans {
        let hidden = self.loose_spans();
        let last_of = |hole: Span| {
            let last = Spans::from_iter([hole]).within(&hidden).iter().next_back()?.last;
            let (_, file) = self.log.files_in(Span::new(last, last)).pop()?;
            Some(Span::new(file.first.max(hole.first), last))
        };
        holes.iter().filter_map(last_of).collect()
    }

    /// This start has written batches that follow on from no saved mark. They verify what leads to them once they are
    /// verified.
    pub fn note_unsaved(&mut self, batches: &[Batch]) {
        let new = || Loose { spans: Spans::default(), shown_through: u64::MAX };
        let loose = self.loose.entry(self.log.writer()).or_insert_with(new);
        let marks = self.marks.entry(self.log.writer()).or_default();
        for batch in batches {
            loose.spans.insert(batch.span());
            marks.extend([batch.before, batch.end]);
        }
        marks.make_contiguous().sort_by_key(|mark| mark.position);
    }

    /// Hides all that is loose beyond `position`.
    pub fn hide_after(&mut self, position: u64) {
        let writers: Vec<Writer> = self.loose.keys().copied().collect();
        writers.into_iter().for_each(|writer| self.hide(writer, position));
    }

    /// A full disk may have kept the start from writing them.
    pub fn are_stored(&self) -> bool {
        self.are_stored
    }

    pub fn to_through(&self) -> Through {
        self.through.clone()
    }

    pub fn watch(&mut self, is_current: bool) -> io::Result<()> {
        self.stamps.watch(is_current)
    }

    pub fn mend(&mut self) -> io::Result<()> {
        self.stamps.mend()
    }

    fn new(stamps: Stamps, log: &Log, released: Released) -> VerifiedExtents {
        VerifiedExtents {
            log: log.clone(),
            stamps,
            history: None,
            ahead: None,
            released,
            through: Through::new(),
            loose: BTreeMap::new(),
            marks: BTreeMap::new(),
            finds: 0,
            are_stored: false,
            is_chain_unread: false,
            refuted: BTreeMap::new(),
            unread: BTreeSet::new(),
            dead_ends: BTreeSet::new(),
            first_writer: log.writer(),
        }
    }

    /// Verifies what the stamps and the hash chain show to lead to `start`, or to a `trusted` mark before it. What is
    /// hidden stays so until it is verified. Gives each writer's batches after `start`.
    fn begin_at(&mut self, start: Option<&Checkpoint>, trusted: Option<Mark>) -> io::Result<Vec<(Writer, Vec<Batch>)>> {
        let (checkpoint, written) = (start.map(|start| start.mark), self.log.written());
        let position = checkpoint.map_or(0, |mark| mark.position);
        self.through = start.map(|it| self.stamps.extents_in(it)).unwrap_or_default();
        (self.ahead, self.history) = (self.stamps.ahead_of(position), start.map(|it| Stamp::new(it, Through::new())));
        self.loosen_the_rest(&written);
        let (marks, old) =
            (trusted.into_iter().chain(checkpoint), self.old_through().max(self.stamps.vouched_through()));
        let put_back =
            self.loose_spans().without(&after(&self.loose_spans(), if old > 0 { old.saturating_add(1) } else { 0 }));
        self.follow_chain_from(marks.clone())?;
        for stretch in put_back.iter() {
            if has_trust_failed(&self.log, stretch, &self.through)? {
                // The stamps do not say which of the old files were proven, so all have to be again.
                self.through.retain(|_, through| *through > old);
                self.loosen_the_rest(&written);
                self.follow_chain_from(marks)?;
                break;
            }
        }
        self.read_loose(&written, position)
    }

    /// All that is `written` and not verified becomes loose.
    fn loosen_the_rest(&mut self, written: &BTreeMap<Writer, Spans>) {
        let loose_of = |(&writer, spans)| {
            let (through, earlier) = (self.through(writer), self.loose.get(&writer));
            let shown_through = earlier.map_or(u64::MAX, |loose| loose.shown_through.max(through));
            self.log.show_only(writer, shown_through);
            Some((writer, Loose { spans: after(spans, through), shown_through })).filter(|(_, it)| !it.spans.is_empty())
        };
        (self.loose, self.marks) = (written.iter().filter_map(loose_of).collect(), BTreeMap::new());
    }

    fn loose_spans(&self) -> Spans {
        self.loose.values().flat_map(|loose| loose.spans.iter()).collect()
    }

    /// The last position up to the checkpoint that is from before there were writer epochs.
    fn old_through(&self) -> u64 {
        self.history.as_ref().map_or(0, |it| it.writer_epochs.predated_through().min(it.position))
    }

    /// An old file is remembered when it is gone, until its positions are pruned. So it counts again if it is put back,
    /// and nobody can vouch for another in its place.
    fn is_remembered(&self, writer: Writer, through: u64) -> bool {
        self.log.has_files_of(writer) || self.released.watermarks.receiver < through && through <= self.old_through()
    }

    /// Hides all that is still loose up to the checkpoint.
    fn verify_the_rest(&mut self, checkpoint: Option<Mark>) -> io::Result<()> {
        self.note_true(self.verified_neighbours(&self.log.written())?);
        self.follow_chain()?;
        checkpoint.into_iter().for_each(|mark| self.note_saved(mark));
        Ok(())
    }

    fn keep_at_start(&mut self) -> io::Result<()> {
        // This writer has no file yet, and the reserve may need the room.
        let mut stamp = self.stamp();
        stamp.iter_mut().for_each(|stamp| stamp.through.retain(|&writer, last| self.is_remembered(writer, *last)));
        // A full disk must not keep an endpoint from starting, and the next checkpoint tries again.
        self.keep_with(stamp).or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })
    }

    /// How far the batches that follow `earlier` lead towards `later`. An incarnation writes one chain, so it is enough
    /// that the same one wrote a position in both.
    fn last_shared(&self, earlier: &Base, later: &Checkpoint) -> io::Result<Option<Mark>> {
        let (mut end, mut writer_epoch, mut shared) = (earlier.mark, earlier.tip().writer_epoch, None);
        let mut cursor = Cursor::new(&self.log, end.position + 1);
        while let Some(batch) = cursor.read()?.and_then(|it| Batch::parse(it.body).ok()).filter(|it| it.before == end) {
            (end, writer_epoch) = (batch.end, batch.writer_epoch.or(writer_epoch));
            if writer_epoch.is_some()
                && writer_epoch == later.counts.writer_epochs.at(end.position)
                && end.position <= later.mark.position
            {
                shared = Some(end);
            }
        }
        Ok(shared)
    }

    fn follow_chain_from(&mut self, marks: impl IntoIterator<Item = Mark>) -> io::Result<()> {
        self.is_chain_unread = false;
        if self.loose.is_empty() {
            return Ok(());
        }
        let mut firsts: Vec<u64> = self.verified().iter().map(|span| span.first).collect();
        for mark in marks {
            firsts.extend(self.verify_files_at(mark)?);
        }
        while let Some(first) = firsts.pop() {
            if !self.loose_at(first - 1).is_empty()
                && let Some(mark) = self.verified_mark_before(first)?
            {
                firsts.extend(self.verify_files_at(mark)?);
            }
        }
        Ok(())
    }

    /// Looks for a mark of the stream in the loose files. Gives the first position of each stretch that this verifies.
    fn verify_files_at(&mut self, mark: Mark) -> io::Result<Vec<u64>> {
        let mut firsts = Vec::new();
        for writer in self.loose_at(mark.position) {
            let has_it = self.batch_of(writer, mark.position)?.is_some_and(|batch| batch.end == mark)
                || self.batch_of(writer, mark.position.saturating_add(1))?.is_some_and(|batch| batch.before == mark);
            if let Some(loose) = self.loose.get(&writer).filter(|_| has_it) {
                firsts.extend(loose.spans.iter().map(|span| span.first).filter(|&first| first <= mark.position));
                let marks = self.verify(writer, mark.position);
                self.note_true(marks);
            }
        }
        Ok(firsts)
    }

    /// The writers that may have the mark at `position`, and something loose up to there.
    fn loose_at(&self, position: u64) -> BTreeSet<Writer> {
        let writers =
            self.log.files_in(Span::new(position, position.saturating_add(1))).into_iter().map(|(writer, _)| writer);
        writers.filter(|writer| self.loose.get(writer).is_some_and(|loose| loose.begins_by(position))).collect()
    }

    fn verified_mark_before(&mut self, position: u64) -> io::Result<Option<Mark>> {
        for (writer, _) in self.log.files_in(Span::new(position, position)) {
            if self.through(writer) >= position
                && let Some(batch) = self.batch_of(writer, position)?
            {
                return Ok(Some(batch.before));
            }
        }
        Ok(None)
    }

    fn batch_of(&mut self, writer: Writer, position: u64) -> io::Result<Option<Batch>> {
        let sought = self.log.record_of(writer, position)?;
        self.is_chain_unread |= matches!(sought, Sought::Unreadable);
        let Sought::Found(record) = sought else { return Ok(None) };
        Batch::parse(record.body).map(Some).map_err(invalid)
    }

    /// Gives the marks that have been read up to `position`, which are thus true as well.
    fn verify(&mut self, writer: Writer, position: u64) -> Vec<Mark> {
        let Some(loose) = self.loose.get_mut(&writer).filter(|it| it.begins_by(position)) else { return Vec::new() };
        loose.spans.remove(Span::new(0, position));
        if loose.shown_through < position {
            (loose.shown_through, self.finds) = (position, self.finds.saturating_add(1));
            self.log.show_only(writer, position);
        }
        if loose.spans.is_empty() {
            self.loose.remove(&writer);
        }
        self.through.insert(writer, position);
        let mut marks = self.marks.remove(&writer).unwrap_or_default();
        let verified = marks.drain(..marks.partition_point(|mark| mark.position <= position)).collect();
        self.marks.extend((!marks.is_empty()).then_some((writer, marks)));
        verified
    }

    fn verified(&self) -> Spans {
        let verified_of = |(&writer, spans): (&Writer, &Spans)| spans.without(&after(spans, self.through(writer)));
        self.log.written().iter().map(verified_of).collect::<Vec<_>>().iter().flat_map(Spans::iter).collect()
    }

    fn note_saved(&mut self, mark: Mark) {
        self.through.insert(self.log.writer(), self.through(self.log.writer()).max(mark.position));
        let mut writer = self.first_writer;
        while writer != self.log.writer() {
            // A backup may have its files as they were before the cut.
            self.through.extend(self.log.last_of(writer).map(|last| (writer, last.min(mark.position))));
            writer = writer.wrapping_add(1);
        }
        self.note_true(vec![mark]);
        let passed = self.loose.iter().filter(|(_, loose)| loose.begins_by(mark.position));
        let passed: Vec<Writer> = passed.map(|(&writer, _)| writer).collect();
        passed.into_iter().for_each(|writer| self.hide(writer, 0));
    }

    /// What is verified stays.
    fn hide(&mut self, writer: Writer, after: u64) {
        let after = after.max(self.through(writer));
        if let Some(loose) = self.loose.get_mut(&writer).filter(|loose| after < loose.shown_through) {
            loose.shown_through = after;
            self.log.show_only(writer, after);
        }
    }

    fn through(&self, writer: Writer) -> u64 {
        self.through.get(&writer).copied().unwrap_or(0)
    }

    fn keep(&mut self) -> io::Result<()> {
        self.keep_with(self.stamp())
    }

    fn keep_with(&mut self, stamp: Option<Stamp>) -> io::Result<()> {
        self.through = self.in_use();
        self.stamps.keep(stamp.into_iter().chain(self.ahead.clone()).collect())?;
        self.are_stored = true;
        Ok(())
    }

    fn in_use(&self) -> Through {
        let mut through = self.through.clone();
        through.retain(|&writer, last| self.is_remembered(writer, *last) || writer == self.log.writer());
        through
    }

    fn stamp(&self) -> Option<Stamp> {
        let mut stamp = self.history.clone()?;
        (stamp.through, stamp.released) = (self.in_use(), self.released.at_most(stamp.position));
        Some(stamp)
    }

    /// Gives each writer's batches after `position`. Before that it reads what is loose only beside a verified copy,
    /// whose damage it may mend.
    fn read_loose(
        &mut self,
        written: &BTreeMap<Writer, Spans>,
        position: u64,
    ) -> io::Result<Vec<(Writer, Vec<Batch>)>> {
        let (mut branches, unread) = (Vec::new(), self.verified().gaps_in(Span::new(0, position)));
        for (&writer, spans) in written {
            let (through, mut marks, mut batches) = (self.through(writer), VecDeque::new(), Vec::new());
            read(&self.log, writer, &after(spans, through.min(position)).without(&unread), |batch| {
                marks.extend([batch.before, batch.end].into_iter().filter(|mark| mark.position > through));
                batches.extend((batch.end.position > position).then_some(batch));
            })?;
            marks.make_contiguous().sort_by_key(|mark| mark.position);
            self.marks.extend((!marks.is_empty()).then_some((writer, marks)));
            branches.push((writer, batches));
        }
        Ok(branches)
    }

    /// A commit holds whole requests, so a writer that ends inside one was torn there. It never said a word of that.
    fn without_torn_request(&mut self, writer: Writer, mut batches: Vec<Batch>) -> Vec<Batch> {
        let end = self.loose.get(&writer).and_then(|loose| loose.spans.iter().next_back()).map(|span| span.last);
        let torn = &batches[whole_requests(&batches).len()..];
        let is_last = torn.last().map(|batch| batch.end.position) == end;
        let front = torn.chunk_by(|one, next| one.end == next.before).next_back().filter(|_| is_last);
        if let Some(front) = front {
            self.hide(writer, front[0].before.position);
            batches.truncate(batches.len() - front.len());
        }
        batches
    }

    /// The marks of the verified batches that overlap a loose one, or follow it.
    fn verified_neighbours(&self, written: &BTreeMap<Writer, Spans>) -> io::Result<Vec<Mark>> {
        let read_loose = self.loose.iter().filter(|(writer, _)| self.marks.contains_key(writer));
        let loose = read_loose.flat_map(|(_, loose)| loose.spans.iter());
        let near: Spans = loose.map(|span| Span::new(span.first, span.last + 1)).collect();
        let mut marks = Vec::new();
        for (&writer, spans) in written {
            let verified = spans.without(&after(spans, self.through(writer)));
            read(&self.log, writer, &verified.within(&near), |batch| marks.extend([batch.before, batch.end]))?;
        }
        Ok(marks)
    }

    /// A sender's file has messages that were never saved. It counts only as far as the receiver's own verify it.
    ///
    /// Gives the same bound for each writer that could be either. That is not hidden, since it may be the last copy.
    fn hide_borrowed(&mut self, position: u64, branches: &[(Writer, Vec<Batch>)]) -> Through {
        let origin = |writer| self.log.origin(writer, self.through(writer).max(position));
        let branches = branches.iter().filter(|(_, batches)| !batches.is_empty());
        let (own, others): (Vec<_>, Vec<_>) = branches
            .map(|(writer, batches)| (origin(*writer), *writer, batches))
            .partition(|(origin, ..)| *origin == Origin::Final);
        let marks = own.iter().flat_map(|(.., batches)| *batches).flat_map(|batch| [batch.before, batch.end]);
        let (digests, mut unknown): (BTreeSet<_>, _) = (marks.map(|mark| mark.digest.0).collect(), BTreeMap::new());
        for (origin, writer, batches) in others {
            let verified = batches.iter().rfind(|batch| digests.contains(&batch.end.digest.0));
            let verified = verified.map_or(position, |batch| batch.end.position).max(self.through(writer));
            match origin {
                Origin::Tentative => self.hide(writer, verified),
                _ => drop(unknown.insert(writer, verified)),
            }
        }
        unknown
    }

    /// Where branches differ it takes the one that is verified further, or else one of known origin, or else the
    /// longer, and hides the rest. The handshake then finds out whether that was the right one.
    fn choose_tail(
        &mut self,
        checkpoint: Option<Mark>,
        mut branches: Vec<(Writer, Vec<Batch>)>,
        unknown: &Through,
    ) -> (Tail, u64) {
        let position = checkpoint.map_or(0, |mark| mark.position);
        let last = |batches: &[Batch]| batches.last().map(|batch| batch.end.position);
        branches.sort_by_key(|(writer, batches)| {
            Reverse((self.through(*writer).max(position), !unknown.contains_key(writer), last(batches)))
        });
        let (mut tail, mut unsure) = (Tail::new(), BTreeMap::new());
        for (writer, batches) in branches {
            let shown_through = self.loose.get(&writer).map_or(u64::MAX, |loose| loose.shown_through);
            for batch in batches.into_iter().take_while(|batch| batch.end.position <= shown_through) {
                if !fits(&tail, checkpoint, &batch) {
                    self.hide(writer, batch.before.position);
                    break;
                }
                let is_sure = unknown.get(&writer).is_none_or(|&verified| batch.end.position <= verified);
                *unsure.entry(batch.before.position).or_insert(true) &= !is_sure;
                tail.insert(batch.end.position, batch);
            }
        }
        (tail, unsure.into_iter().find_map(|(before, is_unsure)| is_unsure.then_some(before)).unwrap_or(u64::MAX))
    }
}

fn fits(tail: &Tail, checkpoint: Option<Mark>, batch: &Batch) -> bool {
    let below = tail.get(&batch.before.position).map(|below| below.end);
    let below = below.or(checkpoint.filter(|mark| batch.before.position <= mark.position));
    let next = tail.range(batch.before.position + 1..).next().map(|(_, next)| next);
    let touching = next.filter(|next| next.before.position <= batch.end.position);
    below.is_none_or(|below| below == batch.before)
        && touching.is_none_or(|next| [next.before, next.end].contains(&batch.end))
}

fn after(spans: &Spans, position: u64) -> Spans {
    spans.without(&Spans::from_iter([Span::new(0, position)]))
}

fn read(log: &Log, writer: Writer, spans: &Spans, mut visit: impl FnMut(Batch)) -> io::Result<()> {
    let mut cursor = Cursor::of_writer(log, writer);
    // A slice would keep the whole buffer that it was read into.
    let mut parse = |body: &[u8]| Batch::parse(Bytes::copy_from_slice(body)).map(&mut visit).map_err(invalid);
    spans.iter().try_for_each(|span| cursor.survey(span, |record| parse(&record.body)))
}
