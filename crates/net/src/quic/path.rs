//! One connection's packets on their way out: how they are cut, how much parity they get, and when they leave.

use std::io;
use std::time::{Duration, Instant};

use super::fates::Fates;
use super::mtu::{DATAGRAM_BYTES_MIN, Mtu};
use super::parity::{Arrival, Cut, Feedback, GROUP_BYTES_MAX, Protector, piece_bytes_max};
use super::window::{Memory, Totals, Window};
use crate::{Batch, Datagrams, Remote};

/// A window is so many packets, so that a narrow line gets small ones.
const PACKETS_PER_WINDOW: usize = 16;
/// Under heavy loss they are larger, since the checks of a small packet would outweigh it.
const LOSSY_PACKET_BYTES: usize = 12 << 10;
const PACKETS_PER_WINDOW_MIN: usize = 4;
/// This part of the window may leave at once, up to the largest frame with its parity.
const BURSTS_PER_WINDOW: usize = 8;
const BURST_BYTES_MAX: usize = 192 << 10;
/// Of a packet and its piece of the stream, with an acknowledgement.
pub(super) const QUIC_HEADERS_BYTES: usize = 64;
/// Headers are a third of such a packet, or more.
const SHORT_BYTES: usize = 200;
/// A connection that has delivered this much has done so in its largest datagrams.
const PROOF_BYTES: usize = 128 << 10;
/// They count as delivered, and not as sent.
const HANDSHAKE_BYTES: usize = 2400;
/// A probe repeats so much of a packet, by whose connection id the far end finds the session.
pub(super) const PROBE_HEAD_BYTES: usize = 16;

pub(super) struct Path {
    pub window: Window,
    mtu: Mtu,
    /// For the far end.
    feedback: Feedback,
    /// At the window's pace, all that was sent would have left by then.
    paced_until: Instant,
    /// A short packet is followed by no other short one until then.
    gathers_until: Instant,
    /// The end of a group that was more than a burst, with its stride. QUIC resends in packets of any size.
    backlog: Option<(Remote, Vec<u8>, usize)>,
    /// Of the latest packet.
    checks: usize,
    /// The share of its datagrams that are not checks. The pace, like the window, counts only those.
    data_share: f64,
}

/// Of a packet.
pub(super) struct Contents {
    /// It has some of the stream.
    pub is_in_flight: bool,
    /// Nothing in it calls for the far end to [wake](super::quiet).
    pub is_quiet: bool,
}

impl Path {
    pub fn new(now: Instant, memory: Memory, mtu: Mtu) -> Path {
        let (feedback, backlog, checks) = Default::default();
        Path {
            window: Window::new(now, memory),
            mtu,
            feedback,
            paced_until: now,
            gathers_until: now,
            backlog,
            checks,
            data_share: 1.0,
        }
    }

    /// For the next connection of the same session.
    pub fn successor(&self, now: Instant) -> Path {
        Path::new(now, self.window.memory, self.proven_mtu(true).unwrap_or(self.mtu))
    }

    pub fn handle_arrival(&mut self, arrival: &Arrival) {
        self.feedback.mended = self.feedback.mended.saturating_add(arrival.mended as u8);
        self.feedback.rung = self.feedback.rung.max(Mtu::rung_of(arrival.datagram_bytes));
        self.window.note_arrival(arrival.packet.len());
        self.window.note_mended(arrival.feedback.mended.into());
        self.mtu.handle_feedback(arrival.feedback.rung);
    }

    pub fn handle_fates(&mut self, now: Instant, fates: Fates, lost_packets: usize) {
        let was_stuck = self.window.is_stuck();
        self.window.handle_fates(now, fates, lost_packets * (1 + self.checks), self.mtu.datagram_bytes());
        if self.window.is_stuck() && !was_stuck {
            self.mtu = Mtu::lowest(self.mtu.is_small);
            self.window.memory.waits.forget_width();
        }
    }

    /// What the next connection to this host should start with, if this one has shown anything. One that stalls early may
    /// have met a black hole.
    pub fn proven_mtu(&self, has_ended: bool) -> Option<Mtu> {
        let Totals { sent_bytes, delivered_bytes, .. } = self.window.totals;
        let has_stalled = has_ended && sent_bytes + HANDSHAKE_BYTES > delivered_bytes + DATAGRAM_BYTES_MIN;
        (delivered_bytes >= PROOF_BYTES).then(|| self.mtu.successor()).or(has_stalled.then(Mtu::default))
    }

    /// How much of the stream the next packet should have. It fills whole datagrams.
    pub fn packet_data_bytes(&self) -> usize {
        let Memory { bytes, loss, .. } = self.window.memory;
        let least_bytes = if loss.is_heavy() { LOSSY_PACKET_BYTES.min(bytes / PACKETS_PER_WINDOW_MIN) } else { 0 };
        let share_bytes = least_bytes.max(bytes / PACKETS_PER_WINDOW);
        let piece_bytes = piece_bytes_max(self.datagram_bytes());
        GROUP_BYTES_MAX.min((share_bytes / piece_bytes).max(1) * piece_bytes) - QUIC_HEADERS_BYTES
    }

    /// Nothing may be sent before then, if that is still to come.
    pub fn paused_until(&self, now: Instant, has_long_packet: bool) -> Option<Instant> {
        let ahead = (self.paced_until - now).saturating_sub(self.time_of(self.burst_bytes()));
        let gathers = !(has_long_packet && self.window.is_open());
        Some(now + ahead).max(gathers.then_some(self.gathers_until)).filter(|&until| until > now)
    }

    /// Returns the bytes of its pieces and checks. Call it only while nothing is paused, and after `send_backlog`.
    pub fn send(
        &mut self,
        now: Instant,
        (datagrams, protector): (&mut impl Datagrams, &mut Protector),
        to: Remote,
        packet: &mut Vec<u8>,
        Contents { is_in_flight, is_quiet }: Contents,
    ) -> io::Result<usize> {
        let (bytes, datagram_bytes_max) = (packet.len(), self.datagram_bytes());
        let pieces = bytes.div_ceil(piece_bytes_max(datagram_bytes_max));
        // The next acknowledgement makes up for a lost one, and a narrow link has no room for copies of each.
        let stall_bytes = if is_in_flight || !self.window.is_narrow() { self.window.stall_bytes() + bytes } else { 0 };
        let checks = self.window.memory.loss.checks(pieces, bytes / pieces, stall_bytes);
        (self.checks, self.data_share) = (checks, pieces as f64 / (pieces + checks) as f64);
        self.window.note_sent(now, if is_in_flight { bytes } else { 0 }, pieces);
        if bytes < SHORT_BYTES {
            self.gathers_until = now + self.window.gathering_time();
        }
        self.feedback.is_patient = !self.window.is_in_a_hurry();
        let is_quiet = is_quiet && self.feedback.is_patient;
        let cut = Cut { datagram_bytes_max, checks, feedback: std::mem::take(&mut self.feedback), is_quiet };
        self.send_burst(now, datagrams, to, protector.protect(packet, cut))?;
        for probe_bytes in self.mtu.note_sent(if is_in_flight { bytes } else { 0 }) {
            // The host itself refuses one that is too large for its device.
            if datagrams.send(to, protector.pad(&packet[..PROBE_HEAD_BYTES], probe_bytes)).is_err() {
                break;
            }
            self.mtu.note_probe(probe_bytes);
        }
        Ok(bytes + bytes / pieces * checks)
    }

    /// Returns whether there was any.
    pub fn send_backlog(&mut self, now: Instant, datagrams: &mut impl Datagrams) -> io::Result<bool> {
        let Some((to, bytes, stride)) = self.backlog.take() else { return Ok(false) };
        self.send_burst(now, datagrams, to, Batch { bytes: &bytes, stride }).map(|()| true)
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog.as_ref().map_or(0, |(_, bytes, _)| bytes.len())
    }

    fn send_burst(&mut self, now: Instant, datagrams: &mut impl Datagrams, to: Remote, all: Batch) -> io::Result<()> {
        let Batch { bytes, stride } = all;
        let (bytes, rest) = bytes.split_at(bytes.len().min((self.burst_bytes() / stride).max(1) * stride));
        self.backlog = (!rest.is_empty()).then(|| (to, rest.to_vec(), stride));
        self.paced_until = self.paced_until.max(now) + self.time_of(bytes.len()).mul_f64(self.data_share);
        datagrams.send(to, Batch { bytes, stride })
    }

    /// A narrow line would take too long over a huge one.
    fn datagram_bytes(&self) -> usize {
        self.mtu.datagram_bytes().min(Mtu::default().datagram_bytes().max(self.burst_bytes()))
    }

    fn burst_bytes(&self) -> usize {
        BURST_BYTES_MAX.min(self.window.memory.bytes / BURSTS_PER_WINDOW)
    }

    fn time_of(&self, bytes: usize) -> Duration {
        self.window.bytes_per_s().map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate))
    }
}
