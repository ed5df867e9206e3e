//! When a link is dialled over TCP: where QUIC gets no answer, and where a firewall lets less UDP through than TCP.
//!
//! A throttle looks like any narrow line, so only a trial tells them apart. TCP stays for as long as it carries clearly
//! more than QUIC did, and each trial that it loses puts off the next. But what QUIC did may be long past, so a stay is
//! short while TCP itself [has trouble](super::toil). The dialler decides alone, by what it sends and by what comes back.
//! This does no IO.

use std::time::{Duration, Instant};

use crate::TransportKind;
use crate::quic::Totals;
use crate::select::toil::{Toil, Trouble};
use crate::tcp::black_hole::Progress;

/// QUIC may go unanswered for this long before TCP is dialled too. Where both get through, QUIC stays.
const PATIENCE: Duration = Duration::from_millis(250);
/// Likewise once QUIC has worked. Silence is then likely an outage, and most are shorter.
const LONG_PATIENCE: Duration = Duration::from_secs(3);
/// Between dials over QUIC while the link is on TCP. The pause doubles with each.
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(250);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(64);
/// A connection is judged this often, or once in so many round trips.
const PERIOD_MIN: Duration = Duration::from_secs(1);
const PERIOD_RTTS: u32 = 8;
/// A trial begins at this strain. A period in which the window was cut with no queue, as at a policer, adds a quarter, and
/// so does one that lost many of the far end's packets. One in which a queue stood adds little, since any full line has
/// that. Other periods take a quarter away.
const STRAIN_MAX: u32 = 64;
const STRAIN_OF_CUTS: u32 = STRAIN_MAX / 4;
const STRAIN_OF_QUEUE: u32 = 1;
/// Many is over this part of them, for all their parity, and more than so few.
const MISSED_ONE_IN: u64 = 4;
const MISSED_BY_CHANCE: u64 = 3;
/// The end of a connection counts as cuts do, if it has lost this much more than it ever delivered, or if neither it nor the
/// one before has lasted a period without strain.
const STALL_BYTES_MIN: usize = 4 << 10;
/// In each so many periods of a trial, TCP has to carry this many times QUIC's best rate under strain.
const TRIAL_PERIODS: u32 = 4;
const GAIN_MIN: f64 = 1.5;
/// If QUIC's best was less than this, the mesh may have no more to send over TCP either. TCP then also wins by being
/// answered that much more often, and keeps the link for all of its stay.
const TRICKLE_BYTES_PER_S: f64 = 16e3;
/// QUIC is tried again after so many periods, however well TCP does.
const STAY_PERIODS: u32 = 32;
/// A stay ends after so many if TCP has had trouble since it began, and after the second number if its trouble has grown.
const TROUBLED_PERIODS_MAX: u32 = 96;
const WORSENED_PERIODS_MAX: u32 = 16;
/// In its first so many periods after that stay, QUIC has to get this part of the answers that TCP did, or TCP is back at once.
const PROBATION_PERIODS: u32 = 16;
const PROBATION_ONE_IN: f64 = 3.0;
/// Each trial that TCP wins doubles that stay, and each that it loses doubles the strain that the next one takes.
const DOUBLINGS_MAX: u32 = 5;
/// Until its outcome is forgotten.
const TRIAL_MEMORY: Duration = Duration::from_secs(3600);

/// For the connections that we dial to one neighbour.
#[derive(Default)]
pub(crate) struct Fallback {
    state: State,
    strain: u32,
    /// The most that QUIC has delivered in a second since the strain began.
    quic_bytes_per_s: f64,
    period: Duration,
    /// Whether the connection would add strain by ending now.
    is_stalled: bool,
    /// Connections over QUIC since one last had a period without strain.
    unproven_connections: u32,
    /// Since the strain began, or the trial.
    answers: Answers,
    /// Whether there has been one in this period.
    is_answered: bool,
    /// While QUIC is on probation.
    tcp_answers_per_s: Option<f64>,
    trial: Option<Trial>,
    toil: Toil,
    tried_at: Option<Instant>,
    /// Trials in a row that TCP has won, or has lost.
    wins: u32,
    losses: u32,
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
    is_won: bool,
    quic_answers_per_s: f64,
    is_answered_better: bool,
    /// When it was first judged.
    trouble: Trouble,
}

/// Frames from the far end, which show that both directions work.
#[derive(Default)]
struct Answers {
    count: u32,
    since: Option<Instant>,
}

impl Fallback {
    /// What to dial with, in that order.
    pub fn dial(&mut self, now: Instant) -> &'static [TransportKind] {
        if std::mem::take(&mut self.is_stalled) {
            self.add_strain(now, STRAIN_OF_CUTS);
        }
        self.judge_probation(now);
        self.judge_trial(now);
        let both_from = match self.state {
            State::Dialling(both_from) => both_from,
            _ if self.trial.is_some() => now + self.period,
            State::OnTcp(..) => now,
            State::OnQuic(..) => now + LONG_PATIENCE,
            _ => now + PATIENCE,
        };
        self.state = State::Dialling(both_from);
        match self.trial {
            _ if now >= both_from => &[TransportKind::Quic, TransportKind::Tcp],
            Some(_) => &[TransportKind::Tcp],
            None => &[TransportKind::Quic],
        }
    }

    pub fn handle_connected(&mut self, now: Instant, transport: TransportKind) {
        self.state = match transport {
            TransportKind::Tcp => {
                self.toil.handle_connected();
                State::OnTcp(now, RETRY_PAUSE_MIN)
            }
            TransportKind::Quic => {
                (self.trial, self.unproven_connections) = (None, self.unproven_connections.saturating_add(1));
                self.is_answered = false;
                if self.answers.since.is_none() {
                    self.answers = Answers::starting(now);
                }
                State::OnQuic(now, Totals::default())
            }
        };
    }

    pub fn handle_answer(&mut self) {
        (self.answers.count, self.is_answered) = (self.answers.count.saturating_add(1), true);
    }

    /// For each frame that goes over TCP. Returns whether to dial over QUIC, which replaces the connection if it answers.
    pub fn handle_tcp_send(&mut self, now: Instant, progress: impl FnOnce() -> Progress) -> bool {
        if self.trial.is_some() {
            self.toil.look(now, progress);
        }
        self.judge_trial(now);
        match (&self.trial, &self.state) {
            (None, &State::OnTcp(due, pause)) if due <= now => {
                self.state = State::OnTcp(now + pause, RETRY_PAUSE_MAX.min(2 * pause));
                true
            }
            _ => false,
        }
    }

    /// For each frame that goes over QUIC. Returns whether to end the connection for a trial of TCP.
    pub fn handle_quic_send(&mut self, now: Instant, totals: Totals) -> bool {
        self.period = PERIOD_MIN.max(PERIOD_RTTS * totals.round_trip);
        self.is_stalled =
            totals.sent_bytes >= 2 * totals.delivered_bytes + STALL_BYTES_MIN || self.unproven_connections > 1;
        let State::OnQuic(judged_at, before) = self.state else { return false };
        let is_policed = is_policed(before, totals);
        self.is_stalled |= is_policed;
        let elapsed = (now - judged_at).max(PERIOD_MIN);
        let bytes_per_s = (totals.delivered_bytes - before.delivered_bytes) as f64 / elapsed.as_secs_f64();
        self.quic_bytes_per_s = if self.strain == 0 { bytes_per_s } else { self.quic_bytes_per_s.max(bytes_per_s) };
        if self.judge_probation(now) {
            return true;
        }
        // A silent spell counts for nothing: it is an outage, or the connection is soon given up.
        if now < judged_at + self.period || totals.rounds == before.rounds {
            return false;
        }
        self.state = State::OnQuic(now, totals);
        let is_answered = std::mem::take(&mut self.is_answered);
        if is_policed {
            self.add_strain(now, STRAIN_OF_CUTS)
        } else if 2 * (totals.queued_rounds - before.queued_rounds) > totals.rounds - before.rounds {
            self.unproven_connections = 0;
            self.add_strain(now, STRAIN_OF_QUEUE)
        } else {
            // The handshake alone makes a round.
            if is_answered {
                (self.strain, self.unproven_connections) = (self.strain.saturating_sub(STRAIN_OF_CUTS), 0);
            }
            false
        }
    }

    /// Returns whether a trial begins.
    fn add_strain(&mut self, now: Instant, strain: u32) -> bool {
        if self.tried_at.is_some_and(|at| now >= at + TRIAL_MEMORY) {
            (self.wins, self.losses) = (0, 0);
        }
        if self.strain == 0 && self.tcp_answers_per_s.is_none() {
            self.answers = Answers::starting(now);
        }
        // Once TCP has won, a queue is as telling as cuts are.
        self.strain += if self.wins > 0 { STRAIN_OF_CUTS } else { strain };
        let is_due = self.strain >= STRAIN_MAX << self.losses;
        if is_due {
            self.begin_trial(now);
        }
        is_due
    }

    /// Returns whether a trial begins.
    fn judge_probation(&mut self, now: Instant) -> bool {
        let Some((tcp_answers_per_s, since)) = self.tcp_answers_per_s.zip(self.answers.since) else { return false };
        if now >= since + PROBATION_PERIODS * self.period {
            self.tcp_answers_per_s = None;
            return false;
        }
        let has_failed = now >= since + self.period && PROBATION_ONE_IN * self.answers.per_s(now) < tcp_answers_per_s;
        if has_failed {
            self.begin_trial(now);
        }
        has_failed
    }

    fn begin_trial(&mut self, now: Instant) {
        let ends_at = now + (STAY_PERIODS << self.wins) * self.period;
        let quic_answers_per_s = std::mem::replace(&mut self.answers, Answers::starting(now)).per_s(now);
        let (is_won, is_answered_better, trouble) = Default::default();
        self.toil = Toil::default();
        self.trial = Some(Trial { ends_at, judged_at: now, is_won, quic_answers_per_s, is_answered_better, trouble });
        // It counts as lost until it is won, since it may end unjudged.
        (self.strain, self.tried_at, self.losses) = (0, Some(now), DOUBLINGS_MAX.min(self.losses + 1));
        (self.is_stalled, self.tcp_answers_per_s) = (false, None);
    }

    fn judge_trial(&mut self, now: Instant) {
        let periods = if self.toil.trouble() == Trouble::HeavyLoss { 1 } else { TRIAL_PERIODS };
        let is_due = |trial: &mut Trial| now >= trial.judged_at + periods * self.period;
        let Some(trial) = self.trial.take_if(is_due) else { return };
        let is_answered_better = trial.is_answered_better
            || self.quic_bytes_per_s < TRICKLE_BYTES_PER_S
                && self.answers.per_s(now) > GAIN_MIN * trial.quic_answers_per_s;
        // A new connection is given the whole of the last one's queue, so what is written says nothing.
        let bytes_per_s = self.toil.acknowledged_bytes() as f64 / (now - trial.judged_at).as_secs_f64();
        let is_won = is_answered_better || bytes_per_s > GAIN_MIN * self.quic_bytes_per_s;
        if !trial.is_won {
            (self.wins, self.losses) = if is_won { (DOUBLINGS_MAX.min(self.wins + 1), 0) } else { (0, self.losses) };
        }
        let present = self.toil.take_trouble();
        let trouble = if trial.is_won { trial.trouble } else { present };
        let periods_max = if present > trouble { WORSENED_PERIODS_MAX } else { TROUBLED_PERIODS_MAX };
        // QUIC does far better under heavy loss once it has learnt that, so TCP has to win again and again.
        let periods_max =
            if present == Trouble::HeavyLoss { periods_max.min(TRIAL_PERIODS << self.wins >> 1) } else { periods_max };
        let is_stale = present > Trouble::None && self.tried_at.is_some_and(|at| now >= at + periods_max * self.period);
        if is_won && now < trial.ends_at && !is_stale {
            self.trial = Some(Trial { judged_at: now, is_won, is_answered_better, trouble, ..trial });
        } else if is_won {
            self.tcp_answers_per_s = Some(std::mem::take(&mut self.answers).per_s(now));
        }
    }
}

impl Answers {
    fn starting(now: Instant) -> Answers {
        Answers { count: 0, since: Some(now) }
    }

    fn per_s(&self, now: Instant) -> f64 {
        f64::from(self.count) / PERIOD_MIN.max(now - self.since.unwrap_or(now)).as_secs_f64()
    }
}

/// Whether either direction has lost packets as it would at a policer.
fn is_policed(before: Totals, after: Totals) -> bool {
    let sent = after.oncoming.sent - before.oncoming.sent;
    let missed = sent.saturating_sub(after.oncoming.arrived - before.oncoming.arrived);
    after.cuts_without_queue > before.cuts_without_queue
        || !after.is_tiny && missed > MISSED_BY_CHANCE.max(sent / MISSED_ONE_IN)
}

#[cfg(test)]
mod tests {
    use super::TransportKind::{Quic, Tcp};
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Of a connection that carries so much in each second.
    fn carried(bytes_per_s: u64, seconds: u32) -> impl FnOnce() -> Progress {
        move || Progress { acknowledged_bytes: bytes_per_s * u64::from(seconds), ..Progress::default() }
    }

    /// The transport in each second of twenty minutes. QUIC delivers a megabyte in each.
    fn transports(cuts_without_queue: u32, queued_rounds: u32, tcp_bytes_per_s: u64) -> Vec<TransportKind> {
        let (start, mut fallback) = (Instant::now(), Fallback::default());
        let (mut transport, mut totals) = (Quic, Totals::default());
        fallback.handle_connected(start, transport);
        let play = |second| {
            let now = start + second * SECOND;
            (totals.delivered_bytes, totals.rounds) = (totals.delivered_bytes + 1_000_000, totals.rounds + 10);
            totals.cuts_without_queue += cuts_without_queue;
            totals.queued_rounds += queued_rounds;
            let next = match transport {
                Quic if fallback.handle_quic_send(now, totals) => fallback.dial(now)[0],
                Tcp if fallback.handle_tcp_send(now, carried(tcp_bytes_per_s, totals.rounds / 10)) => Quic,
                _ => return transport,
            };
            fallback.handle_connected(now, next);
            totals = Totals::default();
            std::mem::replace(&mut transport, next)
        };
        (1..=1200).map(play).collect()
    }

    fn seconds_on_tcp(transports: &[TransportKind]) -> usize {
        transports.iter().filter(|&&transport| transport == Tcp).count()
    }

    #[test]
    fn behind_a_policer_a_link_is_soon_and_mostly_on_tcp() {
        let transports = transports(1, 0, 20_000_000);
        assert!(transports[4] == Tcp && seconds_on_tcp(&transports) > 1100, "{}", seconds_on_tcp(&transports));
    }

    #[test]
    fn behind_a_shaper_it_takes_longer() {
        let transports = transports(0, 10, 20_000_000);
        assert!(transports[64] == Tcp && seconds_on_tcp(&transports) > 1000, "{}", seconds_on_tcp(&transports));
    }

    #[test]
    fn a_line_that_is_as_full_over_tcp_loses_little_to_trials_and_a_free_one_nothing() {
        let seconds =
            [(1, 0), (0, 10), (0, 3)].map(|(cuts, queued)| seconds_on_tcp(&transports(cuts, queued, 1_200_000)));
        assert_eq!(seconds, [52, 16, 0]);
    }

    #[test]
    fn tcp_is_dialled_too_once_quic_has_gone_unanswered_and_at_once_the_next_time() {
        let (start, mut fallback) = (Instant::now(), Fallback::default());
        assert_eq!([start, start + PATIENCE].map(|now| fallback.dial(now)), [&[Quic][..], &[Quic, Tcp]]);
        fallback.handle_connected(start + PATIENCE, Tcp);
        let minute = (1000..61_000).map(|ms| start + Duration::from_millis(ms));
        assert_eq!(minute.filter(|&now| fallback.handle_tcp_send(now, Progress::default)).count(), 8);
        assert_eq!(fallback.dial(start + 61 * SECOND), [Quic, Tcp]);
    }

    #[test]
    fn a_link_that_has_worked_over_quic_waits_out_an_outage_and_then_dials_tcp_too() {
        let (start, mut fallback) = (Instant::now(), Fallback::default());
        fallback.handle_connected(start, Quic);
        assert_eq!((0..40).position(|tenths| fallback.dial(start + tenths * SECOND / 10) == [Quic, Tcp]), Some(30));
    }

    #[test]
    fn a_policer_on_the_way_back_alone_brings_a_trial_and_light_loss_there_none() {
        let first_trial = |arrived| {
            let (start, mut fallback, mut totals) = (Instant::now(), Fallback::default(), Totals::default());
            fallback.handle_connected(start, Quic);
            (1..100).find(|&second| {
                totals.rounds += 10;
                totals.oncoming.sent += 100;
                totals.oncoming.arrived += arrived;
                fallback.handle_quic_send(start + second * SECOND, totals)
            })
        };
        assert_eq!([50, 90].map(first_trial), [Some(4), None]);
    }

    /// A handshake gets through whenever it is tried, and each connection over QUIC is given up unanswered a second later.
    #[test]
    fn a_link_with_little_to_send_stays_on_tcp_while_quic_carries_only_handshakes() {
        let (start, mut fallback, mut transport) = (Instant::now(), Fallback::default(), Quic);
        fallback.handle_connected(start, transport);
        let play = |second| {
            let now = start + second * SECOND;
            let next = if transport == Quic {
                fallback.handle_quic_send(now, Totals { sent_bytes: 3000, delivered_bytes: 2400, ..Totals::default() });
                fallback.dial(now)[0]
            } else {
                fallback.handle_answer();
                if !fallback.handle_tcp_send(now, carried(200, second)) {
                    return Tcp;
                }
                Quic
            };
            fallback.handle_connected(now, next);
            std::mem::replace(&mut transport, next)
        };
        let seconds = seconds_on_tcp(&Vec::from_iter((1..=1200).map(play)));
        assert!(seconds > 1170, "{seconds}");
    }

    #[test]
    fn quic_gets_a_link_back_from_tcp_only_if_it_is_answered_about_as_well() {
        let last_minute_on_tcp = |quic_answers| {
            let (start, mut fallback, mut transport) = (Instant::now(), Fallback::default(), Quic);
            let mut totals = Totals::default();
            fallback.handle_connected(start, transport);
            let play = |second| {
                let now = start + second * SECOND;
                totals.rounds += 1;
                totals.cuts_without_queue += u32::from(second < 5);
                (0..if transport == Tcp { 100 } else { quic_answers }).for_each(|_| fallback.handle_answer());
                let next = match transport {
                    Quic if fallback.handle_quic_send(now, totals) => fallback.dial(now)[0],
                    Tcp if fallback.handle_tcp_send(now, carried(1000, totals.rounds)) => Quic,
                    _ => return transport,
                };
                fallback.handle_connected(now, next);
                totals = Totals::default();
                std::mem::replace(&mut transport, next)
            };
            seconds_on_tcp(&Vec::from_iter((1..=180).map(play))[120..])
        };
        assert_eq!([2, 90].map(last_minute_on_tcp), [60, 0]);
    }

    /// UDP is policed until 600 s, by when a stay on TCP lasts for over 500.
    #[test]
    fn a_link_whose_policer_has_gone_soon_leaves_a_tcp_that_has_trouble() {
        let back_after = |resent_bytes, unsent_bytes, trouble_from| {
            let (start, mut fallback, mut transport) = (Instant::now(), Fallback::default(), Quic);
            let (mut totals, mut progress) = (Totals::default(), Progress::default());
            fallback.handle_connected(start, transport);
            let is_back = |&second: &u32| {
                let (now, has_trouble) = (start + second * SECOND, u64::from(second >= trouble_from));
                totals.rounds += 1;
                totals.cuts_without_queue += u32::from(second < 600);
                progress.acknowledged_bytes += 30_000;
                progress.resent_bytes += resent_bytes * has_trouble;
                progress.unsent_bytes = unsent_bytes * has_trouble;
                transport = match transport {
                    Quic if fallback.handle_quic_send(now, totals) => fallback.dial(now)[0],
                    Tcp if fallback.handle_tcp_send(now, || progress) => Quic,
                    _ => return second > 600 && transport == Quic,
                };
                fallback.handle_connected(now, transport);
                (totals, progress) = Default::default();
                false
            };
            (1..).find(is_back).unwrap() - 600
        };
        let seconds = [back_after(3000, 0, 600), back_after(0, 9000, 600), back_after(1500, 0, 0), back_after(0, 0, 0)];
        assert!(matches!(seconds, [..10, ..10, ..100, 400..1100]), "{seconds:?}");
    }

    /// QUIC has yet to learn the loss, so TCP does carry more.
    #[test]
    fn a_link_that_loses_much_over_tcp_too_is_soon_back_on_quic() {
        let (start, mut fallback) = (Instant::now(), Fallback::default());
        fallback.handle_connected(start, Quic);
        let totals = |second| Totals { rounds: second, cuts_without_queue: second, ..Totals::default() };
        let left = (1..).find(|&second| fallback.handle_quic_send(start + second * SECOND, totals(second))).unwrap();
        fallback.handle_connected(start + left * SECOND, Tcp);
        let progress = |bytes| Progress { acknowledged_bytes: 5 * bytes, resent_bytes: bytes, ..Progress::default() };
        let is_back = |&second: &u32| {
            fallback.handle_tcp_send(start + (left + second) * SECOND, || progress(3000 * u64::from(second)))
        };
        assert_eq!((0..).find(is_back), Some(4));
    }

    #[test]
    fn connections_that_carry_nothing_bring_a_trial_which_does_not_need_tcp_to_be_open() {
        let (now, mut fallback) = (Instant::now(), Fallback::default());
        let dials = [(); 4].map(|()| {
            fallback.handle_connected(now, Quic);
            fallback.handle_quic_send(now, Totals { sent_bytes: 20_000, delivered_bytes: 1500, ..Totals::default() });
            fallback.dial(now)[0]
        });
        assert_eq!((dials, fallback.dial(now + SECOND)), ([Quic, Quic, Quic, Tcp], &[Quic, Tcp][..]));
    }
}
