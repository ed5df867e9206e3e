//! The relays' states, summed up for an operator.

use std::fmt;

use scree_base::NodeId;
use serde::{Deserialize, Serialize};

/// Of providers, of regions and of relays, each. They are the worst.
pub const LISTED_MAX: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// No check has got to it, or the latest do not show whose fault their loss is.
    #[default]
    Unknown,
    Up,
    /// Far more is lost on its links than on others, or is late on those of its provider or region.
    Degraded,
    /// It does not answer. Its neighbours can bring that about.
    Down,
    /// Its key has signed what no honest relay would. No provider or region is ever called that.
    Convicted,
}

/// Relays in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub up: usize,
    pub degraded: usize,
    pub down: usize,
    pub convicted: usize,
    pub unknown: usize,
}

/// Each list has the worst first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overview {
    pub relays: Tally,
    pub providers: Vec<GroupRow>,
    pub regions: Vec<GroupRow>,
    /// The relays that are degraded, down or convicted.
    pub troubled: Vec<RelayRow>,
}

/// A provider or a region.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupRow {
    pub name: String,
    /// Down if three quarters of its relays are, and else degraded if any is in trouble.
    pub state: State,
    pub relays: Tally,
    /// Those of the last minute that came to its relays, and how many of them were lost or late there.
    pub checks: usize,
    pub failed_checks: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayRow {
    pub relay: NodeId,
    pub state: State,
}

impl State {
    pub fn is_trouble(self) -> bool {
        self > State::Up
    }

    pub fn name(self) -> &'static str {
        ["unknown", "up", "degraded", "down", "convicted"][self as usize]
    }
}

impl Tally {
    pub fn by_state(self) -> [(State, usize); 5] {
        let Tally { up, degraded, down, convicted, unknown } = self;
        use State::*;
        [(Up, up), (Degraded, degraded), (Down, down), (Convicted, convicted), (Unknown, unknown)]
    }

    pub fn total(self) -> usize {
        self.up + self.unknown + self.troubled()
    }

    pub fn troubled(self) -> usize {
        self.degraded + self.down + self.convicted
    }
}

impl FromIterator<State> for Tally {
    fn from_iter<I: IntoIterator<Item = State>>(states: I) -> Tally {
        let mut counts = [0; 5];
        states.into_iter().for_each(|state| counts[state as usize] += 1);
        let [unknown, up, degraded, down, convicted] = counts;
        Tally { up, degraded, down, convicted, unknown }
    }
}

/// Such as `7 up, 1 down`.
impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let counts = self.by_state().into_iter().filter(|&(_, count)| count > 0);
        f.write_str(&Vec::from_iter(counts.map(|(state, count)| format!("{count} {}", state.name()))).join(", "))
    }
}

impl GroupRow {
    /// The higher, the sooner it is worth a call.
    pub(super) fn rank(&self) -> (State, u64) {
        let share = |part: usize, all: usize| part as f64 / all.max(1) as f64;
        let harm = share(self.failed_checks, self.checks) + share(self.relays.troubled(), self.relays.total());
        // Positive floats are ordered as their bits are.
        (self.state, harm.to_bits())
    }
}
