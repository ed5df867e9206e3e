//! Watches the consumers that choose an end of the stream, because their group has no offset. It does no IO.
//!
//! Neither ListOffsets nor Fetch names a group, and many consumers may share a `client.id`. So nothing here gives a
//! group an offset. A neighbour that is taken for a member can only put off a rebalance, or be refused a Fetch.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Weak;
use std::time::{Duration, Instant};

use super::starts::End;
use crate::limits::NEWCOMERS_MAX;

/// A consumer that is told of no offset asks for an end within this time, or not because of that.
const ASKING_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Choosers {
    /// By `client.id` and group.
    told: BTreeMap<(String, String), Chooser>,
    /// Questions for an end, by `client.id`. Each lives until it is answered.
    questions: Vec<(String, Weak<()>)>,
}

struct Chooser {
    /// The ends between which its group first chose.
    offered: Range<u64>,
    may_have_begun: bool,
    asks_until: Instant,
    chooses_again: bool,
    /// For each [`End`] that has moved since the first choice, the lowest and the highest that it was then told.
    moved: [Option<(u64, u64)>; 2],
}

impl Choosers {
    /// Fails if there are too many to watch. `has_chosen` says that an earlier generation has had the choice.
    pub fn handle_no_offset(
        &mut self,
        now: Instant,
        (client, group): (&str, &str),
        offered: Range<u64>,
        has_chosen: bool,
    ) -> Option<()> {
        let key = (client.to_owned(), group.to_owned());
        if self.told.len() >= NEWCOMERS_MAX {
            // Monitors ask too, and may have a new id each time.
            self.told.retain(|_, it| it.may_have_begun || now < it.asks_until);
        }
        (self.told.len() < NEWCOMERS_MAX || self.told.contains_key(&key)).then_some(())?;
        let new = Chooser { offered, may_have_begun: false, asks_until: now, chooses_again: false, moved: [None; 2] };
        let chooser = self.told.entry(key).or_insert(new);
        (chooser.asks_until, chooser.chooses_again) = (now + ASKING_MAX, has_chosen || chooser.may_have_begun);
        Some(())
    }

    pub fn handle_question(&mut self, client: &str, question: Weak<()>) {
        self.questions.push((client.to_owned(), question));
    }

    pub fn is_asking(&self, client: &str) -> bool {
        self.questions.iter().any(|(asker, question)| asker == client && question.strong_count() > 0)
    }

    pub fn handle_answer(&mut self, asked_at: Instant, client: &str, end: End, offset: u64) {
        for chooser in self.of(client).filter(|it| it.chooses_again && asked_at < it.asks_until) {
            if offset > if end == End::Earliest { chooser.offered.start } else { chooser.offered.end } {
                chooser.moved[end as usize].get_or_insert((offset, offset)).1 = offset;
            }
        }
    }

    /// Says whether it may begin there. It may not if a second choice would pass over what the first one had ahead.
    pub fn admit_reader(&mut self, client: &str, offset: u64) -> bool {
        self.of(client).fold(true, |may_begin, chooser| {
            chooser.may_have_begun = true;
            may_begin && !chooser.moved.iter().flatten().any(|&(low, high)| (low..=high).contains(&offset))
        })
    }

    pub fn retain(&mut self, now: Instant, lacks_start: impl Fn(&str) -> bool, has_members: impl Fn(&str) -> bool) {
        self.told.retain(|(_, group), it| lacks_start(group) && (has_members(group) || now < it.asks_until));
        self.questions.retain(|(_, question)| question.strong_count() > 0);
    }

    fn of(&mut self, client: &str) -> impl Iterator<Item = &mut Chooser> {
        let from_own = self.told.range_mut((client.to_owned(), String::new())..);
        from_own.take_while(move |((id, _), _)| id == client).map(|(_, chooser)| chooser)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_second_choice_of_an_end_that_has_moved_is_refused() {
        for (has_chosen, asker, delay, (end, offset), may_begin) in [
            (true, "own", Duration::ZERO, (End::Latest, 10), false),
            (true, "own", Duration::ZERO, (End::Earliest, 3), false),
            (true, "own", Duration::ZERO, (End::Latest, 9), true),
            (true, "own", Duration::ZERO, (End::Earliest, 2), true),
            (true, "own", ASKING_MAX, (End::Latest, 10), true),
            (true, "other", Duration::ZERO, (End::Latest, 10), true),
            (false, "own", Duration::ZERO, (End::Latest, 10), true),
        ] {
            let (mut choosers, now) = (Choosers::default(), Instant::now());
            choosers.handle_no_offset(now, ("own", "g"), 2..9, has_chosen).unwrap();
            choosers.handle_answer(now + delay, asker, end, offset);
            assert_eq!(choosers.admit_reader(asker, offset), may_begin);
        }
    }
}
