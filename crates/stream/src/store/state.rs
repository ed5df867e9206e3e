//! What a group's snapshot holds.

use std::io;

use borsh::BorshDeserialize;
use bytes::Bytes;
use scree_base::{Malformed, decode, encode};
use scree_group::Snapshot;

use super::invalid;
use crate::checkpoint::Checkpoint;

/// The checkpoint comes last, since it may gain fields at its end.
pub fn encode_state(notes: &[u8], checkpoint: &Checkpoint) -> Bytes {
    encode(&(notes, checkpoint)).into()
}

pub fn decode_state(state: &Bytes) -> Result<(Bytes, Checkpoint), Malformed> {
    let mut rest = &state[..];
    let notes = Vec::<u8>::deserialize(&mut rest).map_err(|_| Malformed)?;
    Ok((notes.into(), decode(rest)?))
}

pub fn checkpoint_in(snapshot: &Snapshot) -> io::Result<Option<Checkpoint>> {
    let fits = |checkpoint: &Checkpoint| checkpoint.mark.position == snapshot.point.position;
    let read = || decode_state(&snapshot.state).ok().map(|(_, it)| it).filter(fits).ok_or_else(|| invalid(Malformed));
    (!snapshot.is_blank()).then(read).transpose()
}
