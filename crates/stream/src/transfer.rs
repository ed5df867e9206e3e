//! How a checkpoint crosses the mesh, in pieces under one signature.

use scree_base::{PublicKey, SecretKey, decode, encode};

use crate::checkpoint::Checkpoint;
use crate::inbox::Broken;
use crate::limits::{PIECE_BYTES, WRITER_EPOCHS_MAX};
use crate::outbox::Outbox;
use crate::producers::Counts;
use crate::wire::{Kind, Partial, Piece, Seal, Session};
use crate::{DATED_PRODUCERS_MAX, Digest, PRODUCERS_MAX};

const CHECKPOINT_BYTES_MAX: usize = (PRODUCERS_MAX + 2 * DATED_PRODUCERS_MAX as usize + WRITER_EPOCHS_MAX)
    * Counts::ENTRY_BYTES
    + DATED_PRODUCERS_MAX as usize * Counts::REQUEST_ENDS_BYTES_MAX
    + 128;
// A group's snapshot has it, and the last note of each kind.
const _: () = assert!(CHECKPOINT_BYTES_MAX + 16 * scree_group::NOTE_BYTES_MAX <= scree_group::STATE_BYTES_MAX);

impl Checkpoint {
    /// Leaves out what the far end has already.
    pub fn send(&self, key: &SecretKey, session: Session, far: Option<Partial>, outbox: &mut Outbox) {
        let bytes = encode(self);
        let seal = key.sign(Seal { bytes: bytes.len() as u64, digest: Digest::of(&bytes) });
        let start = far.filter(|far| far.digest == seal.unverified().digest.short()).map_or(0, |far| far.pieces);
        for (offset, body) in (0..).step_by(PIECE_BYTES).zip(bytes.chunks(PIECE_BYTES)).skip(start.into()) {
            outbox.send(session, Kind::Piece(Piece { seal: seal.clone(), offset }), body.to_vec().into(), 0);
        }
    }
}

/// Gathers a checkpoint, over as many sessions as that takes.
#[derive(Default)]
pub struct Assembly {
    digest: Option<Digest>,
    bytes: Vec<u8>,
    received: u64,
}

impl Assembly {
    /// For a new session. Says what the far end need not send again.
    pub fn resume(&mut self) -> Option<Partial> {
        self.digest.take_if(|_| self.bytes.is_empty());
        Some(Partial { digest: self.digest?.short(), pieces: (self.bytes.len() / PIECE_BYTES).try_into().ok()? })
    }

    pub fn add(&mut self, piece: Piece, body: &[u8], signers: &[PublicKey]) -> Result<Option<Checkpoint>, Broken> {
        let digest = Some(piece.seal.unverified().digest);
        if digest != self.digest {
            *self = Assembly { digest, ..Assembly::default() };
        }
        if piece.offset < self.received {
            return Ok(None);
        }
        if piece.offset > self.received || self.bytes.len() + body.len() > CHECKPOINT_BYTES_MAX {
            return Err(Broken);
        }
        self.bytes.extend_from_slice(body);
        self.received += body.len() as u64;
        if self.received < piece.seal.unverified().bytes {
            return Ok(None);
        }
        let (bytes, seal) = (std::mem::take(&mut self.bytes), piece.seal.verify_any(signers).map_err(|_| Broken)?);
        if Digest::of(&bytes) != seal.digest {
            return Err(Broken);
        }
        decode(&bytes).map(Some).map_err(|_| Broken)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::wire::Item;
    use crate::{Count, MeshCall, ProducerId, StreamId};

    fn key() -> SecretKey {
        SecretKey::from_seed([1; 32])
    }

    fn in_three_pieces() -> (Checkpoint, Vec<(Piece, Bytes)>) {
        let (mut checkpoint, mut outbox) = (Checkpoint::origin(StreamId([2; 16])), Outbox::default());
        let count = |seq| Count { seq, checksum: !u128::from(seq), position: 2 * seq, ..Count::default() };
        (1..15_000).for_each(|n| checkpoint.counts.set(ProducerId::of(&n.to_string()), count(n)));
        checkpoint.send(&key(), Session(0), None, &mut outbox);
        let piece = |call| {
            let MeshCall::Send { item, .. } = call else { return None };
            let Item { kind: Kind::Piece(piece), body, .. } = Item::decode(&item.join()).ok()? else { return None };
            Some((piece, body))
        };
        (checkpoint, std::iter::from_fn(|| piece(outbox.pop()?)).collect())
    }

    fn assemble(pieces: &[(Piece, Bytes)], order: &[usize], signer: &SecretKey) -> Result<Vec<Checkpoint>, Broken> {
        let (mut assembly, signer) = (Assembly::default(), signer.public().signing);
        order
            .iter()
            .filter_map(|&at| assembly.add(pieces[at].0.clone(), &pieces[at].1, &[signer]).transpose())
            .collect()
    }

    #[test]
    fn repeats_are_ignored_and_a_gap_is_not() {
        let (checkpoint, pieces) = in_three_pieces();
        assert_eq!(assemble(&pieces, &[0, 0, 1, 0, 2, 0, 1, 2], &key()), Ok(vec![checkpoint]));
        assert_eq!(assemble(&pieces, &[0, 2], &key()), Err(Broken));
    }

    /// A later version's fields may reverse the stream, which no end must overlook.
    #[test]
    fn a_tagged_field_of_an_unknown_kind_is_refused() {
        let checkpoint = Checkpoint::origin(StreamId([2; 16]));
        assert!(decode::<Checkpoint>(&encode(&(&checkpoint, 1u16, vec![1u8; 4]))).is_err());
    }

    #[test]
    fn only_what_the_far_end_signed_is_adopted() {
        let (_, mut pieces) = in_three_pieces();
        assert_eq!(assemble(&pieces, &[0, 1, 2], &SecretKey::from_seed([3; 32])), Err(Broken));
        pieces[1].1 = vec![0; PIECE_BYTES].into();
        assert_eq!(assemble(&pieces, &[0, 1, 2], &key()), Err(Broken));
    }
}
