//! Which of the log's records are known to lead to a mark that the receiver has signed.
//!
//! A folder that is put together from the files of several times can hold a dead branch: batches that the stream went
//! on without. Each start writes one chain, so a single position says how far its files are of the stream. That holds
//! in any copy, as far as the checkpoint shares the history that it is stamped with. All else has to be tied by its marks
//! before the checkpoint passes it, or is hidden.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use scree_base::NodeId;
use scree_log::{Cursor, Log, Origin, Span, Spans, Writer, is_full};

use super::invalid;
use super::stamps::{Released, Stamp, Stamps, Through};
use crate::Mark;
use crate::batch::{Batch, whole_requests};
use crate::checkpoint::Checkpoint;

pub struct Ties {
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
}

struct Loose {
    spans: Spans,
    /// In order.
    marks: VecDeque<Mark>,
    /// What follows is hidden until it is tied.
    shown_through: u64,
}

/// The intact batches after the checkpoint by their last positions, all of one branch as far as their marks can tell.
type Tail = BTreeMap<u64, Batch>;

impl Ties {
    /// Reads all that is loose, which is what follows the checkpoint unless the folder is a backup, and gives the tail.
    /// At a receiver it also says how far that is known not to be from a sender's files.
    pub fn open(
        node: NodeId,
        mut stamps: Stamps,
        log: &Log,
        start: Option<&Checkpoint>,
        released: Released,
    ) -> io::Result<(Ties, Vec<Batch>, u64)> {
        let (checkpoint, written) = (start.map(|start| start.mark), log.written());
        let position = checkpoint.map_or(0, |mark| mark.position);
        stamps.judge_bare_ties(&written);
        // Earlier versions kept no ties. A backup may have more of a file than is here, and that may be dead.
        let as_found =
            |(&writer, spans): (&Writer, &Spans)| Some((writer, spans.iter().next_back()?.last.min(position)));
        let found = |start| stamps.ties_in(start).unwrap_or_else(|| written.iter().filter_map(as_found).collect());
        let (through, ahead) = (start.map(found).unwrap_or_default(), stamps.ahead_of(position));
        let (history, loose) = (start.map(|start| Stamp::new(start, Through::new(), None)), BTreeMap::new());
        let mut ties = Ties { log: log.clone(), stamps, history, ahead, released, through, loose };
        let branches = ties.read_loose(&written, position)?;
        ties.note_true(ties.tied_neighbours(&written)?);
        checkpoint.into_iter().for_each(|mark| ties.note_saved(mark));
        let unknown = if node == NodeId::RECEIVER { ties.hide_borrowed(position, &branches) } else { BTreeMap::new() };
        let (tail, own_through) = ties.choose_tail(checkpoint, branches, &unknown);
        // This start has no file yet, and the reserve may need the room.
        let mut stamp = ties.stamp();
        stamp.iter_mut().for_each(|stamp| stamp.through.retain(|writer, _| written.contains_key(writer)));
        // A full disk must not keep an endpoint from starting, and the next checkpoint tries again.
        ties.keep_with(stamp).or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })?;
        Ok((ties, tail.into_values().collect(), own_through))
    }

    /// The receiver has synced `mark`. Returns once a start would know what that ties.
    pub fn keep_saved(&mut self, mark: Mark) -> io::Result<()> {
        self.note_saved(mark);
        self.keep()
    }

    /// Precedes the writing of `checkpoint`.
    pub fn keep_checkpoint(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        let last_mark = |(writer, last)| self.loose.get(&writer)?.marks.iter().rfind(|it| it.position <= last).copied();
        let proven = self.ahead.iter().flat_map(|ahead| ahead.ties_in(checkpoint)).filter_map(last_mark).collect();
        self.note_true(proven);
        self.ahead.take_if(|ahead| ahead.position <= checkpoint.mark.position);
        self.history = Some(Stamp::new(checkpoint, Through::new(), None));
        self.keep_saved(checkpoint.mark)
    }

    /// That is written along with the next checkpoint, or by [`Ties::keep_released`].
    pub fn note_released(&mut self, released: Released) {
        self.released = released;
    }

    pub fn keep_released(&mut self) -> io::Result<()> {
        let released = self.history.as_ref().map(|history| self.released.at_most(history.position));
        let is_kept = released.is_none_or(|it| it == Released::default() || Some(&it) == self.stamps.kept_released());
        if is_kept { Ok(()) } else { self.keep() }
    }

    /// Precedes the writing of a refill, which lies at or before `saved`.
    pub fn cover(&mut self, last: u64, saved: Mark) -> io::Result<()> {
        if last <= self.stamps.kept_through(self.log.writer()) { Ok(()) } else { self.keep_saved(saved) }
    }

    /// These are marks of the stream, and so is all that leads to them.
    pub fn note_true(&mut self, mut marks: Vec<Mark>) {
        while let Some(mark) = marks.pop() {
            for (&writer, loose) in &mut self.loose {
                let count = loose.marks.partition_point(|known| known.position <= mark.position);
                if count > 0 && loose.marks[count - 1] == mark {
                    marks.extend(loose.marks.drain(..count));
                    loose.spans.remove(Span::new(0, mark.position));
                    loose.shown_through = loose.shown_through.max(mark.position);
                    self.log.show_only(writer, loose.shown_through);
                    self.through.insert(writer, mark.position);
                }
            }
        }
        self.loose.retain(|_, loose| !loose.spans.is_empty());
    }

    /// This start has written batches that follow on from no saved mark. They tie what leads to them once they are tied.
    pub fn note_unsaved(&mut self, batches: &[Batch]) {
        let new = || Loose { spans: Spans::default(), marks: VecDeque::new(), shown_through: u64::MAX };
        let loose = self.loose.entry(self.log.writer()).or_insert_with(new);
        for batch in batches {
            loose.spans.insert(batch.span());
            loose.marks.extend([batch.before, batch.end]);
        }
        loose.marks.make_contiguous().sort_by_key(|mark| mark.position);
    }

    /// Hides all that is loose beyond `position`.
    pub fn hide_after(&mut self, position: u64) {
        let writers: Vec<Writer> = self.loose.keys().copied().collect();
        writers.into_iter().for_each(|writer| self.hide(writer, position));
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

    fn note_saved(&mut self, mark: Mark) {
        self.through.insert(self.log.writer(), self.through(self.log.writer()).max(mark.position));
        self.note_true(vec![mark]);
        let is_passed = |loose: &Loose| loose.spans.at_or_after(0).is_some_and(|span| span.first <= mark.position);
        let passed: Vec<Writer> = self.loose.iter().filter(|(_, loose)| is_passed(loose)).map(|(&w, _)| w).collect();
        passed.into_iter().for_each(|writer| self.hide(writer, 0));
    }

    /// What is tied stays.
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
        self.stamps.keep(stamp.into_iter().chain(self.ahead.clone()).collect(), self.through.clone())
    }

    fn in_use(&self) -> Through {
        let (written, mut through) = (self.log.written(), self.through.clone());
        through.retain(|writer, _| written.contains_key(writer) || *writer == self.log.writer());
        through
    }

    fn stamp(&self) -> Option<Stamp> {
        let mut stamp = self.history.clone()?;
        (stamp.through, stamp.released) = (self.in_use(), Some(self.released.at_most(stamp.position)));
        Some(stamp)
    }

    /// Gives each writer's batches after `position`.
    fn read_loose(
        &mut self,
        written: &BTreeMap<Writer, Spans>,
        position: u64,
    ) -> io::Result<Vec<(Writer, Vec<Batch>)>> {
        let mut branches = Vec::new();
        for (&writer, spans) in written {
            let (through, mut marks, mut batches) = (self.through(writer), VecDeque::new(), Vec::new());
            read(&self.log, writer, &after(spans, through.min(position)), |batch| {
                marks.extend([batch.before, batch.end].into_iter().filter(|mark| mark.position > through));
                batches.extend((batch.end.position > position).then_some(batch));
            })?;
            marks.make_contiguous().sort_by_key(|mark| mark.position);
            self.loose.insert(writer, Loose { spans: after(spans, through), marks, shown_through: u64::MAX });
            self.drop_torn_request(writer, &mut batches);
            branches.push((writer, batches));
        }
        self.loose.retain(|_, loose| !loose.spans.is_empty());
        Ok(branches)
    }

    /// A commit holds whole requests, so a writer that ends inside one was torn there. It never said a word of that.
    fn drop_torn_request(&mut self, writer: Writer, batches: &mut Vec<Batch>) {
        let end = self.loose[&writer].spans.iter().next_back().map(|span| span.last);
        let torn = &batches[whole_requests(batches).len()..];
        let is_last = torn.last().map(|batch| batch.end.position) == end;
        let front = torn.chunk_by(|one, next| one.end == next.before).next_back().filter(|_| is_last);
        if let Some(front) = front {
            self.hide(writer, front[0].before.position);
            batches.truncate(batches.len() - front.len());
        }
    }

    /// The marks of the tied batches that overlap a loose one, or follow it.
    fn tied_neighbours(&self, written: &BTreeMap<Writer, Spans>) -> io::Result<Vec<Mark>> {
        let loose = self.loose.values().flat_map(|loose| loose.spans.iter());
        let near: Spans = loose.map(|span| Span::new(span.first, span.last + 1)).collect();
        let mut marks = Vec::new();
        for (&writer, spans) in written {
            let tied = spans.without(&after(spans, self.through(writer)));
            let neighbours = near.without(&near.without(&tied));
            read(&self.log, writer, &neighbours, |batch| marks.extend([batch.before, batch.end]))?;
        }
        Ok(marks)
    }

    /// A sender's file has messages that were never saved. It counts only as far as the receiver's own tie it.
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
            let tied = batches.iter().rfind(|batch| digests.contains(&batch.end.digest.0));
            let tied = tied.map_or(position, |batch| batch.end.position).max(self.through(writer));
            match origin {
                Origin::Tentative => self.hide(writer, tied),
                _ => drop(unknown.insert(writer, tied)),
            }
        }
        unknown
    }

    /// Where branches differ it takes the one that is tied further, or else one of known origin, or else the longer, and
    /// hides the rest. The handshake then finds out whether that was the right one.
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
                let is_sure = unknown.get(&writer).is_none_or(|&tied| batch.end.position <= tied);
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
    spans
        .iter()
        .try_for_each(|span| cursor.survey(span, |record| Batch::parse(record.body).map(&mut visit).map_err(invalid)))
}
