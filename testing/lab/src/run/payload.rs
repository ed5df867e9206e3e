//! Names and payloads that can be checked without having been kept.

use bytes::Bytes;
use scree_api::v1::Message;

const NAME_PREFIX: &str = "producer-";

/// A secret of one run, so that no node can make up a valid message.
#[derive(Clone, Copy)]
pub struct Payloads([u8; 32]);

/// What the ledger needs to know of an output message.
#[derive(Clone, Copy, Debug)]
pub struct Output {
    pub position: u64,
    /// `None` if the name is none of ours.
    pub producer: Option<usize>,
    pub seq: u64,
    pub bytes: u32,
    pub intact: bool,
}

pub fn producer_name(producer: usize) -> String {
    format!("{NAME_PREFIX}{producer}")
}

impl Payloads {
    pub fn draw() -> Payloads {
        Payloads(rand::random())
    }

    pub fn make(&self, producer: usize, seq: u64, bytes: u32) -> Bytes {
        let mut payload = vec![0; bytes as usize];
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&producer.to_le_bytes()).update(&seq.to_le_bytes()).finalize_xof().fill(&mut payload);
        payload.into()
    }

    pub fn inspect(&self, message: &Message) -> Output {
        let producer = message.producer.strip_prefix(NAME_PREFIX).and_then(|number| number.parse().ok());
        let (seq, bytes) = (message.seq, message.payload.len() as u32);
        let intact = producer.is_some_and(|producer| self.make(producer, seq, bytes) == message.payload);
        Output { position: message.position, producer, seq, bytes, intact }
    }
}

impl Output {
    pub fn digest(&self) -> u128 {
        let producer = self.producer.map_or(u64::MAX, |producer| producer as u64);
        let fields = [self.position, producer, self.seq, self.bytes.into(), self.intact.into()];
        let hash = blake3::hash(fields.map(u64::to_le_bytes).as_flattened());
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}
