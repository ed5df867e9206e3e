//! Tells links that have become longer from a queue. A link goes by its shortest round trip ever, so after a change of
//! route every ping seems to wait.
//!
//! The gauge cuts a full line's rate until its queue is gone. A wait that outlasts all cuts, and keeps returning to one
//! value, is therefore the links' own.

use super::tuning::{FLOOR_RATE_MIN, FLOOR_SPREAD, FLOOR_STEADY_ONE_IN, FLOOR_TIME};

#[derive(Debug, Default)]
pub struct Floor {
    wait: f64,
    spell: Option<Spell>,
}

/// Rounds in a row that have all shown a full line's queue.
#[derive(Debug)]
struct Spell {
    since: f64,
    least: f64,
    rounds: u32,
    /// Those that were close to the least.
    steady_rounds: u32,
    most_passed: f64,
}

impl Floor {
    /// What is left of a ping's wait. One that has waited less shows that the links are that short again.
    pub fn queue(&mut self, wait: f64) -> f64 {
        if wait < self.wait {
            (self.wait, self.spell) = (wait, None);
        }
        wait - self.wait
    }

    /// Returns whether it has risen.
    pub fn handle_round(&mut self, now: f64, passed: f64, queue: f64, tolerance: f64) -> bool {
        if queue <= tolerance {
            self.spell = None;
            return false;
        }
        let spell =
            self.spell.get_or_insert(Spell { since: now, least: queue, rounds: 0, steady_rounds: 0, most_passed: 0.0 });
        let earlier = if queue < spell.least - FLOOR_SPREAD { 0 } else { spell.steady_rounds };
        (spell.least, spell.rounds) = (spell.least.min(queue), spell.rounds + 1);
        spell.steady_rounds = earlier + u32::from(queue < spell.least + FLOOR_SPREAD);
        spell.most_passed = spell.most_passed.max(passed);
        let ended =
            self.spell.take_if(|spell| now >= spell.since + FLOOR_TIME).filter(|it| it.most_passed > FLOOR_RATE_MIN);
        let steady = ended.filter(|spell| FLOOR_STEADY_ONE_IN * spell.steady_rounds > spell.rounds);
        steady.map(|spell| self.wait += spell.least).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::super::tuning::{LINE_QUEUE, RATE_MIN};
    use super::*;

    /// After a minute of rounds with these waits.
    fn floor(passed: f64, wait: impl Fn(u32) -> u32) -> Floor {
        let mut floor = Floor::default();
        for round in 0..1500 {
            let queue = floor.queue(wait(round).into());
            floor.handle_round(40.0 * f64::from(round), passed, queue, LINE_QUEUE);
        }
        floor
    }

    #[test]
    fn a_steady_wait_is_no_queue_until_a_ping_is_quicker() {
        let mut floor = floor(100.0 * RATE_MIN, |round| 18 + round % 2 * 10);
        assert_eq!([30.0, 3.0, 18.0].map(|wait| floor.queue(wait)), [12.0, 0.0, 15.0]);
    }

    #[test]
    fn a_queue_that_drains_or_swings_or_stands_on_a_narrow_line_stays_one() {
        let drains = floor(100.0 * RATE_MIN, |round| if round % 200 == 0 { 5 } else { 18 });
        let swings = floor(100.0 * RATE_MIN, |round| 18 + round % 50);
        assert_eq!([drains, swings, floor(RATE_MIN, |_| 18)].map(|floor| floor.wait), [0.0; 3]);
    }
}
