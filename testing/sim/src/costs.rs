//! What a run cost, as against the size of its mesh. Unlike the figures, the time in here differs from run to run.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use crate::Traffic;

/// More than the floods of a whole run bring to a relay that carries nothing else.
const CARRIER_PAYLOAD_BYTES_MIN: u64 = 64 << 10;

#[derive(Clone, Debug, Serialize)]
pub struct Costs {
    /// Of this machine's processor, for all that the sender does: planning, sealing, signing and following a packet.
    pub sender_us_per_packet: f64,
    /// With a forwarding graph.
    pub relays_that_carried: usize,
    /// All that those relays and the endpoints wrote beside payload. What attackers do elsewhere is left out.
    pub control_mbit_s: f64,
}

impl Costs {
    /// `nodes` begins with the two endpoints.
    pub(crate) fn new(seconds: f64, sender_time: Duration, packets: u64, nodes: Vec<Traffic>) -> Costs {
        let (ends, relays) = nodes.split_at(2);
        let carriers = relays.iter().filter(|traffic| traffic.payload_bytes >= CARRIER_PAYLOAD_BYTES_MIN);
        let control_bytes: u64 =
            carriers.clone().chain(ends).map(|traffic| traffic.bytes - traffic.payload_bytes).sum();
        Costs {
            sender_us_per_packet: sender_time.as_secs_f64() * 1e6 / packets.max(1) as f64,
            relays_that_carried: carriers.count(),
            control_mbit_s: control_bytes as f64 * 8e-6 / seconds,
        }
    }
}

/// What this thread has used so far.
pub(crate) fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
