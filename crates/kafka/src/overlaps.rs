//! Finds out whether a kafkajs producer has several sends under way after a failure. It does no IO.
//!
//! kafkajs numbers each attempt anew, and each failed send sleeps on its own. So whichever wakes first gets the lowest
//! number. It has one batch in flight, and an error hands that batch's number to the next send that waits. So the
//! first batch after a gap is told to come again until all sends have woken. If another comes in its place, their order
//! is lost. The batch is not held, since the others' requests for metadata would wait behind it.

use std::time::Duration;

use kafka_protocol::ResponseError;
use scree_stream::ShortDigest;
use tokio::time::Instant;

use crate::Refusal;
use crate::records::Origin;

/// Its newest. No `client.id` marks it, and it does not send ApiVersions on each connection.
const PRODUCE_VERSION: i16 = 7;
const API_VERSIONS_VERSION: i16 = 2;
/// By default a send sleeps for at most 360 ms after its first failure and 864 ms after its second, and so does a
/// connection that it waits for.
const PROBE_MIN: Duration = Duration::from_millis(1500);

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
    /// Only the same batch may come until then.
    Probing(Instant),
    Overlapped,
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

    /// `awake_by` is when the sends that failed in this end's last outage have all woken.
    pub fn check(
        &mut self,
        now: Instant,
        (origin, contents): (Origin, ShortDigest),
        term: u64,
        awake_by: Instant,
    ) -> Result<(), Refusal> {
        if self.followed.replace((origin.producer_id, term)) != Some((origin.producer_id, term)) {
            (self.last, self.phase) = (None, Phase::Probing(awake_by.max(now) + PROBE_MIN));
        }
        let batch = (origin.sequence, contents);
        let other = self.last.replace(batch).filter(|&last| last != batch);
        let is_clear = matches!(self.phase, Phase::Clear);
        if other.is_some_and(|(sequence, _)| sequence == origin.sequence || !is_clear) {
            self.phase = Phase::Overlapped;
        }
        match self.phase {
            Phase::Overlapped => Err(overlapped()),
            Phase::Probing(until) if now < until => Err(come_again()),
            Phase::Probing(_) | Phase::Clear => {
                self.phase = Phase::Clear;
                Ok(())
            }
        }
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
