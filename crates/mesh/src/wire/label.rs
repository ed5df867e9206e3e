//! What stands before sealed bytes, in the clear.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ring::aead::NONCE_LEN;
use scree_base::{Charter, Incarnation, NodeId};

pub type Secret = [u8; 32];

#[derive(Clone, Debug)]
pub struct Label {
    pub incarnation: Incarnation,
    pub nonce: [u8; NONCE_LEN],
    /// The sealer's. It shares a byte with the kind of `wrapped`.
    pub seat: u8,
    pub wrapped: WrappedFor,
}

/// The cipher's key, for those who cannot derive it.
#[derive(Clone, Debug)]
pub enum WrappedFor {
    Nobody,
    Successor(Secret),
    /// Once for each key of each seat.
    Group(Vec<(u8, Secret)>),
}

/// The member of `end` that is said to have sealed these bytes, and so to have signed what holds them. A relay then
/// checks one member's keys, and not all.
pub fn sealer(charter: &Charter, end: NodeId, mut sealed: &[u8]) -> Option<NodeId> {
    if charter.is_group(end) { end.member(Label::deserialize(&mut sealed).ok()?.seat) } else { Some(end) }
}

impl BorshSerialize for Label {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let head = |kind: u8| (self.incarnation, self.nonce, self.seat << 4 | kind);
        match &self.wrapped {
            WrappedFor::Nobody => head(0).serialize(writer),
            WrappedFor::Successor(key) => (head(1), key).serialize(writer),
            WrappedFor::Group(keys) => (head(2), keys).serialize(writer),
        }
    }
}

impl BorshDeserialize for Label {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Label> {
        let (incarnation, nonce, byte) = <(Incarnation, [u8; NONCE_LEN], u8)>::deserialize_reader(reader)?;
        let wrapped = match byte & 15 {
            0 => WrappedFor::Nobody,
            1 => WrappedFor::Successor(Secret::deserialize_reader(reader)?),
            2 => WrappedFor::Group(Vec::deserialize_reader(reader)?),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        Ok(Label { incarnation, nonce, seat: byte >> 4, wrapped })
    }
}
