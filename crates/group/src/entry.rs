//! What the log is made of.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::Incarnation;
use scree_log::{RECORD_BYTES_MAX, Span};

use crate::limits::{ENTRY_OVERHEAD_BYTES, NOTE_BYTES_MAX, NUMBER_MAX, RECOVERY_EPOCH_MAX, STATE_BYTES_MAX};

/// The log as it stands after an entry. Two logs with one point are equal up to there, which index and term alone
/// do not show: after a majority has lost its disks, a term can be won twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Point {
    pub index: u64,
    pub term: u64,
    /// Of the stream's last message.
    pub position: u64,
    /// The recovery epoch that was granted after the last cold election, or 0.
    pub granted: u32,
    /// Of all entries so far. It guards against accidents, and not against a member that lies.
    pub digest: u64,
    /// From a cold election until the log is renewed, the rank that it had before.
    pub inherited: Option<Rank>,
}

/// The last entry of a log that the far end had agreed with. Elections compare that first, since old or empty disks can
/// win any number of terms among themselves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Rank {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub point: Point,
    pub kind: Kind,
    pub body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// The application's next `count` messages. Only these are stored in segments.
    Batch { count: u32 },
    /// Something small and rare of the application's, such as a session.
    Note,
    /// The body replaces the application's state, and the stream goes on after `position`. Once it is committed it
    /// becomes the snapshot, and only then may a batch follow.
    Adopt { position: u64 },
    /// The first of each term. Its random `id` sets the digest apart from that of any other winner's.
    Elected { term: u64, id: u64, is_cold: bool },
    /// It was proposed after this incarnation began. So an incarnation that holds it has all that its seat ever helped
    /// to commit.
    Join(Incarnation),
    /// The far end has granted this number.
    RecoveryEpoch(u32),
    /// The same as a cold [`Kind::Elected`], which only logs of format 4 have, but the log keeps its [`Rank`].
    ElectedCold { term: u64, id: u64 },
}

/// The application's state at a committed point.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    pub point: Point,
    pub state: Bytes,
}

/// What the application says of the log at a commit marker. Each member may keep that outside its folder.
pub type Label = [u8; 432];

pub fn recovery_epoch_of(term: u64) -> u32 {
    (term >> 32) as u32
}

impl Rank {
    pub fn recovery_epoch(self) -> u32 {
        recovery_epoch_of(self.term)
    }
}

impl Point {
    /// The entry that follows, or `None` if no log may go on so.
    pub fn next(self, kind: Kind, body: Bytes) -> Option<Entry> {
        let mut point = Point { index: self.index + 1, ..self };
        let is_valid = match kind {
            Kind::Batch { count } => {
                point.position += u64::from(count);
                count > 0 && body.len() <= RECORD_BYTES_MAX
            }
            Kind::Note => body.len() <= NOTE_BYTES_MAX,
            Kind::Adopt { position } => {
                point.position = position;
                body.len() <= STATE_BYTES_MAX
            }
            Kind::Elected { term, is_cold, .. } => {
                (point.term, point.granted) = (term, if is_cold { 0 } else { self.granted });
                point.inherited = self.inherited.filter(|_| !point.is_renewed());
                term > self.term && body.is_empty()
            }
            Kind::ElectedCold { term, .. } => {
                (point.term, point.granted, point.inherited) = (term, 0, Some(self.rank()));
                term > self.term && body.is_empty()
            }
            Kind::Join(_) => body.is_empty(),
            Kind::RecoveryEpoch(number) => {
                point.granted = number;
                number > recovery_epoch_of(self.term).max(self.granted) && body.is_empty()
            }
        };
        // A CRC of the body is many times faster than a hash of it.
        let mut hasher = blake3::Hasher::new();
        (self.digest, kind, body.len() as u64, crc32fast::hash(&body)).serialize(&mut hasher).expect("it is memory");
        point.digest = u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32"));
        (is_valid && point.is_valid()).then_some(Entry { point, kind, body })
    }

    pub(crate) fn is_valid(self) -> bool {
        self.index.max(self.term).max(self.position) <= NUMBER_MAX
            && self.granted <= RECOVERY_EPOCH_MAX
            && (self.index.min(self.term) > 0 || self == Point::default())
    }

    /// Its term is of a recovery epoch that was granted after the last cold election.
    pub fn is_renewed(self) -> bool {
        (1..=recovery_epoch_of(self.term)).contains(&self.granted)
    }

    /// Whether this log has all that was committed of the one that ends in `other`. Raft promises that only
    /// within a recovery epoch, since a majority's disks may have gone back between two.
    pub(crate) fn supersedes(self, other: Point) -> bool {
        self.recovery_epoch() > 0 && self.recovery_epoch() == other.recovery_epoch() && self.rank() >= other.rank()
    }

    /// The last in which this log could take batches, or 0.
    pub fn recovery_epoch(self) -> u32 {
        let is_known = self.is_renewed() || self.inherited.is_some();
        if is_known { self.rank().recovery_epoch() } else { 0 }
    }

    pub fn rank(self) -> Rank {
        self.inherited.unwrap_or(Rank { term: self.term, index: self.index })
    }

    /// The far end has not agreed with this log since its last cold election.
    pub(crate) fn is_provisional(self) -> bool {
        self.granted == 0
    }
}

/// Set in a stored `granted` if an inherited rank follows the digest.
const HAS_INHERITED: u32 = 1 << 31;
const _: () = assert!(RECOVERY_EPOCH_MAX < HAS_INHERITED);

impl BorshSerialize for Point {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let granted = self.granted | self.inherited.map_or(0, |_| HAS_INHERITED);
        (self.index, self.term, self.position, granted, self.digest).serialize(writer)?;
        self.inherited.iter().try_for_each(|rank| rank.serialize(writer))
    }
}

impl BorshDeserialize for Point {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Point> {
        let (index, term, position, granted, digest) = <(_, _, _, u32, _)>::deserialize_reader(reader)?;
        let inherited = (granted & HAS_INHERITED != 0).then(|| Rank::deserialize_reader(reader)).transpose()?;
        Ok(Point { index, term, position, granted: granted & !HAS_INHERITED, digest, inherited })
    }
}

impl Entry {
    /// The positions of a batch.
    pub fn span(&self) -> Option<Span> {
        let Kind::Batch { count } = self.kind else { return None };
        Some(Span::new(self.point.position + 1 - u64::from(count), self.point.position))
    }

    pub(crate) fn bytes(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.body.len()
    }
}

impl Snapshot {
    /// That of a folder which holds no stream.
    pub fn is_blank(&self) -> bool {
        self.point.index == 0
    }
}
