//! What a message waits for at an endpoint beside the mesh. Each stage takes all that has come as one batch, and what
//! comes meanwhile waits for the next.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use scree_base::NodeId;

use crate::cpu::{meter, prices};

/// Of the log and the anchor. A receipt waits for another such commit.
const SENDER_SYNCS: usize = 2;
/// Of the log, its commit marker and the anchor.
const RECEIVER_SYNCS: usize = 3;
/// Beyond its CPU time, on a disk that both ends share.
const SYNC_TIME_US: Range<u64> = 200..500;
const DISK_BYTES_PER_S: f64 = 1.2e9;
/// The threads that a request or an answer passes, the client's included.
const CLIENT_HOPS: usize = 3;
const CLIENT_HOP_TIME_US: Range<u64> = 100..250;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// Requests on their way to the sender, and answers on their way back.
    Clients,
    Disk,
}

pub const STAGES: [Stage; 2] = [Stage::Clients, Stage::Disk];

/// The batch that a stage has under way. Each of its steps needs a core, and then takes some time without one.
#[derive(Default)]
pub struct Batch {
    steps_left: usize,
    unwritten_bytes: usize,
    pub step_ends: Duration,
}

/// How many messages have come to a stage, have been taken into a batch, and have passed.
#[derive(Clone, Copy, Default)]
pub struct Gate {
    pub came: u64,
    pub taken: u64,
    pub passed: u64,
}

impl Batch {
    pub fn new(node: NodeId, stage: Stage, bytes: usize) -> Batch {
        let (steps_left, unwritten_bytes) = match (stage, node) {
            (Stage::Clients, _) => (CLIENT_HOPS, 0),
            (Stage::Disk, NodeId::SENDER) => (SENDER_SYNCS, bytes),
            (Stage::Disk, _) => (RECEIVER_SYNCS, bytes),
        };
        Batch { steps_left, unwritten_bytes, step_ends: Duration::ZERO }
    }

    pub fn is_done(&self, now: Duration) -> bool {
        self.steps_left == 0 && self.step_ends <= now
    }

    /// Takes the next step, if the last has ended.
    pub fn advance(&mut self, now: Duration, stage: Stage, rng: &mut impl Rng) {
        if now < self.step_ends {
            return;
        }
        self.steps_left -= 1;
        let bytes = std::mem::take(&mut self.unwritten_bytes);
        prices::SYNC.charge((stage == Stage::Disk).into());
        prices::LOG_BYTE.charge(bytes);
        let micros = rng.random_range(if stage == Stage::Disk { SYNC_TIME_US } else { CLIENT_HOP_TIME_US });
        let writing = Duration::from_secs_f64(bytes as f64 / DISK_BYTES_PER_S);
        self.step_ends = meter::now() + Duration::from_micros(micros) + writing;
    }
}
