//! Two relays that have the same log keep the call open instead of making it again.
//!
//! The callee signs that it has the log, and has it for as long as that connection lasts: a relay that is restarted or
//! put back to a snapshot from before its signature no longer holds the call. The kernels probe the connection and wake
//! nobody, so an idle relay learns of such a loss as soon as it would by calling.

use borsh::BorshSerialize;
use scree_base::{NodeId, Signable};

/// The callee's word that it has this log, and holds the call.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Holding {
    pub caller: NodeId,
    /// The caller's, so that an earlier answer cannot be replayed.
    pub nonce: u64,
    pub log_digest: [u8; 32],
}

impl Signable for Holding {
    const TAG: &'static str = "scree 1 holding";
}

/// A call that this node has dialled, and keeps open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Held {
    /// If it breaks, the neighbour waits for its turn. So hanging up earns no further calls.
    BeforeTurn,
    PastTurn,
}
