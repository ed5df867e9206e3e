//! What the injector tells of each node.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// One entry of `GET /nodes`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct NodeReport {
    pub pid: Option<u32>,
    pub corrupt: bool,
    pub bytes_out: u64,
    pub payload_bytes_out: u64,
    /// What the emulation added. With `bytes_out`, it is all that the kernel was given.
    pub stamp_bytes_out: u64,
    /// Lost, held back or altered on purpose. The sender's suspicions are judged by this.
    pub packets_harmed: u64,
}

impl NodeReport {
    /// For a node whose host was started again, and so has counted from zero.
    pub(crate) fn count_on_from(&mut self, earlier: &NodeReport) {
        self.bytes_out += earlier.bytes_out;
        self.payload_bytes_out += earlier.payload_bytes_out;
        self.stamp_bytes_out += earlier.stamp_bytes_out;
        self.packets_harmed += earlier.packets_harmed;
    }
}
