//! A reader that only asks where the stream ends.

use rand::Rng;
use scree_stream::{Question, Receiver};

use super::{Checker, Violation, require};
use crate::Dice;

/// The chance, in each step, that it asks again.
const CURIOSITY: f64 = 0.01;

#[derive(Default)]
pub struct Asker {
    /// With how much had been saved or output by then, at any receiver.
    open: Option<(Question, u64)>,
}

impl Asker {
    pub fn step(&mut self, receiver: &mut Receiver, checker: &Checker, dice: &mut Dice) -> Result<(), Violation> {
        let Some((question, known)) = self.open else {
            let known = checker.saved_position().max(checker.output());
            self.open = dice.random_bool(CURIOSITY).then(|| (receiver.ask(), known));
            return Ok(());
        };
        let horizon = receiver.horizon().since(question, known + 1);
        if horizon.caught_up {
            require!(horizon.through >= known, "false end", "at {}, though there were {known}", horizon.through);
            self.open = None;
        }
        Ok(())
    }
}
