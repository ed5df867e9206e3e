//! What the two ends say to each other: statuses, of which only the newest matters, and items, which all do.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Incarnation, Lane, Malformed, PerLane, Rope, Signable, Signed};
pub use scree_group::{Introduction, RecoveryEpoch};
use scree_log::Spans;

pub use crate::recovery::admission::{Assurance, FarAnchor, Testimony, Tip};
pub use crate::recovery::anchored::{Holder, Predecessor};
pub use crate::recovery::lineage::{Generation, Lineage};
pub use crate::recovery::overrule::{Order, Pairing, Release, Shown};
pub use crate::recovery::reused::{Reused, RollbackId};
use crate::recovery::writer_epochs::WriterEpoch;
pub use crate::retention::{Limits, Watermarks};
use crate::{Digest, Mark, Receipt, Revision, ShortDigest, Stop, StreamId};

/// The version of all that follows. The mesh derives the ends' shared key from it, so other versions are never decoded.
pub const DIALECT: &str = ", stream 6";

/// A sender's bid for the stream. The receiver serves only the highest that it has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    pub epoch: u64,
    pub incarnation: Incarnation,
}

/// A random number of the receiver's. It is first a challenge, then the name of the session that answered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Session(pub u128);

/// An incarnation, in the little room that a status has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IncarnationId([u8; 4]);

impl IncarnationId {
    pub fn of(incarnation: Incarnation) -> IncarnationId {
        let bytes = scree_base::encode(&incarnation);
        IncarnationId(std::array::from_fn(|index| bytes[index]))
    }
}

/// Who has written a status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Speaker {
    /// Its data folder's, or else its anchor's.
    pub stream: Option<StreamId>,
    pub holder: Holder,
    /// An operator has told it to take its end, whichever machine had that.
    pub is_overruled: bool,
    /// Unless it is a lone end.
    pub group: Option<Introduction>,
}

impl Speaker {
    pub fn is_of_other_stream(self, other: Speaker) -> bool {
        self.stream.zip(other.stream).is_some_and(|(own, other)| own != other)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SenderStatus {
    pub speaker: Speaker,
    pub claim: Option<Claim>,
    pub standing: Option<Standing>,
    /// Stops the receiver whose challenge this is, since another machine has its place.
    pub dismissed: Option<Session>,
    /// Messages have waited seconds for their receipts.
    pub is_late: bool,
}

/// Asks for a new session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub ballot: Ballot,
    pub challenge: Session,
    /// How many sessions this incarnation has had. With the ballot's incarnation it is the sender's nonce.
    pub turn: u32,
    /// The last generation that the sender's anchor has noted.
    pub anchor: Generation,
    /// The last that it knows the receiver's to have noted.
    pub confirmed: Generation,
}

impl Claim {
    pub fn generation(&self) -> Generation {
        Generation { epoch: self.ballot.epoch, turn: self.turn }
    }
}

/// The sender's side of a session.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    pub session: Session,
    pub generation: Generation,
    pub verdict: Verdict,
    /// The sender's folder and its anchor have this session's generation. No batch is sent before that.
    pub is_anchored: bool,
    /// The session begins with a [`Kind::Confirmations`].
    pub offers_confirmations: bool,
    /// The last that it has synced.
    pub revision: Option<Revision>,
    /// For a receiver's group that has started cold.
    pub recovery_epoch: Option<RecoveryEpoch>,
    pub echo: Echo,
    /// How many of the receiver's items had arrived by each lane's last probe.
    pub probed: PerLane<u64>,
    pub holdings: Holdings,
    pub inquiry: Option<Inquiry>,
}

/// An end that hears its own count come back knows that the far end was in this session after it had asked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Echo {
    pub senders: u32,
    pub receivers: u64,
}

/// What the sender made of the receiver's log beside its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// The sender is behind, and asks for the receiver's checkpoint, provided that this comes after its own `saved` mark.
    /// If that is too old to tell, it takes an operator's word.
    Behind { partial: Option<Partial>, saved: Option<Mark>, is_pairing_chosen: bool },
    /// The receiver's disk is a backup. It is to drop its unconfirmed tail, and start over.
    Rewind,
    /// The logs agree.
    Open(Extent),
    /// With what an overrule would accept, if anything.
    Stopped(Stop, Option<Shown>),
    /// An operator has given up the damaged end of the receiver's log. It is to drop that, and start over.
    GiveUp,
}

/// How far the stream can have got before this session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    /// No producer has been told that more is saved.
    pub saved_max: u64,
    /// No reader has seen more.
    pub head: u64,
    /// The receiver's folder is seen to be old. It joins this generation only once it has all up to `head`.
    pub is_far_old: bool,
    pub far_anchor: FarAnchor,
    /// For the receiver's anchor to remember.
    pub output: Tip,
    pub reused: Option<Reused>,
    pub requires_bookmarks: bool,
}

impl Extent {
    pub fn has_far_forgotten(self) -> bool {
        matches!(self.far_anchor, FarAnchor::HasForgotten | FarAnchor::FollowsRollbacks(_))
    }

    /// A new sender may not know what was saved, but a sound anchor at the receiver has seen it all.
    pub fn saved_by_anchor(self, is_receiver_lone: bool) -> Option<u64> {
        (!self.has_far_forgotten() && (!self.is_far_old || is_receiver_lone)).then_some(self.output.position)
    }

    /// Readers are held until the receiver has this, unless it takes them to make room. An old folder catches up in full.
    pub fn due(self) -> u64 {
        if self.is_far_old { self.head } else { self.saved_max }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiverStatus {
    pub speaker: Speaker,
    pub promised: Option<Ballot>,
    /// The last ballot under which it has agreed with a sender. Only this fences another.
    pub agreed: Option<Ballot>,
    /// Stops this incarnation of a sender, whose key has served with another anchor.
    pub dismissed: Option<IncarnationId>,
    pub challenge: Session,
    /// The last session of this incarnation.
    pub granted: Option<Generation>,
    /// To the holder of `promised`.
    pub grant: Option<Grant>,
}

impl ReceiverStatus {
    pub fn highest_epoch(&self) -> u64 {
        self.promised.max(self.agreed).map_or(0, |ballot| ballot.epoch)
    }
}

/// The receiver's side of a session.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub session: Session,
    /// `None` on an empty disk.
    pub receipt: Option<Signed<Receipt>>,
    /// The last position in its files. It is past the receipt if damage lies between, and before it if they end in a hole.
    pub reach: u64,
    /// Its log ends in a write that nothing vouches for, and no sender has agreed with that since the start. A backup
    /// can hold a write that the original lost in a power cut, and that the stream then went on without.
    pub has_unconfirmed_tail: bool,
    /// Of the sender's incarnation that wrote the receipt's position.
    pub writer_epoch: Option<WriterEpoch>,
    /// A start would hide part of what the receipt covers from readers, so it does not count as saved yet.
    pub is_hiding: bool,
    /// Of the last sender that its data folder is known to have agreed with.
    pub agreed_epoch: u64,
    /// With the lineage as its disks have it.
    pub testimony: Testimony,
    /// It has heard that this session is open, has synced that, and has the newest list of refused readers.
    pub is_open: bool,
    /// For a sender's group that has started cold.
    pub recovery_epoch: Option<RecoveryEpoch>,
    pub predecessor: Predecessor,
    pub echo: Echo,
    /// Every named reader has confirmed this position.
    pub confirmed: u64,
    pub limits: Limits,
    /// No reader is served, or some have yet to have their chance at what those would let go. Nothing ages meanwhile.
    pub holds_pruning: bool,
    pub remark: Remark,
    pub partial: Option<Partial>,
    /// How many of the sender's items had arrived by each lane's last probe.
    pub probed: PerLane<u64>,
    pub holdings: Holdings,
}

/// The two share their room in a status that has none to spare. Nothing is asked of a stream that has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Remark {
    None,
    Stop(Stop),
    Inquiry(Inquiry),
}

/// One end's questions about the other's copies, and its answer to the other's last. Each session counts anew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inquiry {
    pub asked: u32,
    pub answered: u32,
    pub condition: Condition,
}

/// Of all the copies at one end. The gravest that holds is given, and they are in that order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Condition {
    /// Each is whole, synced and current.
    Sound,
    /// Of this stream. But its members differ in which others they know of.
    OtherStreams,
    #[default]
    Unconfirmed,
    /// This end, or the other as this one sees it, is yet to be backfilled.
    OneCopy,
    /// Messages that the sender accepted seconds ago are still unsaved.
    Behind,
    /// Anything else that puts a copy in doubt.
    Troubled,
    MemberIncomplete,
    MemberAbsent,
    DiskFails,
}

/// The front of a checkpoint, which earlier sessions have brought.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Partial {
    /// Of the whole.
    pub digest: ShortDigest,
    pub pieces: u16,
}

/// What either end says about the saved part of its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    pub watermarks: Watermarks,
    pub holes: Holes,
    pub loss: Option<Loss>,
    pub want: Option<Want>,
    /// Of the refused readers on its disk.
    pub refusals_version: u32,
}

/// What an end lacks, other than what this session has found to be lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Holes {
    #[default]
    None,
    /// It may ask for any position.
    Open,
    /// Only positions that the far end has answered for, and that some disk fails to read or has only in unproven files.
    Unreadable,
}

/// The first span of the saved positions that both ends lack, and how many there are in all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    pub first: u64,
    pub last: u64,
    pub messages: u64,
}

/// Asks for the batches that cover some positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Want {
    /// Rises with each new want, which voids the earlier ones. Under one id the other fields never fall.
    pub id: u32,
    pub first: u64,
    pub last: u64,
    /// How much may be sent for it in all, so far.
    pub credit_bytes: u64,
}

pub struct Item {
    pub session: Session,
    /// How many this end has sent before it in the session and in its lane, probes aside.
    pub number: u64,
    pub kind: Kind,
    pub body: Bytes,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// The body is the next batch of the stream, and has this digest. A sender that is resumed from a snapshot of its
    /// memory sends other data at the same offsets, and relays could make one item out of both.
    Batch(Digest),
    /// The body is part of a checkpoint.
    Piece(Piece),
    /// The body is a batch that was wanted, or empty if the far end lacks these positions too.
    Backfill(Backfill),
    /// Has no body. It shows whether the items before it in this lane have all arrived.
    Probe(Lane),
    /// The body lists the refused readers, of which the far end has an older version.
    Refusals,
    /// The body is a batch within the receiver's reach, which is damaged at both ends.
    Bridge,
    /// The sender has no more of those. The receiver goes on as far as it can and ends the session, or else stops so.
    Bridged(Stop),
    /// Has no body. Some of what this end has answered that it lacks has turned out to be intact, for this often.
    Found(u32),
    /// The body says how long ago positions were saved, for an end that is being backfilled with them.
    Ages,
    /// Has no body. The backfills before it were withdrawn, and need not arrive.
    Withdrawn,
    /// The body says how far each named reader has confirmed.
    Confirmations,
    /// Has no body. The sender is to keep this.
    Revision(Revision),
    /// The body is what the receiver is to keep for the sender, or what it keeps.
    Deposit,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub seal: Signed<Seal>,
    pub offset: u64,
}

/// What an endpoint signs when it hands over a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub(crate) bytes: u64,
    pub(crate) digest: Digest,
}

impl Signable for Seal {
    const TAG: &'static str = "scree 1 checkpoint";
}

/// Answers for the positions from `first` to `last` of one want.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Backfill {
    pub want: u32,
    pub first: u64,
    pub last: u64,
    /// The supplier's. An item can overtake the status, and what was pruned must not be taken for lost.
    pub watermarks: Watermarks,
    /// As in [`Kind::Found`], which can overtake this item in turn.
    pub finds: u32,
    /// Why the body is empty, although these positions may not be lost.
    pub excuse: Option<Excuse>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Excuse {
    /// A disk that may have them fails to read them. Ask again.
    Unreadable,
    /// Some files have them, but nothing shows that those are the stream's. A [`Kind::Found`] tells of a change.
    Unproven,
}

impl Backfill {
    /// Shortens an answer without a body, so that one excuse holds for all of it or none does.
    pub(crate) fn excuse_with(&mut self, unreadable: &Spans, unproven: &Spans) {
        for (spans, excuse) in [(unproven, Excuse::Unproven), (unreadable, Excuse::Unreadable)] {
            match spans.at_or_after(self.first) {
                Some(span) if span.first <= self.first => {
                    self.last = self.last.min(span.last);
                    self.excuse = self.excuse.filter(|&it| it == Excuse::Unreadable).or(Some(excuse));
                }
                Some(span) => self.last = self.last.min(span.first - 1),
                None => {}
            }
        }
    }

    pub(crate) fn is_deferred(&self) -> bool {
        self.excuse == Some(Excuse::Unreadable)
    }
}

impl Kind {
    /// A backfill answers a want and depends on no other item, so it need not keep its place among them.
    pub fn lane(&self) -> Lane {
        match self {
            Kind::Backfill(_) | Kind::Withdrawn => Lane::Bulk,
            Kind::Probe(lane) => *lane,
            _ => Lane::Live,
        }
    }
}

impl Item {
    pub fn encode(self) -> Rope {
        Rope::from_iter([scree_base::encode(&(self.session, self.number, self.kind)).into(), self.body])
    }

    pub fn decode(bytes: &Bytes) -> Result<Item, Malformed> {
        let mut rest = &bytes[..];
        let (session, number, kind) = BorshDeserialize::deserialize(&mut rest).map_err(|_| Malformed)?;
        Ok(Item { session, number, kind, body: bytes.slice_ref(rest) })
    }
}
