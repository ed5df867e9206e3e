//! How far each producer has come.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

/// Stands for a producer's name, in the same small size however long the name is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ProducerId([u8; 16]);

impl ProducerId {
    pub fn of(name: &str) -> ProducerId {
        ProducerId(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

type Shard = BTreeMap<ProducerId, u64>;

/// The last seq of every producer there ever was.
///
/// Clones share their shards until one changes, so taking a checkpoint of a million counts holds up no command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counts {
    /// By the id's first byte.
    shards: Vec<Arc<Shard>>,
    producers: usize,
}

impl Counts {
    pub const ENTRY_BYTES: usize = 16 + 8;

    pub fn get(&self, producer: ProducerId) -> u64 {
        self.shards[usize::from(producer.0[0])].get(&producer).copied().unwrap_or(0)
    }

    pub fn set(&mut self, producer: ProducerId, seq: u64) {
        let shard = Arc::make_mut(&mut self.shards[usize::from(producer.0[0])]);
        self.producers += usize::from(shard.insert(producer, seq).is_none());
    }

    pub fn producers(&self) -> usize {
        self.producers
    }
}

impl Default for Counts {
    fn default() -> Counts {
        Counts { shards: vec![Arc::default(); 256], producers: 0 }
    }
}

/// Encoded as one list of pairs, in order of id.
impl BorshSerialize for Counts {
    fn serialize<W: borsh::io::Write>(&self, writer: &mut W) -> borsh::io::Result<()> {
        (self.producers as u32).serialize(writer)?;
        self.shards.iter().flat_map(|shard| shard.iter()).try_for_each(|entry| entry.serialize(writer))
    }
}

impl BorshDeserialize for Counts {
    fn deserialize_reader<R: borsh::io::Read>(reader: &mut R) -> borsh::io::Result<Counts> {
        let mut counts = Counts::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            let (producer, seq) = BorshDeserialize::deserialize_reader(reader)?;
            counts.set(producer, seq);
        }
        Ok(counts)
    }
}
