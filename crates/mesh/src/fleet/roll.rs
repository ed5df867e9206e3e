//! A roll call with the replies that a node has gathered.

use borsh::BorshDeserialize;
use scree_base::{BadSignature, NodeId, PublicKey, SecretKey, Signed, Verified, encode};

use super::tuning::REPORT_BYTES_MAX;
use super::{Heartbeat, Message, Reply, Report, RollCall, RollId, Summary};

/// A roll call, and the replies so far.
#[derive(Debug)]
pub struct Roll {
    pub call: Verified<RollCall>,
    digest: [u8; 32],
    replies: Vec<Option<Reply>>,
    bytes: usize,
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
