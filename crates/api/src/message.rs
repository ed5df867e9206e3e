//! What a message carries besides its payload, and what a reader makes of that.

use std::time::{Duration, SystemTime};

use bytes::Bytes;

use crate::v1::{Attributes, Header, Heartbeat, Mark, Message};
use crate::{SILENCE_MAX, is_own_header};

/// A message for [`Producer::submit`](crate::Producer::submit).
#[derive(Clone, Debug, Default)]
pub struct Draft {
    pub payload: Bytes,
    pub attributes: Option<Box<Attributes>>,
}

impl Draft {
    pub fn new(payload: impl Into<Bytes>) -> Draft {
        Draft { payload: payload.into(), attributes: None }
    }

    /// Readers get the message even after that, and are to pass it over.
    pub fn deadline(mut self, time: SystemTime) -> Draft {
        self.attributes.get_or_insert_default().deadline_unix_us = Some(unix_us(time));
        self
    }

    /// Sets the deadline to so long from now.
    pub fn valid_for(mut self, span: Duration) -> Draft {
        let deadline = unix_us(SystemTime::now()).saturating_add(micros(span));
        self.attributes.get_or_insert_default().deadline_unix_us = Some(deadline);
        self
    }

    pub fn key(mut self, key: impl Into<Bytes>) -> Draft {
        self.attributes.get_or_insert_default().key = Some(key.into());
        self
    }

    pub fn header(mut self, name: impl Into<String>, value: impl Into<Bytes>) -> Draft {
        self.attributes.get_or_insert_default().headers.push(Header { name: name.into(), value: Some(value.into()) });
        self
    }

    /// As the sender counts them against [`ATTRIBUTES_BYTES_MAX`](crate::ATTRIBUTES_BYTES_MAX).
    pub fn attributes_bytes(&self) -> usize {
        self.attributes.as_deref().map_or(0, Attributes::bytes)
    }

    pub fn bytes(&self) -> usize {
        self.payload.len() + self.attributes_bytes()
    }
}

impl Attributes {
    /// Says why the sender would refuse a message with these, whatever their size.
    pub fn check(&self, payload: &[u8]) -> Result<(), String> {
        if self.is_null && !payload.is_empty() {
            return Err("a payload that is null must be empty".to_owned());
        }
        let remedy = "rename it, and give a deadline as deadline_unix_us";
        let own = self.headers.iter().find(|header| is_own_header(&header.name));
        own.map_or(Ok(()), |header| Err(format!("the header name {} is Scree's own; {remedy}", header.name)))
    }

    /// See [`Draft::attributes_bytes`].
    pub fn bytes(&self) -> usize {
        let Attributes { deadline_unix_us, created_unix_us, key, headers, .. } = self;
        let times = deadline_unix_us.iter().chain(created_unix_us).count();
        let of_value = |value: &Option<Bytes>| value.as_ref().map_or(1, |value| 5 + value.len());
        7 + 8 * times + of_value(key) + headers.iter().map(|it| 4 + it.name.len() + of_value(&it.value)).sum::<usize>()
    }
}

impl Message {
    /// To be kept with the message's effect, for a later reader's [`after`](crate::v1::ReadRequest::after). Old
    /// receivers give none.
    pub fn mark(&self) -> Option<Mark> {
        // A copy, or the mark would hold on to the whole response.
        (!self.digest.is_empty()).then(|| Mark { position: self.position, digest: self.digest.to_vec().into() })
    }

    /// Whether its deadline has passed, by this machine's clock. Ask just before you act on it.
    pub fn is_expired(&self) -> bool {
        self.attributes.as_ref().and_then(|it| it.deadline_unix_us).is_some_and(|it| it < unix_us(SystemTime::now()))
    }

    /// How long ago the sender accepted it, as far as the two clocks agree. `None` if it was stored before format 4.
    pub fn age(&self) -> Option<Duration> {
        Some(Duration::from_micros(unix_us(SystemTime::now()).saturating_sub(self.accepted_unix_us?)))
    }

    /// Whether it has expired, or is not known to be younger than `age_max`.
    pub fn is_stale(&self, age_max: Option<Duration>) -> bool {
        self.is_expired() || age_max.is_some_and(|age_max| self.age().is_none_or(|age| age > age_max))
    }
}

impl Heartbeat {
    /// Whether the sender is known to have run within [`SILENCE_MAX`]. If not, it is dead or cut off.
    pub fn is_sender_alive(&self) -> bool {
        self.sender_heard_ms_ago.is_some_and(|ms| Duration::from_millis(ms) <= SILENCE_MAX)
    }
}

pub(crate) fn unix_us(time: SystemTime) -> u64 {
    micros(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}
