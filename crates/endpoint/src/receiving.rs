//! The receiver's machine, with the readers that wait on it.

use scree_base::Instant;
use scree_stream::{Endpoint, Horizon, Receiver, Settings};
use tokio::sync::watch;

use super::driver::{Driven, Role};
use super::leadership::Leadership;
use super::leases::Leases;
use super::liveness::Liveness;

/// All but the leadership and the setback begins anew with each term.
pub struct Receiving {
    pub leadership: Leadership<Receiver>,
    /// Once the term has had a reader.
    pub horizon: Option<watch::Sender<Horizon>>,
    pub leases: Leases,
    pub liveness: Liveness,
    setback: Option<u64>,
    note_setback: Option<Box<dyn Fn() + Send>>,
}

impl Role for Receiving {
    type End = Receiver;
    const CLIENT_THREADS: usize = 1;

    fn new(leadership: Leadership<Receiver>, _: &Settings) -> Receiving {
        Receiving {
            leadership,
            horizon: None,
            setback: None,
            note_setback: None,
            leases: Leases::default(),
            liveness: Liveness::default(),
        }
    }

    fn leadership(&mut self) -> &mut Leadership<Receiver> {
        &mut self.leadership
    }

    fn confirmations(&self) -> Vec<(Option<String>, u64)> {
        let all = self.leadership.seated.leader().into_iter().flat_map(Receiver::confirmations);
        all.map(|(name, &position)| (Some(name.clone()), position)).collect()
    }

    fn on_setback(&mut self, note: Box<dyn Fn() + Send>) {
        self.note_setback = Some(note);
    }

    fn take_setback(&mut self) -> Option<u64> {
        self.setback.take()
    }

    fn horizon(&self) -> Option<Horizon> {
        self.leadership.seated.leader().map(Receiver::horizon)
    }
}

impl Driven for Receiving {
    fn machine(&mut self) -> &mut impl Endpoint {
        &mut self.leadership.seated
    }

    fn publish(&mut self, _: Instant) {
        if self.leadership.seated.leader_mut().is_some_and(Receiver::take_setback) {
            // The only IO under the lock. It comes once, before the stream can run.
            self.note_setback.iter().for_each(|note| note());
            self.setback = self.leadership.seated.term();
        }
        if self.leadership.publish() {
            (self.horizon, self.leases, self.liveness) = Default::default();
        }
        if let Some((published, receiver)) = self.horizon.as_ref().zip(self.leadership.seated.leader()) {
            let horizon = receiver.horizon();
            if *published.borrow() != horizon {
                published.send_replace(horizon);
            }
        }
    }
}
