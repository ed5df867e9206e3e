//! Keeps the counts that a call without a bookmark gets unasked from passing what it knows of.
//!
//! Another program may write under its name. The call's own message of that number may then be on its way, and its
//! producer would take the name's counts for the fate of that message before it has been compared.

use scree_stream::Answer;

use super::count_gate::has_counts;

#[derive(Default)]
pub struct OwnCounts {
    /// The last seq that the call has had taken or compared, or was told in answer to a request.
    known_through: Option<u64>,
    /// How far the last answer that was let through has said that it is accepted and saved.
    told: (u64, u64),
    /// A request is owed its answer, even if nothing has moved.
    is_answer_due: bool,
}

impl OwnCounts {
    /// Takes what the sender has said to a request at once, and its last seq if that has got past.
    pub fn handle_request(&mut self, answer: Option<&Answer>, passed: Option<u64>) {
        let answer = answer.filter(|answer| has_counts(answer));
        let told = answer.map(|it| it.refusal.as_ref().map_or(it.accepted_through, |refusal| refusal.next_seq - 1));
        self.known_through = self.known_through.max(told).max(passed);
        self.is_answer_due |= answer.is_some();
    }

    pub fn known_through(&self) -> u64 {
        self.known_through.unwrap_or(0)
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
