//! What an end's anchor remembers of its sessions, and how that gets to the disks.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::PublicKey;
use scree_group::{Introduction, RecoveryEpoch, Roster, Witness};

use super::admission::{Ancestry, Assurance, Meeting, Terms, Testimony, Tip};
use super::lineage::{Generation, Lineage};
use super::overrule::Overrule;
use super::reused::Reused;
use crate::Role;

/// The front of a public key. Keys that share it count as one, which can only refuse a replacement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyId([u8; 4]);

impl KeyId {
    pub fn of(key: &PublicKey) -> KeyId {
        KeyId(std::array::from_fn(|index| key.0[index]))
    }
}

/// The machine that speaks for an end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holder {
    /// A random number, drawn when the anchor is made.
    pub anchor_id: [u8; 6],
    pub key: KeyId,
}

impl Holder {
    /// A group whose machines were not noted.
    const GROUP: Holder = Holder { anchor_id: [u8::MAX; 6], key: KeyId([u8::MAX; 4]) };

    /// A group speaks with one voice, whichever member leads. Its key stands for those of the first three seats, since
    /// every majority has one of them and growth leaves them alone. Its id ends in its recovery epoch.
    pub fn of_group(roster: &Roster, recovery_epoch: u32) -> Holder {
        let [low, high, ..] = recovery_epoch.to_le_bytes();
        let mixed = |index: usize| roster.seats.iter().take(3).fold(0, |sum, seat| sum ^ seat.key.0[index]);
        Holder { anchor_id: [!0, !0, !0, !0, low, high], key: KeyId(std::array::from_fn(mixed)) }
    }

    pub fn is_group(self) -> bool {
        self.anchor_id.starts_with(&[!0; 4])
    }
}

/// Whether the sender takes calls without a bookmark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Bookmarks {
    #[default]
    Optional,
    /// Another machine has been the sender, and may still be giving out old counts.
    Required,
    /// An operator has said that no other does. This lasts through the next session's start.
    Waived,
    /// At the receiver, which remembers the demand for a sender that loses all its disks.
    RequiredBySender,
}

/// What the receiver knows of the sender that had its last session, beside the one that asks for the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Predecessor {
    #[default]
    Unknown,
    Same,
    SameAndRequiredBookmarks,
    /// A majority of its machines may have been replaced, and can run on by themselves.
    Replaced,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnchorState {
    /// Zeros until the first start. A group's is [that of its last session](AnchorState::id_of_group).
    pub id: [u8; 6],
    /// The last that this anchor has noted, and the last that the far one is known to have noted too.
    pub generation: Generation,
    pub confirmed: Generation,
    /// The far end's machine in that generation.
    pub partner: Option<Holder>,
    /// How far the stream is known to have been saved or output, and how far this sender has accepted it. Each commit
    /// notes that elsewhere in the anchor, and a start takes those notes in.
    pub output: Tip,
    pub accepted: Tip,
    /// The data folder has had sessions of which this anchor knows nothing, or has taken a checkpoint from such.
    pub has_missed_sessions: bool,
    /// Stands for the last label that has shown a group's log to be old. Stops and orders have come since.
    pub reminded_by: [u8; 12],
    pub overrule: Overrule,
    /// The receiver's counts. The sender's stands in for it if that anchor is lost.
    #[borsh(serialize_with = "Reused::write_stored", deserialize_with = "Reused::read_stored")]
    pub reused: Option<Reused>,
    pub bookmarks: Bookmarks,
    /// The sender's.
    pub ancestry: Ancestry,
    /// What a group at the far end cannot remember for itself, since all of its disks may go back.
    pub witness: Witness,
}

impl AnchorState {
    /// A key dies with its anchor. So another machine may speak for the far end only once the charter has retired the
    /// last one's key.
    pub fn admits(&self, far: Holder, far_keys: &[PublicKey]) -> bool {
        let is_in_office = |partner: &Holder| is_among(partner.key, far_keys);
        self.partner.filter(is_in_office).is_none_or(|partner| partner.anchor_id == far.anchor_id)
    }

    /// Four bytes for the roster, and two for the recovery epoch.
    pub fn id_of_group(Introduction { root, roster, recovery_epoch, .. }: Introduction) -> [u8; 6] {
        let [a, b, c, d] = (u32::from_le_bytes(root) ^ roster as u32).to_le_bytes();
        let [low, high, ..] = recovery_epoch.to_le_bytes();
        [a, b, c, d, low, high]
    }

    /// At the receiver. Replacing a group's majority takes other keys and a cold election.
    pub fn predecessor_of(&self, group: Holder, far_keys: &[PublicKey]) -> Predecessor {
        let Some(partner) = self.partner.filter(|&it| it != Holder::GROUP) else { return Predecessor::Unknown };
        let is_replaced = match partner.is_group() {
            true => partner.key != group.key && partner.anchor_id != group.anchor_id,
            false => !is_among(partner.key, far_keys),
        };
        match self.bookmarks {
            _ if is_replaced => Predecessor::Replaced,
            Bookmarks::RequiredBySender => Predecessor::SameAndRequiredBookmarks,
            _ => Predecessor::Same,
        }
    }

    /// At the sender, as a session opens: whether machines that it has replaced may still be giving out counts.
    ///
    /// Either end's memory can rule that out, and the lack of both never does.
    pub fn may_have_twin(&self, group: Option<Introduction>, meeting: &Meeting, predecessor: Predecessor) -> bool {
        let (has_forgotten, has_far_forgotten) = (meeting.has_sender_forgotten(), meeting.has_receiver_forgotten());
        let Some(id) = group.map(AnchorState::id_of_group) else {
            return has_forgotten || has_far_forgotten && self.generation == Generation::default();
        };
        let is_same_by_own_log = id[..4] == self.id[..4] || id[4..] == self.id[4..];
        match predecessor {
            Predecessor::Replaced => true,
            // Its own log is the first to hear of an operator's word.
            Predecessor::SameAndRequiredBookmarks if has_forgotten => true,
            Predecessor::Unknown if has_forgotten && meeting.receiver.lineage.anchor != Generation::default() => {
                !is_same_by_own_log
            }
            // A site that has only lost its disks has lost its leader too.
            _ => has_far_forgotten && !is_same_by_own_log,
        }
    }

    /// At a cold sender group, whose session anchors nothing. The next one must find the same rollback, though new labels
    /// will by then say that the stream ended where the log does.
    pub fn keep_rollback(&mut self, meeting: &Meeting, terms: &Terms) {
        if terms.rolled_back.is_some() {
            self.output = self.output.max(meeting.sender.output);
        }
        if !meeting.is_end_known() {
            (self.reused, self.has_missed_sessions) =
                (terms.reused, self.has_missed_sessions || meeting.has_sender_forgotten());
        }
    }

    /// At the receiver. It is stored along with the partner, so that no disk has the one without the other.
    pub fn note_senders_demand(&mut self, requires_bookmarks: bool) {
        self.bookmarks = if requires_bookmarks { Bookmarks::RequiredBySender } else { Bookmarks::Optional };
    }

    /// The partner may change its key in the midst of a session.
    pub fn follow_key(&mut self, far: Holder, far_keys: &[PublicKey]) {
        if self.partner.is_some_and(|partner| partner.anchor_id == far.anchor_id) && is_among(far.key, far_keys) {
            self.partner = Some(far);
        }
    }

    /// Once for each session, since each call uses up a number. It must be synced before it is told.
    pub fn grant_recovery_epoch(&mut self, far: Option<Introduction>) -> Option<RecoveryEpoch> {
        self.witness.admit(far?).ok()?
    }

    /// Each end keeps the other's demand too, and a word about its own clients leaves that alone.
    pub fn allowing_plain_clients(self, end: Role) -> AnchorState {
        match end {
            Role::Sender => AnchorState { bookmarks: Bookmarks::Waived, ..self },
            _ => AnchorState {
                reused: self.reused.map(|reused| Reused { allows_plain_clients: true, ..reused }),
                ..self
            },
        }
    }

    /// The leave for plain readers must outlast all of the receiver's disks, so the sender's copy takes it too.
    pub fn follow_leave(&mut self, far: Option<Reused>) {
        if let Some((own, far)) = self.reused.as_mut().zip(far).filter(|(own, far)| own.latest == far.latest) {
            own.allows_plain_clients |= far.allows_plain_clients;
        }
    }

    /// Both anchors have the generation, so an operator's word has had its effect.
    pub fn confirm(&mut self) {
        (self.confirmed, self.overrule) = (self.generation, Overrule::None);
        if self.bookmarks == Bookmarks::Waived {
            self.bookmarks = Bookmarks::Optional;
        }
    }
}

fn is_among(key: KeyId, keys: &[PublicKey]) -> bool {
    keys.iter().any(|it| KeyId::of(it) == key)
}

/// One end's anchor and lineage, on their way to the disks. The state goes ahead of every other commit, since those
/// may overwrite what it has taken in.
pub struct Anchoring {
    pub state: AnchorState,
    pub lineage: Lineage,
    /// `None` until this incarnation has written it.
    pub synced_state: Option<AnchorState>,
    pub synced_lineage: Lineage,
}

impl Anchoring {
    /// A lone end's start has changed the state. A group's `is_committed` as it stands.
    pub fn new(state: AnchorState, lineage: Lineage, is_committed: bool) -> Anchoring {
        let lineage = Lineage { anchor: state.generation, ..lineage };
        Anchoring { state, lineage, synced_state: is_committed.then_some(state), synced_lineage: lineage }
    }

    /// Of a process that has just started. `anchors` are the generations of the sender's and the receiver's.
    pub fn testimony(&self, anchors: [Generation; 2]) -> Testimony {
        let AnchorState { output, has_missed_sessions, overrule, reused, .. } = self.state;
        let overrule = overrule.order(anchors);
        Testimony { lineage: self.lineage, output, has_missed_sessions, assurance: Assurance::None, overrule, reused }
    }

    /// The data folder has all that came before.
    pub fn join(&mut self, generation: Generation) {
        (self.lineage.folder, self.lineage.is_short) = (generation, false);
    }

    pub fn anchor(&mut self, generation: Generation, partner: Holder, output: Tip, reused: Option<Reused>) {
        self.lineage.anchor = generation;
        self.state = AnchorState {
            generation,
            partner: Some(partner),
            output,
            reused,
            has_missed_sessions: false,
            ..self.state
        };
    }

    pub fn unsynced_state(&self) -> Option<Box<AnchorState>> {
        (Some(&self.state) != self.synced_state.as_ref()).then(|| self.state.into())
    }

    pub fn unsynced_lineage(&self) -> Option<Lineage> {
        Some(self.lineage).filter(|&lineage| lineage != self.synced_lineage)
    }

    /// An order covers the stop that the disk has. So a stop is told only once it is there.
    pub fn is_stop_synced(&self) -> bool {
        self.synced_state.and_then(|synced| synced.overrule.shown()) == self.state.overrule.shown()
    }

    pub fn is_witness_synced(&self) -> bool {
        self.synced_state.as_ref().is_some_and(|synced| synced.witness == self.state.witness)
    }

    pub fn is_synced(&self) -> bool {
        self.unsynced_state().is_none() && self.unsynced_lineage().is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leave_for_plain_producers_keeps_the_senders_copy_of_a_rollback() {
        let reused = Some(Reused::after_rollback(None, scree_log::Span::new(11, 20), Default::default()));
        let state = AnchorState { reused, bookmarks: Bookmarks::Required, ..AnchorState::default() };
        let allowed = state.allowing_plain_clients(Role::Sender);
        assert_eq!((allowed.bookmarks, allowed.reused), (Bookmarks::Waived, reused));
    }
}
