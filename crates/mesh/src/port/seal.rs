//! End-to-end encryption, and what is inside it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use scree_base::{Life, NodeId, PublicKeys, SecretKey};

use crate::wire::PacketId;

/// What sealing appends.
pub const TAG_BYTES: usize = ring::aead::MAX_TAG_LEN;

/// Stands before the data in a packet's body.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub ticket: Option<Ticket>,
    /// Where the oldest item starts that the origin still has.
    pub floor: u64,
    pub offset: u64,
    pub status: Status,
    pub answer: Option<FloodAnswer>,
    /// One of the sender's exclusions, each in turn, with the seconds it has left. Refills keep to them too.
    pub exclusion: Option<(NodeId, u32)>,
}

/// Names one reassembly buffer at the far end. Data counts only under the ticket that the far end gave out, so old
/// packets cannot displace a live buffer, and the origin notices when the far end has lost it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket(pub u64);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// 0 until one is set.
    pub version: u64,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Ack {
    pub ticket: Ticket,
    /// All data before this offset has arrived.
    pub through: u64,
    pub arrivals: Arrivals,
    pub status: Status,
}

/// Which recent packets have arrived. It tells a lost packet from a lost acknowledgement.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Arrivals {
    pub first_word: u64,
    pub words: [u64; 6],
}

impl Arrivals {
    pub fn serials(&self) -> Range<u64> {
        let serial = |word: u64| word.saturating_mul(64);
        serial(self.first_word)..serial(self.first_word.saturating_add(self.words.len() as u64))
    }

    pub fn contains(&self, serial: u64) -> bool {
        self.serials().contains(&serial)
            && self.words[(serial / 64 - self.first_word) as usize] >> (serial % 64) & 1 == 1
    }
}

/// The acknowledgement of a flood is flooded too, so that it needs no particular way back.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct FloodAnswer {
    pub packet: PacketId,
    pub ack: Ack,
    pub trail: Vec<NodeId>,
}

/// AES-256-GCM. Each life has its own key and counts its nonces from 0, so no disk can make one repeat.
pub struct Seal {
    shared: [u8; 32],
    life: Life,
    own_key: LessSafeKey,
    counter: u64,
    far_end: NodeId,
    far_key: Option<(Life, LessSafeKey)>,
}

impl Seal {
    pub fn new(node: NodeId, life: Life, key: &SecretKey, far_end: NodeId, far_keys: &PublicKeys) -> Seal {
        let shared = key.agree(far_keys, "scree 1 end-to-end key");
        Seal { own_key: life_key(&shared, node, life), shared, life, counter: 0, far_end, far_key: None }
    }

    /// Seals `head` and what `fill` appends to it. `about` is the packet that an acknowledgement is for.
    pub fn seal(
        &mut self,
        about: Option<PacketId>,
        head: &impl BorshSerialize,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> Bytes {
        self.counter += 1;
        let mut sealed = scree_base::encode(&(self.life, self.counter));
        let clear_bytes = sealed.len();
        sealed.extend(scree_base::encode(head));
        fill(&mut sealed);
        let aad = Aad::from(scree_base::encode(&about));
        let tag = self.own_key.seal_in_place_separate_tag(nonce(self.counter), aad, &mut sealed[clear_bytes..]);
        sealed.extend_from_slice(tag.expect("a packet is far below the cipher's limit").as_ref());
        sealed.into()
    }

    /// Returns the far end's life, the head, and what follows it.
    pub fn open<T: BorshDeserialize>(
        &mut self,
        about: Option<PacketId>,
        mut sealed: &[u8],
    ) -> Option<(Life, T, Bytes)> {
        let (life, counter) = <(Life, u64)>::deserialize(&mut sealed).ok()?;
        self.far_key.take_if(|(cached, _)| *cached != life);
        let (_, key) = self.far_key.get_or_insert_with(|| (life, life_key(&self.shared, self.far_end, life)));
        let mut plain = sealed.to_vec();
        let length = key.open_in_place(nonce(counter), Aad::from(scree_base::encode(&about)), &mut plain).ok()?.len();
        let plain = Bytes::from(plain).slice(..length);
        let mut rest = &plain[..];
        let head = T::deserialize(&mut rest).ok()?;
        Some((life, head, plain.slice_ref(rest)))
    }
}

fn life_key(shared: &[u8; 32], sealer: NodeId, life: Life) -> LessSafeKey {
    let key = blake3::keyed_hash(shared, &scree_base::encode(&(sealer, life)));
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_bytes()).expect("the key has the right length"))
}

fn nonce(counter: u64) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[..8].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}
