//! A checksummed, segmented log over a real or a simulated disk.
//!
//! A [`Log`] holds records, each of which covers a [`Span`] of positions. It may have holes: a restored backup, a
//! flipped bit, a bad sector and a backfill in progress all look the same, as positions that are not [held](Log::held).
//! An [`Appender`] writes and any number of [`Cursor`]s read. They mend what they can from the files of a [`ParityKeeper`].
//! Beside the log, a [`Register`] keeps a small value,
//! a [`Slate`] one that changes with each commit, an [`Archive`] a list that is never pruned, and a [`Ring`] a second
//! copy of the newest records.

mod appender;
mod archive;
mod aside;
mod cursor;
mod disk;
mod files;
mod folder;
mod index;
mod inspection;
mod listing;
mod lock;
mod log;
mod offcut;
mod open_files;
mod origin;
mod overlay;
mod parity;
mod record;
mod recovery;
mod register;
mod removal;
mod ring;
mod salvage;
mod segment;
mod signposts;
mod sim;
mod slate;
mod spans;
mod spare;
mod syncing;
mod versions;
mod volume;

pub use appender::{Appender, is_undone};
pub use archive::{Archive, Archived};
pub use aside::{LooseFile, LooseRecords, keep_aside};
pub use cursor::{Cursor, Sought};
pub use disk::{Disk, File};
pub use files::Files;
pub use folder::Folder;
pub use inspection::LISTED_FILES_MAX;
pub use log::Log;
pub use offcut::{Cut, Offcut};
pub use open_files::{BadFile, OpenFiles};
pub use origin::Origin;
pub use overlay::Overlay;
pub use parity::ParityKeeper;
pub use record::{RECORD_BYTES_MAX, Record, Tag};
pub use recovery::unvouched;
pub use register::Register;
pub use removal::{REMOVAL_SLICE_BYTES, remove_in_slices};
pub use ring::{Ring, RingContents};
pub use salvage::{AtFloor, is_damage, is_full, or_if_gone, replace};
pub use segment::Writer;
pub use sim::SimDisk;
pub use slate::{Slate, take_sealed};
pub use spans::{Span, Spans};
pub use syncing::Syncing;
pub use versions::drop_earlier_versions;
pub use volume::Volume;
