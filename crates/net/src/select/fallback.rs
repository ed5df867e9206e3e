//! When a link is dialled over TCP: where QUIC gets no answer, and where a firewall lets less UDP through than TCP.
//!
//! A throttle looks like any narrow line, so only a trial tells them apart. TCP stays for as long as it carries clearly
//! more than QUIC did, and each trial puts off the next. The dialler decides alone, and this does no IO.

use std::time::{Duration, Instant};

use crate::Carrier;
use crate::quic::Totals;

/// QUIC may go unanswered for this long before TCP is dialled too. Where both get through, QUIC stays.
const PATIENCE: Duration = Duration::from_millis(250);
/// Between dials over QUIC while the link is on TCP. The pause doubles with each.
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(250);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(64);
/// A connection is judged this often, or once in so many round trips.
const PERIOD_MIN: Duration = Duration::from_secs(1);
const PERIOD_RTTS: u32 = 16;
/// A trial begins at this strain. A period in which the window was cut with no queue, as at a policer, adds a quarter. One
/// in which a queue stood adds little, since any full line has that. Other periods take as much away.
const STRAIN_MAX: u32 = 64;
const STRAIN_OF_CUTS: u32 = STRAIN_MAX / 4;
const STRAIN_OF_QUEUE: u32 = 1;
/// The end of a connection counts as cuts do, if it has lost this much more than it ever delivered.
const STALL_BYTES_MIN: usize = 4 << 10;
/// In each so many periods of a trial, TCP has to carry this many times QUIC's best rate under strain.
const TRIAL_PERIODS: u32 = 4;
const GAIN_MIN: f64 = 1.5;
/// QUIC is tried again after so many periods, however well TCP does.
const STAY_PERIODS: u32 = 32;
/// Each trial doubles that stay and the strain that the next one takes, unless it was longer ago than this.
const DOUBLINGS_MAX: u32 = 5;
const TRIAL_MEMORY: Duration = Duration::from_secs(3600);

/// For the connections that we dial to one neighbour.
#[derive(Default)]
pub(crate) struct Fallback {
    state: State,
    strain: u32,
    /// The most that QUIC has delivered in a second since the strain began.
    quic_bytes_per_s: f64,
    period: Duration,
    trial: Option<Trial>,
    /// The doublings, with the time of the latest.
    doublings: Option<(u32, Instant)>,
}

#[derive(Default)]
enum State {
    #[default]
    Unused,
    /// TCP is dialled too from then on.
    Dialling(Instant),
    /// When it was last judged, and its totals then.
    OnQuic(Instant, Totals),
    /// When QUIC is next dialled, and the pause after that.
    OnTcp(Instant, Duration),
}

struct Trial {
    ends_at: Instant,
    judged_at: Instant,
    sent_bytes: usize,
}

impl Fallback {
    /// What to dial with, in that order.
    pub fn dial(&mut self, now: Instant) -> &'static [Carrier] {
        self.judge_trial(now);
        let both_from = match self.state {
            State::Dialling(both_from) => both_from,
            _ if self.trial.is_some() => now + self.period,
            State::OnTcp(..) => now,
            State::Unused | State::OnQuic(..) => now + PATIENCE,
        };
        self.state = State::Dialling(both_from);
        match self.trial {
            _ if now >= both_from => &[Carrier::Quic, Carrier::Tcp],
            Some(_) => &[Carrier::Tcp],
            None => &[Carrier::Quic],
        }
    }

    pub fn handle_connected(&mut self, now: Instant, carrier: Carrier) {
        self.state = match carrier {
            Carrier::Tcp => State::OnTcp(now, RETRY_PAUSE_MIN),
            Carrier::Quic => {
                self.trial = None;
                State::OnQuic(now, Totals::default())
            }
        };
    }

    /// For each frame that goes over TCP. Returns whether to dial over QUIC, which replaces the connection if it answers.
    pub fn handle_tcp_send(&mut self, now: Instant, bytes: usize) -> bool {
        self.judge_trial(now);
        match (&mut self.trial, &self.state) {
            (Some(trial), _) => trial.sent_bytes += bytes,
            (None, &State::OnTcp(due, pause)) if due <= now => {
                self.state = State::OnTcp(now + pause, RETRY_PAUSE_MAX.min(2 * pause));
                return true;
            }
            (None, _) => {}
        }
        false
    }

    /// For each frame that goes over QUIC. Returns whether to end the connection for a trial of TCP.
    pub fn handle_quic_send(&mut self, now: Instant, totals: Totals) -> bool {
        self.period = PERIOD_MIN.max(PERIOD_RTTS * totals.round_trip);
        let State::OnQuic(judged_at, before) = self.state else { return false };
        // A silent spell counts for nothing: it is an outage, or the connection is soon given up.
        if now < judged_at + self.period || totals.rounds == before.rounds {
            return false;
        }
        self.state = State::OnQuic(now, totals);
        let bytes_per_s = (totals.delivered_bytes - before.delivered_bytes) as f64 / (now - judged_at).as_secs_f64();
        self.quic_bytes_per_s = if self.strain == 0 { bytes_per_s } else { self.quic_bytes_per_s.max(bytes_per_s) };
        if totals.cuts_without_queue > before.cuts_without_queue {
            self.add_strain(now, STRAIN_OF_CUTS)
        } else if 2 * (totals.queued_rounds - before.queued_rounds) > totals.rounds - before.rounds {
            self.add_strain(now, STRAIN_OF_QUEUE)
        } else {
            self.strain = self.strain.saturating_sub(STRAIN_OF_CUTS);
            false
        }
    }

    /// The machine has given up a connection over QUIC.
    pub fn handle_quic_stall(&mut self, now: Instant, totals: Totals) {
        if totals.sent_bytes >= 2 * totals.delivered_bytes + STALL_BYTES_MIN {
            self.add_strain(now, STRAIN_OF_CUTS);
        }
    }

    /// Returns whether a trial begins.
    fn add_strain(&mut self, now: Instant, strain: u32) -> bool {
        let doublings = self.doublings.filter(|&(_, at)| now < at + TRIAL_MEMORY).map_or(0, |(count, _)| count);
        self.strain += strain;
        if self.strain < STRAIN_MAX << doublings {
            return false;
        }
        let ends_at = now + (STAY_PERIODS << doublings) * self.period;
        self.trial = Some(Trial { ends_at, judged_at: now, sent_bytes: 0 });
        (self.strain, self.doublings) = (0, Some((DOUBLINGS_MAX.min(doublings + 1), now)));
        true
    }

    fn judge_trial(&mut self, now: Instant) {
        let Some(trial) = self.trial.take_if(|trial| now >= trial.judged_at + TRIAL_PERIODS * self.period) else {
            return;
        };
        let bytes_per_s = trial.sent_bytes as f64 / (now - trial.judged_at).as_secs_f64();
        let goes_on = bytes_per_s > GAIN_MIN * self.quic_bytes_per_s && now < trial.ends_at;
        self.trial = goes_on.then_some(Trial { judged_at: now, sent_bytes: 0, ..trial });
    }
}
