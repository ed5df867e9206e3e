//! What a call without a bookmark has had refused, and has not got past since.
//!
//! Its producer takes any later counts for the fate of those messages. So they are repeats as soon as the stream has
//! their numbers from elsewhere, and the call hears nothing more until they are compared.

use std::collections::VecDeque;

use super::answer::Refusal;
use crate::Content;
use crate::producers::Step;

/// Beyond so many only the numbers are kept.
const STEPS_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Refused {
    /// Of consecutive messages from `first_seq` on, which came while the sender could not tell what it has.
    pub(super) steps: VecDeque<Step>,
    pub(super) first_seq: u64,
    /// The lowest and the highest of all others. Those are not hashed, since a full window refuses them in floods and
    /// hardly any becomes a repeat.
    pub(super) numbers: Option<(u64, u64)>,
}

impl Refused {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.numbers.is_none()
    }

    /// No count beyond this may reach the call before another comparison.
    pub fn count_max(&self) -> u64 {
        let firsts = [self.steps.front().map(|_| self.first_seq), self.numbers.map(|(lowest, _)| lowest)];
        firsts.into_iter().flatten().min().map_or(u64::MAX, |first| first - 1)
    }

    /// What it holds in memory.
    pub fn bytes(&self) -> usize {
        self.steps.capacity() * size_of::<Step>()
    }

    /// `next_seq` is the refusal's. It may hash the payloads, so call it without the sender's lock.
    pub fn handle_refusal(&mut self, first_seq: u64, payloads: &[impl Content], next_seq: u64) {
        if payloads.is_empty() || !(1..Refusal::UNKNOWN_SEQ).contains(&first_seq) {
            return;
        }
        let (mut unhashed, last_seq) = (first_seq.max(next_seq), first_seq + payloads.len() as u64 - 1);
        if next_seq == Refusal::UNKNOWN_SEQ {
            if self.steps.is_empty() {
                self.first_seq = first_seq;
            }
            unhashed = first_seq;
            let start = first_seq.checked_sub(self.first_seq).filter(|&start| start <= self.steps.len() as u64);
            for (index, payload) in (start.map_or(STEPS_MAX, |start| start as usize)..STEPS_MAX).zip(payloads) {
                match self.steps.get_mut(index) {
                    Some(step) => *step = Step::of(payload),
                    None => self.steps.push_back(Step::of(payload)),
                }
                unhashed += 1;
            }
        }
        if unhashed <= last_seq {
            let (lowest, highest) = self.numbers.unwrap_or((unhashed, last_seq));
            self.numbers = Some((lowest.min(unhashed), highest.max(last_seq)));
        }
    }

    /// The stream's messages up to `seq` have been taken from this call, or compared with its own.
    pub fn handle_passed(&mut self, seq: u64) {
        let next = seq.saturating_add(1);
        if !self.steps.is_empty() && self.first_seq < next {
            self.steps.drain(..(next - self.first_seq).min(self.steps.len() as u64) as usize);
            self.steps.shrink_to(if self.steps.is_empty() { 0 } else { usize::MAX });
            self.first_seq = next;
        }
        self.numbers = self.numbers.map(|(lowest, highest)| (lowest.max(next), highest)).filter(|it| it.0 <= it.1);
    }
}
