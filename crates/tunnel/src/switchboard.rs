//! Finds the far tunnel, and hands its frames to the exchange. It never waits for a program.
//!
//! A run of the far tunnel becomes the peer by a greeting that names this run, and so cannot be from before it.

use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::{self, StreamExt};
use scree_api::Reader;
use scree_api::v1::{Mark, Message};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};
use tonic::Status;

use crate::budget::Share;
use crate::clock::Time;
use crate::entrance::Entrance;
use crate::exchange::Exchange;
use crate::frame::{Body, Frame, Part};
use crate::limits::{BUSY_GREETING_GAP, IDLE_GREETING_GAP, LOOK_GAP, pushback_greeting_gap};
use crate::link::Peer;

pub struct Switchboard<'a> {
    exchange: Exchange<'a>,
    /// The far tunnel's producers have names that begin so. A site's rights go by those.
    far_prefix: String,
}

impl<'a> Switchboard<'a> {
    pub fn new(exchange: Exchange<'a>, far_prefix: String) -> Switchboard<'a> {
        Switchboard { exchange, far_prefix }
    }

    /// Until the stream cannot be read on. `progress` gets the mark of all that it has dealt with.
    pub async fn run(
        mut self,
        entrance: Option<Entrance>,
        mut reader: Reader,
        progress: watch::Sender<Mark>,
    ) -> Status {
        let accept = |mut entrance: Entrance| async { Some((entrance.next().await, entrance)) };
        let mut callers = pin!(stream::iter(entrance).flat_map(|it| stream::unfold(it, accept)).fuse());
        let mut receipts = self.exchange.link.producer.progress();
        let mut ticks = interval(LOOK_GAP);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                batch = reader.next_batch() => {
                    let messages = match batch {
                        Ok(messages) => messages.unwrap_or_default(),
                        Err(status) => return status,
                    };
                    self.handle_messages(&messages);
                    messages.last().and_then(Message::mark).map(|mark| progress.send(mark));
                }
                Some(caller) = callers.next(), if self.exchange.takes_callers() => self.exchange.handle_caller(caller),
                Ok(()) = receipts.changed() => {}
                () = self.exchange.wait() => {}
                _ = ticks.tick() => {
                    self.exchange.look();
                    self.greet_if_due();
                }
            }
            let saved_through = receipts.borrow_and_update().saved_through;
            self.exchange.link.note_saved(saved_through);
            self.exchange.serve();
        }
    }

    fn greet_if_due(&mut self) {
        let gap = match (self.exchange.is_idle(), self.exchange.has_slow_reader()) {
            (true, _) => IDLE_GREETING_GAP,
            (false, false) => BUSY_GREETING_GAP,
            (false, true) => pushback_greeting_gap(self.exchange.link.max_delay()),
        };
        let link = &mut self.exchange.link;
        if link.greeted_at.is_none_or(|time| time.elapsed() >= gap) {
            link.greet(link.peer.as_ref().map(|peer| peer.run));
        }
    }

    fn handle_messages(&mut self, messages: &[Message]) {
        let own = messages.iter().filter(|message| message.producer.starts_with(&self.far_prefix));
        let frames: Vec<Result<Frame>> = own.map(|message| Frame::decode(&message.payload)).collect();
        // A later frame can show that the ages of the earlier ones are too low.
        let (now, run) = (Time::now(), self.exchange.link.run);
        if frames.iter().flatten().any(|frame| frame.to == Some(run) && frame.sent_at_far > Some(now)) {
            self.start_again();
        }
        for frame in frames {
            match frame {
                Ok(frame) => self.handle_frame(frame),
                Err(error) => {
                    tracing::warn!("{error:#}");
                    self.exchange.reset_all("it may have missed some bytes");
                    self.exchange.link.peer = None;
                }
            }
        }
    }

    /// As a new run, whose clock the far tunnel must learn anew.
    fn start_again(&mut self) {
        tracing::warn!("this machine's clock has stood still or run slow, so the ages of bytes are unknown");
        self.exchange.reset_all("its bytes may be too old");
        let link = &mut self.exchange.link;
        (link.run, link.peer) = (rand::random(), None);
        link.greet(None);
    }

    fn handle_frame(&mut self, frame: Frame) {
        let link = &mut self.exchange.link;
        let peer = link.peer.as_mut().filter(|peer| peer.run == frame.from);
        let is_from_peer = peer.map(|peer| peer.note_heard(frame.sent_at)).is_some();
        match (frame.to == Some(link.run), is_from_peer, frame.body) {
            (false, false, Body::Greeting { .. }) => link.greet(Some(frame.from)),
            // It has taken another for this one. An answer at once would never end if that other is alive.
            (false, true, _) => link.greeted_at = None,
            (true, false, Body::Greeting { max_delay_ms }) => {
                tracing::info!("the far tunnel has answered");
                self.exchange.reset_all("the far tunnel has restarted, or there are two of its name");
                let link = &mut self.exchange.link;
                link.peer = Some(Peer::new(frame.from, frame.sent_at, Duration::from_millis(max_delay_ms.into())));
                link.greet(Some(frame.from));
            }
            (true, false, Body::Part { connection, part: Part::Open, .. }) => {
                link.send(Share::Commands, Some(frame.from), Body::Part { connection, age_us: 0, part: Part::Reset });
            }
            (true, true, Body::Part { connection, age_us, part }) => {
                // Only a refusal comes without this machine's time, and needs none.
                let since = frame.sent_at_far.unwrap_or_else(Time::now) - Duration::from_micros(age_us);
                self.exchange.handle_part(connection, since, part);
            }
            (true, true, Body::Greeting { .. }) | (_, false, Body::Part { .. }) => {}
        }
    }
}
