//! Finds out where a group begins that has no offset.
//!
//! Its client settles that alone, by `auto.offset.reset`, and may commit nothing for days. Its next start would settle it
//! anew, and skip what has come or gone meanwhile. Neither ListOffsets nor Fetch names a group, and they come on other
//! connections. So a client is known by its address and id: it is told that a group has no offset, asks for an end of
//! the stream, and begins to fetch there. It does no IO.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::table::Start;
use crate::limits::NEWCOMERS_MAX;

/// Java's default for the time between two polls.
const BEGINNING_MAX: Duration = Duration::from_secs(300);
/// After as many beginnings as groups, a further one still shows that an earlier one may have been somebody else's.
const DOUBT_MAX: Duration = Duration::from_secs(2);

pub type Client = (IpAddr, String);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Earliest,
    Latest,
}

#[derive(Default)]
pub struct Newcomers(HashMap<Client, Newcomer>);

/// One program may begin several groups at once.
struct Newcomer {
    groups: BTreeSet<String>,
    /// The ends that it was told, and at which it has not begun.
    told: Vec<(End, u64)>,
    /// For each end, the lowest offset at which it has.
    begun: [Option<u64>; 2],
    beginnings: usize,
    until: Instant,
}

impl Newcomers {
    pub fn handle_no_offset(&mut self, now: Instant, client: &Client, group: &str) {
        self.0.retain(|known, it| now < it.until && (known != client || it.beginnings < it.groups.len()));
        if self.0.values().map(|it| it.groups.len()).sum::<usize>() < NEWCOMERS_MAX {
            let (groups, told, begun, beginnings) = Default::default();
            let newcomer =
                self.0.entry(client.clone()).or_insert(Newcomer { groups, told, begun, beginnings, until: now });
            newcomer.groups.insert(group.to_owned());
            newcomer.until = now + BEGINNING_MAX;
        }
    }

    pub fn handle_told(&mut self, client: &Client, end: End, offset: u64) {
        if let Some(Newcomer { told, groups, .. }) = self.0.get_mut(client) {
            told.push((end, offset));
            told.drain(..told.len().saturating_sub(4 * groups.len()));
        }
    }

    /// Gives the groups that may begin with this fetch, and where they do.
    pub fn handle_first_fetch(
        &mut self,
        now: Instant,
        client: &Client,
        offset: u64,
    ) -> Option<(BTreeSet<String>, Start)> {
        let newcomer = self.0.get_mut(client).filter(|it| now < it.until)?;
        let (end, _) = newcomer.told.remove(newcomer.told.iter().rposition(|&(_, told)| told == offset)?);
        let begun = &mut newcomer.begun[end as usize];
        *begun = Some(begun.map_or(offset, |begun| begun.min(offset)));
        newcomer.beginnings += 1;
        if newcomer.beginnings == newcomer.groups.len() {
            newcomer.until = now + DOUBT_MAX;
        }
        let start = match newcomer.begun {
            [Some(earliest), Some(latest)] if earliest != latest => Start::Unknown,
            [earliest, latest] => Start::At(earliest.or(latest)?),
        };
        let groups = newcomer.groups.clone();
        // Another member was asked to begin, and has lost the partition.
        self.0
            .iter_mut()
            .filter(|(other, _)| *other != client)
            .for_each(|(_, it)| it.groups.retain(|it| !groups.contains(it)));
        Some((groups, start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin(
        newcomers: &mut Newcomers,
        now: Instant,
        client: &Client,
        end: End,
        offset: u64,
    ) -> Option<(usize, Start)> {
        newcomers.handle_told(client, end, offset);
        newcomers.handle_first_fetch(now, client, offset).map(|(groups, start)| (groups.len(), start))
    }

    #[test]
    fn a_start_is_told_only_where_it_is_certain() {
        let (now, newcomers) = (Instant::now(), &mut Newcomers::default());
        let [own, other] = ["own", "other"].map(|id| (IpAddr::from([127, 0, 0, 1]), id.to_owned()));
        newcomers.handle_no_offset(now, &own, "a");
        assert_eq!(begin(newcomers, now, &other, End::Earliest, 0), None);
        assert_eq!(newcomers.handle_first_fetch(now, &own, 3), None);
        assert_eq!(begin(newcomers, now, &own, End::Latest, 7), Some((1, Start::At(7))));
        assert_eq!(begin(newcomers, now + DOUBT_MAX, &own, End::Earliest, 0), None);
        ["b", "c", "d"].into_iter().for_each(|group| newcomers.handle_no_offset(now, &own, group));
        assert_eq!(begin(newcomers, now, &own, End::Latest, 9), Some((3, Start::At(9))));
        assert_eq!(begin(newcomers, now, &own, End::Latest, 8), Some((3, Start::At(8))));
        assert_eq!(begin(newcomers, now, &own, End::Earliest, 0), Some((3, Start::Unknown)));
    }
}
