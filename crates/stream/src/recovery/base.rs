//! Which history the saved part of a member's log is of. After a disaster, two members of one group can differ in that.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::admission::Tip;
use super::writer_epochs::{WriterEpoch, WriterEpochs};
use crate::checkpoint::Checkpoint;
use crate::limits::CHECKSUMS_PER_NAME_MAX;
use crate::{Digest, Mark, ProducerId, StreamId};

/// The checkpoint in a member's stored snapshot, without most of the counts.
pub struct Base {
    /// `None` in an empty folder.
    stream: Option<StreamId>,
    pub mark: Mark,
    writer_epochs: WriterEpochs,
    /// The last seq of each name that has more messages than have their checksums kept.
    busy: BTreeMap<ProducerId, u64>,
}

/// As much of a [`Base`] as a peer is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BaseTip {
    pub stream: Option<StreamId>,
    pub mark: Mark,
    /// Of the incarnation that wrote that position.
    pub writer_epoch: Option<WriterEpoch>,
}

impl Base {
    pub fn of(checkpoint: Option<&Checkpoint>) -> Base {
        let seqs = checkpoint.iter().flat_map(|it| it.counts.iter()).map(|(producer, count)| (producer, count.seq));
        Base {
            busy: seqs.filter(|&(_, seq)| seq > CHECKSUMS_PER_NAME_MAX as u64).collect(),
            stream: checkpoint.map(|it| it.stream),
            mark: checkpoint.map_or(Mark { position: 0, digest: Digest([0; 32]) }, |it| it.mark),
            writer_epochs: checkpoint.map(|it| it.counts.writer_epochs.clone()).unwrap_or_default(),
        }
    }

    pub fn tip(&self) -> BaseTip {
        BaseTip { stream: self.stream, mark: self.mark, writer_epoch: self.writer_epochs.at(self.mark.position) }
    }

    pub fn tip_at(&self, position: u64) -> Tip {
        Tip { position, writer_epoch: self.writer_epochs.at(position).filter(|_| position <= self.mark.position) }
    }

    /// Whether the message may be among those last ones of its name whose checksums are kept.
    pub fn is_recent(&self, producer: ProducerId, seq: u64) -> bool {
        self.busy.get(&producer).is_none_or(|&last| last.saturating_sub(seq) < CHECKSUMS_PER_NAME_MAX as u64)
    }

    /// How far a peer's history is known to be this one. That is 0 while the peer is ahead by an incarnation of the
    /// sender.
    pub fn shared_with(&self, peer: BaseTip) -> u64 {
        if peer.mark == self.mark {
            return self.mark.position;
        }
        let writer_epoch = peer.writer_epoch.filter(|_| peer.stream == self.stream);
        let last =
            writer_epoch.and_then(|writer_epoch| self.writer_epochs.last_written_by(writer_epoch, self.mark.position));
        last.unwrap_or(0).min(peer.mark.position)
    }

    /// Unless this is known to lead to `later`, the last position that is known to be the same in both.
    pub fn fork_from(&self, later: &Base) -> Option<u64> {
        let (own, end) = (self.mark.position, self.mark.position.min(later.mark.position));
        let shared =
            if self.stream == later.stream { self.writer_epochs.last_shared(&later.writer_epochs, end) } else { 0 };
        (self.mark != later.mark && shared < own).then_some(shared)
    }
}
