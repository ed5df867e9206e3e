//! A relay that changes sides while it runs.

use bytes::Bytes;
use scree_base::{Charter, Instant, SecretKey, Verified};
use scree_faults::{Attack, Corruption};
use scree_mesh::slide::{Arrival, Upstream};
use scree_mesh::wire::{Course, Frame, Share};
use scree_mesh::{Connection, Foresight, Input, Machine, Output, Transmit};

use crate::Gang;
use crate::host::Host;
use crate::tactics::{self, Tactic};

/// Until it is corrupted, and again once it is healed, it is the product's relay and nothing else.
pub struct Corruptible {
    host: Host,
    /// A corruption that has yet to wake.
    sleeper: Option<Corruption>,
    /// Of a corruption that is awake. A packet meets them in order.
    tactics: Option<Vec<Box<dyn Tactic>>>,
    squats: bool,
    harmed_at_last_front: Option<u64>,
}

impl Corruptible {
    /// Only a tactic ever looks at `gang`.
    pub fn new(charter: Verified<Charter>, key: SecretKey, seed: [u8; 32], gang: Gang) -> Corruptible {
        let host = Host::new(charter, key, seed, gang);
        Corruptible { host, sleeper: None, tactics: None, squats: false, harmed_at_last_front: None }
    }

    /// The adversary gets the relay as it is, with its incarnation, its books and the packets that it holds.
    pub fn corrupt(&mut self, now: Instant, corruption: Corruption) {
        self.heal(now);
        self.sleeper = Some(corruption);
        self.wake_if_due(now);
    }

    /// Books that have been tampered with cannot be kept on, so a new incarnation begins, over the same connections.
    pub fn heal(&mut self, now: Instant) {
        (self.sleeper, self.squats, self.harmed_at_last_front) = (None, false, None);
        if self.tactics.take().is_some() {
            self.host.restart(now);
        }
    }

    pub fn reload(&mut self, now: Instant, charter: Verified<Charter>, key: SecretKey) {
        (self.host.charter, self.host.key) = (charter.clone(), key.clone());
        self.host.relay.reload(now, charter, key);
    }

    pub fn is_corrupt(&self) -> bool {
        self.sleeper.is_some() || self.tactics.is_some()
    }

    /// Whether its rig is to run a [`Squatter`](crate::Squatter) beside it.
    pub fn squats(&self) -> bool {
        self.squats
    }

    /// How many packets it has lost, held back or altered on purpose.
    pub fn packets_harmed(&self) -> u64 {
        self.host.packets_harmed
    }

    fn handle_frame(&mut self, now: Instant, came_at: Instant, from: Connection, bytes: Bytes) {
        let Corruptible { host, tactics: Some(tactics), .. } = self else {
            return self.host.relay.handle_late_input(now, came_at, Input::Frame(from, bytes));
        };
        let is_admitted = |frame| tactics.iter_mut().all(|tactic| tactic.admits(host, now, from.peer, &frame));
        if !Frame::decode(bytes.clone()).is_ok_and(is_admitted) {
            return;
        }
        match host.slide().handle_late_input(now, came_at, Input::Frame(from, bytes)) {
            Some(Arrival::Packet { upstream, packet }) if !matches!(packet.course, Course::Flood(_)) => {
                (host.origin, host.taken) = (packet.origin, (now, upstream.patience));
                host.forward(upstream.call.peer, packet);
                pass_on(host, tactics, now);
            }
            Some(other) => host.relay.handle_arrival(now, other),
            None => {}
        }
    }

    fn wake_if_due(&mut self, now: Instant) {
        if let Some(corruption) = self.sleeper.take_if(|sleeper| sleeper.after_packets == 0) {
            self.squats = corruption.has(Attack::Squat);
            self.tactics = Some(tactics::choose(corruption, &mut self.host, now));
        }
    }

    fn count_sleep(&mut self, now: Instant, output: &Output) {
        if let (Some(sleeper), Output::Send(_, transmit)) = (&mut self.sleeper, output)
            && matches!(reopen(transmit), Frame::Offer { .. })
        {
            sleeper.after_packets -= 1;
            self.wake_if_due(now);
        }
    }
}

impl Machine for Corruptible {
    fn handle_input(&mut self, now: Instant, input: Input) {
        self.handle_late_input(now, now, input);
    }

    fn handle_late_input(&mut self, now: Instant, came_at: Instant, input: Input) {
        self.host.note_connection(&input);
        match input {
            Input::Frame(from, bytes) => self.handle_frame(now, came_at, from, bytes),
            other => self.host.relay.handle_input(now, other),
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.host.relay.handle_timeout(now);
        let mut tactics = self.tactics.as_deref_mut().unwrap_or_default();
        while let Some(tactic) = tactics.split_off_first_mut() {
            if tactic.poll_timeout().is_some_and(|due| due <= now) {
                tactic.handle_timeout(&mut self.host, now);
                pass_on(&mut self.host, tactics, now);
            }
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<Output> {
        while let Some(output) = self.host.relay.poll_output(now) {
            self.host.note_close(&output);
            let (Some(tactics), Output::Send(to, transmit)) = (&mut self.tactics, &output) else {
                self.count_sleep(now, &output);
                return Some(output);
            };
            let frame = reopen(transmit);
            if let Frame::Answer { packet, .. } = frame {
                self.host.confirm_answer(now, *to, packet);
            }
            // The first kind has the last word.
            let mut tactics = tactics.iter_mut().rev();
            if let Some(frame) =
                tactics.try_fold(frame, |frame, tactic| tactic.rewrite(&mut self.host, now, *to, frame))
            {
                // The count is the rig's, and must not follow a header that has been tampered with.
                let sent = frame.encode();
                let payload_bytes = if sent.body.is_empty() { 0 } else { transmit.payload_bytes };
                return Some(Output::Send(*to, Transmit { payload_bytes, is_bulk: transmit.is_bulk, ..sent }));
            }
        }
        self.host.poll_injected(now)
    }

    /// While it does harm it sends nothing ahead, or a silent relay would be heard.
    fn foresee(&mut self, now: Instant, from: Connection, front: Bytes) -> Option<Foresight> {
        let harmed = self.host.packets_harmed;
        let is_harmless = self.tactics.is_none() || self.harmed_at_last_front.replace(harmed) == Some(harmed);
        self.host.relay.foresee(now, from, front).filter(|_| is_harmless)
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let plotted = self.tactics.iter().flatten().filter_map(|tactic| tactic.poll_timeout());
        self.host.relay.poll_timeout().into_iter().chain(self.host.poll_timeout()).chain(plotted).min()
    }
}

/// Takes the packets that were forwarded through these tactics, and what is left of them to the relay.
fn pass_on(host: &mut Host, tactics: &mut [Box<dyn Tactic>], now: Instant) {
    for tactic in tactics {
        for (upstream, packet) in std::mem::take(&mut host.forwarded) {
            tactic.handle_packet(host, now, upstream, packet);
        }
    }
    for (upstream, packet) in std::mem::take(&mut host.forwarded) {
        let upstream = Upstream { call: host.latest_call(upstream), patience: host.taken.1 };
        host.relay.handle_arrival(now, Arrival::Packet { upstream, packet });
    }
}

/// Undoes [`Frame::encode`] without copying the body.
fn reopen(transmit: &Transmit) -> Frame {
    let mut frame = Frame::decode(transmit.head.clone()).expect("the relay's own frames parse");
    match &mut frame {
        Frame::Offer { packet, .. } | Frame::Flood(packet) => packet.body = transmit.body.clone(),
        Frame::Share { share: Share::Chunk(chunk), .. } => chunk.body = transmit.body.clone(),
        _ => {}
    }
    frame
}
