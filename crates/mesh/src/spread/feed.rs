//! Hands one neighbour what it lacks of a round, over the connection that this node dialled.
//!
//! Only answers on that connection are believed, so a neighbour can spoil nothing but its own link, and a thief of its key
//! not even that. It gets everything again as often as it pleads a loss, since it may have been healed since the last time.

use scree_base::{Instant, NodeId};

use super::store::Store;
use super::tuning::{CLOGGED_BYTES, CLOGGED_TIME, IDLE_ASK_INTERVAL};
use crate::Transmit;
use crate::guarantee::Window;
use crate::wire::{Extent, Frame, Share};

#[derive(Debug, Default)]
pub struct Feed {
    /// It outlasts the round, or a long link would spend each turn on opening it.
    window: Window<Mark>,
    /// Of the latest frame.
    serial: u64,
    sent_at: Option<Instant>,
    /// What the neighbour will have once all that was sent has arrived. `None` while it has to say that itself.
    told: Option<Extent>,
    /// After a loss the frames up to this one are waited for, since the neighbour can use none of them.
    lost_serial: u64,
    lost_at: Option<Instant>,
    /// The latest floor, and when it was sent, until it is answered. Small frames could crowd out the chunks.
    open_floor: Option<(u64, Instant)>,
    /// What this node had when it sent the latest frame that has been answered.
    answered: Extent,
}

/// How things stood once a frame had left.
#[derive(Debug)]
struct Mark {
    serial: u64,
    told: Option<Extent>,
    own: Extent,
}

impl Feed {
    /// For a new round or a new connection.
    pub fn restart(&mut self, now: Instant) {
        if self.is_stuck(now) {
            self.window = Window::default();
        }
        self.window.handle_reconnect(now);
        self.window.forget_round_trip();
        *self = Feed { window: std::mem::take(&mut self.window), serial: self.serial, ..Feed::default() };
    }

    pub fn is_joined(&self) -> bool {
        self.told.is_some() && self.window.confirmed_at().is_some()
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        let (bytes, age) = self.window.backlog(now);
        self.window.is_stuck(now) || bytes > CLOGGED_BYTES && age > CLOGGED_TIME
    }

    /// Whether the neighbour is due to be asked again, and may lack the beacon that names the round.
    pub fn needs_beacon(&self, now: Instant) -> bool {
        self.told.is_none() && self.sent_at.is_some_and(|at| now - at >= IDLE_ASK_INTERVAL)
    }

    /// An answer covers all frames up to its own.
    pub fn handle_answer(&mut self, now: Instant, serial: u64, has: Option<Extent>) {
        let confirmed = std::iter::from_fn(|| self.window.handle_confirmed(now, |mark| mark.serial <= serial));
        let Some(mark) = confirmed.last() else { return };
        self.answered = mark.own;
        self.open_floor.take_if(|(serial, _)| *serial <= mark.serial);
        let covers = |has: &Extent| mark.told.is_none_or(|told| has.floor >= told.floor && has.end >= told.end);
        match (self.told, has.filter(covers)) {
            (Some(told), Some(has)) => {
                self.told = Some(Extent { floor: has.floor.max(told.floor), end: has.end.max(told.end) });
            }
            (Some(_), None) => {
                // One that pleads losses in a row waits for the next question, or a small answer would buy a window.
                let is_repeated = self.lost_at.replace(now).is_some_and(|at| now - at < IDLE_ASK_INTERVAL);
                (self.told, self.lost_serial) = (None, self.serial + u64::from(is_repeated));
            }
            (None, _) => {}
        }
        if self.told.is_none() && has.is_some() && mark.serial >= self.lost_serial {
            self.told = has;
            self.window.forget_round_trip();
        }
    }

    /// `gives_chunks` is false where they would only go back toward the origin.
    pub fn poll_transmit(&mut self, now: Instant, store: &Store, peer: NodeId, gives_chunks: bool) -> Option<Transmit> {
        // Asking first would cost each link a round trip, and no neighbour has much before the first floor.
        if self.sent_at.is_none() && store.floor().is_none() {
            self.told = Some(Extent::default());
        }
        let is_idle = self.sent_at.is_none_or(|at| now - at >= IDLE_ASK_INTERVAL);
        let share = self.next_share(now, store, peer, gives_chunks).or_else(|| is_idle.then_some(Share::Nothing))?;
        (self.serial, self.sent_at) = (self.serial + 1, Some(now));
        let transmit = Frame::Share { round: store.round, serial: self.serial, share }.encode();
        let mark = Mark { serial: self.serial, told: self.told, own: store.extent() };
        self.window.handle_sent(now, mark, transmit.head.len() + transmit.body.len());
        Some(transmit)
    }

    /// What came in the neighbour's name is sent only once an answer shows that it lacks that after all.
    fn next_share(&mut self, now: Instant, store: &Store, peer: NodeId, gives_chunks: bool) -> Option<Share> {
        let (told, own) = (self.told.as_mut().filter(|_| self.window.has_room(now))?, store.extent());
        let floor = store
            .floor()
            .filter(|_| told.floor < own.floor && self.open_floor.is_none_or(|(_, at)| now - at >= IDLE_ASK_INTERVAL));
        if let Some(floor) = floor.filter(|floor| floor.giver != peer || told.floor < self.answered.floor) {
            *told = Extent { floor: own.floor, end: told.end.max(own.floor) };
            self.open_floor = Some((self.serial + 1, now));
            return Some(Share::Floor(floor.item.clone()));
        }
        let chunk = store.chunk(told.end).filter(|_| gives_chunks);
        if let Some(chunk) = chunk.filter(|chunk| chunk.giver != peer || told.end < self.answered.end) {
            told.end += 1;
            return Some(Share::Chunk(chunk.item.clone()));
        }
        ((floor.is_some() || chunk.is_some()) && self.window.is_empty()).then_some(Share::Nothing)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use scree_base::{Life, SecretKey};

    use super::*;
    use crate::spread::store::Held;
    use crate::wire::{Chunk, ChunkHeader, RoundId};

    #[test]
    fn a_neighbour_that_pleads_a_loss_in_every_answer_is_fed_again_only_so_often() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let round = RoundId { origin: NodeId::SENDER, life: Life::draw(&mut rng), number: 1 };
        let header =
            SecretKey::generate(&mut rng).sign(ChunkHeader { round, number: 0, body_hash: [0; 32], payload_bytes: 0 });
        let (mut store, mut feed, mut chunks) = (Store::new(round), Feed::default(), 0);
        store.push(Held { item: Chunk { header, body: vec![0; 1000].into() }, giver: NodeId::SENDER });
        for now in (0..10_000).map(|ms| Instant::START + Duration::from_millis(ms)) {
            let sent = std::iter::from_fn(|| feed.poll_transmit(now, &store, NodeId::relay(0), true));
            chunks += sent.filter(|transmit| !transmit.body.is_empty()).count();
            feed.handle_answer(now, u64::MAX, Some(Extent::default()));
        }
        assert!((15..=40).contains(&chunks), "{chunks}");
    }
}
