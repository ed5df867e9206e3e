//! The names under which a call without a bookmark has sent other messages than the sender has.
//!
//! Such a name's counts may be either program's, and a question does not show who asks. So it gets no answer.

use std::collections::VecDeque;

use scree_stream::ProducerId;

use crate::call_error::{CallError, Cause};

/// Beyond so many, the oldest is forgotten. Only a call's first request searches them.
const NAMES_MAX: usize = 4096;

#[derive(Default)]
pub struct SharedNames(VecDeque<ProducerId>);

impl SharedNames {
    pub fn insert(&mut self, producer: ProducerId) {
        if !self.0.contains(&producer) {
            self.0.truncate(NAMES_MAX - 1);
            self.0.push_front(producer);
        }
    }

    /// For a call that begins with neither a bookmark nor a message.
    pub fn check_question(&self, name: &str) -> Result<(), CallError> {
        let detail = "two programs have sent different messages under this name, so its counts may be the other's: \
                      take a new name, or begin with a bookmark (`after`)";
        if self.0.contains(&ProducerId::of(name)) { Err(Cause::Conflict.with(detail)) } else { Ok(()) }
    }
}
