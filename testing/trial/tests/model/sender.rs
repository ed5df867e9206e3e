//! The sender's steps. Its writes take no time, since nothing leaves it before they are synced.

use crate::parts::{Ballot, Claim, Disk, Grant, Log, Message};
use crate::protocol::{Flaw, State};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sender {
    pub disk: Disk,
    pub incarnation: u8,
    pub turn: u8,
    pub session: Option<u8>,
    pub is_fenced: bool,
    pub is_open: bool,
    pub is_ready: bool,
    /// What its answers must cover: all that was saved when it got its disk, and all that it has accepted since.
    pub owed: Log,
}

impl Sender {
    pub fn has_served(&self) -> bool {
        self.disk.agreed.1 == self.incarnation
    }

    pub fn is_succeeded(&self, agreed: Ballot) -> bool {
        self.has_served() && agreed.1 != self.incarnation && agreed > self.disk.agreed
    }
}

impl State {
    pub fn submit(&mut self, index: usize) -> Option<()> {
        let sender = &mut self.senders[index];
        sender.is_ready |= self.flaw == Some(Flaw::ReadyAtOnce);
        let log = sender.disk.log.as_mut().filter(|_| sender.is_ready && !sender.is_fenced)?;
        self.messages += 1;
        log.push(self.messages);
        sender.owed = sender.owed.longer(*log);
        self.network
            .extend(sender.session.filter(|_| sender.is_open).map(|session| Message::Batches { session, log: *log }));
        Some(())
    }

    pub fn handle_at_sender(&mut self, index: usize, message: Message) -> Option<()> {
        let sees_fence = self.flaw != Some(Flaw::OvertakesSuccessor);
        let promise_fences = self.flaw == Some(Flaw::PromiseFences);
        let sender = Some(&mut self.senders[index]).filter(|sender| !sender.is_fenced)?;
        let own = (sender.disk.ballot.0, sender.incarnation);
        match message {
            Message::Status { promised, agreed, .. }
                if sender.is_succeeded(if promise_fences { promised } else { agreed }) =>
            {
                sender.is_fenced = true
            }
            Message::Status { promised, challenge, .. } => {
                let is_outbid = promised.1 != own.1 && promised.0 >= own.0;
                if sender.disk.ballot != own || is_outbid {
                    let epoch = own.0.max(promised.0) + 1;
                    (sender.disk.ballot, sender.session) = ((epoch, sender.incarnation), None);
                }
                self.network.insert(Message::Claim(Claim { ballot: sender.disk.ballot, challenge, turn: sender.turn }));
            }
            // A grant is part of a status.
            Message::Grant(grant) if grant.claim.ballot == own && sender.is_succeeded(grant.anchored) && sees_fence => {
                sender.is_fenced = true
            }
            Message::Grant(grant) if (grant.claim.ballot, grant.claim.turn) == (own, sender.turn) => {
                self.handle_grant(index, grant)
            }
            Message::Receipt { session, log } if sender.session == Some(session) => {
                sender.disk.agreed = own;
                // Sound anchors know how much was saved.
                sender.is_ready |= sender.disk.log == Some(log) || self.saved.is_prefix_of(log);
                self.saved = self.saved.longer(log);
            }
            _ => return None,
        }
        Some(())
    }

    fn handle_grant(&mut self, index: usize, grant: Grant) {
        let (sender, session) = (&mut self.senders[index], grant.claim.challenge);
        sender.turn += 1;
        let has_dead_branch = grant.has_unconfirmed_tail && grant.agreed < sender.disk.agreed;
        (sender.session, sender.is_open) = (Some(session), !has_dead_branch || self.flaw == Some(Flaw::NoRewind));
        if sender.is_open { self.open(index, grant) } else { _ = self.network.insert(Message::Rewind { session }) }
    }

    /// Keeps its own log if the receiver's is part of it, and otherwise adopts the receiver's.
    fn open(&mut self, index: usize, Grant { claim, log: far, is_hiding, .. }: Grant) {
        let has_clone = self.senders.len() > 1;
        let sender = &mut self.senders[index];
        let own = sender.disk.log.filter(|&own| far.is_none_or(|far| far.is_prefix_of(own)));
        // One whose accepted messages a clone has replaced stops, and leaves the stream to that.
        if has_clone
            && !sender.is_ready
            && far.is_some_and(|far| !sender.owed.agrees_with(far) && self.saved.is_prefix_of(far))
        {
            return sender.is_fenced = true;
        }
        self.has_stopped |= own.is_none() && (far.is_none() || sender.is_ready);
        sender.disk.log = own.or(far);
        if sender.is_ready && (!is_hiding || self.flaw == Some(Flaw::SavedWhileHidden)) {
            self.saved = self.saved.longer(far.unwrap_or_default());
        }
        // One that is not ready names all that it has, which `Batches` stands for.
        self.network.extend(sender.is_ready.then_some(Message::Open { session: claim.challenge, saved: self.saved }));
        self.network.insert(Message::Batches { session: claim.challenge, log: sender.disk.log() });
    }
}
