//! Finds out at which end of the stream a group begins that has no offset.
//!
//! Its client settles that alone, by `auto.offset.reset`. Neither ListOffsets nor Fetch names a group, and most clients
//! send them on other connections. So a client is known by its address and id: its member is told that there is no
//! offset, and it at once asks for an end, and then fetches there. Other consumers may share both, so each member must
//! be matched by a reader that comes and goes with it. If nothing is found out, the group is refused at its next start.
//! It does no IO.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::{Mutex, Weak};
use std::time::{Duration, Instant};

use super::starts::{Choice, End};
use crate::limits::NEWCOMERS_MAX;

/// A consumer that is told of no offset asks for an end within this time, or not because of that.
const ASKING_MAX: Duration = Duration::from_secs(3);
/// How long it is watched after that. This is Java's default for the time between two polls.
const WATCH_MAX: Duration = Duration::from_secs(300);
/// Between the ends of one consumer's connections. No new group gets an assignment so soon.
const PARTING_MAX: Duration = Duration::from_millis(500);
/// A member and a reader that are both silent for so long are cut off together. Their connections then end at any time.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// For each member. More than that many askers leave the choice in doubt.
const ASKS_MAX: usize = 16;

pub type Client = (IpAddr, String);
/// Stands for a connection, and lives while that is open. It has the time of the last request.
pub type Line = Weak<Mutex<Instant>>;
/// Groups, and what is now known of each.
pub type News = Vec<(String, Choice)>;

#[derive(Default)]
pub struct Newcomers {
    /// The latest is last.
    rounds: Vec<Round>,
    loners: Vec<Loner>,
    /// The connections on which new groups have begun, each with the groups that it may read for.
    readers: Vec<(Line, Vec<String>)>,
    /// Questions for an end. Each lives until it is answered.
    questions: Vec<(Client, Weak<()>)>,
}

/// The groups that one client begins at once.
struct Round {
    client: Client,
    members: BTreeMap<String, Line>,
    asks: Vec<Ask>,
    asks_until: Instant,
    ceiling: Option<u64>,
    choice: Choice,
    matched_at: Instant,
}

/// A member that has asked for an end on its own connection, as kafkajs does. It may still seek before it fetches.
struct Loner {
    client: Client,
    group: String,
    ask: Ask,
    /// The lowest offset at which its client has begun meanwhile.
    lowest: u64,
    until: Instant,
}

/// A question for an end of the stream, with its answer.
pub struct Ask {
    line: Line,
    end: End,
    /// The lowest and the highest, if it was asked again.
    offsets: (u64, u64),
    has_begun: bool,
}

impl Newcomers {
    pub fn handle_no_offset(&mut self, now: Instant, client: &Client, group: &str, member: Line, ceiling: Option<u64>) {
        for round in self.rounds.iter_mut().filter(|it| it.choice == Choice::Open) {
            round.members.remove(group);
        }
        if self.rounds.iter().map(|it| it.members.len().max(1)).sum::<usize>() >= NEWCOMERS_MAX {
            return;
        }
        let asks_until = now + ASKING_MAX;
        match self.latest(now, client).filter(|it| it.choice == Choice::Open) {
            Some(round) => {
                round.members.insert(group.to_owned(), member);
                (round.asks_until, round.ceiling) = (asks_until, round.ceiling.or(ceiling));
            }
            None => self.rounds.push(Round {
                client: client.clone(),
                members: [(group.to_owned(), member)].into(),
                asks: Vec::new(),
                asks_until,
                ceiling,
                choice: Choice::Open,
                matched_at: now,
            }),
        }
    }

    /// Whether that is an end that a group was told at its second choice, beyond the one of its first.
    pub fn overshoots(&self, client: &Client, offset: u64) -> bool {
        let rounds = self.rounds.iter().filter(|it| it.client == *client && it.ceiling.is_some_and(|end| end < offset));
        rounds.flat_map(Round::waiting).any(|(_, ask)| ask.offsets.1 == offset)
    }

    pub fn handle_question(&mut self, client: &Client, question: Weak<()>) {
        self.questions.push((client.clone(), question));
    }

    pub fn is_asking(&self, client: &Client) -> bool {
        self.questions.iter().any(|(asker, question)| asker == client && is_open(question))
    }

    pub fn handle_ask(&mut self, asked_at: Instant, client: &Client, ask: Ask) -> News {
        let take = |round: &mut Round| round.members.extract_if(.., |_, line| line.ptr_eq(&ask.line)).next();
        if let Some((group, _)) = self.rounds.iter_mut().filter(|it| it.ceiling.is_none()).find_map(take) {
            let (news, lowest) = (vec![(group.clone(), Choice::Made(ask.end, ask.offsets.0))], ask.offsets.0);
            self.loners.push(Loner { client: client.clone(), group, ask, lowest, until: asked_at + ASKING_MAX });
            return news;
        }
        let Some(round) = self.latest(asked_at, client) else { return News::new() };
        let is_full = round.asks.len() >= ASKS_MAX * round.members.len();
        match round.asks.iter_mut().find(|it| it.line.ptr_eq(&ask.line) && it.end == ask.end) {
            Some(earlier) => earlier.offsets.1 = ask.offsets.1,
            None if is_full => return round.settle(Choice::Doubtful),
            None => round.asks.push(ask),
        }
        round.judge()
    }

    pub fn handle_first_fetch(&mut self, client: &Client, line: &Line, offset: u64) -> News {
        if let Some(index) = self.loners.iter().position(|it| it.client == *client && it.ask.offsets.0 == offset) {
            let group = self.loners.remove(index).group;
            self.note_reader(line, vec![group]);
            return News::new();
        }
        self.loners.iter_mut().filter(|it| it.client == *client).for_each(|it| it.lowest = it.lowest.min(offset));
        // It has only looked at that end, which is no start even if it gets there later.
        for round in &mut self.rounds {
            round.asks.retain(|it| it.has_begun || !it.line.ptr_eq(line) || it.offsets.0 <= offset);
        }
        let rounds = self.rounds.iter().enumerate().filter(|(_, round)| round.client == *client);
        let asks = rounds.flat_map(|(at, round)| round.waiting().map(move |(index, ask)| (at, index, ask)));
        let fitting = asks.filter(|(.., ask)| (ask.offsets.0..=ask.offsets.1).contains(&offset));
        // Some clients ask on one connection and fetch on another.
        let Some((at, index, _)) = fitting.max_by_key(|(.., ask)| ask.line.ptr_eq(line)) else { return News::new() };
        self.rounds[at].asks[index].has_begun = true;
        self.note_reader(line, self.rounds[at].members.keys().cloned().collect());
        self.rounds[at].judge()
    }

    pub fn groups_of(&self, reader: &Line) -> &[String] {
        self.readers.iter().find(|(line, _)| line.ptr_eq(reader)).map_or(&[], |(_, groups)| groups)
    }

    /// Takes back a start that passes over records, if its reader turns out to be another program.
    pub fn handle_timeout(&mut self, now: Instant) -> News {
        self.questions.retain(|(_, question)| is_open(question));
        self.readers.retain(|(line, _)| is_open(line));
        let seekers = self.loners.extract_if(.., |it| now >= it.until || !is_open(&it.ask.line));
        let mut news = News::from_iter(seekers.map(|it| (it.group, Choice::Made(it.ask.end, it.lowest))));
        self.rounds.retain_mut(|round| {
            let passes_over = matches!(round.choice, Choice::Made(End::Latest, _));
            if !passes_over || round.is_matched() {
                round.matched_at = now;
                let is_cut_off = passes_over && round.is_silent(now);
                return now < round.asks_until + WATCH_MAX && round.members.values().any(is_open) && !is_cut_off;
            }
            let has_parted = now >= round.matched_at + PARTING_MAX;
            if has_parted {
                news.extend(round.settle(Choice::Open));
            }
            !has_parted
        });
        news
    }

    fn note_reader(&mut self, reader: &Line, groups: Vec<String>) {
        self.readers.retain(|(line, _)| !line.ptr_eq(reader));
        self.readers.push((reader.clone(), groups));
    }

    fn latest(&mut self, now: Instant, client: &Client) -> Option<&mut Round> {
        self.rounds.iter_mut().rfind(|it| it.client == *client).filter(|it| now < it.asks_until)
    }
}

impl Round {
    fn judge(&mut self) -> News {
        let has_begun = |end| self.asks.iter().any(|it| it.has_begun && it.end == end);
        // A consumer that is paused asks for its end, but does not fetch.
        let may_want_all = has_begun(End::Earliest) || self.waiting().any(|(_, it)| it.end == End::Earliest);
        let made = |end| {
            Choice::Made(end, self.asks.iter().filter(|it| it.end == end).map(|it| it.offsets.0).min().unwrap_or(0))
        };
        match (self.is_matched(), has_begun(End::Latest), may_want_all) {
            (_, true, true) => self.settle(Choice::Doubtful),
            (false, ..) => News::new(),
            (_, true, false) => self.settle(made(End::Latest)),
            (_, false, _) => self.settle(made(End::Earliest)),
        }
    }

    fn settle(&mut self, choice: Choice) -> News {
        let is_new = std::mem::replace(&mut self.choice, choice) != choice;
        self.members.keys().filter(|_| is_new).map(|group| (group.clone(), choice)).collect()
    }

    /// Whether there is a reader for each member that is there, and one has gone for each that has gone.
    fn is_matched(&self) -> bool {
        [true, false].into_iter().all(|open| {
            let readers = self.asks.iter().filter(|it| it.has_begun && is_open(&it.line) == open);
            readers.count() >= self.members.values().filter(|it| is_open(it) == open).count()
        })
    }

    fn is_silent(&self, now: Instant) -> bool {
        let readers = self.asks.iter().filter(|it| it.has_begun).map(|it| &it.line);
        let mut lines = self.members.values().chain(readers).filter_map(Weak::upgrade);
        lines.all(|heard_at| now >= *heard_at.lock().expect("nothing panics under this lock") + SILENCE_MAX)
    }

    /// Leaves out a consumer that has begun, which may ask for either end to learn its lag.
    fn waiting(&self) -> impl Iterator<Item = (usize, &Ask)> {
        let begun = BTreeSet::from_iter(self.asks.iter().filter(|it| it.has_begun).map(|it| it.line.as_ptr()));
        self.asks.iter().enumerate().filter(move |(_, it)| !begun.contains(&it.line.as_ptr()))
    }
}

impl Ask {
    pub fn new(line: Line, end: End, offset: u64) -> Ask {
        Ask { line, end, offsets: (offset, offset), has_begun: false }
    }
}

fn is_open<T>(line: &Weak<T>) -> bool {
    line.strong_count() > 0
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    /// One client's consumers, on a stream that ends at 9.
    struct Machine {
        newcomers: Newcomers,
        client: Client,
        now: Instant,
        choices: BTreeMap<String, Choice>,
    }

    impl Machine {
        fn new() -> Machine {
            let client = (IpAddr::from([127, 0, 0, 1]), "shared".to_owned());
            Machine { newcomers: Newcomers::default(), client, now: Instant::now(), choices: BTreeMap::new() }
        }

        fn member(&mut self, group: &str) -> Arc<Mutex<Instant>> {
            let line = Arc::new(self.now.into());
            self.newcomers.handle_no_offset(self.now, &self.client, group, Arc::downgrade(&line), None);
            line
        }

        fn ask(&mut self, line: &Arc<Mutex<Instant>>, end: End) {
            let ask = Ask::new(Arc::downgrade(line), end, 9 * end as u64);
            self.choices.extend(self.newcomers.handle_ask(self.now, &self.client, ask));
        }

        fn reader(&mut self, end: End) -> Arc<Mutex<Instant>> {
            let line = Arc::new(self.now.into());
            self.ask(&line, end);
            self.choices.extend(self.newcomers.handle_first_fetch(
                &self.client,
                &Arc::downgrade(&line),
                9 * end as u64,
            ));
            line
        }

        fn after(&mut self, wait: Duration, group: &str) -> Choice {
            self.now += wait;
            self.choices.extend(self.newcomers.handle_timeout(self.now));
            self.choices.get(group).copied().unwrap_or(Choice::Open)
        }
    }

    #[test]
    fn a_choice_is_made_once_each_member_has_a_reader_and_all_agree() {
        let mut machine = Machine::new();
        let _lines = [machine.member("a"), machine.member("b"), machine.reader(End::Latest)];
        assert_eq!(machine.after(PARTING_MAX, "a"), Choice::Open);
        let second = machine.reader(End::Latest);
        machine.ask(&second, End::Earliest);
        assert_eq!(machine.after(PARTING_MAX, "a"), Choice::Made(End::Latest, 9));
        machine.ask(&Arc::new(machine.now.into()), End::Earliest);
        assert_eq!(machine.after(PARTING_MAX, "b"), Choice::Doubtful);
    }

    #[test]
    fn a_reader_that_asks_late_or_after_the_members_death_is_a_neighbour() {
        for end in [End::Earliest, End::Latest] {
            let mut machine = Machine::new();
            let _member = machine.member("slow");
            machine.after(ASKING_MAX, "slow");
            let _late = machine.reader(end);
            drop(machine.member("dead"));
            let _prompt = machine.reader(end);
            assert_eq!(machine.choices, BTreeMap::new());
        }
    }

    #[test]
    fn a_question_without_a_fetch_is_no_choice_whoever_closes() {
        for gone in [0..1, 1..2, 0..2] {
            let mut machine = Machine::new();
            let mut lines = vec![machine.member("a"), Arc::new(machine.now.into())];
            machine.ask(&lines[1], End::Latest);
            lines.drain(gone);
            machine.after(PARTING_MAX / 2, "a");
            lines.clear();
            assert_eq!(machine.after(PARTING_MAX, "a"), Choice::Open);
        }
    }

    #[test]
    fn a_reader_is_a_neighbour_if_it_does_not_go_with_the_member() {
        for (gone, choice) in [(0..1, Choice::Open), (1..2, Choice::Open), (0..2, Choice::Made(End::Latest, 9))] {
            let mut machine = Machine::new();
            let mut lines = vec![machine.member("a"), machine.reader(End::Latest)];
            lines.drain(gone);
            assert_eq!(machine.after(PARTING_MAX, "a"), choice);
        }
    }
}
