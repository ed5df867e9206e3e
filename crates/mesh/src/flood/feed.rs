//! Hands one neighbour what it lacks of a round, over the connection that this node dialled.
//!
//! Only answers on that connection are believed, so a neighbour can spoil nothing but its own link, and a thief of its key
//! not even that. It gets everything again as often as it pleads a loss, since it may have been healed since the last time.

use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::store::Store;
use super::tuning::{
    BACKOFF_MAX, BACKOFF_MIN, CLOGGED_BYTES, CLOGGED_RTTS, CLOGGED_TIME, IDLE_ASK_INTERVAL, REOPENING_ROUND_TRIPS,
};
use crate::Transmit;
use crate::scheduled::Window;
use crate::wire::{Extent, Frame, Share};

#[derive(Debug, Default)]
pub struct Feed {
    /// It outlasts the round, or a long link would spend each turn on opening it.
    window: Window<Mark, true>,
    /// Of the latest frame.
    serial: u64,
    sent_at: Option<Instant>,
    /// What the neighbour will have once all that was sent has arrived. `None` while it has to say that itself.
    told: Option<Extent>,
    /// After a loss the frames up to this one are waited for, since the neighbour can use none of them.
    lost_serial: u64,
    lost_at: Option<Instant>,
    /// The latest cumulative ACK, and when it was sent, until it is answered. Small frames could crowd out the chunks.
    open_cumulative_ack: Option<(u64, Instant)>,
    /// What this node had when it sent the latest frame that has been answered.
    answered: Extent,
    /// Of the latest note that was sent. The next makes up for one that is lost.
    note_number: u64,
    /// The least wait for an answer, once connections have been replaced in vain. It outlasts them.
    patience: Duration,
}

/// How things stood once a frame had left.
#[derive(Debug)]
struct Mark {
    serial: u64,
    told: Option<Extent>,
    own: Extent,
    is_cargo: bool,
}

impl Feed {
    /// For a new round or a new connection.
    pub fn restart(&mut self, now: Instant) {
        if self.is_stuck(now) {
            // It may only have waited for this node's other feeds, on a line that new connections fill again.
            self.window.start_over();
            self.patience = (2 * self.patience).clamp(BACKOFF_MIN, BACKOFF_MAX);
        }
        self.window.handle_reconnect(now);
        self.window.forget_round_trip();
        let (window, serial, patience) = (std::mem::take(&mut self.window), self.serial, self.patience);
        *self = Feed { window, serial, patience, ..Feed::default() };
    }

    /// Within a round. A relay of an earlier version drops the connection at each note, so none is sent twice.
    pub fn reconnect(&mut self, now: Instant) {
        let note_number = self.note_number;
        self.restart(now);
        self.note_number = note_number;
    }

    pub fn is_joined(&self) -> bool {
        self.told.is_some() && self.window.confirmed_at().is_some()
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        let (bytes, age) = self.window.backlog(now);
        let reopening = BACKOFF_MAX.min(REOPENING_ROUND_TRIPS * self.window.round_trip());
        let is_clogged = bytes > CLOGGED_BYTES && age > CLOGGED_TIME.max(CLOGGED_RTTS * self.window.least_round_trip());
        self.window.is_stuck(now) && age > self.patience.max(reopening) || is_clogged
    }

    /// Whether nothing has been sent in this round, on this connection.
    pub fn is_new(&self) -> bool {
        self.sent_at.is_none()
    }

    /// Whether the neighbour is due to be asked again, and may lack the beacon that names the round.
    pub fn needs_beacon(&self, now: Instant) -> bool {
        self.told.is_none() && self.sent_at.is_some_and(|at| now - at >= IDLE_ASK_INTERVAL)
    }

    /// An answer covers all frames up to its own. Returns whether the neighbour has just what a chunk has brought it.
    pub fn handle_answer(&mut self, now: Instant, serial: u64, has: Option<Extent>) -> bool {
        let confirmed = std::iter::from_fn(|| self.window.handle_confirmed(now, |mark| mark.serial <= serial));
        let confirmed = confirmed.inspect(|mark| self.patience *= u32::from(!mark.is_cargo));
        let Some(mark) = confirmed.last() else { return false };
        self.answered = mark.own;
        self.open_cumulative_ack.take_if(|(serial, _)| *serial <= mark.serial);
        let covers = |has: &Extent| {
            mark.told.is_none_or(|told| has.cumulative_ack >= told.cumulative_ack && has.end >= told.end)
        };
        match (self.told, has.filter(covers)) {
            (Some(told), Some(has)) => {
                self.told = Some(Extent {
                    cumulative_ack: has.cumulative_ack.max(told.cumulative_ack),
                    end: has.end.max(told.end),
                });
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
        mark.is_cargo && has == mark.told && has.is_some_and(|has| has.end > has.cumulative_ack)
    }

    /// `chunks_max` counts from the cumulative ACK. It is `None` where they would only go back toward the origin.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        store: &Store,
        peer: NodeId,
        chunks_max: Option<u64>,
    ) -> Option<Transmit> {
        // Asking first would cost each link a round trip, and no neighbour has much before the first cumulative ACK.
        // A line that is full is spared that.
        if self.sent_at.is_none() && store.cumulative_ack().is_none() && self.patience.is_zero() {
            self.told = Some(Extent::default());
        }
        let is_idle = self.sent_at.is_none_or(|at| now - at >= IDLE_ASK_INTERVAL);
        let share = self.next_share(now, store, peer, chunks_max).or_else(|| is_idle.then_some(Share::Nothing))?;
        (self.serial, self.sent_at) = (self.serial + 1, Some(now));
        let is_cargo = matches!(share, Share::Chunk(_) | Share::CumulativeAck(_));
        let transmit = Frame::Share { round: store.round, serial: self.serial, share }.encode();
        let mark = Mark { serial: self.serial, told: self.told, own: store.extent(), is_cargo };
        self.window.handle_sent(now, mark, transmit.head.len() + transmit.body.len());
        Some(transmit)
    }

    /// What came in the neighbour's name is sent only once an answer shows that it lacks that after all.
    fn next_share(&mut self, now: Instant, store: &Store, peer: NodeId, chunks_max: Option<u64>) -> Option<Share> {
        let (told, own) = (self.told.as_mut()?, store.extent());
        let cumulative_ack = store.cumulative_ack().filter(|_| {
            told.cumulative_ack < own.cumulative_ack
                && self.open_cumulative_ack.is_none_or(|(_, at)| now - at >= IDLE_ASK_INTERVAL)
        });
        if let Some(cumulative_ack) = cumulative_ack.filter(|cumulative_ack| {
            cumulative_ack.upstream != peer || told.cumulative_ack < self.answered.cumulative_ack
        }) {
            *told = Extent { cumulative_ack: own.cumulative_ack, end: told.end.max(own.cumulative_ack) };
            self.open_cumulative_ack = Some((self.serial + 1, now));
            return Some(Share::CumulativeAck(cumulative_ack.item.clone()));
        }
        // Cumulative ACKs have a pace of their own. Their answers may wait behind the chunks that come the other way.
        if !self.window.has_room(now) {
            return None;
        }
        if chunks_max.is_some() && self.note_number < store.note_number() {
            self.note_number = store.note_number();
            return store.note.clone().map(Share::Note);
        }
        let chunk = store.chunk(told.end).filter(|_| Some(told.end - own.cumulative_ack) < chunks_max);
        if let Some(chunk) = chunk.filter(|chunk| chunk.upstream != peer || told.end < self.answered.end) {
            told.end += 1;
            return Some(Share::Chunk(chunk.item.clone()));
        }
        ((cumulative_ack.is_some() || chunk.is_some()) && self.window.is_empty()).then_some(Share::Nothing)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use scree_base::{Incarnation, SecretKey};

    use super::*;
    use crate::flood::store::Held;
    use crate::flood::tuning::TICK;
    use crate::wire::{Chunk, ChunkHeader, RoundId};

    fn store_with_a_chunk() -> Store {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let round = RoundId { origin: NodeId::SENDER, incarnation: Incarnation::draw(&mut rng), number: 1 };
        let header =
            SecretKey::generate(&mut rng).sign(ChunkHeader { round, number: 0, body_hash: [0; 32], payload_bytes: 0 });
        let mut store = Store::new(round);
        store.push(Held { item: Chunk { header, body: vec![0; 1000].into() }, upstream: NodeId::SENDER });
        store
    }

    #[test]
    fn a_new_connection_gets_no_note_that_the_last_has_had() {
        let mut feed = Feed { note_number: 7, ..Feed::default() };
        feed.reconnect(Instant::START);
        assert_eq!(feed.note_number, 7);
    }

    #[test]
    fn a_connection_whose_chunk_waits_for_a_full_line_is_left_alone_in_the_end() {
        let (store, mut feed, mut sent_at) = (store_with_a_chunk(), Feed::default(), Instant::START);
        for now in (0..300).map(|tick| Instant::START + TICK * tick) {
            if feed.is_stuck(now) {
                feed.restart(now);
                sent_at = now;
            }
            while feed.poll_transmit(now, &store, NodeId::relay(0), Some(1)).is_some() {}
            if now - sent_at > Duration::from_secs(7) {
                return;
            }
        }
        panic!("each was replaced");
    }

    #[test]
    fn a_neighbour_that_pleads_a_loss_in_every_answer_is_fed_again_only_so_often() {
        let (store, mut feed, mut chunks) = (store_with_a_chunk(), Feed::default(), 0);
        for now in (0..10_000).map(|ms| Instant::START + Duration::from_millis(ms)) {
            let sent = std::iter::from_fn(|| feed.poll_transmit(now, &store, NodeId::relay(0), Some(1)));
            chunks += sent.filter(|transmit| !transmit.body.is_empty()).count();
            feed.handle_answer(now, u64::MAX, Some(Extent::default()));
        }
        assert!((15..=40).contains(&chunks), "{chunks}");
    }
}
