//! Watches the consumers that choose an end of the stream, because their group has no offset. It does no IO.
//!
//! Neither ListOffsets nor Fetch names a group, and many consumers may share a `client.id`. So nothing here gives a
//! group an offset. A neighbour that is taken for a member can only put off a rebalance, or be refused a Fetch.
//!
//! A choice can come at any time, and at the next leader. So the watch lasts as long as the group's members, and is stored:
//! see `crates/stream/FORMATS.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::crc32_iscsi;

use super::client::Client;
use crate::limits::CHOOSERS_PER_GROUP_MAX;

/// For so long a consumer is watched although its group has no members.
const OUTSIDER_WATCH: Duration = Duration::from_secs(10);

/// By group.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Choosers(BTreeMap<String, Vec<Chooser>>);

#[derive(BorshSerialize, BorshDeserialize)]
struct Chooser {
    /// The CRC-32C of its `client.id`.
    client: u32,
    /// The ends between which its group first chose.
    offered: Range<u64>,
    chooses_again: bool,
    /// For each [`End`] that has moved since the first choice, the lowest and the highest that it was then told.
    moved: [Option<(u64, u64)>; 2],
    /// Only the leader that first told it of no offset can know that.
    #[borsh(skip)]
    is_yet_to_begin: bool,
    #[borsh(skip)]
    told_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum End {
    Earliest,
    Latest,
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
        let (client, told_at) = (crc32_iscsi(client.as_bytes()), Some(now));
        let choosers = self.0.entry(group.to_owned()).or_default();
        if let Some(known) = choosers.iter_mut().find(|it| it.client == client) {
            known.chooses_again |= has_chosen || !known.is_yet_to_begin;
            known.told_at = told_at;
            return Some(());
        }
        if choosers.len() >= CHOOSERS_PER_GROUP_MAX {
            // Monitors ask too, and may have a new id each time.
            choosers.remove(choosers.iter().position(|it| it.is_yet_to_begin && !it.chooses_again)?);
        }
        choosers.push(Chooser {
            client,
            offered,
            chooses_again: has_chosen,
            moved: [None; 2],
            is_yet_to_begin: true,
            told_at,
        });
        Some(())
    }

    /// Says whether that has to be stored before the answer.
    pub fn handle_answer(&mut self, client: Client, end: End, offset: u64) -> bool {
        let has_moved = |it: &Chooser| offset > if end == End::Earliest { it.offered.start } else { it.offered.end };
        self.of(client).filter(|it| it.chooses_again && has_moved(it)).fold(false, |_, chooser| {
            let (low, high) = chooser.moved[end as usize].get_or_insert((offset, offset));
            (*low, *high) = (offset.min(*low), offset.max(*high));
            true
        })
    }

    /// Says whether it may begin there. It may not if a second choice would pass over what the first one had ahead.
    pub fn admit_reader(&mut self, client: Client, offset: u64) -> bool {
        self.of(client).fold(true, |may_begin, chooser| {
            chooser.is_yet_to_begin = false;
            may_begin && !chooser.moved.iter().flatten().any(|&(low, high)| (low..=high).contains(&offset))
        })
    }

    /// Says whether it has dropped any.
    pub fn retain(
        &mut self,
        now: Instant,
        lacks_start: impl Fn(&str) -> bool,
        has_members: impl Fn(&str) -> bool,
    ) -> bool {
        let (groups, is_recent) =
            (self.0.len(), |it: &mut Chooser| now < *it.told_at.get_or_insert(now) + OUTSIDER_WATCH);
        self.0
            .retain(|group, choosers| lacks_start(group) && (has_members(group) || choosers.iter_mut().any(is_recent)));
        self.0.len() < groups
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn of(&mut self, client: Client) -> impl Iterator<Item = &mut Chooser> {
        let id = crc32_iscsi(client.id.as_bytes());
        let own = self.0.iter_mut().filter(move |(group, _)| (client.may_confirm)(group));
        own.flat_map(|(_, choosers)| choosers).filter(move |it| it.client == id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn client(id: &str) -> Client<'_> {
        Client { id, may_confirm: &|_| true }
    }

    #[test]
    fn only_a_second_choice_of_an_end_that_has_moved_is_refused_however_late_it_comes() {
        for (has_chosen, asker, (end, offset), may_begin) in [
            (true, "own", (End::Latest, 10), false),
            (true, "own", (End::Earliest, 3), false),
            (true, "own", (End::Latest, 9), true),
            (true, "own", (End::Earliest, 2), true),
            (true, "other", (End::Latest, 10), true),
            (false, "own", (End::Latest, 10), true),
        ] {
            let (mut choosers, now) = (Choosers::default(), Instant::now());
            choosers.handle_no_offset(now, ("own", "g"), 2..9, has_chosen).unwrap();
            assert!(!choosers.retain(now + 100 * OUTSIDER_WATCH, |_| true, |_| true));
            assert_eq!(choosers.handle_answer(client(asker), end, offset), !may_begin);
            assert_eq!(choosers.admit_reader(client(asker), offset), may_begin);
        }
    }

    #[test]
    fn monitors_displace_nobody_who_chooses_again() {
        let (mut choosers, now) = (Choosers::default(), Instant::now());
        choosers.handle_no_offset(now, ("own", "g"), 2..9, true).unwrap();
        assert!((0..1000).all(|id| choosers.handle_no_offset(now, (&id.to_string(), "g"), 2..9, false).is_some()));
        assert!(choosers.handle_answer(client("own"), End::Latest, 10));
    }
}
