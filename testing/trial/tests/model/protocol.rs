//! The two ends and the network between them, reduced to what their safety rests on.

use std::collections::BTreeSet;

use crate::End;
use crate::parts::{Ballot, Disk, Log, Message};
use crate::receiver::Receiver;
use crate::sender::Sender;

/// A rule left out, to show that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Flaw {
    ReceiptBeforeSync,
    /// A claim need not answer the current challenge.
    NoChallenge,
    /// The receiver takes batches from any session.
    NoFence,
    /// A restarted sender answers as soon as it has a disk.
    ReadyAtOnce,
    /// The sender builds on a tail that the receiver holds as unconfirmed, even if the stream went on without it.
    NoRewind,
    /// A commit vouches for itself.
    OneSync,
    /// A start drops an unvouched commit, where it should hide it.
    CutUnvouched,
    /// A grant's receipt saves what the receiver still hides.
    SavedWhileHidden,
    /// A promise fences a sender even if it led to no agreement.
    PromiseFences,
    /// A sender that has outbid a rival goes on, although that has served meanwhile.
    OvertakesSuccessor,
    /// A restarted receiver serves readers as soon as a sender has agreed.
    ServesAtOnce,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub flaw: Option<Flaw>,
    /// Incarnations are random, so a later one may win or lose a tie of epochs.
    incarnations_rise: bool,
    pub senders: Vec<Sender>,
    pub receiver: Receiver,
    /// The receiver's ballots, which outlast its disk. `anchors` has the generations.
    pub anchor: Disk,
    pub network: BTreeSet<Message>,
    pub backup: Option<(End, Disk)>,
    /// The end whose disk is not current.
    pub impaired: Option<End>,
    /// The most that any reader has seen, and that producers have been told is saved.
    pub output: Log,
    pub saved: Log,
    pub has_stopped: bool,
    /// How many of each there have been.
    pub messages: u8,
    pub faults: u8,
    pub sessions: u8,
}

impl State {
    pub fn founded(flaw: Option<Flaw>, incarnations_rise: bool) -> State {
        let disk = Disk { log: Some(Log::default()), ..Disk::default() };
        let mut state = State { flaw, incarnations_rise, ..State::default() };
        state.add_sender(disk);
        state.restart_receiver(disk);
        state
    }

    pub fn holder(&self) -> Option<&Sender> {
        self.senders.iter().find(|sender| !sender.is_fenced)
    }

    pub fn add_sender(&mut self, disk: Disk) {
        let incarnation = if self.incarnations_rise { 1 + self.faults } else { u8::MAX - self.faults };
        self.senders.push(Sender { disk, incarnation, owed: self.saved, ..Sender::default() });
    }

    /// A disk that a clone may have overtaken counts as replaced.
    pub fn restart_sender(&mut self) {
        let Sender { disk, owed, .. } = self.senders[0];
        self.add_sender(disk);
        self.senders.swap_remove(0);
        if self.impaired != Some(End::Sender) {
            self.senders[0].owed = owed;
        }
    }

    /// Follows every step.
    pub fn settle(&mut self) {
        self.note_output();
        self.note_recovery();
        self.forget_dead_messages();
    }

    fn note_output(&mut self) {
        let receiver = &self.receiver;
        if self.output.is_prefix_of(receiver.disk.shown) {
            self.output = receiver.disk.shown;
        }
        if receiver.is_serving && receiver.is_idle() && self.output.is_prefix_of(receiver.disk.log()) {
            self.output = receiver.disk.log();
        }
    }

    fn note_recovery(&mut self) {
        let (receiver, senders) = (&self.receiver, &self.senders);
        if let [sender] = &senders.iter().filter(|sender| !sender.is_fenced).collect::<Vec<_>>()[..]
            && (sender.is_ready && receiver.is_caught_up && sender.session == receiver.session)
            && sender.disk.agreed == receiver.disk.agreed
        {
            self.impaired = None;
        }
    }

    /// Those that nobody can act on any more. Forgetting them keeps the search small.
    fn forget_dead_messages(&mut self) {
        let (receiver, senders) = (&self.receiver, &self.senders);
        self.network.retain(|message| match *message {
            Message::Status { promised, challenge, .. } => {
                challenge == receiver.challenge || promised > Ballot::default()
            }
            Message::Claim(claim) => claim.challenge == receiver.challenge || self.flaw == Some(Flaw::NoChallenge),
            Message::Grant(grant) => senders
                .iter()
                .any(|sender| (sender.incarnation, sender.turn) == (grant.claim.ballot.1, grant.claim.turn)),
            Message::Receipt { session, .. } => senders.iter().any(|sender| sender.session == Some(session)),
            Message::Rewind { session } | Message::Open { session, .. } | Message::Batches { session, .. } => {
                receiver.session == Some(session) || self.flaw == Some(Flaw::NoFence)
            }
        });
    }
}
