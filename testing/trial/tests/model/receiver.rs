//! The receiver's steps. Each of its writes is one step, during which a backup sees it and a crash loses it.

use crate::parts::{Ballot, Claim, Disk, Grant, Log, Message};
use crate::protocol::{Flaw, State};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Receiver {
    pub disk: Disk,
    work: Option<Work>,
    promised: Ballot,
    pub challenge: u8,
    pub session: Option<u8>,
    /// The start found a write that nothing vouches for.
    has_unconfirmed_tail: bool,
    /// It has all that was saved, and so serves readers before it has caught up.
    pub is_serving: bool,
    pub is_caught_up: bool,
}

impl Receiver {
    /// Nothing in its log awaits a second sync.
    pub fn is_idle(&self) -> bool {
        self.work.is_none()
    }
}

/// It hears nothing more until this is on disk and answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Work {
    Promise(Claim),
    Append(Log),
}

impl State {
    pub fn restart_receiver(&mut self, mut disk: Disk) {
        if self.flaw == Some(Flaw::CutUnvouched) {
            disk.log = disk.log.and(Some(disk.shown));
        }
        disk.ballot = disk.ballot.max(self.anchor.ballot);
        let promised = disk.ballot;
        let has_unconfirmed_tail = disk.shown != disk.log();
        self.receiver = Receiver { disk, promised, has_unconfirmed_tail, ..Receiver::default() };
        self.renew_challenge();
    }

    pub fn handle_at_receiver(&mut self, message: Message) -> Option<()> {
        let receiver = Some(&mut self.receiver).filter(|receiver| receiver.work.is_none())?;
        match message {
            Message::Claim(claim) if claim.ballot >= receiver.promised => {
                (claim.challenge == receiver.challenge || self.flaw == Some(Flaw::NoChallenge)).then_some(())?;
                (receiver.promised, receiver.session) = (claim.ballot, Some(claim.challenge));
                receiver.work = Some(Work::Promise(claim));
            }
            Message::Rewind { session } if receiver.session == Some(session) => {
                receiver.disk.log = Some(receiver.disk.shown);
                (receiver.session, receiver.has_unconfirmed_tail) = (None, false);
            }
            Message::Open { session, saved } if receiver.session == Some(session) && !receiver.is_caught_up => {
                receiver.has_unconfirmed_tail = false;
                receiver.is_serving |=
                    receiver.disk.log().len() >= saved.len() || self.flaw == Some(Flaw::ServesAtOnce);
            }
            Message::Batches { session, log }
                if receiver.session == Some(session) || self.flaw == Some(Flaw::NoFence) =>
            {
                let own = receiver.disk.log();
                self.has_stopped |= !own.agrees_with(log);
                (receiver.work, receiver.has_unconfirmed_tail) = (Some(Work::Append(own.longer(log))), false);
                if self.flaw == Some(Flaw::ReceiptBeforeSync) {
                    self.network.insert(Message::Receipt { session, log });
                }
            }
            _ => return None,
        }
        self.answer_if_synced();
        Some(())
    }

    pub fn sync(&mut self) -> Option<()> {
        self.receiver.work?;
        let Disk { ballot, agreed, .. } = self.cached_disk();
        let is_news = agreed > self.anchor.agreed;
        self.receiver.disk = self.cached_disk();
        (self.anchor.ballot, self.anchor.agreed) = (ballot, agreed.max(self.anchor.agreed));
        if is_news {
            self.publish();
        }
        self.answer_if_synced();
        Some(())
    }

    /// The receiver's disk with the write that is under way, as a backup program reads it.
    pub fn cached_disk(&self) -> Disk {
        let Receiver { disk, work, promised, .. } = self.receiver;
        match work {
            None => disk,
            Some(Work::Promise(_)) => Disk { ballot: disk.ballot.max(promised), ..disk },
            Some(Work::Append(_)) if disk.agreed != promised => Disk { agreed: promised, ..disk },
            // Either the end of the doubt or the second sync.
            Some(Work::Append(_)) if disk.shown != disk.log() => Disk { shown: disk.log(), ..disk },
            Some(Work::Append(log)) if self.flaw == Some(Flaw::OneSync) => Disk { log: Some(log), shown: log, ..disk },
            Some(Work::Append(log)) => Disk { log: Some(log), ..disk },
        }
    }

    fn answer_if_synced(&mut self) {
        let is_synced = self.cached_disk() == self.receiver.disk;
        match self.receiver.work.take_if(|_| is_synced) {
            Some(Work::Promise(claim)) => self.grant(claim),
            Some(Work::Append(log)) => {
                (self.receiver.is_caught_up, self.receiver.is_serving) = (true, false);
                self.network.extend(self.receiver.session.map(|session| Message::Receipt { session, log }));
            }
            None => {}
        }
    }

    fn grant(&mut self, claim: Claim) {
        let Receiver { disk, has_unconfirmed_tail, .. } = self.receiver;
        let (Disk { log, agreed, .. }, is_hiding) = (disk, disk.shown != disk.log());
        self.network.insert(Message::Grant(Grant {
            claim,
            anchored: self.anchor.agreed,
            log,
            agreed,
            has_unconfirmed_tail,
            is_hiding,
        }));
        self.sessions += 1;
        self.renew_challenge();
    }

    fn renew_challenge(&mut self) {
        self.receiver.challenge = 1 + self.faults + self.sessions;
        self.publish();
    }

    fn publish(&mut self) {
        let Receiver { promised, challenge, .. } = self.receiver;
        let agreed = self.anchor.agreed;
        self.network.insert(Message::Status { promised, agreed, challenge });
    }
}
