//! The membership log: [`Change`]s, cut into blocks that the root signs. Anybody can carry it.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BadSignature, Change, Charter, Lineage, NodeId, PublicKey, SecretKey, Shelf, Shelved, Signable, Signed, Verified,
    decode, encode,
};

const FILE_MAGIC: &[u8] = b"scree membership 1\n";
/// So much of a log stays in memory even if it has a shelf.
const HELD_BYTES_MAX: usize = 1 << 20;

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

impl Position {
    /// Whether a log that goes so far has blocks which one at `other` would take.
    pub fn extends(self, other: Position) -> bool {
        if self.volume == other.volume {
            self.blocks > other.blocks
        } else {
            self.blocks > 0 && self.volume > other.serial
        }
    }
}

/// It only goes forward: by its next block, or by the first of a volume that is newer than all that it has.
#[derive(Clone, Debug, Default)]
pub struct ChangeLog {
    blocks: Vec<Entry>,
    bytes: usize,
    shelf: Option<Arc<dyn Shelf>>,
}

/// A signed block that has been checked.
#[derive(Clone, Debug)]
struct Entry {
    position: Position,
    ends_change: bool,
    digest: [u8; 32],
    encoded: Arc<dyn Shelved>,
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
    /// An empty log whose blocks go to the shelf once it is long.
    pub fn on_shelf(shelf: Arc<dyn Shelf>) -> ChangeLog {
        ChangeLog { shelf: Some(shelf), ..ChangeLog::default() }
    }

    pub fn from_file(file: &[u8], root: &PublicKey) -> Result<ChangeLog, BadLog> {
        ChangeLog::default().read_file(file, root)
    }

    /// Fills an empty log.
    pub fn read_file(mut self, mut file: impl BufRead, root: &PublicKey) -> Result<ChangeLog, BadLog> {
        if !<[u8; FILE_MAGIC.len()]>::deserialize_reader(&mut file).is_ok_and(|magic| magic == FILE_MAGIC) {
            return Err(BadLog::Malformed);
        }
        while !file.fill_buf().is_ok_and(<[u8]>::is_empty) {
            let block = Signed::<Block>::deserialize_reader(&mut file).map_err(|_| BadLog::Malformed)?;
            let is_in_place = block.unverified().position.blocks as usize == self.blocks.len() + 1;
            if !is_in_place || !self.accept(block, root).map_err(|_| BadLog::Forged)? {
                return Err(BadLog::Malformed);
            }
        }
        if self.whole_blocks().len() == self.blocks.len() { Ok(self) } else { Err(BadLog::Malformed) }
    }

    /// For a log that has no shelf.
    pub fn to_file(&self) -> Vec<u8> {
        let mut file = Vec::new();
        self.write_file(&mut file).expect("it is all in memory");
        file
    }

    /// Leaves out a change that has not come whole.
    pub fn write_file(&self, file: &mut dyn Write) -> io::Result<()> {
        file.write_all(FILE_MAGIC)?;
        self.whole_blocks().iter().try_for_each(|entry| file.write_all(&encode(&entry.block()?)))
    }

    pub fn sign(&mut self, change: &Change, root: &SecretKey) {
        let (bytes, serial) = (encode(change), change.edition.serial);
        let volume = if self.blocks.is_empty() { serial } else { self.position().volume };
        let mut pieces = bytes.chunks(Block::BYTES_MAX).peekable();
        while let Some(piece) = pieces.next() {
            let position = Position { volume, serial, blocks: self.position().blocks + 1 };
            let (previous_digest, ends_change) = (self.digest(), pieces.peek().is_none());
            self.push(root.sign(Block { position, previous_digest, ends_change, bytes: piece.to_vec() }));
        }
    }

    /// Returns whether it has taken the block. Only one that fits costs the check of a signature.
    pub fn accept(&mut self, signed: Signed<Block>, root: &PublicKey) -> Result<bool, BadSignature> {
        let block = signed.unverified();
        let begins_volume = block.position.blocks == 1;
        let is_newer = block.position.volume > self.position().serial;
        if !(if begins_volume { is_newer } else { block.previous_digest == self.digest() }) {
            return Ok(false);
        }
        signed.clone().verify(root)?;
        if begins_volume {
            (self.blocks, self.bytes) = (Vec::new(), 0);
        }
        self.push(signed);
        Ok(true)
    }

    /// Whether a node that has this log would take all of `next`.
    pub fn check_succession(&self, next: &ChangeLog) -> Result<(), BadLog> {
        let (own, serial) = (self.position(), self.serial());
        if next.position().volume > own.serial || next.starts_with(self) {
            Ok(())
        } else if next.serial() < own.volume || self.starts_with(next) {
            Err(BadLog::Old(serial))
        } else {
            Err(BadLog::Forked(serial))
        }
    }

    /// Those that a log at `position` would take.
    pub fn blocks_after(&self, position: Position) -> impl Iterator<Item = Signed<Block>> {
        let first = match self.position().volume {
            volume if volume == position.volume => position.blocks as usize,
            volume if volume > position.serial => 0,
            _ => self.blocks.len(),
        };
        self.blocks.iter().skip(first).map_while(|entry| entry.block().ok())
    }

    pub fn position(&self) -> Position {
        self.blocks.last().map(|entry| entry.position).unwrap_or_default()
    }

    /// Of its last whole change, or 0.
    pub fn serial(&self) -> u64 {
        self.whole_blocks().last().map_or(0, |entry| entry.position.serial)
    }

    /// It covers all blocks.
    pub fn digest(&self) -> [u8; 32] {
        self.blocks.last().map(|entry| entry.digest).unwrap_or_default()
    }

    /// What that was at the end of each whole change.
    pub fn digests(&self) -> impl Iterator<Item = [u8; 32]> {
        self.blocks.iter().filter(|entry| entry.ends_change).map(|entry| entry.digest)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn changes(&self) -> impl Iterator<Item = Change> {
        self.readers().map_while(|(_, mut reader)| Change::read_whole(&mut reader).ok())
    }

    /// Of its last whole change. A key that has been restored is still among the withdrawn ones.
    pub fn lineage(&self) -> io::Result<Lineage> {
        self.readers().try_fold(Lineage::default(), |mut sum, (serial, mut reader)| {
            sum.extend(Change::read_whole(&mut reader)?.lineage.or_serial(serial));
            Ok(sum)
        })
    }

    /// Brings a charter up to date, unless the shelf fails. Where the two disagree, the log holds. It must have been
    /// checked against the charter's own root key.
    pub fn amend(&self, charter: Verified<Charter>) -> Verified<Charter> {
        let amended = (self.serial() >= charter.edition.serial).then(|| self.apply_through(self.serial(), &charter));
        match amended.flatten().filter(|it| it.edition != charter.edition || !it.says_same(&charter)) {
            Some(amended) => charter.derive(|_| amended),
            None => charter,
        }
    }

    /// Whether a charter says all that this log had said by that serial, if it has that serial.
    pub fn agrees_with(&self, charter: &Charter) -> bool {
        let serial = charter.edition.serial;
        self.whole_blocks().iter().all(|entry| entry.position.serial != serial)
            || self.apply_through(serial, charter).is_some_and(|amended| amended.says_same(charter))
    }

    fn apply_through(&self, last_serial: u64, charter: &Charter) -> Option<Charter> {
        let sum = |wanted: &dyn Fn(NodeId) -> bool| {
            let readers = self.readers().filter(|&(serial, _)| serial <= last_serial);
            let changes = readers.map(|(_, mut reader)| Change::read(&mut reader, &wanted));
            changes.reduce(|sum, next| Ok(sum?.then(next?)))?.ok()
        };
        // A relay first finds out who its neighbours are, so as to hold nothing of the rest of the mesh.
        let of_relay = |own| {
            let links = sum(&|node| node == own)?.links.remove(&own);
            let links = BTreeSet::from_iter(links.as_deref().unwrap_or(charter.links()));
            sum(&|node| node == own || !node.is_relay() || links.contains(&node))
        };
        Some(if charter.node.is_relay() { of_relay(charter.node) } else { sum(&|_| true) }?.apply(charter))
    }

    /// For each whole change, with its serial.
    fn readers(&self) -> impl Iterator<Item = (u64, impl BufRead)> {
        let changes = self.whole_blocks().split_inclusive(|entry| entry.ends_change);
        changes.map(|entries| (entries[0].position.serial, BufReader::new(Pieces { entries, piece: VecDeque::new() })))
    }

    fn starts_with(&self, other: &ChangeLog) -> bool {
        let last = other.blocks.len().checked_sub(1);
        last.is_none_or(|last| self.blocks.get(last).is_some_and(|entry| entry.digest == other.digest()))
    }

    fn whole_blocks(&self) -> &[Entry] {
        &self.blocks[..self.blocks.iter().rposition(|entry| entry.ends_change).map_or(0, |last| last + 1)]
    }

    fn push(&mut self, block: Signed<Block>) {
        let (bytes, &Block { position, ends_change, .. }) = (encode(&block), block.unverified());
        self.bytes += bytes.len();
        let shelved = self.shelf.as_ref().filter(|_| self.bytes > HELD_BYTES_MAX).and_then(|shelf| shelf.put(&bytes));
        let digest = blake3::hash(&bytes).into();
        self.blocks.push(Entry { position, ends_change, digest, encoded: shelved.unwrap_or_else(|| Arc::new(bytes)) });
    }
}

impl PartialEq for ChangeLog {
    fn eq(&self, other: &ChangeLog) -> bool {
        self.digest() == other.digest()
    }
}

impl Entry {
    fn block(&self) -> io::Result<Signed<Block>> {
        let bytes = self.encoded.read().filter(|bytes| blake3::hash(bytes) == self.digest);
        bytes
            .and_then(|bytes| decode(&bytes).ok())
            .ok_or_else(|| io::Error::other("the disk has lost one of its blocks"))
    }
}

/// The bytes of one change, a block at a time.
struct Pieces<'a> {
    entries: &'a [Entry],
    piece: VecDeque<u8>,
}

impl Read for Pieces<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.piece.is_empty()
            && let Some(entry) = self.entries.split_off_first()
        {
            self.piece.extend(&entry.block()?.unverified().bytes);
        }
        self.piece.read(buffer)
    }
}
