//! The sender's machine, with the producers that wait on it.

mod count_gate;
mod own_counts;
mod shared_names;
pub mod submit;
mod switchboard;

use std::task::Waker;
use std::time::Duration;

use scree_base::Instant;
use scree_stream::{Answer, Endpoint, ProducerId, Refusal, Sender, Settings, Unmatched};

use self::shared_names::SharedNames;
use self::switchboard::{Mailbox, Switchboard};
use crate::driver::{Driven, Role};
use crate::gauge::Gauge;
use crate::leadership::Leadership;

pub struct Sending {
    pub leadership: Leadership<Sender>,
    pub switchboard: Switchboard,
    /// As of the last request. Refusals then say nothing of the window.
    pub is_closed: bool,
    allows_plain_counts: bool,
    shared_names: SharedNames,
    gauge: Gauge,
    has_logged_loss: bool,
}

impl Sending {
    /// Gives the refusal, if the answer is one.
    pub fn pass_on(&mut self, now: Instant, answer: Option<Answer>, to: &Mailbox, is_behind: bool) -> Option<Refusal> {
        let answer = answer?;
        let refusal = answer.refusal.clone();
        refusal.iter().filter(|_| !self.is_closed).for_each(|it| self.gauge.handle_refusal(now, it, is_behind));
        if refusal.as_ref().is_some_and(|refusal| refusal.reason == scree_stream::Reason::NeedsBookmark) {
            self.leadership.plain_refused_at = Some(now);
        }
        to.put(answer);
        refusal
    }

    /// It ends a call without a bookmark.
    pub fn note_unmatched(&mut self, now: Instant, name: &str, unmatched: &Unmatched) {
        if unmatched.is_other {
            self.shared_names.insert(ProducerId::of(name));
        }
        self.pass_on(now, Some(unmatched.clone().into()), &Mailbox::default(), false);
    }
}

impl Role for Sending {
    type End = Sender;

    fn new(leadership: Leadership<Sender>, settings: &Settings) -> Sending {
        Sending {
            leadership,
            switchboard: Switchboard::default(),
            is_closed: false,
            allows_plain_counts: settings.allow_plain_counts,
            shared_names: SharedNames::default(),
            gauge: Gauge::new(settings),
            has_logged_loss: false,
        }
    }

    fn leadership(&mut self) -> &mut Leadership<Sender> {
        &mut self.leadership
    }

    fn confirmations(&self) -> Vec<(Option<String>, u64)> {
        let sender = self.leadership.seated.leader().filter(|sender| !sender.is_catching_up());
        sender.and_then(|sender| sender.report().confirmed_through).map(|least| (None, least)).into_iter().collect()
    }

    fn sender(&self) -> Option<&Sender> {
        self.leadership.seated.leader()
    }

    fn sender_mut(&mut self) -> Option<&mut Sender> {
        self.leadership.seated.leader_mut()
    }

    fn gauge(&mut self) -> Option<&mut Gauge> {
        Some(&mut self.gauge)
    }
}

impl Driven for Sending {
    fn machine(&mut self) -> &mut impl Endpoint {
        &mut self.leadership.seated
    }

    fn set_packet_gap(&mut self, gap: Duration) {
        self.leadership.seated.leader_mut().into_iter().for_each(|sender| sender.set_packet_gap(gap));
    }

    fn before_timeout(&mut self, now: Instant) {
        self.leadership.pass_on_signs_of_life(now);
    }

    fn publish(&mut self, now: Instant) {
        if self.leadership.publish() {
            (self.switchboard, self.has_logged_loss) = Default::default();
            self.gauge.handle_fill(now, Default::default());
        }
        let Some(sender) = self.leadership.seated.leader_mut() else {
            // A further stream's lead can outlast the term that it served.
            return self.gauge.handle_fill(now, Default::default());
        };
        while let Some((producer, answer)) = sender.poll_answer() {
            self.switchboard.announce(producer, &answer);
        }
        self.has_logged_loss = self.has_logged_loss || log_loss(sender, self.leadership.stream.as_deref());
        self.gauge.handle_fill(now, sender.fill());
    }

    fn take_wakers(&mut self) -> Vec<Waker> {
        std::mem::take(&mut self.switchboard.wakers)
    }
}

/// Says whether there is one. It is logged a round trip before the anchors forget it, so no crash can hide it.
fn log_loss(sender: &Sender, stream: Option<&str>) -> bool {
    if !sender.has_given_up_messages() {
        return false;
    }
    let (report, option) = (sender.report(), stream.map(|name| format!(" --stream {name}")).unwrap_or_default());
    for span in report.rolled_back.iter() {
        tracing::warn!(
            reason = "rolled_back",
            stream,
            "Neither data folder has positions {span} any more, and they will go to other messages. \
             What they held may have been saved and read. Producers must resend what was only accepted there."
        );
    }
    for span in report.unsaved_lost.iter() {
        tracing::warn!(
            reason = "unsaved_lost",
            stream,
            "Positions {span} were written here and never saved, and have been given up. \
             Producers must resend what was accepted there, unless `scree salvage{option}` finds it."
        );
    }
    true
}
