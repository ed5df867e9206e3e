//! Finds out where a group begins that has no offset.
//!
//! Its client settles that alone, by `auto.offset.reset`, and may commit nothing for days. Its next start would settle it
//! anew, and skip what has come or gone meanwhile. Neither ListOffsets nor Fetch names a group, and they come on other
//! connections. So a client is known by its address and id: it is told that a group has no offset, asks for an end of
//! the stream, and begins to fetch there. Other consumers may share both, so a start that passes over records is
//! given only while nothing shows that the group's own consumer may be another. It does no IO.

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
/// Tells a client's consumers apart: when the connection was opened on which one has asked for an end.
pub type Asker = Instant;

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
    told: Vec<(Asker, End, u64)>,
    /// For each end, the lowest offset at which it has.
    begun: [Option<u64>; 2],
    beginners: Vec<Asker>,
    until: Instant,
}

impl Newcomer {
    /// A consumer that is paused asks for its end, but does not fetch. One that has begun may ask for either end, to
    /// learn its lag.
    fn start(&self) -> Option<Start> {
        let lowest = |end: End| {
            let waiting = self.told.iter().filter(|it| it.1 == end && !self.beginners.contains(&it.0));
            waiting.map(|it| it.2).chain(self.begun[end as usize]).min()
        };
        let Some(latest) = self.begun[End::Latest as usize].and(lowest(End::Latest)) else {
            return self.begun[End::Earliest as usize].and(lowest(End::Earliest)).map(Start::At);
        };
        let is_certain = match lowest(End::Earliest) {
            Some(earliest) => earliest == latest,
            None => latest == 0 || self.beginners.len() >= self.groups.len(),
        };
        Some(if is_certain { Start::At(latest) } else { Start::Unknown })
    }
}

impl Newcomers {
    pub fn handle_no_offset(&mut self, now: Instant, client: &Client, group: &str) {
        self.0.retain(|known, it| now < it.until && (known != client || it.beginners.len() < it.groups.len()));
        if self.0.values().map(|it| it.groups.len()).sum::<usize>() < NEWCOMERS_MAX {
            let (groups, told, begun, beginners) = Default::default();
            let newcomer =
                self.0.entry(client.clone()).or_insert(Newcomer { groups, told, begun, beginners, until: now });
            newcomer.groups.insert(group.to_owned());
            newcomer.until = now + BEGINNING_MAX;
        }
    }

    /// Gives the groups whose start this puts in doubt, and what it is now.
    pub fn handle_told(
        &mut self,
        now: Instant,
        client: &Client,
        asker: Asker,
        end: End,
        offset: u64,
    ) -> Option<(BTreeSet<String>, Start)> {
        let newcomer = self.0.get_mut(client).filter(|it| now < it.until)?;
        let (before, told) = (newcomer.start(), &mut newcomer.told);
        told.retain(|&it| it != (asker, end, offset));
        told.push((asker, end, offset));
        if told.len() > 4 * newcomer.groups.len().max(1) {
            // The lowest is what shows a doubt.
            told.remove(usize::from(told.iter().all(|it| it.2 >= told[0].2)));
        }
        newcomer.start().filter(|&start| Some(start) != before).map(|start| (newcomer.groups.clone(), start))
    }

    /// Gives the groups that may begin with this fetch, and where they do.
    pub fn handle_first_fetch(
        &mut self,
        now: Instant,
        client: &Client,
        fetcher: Asker,
        offset: u64,
    ) -> Option<(BTreeSet<String>, Start)> {
        let newcomer = self.0.get_mut(client).filter(|it| now < it.until)?;
        let found = newcomer.told.iter().enumerate().filter(|(_, it)| it.2 == offset);
        // Some clients ask on one connection and fetch on another.
        let (index, _) = found.max_by_key(|(_, it)| it.0 == fetcher)?;
        let (asker, end, _) = newcomer.told.remove(index);
        let begun = &mut newcomer.begun[end as usize];
        *begun = Some(begun.map_or(offset, |begun| begun.min(offset)));
        newcomer.beginners.push(asker);
        if newcomer.beginners.len() == newcomer.groups.len() {
            newcomer.until = now + DOUBT_MAX;
        }
        let (groups, start) = (newcomer.groups.clone(), newcomer.start()?);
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
        newcomers.handle_told(now, client, now, end, offset);
        newcomers.handle_first_fetch(now, client, now, offset).map(|(groups, start)| (groups.len(), start))
    }

    #[test]
    fn a_start_is_told_only_where_it_is_certain() {
        let (now, newcomers) = (Instant::now(), &mut Newcomers::default());
        let [own, other] = ["own", "other"].map(|id| (IpAddr::from([127, 0, 0, 1]), id.to_owned()));
        newcomers.handle_no_offset(now, &own, "a");
        assert_eq!(begin(newcomers, now, &other, End::Earliest, 0), None);
        assert_eq!(newcomers.handle_first_fetch(now, &own, now, 3), None);
        assert_eq!(begin(newcomers, now, &own, End::Latest, 7), Some((1, Start::At(7))));
        assert_eq!(begin(newcomers, now + DOUBT_MAX, &own, End::Earliest, 0), None);
        ["b", "c", "d"].into_iter().for_each(|group| newcomers.handle_no_offset(now, &own, group));
        assert_eq!(begin(newcomers, now, &own, End::Latest, 9), Some((3, Start::Unknown)));
        assert_eq!(begin(newcomers, now, &own, End::Latest, 8), Some((3, Start::Unknown)));
        assert_eq!(begin(newcomers, now, &own, End::Latest, 9), Some((3, Start::At(8))));
        assert_eq!(begin(newcomers, now, &own, End::Earliest, 0), Some((3, Start::Unknown)));
    }

    #[test]
    fn a_paused_consumer_is_not_given_the_later_start_of_a_neighbour() {
        let (now, client) = (Instant::now(), &(IpAddr::from([127, 0, 0, 1]), "shared".to_owned()));
        let paused = now + Duration::from_millis(1);
        let after = |asker, end, offset| {
            let mut newcomers = Newcomers::default();
            newcomers.handle_no_offset(now, client, "a");
            newcomers.handle_told(now, client, asker, end, offset);
            (20..30).for_each(|end| drop(newcomers.handle_told(now, client, now, End::Latest, end)));
            (begin(&mut newcomers, now, client, End::Latest, 30).unwrap().1, newcomers)
        };
        assert_eq!(after(paused, End::Earliest, 0).0, Start::Unknown);
        assert_eq!(after(paused, End::Latest, 7).0, Start::At(7));
        let (start, mut newcomers) = after(now, End::Earliest, 0);
        assert_eq!(start, Start::At(30));
        assert_eq!(newcomers.handle_told(now, client, now, End::Earliest, 0), None);
        assert_eq!(newcomers.handle_told(now, client, paused, End::Earliest, 0).unwrap().1, Start::Unknown);
    }
}
