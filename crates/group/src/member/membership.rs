//! How a change of the roster spreads.
//!
//! A replaced machine may only be cut off, and must not form a majority with members that have missed the news. So
//! members work together only under one roster. Whoever has helped the newcomer to join has that roster, and so has
//! each incarnation that joins later. The members that still know the old machine are therefore never a current
//! majority.
//!
//! They could still be *all* members of a retired roster, once one that knew better has lost its disk. So a member works
//! with a new key only if its config has that key, and it then never starts under a roster that lacks it.

use scree_base::{Signed, Verified};

use super::Member;
use super::peer::Peer;
use crate::entry::recovery_epoch_of;
use crate::job::Step;
use crate::roster::{BadRoster, Roster, RosterId, Seat};
use crate::wire::{Body, Header};

/// What an earlier root key has signed counts no longer.
pub fn newer(given: Verified<Roster>, stored: Option<Signed<Roster>>) -> Verified<Roster> {
    let is_newer = |stored: &Signed<Roster>| stored.unverified().serial > given.serial;
    let stored = stored.filter(is_newer).and_then(|stored| stored.verify(given.signer()).ok());
    stored.filter(|stored| stored.end == given.end).unwrap_or(given)
}

impl Member {
    /// The one in force, which a peer may have brought. The transport must follow it.
    pub fn roster(&self) -> &Verified<Roster> {
        &self.config.roster
    }

    /// Its seat has gone to another key. It does nothing more.
    pub fn is_retired(&self) -> bool {
        self.config.roster.seats[self.seat].key != self.config.key
    }

    /// Takes a later roster, and passes it on. An earlier one is ignored. **It must be in the member's config,** so that
    /// each further start is given it.
    pub fn handle_roster(&mut self, roster: Verified<Roster>) -> Result<(), BadRoster> {
        self.take_roster(roster.clone())?;
        if roster.serial > self.configured.serial {
            self.configured = roster;
        }
        Ok(())
    }

    /// Says that this machine has had that roster, which its config and its folder have both forgotten. It takes part in no
    /// cold election under an earlier one.
    pub fn await_roster(&mut self, serial: u64) {
        self.awaited_roster = serial;
    }

    pub(super) fn awaits_roster(&self) -> bool {
        self.config.roster.serial < self.awaited_roster
    }

    pub(super) fn has_in_config(&self, seat: Seat) -> bool {
        self.configured.seat_of(&self.config.roster.seats[seat].key) == Some(seat)
    }

    pub(super) fn is_configured(&self) -> bool {
        !self.awaits_roster() && self.others().all(|seat| self.has_in_config(seat))
    }

    /// An incarnation from before a change of keys may have joined among retired machines, while the others went on in
    /// a later recovery epoch. Its first sight of that one's terms ends it.
    pub(super) fn check_recovery_epoch(&mut self, term: u64) {
        let end = self.replica.tail().end();
        let has_missed_one = end.is_renewed() && recovery_epoch_of(term) > recovery_epoch_of(end.term);
        if has_missed_one && self.carried_over == Some(self.replica.incarnation()) {
            self.replica.begin_incarnation();
        }
    }

    fn take_roster(&mut self, roster: Verified<Roster>) -> Result<(), BadRoster> {
        let own = &self.config.roster;
        roster.check()?;
        if (roster.end, roster.signer()) != (own.end, own.signer()) {
            return Err(BadRoster::Foreign);
        } else if roster.serial <= own.serial || self.is_retired() {
            return Ok(());
        } else if roster.seats.len() != own.seats.len() {
            return Err(BadRoster::NeedsRestart);
        }
        self.replica.writes.push(Step::Roster(roster.signed().clone()));
        let earlier = std::mem::replace(&mut self.config.roster, roster);
        let is_replaced = |&seat: &Seat| earlier.seats[seat].key != self.config.roster.seats[seat].key;
        let replaced: Vec<Seat> = self.others().filter(is_replaced).collect();
        for &seat in &replaced {
            self.peers[seat] = Peer::default();
            self.replica.probe(self.id_of(seat));
        }
        self.peers.iter_mut().for_each(|peer| peer.grant = None);
        self.others().for_each(|seat| self.send_roster(seat));
        self.carried_over = if replaced.is_empty() { self.carried_over } else { Some(self.replica.incarnation()) };
        // It may have joined a log that retired machines have kept going, or have elected without the far end's word.
        let may_be_stale = replaced.len() >= earlier.majority() || !self.replica.committed().is_renewed();
        if self.is_retired() || !replaced.is_empty() && may_be_stale {
            self.replica.begin_incarnation();
        }
        self.settle();
        Ok(())
    }

    pub(super) fn handle_signed_roster(&mut self, roster: Signed<Roster>) -> Result<(), BadRoster> {
        if roster.unverified().serial <= self.config.roster.serial {
            return Ok(());
        }
        self.take_roster(roster.verify(self.config.roster.signer()).map_err(|_| BadRoster::Foreign)?)
    }

    /// A peer that is behind gets the roster in answer to its status.
    pub(super) fn shares_roster(&mut self, seat: Seat, header: Header, body: &Body) -> bool {
        let is_shared = header.roster == RosterId::of(&self.config.roster);
        self.peers[seat].other_roster = Some(header.roster.serial).filter(|_| !is_shared);
        if header.roster.serial < self.config.roster.serial && matches!(body, Body::Status(_)) {
            self.send_roster(seat);
        }
        is_shared
    }

    fn send_roster(&mut self, seat: Seat) {
        self.send(seat, Body::Roster(self.config.roster.signed().clone()), Vec::new());
    }
}
