//! The sender counts its questions to the receiver in 64 bits, and the status has room for 32.
//!
//! Clients can have it ask once in each round trip, so those last for seven weeks where that is a millisecond.

/// 0 stands for no question.
const CYCLE: u64 = u32::MAX as u64;

pub fn abridge(asked: u64) -> u32 {
    asked.checked_sub(1).map_or(0, |earlier| (earlier % CYCLE + 1) as u32)
}

/// The last question that `echoed` can stand for.
pub fn answered(echoed: u32, asked: u64) -> u64 {
    let behind = (CYCLE + u64::from(abridge(asked)) - u64::from(echoed)) % CYCLE;
    if echoed == 0 { 0 } else { asked.saturating_sub(behind) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_echo_answers_its_own_question_and_no_later_one_also_beyond_32_bits() {
        for first in [1, CYCLE - 5, 2 * CYCLE - 5] {
            for (question, later) in (first..first + 10).flat_map(|it| (0..10).map(move |later| (it, later))) {
                assert_eq!(answered(abridge(question), question + later), question);
                assert_eq!(answered(0, question), 0);
            }
        }
        assert_eq!((abridge(7), answered(8, 7), answered(1, 0)), (7, 0, 0));
    }
}
