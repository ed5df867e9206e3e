//! What a start makes of the folders of formats 1 to 3. Their batches and checkpoints also cross the mesh, and so are
//! left to the decoders of those.
//!
//! An upgrade rewrites nothing, so a crash at any point leaves a folder that the next start can upgrade. Batches keep
//! their bytes, since digests cover them. A register whose meaning has changed gets a new name, and the old one is removed
//! only once the folder has the mark of a later format, which earlier programs refuse.
//!
//! A backup of any format can be copied over a folder at any time. So each start looks at the files, and not at the mark.

pub mod reach;
pub mod registers;
pub mod untied;
