//! End-to-end encryption, and what is inside it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes, BytesMut};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use scree_base::{Incarnation, NodeId, PublicKeys, SecretKey, encode};

use super::arrivals::Arrivals;
use super::presence::Stamp;
use crate::erasure::Shard;
use crate::outbox::Pieces;
use crate::router::LineState;
use crate::wire::label::{Label, Secret, WrappedFor};
use crate::wire::{Micros, PacketId, Proof};

/// Its version covers all that the endpoints say to each other, but for what is inside statuses and items.
const KEY_PURPOSE: &str = "scree 12 end-to-end key";
const GROUP_KEY_PURPOSE: &str = "scree 1 key for a group";

/// Stands before the data in a packet's body.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub address: Address,
    /// Where the oldest item starts that the origin still has.
    pub cumulative_ack: u64,
    /// The data is these pieces of the stream, each an offset and a length.
    pub pieces: Vec<(u64, u32)>,
    /// Parity names its whole block there instead.
    pub shard: Option<Shard>,
    pub status: Status,
    /// Each copy's proof of delivery follows from this.
    pub proof: Proof,
    /// One of the sender's exclusions, each in turn, with the seconds it has left. Backfills keep to them too.
    pub exclusion: Option<(NodeId, u32)>,
    /// From the far end's latest answer.
    pub echo: Stamp,
}

/// Which of the far end's buffers the data is for.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub enum Address {
    #[default]
    Unknown,
    Ticket(Ticket),
    /// It is not for these incarnations of the far end, which take the status without a ticket.
    BesideTwins(Ticket, Vec<Incarnation>),
}

/// Names one reassembly buffer at the far end. Data counts only under the ticket that the far end gave out, so old
/// packets cannot displace a live buffer, and the origin notices when the far end has lost it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket(pub u64);

#[derive(Clone, Debug, Default)]
pub struct Status {
    /// 0 until one is set.
    pub version: u64,
    /// See [`MeshEndpoint::join`](super::MeshEndpoint::join).
    pub session: u16,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Ack {
    pub ticket: Ticket,
    /// All data before this offset has arrived.
    pub through: u64,
    pub arrivals: Arrivals,
    pub status: Status,
    pub line: LineState,
    /// Since the packet came.
    pub held: Micros,
    pub stamp: Stamp,
}

/// AES-256-GCM. Each incarnation has its own key, so no disk can make a nonce repeat.
///
/// While a reader may hold either of two keys, the incarnation's key follows from the first, and goes along wrapped for
/// the second. So neither end has to know whether the other has changed over. What any member of a group may have to
/// read has a key of its own, which is wrapped for them all.
pub struct Seal {
    node: NodeId,
    incarnation: Incarnation,
    dialect: &'static str,
    counter: u64,
    /// With each key that each far member may hold, by seat. Every charter lists at least one.
    shared: Vec<(NodeId, Secret)>,
}

#[derive(Clone, Copy, Debug)]
pub enum Readers {
    /// Whichever member leads when it arrives.
    All,
    /// An answer is of use only to the member that has asked.
    One(NodeId),
}

impl Envelope {
    pub fn block(&self) -> Pieces {
        self.pieces.iter().map(|&(offset, length)| offset..offset.saturating_add(length.into())).collect()
    }
}

impl Ticket {
    pub fn next(self) -> Ticket {
        Ticket(self.0.wrapping_add(1))
    }
}

impl Address {
    pub fn new(ticket: Option<Ticket>, twins: Vec<Incarnation>) -> Address {
        match ticket {
            None => Address::Unknown,
            Some(ticket) if twins.is_empty() => Address::Ticket(ticket),
            Some(ticket) => Address::BesideTwins(ticket, twins),
        }
    }

    pub fn ticket(&self) -> Option<Ticket> {
        if let Address::Ticket(ticket) | Address::BesideTwins(ticket, _) = *self { Some(ticket) } else { None }
    }

    pub fn passes_over(&self, incarnation: Incarnation) -> bool {
        matches!(self, Address::BesideTwins(_, twins) if twins.contains(&incarnation))
    }
}

/// It is in every packet and answer, so the session takes the half of the length that no status needs.
impl BorshSerialize for Status {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.version, self.bytes.len() as u16, self.session).serialize(writer)?;
        writer.write_all(&self.bytes)
    }
}

impl BorshDeserialize for Status {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Status> {
        let (version, length, session) = <(u64, u16, u16)>::deserialize_reader(reader)?;
        let mut bytes = vec![0; length.into()];
        reader.read_exact(&mut bytes)?;
        Ok(Status { version, session, bytes: bytes.into() })
    }
}

impl Seal {
    pub fn new(
        node: NodeId,
        incarnation: Incarnation,
        dialect: &'static str,
        key: &SecretKey,
        far_keys: impl Iterator<Item = (NodeId, PublicKeys)>,
    ) -> Seal {
        let mut seal = Seal { node, incarnation, dialect, counter: 0, shared: Vec::new() };
        seal.rekey(key, far_keys);
        seal
    }

    pub fn rekey(&mut self, key: &SecretKey, far_keys: impl Iterator<Item = (NodeId, PublicKeys)>) {
        let purpose = [KEY_PURPOSE, self.dialect].concat();
        self.shared = far_keys.map(|(member, keys)| (member, key.agree(&keys, &purpose))).collect();
    }

    /// For so many messages, whose nonces this one skips.
    pub fn split_off(&mut self, messages: u64) -> Seal {
        let part = Seal { shared: self.shared.clone(), ..*self };
        self.counter += messages;
        part
    }

    /// Seals `head` and what `fill` appends to it. `about` is the packet that an acknowledgement is for.
    pub fn seal(
        &mut self,
        readers: Readers,
        about: Option<PacketId>,
        head: &impl BorshSerialize,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> Bytes {
        self.counter += 1;
        let shared = match readers {
            Readers::One(member) if !self.shared_with(member).is_empty() => self.shared_with(member),
            _ => &self.shared,
        };
        let (key, wrapped) = self.key_for(shared);
        let mut label = Label { incarnation: self.incarnation, nonce: [0; NONCE_LEN], seat: self.node.seat(), wrapped };
        let mut sealed = encode(&label);
        let label_bytes = sealed.len();
        sealed.extend(encode(head));
        let head_end = sealed.len();
        fill(&mut sealed);
        label.nonce = self.nonce(about, &sealed[label_bytes..head_end], &sealed[head_end..]);

        let nonce = Nonce::assume_unique_for_key(label.nonce);
        let tag = cipher(&key).seal_in_place_separate_tag(nonce, Aad::from(encode(&about)), &mut sealed[label_bytes..]);
        sealed.extend_from_slice(tag.expect("a packet is far below the cipher's limit").as_ref());
        let pads = Pads::new(&label, (self.node, about), &sealed[label_bytes..]);
        match &mut label.wrapped {
            WrappedFor::Nobody => {}
            WrappedFor::Successor(key) => *key = pads.wrap(&shared[1].1, *key),
            WrappedFor::Group(keys) => {
                keys.iter_mut().zip(shared).for_each(|((_, key), (_, shared))| *key = pads.wrap(shared, *key));
            }
        }
        sealed[..label_bytes].copy_from_slice(&encode(&label));
        sealed.into()
    }

    /// Returns the far end's incarnation, the head, and what follows it. It works in place if `sealed` is not shared.
    pub fn open<T: BorshDeserialize>(
        &self,
        about: Option<PacketId>,
        mut sealed: Bytes,
    ) -> Option<(Incarnation, T, Bytes)> {
        let label @ Label { incarnation, nonce, .. } = Label::deserialize(&mut &sealed[..]).ok()?;
        sealed.advance(borsh::object_length(&label).ok()?);
        let keys = self.keys_to_try(&label, about, &sealed)?;
        let plain = std::iter::repeat_n(sealed, keys.len()).zip(keys).find_map(|(ciphertext, key)| {
            let (mut plain, nonce) = (BytesMut::from(ciphertext), Nonce::assume_unique_for_key(nonce));
            let length = cipher(&key).open_in_place(nonce, Aad::from(encode(&about)), &mut plain).ok()?.len();
            Some(plain.freeze().slice(..length))
        })?;
        let mut rest = &plain[..];
        let head = T::deserialize(&mut rest).ok()?;
        Some((incarnation, head, plain.slice_ref(rest)))
    }

    fn shared_with(&self, member: NodeId) -> &[(NodeId, Secret)] {
        self.shared.chunk_by(|one, next| one.0 == next.0).find(|keys| keys[0].0 == member).unwrap_or_default()
    }

    /// The cipher's key for these readers, and the copies of it that have yet to be wrapped.
    fn key_for(&self, shared: &[(NodeId, Secret)]) -> (Secret, WrappedFor) {
        let key = incarnation_key(&shared[0].1, self.node, self.incarnation);
        match shared {
            [_] => (key, WrappedFor::Nobody),
            [(first, _), (second, _)] if first == second => (key, WrappedFor::Successor(key)),
            // It changes with any of the members' keys, so one that is retired reads no further.
            _ => {
                let key = blake3::derive_key(GROUP_KEY_PURPOSE, &encode(&(key, shared)));
                (key, WrappedFor::Group(shared.iter().map(|(member, _)| (member.seat(), key)).collect()))
            }
        }
    }

    /// No more than four, whatever the label says.
    fn keys_to_try(&self, label: &Label, about: Option<PacketId>, ciphertext: &[u8]) -> Option<Vec<Secret>> {
        let sealer = self.node.far_end()?.member(label.seat)?;
        let shared = self.shared_with(sealer).iter().map(|(_, shared)| shared);
        let direct = shared.clone().map(|shared| incarnation_key(shared, sealer, label.incarnation));
        let pads = &Pads::new(label, (sealer, about), ciphertext);
        let unwrap = |key: Secret| shared.clone().map(move |shared| pads.wrap(shared, key));
        Some(match &label.wrapped {
            WrappedFor::Nobody => direct.collect(),
            WrappedFor::Successor(key) => direct.chain(unwrap(*key)).collect(),
            WrappedFor::Group(keys) => {
                let own = keys.iter().filter(|(seat, _)| *seat == self.node.seat()).take(2);
                own.flat_map(|&(_, key)| unwrap(key)).collect()
            }
        })
    }

    /// Half is a counter. The other half follows from the content, for a process that is resumed from a snapshot of its
    /// memory and counts again. No adversary chooses the data, so a checksum of that does, for less than a hash would
    /// cost.
    fn nonce(&self, about: Option<PacketId>, head: &[u8], data: &[u8]) -> [u8; NONCE_LEN] {
        let content = ("nonce", self.incarnation, self.counter, about, head, data.len() as u64, crc32fast::hash(data));
        let (count, hash) = (self.counter.to_le_bytes(), blake3::keyed_hash(&self.shared[0].1, &encode(&content)));
        std::array::from_fn(|index| if index < NONCE_LEN / 2 { count[index] } else { hash.as_bytes()[index] })
    }
}

/// Wraps the key of one message. Another reader can work out the pad, so each is good for that message alone.
struct Pads<'a> {
    context: Vec<u8>,
    /// Empty if the context has its hash, which a group's pads share.
    ciphertext: &'a [u8],
}

impl<'a> Pads<'a> {
    fn new(label: &Label, context: (NodeId, Option<PacketId>), ciphertext: &'a [u8]) -> Pads<'a> {
        let context = (label.incarnation, label.nonce, context);
        match label.wrapped {
            WrappedFor::Nobody => Pads { context: Vec::new(), ciphertext },
            WrappedFor::Successor(_) => Pads { context: encode(&("wrap", context)), ciphertext },
            WrappedFor::Group(_) => {
                Pads { context: encode(&("group", context, blake3::hash(ciphertext).as_bytes())), ciphertext: &[] }
            }
        }
    }

    /// Its own inverse.
    fn wrap(&self, shared: &Secret, key: Secret) -> Secret {
        let pad = blake3::Hasher::new_keyed(shared).update(&self.context).update(self.ciphertext).finalize();
        std::array::from_fn(|index| key[index] ^ pad.as_bytes()[index])
    }
}

fn incarnation_key(shared: &Secret, sealer: NodeId, incarnation: Incarnation) -> Secret {
    blake3::keyed_hash(shared, &encode(&(sealer, incarnation))).into()
}

fn cipher(key: &Secret) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has the right length"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAG_BYTES: usize = ring::aead::MAX_TAG_LEN;

    /// Keys are given by number: the one that `node` holds, and those that it accepts of the far end. The tens are
    /// the seat.
    fn seal(node: NodeId, own: u8, far: &[u8]) -> Seal {
        seal_in("", node, own, far)
    }

    fn seal_in(dialect: &'static str, node: NodeId, own: u8, far: &[u8]) -> Seal {
        let key = |number| SecretKey::from_seed([number; 32]);
        let far_keys =
            far.iter().map(|&number| (node.far_end().unwrap().member(number / 10).unwrap(), key(number).public()));
        Seal::new(node, scree_base::decode(&[7; 16]).unwrap(), dialect, &key(own), far_keys)
    }

    fn is_heard(mut sealer: Seal, opener: &Seal) -> bool {
        opener.open::<u8>(None, sealer.seal(Readers::All, None, &9u8, |_| {})).is_some()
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

    /// The thief can work out the incarnation's key, has seen it wrapped, and seals an acknowledgement with both.
    #[test]
    fn the_thief_of_a_retired_key_cannot_speak_for_the_other_end() {
        let (receiver, about) = (NodeId::RECEIVER, Some(PacketId(1)));
        let overheard = seal(receiver, 3, &[1, 2]).seal(Readers::All, about, &9u8, |_| {});
        let own = seal(receiver, 3, &[1]).seal(Readers::All, about, &6u8, |_| {});
        let (before_wrap, ciphertext) = (own.len() - TAG_BYTES - 2, &own[own.len() - TAG_BYTES - 1..]);
        let forged = [&own[..before_wrap], &overheard[before_wrap..][..33], ciphertext].concat();
        let sender = seal(NodeId::SENDER, 2, &[3]);
        assert!(sender.open::<u8>(about, overheard).is_some());
        assert!(sender.open::<u8>(about, forged.into()).is_none());
    }

    fn member(end: NodeId, own: u8, far: &[u8]) -> Seal {
        seal(end.member(own / 10).unwrap(), own, far)
    }

    #[test]
    fn any_member_reads_a_packet_of_any_other_and_only_its_origin_reads_the_answer() {
        let (senders, receivers) = ([1, 11, 12, 21], [3, 4, 13, 23, 24, 33, 43]);
        for (from, to) in itertools::iproduct!(senders, receivers) {
            let mut receiver = member(NodeId::RECEIVER, to, &senders);
            assert!(is_heard(member(NodeId::SENDER, from, &receivers), &receiver));
            let answer = receiver.seal(Readers::One(NodeId::SENDER.member(from / 10).unwrap()), None, &9u8, |_| {});
            for key in senders {
                let opened = member(NodeId::SENDER, key, &receivers).open::<u8>(None, answer.clone());
                assert_eq!(opened.is_some(), key / 10 == from / 10);
            }
            // Relays allow an answer no more than a lone end's takes.
            assert!(answer.len() <= seal(NodeId::RECEIVER, 3, &[1, 2]).seal(Readers::All, None, &9u8, |_| {}).len());
        }
    }

    #[test]
    fn a_replaced_member_neither_reads_nor_writes_with_the_key_that_it_has_unwrapped() {
        let (before, after) = ([3, 13, 23], [3, 14, 23]);
        let [old_key, new_key] =
            [before, after].map(|far| seal(NodeId::SENDER, 1, &far)).map(|it| it.key_for(&it.shared).0);
        assert_ne!(old_key, new_key);
        assert!(!is_heard(seal(NodeId::SENDER, 1, &after), &member(NodeId::RECEIVER, 13, &[1])));
        assert!(!is_heard(member(NodeId::RECEIVER, 13, &[1]), &seal(NodeId::SENDER, 1, &after)));
    }

    #[test]
    fn ends_hear_each_other_only_in_one_dialect() {
        let receiver = seal_in("new", NodeId::RECEIVER, 3, &[1]);
        assert!(is_heard(seal_in("new", NodeId::SENDER, 1, &[3]), &receiver));
        assert!(!is_heard(seal(NodeId::SENDER, 1, &[3]), &receiver));
    }

    /// If this has to change, so does the version in [`KEY_PURPOSE`].
    #[test]
    fn version_12_is_sealed_as_it_always_was() {
        let (ticket, status) = (Ticket(1), Status { version: 2, session: 16, bytes: "status".into() });
        let (line, exclusion) =
            (LineState { rate: 12.0, spare_rate: 18.0, queue: 13.0, is_full: true }, Some((NodeId::relay(6), 7)));
        let (held, stamp) = (Micros(5), Stamp(14));
        let (arrivals, shard) =
            (scree_base::decode(&[4; 16]).unwrap(), crate::erasure::Code { needed: 2, shards: 4 }.shard(3));
        let ack = Ack { ticket, through: 3, arrivals, status: status.clone(), line, held, stamp };
        let (pieces, proof) = (vec![(9, 1)], Proof([11; 16]));
        let address = Address::BesideTwins(ticket, vec![scree_base::decode(&[17; 16]).unwrap()]);
        let envelope =
            Envelope { address, cumulative_ack: 8, pieces, shard, status, proof, exclusion, echo: Stamp(15) };
        let sealed =
            seal(NodeId::SENDER, 1, &[3, 4]).seal(Readers::All, None, &(envelope, ack), |plain| plain.push(10));
        assert_eq!(&blake3::hash(&sealed).to_hex()[..16], "7f93880a155ee51a");
    }

    #[test]
    fn copies_of_one_process_do_not_seal_different_things_under_one_nonce() {
        let nonce = |about, head: u8, data: u8| {
            let sealed = seal(NodeId::SENDER, 1, &[3]).seal(Readers::All, about, &head, |plain| plain.push(data));
            sealed.slice(..sealed.len() - TAG_BYTES - 2)
        };
        for other in [nonce(Some(PacketId(1)), 0, 0), nonce(None, 1, 0), nonce(None, 0, 1)] {
            assert_ne!(other, nonce(None, 0, 0));
        }
    }
}
