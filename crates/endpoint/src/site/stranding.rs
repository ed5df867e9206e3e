//! Finds the members that have a way to the far end which the leader lacks.
//!
//! No follower can know whether it has a path. But an honest one begins with a link, so a follower can only do better if
//! it has a link that the leader has not. A far end that is down therefore costs no handover, which would hold up clients.
//!
//! Nor can a follower know how wide its links are. So while the stream crawls, each member gets one try, and the quickest stays.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use itertools::Itertools;
use scree_group::{Seat, Stranding};
use scree_mesh::Line;

/// Longer than the mesh takes to find its way round a failure.
const SILENCE: Duration = Duration::from_millis(1500);
/// A leader keeps up only the links that it uses. It has this long to try the others.
const TRIAL: Duration = Duration::from_secs(3);
/// A crawl is measured over at least so long, and at most.
const CRAWL_MIN: Duration = Duration::from_secs(5);
const CRAWL_MAX: Duration = Duration::from_secs(30);
/// A third of the rated load. A leader that is quicker is overloaded, and stays.
const CRAWL_MESSAGES_PER_S_MAX: f32 = 13_000.0;
/// So is one whose streams together carry a third of its bytes, however few messages that makes in `main`.
const CRAWL_BYTES_PER_S_MAX: f32 = 13e6;
/// A member that has crawled gets no further try for so long, unless the leader is under half as quick.
const CRAWL_MEMORY: Duration = Duration::from_secs(600);

/// What a leader finds of its own way.
pub struct Way {
    /// Those that it has lately heard.
    pub lines: Vec<Line>,
    /// Of the far end.
    pub silence: Duration,
    /// Messages or a handshake are late.
    pub is_late: bool,
}

/// How quickly the stream has got on under this member, when its messages were last late for long.
#[derive(Default)]
pub struct Crawl {
    /// The saved position after each gap while they are late, and the bytes that the site has had through the mesh.
    positions: VecDeque<(u64, u64)>,
    is_overloaded: bool,
    /// In messages a second, and with its age.
    last: Option<(f32, Duration)>,
}

/// For one term.
#[derive(Default)]
pub struct Comparison {
    /// For how long followers have heard each line that the leader has not, since its trouble began.
    lacked: BTreeMap<Line, Duration>,
}

impl Comparison {
    /// Call it after each `gap`, and have the mesh try [`Comparison::lacked`].
    pub fn review(
        &mut self,
        gap: Duration,
        own: &Way,
        followers: &[(Seat, Vec<Line>)],
    ) -> Option<(Stranding, Vec<Seat>)> {
        let (is_deaf, is_silent) = (own.lines.is_empty(), own.silence > SILENCE);
        let is_troubled = is_deaf || is_silent || own.is_late;
        for &line in followers.iter().flat_map(|(_, lines)| lines).unique() {
            *self.lacked.entry(line).or_default() += gap;
        }
        self.lacked.retain(|line, _| is_troubled && !own.lines.contains(line));
        let is_dead = |line: &Line| self.lacked.get(line).is_some_and(|&time| is_deaf || time >= TRIAL);
        let heirs: Vec<Seat> = followers.iter().filter(|(_, it)| it.iter().any(is_dead)).map(|&(it, _)| it).collect();
        let stranding = if is_deaf || is_silent { Stranding::Silence } else { Stranding::Trickle };
        (!heirs.is_empty()).then_some((stranding, heirs))
    }

    pub fn lacked(&self) -> Vec<Line> {
        self.lacked.keys().copied().collect()
    }
}

impl Crawl {
    /// Call it after each `gap`, with the saved position while this member leads and messages are late.
    pub fn review(&mut self, gap: Duration, late_position: Option<u64>, carried_bytes: u64) {
        self.last = self.last.map(|(rate, age)| (rate, age + gap)).filter(|&(_, age)| age < CRAWL_MEMORY);
        let Some(position) = late_position else { return self.positions.clear() };
        let span = gap * self.positions.len() as u32;
        self.positions.push_back((position, carried_bytes));
        if span >= CRAWL_MIN {
            let rate = |count: u64, first| count.saturating_sub(first) as f32 / span.as_secs_f32();
            self.last = Some((rate(position, self.positions[0].0), Duration::ZERO));
            self.is_overloaded = rate(carried_bytes, self.positions[0].1) >= CRAWL_BYTES_PER_S_MAX;
        }
        self.positions.pop_front_if(|_| span >= CRAWL_MAX);
    }

    pub fn rate(&self) -> Option<f32> {
        self.last.map(|(rate, _)| rate)
    }

    /// A stream that stands has another cause than a narrow link, such as a full disk.
    pub fn stranding(&self, followers: &[(Seat, Option<f32>)]) -> Option<(Stranding, Vec<Seat>)> {
        let (own, _) =
            self.last.filter(|&(rate, age)| age.is_zero() && rate > 0.0 && rate < CRAWL_MESSAGES_PER_S_MAX)?;
        let may_be_quicker = |(_, rate): &&(Seat, Option<f32>)| rate.is_none_or(|rate| rate > 2.0 * own);
        let heirs: Vec<Seat> = followers.iter().filter(may_be_quicker).map(|&(seat, _)| seat).collect();
        (!heirs.is_empty() && !self.is_overloaded).then_some((Stranding::Trickle, heirs))
    }
}

#[cfg(test)]
mod tests {
    use scree_base::NodeId;

    use super::*;

    fn lines(relays: &[u32]) -> Vec<Line> {
        relays.iter().map(|&relay| Line { peer: NodeId::relay(relay), is_dialled: true }).collect()
    }

    /// At first, and after the trial. Seat 1 hears relay 0, and seat 2 also relay 1.
    fn verdicts(own: &[u32], silence_s: u64, is_late: bool) -> [Option<(Stranding, Vec<Seat>)>; 2] {
        let own = Way { lines: lines(own), silence: Duration::from_secs(silence_s), is_late };
        let mut comparison = Comparison::default();
        [TRIAL / 2; 2].map(|gap| comparison.review(gap, &own, &[(1, lines(&[0])), (2, lines(&[0, 1]))]))
    }

    /// Seat 1 has never been late, seat 2 was at 150 messages a second, and seat 3 at 250.
    fn heirs(messages_per_s: u64, late_s: u64) -> Vec<Seat> {
        let mut crawl = Crawl::default();
        (0..late_s).for_each(|at| crawl.review(Duration::from_secs(1), Some(at * messages_per_s), 0));
        crawl.stranding(&[(1, None), (2, Some(150.0)), (3, Some(250.0))]).map_or(Vec::new(), |(_, heirs)| heirs)
    }

    #[test]
    fn a_leader_that_crawls_yields_only_to_one_that_is_untried_or_was_far_quicker() {
        assert_eq!([heirs(100, 6), heirs(200, 60)], [vec![1, 3], vec![1]]);
        assert!([heirs(100, 4), heirs(0, 60), heirs(20_000, 60)].iter().all(Vec::is_empty));
    }

    #[test]
    fn nor_does_one_whose_link_is_busy_with_long_messages_or_other_streams() {
        let mut crawl = Crawl::default();
        (0..60).for_each(|at| crawl.review(Duration::from_secs(1), Some(at * 600), at * 40_000_000));
        assert_eq!(crawl.stranding(&[(1, None)]), None);
    }

    #[test]
    fn only_a_leader_in_trouble_that_lacks_a_followers_line_is_stranded() {
        assert_eq!(verdicts(&[0, 1], 60, true), [None, None]);
        assert_eq!(verdicts(&[0], 0, false), [None, None]);
        assert_eq!(verdicts(&[0], 2, false), [None, Some((Stranding::Silence, vec![2]))]);
        assert_eq!(verdicts(&[0], 0, true), [None, Some((Stranding::Trickle, vec![2]))]);
        assert_eq!(verdicts(&[], 0, false)[0], Some((Stranding::Silence, vec![1, 2])));
    }
}
