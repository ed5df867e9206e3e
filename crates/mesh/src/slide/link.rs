//! What a node knows about a link from the connections that it dials: whether it answers, how fast, and how much it will take.
//!
//! A link is watched only while packets name it. An unused one has no timer and costs nothing.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::Rtt;
use super::width::Width;
use crate::limits::{
    HOLD_TIME_MAX, LINK_BUFFER_BYTES_MAX, PACKET_DATA_BYTES_MAX, PACKET_WEIGHT_BYTES_MIN, TIMED_BYTES_MIN,
};
use crate::wire::{Level, LinkNews, PacketId};

/// What a busy machine's scheduler may add to an answer.
pub const JITTER: Duration = Duration::from_millis(5);
const FULL_PAUSE: Duration = Duration::from_millis(25);
/// The packets that a refusal held up have all been reported by then.
const FULL_MEMORY: Duration = Duration::from_millis(250);
const WARY_TIME: Duration = Duration::from_millis(500);
const WARY_ROOM_BYTES: usize = 2 * PACKET_DATA_BYTES_MAX;
const REDIAL_INTERVAL: Duration = Duration::from_millis(100);
/// By then TCP is backing off, and a new connection will notice the link's return sooner.
const SILENCE_BEFORE_CLOSE: Duration = Duration::from_millis(250);
/// Each close doubles that, this often at most, or a link that has become slower would never be heard again.
const SILENCE_DOUBLINGS_MAX: u32 = 4;
/// A connection is not given up while its oldest packet could still be crossing at this rate. Each packet that is
/// given up halves it until one is signed for, since pings get through a link that is too slow for any packet.
const SLOWEST_BYTES_PER_S: f64 = 250e3;
/// Far beyond the queue that a lane keeps on any link that can carry a stream.
const JAM_TIME: Duration = Duration::from_millis(300);
/// What a link is offered after its offers were cut off, until one of these shows its width. Each further cut halves
/// it.
const PACKETS_AFTER_CUT: usize = 4;
/// A ping and one packet, which may take as long as they need on a very narrow link.
const EXPIRED_QUESTIONS_MAX: usize = 2;
/// A new connection needs two round trips before it carries anything.
const DIAL_RTTS: u32 = 3;

#[derive(Debug)]
pub struct Link {
    connected: bool,
    /// It has left a question or a dial unanswered for too long.
    down: bool,
    /// Since it last answered in time.
    closes: u32,
    /// Connections that ended in silence with a packet unanswered, since it last answered a long one in time.
    cut_offers: u32,
    dialing: Option<Dialing>,
    /// How long the connection took to make, until its first answer. That may have to pass the same queue.
    dial_time: Duration,
    /// Also if the last dial got through, or a neighbour that hangs up at once would be called without pause.
    dial_again_at: Instant,
    /// Offers, perhaps after one ping, oldest first.
    questions: VecDeque<Question>,
    /// Their weight, which each waiting packet asks for at each turn.
    offered_bytes: usize,
    answered_at: Option<Instant>,
    /// How long that answer took, whatever the reason.
    latest_rtt: Option<Duration>,
    rtt: Option<Rtt>,
    /// The round trip of a ping with nothing queued, or the origin's guess until there is a sample.
    idle_rtt: Duration,
    idle_timed_at: Option<Instant>,
    width: Width,
    level: Level,
    /// Our own bound on what is unanswered. It collapses when the neighbour refuses what it claimed to have room for.
    trusted_room_bytes: usize,
    refused_at: Option<Instant>,
    wary_until: Instant,
    /// The neighbour misbehaved on the connection that we dialled, and is not dialled again until then.
    pub muted_until: Instant,
    pub keep_again_at: Instant,
    /// Floods that went out on calls alone, since one went on a dialled connection.
    pub floods_on_calls: u32,
    /// More than a flood has asked for the connection that is being dialled.
    pub is_needed: bool,
}

#[derive(Debug)]
struct Dialing {
    since: Instant,
    latest: Instant,
}

#[derive(Debug)]
struct Question {
    packet: Option<PacketId>,
    bytes: usize,
    asked_at: Instant,
    alone: bool,
}

pub enum Alarm {
    Down,
    Close,
}

impl Link {
    const EMPTY: Level = Level { backlog: 0, room_bytes: LINK_BUFFER_BYTES_MAX as u32 };

    pub fn new() -> Link {
        Link {
            connected: false,
            down: false,
            closes: 0,
            cut_offers: 0,
            dialing: None,
            dial_time: Duration::ZERO,
            dial_again_at: Instant::START,
            questions: VecDeque::new(),
            offered_bytes: 0,
            answered_at: None,
            latest_rtt: None,
            rtt: None,
            idle_rtt: Duration::from_millis(50),
            idle_timed_at: None,
            width: Width::default(),
            level: Link::EMPTY,
            trusted_room_bytes: LINK_BUFFER_BYTES_MAX,
            refused_at: None,
            wary_until: Instant::START,
            muted_until: Instant::START,
            keep_again_at: Instant::START,
            floods_on_calls: 0,
            is_needed: false,
        }
    }

    pub fn set_connected(&mut self, connected: bool) {
        // From here an outage looks just like a link that has become too narrow for its queue.
        if self.down && self.offered_bytes() > 0 {
            (self.cut_offers, self.width) = ((self.cut_offers + 1).min(SILENCE_DOUBLINGS_MAX), Width::default());
        }
        (self.connected, self.down) = (connected, !connected && !self.questions.is_empty());
        (self.dialing, self.questions, self.level) = (None, VecDeque::new(), Link::EMPTY);
        self.offered_bytes = 0;
        self.is_needed = false;
    }

    /// Whether a dial is under way that only a flood wanted. If so, it counts as never made.
    pub fn withdraw_dial(&mut self) -> bool {
        let is_withdrawn = self.dialing.take_if(|_| !self.is_needed).is_some();
        if is_withdrawn {
            self.dial_again_at = Instant::START;
        }
        is_withdrawn
    }

    pub fn note_dial_through(&mut self, now: Instant) {
        self.dial_time = self.dialing.as_ref().map_or(Duration::ZERO, |dialing| HOLD_TIME_MAX.min(now - dialing.since));
    }

    pub fn is_connected(&self) -> bool {
        self.connected
    }

    pub fn is_asking(&self) -> bool {
        !self.questions.is_empty()
    }

    pub fn is_down(&self) -> bool {
        self.down
    }

    pub fn guess_rtt(&mut self, guess: Duration) {
        if self.rtt.is_none() {
            self.idle_rtt = guess;
        }
    }

    /// How long a packet takes to be signed for with nothing queued.
    pub fn idle_time(&self, bytes: usize) -> Duration {
        self.idle_rtt + self.width.crossing(bytes)
    }

    /// Whether a dial is due. If so, it counts as made.
    pub fn start_dial(&mut self, now: Instant) -> bool {
        let since_latest = self.dialing.as_ref().map(|dialing| now - dialing.latest);
        if self.connected || now < self.muted_until.max(self.dial_again_at) {
            return false;
        }
        self.dial_again_at = now + REDIAL_INTERVAL;
        // After a pause in dialling, the old failure says nothing about the link.
        let stale = since_latest.is_some_and(|span| span > 5 * REDIAL_INTERVAL + self.idle_rtt * DIAL_RTTS);
        self.down &= !stale;
        let since = self.dialing.as_ref().filter(|_| !stale).map_or(now, |dialing| dialing.since);
        self.dialing = Some(Dialing { since, latest: now });
        true
    }

    /// Whether a ping is due because the idle link has not been timed for `interval`. If so, it counts as sent.
    pub fn start_ping(&mut self, now: Instant, interval: Duration) -> bool {
        let due =
            self.connected && self.questions.is_empty() && self.idle_timed_at.is_none_or(|at| now - at >= interval);
        if due {
            self.ask(now, None, 0);
        }
        due
    }

    pub fn has_room(&self, now: Instant, weight_bytes: usize) -> bool {
        let offered = self.offered_bytes();
        let is_trusted = self.refused_at.is_none_or(|at| now - at >= FULL_PAUSE) && offered <= self.trusted_room_bytes;
        let is_trusted = is_trusted && (now >= self.wary_until || offered <= WARY_ROOM_BYTES);
        let is_trusted = is_trusted && (offered == 0 || self.is_wide_enough(now, offered));
        self.connected && !self.down && is_trusted && offered + weight_bytes <= self.level.room_bytes as usize
    }

    /// Not answered yet.
    pub fn offered_bytes(&self) -> usize {
        self.offered_bytes
    }

    /// Or a neighbour could have the same packets sent to it without pause.
    pub fn handle_full(&mut self, now: Instant) {
        (self.trusted_room_bytes, self.refused_at) = (0, Some(now));
    }

    /// The neighbour hung up on our offers. If it does so again, all that was offered after the fatal one is wasted
    /// too.
    pub fn handle_hang_up(&mut self, now: Instant) {
        if self.offered_bytes() > 0 {
            self.wary_until = now + WARY_TIME;
        }
    }

    pub fn handle_taken(&mut self, weight_bytes: usize) {
        self.trusted_room_bytes = (self.trusted_room_bytes + weight_bytes / 2).min(LINK_BUFFER_BYTES_MAX);
    }

    pub fn ask(&mut self, now: Instant, packet: Option<PacketId>, bytes: usize) {
        let alone = self.questions.iter().all(|question| question.packet.is_none());
        let question = Question { packet, bytes, asked_at: now, alone };
        self.offered_bytes += question.weight_bytes();
        self.questions.push_back(question);
    }

    /// Answers come in order. Returns false, and changes nothing, if this is not the one that is due.
    pub fn handle_answer(&mut self, now: Instant, packet: Option<PacketId>, level: Level) -> bool {
        let Some(question) = self.questions.pop_front_if(|question| question.packet == packet) else { return false };
        self.offered_bytes -= question.weight_bytes();
        if self.rtt.is_some() {
            let earliest = question.asked_at + self.idle_rtt;
            let behind = self.answered_at.filter(|&at| at > earliest);
            self.width.update(
                now,
                question.bytes,
                now - behind.unwrap_or(earliest),
                behind.is_some() && !question.alone,
            );
        }
        let sample = now - question.asked_at;
        self.latest_rtt = Some(sample);
        // An answer that sat out an outage measures the outage.
        let sample = if self.down && self.rtt.is_some() { sample.min(2 * self.patience()) } else { sample };
        if self.rtt.is_none() || sample < self.idle_rtt {
            self.idle_rtt = sample;
        }
        if question.alone && question.bytes < TIMED_BYTES_MIN {
            self.idle_rtt += (sample - self.idle_rtt) / 2;
            self.idle_timed_at = Some(now);
        }
        let sample = sample.saturating_sub(self.width.crossing(question.bytes)).max(self.idle_rtt);
        self.rtt.get_or_insert(Rtt::new(sample)).update(sample);
        if !self.down {
            self.closes = 0;
            self.cut_offers = if question.bytes < TIMED_BYTES_MIN { self.cut_offers } else { 0 };
        }
        (self.answered_at, self.down, self.level, self.dial_time) = (Some(now), false, level, Duration::ZERO);
        true
    }

    pub fn backlog(&self) -> u32 {
        self.level.backlog
    }

    /// How far the link is behind with what it was handed.
    pub fn lag(&self, now: Instant) -> Duration {
        self.questions.front().map_or(Duration::ZERO, |oldest| now - (oldest.asked_at + self.idle_time(oldest.bytes)))
    }

    /// The round trip as far as it has shown by now. `None` while the link does not answer at all.
    pub fn present_rtt(&self, now: Instant) -> Option<Duration> {
        let waited = self.questions.front().map_or(Duration::ZERO, |oldest| now - oldest.asked_at);
        Some(waited.max(self.latest_rtt?)).filter(|_| self.connected && self.closes == 0)
    }

    /// Its oldest question has waited behind something, and it is not just down.
    pub fn is_queued(&self, now: Instant) -> bool {
        !self.down && self.questions.front().is_some_and(|oldest| now - oldest.asked_at > self.idle_rtt + JITTER)
    }

    /// It is working through a long queue, at whose end one more packet would only expire and hold up the next.
    pub fn is_jammed(&self, now: Instant) -> bool {
        let Some(oldest) = self.questions.front() else { return false };
        self.questions.len() > 1 && self.width.crossing(self.offered_bytes()).max(now - oldest.asked_at) > JAM_TIME
    }

    /// `None` if nothing recent is known.
    pub fn news(&self, now: Instant, peer: NodeId) -> Option<LinkNews> {
        if self.down {
            return Some(LinkNews::Down { peer });
        }
        let fresh = self.connected && now - self.answered_at? < SILENCE_BEFORE_CLOSE;
        let is_full = self.refused_at.is_some_and(|at| now - at < FULL_MEMORY)
            || (self.level.room_bytes as usize) < PACKET_DATA_BYTES_MAX;
        fresh.then(|| LinkNews::Up { peer, rtt: self.idle_rtt.into(), per_mib: self.width.per_mib(now), is_full })
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let Some(oldest) = self.questions.front() else {
            let dialing = self.dialing.as_ref().filter(|_| !self.down)?;
            return Some(dialing.since + self.idle_rtt * DIAL_RTTS + JITTER);
        };
        let silent_since = oldest.asked_at.max(self.answered_at.unwrap_or_default());
        // A trickle of answers is no reason to work through a queue of packets that have expired.
        let expired_at = self.questions.get(EXPIRED_QUESTIONS_MAX).map(|question| question.asked_at + HOLD_TIME_MAX);
        expired_at.into_iter().chain([silent_since + self.silence_max(oldest)]).min()
    }

    pub fn handle_timeout(&mut self, now: Instant) -> Option<Alarm> {
        self.poll_timeout().filter(|&due| due <= now)?;
        if !std::mem::replace(&mut self.down, true) {
            return Some(Alarm::Down);
        }
        self.closes = (self.closes + 1).min(SILENCE_DOUBLINGS_MAX);
        Some(Alarm::Close)
    }

    /// Whether one more packet may be queued behind those that are offered.
    fn is_wide_enough(&self, now: Instant, offered_bytes: usize) -> bool {
        if self.width.is_known(now) {
            return self.questions.len() < 2 || self.width.crossing(offered_bytes) < self.idle_rtt + JAM_TIME;
        }
        let Some(further_cuts) = self.cut_offers.checked_sub(1) else { return true };
        let timed = self.questions.iter().filter(|question| question.bytes >= TIMED_BYTES_MIN);
        timed.count() < (PACKETS_AFTER_CUT >> further_cuts).max(1)
    }

    /// Until the next alarm.
    fn silence_max(&self, oldest: &Question) -> Duration {
        if !self.down {
            return self.patience() + 2 * self.width.crossing(oldest.bytes);
        }
        let crossing = Duration::from_secs_f64(oldest.weight_bytes() as f64 / SLOWEST_BYTES_PER_S);
        let silence = (SILENCE_BEFORE_CLOSE * (1 << self.closes)).max(4 * self.patience()).max(2 * self.dial_time);
        silence + crossing * (1 << self.cut_offers)
    }

    /// How long an answer may take before the link counts as down.
    fn patience(&self) -> Duration {
        self.rtt.map_or(2 * self.idle_rtt + JITTER, |rtt| rtt.smoothed + (4 * rtt.deviation).max(JITTER))
    }
}

impl Question {
    fn weight_bytes(&self) -> usize {
        self.packet.map_or(0, |_| self.bytes.max(PACKET_WEIGHT_BYTES_MIN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pings once on a new connection. Returns whether the link waited for the answer.
    fn ping(link: &mut Link, now: &mut Instant, round_trip: Duration) -> bool {
        link.set_connected(true);
        link.ask(*now, None, 0);
        *now += round_trip;
        let closed = std::iter::from_fn(|| link.handle_timeout(*now)).any(|alarm| matches!(alarm, Alarm::Close));
        !closed && link.handle_answer(*now, None, Link::EMPTY)
    }

    #[test]
    fn a_link_that_has_become_much_slower_is_heard_again() {
        let (mut link, mut now) = (Link::new(), Instant::START);
        assert!(ping(&mut link, &mut now, Duration::from_millis(1)));
        let heard: Vec<bool> = (0..20).map(|_| ping(&mut link, &mut now, Duration::from_millis(600))).collect();
        assert_eq!(heard[..2], [false; 2]);
        assert_eq!(heard[2..], [true; 18]);
    }
}
