//! Holds backfills back from the outbox, once they have kept live items waiting. Bulk streams have the pacer instead.
//!
//! The routers search and send as hard as they are offered data, so until then they are offered all of it. But what has
//! left keeps its place ahead of later live items. So bulk that was recalled starts slowly, and is never offered at more
//! than twice what they have taken. That reads no clock, so a delay that varies does not pass for a narrow path.

use scree_base::{Flow, Rope, Turns};

use crate::limits::BULK_WINDOW_BYTES_MIN;
use crate::parts::{PREFIX_BYTES, Part, Prefix, cut};

/// An item that has no place in the outbox's run yet.
#[derive(Debug)]
pub struct Load {
    pub flow: Flow,
    pub bytes: Rope,
    pub payload_bytes: u32,
    pub kind: Kind,
}

#[derive(Debug)]
pub enum Kind {
    Item,
    /// Of these only a flow's newest matters. They are never held back.
    Status,
    /// The last keeps the whole item, in case that has to take its place anew.
    Part(Part, Option<Box<Load>>),
}

#[derive(Debug, Default)]
pub struct Bulk {
    held: Turns<Load>,
    held_bytes: usize,
    /// In the outbox, and the part of that which has begun to leave.
    admitted_bytes: usize,
    placed_bytes: usize,
    /// From a recall until all bulk has arrived.
    window_bytes: Option<usize>,
}

impl Load {
    pub fn is_status(&self) -> bool {
        matches!(self.kind, Kind::Status)
    }

    pub fn prefix(&self) -> Prefix {
        Prefix { length: self.bytes.len(), part: if let Kind::Part(part, _) = self.kind { Some(part) } else { None } }
    }

    pub fn run_bytes(&self) -> usize {
        PREFIX_BYTES + self.bytes.len()
    }

    pub fn into_parts(self) -> impl Iterator<Item = Load> {
        let (flow, parts) = (self.flow, cut(self.flow.number, self.bytes.clone()));
        let (mut left_bytes, mut left_payload_bytes) = (self.bytes.len() as u64, u64::from(self.payload_bytes));
        let mut whole = Some(Box::new(self));
        parts.map(move |(part, bytes)| {
            let payload_bytes = left_payload_bytes * bytes.len() as u64 / left_bytes.max(1);
            (left_bytes, left_payload_bytes) = (left_bytes - bytes.len() as u64, left_payload_bytes - payload_bytes);
            let kind = Kind::Part(part, whole.take_if(|_| part.is_last));
            Load { flow, bytes, payload_bytes: payload_bytes as u32, kind }
        })
    }

    /// `None` for a part that is not the last.
    pub fn into_whole(self) -> Option<Load> {
        if let Kind::Part(_, whole) = self.kind { whole.map(|whole| *whole) } else { Some(self) }
    }
}

impl Bulk {
    pub fn recalled() -> Bulk {
        Bulk { window_bytes: Some(BULK_WINDOW_BYTES_MIN), ..Bulk::default() }
    }

    pub fn is_recalled(&self) -> bool {
        self.window_bytes.is_some()
    }

    pub fn push(&mut self, load: Load) {
        let bytes = load.bytes.len();
        self.held_bytes += bytes;
        self.held.queue_mut(load.flow.number).push_back((load, bytes));
    }

    pub fn poll_admitted(&mut self) -> Option<Load> {
        let is_open = self.window_bytes.is_none_or(|window| self.admitted_bytes < window);
        let (load, bytes) = is_open.then(|| self.held.pop())??;
        (self.held_bytes, self.admitted_bytes) = (self.held_bytes - bytes, self.admitted_bytes + bytes);
        Some(load)
    }

    pub fn handle_placed(&mut self, bytes: usize) {
        self.placed_bytes += bytes;
    }

    /// All that one acknowledgement has completed.
    pub fn handle_delivered(&mut self, bytes: usize) {
        if bytes > 0 {
            let next = |window| slow_start(window, bytes, self.placed_bytes);
            self.window_bytes = self.window_bytes.filter(|_| self.admitted_bytes + self.held_bytes > bytes).map(next);
            (self.admitted_bytes, self.placed_bytes) = (self.admitted_bytes - bytes, self.placed_bytes - bytes);
        }
    }

    pub fn has_placed(&self) -> bool {
        self.placed_bytes > 0
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn holds(&self, flow: Flow) -> bool {
        self.held.queue(flow.number).next().is_some_and(|(load, _)| load.flow == flow)
    }

    pub fn into_held(mut self) -> impl Iterator<Item = Load> {
        std::iter::from_fn(move || Some(self.held.pop()?.0))
    }
}

/// The next window, once so many bytes have arrived of those that had been placed.
pub fn slow_start(window_bytes: usize, bytes: usize, placed_bytes: usize) -> usize {
    (window_bytes + bytes).min(2 * placed_bytes).max(BULK_WINDOW_BYTES_MIN)
}

#[cfg(test)]
mod tests {
    use scree_base::Lane;

    use crate::outbox::Outbox;

    fn push_bulk(outbox: &mut Outbox) {
        (0..4000).for_each(|_| outbox.push_in(Lane::Bulk, vec![0; 1020].into(), 0));
    }

    fn offer_kib(outbox: &Outbox) -> u64 {
        (outbox.end() - outbox.through()) >> 10
    }

    /// What is on offer in each round trip after a recall, over a path that takes so much in each.
    fn offers(widths: &[usize]) -> Vec<u64> {
        let mut outbox = Outbox::default();
        push_bulk(&mut outbox);
        outbox.requeue();
        let round = |&bytes_max: &usize| {
            let range = outbox.take_unsent(bytes_max, 0).remove(0);
            outbox.read(&range, &mut Vec::new());
            outbox.handle_ack(range);
            offer_kib(&outbox)
        };
        widths.iter().map(round).collect()
    }

    #[test]
    fn all_is_offered_except_from_a_recall_until_all_has_arrived() {
        let mut outbox = Outbox::default();
        for _ in 0..2 {
            push_bulk(&mut outbox);
            assert_eq!(offer_kib(&outbox), 4000);
            outbox.requeue();
            assert_eq!(offer_kib(&outbox), 17);
            while !outbox.is_empty() {
                outbox.handle_ack(outbox.through()..outbox.end());
            }
        }
    }

    #[test]
    fn live_items_outlast_the_bulk_that_is_cleared() {
        let mut outbox = Outbox::default();
        outbox.push(vec![1].into(), 0);
        push_bulk(&mut outbox);
        outbox.read(&(0..5000), &mut Vec::new());
        outbox.push(vec![2].into(), 0);
        outbox.clear(&[Lane::Bulk.into()]);
        let mut rest = Vec::new();
        outbox.read(&(outbox.through()..outbox.end()), &mut rest);
        assert_eq!(rest, [1, 0, 0, 0, 1, 1, 0, 0, 0, 2]);
    }

    #[test]
    fn bulk_holds_up_a_message_and_not_a_probe() {
        let mut outbox = Outbox::default();
        push_bulk(&mut outbox);
        outbox.read(&(0..10 << 10), &mut Vec::new());
        outbox.push_if_idle(Lane::Live, vec![1].into());
        assert_eq!(outbox.bulk_ahead_bytes(), 0);
        outbox.push(vec![2].into(), 1);
        outbox.push_if_idle(Lane::Live, vec![3].into());
        assert_eq!(outbox.bulk_ahead_bytes(), 8 << 10);
    }

    #[test]
    fn the_offer_doubles_while_all_is_taken_and_follows_a_narrowing() {
        assert_eq!(offers(&[1 << 20; 4]), [34, 68, 136, 272]);
        let narrowed = offers(&[[1 << 20; 4].as_slice(), &[16 << 10; 20]].concat());
        assert_eq!(narrowed.last(), Some(&32));
    }
}
