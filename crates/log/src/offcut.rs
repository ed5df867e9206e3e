//! What a cut takes out of the log and keeps on the disk, since it may be the last copy.
//!
//! The file is renamed, or gets a second name if the log keeps its front. So a cut needs no room.

use std::io;
use std::sync::atomic::Ordering;

use crate::record::Scanner;
use crate::segment::{Segment, SegmentId};
use crate::{Log, Record, Span, is_damage, or_if_gone};

/// Why records leave the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// Nobody was ever promised them, or an operator has given them up. Only these are deleted.
    Void,
    /// Whichever of them were promised are part of the history that takes their place.
    Superseded,
    /// They follow damage. They were written in this recovery epoch at the latest.
    Stranded(u32),
    /// The history that takes their place may lack them.
    Doubtful,
    /// It has other records at their positions.
    Contradicted,
}

/// The part of one segment that a cut has set aside.
#[derive(Clone, Debug)]
pub struct Offcut {
    pub cut: Cut,
    segment: Segment,
}

impl Offcut {
    pub fn span(&self) -> Span {
        self.segment.span()
    }

    pub fn bytes(&self) -> u64 {
        self.segment.bytes
    }

    pub fn name(&self) -> String {
        let reason = match self.cut {
            Cut::Void => unreachable!("what is void is not kept"),
            Cut::Superseded => "superseded".to_owned(),
            Cut::Stranded(recovery_epoch) => format!("stranded{recovery_epoch}"),
            Cut::Doubtful => "doubtful".to_owned(),
            Cut::Contradicted => "contradicted".to_owned(),
        };
        self.segment.sealed_name().replace(".log", &format!(".{reason}.aside"))
    }

    pub fn from_name(name: &str) -> Option<Offcut> {
        let (front, reason) = name.strip_suffix(".aside")?.split_once('.')?;
        let cut = match reason {
            "superseded" => Cut::Superseded,
            "doubtful" => Cut::Doubtful,
            "contradicted" => Cut::Contradicted,
            _ => Cut::Stranded(reason.strip_prefix("stranded")?.parse().ok()?),
        };
        Some(Offcut { cut, segment: Segment::from_sealed_name(&format!("{front}.log"))? })
            .filter(|it| it.name() == name)
    }
}

impl Log {
    /// The last positions first. The folder is listed only while it may have any, since an operator may remove them.
    pub fn offcuts(&self) -> io::Result<Vec<Offcut>> {
        if !self.may_have_offcuts().swap(false, Ordering::AcqRel) {
            return Ok(Vec::new());
        }
        let names = self.disk().list_unsealed().inspect_err(|_| self.note_offcut())?;
        let mut offcuts: Vec<Offcut> = names.iter().filter_map(|name| Offcut::from_name(name)).collect();
        offcuts.sort_by_key(|offcut| std::cmp::Reverse(offcut.segment.last));
        self.may_have_offcuts().fetch_or(!offcuts.is_empty(), Ordering::AcqRel);
        Ok(offcuts)
    }

    /// Shows its intact records in order. Says whether the device has read all of it.
    pub fn read_offcut(&self, offcut: &Offcut, mut visit: impl FnMut(Record) -> io::Result<()>) -> io::Result<bool> {
        let mut scanner = match self.disk().open_to_read(&offcut.name()) {
            Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::NotFound => return Ok(false),
            file => Scanner::new(file?, offcut.segment.id.salt),
        };
        while let Some(entry) = scanner.next(offcut.segment.bytes)? {
            if !entry.record.span.is_empty() && offcut.span().contains(entry.record.span.last) {
                visit(entry.record)?;
            }
        }
        Ok(scanner.bad_until == 0)
    }

    /// Notes what has since become known of it.
    pub fn judge_offcut(&self, offcut: &Offcut, cut: Cut) -> io::Result<()> {
        let judged = match cut {
            Cut::Void => self.disk().remove(&offcut.name()),
            _ => self.disk().rename(&offcut.name(), &Offcut { cut, ..offcut.clone() }.name()),
        };
        or_if_gone(judged, ())
    }

    /// Precedes the cut of `old` after `last`.
    pub(crate) fn set_aside(&self, old: &Segment, last: u64, cut: Cut) -> io::Result<()> {
        if cut == Cut::Void {
            return Ok(());
        }
        let id = SegmentId { first: old.id.first.max(last + 1), ..old.id };
        let (disk, name) = (self.disk(), Offcut { cut, segment: Segment::new(id, old.last, old.bytes) }.name());
        let kept = match id == old.id {
            true => disk.rename(&old.sealed_name(), &name),
            false => disk.link(&old.sealed_name(), &name).and_then(|()| disk.sync()),
        };
        self.note_offcut();
        or_if_gone(kept, ())
    }

    fn note_offcut(&self) {
        self.may_have_offcuts().store(true, Ordering::Release);
    }
}
