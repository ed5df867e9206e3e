//! Why an end's log does not give a saved position. Only proven absence lets anything be skipped or called lost.

use scree_log::{Span, Spans};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    /// A backfill may bring it.
    Awaited,
    /// Any copy that is left is on a disk that fails to read it. That may pass.
    Unreadable(Span),
    /// The only copy is in files that may be of an abandoned history.
    Unproven(Span),
    Pruned,
    /// Every disk has been read, and none has it intact.
    Lost(Span),
}

/// What the backfiller knows of the positions that the log lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Absences {
    /// Nothing up to here is backfilled. The log may still hold some of it.
    pub watermark: u64,
    pub lost: Spans,
    pub unreadable: Spans,
    pub unproven: Spans,
}

impl Absences {
    /// For a position that the log has not given.
    pub fn at(&self, position: u64) -> Absence {
        match [&self.unreadable, &self.unproven, &self.lost].map(|spans| spans.around(position)) {
            [Some(span), ..] => Absence::Unreadable(span),
            [_, Some(span), _] => Absence::Unproven(span),
            _ if position <= self.watermark => Absence::Pruned,
            [.., Some(span)] => Absence::Lost(span),
            _ => Absence::Awaited,
        }
    }

    /// Whether nobody need wait for it.
    pub fn is_final(&self, position: u64) -> bool {
        matches!(self.at(position), Absence::Pruned | Absence::Lost(_) | Absence::Unproven(_))
    }
}
