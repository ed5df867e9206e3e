//! The root key's word on a stream other than `main`: its name, its id and its direction.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng;
use scree_base::{NodeId, Signable};

use crate::StreamId;

/// The stream that every mesh has. It goes from the site `sender`, and has no declaration.
pub const MAIN: &str = "main";
/// Of one mesh, `main` included.
pub const STREAMS_MAX: usize = 8;
const NAME_BYTES_MAX: usize = 32;
/// Begins every declared id. So a receipt or a folder shows by itself that it is not `main`'s, whose id is all random.
const ID_MARK: &[u8; 8] = b"declared";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Declaration {
    pub name: String,
    pub id: StreamId,
    /// The site that sends it.
    pub from: NodeId,
}

impl Signable for Declaration {
    const TAG: &'static str = "scree 1 stream";
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadDeclaration {
    #[error(
        "{0:?} cannot name a further stream: use up to {NAME_BYTES_MAX} lower-case letters, digits, - and _, begin with \
         a letter, and avoid {MAIN:?}"
    )]
    Name(String),
    #[error("a stream goes from sender or from receiver, and not from {0}")]
    From(NodeId),
}

impl Declaration {
    /// Draws a new id. None is ever used for a second stream, even under the same name.
    pub fn draw(name: &str, from: NodeId, rng: &mut impl Rng) -> Result<Declaration, BadDeclaration> {
        Declaration::check_name(name)?;
        if from.is_relay() || from != from.end() {
            return Err(BadDeclaration::From(from));
        }
        let mut id = StreamId(rng.random());
        id.0[..ID_MARK.len()].copy_from_slice(ID_MARK);
        Ok(Declaration { name: name.to_owned(), id, from })
    }

    /// A name that passes can stand in a path, an address, a right and a topic as it is.
    pub fn check_name(name: &str) -> Result<(), BadDeclaration> {
        let is_plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_'));
        if !is_plain || !name.starts_with(char::is_lowercase) || name.len() > NAME_BYTES_MAX || name == MAIN {
            return Err(BadDeclaration::Name(name.to_owned()));
        }
        Ok(())
    }
}

/// Whether `id` can be that of the stream which is `declared`, or else of `main`.
pub fn admits(declared: Option<&Declaration>, id: StreamId) -> bool {
    declared.map_or(!id.0.starts_with(ID_MARK), |declaration| declaration.id == id)
}

/// The site that sends the stream which is `declared`, or else `main`.
pub fn sending_site(declared: Option<&Declaration>) -> NodeId {
    declared.map_or(NodeId::SENDER, |declaration| declaration.from)
}

#[cfg(test)]
mod tests;
