//! How a change of the roster spreads.
//!
//! A replaced machine may only be cut off, and must not form a majority with members that have missed the news. So
//! members work together only under one roster. Whoever has helped the newcomer to join has that roster, and so has
//! each life that joins later. The members that still know the old machine are therefore never a current majority.

use scree_base::{Signed, Verified};

use super::Member;
use super::peer::Peer;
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

    /// Takes a later roster, and passes it on. An earlier one is ignored.
    pub fn handle_roster(&mut self, roster: Verified<Roster>) -> Result<(), BadRoster> {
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
        for seat in self.others() {
            if earlier.seats[seat].key != self.config.roster.seats[seat].key {
                self.peers[seat] = Peer::default();
                self.replica.probe(self.id_of(seat));
            }
            self.send_roster(seat);
        }
        if self.is_retired() {
            self.replica.stand_down();
        }
        self.settle();
        Ok(())
    }

    pub(super) fn handle_signed_roster(&mut self, roster: Signed<Roster>) -> Result<(), BadRoster> {
        if roster.unverified().serial <= self.config.roster.serial {
            return Ok(());
        }
        self.handle_roster(roster.verify(self.config.roster.signer()).map_err(|_| BadRoster::Foreign)?)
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
