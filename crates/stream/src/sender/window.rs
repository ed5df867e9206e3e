//! Bounds what is taken and unsaved, and is as open to long requests as to short ones.
//!
//! Short requests would take each bit of room as it comes free, and a long one would never find enough. So once one has
//! been refused and room comes free, all need as much as that one did, until the window has plenty again.

use std::array::from_fn;

/// A number of messages, and their bytes.
pub type Amount = [u64; 2];

/// No request makes others wait for more than this part of the window.
const DEMAND_SHARE: u64 = 4;

pub struct Window {
    size: Amount,
    /// The longest of the refused requests.
    refused: Amount,
    /// The room that any request needs for now.
    demand: Amount,
}

impl Window {
    pub fn new(size: Amount) -> Window {
        Window { size, refused: [0; 2], demand: [0; 2] }
    }

    pub fn could_hold(&self, request: Amount) -> bool {
        (0..2).all(|unit| request[unit] <= self.size[unit])
    }

    pub fn admits(&mut self, unsaved: Amount, request: Amount) -> bool {
        let room: Amount = from_fn(|unit| self.size[unit].saturating_sub(unsaved[unit]));
        if (0..2).all(|unit| room[unit] > self.size[unit] / 2) {
            *self = Window::new(self.size);
        }
        let fits = (0..2).all(|unit| request[unit].max(self.demand[unit]) <= room[unit]);
        if !fits {
            self.refused = from_fn(|unit| request[unit].min(self.size[unit] / DEMAND_SHARE).max(self.refused[unit]));
        }
        fits
    }

    pub fn note_saved(&mut self) {
        self.demand = self.refused;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In each step 10 messages are saved. Short requests offer 12 a step, and every seventh step brings a long one.
    fn long_requests_taken(long: u64, [messages, bytes]: Amount) -> usize {
        let (mut window, mut unsaved) = (Window::new([messages, bytes]), 1000);
        let mut offer = |saved, request| {
            unsaved -= saved;
            window.note_saved();
            let is_taken = window.admits([unsaved; 2], [request; 2]);
            unsaved += if is_taken { request } else { 0 };
            assert!(unsaved <= 1000);
            is_taken
        };
        let step = |step: &u64| {
            let is_taken = offer(10, 1) & (step.is_multiple_of(7) && offer(0, long));
            (1..12).for_each(|_| _ = offer(0, 1));
            is_taken
        };
        (0..700).filter(step).count()
    }

    #[test]
    fn short_requests_that_keep_it_full_do_not_starve_a_long_one() {
        for size in [[1000, u64::MAX], [u64::MAX, 1000]] {
            assert!(long_requests_taken(200, size) >= 20);
        }
    }

    #[test]
    fn a_refusal_costs_others_a_quarter_of_it_at_most_and_only_while_it_is_crowded() {
        let mut window = Window::new([1000; 2]);
        let admits = |(unsaved, request)| {
            window.note_saved();
            window.admits([unsaved; 2], [request; 2])
        };
        let offers = [(600, 1000), (750, 1), (751, 1), (499, 1), (999, 1)];
        assert_eq!(offers.map(admits), [false, true, false, true, true]);
    }
}
