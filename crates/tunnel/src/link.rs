//! The way to the far tunnel, and what is known of it.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use scree_api::{Draft, Producer};

use crate::clock::{FarClock, Time};
use crate::frame::{Body, ConnectionId, Frame, Part, Run};
use crate::limits::SILENCE_MARGIN;

pub struct Link {
    pub run: Run,
    pub producer: Producer,
}

/// One run of the far tunnel.
pub struct Peer {
    pub run: Run,
    pub max_delay: Duration,
    link: Arc<Link>,
    /// With when it was last heard.
    clock: Mutex<(FarClock, Time)>,
}

impl Link {
    pub fn new(producer: Producer) -> Arc<Link> {
        Arc::new(Link { run: rand::random(), producer })
    }

    /// Waits while too much is unsaved. If the producer has failed, the whole tunnel is about to end.
    pub async fn send(&self, to: Option<Run>, body: Body) {
        let frame = Frame { from: self.run, to, sent_at: Time::now(), body };
        self.producer.send_draft(Draft::new(frame.encode())).await.ok();
    }
}

impl Peer {
    pub fn new(link: Arc<Link>, greeting: &Frame, max_delay: Duration) -> Arc<Peer> {
        let now = Time::now();
        Arc::new(Peer {
            run: greeting.from,
            max_delay,
            link,
            clock: (FarClock::new(now, greeting.sent_at), now).into(),
        })
    }

    pub fn note_heard(&self, sent_at: Time) {
        let (now, (clock, heard_at)) = (Time::now(), &mut *self.clock());
        clock.note(now, sent_at);
        *heard_at = now;
    }

    /// `since` is by this machine's clock.
    pub async fn send(&self, connection: ConnectionId, since: Time, part: Part) {
        let since = self.clock().0.at(since);
        self.link.send(Some(self.run), Body::Part { connection, since, part }).await;
    }

    /// Ends once it has been silent for too long, from this call on.
    pub async fn silence(&self) {
        let (limit, mut silent_for) = (self.max_delay + SILENCE_MARGIN, Duration::ZERO);
        while silent_for < limit {
            tokio::time::sleep(limit - silent_for).await;
            silent_for = self.clock().1.elapsed();
        }
    }

    fn clock(&self) -> MutexGuard<'_, (FarClock, Time)> {
        self.clock.lock().expect("nothing panics under this lock")
    }
}
