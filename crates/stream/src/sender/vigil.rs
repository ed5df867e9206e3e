//! A fence is final only once the stream has no use for the fenced sender's log.
//!
//! A successor cannot know what its predecessor holds, nor what is damaged at the receiver. So a fenced sender listens
//! on until each of the two has all that the other can give. If they then both lack what it has, it takes the stream back.

use scree_log::{Span, Spans};

use crate::Fence;
use crate::wire::{Grant, Lack};

#[derive(Default)]
pub struct Vigil {
    /// What the receiver has named so far of its loss, and how many positions that has in all.
    loss: Option<(Spans, u64)>,
    pub fence: Fence,
}

impl Vigil {
    /// To a successor.
    pub fn handle_grant(&mut self, grant: &Grant) {
        let messages = grant.holdings.loss.map_or(0, |loss| loss.messages);
        let Lack::Lost { first, last } = grant.lack else { return self.loss = None };
        self.loss.take_if(|(_, known)| *known != messages);
        let (named, _) = self.loss.get_or_insert((Spans::default(), messages));
        named.insert(Span::new(first.max(1), last));
    }

    /// `saved` is what this log holds of the saved positions. Says whether the fence is to be lifted.
    pub fn judge(&mut self, saved: impl FnOnce() -> Option<Spans>) -> bool {
        let Some((named, messages)) = self.loss.as_ref().filter(|_| self.fence == Fence::Provisional) else {
            return false;
        };
        let Some(saved) = saved() else { return false };
        let is_needed = named.without(&saved) != *named;
        if !is_needed && named.positions() >= *messages {
            self.fence = Fence::Final;
        }
        is_needed
    }
}
