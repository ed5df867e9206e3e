//! How far each producer has come, and which names the stream has forgotten.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use aes::cipher::{BlockDecrypt, BlockEncrypt, KeyInit};
use aes::{Aes256Dec, Aes256Enc};
use borsh::{BorshDeserialize, BorshSerialize};
use ring::digest::{SHA256, SHA512, digest};

use crate::message::{Attributes, Content};
use crate::recovery::writer_epochs::{WriterEpoch, WriterEpochs};

/// A name that is dated further ahead of the sender's clock is kept for good. Forgetting it would bar all names until
/// that date.
const CLOCK_SKEW_S_MAX: u64 = 600;
/// Stands where format 1 had the number of its entries, which was never this high.
const FORMAT_2: u32 = u32::MAX;

/// Stands for a producer's name, in the same small size however long the name is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ProducerId([u8; 16]);

impl ProducerId {
    pub fn of(name: &str) -> ProducerId {
        ProducerId(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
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
}

impl Lifetime {
    pub fn of(name: &str, unix_s: u64) -> Lifetime {
        let date = date_of(name).filter(|&date| u64::from(date) <= unix_s.saturating_add(CLOCK_SKEW_S_MAX));
        date.map_or(Lifetime::Permanent, Lifetime::Dated)
    }

    pub fn date(self) -> Option<u32> {
        if let Lifetime::Dated(date) = self { Some(date) } else { None }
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

pub fn checksum_before(after: u128, content: &(impl Content + ?Sized)) -> u128 {
    let mut block = after.to_le_bytes().into();
    Aes256Dec::new(&key_of(content).into()).decrypt_block(&mut block);
    u128::from_le_bytes(block.into())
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

/// A dated name ends in `@` and ten digits.
fn date_of(name: &str) -> Option<u32> {
    let (_, digits) = name.rsplit_once('@')?;
    (digits.len() == 10 && digits.bytes().all(|byte| byte.is_ascii_digit())).then(|| digits.parse().ok())?
}

type Shard = BTreeMap<ProducerId, Count>;

/// Every name that the stream has had is either here, or dated no later than `forgotten_through`.
///
/// All of it follows from the stream's batches and from no clock, so both ends, and any replay, forget the same names.
/// Clones share their shards until one changes, so taking a checkpoint of a million counts holds up no command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counts {
    /// By the id's first byte.
    shards: Vec<Arc<Shard>>,
    producers: usize,
    dated: usize,
    dated_max: u32,
    forgotten_through: Option<u32>,
    /// They are encoded among the counts, as names without messages.
    pub writer_epochs: WriterEpochs,
}

impl Counts {
    pub const ENTRY_BYTES: usize = 2 * 16 + 2 * 8 + 5;

    pub fn new(dated_max: u32) -> Counts {
        Counts {
            shards: vec![Arc::default(); 256],
            producers: 0,
            dated: 0,
            dated_max,
            forgotten_through: None,
            writer_epochs: WriterEpochs::default(),
        }
    }

    pub fn get(&self, producer: ProducerId) -> Option<Count> {
        self.shards[usize::from(producer.0[0])].get(&producer).copied()
    }

    pub fn set(&mut self, producer: ProducerId, count: Count) {
        self.insert(producer, count);
        if self.dated > self.dated_max as usize {
            self.forget();
        }
    }

    /// For a name that has no count: whether it may once have had one.
    pub fn may_have_forgotten(&self, name: &str) -> bool {
        self.has_forgotten(date_of(name))
    }

    pub fn has_forgotten(&self, date: Option<u32>) -> bool {
        date.is_some() && date <= self.forgotten_through
    }

    pub fn producers(&self) -> usize {
        self.producers
    }

    pub fn permanent(&self) -> usize {
        self.producers - self.dated
    }

    /// `position` is the checkpoint's.
    pub fn read(reader: &mut impl borsh::io::Read, position: u64) -> borsh::io::Result<Counts> {
        let mut counts = Counts::new(crate::DATED_PRODUCERS_MAX);
        match u32::deserialize_reader(reader)? {
            FORMAT_2 => {
                (counts.dated_max, counts.forgotten_through) = BorshDeserialize::deserialize_reader(reader)?;
                for _ in 0..u32::deserialize_reader(reader)? {
                    let (producer, count): (ProducerId, Count) = BorshDeserialize::deserialize_reader(reader)?;
                    match WriterEpoch::new(count.checksum as u32).filter(|_| count.seq == 0) {
                        Some(writer_epoch) => counts.writer_epochs.insert(count.position, writer_epoch),
                        None => counts.insert(producer, count),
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

    fn insert(&mut self, producer: ProducerId, count: Count) {
        let old = Arc::make_mut(&mut self.shards[usize::from(producer.0[0])]).insert(producer, count);
        let dated = |count: Count| usize::from(count.lifetime.date().is_some());
        self.producers += usize::from(old.is_none());
        self.dated = self.dated + dated(count) - old.map_or(0, dated);
    }

    /// Takes the half of the dated names that has been idle longest, and forgets the older half of that. So a name in
    /// use stays however old it is, and a few names with late dates cannot drag `forgotten_through` along.
    fn forget(&mut self) {
        let dated = |count: &Count| Some((count.lifetime.date()?, count.position));
        let mut names: Vec<_> = self.shards.iter().flat_map(|shard| shard.values()).filter_map(dated).collect();
        let median = (names.len() - 1) / 2;
        let (_, &mut (_, idle_through), _) = names.select_nth_unstable_by_key(median, |&(_, position)| position);
        let (_, &mut last, _) = names[..=median].select_nth_unstable(median / 2);
        let goes = |name: (u32, u64)| name.1 <= idle_through && name <= last;
        for shard in self.shards.iter_mut().map(Arc::make_mut) {
            let before = shard.len();
            shard.retain(|_, count| !dated(count).is_some_and(goes));
            self.producers -= before - shard.len();
            self.dated -= before - shard.len();
        }
        self.forgotten_through = self.forgotten_through.max(Some(last.0));
    }
}

/// The counts are encoded as one list of pairs, in order of id, and then the writer epochs.
impl BorshSerialize for Counts {
    fn serialize<W: borsh::io::Write>(&self, writer: &mut W) -> borsh::io::Result<()> {
        (FORMAT_2, self.dated_max, self.forgotten_through, (self.producers + self.writer_epochs.iter().len()) as u32)
            .serialize(writer)?;
        self.shards.iter().flat_map(|shard| shard.iter()).try_for_each(|entry| entry.serialize(writer))?;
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
    fn a_clock_that_steps_back_brings_no_name_back() {
        let mut counts = Counts::new(4);
        (0..20).for_each(|second| write(&mut counts, &name(NOW + second), NOW + second, second));
        let through = counts.forgotten_through;
        (0..20).for_each(|second| write(&mut counts, &name(second), second, 20 + second));
        assert!(through.is_some() && counts.forgotten_through >= through);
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
        assert_eq!(checksum_before(checksum_after(7, b"a"), b"a"), 7);
        assert_eq!(checksum_after(0, b"open 17"), 136_978_348_707_202_390_793_256_217_754_835_658_508);
    }
}
