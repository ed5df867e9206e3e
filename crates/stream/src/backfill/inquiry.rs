//! Asks the far end how its copies are, and carries the answer to its own question.
//!
//! A status may be the last word of a process that has since been stopped, and whose disk is gone. Only an answer that
//! names a question of this session was given after that question.

use super::Backfiller;
use crate::wire::{Condition, Inquiry, Session};

/// One end's question to the other. It is void once its session has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Query {
    session: Session,
    number: u32,
}

impl Backfiller {
    /// Gives what the far end has said since the first call with this `query`, which begins as `None`. One question
    /// is out at a time, and those who come meanwhile share the next.
    pub fn poll_far_condition(&mut self, query: &mut Option<Query>) -> Option<Condition> {
        let exchange = self.exchange.as_mut()?;
        let (session, Inquiry { asked, .. }, far) = (exchange.session, &mut exchange.inquiry, exchange.far_inquiry);
        query.take_if(|query| query.session != session);
        let Query { number, .. } = *query.get_or_insert(Query { session, number: asked.checked_add(1)? });
        if far.answered >= *asked {
            *asked = number.max(*asked);
        }
        (far.answered >= number).then_some(far.condition)
    }

    pub fn unanswered_query(&self) -> Option<Query> {
        let exchange = self.exchange.as_ref().filter(|it| it.far_inquiry.asked > it.inquiry.answered)?;
        Some(Query { session: exchange.session, number: exchange.far_inquiry.asked })
    }

    /// `condition` must have been found after `query` had come.
    pub fn answer_query(&mut self, query: Query, condition: Condition) {
        if let Some(exchange) = self.exchange.as_mut().filter(|exchange| exchange.session == query.session) {
            (exchange.inquiry.answered, exchange.inquiry.condition) = (query.number, condition);
        }
    }

    /// For this end's status, which is shorter for as long as nobody asks.
    pub fn inquiry(&self) -> Option<Inquiry> {
        Some(self.exchange.as_ref()?.inquiry).filter(|&inquiry| inquiry != Inquiry::default())
    }

    /// Both counts only rise, so a status with a lower one was overtaken.
    pub fn handle_inquiry(&mut self, heard: Inquiry) {
        if let Some(known) = self.exchange.as_mut().map(|exchange| &mut exchange.far_inquiry)
            && heard.asked >= known.asked
            && heard.answered >= known.answered
        {
            *known = heard;
        }
    }
}
