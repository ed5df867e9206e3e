//! Bounds what is taken and unsaved, and gives out its room in the order in which messages were first offered.
//!
//! Room would otherwise go to whoever asks first after a receipt: to the lucky, and to short requests. So refused messages
//! stand in a line. Room that comes free is kept for those at its front, until their producers send them again.

use std::array::from_fn;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use scree_base::Instant;
use scree_log::Span;

use crate::ProducerId;
use crate::limits::{LINE_OFFERS_MAX, LINE_PRODUCERS_MAX};

/// A number of messages, and their bytes.
pub type Amount = [u64; 2];

/// No more than this part of the window is kept for others.
const KEPT_SHARE: u64 = 4;
/// But all that a longer request needs is kept once its turn has come, while it was offered, and messages were saved, within
/// so long. Kafka's clients rest for up to a second.
const LONG_PATIENCE: Duration = Duration::from_secs(3);
/// A longer line takes only one request of each producer, so that no backlog can hold up the others for long.
const LINE_WINDOWS_MAX: u64 = 2;

#[derive(Default)]
pub struct Window {
    size: Amount,
    line: VecDeque<Offer>,
    line_amount: Amount,
    places: BTreeMap<ProducerId, Place>,
    /// The sum of the places'.
    kept: Amount,
    /// Room has come free since the first refusal. Until then none is kept, since it might never be used.
    is_moving: bool,
    /// Since the absent were last dropped.
    admitted: Amount,
    long: Option<LongRequest>,
}

/// One whose turn has come, and for which the share that is kept has not been enough.
struct LongRequest {
    producer: ProducerId,
    amount: Amount,
    offered_at: Instant,
    /// When it was last seen that room had come free, and whether any has since.
    moved_at: Option<Instant>,
    has_moved: bool,
}

/// Consecutive messages of one producer.
#[derive(Clone, Copy)]
pub struct Offer {
    pub producer: ProducerId,
    pub seqs: Span,
    pub amount: Amount,
}

#[derive(Default)]
struct Place {
    /// The last seqs that are taken, that have reached the front of the line, and that are in it.
    taken_through: u64,
    called_through: u64,
    offered_through: u64,
    kept: Amount,
    is_present: bool,
}

impl Window {
    pub fn new(size: Amount) -> Window {
        Window { size, ..Window::default() }
    }

    pub fn could_hold(&self, request: Amount) -> bool {
        fits(request, self.size)
    }

    /// It must begin with its producer's next message.
    pub fn admits(&mut self, now: Instant, unsaved: Amount, offer: Offer) -> bool {
        let (free, for_long) = (less(self.size, unsaved), self.keep_for_long(now));
        let own_long = self.long.take_if(|long| long.producer == offer.producer);
        if own_long.is_some() && fits(offer.amount, free) {
            self.note_admitted(offer);
            return true;
        }
        let (room, is_sparse) = (less(free, for_long), (0..2).all(|unit| free[unit] > self.size[unit] / 2));
        if !self.places.is_empty() && is_sparse && for_long == [0; 2] {
            *self = Window { long: self.long.take(), ..Window::new(self.size) };
        }
        self.call_front(room);
        let is_called = self.places.get(&offer.producer).is_some_and(|place| place.called_through >= offer.seqs.first);
        let with_others = match self.line.is_empty() {
            _ if is_called || !self.is_moving => offer.amount,
            true => self.capped(plus(offer.amount, self.kept)),
            false => self.capped(self.size),
        };
        if fits(offer.amount, room) && fits(with_others, room) {
            self.note_admitted(offer);
            return true;
        }
        if self.long.is_none()
            && (is_called || is_sparse || own_long.is_some())
            && self.capped(offer.amount) != offer.amount
        {
            let (Offer { producer, amount, .. }, moved_at) = (offer, own_long.and_then(|long| long.moved_at));
            self.long = Some(LongRequest { producer, amount, offered_at: now, moved_at, has_moved: false });
        }
        if self.places.len() < LINE_PRODUCERS_MAX {
            let taken_through = offer.seqs.first - 1;
            self.places.entry(offer.producer).or_insert(Place {
                taken_through,
                offered_through: taken_through,
                ..Place::default()
            });
        }
        let share = self.capped(offer.amount);
        if let Some(place) = self.places.get_mut(&offer.producer) {
            // One that has been absent has kept its turn, and lost its room.
            let lacked = if is_called { less(share, place.kept) } else { [0; 2] };
            (place.is_present, place.kept, self.kept) = (true, plus(place.kept, lacked), plus(self.kept, lacked));
        }
        self.note_refused(offer);
        false
    }

    /// Also for a request that was under way behind a refused one. Those show how much its producer has waiting.
    pub fn note_refused(&mut self, Offer { producer, seqs, amount }: Offer) {
        let Some(place) = self.places.get_mut(&producer) else { return };
        let next = place.offered_through + 1;
        let is_short = fits(self.line_amount, self.size.map(|size| size.saturating_mul(LINE_WINDOWS_MAX)));
        let has_room = (is_short || place.offered_through <= place.taken_through) && self.line.len() < LINE_OFFERS_MAX;
        if (seqs.first..=seqs.last).contains(&next) && has_room {
            place.offered_through = seqs.last;
            let amount = amount.map(|whole| whole * (seqs.last - next + 1) / (seqs.last - seqs.first + 1));
            let amount = self.capped(amount);
            self.line.push_back(Offer { producer, seqs: Span::new(next, seqs.last), amount });
            self.line_amount = plus(self.line_amount, amount);
        }
    }

    pub fn note_saved(&mut self) {
        self.is_moving = !self.places.is_empty();
        self.long.iter_mut().for_each(|long| long.has_moved = true);
    }

    fn keep_for_long(&mut self, now: Instant) -> Amount {
        let is_recent = |then: Instant| now <= then + LONG_PATIENCE;
        self.long.take_if(|long| !is_recent(long.offered_at));
        let Some(long) = &mut self.long else { return [0; 2] };
        if std::mem::take(&mut long.has_moved) {
            long.moved_at = Some(now);
        }
        if long.moved_at.is_some_and(is_recent) { long.amount } else { [0; 2] }
    }

    fn call_front(&mut self, room: Amount) {
        while let Some(&Offer { producer, seqs, amount }) = self.line.front().filter(|_| self.is_moving) {
            if let Some(place) = self.places.get_mut(&producer).filter(|place| place.taken_through < seqs.last) {
                if !fits(plus(self.kept, amount), room) {
                    return;
                }
                (place.called_through, place.kept, self.kept) =
                    (seqs.last, plus(place.kept, amount), plus(self.kept, amount));
            }
            self.line.pop_front();
            self.line_amount = less(self.line_amount, amount);
        }
    }

    fn note_admitted(&mut self, Offer { producer, seqs, amount }: Offer) {
        if let Some(place) = self.places.get_mut(&producer) {
            let left = if seqs.last < place.called_through { less(place.kept, amount) } else { [0; 2] };
            self.kept = less(self.kept, less(place.kept, left));
            (place.taken_through, place.kept, place.is_present) = (seqs.last, left, true);
            if place.offered_through <= seqs.last {
                self.places.remove(&producer);
            }
        }
        self.admitted = plus(self.admitted, amount);
        if !fits(self.admitted, self.size) {
            self.drop_absent();
        }
    }

    /// Those that have not asked again while a whole window was admitted lose their room. They keep their turn, unless
    /// others lack places.
    fn drop_absent(&mut self) {
        let has_spare_places = self.places.len() < LINE_PRODUCERS_MAX;
        self.places.retain(|_, place| {
            place.kept = if place.is_present { place.kept } else { [0; 2] };
            std::mem::take(&mut place.is_present) || has_spare_places
        });
        self.kept = self.places.values().fold([0; 2], |sum, place| plus(sum, place.kept));
        self.admitted = [0; 2];
    }

    fn capped(&self, amount: Amount) -> Amount {
        from_fn(|unit| amount[unit].min(self.size[unit] / KEPT_SHARE))
    }
}

fn fits(amount: Amount, room: Amount) -> bool {
    (0..2).all(|unit| amount[unit] <= room[unit])
}

fn plus(one: Amount, other: Amount) -> Amount {
    from_fn(|unit| one[unit].saturating_add(other[unit]))
}

fn less(one: Amount, other: Amount) -> Amount {
    from_fn(|unit| one[unit].saturating_sub(other[unit]))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    fn offer(producer: usize, taken: u64, count: u64) -> Offer {
        let seqs = Span::new(taken + 1, taken + count);
        Offer { producer: ProducerId::of(&producer.to_string()), seqs, amount: [count; 2] }
    }

    /// In each step 10 messages are saved. Short requests offer 12 a step, and every seventh step brings a long one.
    /// Gives how many long ones are taken in the same step as a short one, and how many in all.
    fn long_requests_taken(long: u64, [messages, bytes]: Amount) -> (usize, u64) {
        let (mut window, mut unsaved, mut taken) = (Window::new([messages, bytes]), 1000, [0; 2]);
        let mut offer = |saved, request| {
            let producer = usize::from(request == long);
            unsaved = u64::saturating_sub(unsaved, saved);
            window.note_saved();
            let is_taken = window.admits(Instant::START, [unsaved; 2], offer(producer, taken[producer], request));
            unsaved += if is_taken { request } else { 0 };
            taken[producer] += if is_taken { request } else { 0 };
            assert!(unsaved <= 1000);
            is_taken
        };
        let step = |step: &u64| {
            let is_taken = offer(10, 1) & (step.is_multiple_of(7) && offer(0, long));
            (1..12).for_each(|_| _ = offer(0, 1));
            is_taken
        };
        ((0..700).filter(step).count(), taken[1] / long)
    }

    #[test]
    fn short_requests_that_keep_it_full_do_not_starve_a_long_one() {
        for size in [[1000, u64::MAX], [u64::MAX, 1000]] {
            assert!(long_requests_taken(200, size).0 >= 20);
            assert!([260, 400, 700, 1000].into_iter().all(|long| long_requests_taken(long, size).1 >= 3));
        }
    }

    #[test]
    fn a_long_request_holds_up_others_only_while_it_is_offered_and_messages_are_saved() {
        for (is_offered, is_saved) in [(true, true), (true, false), (false, true)] {
            let mut window = Window::new([1000; 2]);
            let is_short_taken = |second: u64| {
                let now = Instant::START + Duration::from_secs(second);
                if second == 0 || is_offered {
                    assert!(!window.admits(now, [400; 2], offer(0, 0, 1000)));
                }
                if second == 0 || is_saved {
                    window.note_saved();
                }
                window.admits(now, [400; 2], offer(1, 0, 1))
            };
            assert_eq!((0..10).position(is_short_taken), (!is_offered || !is_saved).then_some(4));
        }
    }

    #[test]
    fn a_refusal_costs_others_a_quarter_of_it_at_most_and_only_while_it_is_crowded() {
        let mut window = Window::new([1000; 2]);
        let admits = |(unsaved, request)| {
            window.note_saved();
            window.admits(Instant::START, [unsaved; 2], offer(unsaved as usize, 0, request))
        };
        let offers = [(600, 1000), (750, 1), (751, 1), (499, 1), (999, 1)];
        assert_eq!(offers.map(admits), [false, true, false, true, true]);
    }

    /// Twice as many messages fall due as are saved. Each producer offers all of its own in requests of 4, at random
    /// moments. Gives the shortest and the longest wait, in steps, of those that are admitted near the end.
    fn waits(rates: &[u64], leavers: usize, steps: u64) -> [u64; 2] {
        let (mut window, mut unsaved, mut rng) = (Window::new([7000; 2]), 7000, ChaCha20Rng::seed_from_u64(1));
        let (mut taken, mut waits) = (vec![0; rates.len()], Vec::new());
        (0..leavers)
            .for_each(|leaver| _ = window.admits(Instant::START, [unsaved; 2], offer(rates.len() + leaver, 0, 100)));
        for step in 1..=steps {
            unsaved -= rates.iter().sum::<u64>() / 2;
            window.note_saved();
            for producer in (0..rates.len()).map(|_| rng.random_range(0..rates.len())) {
                let mut requests = (taken[producer]..(step * rates[producer]).saturating_sub(3)).step_by(4);
                while requests.next().is_some()
                    && window.admits(Instant::START, [unsaved; 2], offer(producer, taken[producer], 4))
                {
                    waits.extend((step > steps - 10).then(|| step - taken[producer] / rates[producer]));
                    (unsaved, taken[producer]) = (unsaved + 4, taken[producer] + 4);
                }
                requests.for_each(|after| window.note_refused(offer(producer, after, 4)));
            }
        }
        assert!(unsaved > 6500, "room is kept for nobody");
        [waits.iter().min(), waits.iter().max()].map(|wait| *wait.unwrap())
    }

    #[test]
    fn light_and_busy_producers_wait_alike_at_a_full_window() {
        let [shortest, longest] = waits(&[40, 20, 10, 2, 2, 2, 1, 1, 1, 1], 0, 300);
        assert!(longest < shortest + 20, "{shortest} to {longest}");
    }

    #[test]
    fn producers_that_have_left_lose_their_room() {
        waits(&[40, 20, 10, 2, 2, 2, 1, 1, 1, 1], 20, 600);
    }

    #[test]
    fn a_producer_that_pauses_for_many_windows_keeps_its_turn() {
        let (mut window, mut unsaved, mut taken) = (Window::new([1000; 2]), 1000, 0);
        assert!(!window.admits(Instant::START, [unsaved; 2], offer(1, 0, 1)));
        for _ in 0..500 {
            while window.admits(Instant::START, [unsaved; 2], offer(0, taken, 10)) {
                (unsaved, taken) = (unsaved + 10, taken + 10);
            }
            (1..10).for_each(|request| window.note_refused(offer(0, taken + 10 * request, 10)));
            unsaved -= 10;
            window.note_saved();
        }
        assert!(taken > 4000 && window.admits(Instant::START, [unsaved; 2], offer(1, 0, 1)));
    }

    #[test]
    fn it_then_gets_room_for_its_request_again() {
        let (mut window, mut unsaved, mut taken) = (Window::new([1000; 2]), 1000, 0);
        assert!(!window.admits(Instant::START, [unsaved; 2], offer(1, 0, 200)));
        let is_taken = |step: u64| {
            while window.admits(Instant::START, [unsaved; 2], offer(0, taken, 10)) {
                (unsaved, taken) = (unsaved + 10, taken + 10);
            }
            unsaved -= 10;
            window.note_saved();
            step >= 500 && window.admits(Instant::START, [unsaved; 2], offer(1, 0, 200))
        };
        assert!((0..600).any(is_taken));
    }

    #[test]
    fn a_backlog_of_any_length_holds_up_a_newcomer_for_two_windows() {
        let mut window = Window::new([1000; 2]);
        window.admits(Instant::START, [1000; 2], offer(0, 0, 10));
        (1..10_000).for_each(|request| window.note_refused(offer(0, 10 * request, 10)));
        let is_newcomers_turn = |request: u64| {
            window.note_saved();
            window.admits(Instant::START, [990; 2], offer(1, 0, 1))
                || !window.admits(Instant::START, [990; 2], offer(0, 10 * request, 10))
        };
        assert_eq!((0..10_000).position(is_newcomers_turn), Some(201));
    }
}
