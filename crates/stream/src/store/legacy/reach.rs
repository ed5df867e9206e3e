//! The anchor's note as format 3 has it: once, at the start of the file, in up to four parts.

use std::io;

use scree_log::{File, take_sealed};

use crate::Mark;
use crate::recovery::lineage::Generation;
use crate::recovery::writer_epochs::{Saved, WriterEpoch};
use crate::store::reach::note::Note;

const NOTE_BYTES_MAX: usize = 234;
/// A later format has more pages, and leaves the first blank.
pub const FILE_BYTES_MAX: u64 = 4096;

pub fn read(file: &dyn File) -> io::Result<Option<Note>> {
    let mut bytes = [0; NOTE_BYTES_MAX];
    match file.read_at(0, &mut bytes) {
        // Format 3 writes there again only after a downgrade, which a bad sector in a blank page is no sign of.
        Err(_) if file.size()? > FILE_BYTES_MAX => Ok(None),
        read => read.map(|_| decode(&bytes)),
    }
}

fn decode(mut rest: &[u8]) -> Option<Note> {
    let (generation, position, _salt): (Generation, u64, u64) = take_sealed(&mut rest)?;
    let mark: Option<(Generation, Mark)> = take_sealed(&mut rest).flatten();
    let (joined, writer_epoch): (_, Option<(u64, WriterEpoch)>) =
        (take_sealed(&mut rest), take_sealed(&mut rest).flatten());
    let writer_epoch_at =
        |position| writer_epoch.filter(|&(noted, _)| noted == position).map(|(_, writer_epoch)| writer_epoch);
    let saved =
        mark.map(|(generation, mark)| (generation, Saved { mark, writer_epoch: writer_epoch_at(mark.position) }));
    Some(Note { written: (generation, position), saved, joined: joined.unwrap_or_default(), ring: None })
}
