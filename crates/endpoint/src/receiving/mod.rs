//! The receiver's machine, with the readers that wait on it.

pub mod ends;
pub mod farewell;
mod history;
mod leases;
pub mod liveness;
pub mod locate;
pub mod read;
pub mod readers;
mod time_searches;
mod timeline;
mod uptime;

use scree_base::Instant;
use scree_stream::{Endpoint, Horizon, Receiver, Revision, Settings};
use tokio::sync::watch;

use self::ends::Ends;
use self::leases::Leases;
use self::liveness::Liveness;
use crate::driver::{Driven, Role};
use crate::leadership::Leadership;

/// The horizon, the ends, the leases and the liveness begin anew with each term.
pub struct Receiving {
    pub leadership: Leadership<Receiver>,
    /// Once the term has had a reader.
    pub horizon: Option<watch::Sender<Horizon>>,
    pub ends: Option<Ends>,
    /// Changes when a confirmation or a holder has been synced, and with the term.
    pub reader_syncs: watch::Sender<Option<(u64, u64)>>,
    pub leases: Leases,
    pub liveness: Liveness,
    kept_revision: Option<Revision>,
    on_revision: Box<dyn Fn() + Send>,
}

impl Role for Receiving {
    type End = Receiver;

    fn new(leadership: Leadership<Receiver>, _: &Settings) -> Receiving {
        Receiving {
            leadership,
            horizon: None,
            ends: None,
            reader_syncs: watch::Sender::default(),
            kept_revision: None,
            on_revision: Box::new(|| ()),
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

    fn receiver(&mut self) -> Option<&mut Receiver> {
        self.leadership.seated.leader_mut()
    }

    fn on_revision(&mut self, wake: Box<dyn Fn() + Send>) {
        self.on_revision = wake;
    }

    fn horizon(&self) -> Option<Horizon> {
        self.leadership.seated.leader().map(Receiver::horizon)
    }
}

impl Driven for Receiving {
    fn machine(&mut self) -> &mut impl Endpoint {
        &mut self.leadership.seated
    }

    fn before_timeout(&mut self, now: Instant) {
        self.leadership.pass_on_signs_of_life(now);
    }

    fn publish(&mut self, _: Instant) {
        let kept = self.leadership.seated.leader().and_then(|receiver| receiver.revisions()?.kept);
        if std::mem::replace(&mut self.kept_revision, kept) != kept {
            (self.on_revision)();
        }
        if self.leadership.publish() {
            (self.horizon, self.ends, self.leases, self.liveness) = Default::default();
        }
        if let Some(end) = self.leadership.seated.leader().map(Receiver::known_end) {
            let now = std::time::Instant::now;
            self.ends.get_or_insert_with(|| Ends::new(now(), rand::random(), end)).note(now, end);
        }
        let syncs = self.leadership.seated.term().zip(self.leadership.seated.leader().map(Receiver::reader_syncs));
        self.reader_syncs.send_if_modified(|published| std::mem::replace(published, syncs) != syncs);
        if let Some((published, receiver)) = self.horizon.as_ref().zip(self.leadership.seated.leader()) {
            let horizon = receiver.horizon();
            if *published.borrow() != horizon {
                published.send_replace(horizon);
            }
        }
    }
}
