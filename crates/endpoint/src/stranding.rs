//! Finds the members that have a way to the far end which the leader lacks.
//!
//! No follower can know whether it has a path. But an honest one begins with a link, so a follower can only do better if
//! it has a link that the leader has not. A far end that is down therefore costs no handover, which would hold up clients.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use scree_group::{Seat, Stranding};
use scree_mesh::Line;

/// Longer than the mesh takes to find its way round a failure.
const SILENCE: Duration = Duration::from_millis(1500);
/// A leader keeps up only the links that it uses. It has this long to try the others.
const TRIAL: Duration = Duration::from_secs(3);

/// What a leader finds of its own way.
pub struct Way {
    /// Those that it has lately heard.
    pub lines: Vec<Line>,
    /// Of the far end.
    pub silence: Duration,
    /// Messages or a handshake are late.
    pub is_late: bool,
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

    #[test]
    fn only_a_leader_in_trouble_that_lacks_a_followers_line_is_stranded() {
        assert_eq!(verdicts(&[0, 1], 60, true), [None, None]);
        assert_eq!(verdicts(&[0], 0, false), [None, None]);
        assert_eq!(verdicts(&[0], 2, false), [None, Some((Stranding::Silence, vec![2]))]);
        assert_eq!(verdicts(&[0], 0, true), [None, Some((Stranding::Trickle, vec![2]))]);
        assert_eq!(verdicts(&[], 0, false)[0], Some((Stranding::Silence, vec![1, 2])));
    }
}
