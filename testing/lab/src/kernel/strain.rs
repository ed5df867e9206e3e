//! What the forwarders cost, and whether they kept up. If they did not, a run's figures are theirs and not the product's.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::clock;

/// A path has a dozen hops there and back, so more than this at each would show in a wait.
const LATE: Duration = Duration::from_millis(1);
const LATE_SHARE_MAX: f64 = 0.01;
/// A tenth of the least loss that the workloads play.
const DROPPED_SHARE_MAX: f64 = 0.0001;
const SAMPLE_GAP: Duration = Duration::from_secs(1);

/// The answer to `GET /network`. All is counted from the start of the mesh.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Strain {
    pub sent_packets: u64,
    pub delivered_packets: u64,
    /// For lack of time, and not by a fault. A train that was never read counts as one.
    pub dropped_packets: u64,
    /// Of those delivered, by over a millisecond.
    pub late_share: f64,
    pub lateness_mean_ms: f64,
    /// It includes the kernel's work of receiving.
    pub cpu_s: f64,
    /// The most of a core that one forwarder took in any second.
    pub busiest_share: f64,
    /// Which that was. Of three or more, 0 is the sender's and 1 the receiver's.
    pub busiest_forwarder: usize,
    pub bottleneck: Option<Bottleneck>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    Rig,
    /// As was asked for.
    Machines,
}

/// Of one forwarder.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub sent_packets: u64,
    pub dropped_packets: u64,
    delivered_packets: u64,
    late_packets: u64,
    lateness: Duration,
    sampled_at: Duration,
    cpu: Duration,
    busiest_share: f64,
}

impl Strain {
    pub(super) fn of(tallies: impl Iterator<Item = Tally>, unread_packets: u64, has_machines: bool) -> Strain {
        let mut strain = Strain { dropped_packets: unread_packets, ..Strain::default() };
        let (mut late_packets, mut lateness) = (0, Duration::ZERO);
        for (number, tally) in tallies.enumerate() {
            strain.sent_packets += tally.sent_packets;
            strain.delivered_packets += tally.delivered_packets;
            strain.dropped_packets += tally.dropped_packets;
            strain.cpu_s += tally.cpu.as_secs_f64();
            late_packets += tally.late_packets;
            lateness += tally.lateness;
            if tally.busiest_share > strain.busiest_share {
                (strain.busiest_share, strain.busiest_forwarder) = (tally.busiest_share, number);
            }
        }
        let delivered = strain.delivered_packets.max(1) as f64;
        strain.late_share = late_packets as f64 / delivered;
        strain.lateness_mean_ms = 1e3 * lateness.as_secs_f64() / delivered;
        if strain.late_share > LATE_SHARE_MAX || strain.dropped_packets as f64 / delivered > DROPPED_SHARE_MAX {
            strain.bottleneck = Some(if has_machines { Bottleneck::Machines } else { Bottleneck::Rig });
        }
        strain
    }
}

impl fmt::Display for Strain {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Strain { sent_packets, dropped_packets, cpu_s, late_share, .. } = self;
        write!(f, "{sent_packets} packets took {cpu_s:.0} s of CPU to forward; ")?;
        write!(f, "{:.2}% were late and {dropped_packets} dropped", 100.0 * late_share)?;
        f.write_str(match self.bottleneck {
            None => "",
            Some(Bottleneck::Machines) => ". The machines were short of CPU",
            Some(Bottleneck::Rig) => ". THE RIG FELL BEHIND, so the waits are partly its own",
        })
    }
}

impl Tally {
    pub fn add_delivery(&mut self, packets: usize, lateness: Duration) {
        self.delivered_packets += packets as u64;
        self.late_packets += if lateness > LATE { packets as u64 } else { 0 };
        self.lateness += lateness * packets as u32;
    }

    /// Call it on the forwarder's thread.
    pub fn sample_cpu(&mut self, now: Duration) {
        if now >= self.sampled_at + SAMPLE_GAP {
            let cpu = clock::thread_time();
            self.busiest_share = self.busiest_share.max((cpu - self.cpu).div_duration_f64(now - self.sampled_at));
            (self.sampled_at, self.cpu) = (now, cpu);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rig_owns_up_to_late_or_dropped_packets() {
        let is_blamed = |(late, unread)| {
            let mut tally = Tally::default();
            tally.add_delivery(1000, LATE / 10);
            tally.add_delivery(late, 2 * LATE);
            matches!(Strain::of([tally].into_iter(), unread, false).bottleneck, Some(Bottleneck::Rig))
        };
        assert_eq!([(5, 0), (20, 0), (0, 1)].map(is_blamed), [false, true, true]);
    }
}
