//! Finds out whether a kafkajs producer has several sends under way after a failure. It does no IO.
//!
//! kafkajs numbers each attempt anew, and each failed send sleeps on its own. So whichever wakes first gets the lowest
//! number. It has one batch in flight, and an error hands that batch's number to the next send that waits. So the
//! first batch after a gap is told to come again until all sends have woken. If another comes in its place, their order
//! is lost. The batch is not held, since the others' requests for metadata would wait behind it.
//!
//! An outage on the way here, as of a proxy, may have lasted all the producer's life. So the probe outlasts the longest
//! sleep that such a send can have, unless the batch's own pauses show that this producer never sleeps so long.

use std::time::Duration;

use kafka_protocol::ResponseError;
use scree_stream::ShortDigest;
use tokio::time::Instant;

use crate::Refusal;
use crate::outages::Wakings;
use crate::records::Origin;

/// Its newest. No `client.id` marks it, and it does not send ApiVersions on each connection.
const PRODUCE_VERSION: i16 = 7;
const API_VERSIONS_VERSION: i16 = 2;
/// By default a send sleeps for at most 360 ms after its first failure and 864 ms after its second, and so does a
/// connection that it waits for.
const PROBE_MIN: Duration = Duration::from_millis(1500);
/// Sleeps that still grow add up to under three times the last. So after this many, the longest is the producer's limit.
const STEADY_PAUSES: u32 = 5;

/// Of one connection.
#[derive(Default)]
pub struct Overlaps {
    is_other_client: bool,
    /// The producer, and the term since which all its attempts have come here.
    followed: Option<(u64, u64)>,
    /// The sequence number and the contents of its last batch.
    last: Option<(u32, ShortDigest)>,
    phase: Phase,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Clear,
    /// Only the same batch may come.
    Probing(Probe),
    Overlapped,
}

#[derive(Clone, Copy)]
struct Probe {
    began_at: Instant,
    wakings: Wakings,
    attempt_at: Instant,
    longest_pause: Duration,
}

impl Overlaps {
    pub fn handle_api_versions(&mut self, version: i16) {
        self.is_other_client = version != API_VERSIONS_VERSION;
    }

    pub fn handle_new_id(&mut self, producer_id: u64, term: u64) {
        (self.followed, self.last, self.phase) = (Some((producer_id, term)), None, Phase::Clear);
    }

    pub fn applies_to(&self, produce_version: i16) -> bool {
        produce_version == PRODUCE_VERSION && !self.is_other_client
    }

    pub fn check(
        &mut self,
        now: Instant,
        (origin, contents): (Origin, ShortDigest),
        term: u64,
        wakings: Wakings,
    ) -> Result<(), Refusal> {
        if self.followed.replace((origin.producer_id, term)) != Some((origin.producer_id, term)) {
            let probe = Probe { began_at: now, wakings, attempt_at: now, longest_pause: Duration::ZERO };
            (self.last, self.phase) = (None, Phase::Probing(probe));
        }
        let batch = (origin.sequence, contents);
        let other = self.last.replace(batch).filter(|&last| last != batch);
        let is_clear = matches!(self.phase, Phase::Clear);
        if other.is_some_and(|(sequence, _)| sequence == origin.sequence || !is_clear) {
            self.phase = Phase::Overlapped;
        }
        if let Phase::Probing(probe) = &mut self.phase {
            probe.longest_pause = probe.longest_pause.max(now - std::mem::replace(&mut probe.attempt_at, now));
        }
        match self.phase {
            Phase::Overlapped => Err(overlapped()),
            Phase::Probing(probe) if now < probe.end() => Err(come_again()),
            Phase::Probing(_) | Phase::Clear => {
                self.phase = Phase::Clear;
                Ok(())
            }
        }
    }
}

impl Probe {
    fn end(self) -> Instant {
        let steady_at = self.began_at + STEADY_PAUSES * self.longest_pause;
        // The client's sleeps for a connection have a limit of their own, which no pause shows.
        (self.wakings.seen.max(self.began_at) + PROBE_MIN).max(steady_at.min(self.wakings.unseen + PROBE_MIN))
    }
}

fn come_again() -> Refusal {
    Refusal::new(ResponseError::NotEnoughReplicas, "send this again, to show that no other send overlaps it")
}

pub fn overlapped() -> Refusal {
    let reason = "this producer began a send before an earlier one had succeeded, and a failure has lost their order; \
                  start a new one, and chain its sends";
    Refusal::new(ResponseError::ProducerFenced, reason)
}
