//! Parity for sealed segments, so that one folder mends its own rot (`journal/local-parity.md`).
//!
//! Parity is no cache: for a segment that has rotted, it is part of the last copy. On a full disk it makes way only for
//! segments that have just been read whole.

mod code;
pub(crate) mod files;
mod jobs;
mod keeper;
pub(crate) mod mended;
mod room;

pub use self::keeper::ParityKeeper;
