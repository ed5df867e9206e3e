//! How far each producer has come, and which names the stream has forgotten.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use aes::cipher::{BlockDecrypt, BlockEncrypt, KeyInit};
use aes::{Aes256Dec, Aes256Enc};
use borsh::{BorshDeserialize, BorshSerialize};
use ring::digest::{SHA256, SHA512, digest};

use crate::forgotten::ForgottenDates;
use crate::message::{Attributes, Content};
use crate::packed_map::PackedMap;
use crate::recovery::writer_epochs::{WriterEpoch, WriterEpochs};

/// A name that is dated further ahead of the sender's clock is kept for good. Forgetting it would bar all names until
/// that date.
const CLOCK_SKEW_S_MAX: u64 = 600;
/// Stands where format 1 had the number of its entries, which was never this high.
const FORMAT_2: u32 = u32::MAX;
/// The same with runs of dates for each kind of name, once any is forgotten.
const FORMAT_5: u32 = u32::MAX - 1;
/// Follows the date in a name of [`Lifetime::Retrying`].
pub const RETRYING_SUFFIX: &str = "+r";
/// Kafka's producers retry their last five requests, and the first of those begins where another ends.
const REQUEST_ENDS_MAX: usize = 5 + 1;

/// Stands for a producer's name, in the same small size however long the name is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ProducerId([u8; 16]);

impl ProducerId {
    pub fn of(name: &str) -> ProducerId {
        ProducerId(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// That of the bytes. Each request is looked up in several trees, and arrays are compared by a call.
impl Ord for ProducerId {
    fn cmp(&self, other: &ProducerId) -> Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for ProducerId {
    fn partial_cmp(&self, other: &ProducerId) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// One producer's messages, up to some position of the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Count {
    pub seq: u64,
    /// Of all its messages, by [`checksum_after`]. So it is the same however they were batched.
    pub checksum: u128,
    /// Message `seq` is here or before, and the next is after.
    pub position: u64,
    pub lifetime: Lifetime,
}

/// Settled by a name's first message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lifetime {
    #[default]
    Permanent,
    /// May be forgotten. This is the name's date, in Unix seconds.
    Dated(u32),
    /// Permanent too. Format 1 had no checksums, so this one's is 0 at its last message of that format, not at seq 0.
    Format1,
    /// Dated too, for a producer that keeps no checksum and cannot change its name, as Kafka's. The stream remembers
    /// where its last requests ended, so that their retries need no log. Only names of this kind displace it.
    Retrying(u32),
}

/// A producer's [`Count`] at the end of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestEnd {
    pub seq: u64,
    pub checksum: u128,
    /// Of that very message. Those of one request are consecutive.
    pub position: u64,
}

impl Lifetime {
    pub fn of(name: &str, unix_s: u64) -> Lifetime {
        let is_early = |date: u32| u64::from(date) > unix_s.saturating_add(CLOCK_SKEW_S_MAX);
        Some(Lifetime::claimed_by(name)).filter(|it| !it.date().is_some_and(is_early)).unwrap_or_default()
    }

    pub fn date(self) -> Option<u32> {
        self.pool_and_date().map(|(_, date)| date)
    }

    /// A dated name ends in `@` and ten digits, and perhaps [`RETRYING_SUFFIX`].
    fn claimed_by(name: &str) -> Lifetime {
        match name.strip_suffix(RETRYING_SUFFIX) {
            Some(dated) => date_of(dated).map(Lifetime::Retrying),
            None => date_of(name).map(Lifetime::Dated),
        }
        .unwrap_or_default()
    }

    fn pool_and_date(self) -> Option<(usize, u32)> {
        match self {
            Lifetime::Dated(date) => Some((0, date)),
            Lifetime::Retrying(date) => Some((1, date)),
            Lifetime::Permanent | Lifetime::Format1 => None,
        }
    }

    pub(crate) fn keeps_request_ends(self) -> bool {
        matches!(self, Lifetime::Retrying(_))
    }
}

/// Hashing is the dearest part of taking a message. With this, threads that share a sender do that side by side.
pub struct Hashed<'a, C> {
    content: &'a C,
    key: [u8; 32],
}

impl<'a, C: Content> Hashed<'a, C> {
    pub fn new(content: &'a C) -> Hashed<'a, C> {
        Hashed { content, key: key_of(content) }
    }
}

impl<C: Content> Content for Hashed<'_, C> {
    fn payload(&self) -> &[u8] {
        self.content.payload()
    }

    fn attributes(&self) -> Option<&Attributes> {
        self.content.attributes()
    }

    fn known_key(&self) -> Option<[u8; 32]> {
        Some(self.key)
    }
}

/// Tells a resend from another message, even one that was made to pass for it.
///
/// This is Rabin's hash (1978): each message is the key that encrypts the checksum so far. Unlike a chain of hashes it
/// can be undone, and unlike a sum of hashes it cannot be steered by many messages together.
pub fn checksum_after(before: u128, content: &(impl Content + ?Sized)) -> u128 {
    let mut block = before.to_le_bytes().into();
    Aes256Enc::new(&content.known_key().unwrap_or_else(|| key_of(content)).into()).encrypt_block(&mut block);
    u128::from_le_bytes(block.into())
}

/// All that a checksum takes of one message.
pub struct Step([u8; 32]);

impl Step {
    pub fn of(content: &(impl Content + ?Sized)) -> Step {
        Step(key_of(content))
    }

    /// The checksum before that message.
    pub fn undo(&self, after: u128) -> u128 {
        let mut block = after.to_le_bytes().into();
        Aes256Dec::new(&self.0.into()).decrypt_block(&mut block);
        u128::from_le_bytes(block.into())
    }
}

/// It stands for its message only in [`checksum_after`].
impl Content for Step {
    fn payload(&self) -> &[u8] {
        &[]
    }

    fn known_key(&self) -> Option<[u8; 32]> {
        Some(self.0)
    }
}

/// BLAKE3 takes over twice as long for a payload of 1 KB, which is too short for its parallelism.
///
/// Attributes take another hash, so that no plain payload can pass for a message that has them.
fn key_of(content: &(impl Content + ?Sized)) -> [u8; 32] {
    let mut hash = digest(&SHA256, content.payload());
    if let Some(attributes) = content.attributes().and_then(Attributes::repeatable) {
        hash = digest(&SHA512, &[hash.as_ref(), &attributes].concat());
    }
    *hash.as_ref().first_chunk().expect("either hash has 32 bytes or more")
}

fn date_of(name: &str) -> Option<u32> {
    let (_, digits) = name.rsplit_once('@')?;
    (digits.len() == 10 && digits.bytes().all(|byte| byte.is_ascii_digit())).then(|| digits.parse().ok())?
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Shard {
    counts: PackedMap<ProducerId, Count>,
    request_ends: BTreeMap<ProducerId, Arc<[RequestEnd]>>,
}

/// The dated names of one kind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Pool {
    names: usize,
    forgotten: ForgottenDates,
}

/// Every name that the stream has had is either here, or has a date that its pool has forgotten.
///
/// All of it follows from the stream's batches and from no clock, so both ends, and any replay, forget the same names.
/// Clones share their shards until one changes, so taking a checkpoint of a million counts holds up no command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counts {
    /// By the id's first byte.
    shards: Vec<Arc<Shard>>,
    producers: usize,
    pools: [Pool; 2],
    /// In each pool.
    dated_max: u32,
    /// They are encoded among the counts, as names without messages.
    pub writer_epochs: WriterEpochs,
}

impl Counts {
    pub const ENTRY_BYTES: usize = 2 * 16 + 2 * 8 + 5;
    /// What a name of [`Lifetime::Retrying`] takes besides.
    pub const REQUEST_ENDS_BYTES_MAX: usize = 4 + REQUEST_ENDS_MAX * size_of::<RequestEnd>();

    pub fn new(dated_max: u32) -> Counts {
        Counts {
            shards: vec![Arc::default(); 256],
            producers: 0,
            pools: Default::default(),
            dated_max,
            writer_epochs: WriterEpochs::default(),
        }
    }

    pub fn get(&self, producer: ProducerId) -> Option<Count> {
        self.shard(producer).counts.get(producer)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ProducerId, Count)> {
        self.shards.iter().flat_map(|shard| shard.counts.iter())
    }

    /// The last few, in order. Only a name of [`Lifetime::Retrying`] has any.
    pub fn request_ends(&self, producer: ProducerId) -> &[RequestEnd] {
        self.shard(producer).request_ends.get(&producer).map_or(&[], |ends| ends)
    }

    pub fn set(&mut self, producer: ProducerId, count: Count) {
        self.insert(producer, count);
        if let Some(pool) = self.pools.iter().position(|pool| pool.names > self.dated_max as usize) {
            self.forget(pool);
        }
    }

    /// Follows [`Counts::set`].
    pub fn note_request_end(&mut self, producer: ProducerId, end: Count) {
        if !end.lifetime.keeps_request_ends() || self.get(producer).is_none() {
            return;
        }
        let (Count { seq, checksum, position, .. }, ends) = (end, self.request_ends(producer));
        let earlier = &ends[ends.len().saturating_sub(REQUEST_ENDS_MAX - 1)..];
        let ends = earlier.iter().copied().chain([RequestEnd { seq, checksum, position }]).collect();
        self.shard_mut(producer).request_ends.insert(producer, ends);
    }

    /// Whether the producer can have got from `earlier` to what is counted here.
    pub fn may_follow(&self, producer: ProducerId, earlier: Count) -> bool {
        let Some(later) = self.get(producer) else { return self.has_forgotten(earlier.lifetime) };
        let steps = later.seq.checked_sub(earlier.seq).zip(later.position.checked_sub(earlier.position));
        steps.is_some_and(|(seqs, positions)| seqs <= positions && (seqs > 0 || later.checksum == earlier.checksum))
    }

    /// For a name that has no count: whether it may once have had one.
    pub fn may_have_forgotten(&self, name: &str) -> bool {
        self.has_forgotten(Lifetime::claimed_by(name))
    }

    pub fn has_forgotten(&self, lifetime: Lifetime) -> bool {
        lifetime.pool_and_date().is_some_and(|(pool, date)| self.pools[pool].forgotten.end_of_run(date).is_some())
    }

    /// A date that new names can have when the clock says `unix_s`. It is later only if that one is forgotten.
    pub fn fresh_date(&self, unix_s: u64) -> u64 {
        let past_run = |&date: &u64| {
            let last = self.pools.iter().filter_map(|pool| pool.forgotten.end_of_run(date.try_into().ok()?)).max()?;
            Some(u64::from(last) + CLOCK_SKEW_S_MAX)
        };
        std::iter::successors(Some(unix_s), past_run).last().unwrap_or(unix_s)
    }

    pub fn producers(&self) -> usize {
        self.producers
    }

    pub fn permanent(&self) -> usize {
        self.producers - self.pools.iter().map(|pool| pool.names).sum::<usize>()
    }

    /// No fewer than the producers take when they are encoded.
    pub fn bytes(&self) -> usize {
        self.producers * Counts::ENTRY_BYTES + self.pools[1].names * Counts::REQUEST_ENDS_BYTES_MAX
    }

    /// `position` is the checkpoint's.
    pub fn read(reader: &mut impl borsh::io::Read, position: u64) -> borsh::io::Result<Counts> {
        let mut counts = Counts::new(crate::DATED_PRODUCERS_MAX);
        match u32::deserialize_reader(reader)? {
            format @ (FORMAT_2 | FORMAT_5) => {
                counts.dated_max = u32::deserialize_reader(reader)?;
                [counts.pools[0].forgotten, counts.pools[1].forgotten] = match format {
                    FORMAT_5 => BorshDeserialize::deserialize_reader(reader)?,
                    _ => [Option::deserialize_reader(reader)?, None].map(ForgottenDates::through),
                };
                for _ in 0..u32::deserialize_reader(reader)? {
                    let (producer, count): (ProducerId, Count) = BorshDeserialize::deserialize_reader(reader)?;
                    match WriterEpoch::new(count.checksum as u32).filter(|_| count.seq == 0) {
                        Some(writer_epoch) => counts.writer_epochs.insert(count.position, writer_epoch),
                        None => counts.insert(producer, count),
                    }
                    if count.lifetime.keeps_request_ends() {
                        let ends = Vec::<RequestEnd>::deserialize_reader(reader)?;
                        counts
                            .shard_mut(producer)
                            .request_ends
                            .extend((!ends.is_empty()).then(|| (producer, ends.into())));
                    }
                }
            }
            entries => {
                for _ in 0..entries {
                    let (producer, seq): (_, NonZeroU64) = BorshDeserialize::deserialize_reader(reader)?;
                    counts
                        .insert(producer, Count { seq: seq.get(), checksum: 0, position, lifetime: Lifetime::Format1 });
                }
            }
        }
        Ok(counts)
    }

    fn shard(&self, producer: ProducerId) -> &Shard {
        &self.shards[usize::from(producer.0[0])]
    }

    fn shard_mut(&mut self, producer: ProducerId) -> &mut Shard {
        Arc::make_mut(&mut self.shards[usize::from(producer.0[0])])
    }

    fn insert(&mut self, producer: ProducerId, count: Count) {
        let old = self.shard_mut(producer).counts.insert(producer, count);
        self.producers += usize::from(old.is_none());
        count.lifetime.pool_and_date().into_iter().for_each(|(pool, _)| self.pools[pool].names += 1);
        old.and_then(|old| old.lifetime.pool_and_date()).into_iter().for_each(|(pool, _)| self.pools[pool].names -= 1);
    }

    /// Takes the half of a pool's names that has been idle longest, and forgets the older half of that. So a name in
    /// use stays however old it is.
    fn forget(&mut self, pool: usize) {
        let dated = |count: &Count| Some((count.lifetime.pool_and_date().filter(|it| it.0 == pool)?.1, count.position));
        let mut names: Vec<_> = self.iter().filter_map(|it| dated(&it.1)).collect();
        let median = (names.len() - 1) / 2;
        let (_, &mut (_, idle_through), _) = names.select_nth_unstable_by_key(median, |&(_, position)| position);
        let (_, &mut last, _) = names[..=median].select_nth_unstable(median / 2);
        let goes = |name: (u32, u64)| name.1 <= idle_through && name <= last;
        let (pool, mut dates) = (&mut self.pools[pool], Vec::new());
        for Shard { counts, request_ends } in self.shards.iter_mut().map(Arc::make_mut) {
            for (producer, count) in counts.iter().filter(|(_, count)| dated(count).is_some_and(goes)) {
                dates.extend(count.lifetime.date());
                request_ends.remove(&producer);
                (self.producers, pool.names) = (self.producers - 1, pool.names - 1);
            }
            counts.retain(|(_, count)| !dated(count).is_some_and(goes));
        }
        pool.forgotten.extend(dates);
    }
}

/// The counts are encoded as one list of pairs, in order of id, and then the writer epochs.
impl BorshSerialize for Counts {
    fn serialize<W: borsh::io::Write>(&self, writer: &mut W) -> borsh::io::Result<()> {
        match self.pools.each_ref().map(|pool| &pool.forgotten) {
            [dated, retrying] if dated.is_empty() && retrying.is_empty() => {
                (FORMAT_2, self.dated_max, None::<u32>).serialize(writer)
            }
            forgotten => (FORMAT_5, self.dated_max, forgotten).serialize(writer),
        }?;
        ((self.producers + self.writer_epochs.iter().len()) as u32).serialize(writer)?;
        for (producer, count) in self.iter() {
            (producer, count).serialize(writer)?;
            if count.lifetime.keeps_request_ends() {
                self.request_ends(producer).serialize(writer)?;
            }
        }
        self.writer_epochs.iter().try_for_each(|(position, writer_epoch)| {
            let count = Count { checksum: writer_epoch.get().into(), position, ..Count::default() };
            (ProducerId(u128::from(position).to_le_bytes()), count).serialize(writer)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DATED_PRODUCERS_MAX;

    const NOW: u64 = 1_800_000_000;

    fn name(date: u64) -> String {
        format!("run@{date:010}")
    }

    fn write(counts: &mut Counts, name: &str, unix_s: u64, position: u64) {
        let count = Count { seq: 1, checksum: 0, position, lifetime: Lifetime::of(name, unix_s) };
        counts.set(ProducerId::of(name), count);
    }

    #[test]
    fn a_name_each_second_stays_bounded_and_none_looks_new_again() {
        let (mut counts, seconds) = (Counts::new(DATED_PRODUCERS_MAX), 4 * u64::from(DATED_PRODUCERS_MAX));
        let (busy, early) = (name(NOW - 1), name(NOW + 10 * seconds));
        for kept in ["plant", "worker@7", &early] {
            write(&mut counts, kept, NOW, 0);
        }
        for second in 0..seconds {
            assert!(!counts.may_have_forgotten(&name(NOW + second)));
            write(&mut counts, &name(NOW + second), NOW + second, 2 * second + 1);
            assert!(second == 0 || counts.get(ProducerId::of(&busy)).is_some());
            write(&mut counts, &busy, NOW, 2 * second + 2);
        }
        assert!(counts.producers() <= DATED_PRODUCERS_MAX as usize + 3);
        let is_known = |name: &str| counts.get(ProducerId::of(name)).is_some();
        assert!(["plant", "worker@7", &early].into_iter().all(is_known) && counts.permanent() == 3);
        assert!((NOW..NOW + seconds).map(name).all(|name| is_known(&name) || counts.may_have_forgotten(&name)));
        assert_eq!(Counts::read(&mut &scree_base::encode(&counts)[..], 0).unwrap(), counts);
    }

    #[test]
    fn only_its_own_kind_displaces_a_retrying_name_and_its_requests() {
        let (mut counts, retrying) = (Counts::new(4), |date| name(date) + RETRYING_SUFFIX);
        let (idle, id) = (retrying(NOW), ProducerId::of(&retrying(NOW)));
        for position in 1..10 {
            write(&mut counts, &idle, NOW, position);
            counts.note_request_end(id, counts.get(id).unwrap());
        }
        (10..40).for_each(|second| write(&mut counts, &name(NOW + second), NOW + second, second));
        assert!(counts.may_have_forgotten(&name(NOW + 10)) && !counts.may_have_forgotten(&idle));
        assert!(counts.request_ends(id).iter().map(|end| end.position).eq(4..10));
        assert_eq!(Counts::read(&mut &scree_base::encode(&counts)[..], 0).unwrap(), counts);
        (40..70).for_each(|second| write(&mut counts, &retrying(NOW + second), NOW + second, second));
        assert!(counts.get(id).is_none() && counts.request_ends(id).is_empty() && counts.may_have_forgotten(&idle));
        assert!(counts.producers() <= 8 && counts.permanent() == 0);
        assert_eq!(Counts::read(&mut &scree_base::encode(&counts)[..], 0).unwrap(), counts);
    }

    #[test]
    fn a_clock_that_steps_back_brings_no_name_back() {
        let mut counts = Counts::new(4);
        (0..20).for_each(|second| write(&mut counts, &name(NOW + second), NOW + second, second));
        (0..20).for_each(|second| write(&mut counts, &name(second), second, 20 + second));
        let is_told_apart =
            |name: String| counts.get(ProducerId::of(&name)).is_some() || counts.may_have_forgotten(&name);
        assert!(counts.producers() <= 4 && (NOW..NOW + 20).chain(0..20).map(name).all(is_told_apart));
    }

    #[test]
    fn a_spell_with_a_clock_that_was_ahead_bars_no_later_name() {
        let (mut counts, ahead) = (Counts::new(4), NOW + 365 * 86_400);
        (0..20).for_each(|second| write(&mut counts, &name(ahead + second), ahead + second, second));
        assert!(counts.may_have_forgotten(&name(ahead)) && !counts.may_have_forgotten(&name(NOW)));
        assert_eq!(counts.fresh_date(NOW), NOW);
        assert!(!counts.may_have_forgotten(&name(counts.fresh_date(ahead))));
    }

    #[test]
    fn a_checksum_covers_every_attribute_but_the_deadline() {
        let none = Attributes::default;
        let all = [
            Attributes { deadline_unix_us: Some(1), ..none() },
            Attributes { created: crate::Created::At(1), ..none() },
            Attributes { key: Some("".into()), ..none() },
            Attributes { headers: vec![(String::new(), None)], ..none() },
            Attributes { is_null: true, ..none() },
        ];
        let sums = all.map(|attributes| checksum_after(0, &crate::Draft::new(b"", Some(attributes))));
        assert_eq!((sums[0], std::collections::BTreeSet::from(sums).len()), (checksum_after(0, b""), sums.len()));
    }

    /// If this has to change, so does the data folder's format.
    #[test]
    fn checksums_tell_order_and_stay_as_they_are() {
        assert_ne!(checksum_after(checksum_after(0, b"a"), b"b"), checksum_after(checksum_after(0, b"b"), b"a"));
        assert_eq!(Step::of(b"a").undo(checksum_after(7, b"a")), 7);
        assert_eq!(checksum_after(0, b"open 17"), 136_978_348_707_202_390_793_256_217_754_835_658_508);
    }
}
