//! A relay that changes sides while it runs.

use bytes::Bytes;
use scree_base::{Charter, Instant, NodeId, SecretKey, Verified};
use scree_faults::Corruption;
use scree_mesh::slide::Arrival;
use scree_mesh::wire::Frame;
use scree_mesh::{Input, Machine, Output, Transmit};

use crate::host::Host;
use crate::tactics::{self, Tactic};
use crate::{Gang, Member};

/// Until it is corrupted, and again once it is healed, it is the product's relay and nothing else.
pub struct Corruptible {
    host: Host,
    /// A corruption that has yet to wake.
    sleeper: Option<Corruption>,
    tactic: Option<Box<dyn Tactic>>,
}

impl Corruptible {
    pub fn new(charter: Verified<Charter>, key: SecretKey, seed: [u8; 32]) -> Corruptible {
        Corruptible { host: Host::new(charter, key, seed), sleeper: None, tactic: None }
    }

    /// The adversary gets the relay as it is, with its life, its books and the packets that it holds.
    pub fn corrupt(&mut self, now: Instant, corruption: Corruption) {
        self.heal(now);
        self.sleeper = Some(corruption);
        self.wake_if_due(now);
    }

    /// Books that have been tampered with cannot be kept on, so a new life begins, over the same connections.
    pub fn heal(&mut self, now: Instant) {
        self.sleeper = None;
        if self.tactic.take().is_some() {
            self.host.restart(now);
        }
    }

    /// Tells this relay alone, as the lab does with news of its neighbours. Only a tactic ever looks at it.
    pub fn learn(&mut self, member: Member) {
        self.host.gang.learn(&member);
    }

    /// From now on it knows all that the gang learns, as all relays in the simulator do.
    pub fn join(&mut self, gang: Gang) {
        self.host.gang = gang;
    }

    pub fn is_corrupt(&self) -> bool {
        self.sleeper.is_some() || self.tactic.is_some()
    }

    /// How many packets it has lost, held back or altered on purpose.
    pub fn packets_harmed(&self) -> u64 {
        self.host.packets_harmed
    }

    fn handle_frame(&mut self, now: Instant, peer: NodeId, bytes: Bytes) {
        let Some(tactic) = &mut self.tactic else {
            return self.host.relay.handle_input(now, Input::Frame(peer, bytes));
        };
        if !Frame::decode(bytes.clone()).is_ok_and(|frame| tactic.admits(&mut self.host, now, peer, &frame)) {
            return;
        }
        match self.host.slide().handle_input(now, Input::Frame(peer, bytes)) {
            Some(Arrival::Packet { giver, packet }) => {
                self.host.origin = packet.origin;
                tactic.handle_packet(&mut self.host, now, giver, packet);
            }
            Some(other) => self.host.relay.handle_arrival(now, other),
            None => {}
        }
    }

    fn wake_if_due(&mut self, now: Instant) {
        if let Some(corruption) = self.sleeper.take_if(|sleeper| sleeper.after_packets == 0) {
            self.tactic = Some(tactics::choose(corruption.attack, &mut self.host, now));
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
        self.host.note_connection(&input);
        match input {
            Input::Frame(peer, bytes) => self.handle_frame(now, peer, bytes),
            other => self.host.relay.handle_input(now, other),
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.host.relay.handle_timeout(now);
        if let Some(tactic) = &mut self.tactic
            && tactic.poll_timeout().is_some_and(|due| due <= now)
        {
            tactic.handle_timeout(&mut self.host, now);
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<Output> {
        while let Some(output) = self.host.relay.poll_output(now) {
            self.host.note_close(&output);
            let (Some(tactic), Output::Send(peer, transmit)) = (&mut self.tactic, &output) else {
                self.count_sleep(now, &output);
                return Some(output);
            };
            if let Some(frame) = tactic.rewrite(&mut self.host, now, *peer, reopen(transmit)) {
                // The count is the rig's, and must not follow a header that has been tampered with.
                return Some(Output::Send(*peer, Transmit { payload_bytes: transmit.payload_bytes, ..frame.encode() }));
            }
        }
        self.host.poll_injected()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let plotted = self.tactic.as_ref().and_then(|tactic| tactic.poll_timeout());
        self.host.relay.poll_timeout().into_iter().chain(plotted).min()
    }
}

/// Undoes [`Frame::encode`] without copying the body.
fn reopen(transmit: &Transmit) -> Frame {
    let mut frame = Frame::decode(transmit.head.clone()).expect("the relay's own frames parse");
    if let Frame::Offer { packet, .. } | Frame::Flood { packet, .. } = &mut frame {
        packet.body = transmit.body.clone();
    }
    frame
}
