//! Hidden files before a gap that no disk can fill. They may be the last copy, or an abandoned history's.
//!
//! Unless the writer epochs settle that, they are *unproven*: kept, neither served nor called lost, until an operator
//! vouches for them or removes them (`journal/unproven-files.md`).

use std::io;

use scree_log::{Span, Spans, Writer};

use super::{VerifiedExtents, after};
use crate::Mark;
use crate::checkpoint::Checkpoint;
use crate::store::legacy::untied::{Objection, Proven, last_proven, objection};

/// Of hidden files that one step of upkeep reads through. Checkpoints wait meanwhile.
const CLIMB_BYTES: u64 = 16 << 20;

impl VerifiedExtents {
    /// What only hidden files have, unless they are known to be of another history. Below the low watermark that counts
    /// only if it did before, since pruning also uncovers the dead branches that the true files had replaced.
    pub fn untied(&self, watermark: u64) -> Spans {
        let hidden = self.hidden();
        after(&hidden, watermark).iter().chain(hidden.within(&self.stamps.spared()).iter()).collect()
    }

    /// The part of that which no climb can prove any more.
    pub fn unproven(&self, watermark: u64) -> Spans {
        self.untied(watermark).without(&self.stretches_with_footholds(|_| true))
    }

    /// What may be hidden only because of a read error.
    pub fn unjudged(&self) -> Spans {
        let unclimbed = self.stretches_with_footholds(|foothold| self.unread.contains(&foothold));
        if self.is_chain_unread { self.loose_spans() } else { unclimbed }
    }

    /// Precedes each rise of the low watermark. Pruning spares a hidden file once no backfill will bring its positions, and
    /// from the first if it is of format 1 or 2, since then none has begun.
    pub fn keep_spared(&mut self, watermark: u64, unobtainable: &Spans) -> io::Result<()> {
        let undecided = self.undecided(watermark).without(unobtainable);
        self.stamps.keep_spared(&self.untied(watermark).without(&undecided))
    }

    /// The hidden files that are not spared yet. Pruning waits until a backfill has replaced them, or has failed to.
    pub fn undecided(&self, watermark: u64) -> Spans {
        after(&self.untied(watermark), self.old_through()).without(&self.spared())
    }

    pub fn spared(&self) -> Spans {
        self.stamps.spared()
    }

    /// Follows the hash chain upwards into the files that are spared.
    pub fn prove(&mut self) -> io::Result<()> {
        let unobtainable = &self.spared();
        for _ in 0..CLIMB_BYTES.div_ceil(self.log.segment_bytes().max(1)) {
            if !self.climb(unobtainable)? {
                break;
            }
        }
        Ok(())
    }

    /// Takes an operator's word for each run of unproven positions that lies wholly within `spans`, unless something that
    /// is known speaks against one. Gives the positions that this shows.
    pub fn vouch(&mut self, spans: &Spans, saved: &Checkpoint) -> io::Result<Result<Spans, Objection>> {
        let (hidden, known) = (self.hidden(), [saved.mark, Mark::origin(saved.stream)]);
        let stretches: Spans = self.unproven(0).iter().filter(|&it| spans.gaps_in(it).is_empty()).collect();
        for stretch in stretches.iter() {
            let hole = self.log.held().gaps_in(Span::new(1, stretch.last)).around(stretch.last).unwrap_or(stretch);
            if self.has_lost_a_file_in(hole) {
                return Ok(Err(Objection::Replaced(hole)));
            }
            if let Some(objection) = objection(&self.log, stretch, &known, saved)? {
                return Ok(Err(objection));
            }
        }
        self.stamps.keep_vouched(stretches.iter().next_back().map_or(0, |last| last.last))?;
        for stretch in stretches.iter() {
            for (writer, file) in self.log.files_in(stretch) {
                self.verify(writer, file.last.min(stretch.last));
            }
        }
        self.keep().map(|()| Ok(hidden.within(&self.log.held())))
    }

    fn hidden(&self) -> Spans {
        let gaps = self.log.held().gaps_in(Span::new(1, self.history.as_ref().map_or(0, |it| it.position)));
        let mut hidden = Spans::default();
        // By the files, since what is loose may have been cut or pruned.
        for (writer, file) in gaps.iter().filter(|_| !self.loose.is_empty()).flat_map(|gap| self.log.files_in(gap)) {
            let last = self.refuted.get(&writer).map_or(file.last, |refuted| file.last.min(refuted - 1));
            let first = file.first.max(self.through(writer).saturating_add(1));
            hidden.insert(Span::new(first, if self.loose.contains_key(&writer) { last } else { 0 }));
        }
        hidden.within(&gaps)
    }

    fn stretches_with_footholds(&self, counts: impl Fn((Writer, u64)) -> bool) -> Spans {
        let hidden = self.hidden();
        let footholds = self.footholds(&hidden).into_iter().filter(|&(writer, part)| counts((writer, part.first)));
        footholds.filter_map(|(_, part)| hidden.around(part.first)).collect()
    }

    /// Returns whether it has verified a file.
    fn climb(&mut self, unobtainable: &Spans) -> io::Result<bool> {
        let Some(epochs) = self.history.as_ref().map(|it| it.writer_epochs.clone()) else { return Ok(false) };
        // A foothold counts for its whole stretch. It may lie among what is pruned.
        let is_needed =
            |stretch: &Span| unobtainable.at_or_after(stretch.first).is_some_and(|it| it.first <= stretch.last);
        for (writer, part) in self.footholds(&self.hidden().iter().filter(is_needed).collect()) {
            match last_proven(&self.log, writer, part, &self.through, &epochs)? {
                Proven::Through(last) => {
                    let marks = self.verify(writer, last);
                    self.note_true(marks);
                    // That may tie the files of earlier starts.
                    self.is_chain_unread = true;
                    self.follow_chain()?;
                    return self.keep().map(|()| true);
                }
                Proven::Refuted => {
                    self.refuted.entry(writer).and_modify(|it| *it = part.first.min(*it)).or_insert(part.first);
                    self.dead_ends.insert((writer, part.first));
                    // The far end has to hear that these are lost after all.
                    self.finds = self.finds.saturating_add(1);
                }
                Proven::Nothing => _ = self.dead_ends.insert((writer, part.first)),
                Proven::Unknown => _ = self.unread.insert((writer, part.first)),
            }
        }
        Ok(false)
    }

    /// The rest of each hidden file, from where an incarnation of the stream began or from right after what is shown.
    fn footholds(&self, hidden: &Spans) -> Vec<(Writer, Span)> {
        let Some(history) = self.history.as_ref().filter(|_| !hidden.is_empty()) else { return Vec::new() };
        let (held, hidden, mut footholds) = (self.log.held(), after(hidden, self.old_through()), Vec::new());
        let edges = hidden.iter().map(|span| span.first).filter(|first| held.around(first - 1).is_some());
        for first in edges.chain(history.writer_epochs.iter().map(|(before, _)| before + 1)) {
            let Some(stretch) = hidden.around(first) else { continue };
            for (writer, file) in self.log.files_in(Span::new(first, first)) {
                let is_open = self.through(writer) < first && !self.dead_ends.contains(&(writer, first));
                footholds.extend(is_open.then(|| (writer, Span::new(first, file.last.min(stretch.last)))));
            }
        }
        footholds
    }

    fn has_lost_a_file_in(&self, span: Span) -> bool {
        let is_lost = |(&writer, &through): (&Writer, &u64)| span.contains(through) && !self.log.has_files_of(writer);
        self.in_use().iter().filter(|&(&writer, _)| writer != self.log.writer()).any(is_lost)
    }
}
