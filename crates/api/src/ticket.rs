//! How a producer's caller learns where a message was saved.

use std::collections::VecDeque;

use tokio::sync::oneshot;

use crate::v1::Placement;

/// Stands for one submitted message. Dropping it does not withdraw that.
pub struct Ticket(oneshot::Receiver<Saved>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Saved {
    pub seq: u64,
    /// `None` only for a message that was saved long before, if the sender has pruned or lost that part of its log.
    pub position: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
#[error("the producer has stopped, and `finish` tells why; the message may be saved or not")]
pub struct Unanswered;

impl Ticket {
    pub async fn saved(self) -> Result<Saved, Unanswered> {
        self.0.await.map_err(|_| Unanswered)
    }

    /// The answer if it has come, as it has after a [flush](crate::Producer::flush). It is given only once.
    pub fn try_saved(&mut self) -> Option<Saved> {
        self.0.try_recv().ok()
    }

    pub(crate) fn new() -> (Ticket, oneshot::Sender<Saved>) {
        let (stub, ticket) = oneshot::channel();
        (Ticket(ticket), stub)
    }
}

/// The tickets that have had no answer, by seq.
#[derive(Default)]
pub(crate) struct Tickets(VecDeque<(u64, oneshot::Sender<Saved>)>);

impl Tickets {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, seq: u64, stub: oneshot::Sender<Saved>) {
        self.0.push_back((seq, stub));
        self.answer(&[]);
    }

    pub fn first_seq(&self) -> Option<u64> {
        self.0.front().map(|&(seq, _)| seq)
    }

    /// Also forgets those at the front that were dropped.
    pub fn answer(&mut self, placements: &[Placement]) {
        for &Placement { first_seq, count, first_position } in placements {
            let seqs = first_seq..first_seq.saturating_add(count);
            while let Some((seq, stub)) = self.0.pop_front_if(|(seq, _)| seqs.contains(seq)) {
                stub.send(Saved { seq, position: first_position.and_then(|it| it.checked_add(seq - first_seq)) }).ok();
            }
        }
        while self.0.pop_front_if(|(_, stub)| stub.is_closed()).is_some() {}
    }
}
