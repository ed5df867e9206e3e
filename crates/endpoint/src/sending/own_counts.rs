//! Keeps the counts that a call without a bookmark gets unasked from passing what it knows of.
//!
//! Another program may write under its name. The call's own message of that number may then be on its way, and its
//! producer would take the name's counts for the fate of that message before it has been compared. For the same reason, no
//! answer at all goes beyond what the call has sent, unless the config allows plain counts.

use scree_stream::Answer;

use super::count_gate::has_counts;
use crate::call_error::{CallError, Cause};

const NEEDS_PROOF: &str = "this name has messages, and a call without a bookmark cannot tell whether they are its own: \
    begin with a bookmark (`after`) or with the messages that are not known to be saved; an operator who knows that no \
    two programs share a name may set `allow_plain_counts`";

#[derive(Default)]
pub struct OwnCounts {
    /// The last seq that the call has had taken or compared, or was told in answer to a request.
    known_through: Option<u64>,
    /// How far the last answer that was let through has said that it is accepted and saved.
    told: (u64, u64),
    /// The lowest and the highest seq of all requests. All numbers count as sent if the name's counts may be told.
    sent: Option<(u64, u64)>,
    /// A request is owed its answer, even if nothing has moved.
    is_answer_due: bool,
}

impl OwnCounts {
    pub fn new(allows_plain_counts: bool) -> OwnCounts {
        OwnCounts { sent: allows_plain_counts.then_some((0, u64::MAX)), ..OwnCounts::default() }
    }

    pub fn note_sent(&mut self, first_seq: u64, last_seq: u64) {
        let (first, last) = self.sent.unwrap_or((first_seq, last_seq));
        self.sent = Some((first.min(first_seq), last.max(last_seq)));
    }

    /// Takes what the sender has said to a request at once, and its last seq if that has got past.
    pub fn handle_request(&mut self, answer: Option<&Answer>, passed: Option<u64>) {
        let answer = answer.filter(|answer| has_counts(answer));
        let told = answer.map(|it| it.refusal.as_ref().map_or(it.accepted_through, |refusal| refusal.next_seq - 1));
        self.known_through = self.known_through.max(told).max(passed);
        self.is_answer_due |= answer.is_some();
    }

    /// Gives the highest count that the call may be told. One whose own numbers do not meet the name's is refused, since
    /// it would number new messages by a count that is too low.
    pub fn limit(&self, answer: &mut Answer) -> Result<u64, CallError> {
        let (first, last) = self.sent.unwrap_or((u64::MAX, 0));
        if has_counts(answer) {
            if (1..first.saturating_sub(1)).contains(&answer.accepted_through) {
                return Err(Cause::Refused.with(NEEDS_PROOF));
            }
            let next_max = last.saturating_add(1);
            answer.refusal.iter_mut().for_each(|refusal| refusal.next_seq = refusal.next_seq.min(next_max));
        }
        Ok(self.known_through.unwrap_or(0).min(last))
    }

    /// Says whether an answer with counts has anything for this call. With `asked_max` it takes the place of the
    /// answer to a request, which is still withheld, and may tell of so many.
    pub fn admit(&mut self, answer: &Answer, asked_max: Option<u64>) -> bool {
        self.known_through = self.known_through.max(asked_max.map(|max| max.min(answer.accepted_through)));
        let Some(known) = self.known_through else { return false };
        let counts = (answer.accepted_through.min(known), answer.saved.seq.min(known));
        let has_moved = std::mem::replace(&mut self.told, counts) != counts;
        std::mem::take(&mut self.is_answer_due) || has_moved || answer.refusal.is_some()
    }
}
