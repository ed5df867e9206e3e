//! Where the later terms began in a damaged log. That shows which entries of another log were replaced.
//!
//! Each term's leader has all that was committed before it. So an entry that its log contradicts never was.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::entry::{Entry, Kind, Point, Rank};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// Of the last entry before the damage.
    first: u64,
    /// The first entry of each later term, the latest first. The far end had agreed with the log by that one.
    starts: Vec<Rank>,
}

impl Terms {
    /// Of a log that can be read up to `end`.
    pub(crate) fn of(end: Point, stranded: &[Entry]) -> Terms {
        let is_start = |entry: &&Entry| matches!(entry.kind, Kind::Elected { .. } | Kind::ElectedCold { .. });
        let before = |later: Option<Point>| {
            let fits =
                |it: &Point| later.map_or(it.is_renewed(), |later| it.index < later.index && it.term < later.term);
            let starts = stranded.iter().filter(is_start).map(|entry| entry.point).filter(fits);
            starts.filter(|it| it.index > end.index && it.term > end.term).max_by_key(|it| it.term)
        };
        let starts = std::iter::successors(before(None), |&later| before(Some(later)));
        Terms { first: end.term, starts: starts.map(|Point { term, index, .. }| Rank { term, index }).collect() }
    }

    /// That log had at least this one.
    pub(crate) fn rank(&self) -> Rank {
        self.starts.first().copied().unwrap_or_default()
    }

    /// Whether that log outranks the one that ends in `point`, and had another entry there. One that the far end has
    /// yet to agree with is left alone, since its terms prove nothing.
    pub(crate) fn replace(&self, point: Point) -> bool {
        let start = self.starts.iter().find(|start| start.index <= point.index);
        let differs = start.map_or(point.term > self.first, |start| point.term != start.term);
        differs && point.is_renewed() && point.rank() < self.rank()
    }
}
