//! A stream's data folder and anchor, as the process finds, checks and upgrades them.

pub mod data;
pub mod flush;
pub mod former_anchor;
pub mod growth;
pub mod hung;
mod mounts;
pub mod rehearsal;
mod rings;
pub mod room;
pub mod shown_stop;
pub mod streams;
pub mod upgrade;
mod yielding;

use std::sync::Arc;

use scree_base::{Charter, SecretKey, Verified};
use scree_log::Disk;
use scree_stream::{OpenError, Settings, Store};

/// Opens a lone end on its data folder and its anchor.
pub type OpenLone<E> = fn(
    Arc<dyn Disk>,
    Arc<dyn Disk>,
    &Verified<Charter>,
    SecretKey,
    Settings,
    [u8; 32],
) -> Result<(E, Store), OpenError>;
