//! Who the members are.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{NodeId, PublicKey, Signable, Verified};

/// A place in the [`Roster`], from 0. It outlasts the machine and the key that hold it.
pub type Seat = usize;

/// The members of one end, as the root key has signed them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    pub end: NodeId,
    /// Rises with each change. A member never goes back to a lower one.
    pub serial: u64,
    pub seats: Vec<Holder>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holder {
    pub key: PublicKey,
    /// Where it listens for the other members.
    pub address: SocketAddr,
}

/// Names a roster. The signature tells two apart that were given one serial by mistake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RosterId {
    pub serial: u64,
    signature: [u8; 8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRoster {
    #[error("a group has 1, 3 or 5 members, each with a key of its own")]
    Shape,
    #[error("the roster is of another end, or signed by another root key")]
    Foreign,
    #[error("the number of members changes only at a start; restart this one with the new roster")]
    NeedsRestart,
    #[error("this member's key has no seat in roster {0}")]
    NotSeated(u64),
}

impl Signable for Roster {
    const TAG: &'static str = "scree 1 roster";
}

impl Roster {
    pub fn seat_of(&self, key: &PublicKey) -> Option<Seat> {
        self.seats.iter().position(|holder| holder.key == *key)
    }

    pub fn majority(&self) -> usize {
        self.seats.len() / 2 + 1
    }

    pub(crate) fn check(&self) -> Result<(), BadRoster> {
        let are_distinct = self.seats.iter().enumerate().all(|(seat, holder)| self.seat_of(&holder.key) == Some(seat));
        (matches!(self.seats.len(), 1 | 3 | 5) && are_distinct).then_some(()).ok_or(BadRoster::Shape)
    }
}

impl RosterId {
    pub fn of(roster: &Verified<Roster>) -> RosterId {
        RosterId { serial: roster.serial, signature: *roster.signed().signature().first_chunk().expect("it has 64") }
    }
}
