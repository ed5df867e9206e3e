//! What a cut takes out of the log and keeps on the disk, since it may be the last copy.
//!
//! The file is renamed, or gets a second name if the log keeps its front. So a cut needs no room.

use crate::Span;
use crate::segment::Segment;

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
    /// It has other records at their positions, or has pruned those before they could be compared.
    Contradicted,
}

/// The part of one segment that a cut has set aside.
#[derive(Clone, Debug)]
pub struct Offcut {
    pub cut: Cut,
    pub(crate) segment: Segment,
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
