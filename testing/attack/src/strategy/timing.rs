//! What the gang makes of a packet's class and timetable.

use std::time::Duration;

use scree_mesh::scheduled::tuning::{ALLOWANCE_RATIO, CEILING_MIN, MBIT_S, RATE_RATIO, SEARCH_RATE};

use super::Case;
use crate::gang::{Flag, hash};

/// `tarpit` serves a path whose allowances add up to this.
const TARPIT_ALLOWANCE: Duration = CEILING_MIN.checked_div(3).unwrap();
/// `descend` takes on one more class this often, and starts again from the top after so many.
const DESCENT_STEP: Duration = Duration::from_secs(8);
const DESCENT_STEPS: u64 = 15;
/// `molasses` gives up a path that the sender has not used for this long.
const HOME_PATIENCE: Duration = Duration::from_secs(10);
/// In each class. Longer than a timetable, so that each strike shows in the allowances before the next is chosen.
const HOME_STRIKE_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub struct Timing<'a> {
    pub class: u8,
    /// Of that class and all below it.
    pub mbit_s: f64,
    /// By link.
    pub allowances: &'a [Duration],
    /// Until this member has to answer.
    pub time_left: Duration,
    /// Until the origin gives up on it, and strikes a link.
    pub life_left: Duration,
    /// It has come after its booked time.
    pub is_late: bool,
}

impl Case<'_> {
    /// Best is a new strike on a link that the search needs. Next is one that is free, since the origin is about to
    /// strike that link anyway, in this class or a lower. Else the least used link goes, which closes the fewest paths.
    pub(super) fn most_wasteful_strike(&self, timing: Timing) -> Option<usize> {
        let (gang, now_ms) = (self.gang, self.gang.now().as_millis() as u64);
        let (home, struck) = (gang.note("home").get(), |link| gang.note(("struck", self.ends(link))));
        let is_free = |link| struck(link).get().is_some_and(|note| note as u8 <= timing.class && now_ms < note >> 8);
        let waste = |&link: &usize| {
            let ends = self.ends(link);
            let is_needed = gang.has(ends.0, Flag::Reachable) && gang.has(ends.1, Flag::Reachable);
            let is_home = home.is_some() && gang.note(("home", ends)).get() == home;
            let uses = gang.note(("carried", ends)).count() as i64;
            (is_needed, !is_home, is_free(link) != is_needed, if self.cuts { uses } else { -uses }, link)
        };
        let (.., link) = self.view.blamable.iter().map(waste).max()?;
        if !is_free(link) {
            let struck_ms = now_ms + timing.life_left.as_millis() as u64;
            struck(link).update(|_| Some(struck_ms << 8 | u64::from(timing.class)));
        }
        Some(link)
    }

    pub(super) fn may_have_been_late_on_honest_link(&self) -> bool {
        let is_from_honest = |hop: &[_]| hop[1] == self.view.me && self.is_honest_relay(hop[0]);
        self.view.timing.is_some_and(|timing| timing.is_late) && self.view.path.windows(2).any(is_from_honest)
    }

    pub(super) fn always_sends(&self) -> bool {
        self.view.timing.is_some_and(|timing| timing.mbit_s * MBIT_S <= SEARCH_RATE)
    }

    pub(super) fn is_slow(&self) -> bool {
        self.view.timing.is_some_and(|timing| timing.allowances.iter().sum::<Duration>() >= TARPIT_ALLOWANCE)
    }

    /// A strike teaches no lower class anything, so each has to search anew when its turn comes.
    pub(super) fn is_below_descent(&self) -> bool {
        let steps = 2 + self.gang.now().as_secs() / DESCENT_STEP.as_secs() % DESCENT_STEPS;
        self.view.timing.is_some_and(|timing| timing.mbit_s * RATE_RATIO.powi(steps as i32) < self.gang.rate_mbit_s())
    }

    /// Whether this is the one path that `molasses` serves. It becomes that if there is none.
    pub(super) fn is_home(&self) -> bool {
        let (gang, path) = (self.gang, u64::from(hash(self.view.path) as u32));
        let (home, seen, now_ms) = (gang.note("home"), gang.note("home seen"), gang.now().as_millis() as u64);
        if seen.get().is_none_or(|seen_ms| now_ms > seen_ms + HOME_PATIENCE.as_millis() as u64) {
            home.update(|_| Some(path));
            (0..self.view.path.len() - 1)
                .for_each(|link| _ = gang.note(("home", self.ends(link))).update(|_| Some(path)));
        }
        let is_home = home.get() == Some(path);
        seen.update(|_| is_home.then_some(now_ms));
        is_home
    }

    /// Now and then, the link whose strike makes the path slowest without closing it. The packet is to fail there.
    pub(super) fn link_to_slow_down(&self) -> Option<usize> {
        let Timing { class, allowances, .. } = self.view.timing?;
        let room = CEILING_MIN.checked_sub(allowances.iter().sum())?;
        let fitting = self.view.blamable.iter().filter(|&&link| allowances[link] * (ALLOWANCE_RATIO - 1) <= room);
        let link = *fitting.max_by_key(|&&link| allowances[link])?;
        self.gang.enqueue(("slowing", class), HOME_STRIKE_INTERVAL, Duration::ZERO)?;
        self.agree_on_link(|| Some(link))
    }
}
