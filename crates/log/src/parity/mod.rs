//! Parity for sealed segments, so that one folder mends its own rot (`journal/local-parity.md`).
//!
//! Parity is never needed: a segment without any is intact as long as its records are. So it makes way on a full disk.

mod code;
mod keeper;
pub(crate) mod mended;

pub use self::keeper::ParityKeeper;
