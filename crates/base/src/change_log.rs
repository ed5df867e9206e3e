//! The membership log: [`Change`]s, cut into blocks that the root signs. Anybody can carry it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BadSignature, Change, Charter, PublicKey, SecretKey, Signable, Signed, Verified, encode};

const FILE_MAGIC: &[u8] = b"scree membership 1\n";

/// Small, so that a node holds little of a stranger's before it can check a signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// Of the log that ends with this block.
    pub position: Position,
    previous_digest: [u8; 32],
    ends_change: bool,
    bytes: Vec<u8>,
}

impl Block {
    pub const BYTES_MAX: usize = 4096;
}

impl Signable for Block {
    const TAG: &'static str = "scree 1 membership block";
}

/// How far a log goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// The serial of its first change, which needs no earlier one.
    pub volume: u64,
    /// Of its last block.
    pub serial: u64,
    pub blocks: u32,
}

/// It only goes forward: by its next block, or by the first of a volume that is newer than all that it has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChangeLog {
    blocks: Vec<Arc<Signed<Block>>>,
    digest: [u8; 32],
    bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadLog {
    #[error("it is not a whole membership log that this version can read")]
    Malformed,
    #[error("it is not signed by this mesh's root key")]
    Forged,
    #[error("it is an old one, since serial {0} has been published")]
    Old(u64),
    #[error("it contradicts what has been published up to serial {0}")]
    Forked(u64),
}

impl ChangeLog {
    pub fn from_file(file: &[u8], root: &PublicKey) -> Result<ChangeLog, BadLog> {
        let (mut log, mut rest) = (ChangeLog::default(), file.strip_prefix(FILE_MAGIC).ok_or(BadLog::Malformed)?);
        while !rest.is_empty() {
            let block = Signed::<Block>::deserialize(&mut rest).map_err(|_| BadLog::Malformed)?;
            let is_in_place = block.unverified().position.blocks as usize == log.blocks.len() + 1;
            if !is_in_place || !log.accept(block, root).map_err(|_| BadLog::Forged)? {
                return Err(BadLog::Malformed);
            }
        }
        if log.whole_blocks().len() == log.blocks.len() { Ok(log) } else { Err(BadLog::Malformed) }
    }

    /// Leaves out a change that has not come whole.
    pub fn to_file(&self) -> Vec<u8> {
        FILE_MAGIC.iter().copied().chain(self.whole_blocks().iter().flat_map(|block| encode(&**block))).collect()
    }

    pub fn sign(&mut self, change: &Change, root: &SecretKey) {
        let (bytes, serial) = (encode(change), change.edition.serial);
        let volume = if self.blocks.is_empty() { serial } else { self.position().volume };
        let mut pieces = bytes.chunks(Block::BYTES_MAX).peekable();
        while let Some(piece) = pieces.next() {
            let position = Position { volume, serial, blocks: self.position().blocks + 1 };
            let (previous_digest, ends_change) = (self.digest, pieces.peek().is_none());
            self.push(root.sign(Block { position, previous_digest, ends_change, bytes: piece.to_vec() }));
        }
    }

    /// Returns whether it has taken the block. Only one that fits costs the check of a signature.
    pub fn accept(&mut self, signed: Signed<Block>, root: &PublicKey) -> Result<bool, BadSignature> {
        let block = signed.unverified();
        let begins_volume = block.position.blocks == 1;
        let is_newer = block.position.volume > self.position().serial;
        if !(if begins_volume { is_newer } else { block.previous_digest == self.digest }) {
            return Ok(false);
        }
        signed.clone().verify(root)?;
        if begins_volume {
            *self = ChangeLog::default();
        }
        self.push(signed);
        Ok(true)
    }

    /// Whether a node that has this log would take all of `next`.
    pub fn check_succession(&self, next: &ChangeLog) -> Result<(), BadLog> {
        let (own, serial) = (self.position(), self.serial());
        if next.position().volume > own.serial || next.blocks.starts_with(&self.blocks) {
            Ok(())
        } else if next.serial() < own.volume || self.blocks.starts_with(&next.blocks) {
            Err(BadLog::Old(serial))
        } else {
            Err(BadLog::Forked(serial))
        }
    }

    /// Those that a log at `position` would take.
    pub fn blocks_after(&self, position: Position) -> impl Iterator<Item = &Signed<Block>> {
        let first = match self.position().volume {
            volume if volume == position.volume => position.blocks as usize,
            volume if volume > position.serial => 0,
            _ => self.blocks.len(),
        };
        self.blocks.iter().skip(first).map(|block| &**block)
    }

    pub fn position(&self) -> Position {
        self.blocks.last().map(|block| block.unverified().position).unwrap_or_default()
    }

    /// Of its last whole change, or 0.
    pub fn serial(&self) -> u64 {
        self.whole_blocks().last().map_or(0, |block| block.unverified().position.serial)
    }

    /// It covers all blocks.
    pub fn digest(&self) -> [u8; 32] {
        self.digest
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What follows the known fields of a change is for later versions.
    pub fn changes(&self) -> impl Iterator<Item = Change> {
        self.whole_blocks().split_inclusive(|block| block.unverified().ends_change).map_while(|blocks| {
            let pieces: Vec<_> = blocks.iter().map(|block| &block.unverified().bytes[..]).collect();
            Change::deserialize(&mut &pieces.concat()[..]).ok()
        })
    }

    /// Brings a charter up to date. This log must have been checked against the charter's own root key.
    pub fn amend(&self, charter: Verified<Charter>) -> Verified<Charter> {
        match self.changes().filter(|change| change.edition.serial > charter.edition.serial).reduce(Change::then) {
            Some(change) => charter.derive(|old| change.apply(old)),
            None => charter,
        }
    }

    fn whole_blocks(&self) -> &[Arc<Signed<Block>>] {
        &self.blocks[..self.blocks.iter().rposition(|block| block.unverified().ends_change).map_or(0, |last| last + 1)]
    }

    fn push(&mut self, block: Signed<Block>) {
        let bytes = encode(&block);
        (self.digest, self.bytes) = (blake3::hash(&bytes).into(), self.bytes + bytes.len());
        self.blocks.push(block.into());
    }
}
