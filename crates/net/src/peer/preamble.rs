//! The first bytes of a call: a cheap check before any handshake.
//!
//! They hold the caller's name and a pass that only the two ends of the link can derive. So a corrupt relay cannot use
//! up the handshakes allowed to an honest one by calling in its name. An eavesdropper on the link can copy the pass,
//! which is why it proves nothing: TLS does that. Last comes the caller's [`Cookie`].

use std::collections::BTreeMap;

use scree_base::{NodeId, decode, encode};
use subtle::ConstantTimeEq;

use crate::{Cookie, Identity};

const MAGIC: [u8; 7] = *b"\0scree\0";
/// Of these bytes alone. The handshake agrees on the version of what follows.
const VERSION: u8 = 4;
pub const PREAMBLE_BYTES: usize =
    MAGIC.len() + size_of::<u8>() + size_of::<NodeId>() + size_of::<Pass>() + size_of::<Cookie>();

/// One for the first key that the other end may hold, and one for the last. Mostly those are the same.
pub(crate) type Pass<const BYTES: usize = 16> = [[u8; BYTES]; 2];

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stranger {
    #[error("it does not speak Scree")]
    Protocol,
    #[error("it speaks version {0} of the link protocol, and this node version {VERSION}")]
    Version(u8),
    #[error("the charter has no link to {0}")]
    NoLink(NodeId),
    #[error("it claims to be {0}, but has the wrong key or belongs to another mesh")]
    WrongKey(NodeId),
}

pub struct Preambles {
    identity: Identity,
    /// Derived on first use, since most links of a dense mesh never carry anything.
    passes: BTreeMap<NodeId, Pass>,
}

impl Preambles {
    pub fn new(identity: Identity) -> Preambles {
        Preambles { identity, passes: BTreeMap::new() }
    }

    pub fn write(&mut self, callee: NodeId, cookie: Cookie) -> Result<Vec<u8>, Stranger> {
        Ok(encode(&(MAGIC, VERSION, self.identity.charter.node, self.pass(callee)?, cookie)))
    }

    pub fn check(&mut self, preamble: &[u8]) -> Result<(NodeId, Cookie), Stranger> {
        let Ok((MAGIC, version, caller, pass, cookie)) = decode::<([u8; 7], u8, NodeId, Pass, Cookie)>(preamble) else {
            return Err(Stranger::Protocol);
        };
        if version != VERSION {
            return Err(Stranger::Version(version));
        }
        agrees(self.pass(caller)?, pass).then_some((caller, cookie)).ok_or(Stranger::WrongKey(caller))
    }

    pub fn pass(&mut self, peer: NodeId) -> Result<Pass, Stranger> {
        if let Some(&pass) = self.passes.get(&peer) {
            return Ok(pass);
        }
        let Identity { charter, key, .. } = &self.identity;
        let accepted = charter.accepted_keys(peer).filter(|_| charter.is_neighbour(peer));
        let halves: Vec<_> = accepted.map(|keys| key.agree(keys, "scree 1 link pass")).collect();
        let (&first, &last) = halves.first().zip(halves.last()).ok_or(Stranger::NoLink(peer))?;
        Ok(*self.passes.entry(peer).or_insert(shorten([first, last])))
    }
}

pub(crate) fn agrees<const BYTES: usize>(ours: Pass<BYTES>, theirs: Pass<BYTES>) -> bool {
    ours.iter().any(|ours| theirs.iter().any(|theirs| ours.ct_eq(theirs).into()))
}

pub(crate) fn shorten<const FROM: usize, const TO: usize>(pass: Pass<FROM>) -> Pass<TO> {
    pass.map(|half| *half.first_chunk().expect("it is only ever shortened"))
}
