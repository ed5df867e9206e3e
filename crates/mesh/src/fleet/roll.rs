//! An endpoint names some nodes, and each signs that it runs under the whole log.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{BadSignature, NodeId, PublicKey, SecretKey, Signable, Signed, Verified, encode};

use super::tuning::REPORT_BYTES_MAX;
use super::{Message, Summary};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RollCall {
    /// The member of an end that has signed it.
    pub origin: NodeId,
    /// Only a node with just this log takes it.
    pub log_digest: [u8; 32],
    /// A higher one replaces it.
    pub round: u64,
    /// With their keys, since a relay knows only its neighbours'. An endpoint that has two is named twice.
    pub names: Vec<(NodeId, PublicKey)>,
    /// Nodes are to try their links before they reply.
    pub tests_links: bool,
}

impl Signable for RollCall {
    const TAG: &'static str = "scree 1 roll call";
}

/// A node's own word, or that of whoever has its key. No routing or exclusion may depend on it.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Heartbeat {
    pub roll_digest: [u8; 32],
    /// A [`Report`]. A later version can say more after it, and this one passes that on.
    pub report: Vec<u8>,
}

impl Signable for Heartbeat {
    const TAG: &'static str = "scree 1 heartbeat";
}

/// What a node says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize)]
pub struct Report {
    pub version: [u16; 3],
    /// Of its charter.
    pub serial: u64,
    /// Its neighbours, and those that have answered its last call.
    pub links: u32,
    pub links_up: u32,
}

/// A [`Heartbeat`] as it travels.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// Among the roll call's names.
    pub index: u16,
    pub report: Vec<u8>,
    pub signature: [u8; 64],
}

/// Orders the roll calls of one log: by round, and then by the start of the digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RollId(u64, [u8; 4]);

/// A roll call, and the replies so far.
#[derive(Debug)]
pub struct Roll {
    pub call: Verified<RollCall>,
    digest: [u8; 32],
    replies: Vec<Option<Reply>>,
    bytes: usize,
}

impl RollCall {
    pub fn digest(&self) -> [u8; 32] {
        blake3::hash(&encode(self)).into()
    }

    pub fn id(&self) -> RollId {
        RollId::new(self.round, self.digest())
    }
}

impl RollId {
    fn new(round: u64, [a, b, c, d, ..]: [u8; 32]) -> RollId {
        RollId(round, [a, b, c, d])
    }
}

impl Roll {
    pub(super) fn new(call: Verified<RollCall>) -> Roll {
        let bytes = Message::RollCall(call.signed().clone()).encode().len();
        Roll { digest: call.digest(), replies: vec![None; call.names.len()], bytes, call }
    }

    pub fn id(&self) -> RollId {
        RollId::new(self.call.round, self.digest)
    }

    /// The names that have replied.
    pub fn present(&self) -> impl Iterator<Item = (NodeId, PublicKey)> {
        self.replies.iter().flatten().map(|reply| self.call.names[usize::from(reply.index)])
    }

    /// For each name, what it has replied.
    pub fn reports(&self) -> impl Iterator<Item = (NodeId, Option<Report>)> {
        let read = |reply: &Option<Reply>| Report::deserialize(&mut &reply.as_ref()?.report[..]).ok();
        self.call.names.iter().map(|&(node, _)| node).zip(self.replies.iter().map(read))
    }

    /// Of all its messages.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn bitmap(&self) -> Vec<u8> {
        let byte = |eight: &[Option<Reply>]| eight.iter().rfold(0, |bits, it| bits << 1 | u8::from(it.is_some()));
        self.replies.chunks(8).map(byte).collect()
    }

    /// What a node with the same log lacks.
    pub(super) fn news_for(&self, other: &Summary) -> impl Iterator<Item = Message> {
        let (id, lacks_call) = (self.id(), other.roll < self.id());
        let is_set = |index: usize| other.replies.get(index / 8).is_some_and(|bits| bits >> (index % 8) & 1 == 1);
        let lacks = move |reply: &&Reply| lacks_call || other.roll == id && !is_set(reply.index.into());
        let replies = self.replies.iter().flatten().filter(lacks).map(move |reply| Message::Reply(id, reply.clone()));
        lacks_call.then(|| Message::RollCall(self.call.signed().clone())).into_iter().chain(replies)
    }

    /// Returns whether it is news.
    pub(super) fn accept(&mut self, reply: Reply) -> Result<bool, BadSignature> {
        let (_, key) = self.call.names.get(usize::from(reply.index)).ok_or(BadSignature)?;
        if self.replies[usize::from(reply.index)].is_some() || reply.report.len() > REPORT_BYTES_MAX {
            return Ok(false);
        }
        let heartbeat = Heartbeat { roll_digest: self.digest, report: reply.report.clone() };
        Signed::from_parts(heartbeat, reply.signature).verify(key)?;
        self.insert(reply);
        Ok(true)
    }

    /// Returns whether the key is named, and had not replied.
    pub(super) fn answer(&mut self, key: &SecretKey, report: &Report) -> bool {
        let index = self.call.names.iter().position(|&(_, named)| named == key.public().signing);
        let Some(index) = index.filter(|&index| self.replies[index].is_none()) else { return false };
        let signature = *key.sign(Heartbeat { roll_digest: self.digest, report: encode(report) }).signature();
        self.insert(Reply { index: index as u16, report: encode(report), signature });
        true
    }

    fn insert(&mut self, reply: Reply) {
        self.replies[usize::from(reply.index)] = Some(reply.clone());
        self.bytes += Message::Reply(self.id(), reply).encode().len();
    }
}
