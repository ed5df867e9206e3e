//! What the far end remembers of a group. All of the group's own disks may be old, or those of retired machines.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::Verified;

use crate::roster::Roster;

/// What a leader tells the far end in each session. It comes from [`Member::introduction`](crate::Member::introduction).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Introduction {
    /// The front of the key that has signed the roster. A new root key begins the serials anew.
    pub root: [u8; 4],
    /// Its serial.
    pub roster: u64,
    /// The highest that the leader knows of.
    pub recovery_epoch: u32,
    pub needs_recovery_epoch: bool,
}

/// The far end's answer to a group that needs one, for
/// [`Member::propose_recovery_epoch`](crate::Member::propose_incarnation).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryEpoch {
    pub number: u32,
    /// The serial of the roster that it was granted to.
    pub roster: u64,
}

/// The far end's memory of one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Witness {
    root: [u8; 4],
    roster: u64,
    recovery_epoch: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the far end's members run under roster {offered}, which roster {known} has replaced; give them the newest charter"
)]
pub struct Superseded {
    pub offered: u64,
    pub known: u64,
}

impl Introduction {
    /// Of a group that has yet to be granted any recovery epoch.
    pub fn first(roster: &Verified<Roster>) -> Introduction {
        let root = *roster.signer().0.first_chunk().expect("it has 32");
        Introduction { root, roster: roster.serial, recovery_epoch: 0, needs_recovery_epoch: true }
    }
}

impl Witness {
    /// Once for each session, which is refused if this fails. **The witness must be committed before any answer leaves.**
    pub fn admit(&mut self, far: Introduction) -> Result<Option<RecoveryEpoch>, Superseded> {
        let Introduction { root, roster, recovery_epoch, needs_recovery_epoch } = far;
        if root == self.root && roster < self.roster {
            return Err(Superseded { offered: roster, known: self.roster });
        }
        let number = self.recovery_epoch.max(recovery_epoch).saturating_add(needs_recovery_epoch.into());
        *self = Witness { root, roster, recovery_epoch: number };
        Ok(needs_recovery_epoch.then_some(RecoveryEpoch { number, roster }))
    }

    /// The highest that it has granted or been told of.
    pub fn recovery_epoch(&self) -> u32 {
        self.recovery_epoch
    }
}
