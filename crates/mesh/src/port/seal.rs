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
///
/// While the far end may hold either of two keys, the life's key follows from the first, and goes along wrapped for
/// the second. So neither end has to know whether the other has changed over.
pub struct Seal {
    node: NodeId,
    life: Life,
    counter: u64,
    far_end: NodeId,
    /// With each key that the far end may hold.
    shared: Vec<Secret>,
}

type Secret = [u8; 32];

impl Seal {
    pub fn new<'a>(
        node: NodeId,
        life: Life,
        key: &SecretKey,
        far_end: NodeId,
        far_keys: impl Iterator<Item = &'a PublicKeys>,
    ) -> Seal {
        let mut seal = Seal { node, life, counter: 0, far_end, shared: Vec::new() };
        seal.rekey(key, far_keys);
        seal
    }

    pub fn rekey<'a>(&mut self, key: &SecretKey, far_keys: impl Iterator<Item = &'a PublicKeys>) {
        self.shared = far_keys.map(|far_keys| key.agree(far_keys, "scree 1 end-to-end key")).collect();
    }

    /// Seals `head` and what `fill` appends to it. `about` is the packet that an acknowledgement is for.
    pub fn seal(
        &mut self,
        about: Option<PacketId>,
        head: &impl BorshSerialize,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> Bytes {
        self.counter += 1;
        let sealer = (self.node, self.life);
        let key = life_key(self.shared.first().expect("every charter lists both endpoints"), sealer);
        let wrapped = self.shared.get(1).map(|shared| wrap(shared, sealer, key));
        let mut sealed = scree_base::encode(&(self.life, self.counter, wrapped));
        let clear_bytes = sealed.len();
        sealed.extend(scree_base::encode(head));
        fill(&mut sealed);
        let aad = Aad::from(scree_base::encode(&about));
        let tag = cipher(&key).seal_in_place_separate_tag(nonce(self.counter), aad, &mut sealed[clear_bytes..]);
        sealed.extend_from_slice(tag.expect("a packet is far below the cipher's limit").as_ref());
        sealed.into()
    }

    /// Returns the far end's life, the head, and what follows it.
    pub fn open<T: BorshDeserialize>(&self, about: Option<PacketId>, mut sealed: &[u8]) -> Option<(Life, T, Bytes)> {
        let (life, counter, wrapped) = <(Life, u64, Option<Secret>)>::deserialize(&mut sealed).ok()?;
        let (sealer, aad) = ((self.far_end, life), scree_base::encode(&about));
        let keys = |shared| [Some(life_key(shared, sealer)), wrapped.map(|wrapped| wrap(shared, sealer, wrapped))];
        let plain = self.shared.iter().flat_map(keys).flatten().find_map(|key| {
            let mut plain = sealed.to_vec();
            let length = cipher(&key).open_in_place(nonce(counter), Aad::from(&aad), &mut plain).ok()?.len();
            Some(Bytes::from(plain).slice(..length))
        })?;
        let mut rest = &plain[..];
        let head = T::deserialize(&mut rest).ok()?;
        Some((life, head, plain.slice_ref(rest)))
    }
}

fn life_key(shared: &Secret, sealer: (NodeId, Life)) -> Secret {
    blake3::keyed_hash(shared, &scree_base::encode(&sealer)).into()
}

/// Its own inverse. The holder of the first key can work out the pad, so that is not the life's key under the second.
fn wrap(shared: &Secret, sealer: (NodeId, Life), key: Secret) -> Secret {
    let pad = blake3::keyed_hash(shared, &scree_base::encode(&("wrap", sealer)));
    std::array::from_fn(|index| key[index] ^ pad.as_bytes()[index])
}

fn cipher(key: &Secret) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has the right length"))
}

fn nonce(counter: u64) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[..8].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keys are given by number: the one that `node` holds, and those that it accepts of the far end.
    fn seal(node: NodeId, own: u8, far: &[u8]) -> Seal {
        let key = |number| SecretKey::from_seed([number; 32]);
        let far_keys: Vec<_> = far.iter().map(|&number| key(number).public()).collect();
        Seal::new(node, scree_base::decode(&[7; 16]).unwrap(), &key(own), node.far_end().unwrap(), far_keys.iter())
    }

    fn is_heard(mut sealer: Seal, opener: &Seal) -> bool {
        opener.open::<u8>(None, &sealer.seal(None, &9u8, |_| {})).is_some()
    }

    #[test]
    fn both_ends_may_change_keys_at_once_and_a_retired_key_neither_reads_nor_writes() {
        let (sender, receiver) = (NodeId::SENDER, NodeId::RECEIVER);
        for (own, far) in [(1, 3), (1, 4), (2, 3), (2, 4)] {
            assert!(is_heard(seal(sender, own, &[3, 4]), &seal(receiver, far, &[1, 2])));
        }
        assert!(is_heard(seal(sender, 2, &[3, 4]), &seal(receiver, 4, &[2])));
        assert!(!is_heard(seal(sender, 2, &[4]), &seal(receiver, 3, &[1, 2])));
        assert!(!is_heard(seal(sender, 1, &[3, 4]), &seal(receiver, 4, &[2])));
    }
}
