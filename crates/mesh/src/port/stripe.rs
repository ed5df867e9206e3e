//! An erasure code across lanes, as the alternative to whole copies.
//!
//! The code is systematic: the first shards are plain data, which counts as soon as it arrives. Only a first sending
//! is coded, so stripes never overlap.

use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::Instant;
use serde::{Deserialize, Serialize};

use super::Port;
use super::flight::{Cargo, Role};
use super::launch::Body;
use super::outbox::length;
use super::route::Route;
use super::seal::Envelope;
use crate::limits::PACKET_DATA_BYTES_MAX;

/// Below this, headers outweigh what a code saves.
const STRIPE_BYTES_MIN: usize = 4 << 10;

/// Any `needed` of `needed + spare` lanes deliver a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Code {
    pub needed: NonZeroU8,
    pub spare: NonZeroU8,
}

/// A range of data that was cut into shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stripe {
    start: u64,
    bytes: u32,
    pub needed: u8,
    parities: u8,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    stripe: Stripe,
    index: u8,
}

/// The shards of the stripes that are not yet whole.
#[derive(Debug, Default)]
pub struct Stripes {
    by_start: BTreeMap<u64, (Stripe, BTreeMap<usize, Bytes>)>,
}

impl Code {
    pub fn lanes(self) -> usize {
        usize::from(self.needed.get()) + usize::from(self.spare.get())
    }

    /// With no lane to spare, whole copies are safer.
    pub fn suits(self, range: &Range<u64>, lanes: usize) -> bool {
        length(range) >= STRIPE_BYTES_MIN && lanes > self.needed.get().into()
    }
}

impl Port {
    /// Returns one more shard for a scout if asked, and when enough of the others should be acknowledged.
    pub(super) fn launch_stripe(
        &mut self,
        now: Instant,
        (code, range): (Code, Range<u64>),
        routes: Vec<Arc<Route>>,
        with_scout: bool,
    ) -> (Body, Duration) {
        let needed = code.needed.get();
        let parities = (routes.len() + usize::from(with_scout) - usize::from(needed)) as u8;
        let mut transits: Vec<_> = routes.iter().map(|route| route.transit(now, &self.terrain)).collect();
        transits.sort();
        let mut bodies =
            self.seal_stripe(Stripe { start: range.start, bytes: length(&range) as u32, needed, parities });
        self.outbox.handle_sent(range);
        routes.into_iter().zip(&bodies).for_each(|(route, body)| self.launch(now, body, Role::Lane, route));
        (bodies.pop().expect("a stripe has shards"), transits[usize::from(needed) - 1])
    }

    fn seal_stripe(&mut self, stripe: Stripe) -> Vec<Body> {
        let mut data = Vec::new();
        let payload_bytes = self.outbox.read(&stripe.range(), &mut data) / u32::from(stripe.needed);
        let (ticket, floor, first_serial) = (self.ticket, self.outbox.floor(), self.serial + 1);
        let seal = |(bytes, index): (Vec<u8>, u8)| {
            let (shard, status) = (Shard { stripe, index }, self.status.clone());
            let envelope =
                Envelope { ticket, floor, offset: shard.range().start, status, answer: None, shard: Some(shard) };
            let sealed = self.seal.seal(None, &envelope, |plain| plain.extend_from_slice(&bytes));
            Body::new(Cargo { first_serial, range: shard.range(), ticket, stripe: Some(stripe) }, sealed, payload_bytes)
        };
        stripe.encode(data).into_iter().zip(0..=u8::MAX).map(seal).collect()
    }
}

impl Stripe {
    pub fn range(self) -> Range<u64> {
        self.start..self.start.saturating_add(self.bytes.into())
    }

    pub fn shards(self) -> u64 {
        u64::from(self.needed) + u64::from(self.parities)
    }

    /// The code works on pairs of bytes.
    pub fn shard_bytes(self) -> usize {
        (self.bytes as usize).div_ceil(self.needed.max(1).into()).next_multiple_of(2)
    }

    fn encode(self, mut data: Vec<u8>) -> Vec<Vec<u8>> {
        data.resize(self.shard_bytes() * usize::from(self.needed), 0);
        let originals = data.chunks(self.shard_bytes());
        let parities = reed_solomon_simd::encode(self.needed.into(), self.parities.into(), originals.clone());
        originals.map(<[u8]>::to_vec).chain(parities.expect("the shards are even and alike")).collect()
    }

    fn decode(self, shards: &BTreeMap<usize, Bytes>) -> Option<Bytes> {
        let needed = usize::from(self.needed);
        let originals = shards.range(..needed).map(|(&index, bytes)| (index, bytes));
        let parities = shards.range(needed..).map(|(&index, bytes)| (index - needed, bytes));
        let restored = reed_solomon_simd::decode(needed, self.parities.into(), originals, parities).ok()?;
        let original = |index| restored.get(&index).map(|bytes| &bytes[..]).or_else(|| Some(&shards.get(&index)?[..]));
        let mut data = (0..needed).map(original).collect::<Option<Vec<_>>>()?.concat();
        data.truncate(self.bytes as usize);
        Some(data.into())
    }
}

impl Shard {
    /// The data that it delivers by itself, which is none for a parity.
    pub fn range(self) -> Range<u64> {
        let edge = |index: usize| {
            self.stripe.start.saturating_add((index * self.stripe.shard_bytes()).min(self.stripe.bytes as usize) as u64)
        };
        edge(self.index.into())..edge(usize::from(self.index) + 1)
    }
}

impl Stripes {
    /// Returns where the stripe starts and all its data, if this shard lets missing data be restored.
    pub fn insert(&mut self, shard: Shard, bytes: Bytes, through: u64) -> Option<(u64, Bytes)> {
        let Shard { stripe, index } = shard;
        self.by_start.retain(|_, (stripe, _)| stripe.range().end > through);
        if stripe.range().end <= through || stripe.bytes as usize > PACKET_DATA_BYTES_MAX {
            return None;
        }
        let (known, shards) = self.by_start.entry(stripe.start).or_insert((stripe, BTreeMap::new()));
        let needed = usize::from(known.needed);
        if shards.len() >= needed {
            return None;
        }
        shards.insert(index.into(), bytes);
        let lacks_data = shards.len() == needed && shards.range(needed..).next().is_some();
        lacks_data.then(|| known.decode(shards)).flatten().map(|data| (stripe.start, data))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_two_shards_of_four_give_the_data(
            data in prop::collection::vec(any::<u8>(), 1..500),
            order in Just(vec![0u8, 1, 2, 3]).prop_shuffle(),
        ) {
            let stripe = Stripe { start: 0, bytes: data.len() as u32, needed: 2, parities: 2 };
            let (shards, mut stripes, mut output) = (stripe.encode(data.clone()), Stripes::default(), vec![0; data.len()]);
            for &index in &order[..2] {
                let (shard, bytes) = (Shard { stripe, index }, Bytes::from(shards[usize::from(index)].clone()));
                let range = shard.range();
                output[range.start as usize..range.end as usize].copy_from_slice(&bytes[..length(&range)]);
                if let Some((_, restored)) = stripes.insert(shard, bytes, 0) {
                    output = restored.to_vec();
                }
            }
            prop_assert_eq!(output, data);
        }
    }
}
