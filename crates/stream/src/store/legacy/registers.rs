//! The registers whose names or meanings have changed.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::{Disk, Register, Spans, or_if_gone};

use crate::StreamId;
use crate::recovery::writer_epochs::WriterEpochs;
use crate::retention::Watermarks;
use crate::store::format::is_upgraded;
use crate::store::kept::Kept;
use crate::store::stamps::{Released, Stamp, Through};

/// Format 3's stamps, and its verified extents without their history.
const STAMPS_3: &str = "ties.history";
const TIES_3: &str = "ties";
/// Ends the name of the empty file with which a sender of format 3 noted its last segment.
const TAG_3: &str = ".last";

#[derive(BorshSerialize, BorshDeserialize)]
struct Stamp3 {
    stream: StreamId,
    position: u64,
    writer_epochs: WriterEpochs,
    through: Through,
    /// `None` if the verified extents were only found beside that checkpoint.
    released: Option<Released>,
}

/// What an earlier format has proved. Formats 1 and 2 proved nothing, so only the hash chain can verify their files.
pub fn stamps(disk: Arc<dyn Disk>) -> io::Result<Vec<Stamp>> {
    let old = Kept::<Vec<Stamp3>>::open_or_discard(disk, STAMPS_3)?.into_value().unwrap_or_default();
    let upgrade = |Stamp3 { stream, position, writer_epochs, through, released }| {
        Some(without_guesses(Stamp { stream, position, writer_epochs, through, released: released?, digest: None }))
    };
    Ok(old.into_iter().filter_map(upgrade).collect())
}

/// Format 3 took over on trust whatever it found in a folder of format 1 or 2. Those positions have no writer epoch.
pub fn without_guesses(mut stamp: Stamp) -> Stamp {
    let is_proven =
        |position: u64| stamp.writer_epochs.at(position).is_some() || stamp.writer_epochs.has_forgotten(position);
    stamp.through.retain(|_, last| is_proven(*last));
    stamp.released.confirmations.retain(|_, last| is_proven(*last));
    let Watermarks { sender, receiver } = stamp.released.watermarks;
    let [sender, receiver] = [sender, receiver].map(|watermark| if is_proven(watermark) { watermark } else { 0 });
    stamp.released.watermarks = Watermarks { sender, receiver };
    stamp
}

/// Format 1 had one low watermark for both ends. Of that, a receiver has let go only what precedes all that it holds.
pub fn receivers_watermark(shared_watermark: u64, held: &Spans) -> u64 {
    held.iter().next().map_or(shared_watermark, |oldest| shared_watermark.min(oldest.first - 1))
}

/// Removes the files that only earlier programs need, if none of those would start here. The stamps must be stored.
pub fn remove_leftovers(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list_unsealed()?;
    if !is_upgraded(&names) {
        return Ok(());
    }
    [STAMPS_3, TIES_3].iter().try_for_each(|name| Register::discard(disk, name))?;
    names.iter().filter(|name| name.ends_with(TAG_3)).try_for_each(|name| or_if_gone(disk.remove(name), ()))
}
