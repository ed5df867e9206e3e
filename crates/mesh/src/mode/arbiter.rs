//! Which layer sends. Only one does at a time: on a narrow path, two would each take the other for an attack.

use std::time::Duration;

use scree_base::Instant;

use super::history::History;
use super::policy::{FloodingPolicy, Handover, Policy, Pruning, Review, RouterPolicy, ScheduledPolicy};
use super::progress::{Monitor, Step};
use super::turn::Turn;
use super::widening::{Sweep, Width};
use super::{Layer, Progress};
use crate::flood::tuning::WINDOW_BYTES_MAX;
use crate::scheduled::tuning::{
    BEHIND, RATE_MIN, RATE_SHARE_OWED, ROUTER_CREDIT, SCHEDULED_CREDIT, SILENT, TRICKLE_RATE,
};

/// The fast router has the turn while the stream keeps up. While it is behind, the layers go round, and the first two are
/// held to the rate of the third, which no gang can lower.
#[derive(Debug)]
pub struct Arbiter {
    monitor: Monitor,
    turn: Turn,
    history: History,
    policies: Policies,
}

#[derive(Debug, Default)]
struct Policies {
    router: RouterPolicy,
    scheduled: ScheduledPolicy,
    flooding: FloodingPolicy,
    pruning: Pruning,
}

impl Default for Arbiter {
    fn default() -> Arbiter {
        Arbiter::new(Instant::START)
    }
}

impl Arbiter {
    pub fn new(now: Instant) -> Arbiter {
        let (turn, history, policies) = Default::default();
        let mut arbiter = Arbiter { monitor: Monitor::new(now), turn, history, policies };
        arbiter.hand_over(Handover::To(Layer::Fast));
        arbiter
    }

    pub fn layer(&self) -> Layer {
        if self.turn.is_pruned { Layer::Flooding } else { self.turn.layer }
    }

    pub fn is_pruning(&self) -> bool {
        self.turn.is_pruned
    }

    /// Whether the turn is this end's own, and not the far end's.
    pub fn is_leading(&self) -> bool {
        !self.turn.is_following
    }

    /// Whether data has waited for longer than the quickest path explains.
    pub fn is_overdue(&self) -> bool {
        self.monitor.is_overdue
    }

    /// Of a mesh of so many relays, for the fallback modes.
    pub fn width(&self, relays: usize) -> Width {
        self.history.lessons.widening.width(relays)
    }

    pub fn sweep(&self) -> Sweep {
        self.history.lessons.widening.sweep()
    }

    /// For a new one, from the leader before.
    pub fn inherit(&mut self, now: Instant, sweep: Sweep) {
        self.history.inherit(now, sweep);
    }

    /// The rate and the length that a turn of flooding is expected to have.
    pub fn flooding_outlook(&self) -> (f64, Duration) {
        (self.history.lessons.flooding_rate.unwrap_or(0.0), self.policies.flooding.expected_length())
    }

    /// What the router may have under way, once flooding has measured the mesh. It would take a backlog for a sign of
    /// a wide path, and leave a narrow one full for longer than its turn lasts.
    pub fn window_bytes(&self) -> Option<f64> {
        let (rate, rtt) = self.history.lessons.flooding_rate.zip(self.monitor.latest.flooding_rtt)?;
        Some(2.0 * rate.max(TRICKLE_RATE) * rtt.max(BEHIND).as_secs_f64() + self.turn.delivered_bytes as f64)
    }

    /// See [`History::has_recovered`].
    pub fn has_recovered(&self, now: Instant, since: Instant) -> bool {
        self.history.has_recovered(now, since)
    }

    /// Call it many times a second.
    pub fn observe(&mut self, now: Instant, progress: Progress) {
        let step = self.monitor.step(now, progress, self.history.lessons.flooding_rate.is_none());
        self.turn.count(step);
        self.history.count(step, &self.turn);
        if let Some(handover) = self.judge(step, &progress) {
            let has_flooded = self.turn.layer == Layer::Flooding;
            self.hand_over(self.without_needless_turn(handover, &progress));
            if has_flooded
                && step.is_behind
                && progress.has_choice
                && !progress.has_far_end_returned
                && let Some(bar) = self.policies.pruning.poll_opening(self.turn.layer, &mut self.history)
            {
                (self.turn.is_pruned, self.turn.bar) = (true, bar);
            }
        } else if self.layer() == Layer::Fast && self.turn.time_caught_up > 2 * BEHIND {
            self.relax(step);
        }
        self.follow(progress.far_layer);
    }

    /// The scheduled mode has found no honest path.
    pub fn handle_cut_off(&mut self) {
        if self.layer() == Layer::Scheduled && self.is_leading() {
            let handover = self.policies.scheduled.end(&self.turn, &mut self.history);
            self.hand_over(handover);
        }
    }

    fn judge(&mut self, step: Step, progress: &Progress) -> Option<Handover> {
        if self.turn.joint_debt >= Some(ROUTER_CREDIT + SCHEDULED_CREDIT) {
            return Some(Handover::To(Layer::Flooding));
        }
        if progress.has_far_end_returned && self.was_needless() {
            return Some(Handover::StandIn { credit: ROUTER_CREDIT, debt: Duration::ZERO });
        }
        let Arbiter { turn, history, policies, .. } = self;
        if turn.is_pruned {
            if !policies.pruning.poll_end(turn, progress, history) {
                return None;
            }
            let Turn { layer, skips_scheduled, debt, credit, joint_debt, record_rate, .. } = *turn;
            let (bar, backlog_bytes) = (policies.of(layer).bar(history), progress.backlog_bytes());
            *turn = Turn {
                layer,
                skips_scheduled,
                bar,
                debt,
                credit,
                joint_debt,
                backlog_bytes,
                record_rate,
                ..Turn::default()
            };
        }
        policies.of(turn.layer).judge(Review { step, progress, turn, history })
    }

    /// In a chain the scheduled mode has no path to find and no line to spare, so flooding proves all that it would,
    /// unless its window is too small. It is left for when the layer whose turn ends has failed.
    fn without_needless_turn(&self, handover: Handover, progress: &Progress) -> Handover {
        let is_delivering = self.turn.rate.get() >= RATE_MIN / 2.0 && progress.silence < SILENT;
        let flooding = self.history.lessons.flooding_rate.zip(progress.flooding_rtt);
        let has_room = flooding.is_none_or(|(rate, rtt)| rate * rtt.as_secs_f64() < WINDOW_BYTES_MAX as f64 / 2.0);
        match (handover, self.turn.layer) {
            _ if !(progress.is_chain && is_delivering && has_room) => handover,
            (Handover::To(Layer::Scheduled), Layer::Flooding) => {
                Handover::StandIn { credit: ROUTER_CREDIT, debt: Duration::ZERO }
            }
            (Handover::To(Layer::Scheduled), _) => Handover::To(Layer::Flooding),
            _ => handover,
        }
    }

    /// Whether the router has lost the turn although it did far better than the others have since.
    fn was_needless(&self) -> bool {
        let others_rate = self.turn.rate.get().max(RouterPolicy.bar(&self.history));
        self.layer() != Layer::Fast && self.is_leading() && others_rate < RATE_SHARE_OWED * self.turn.record_rate
    }

    /// The router keeps up.
    fn relax(&mut self, step: Step) {
        self.history.demand.add(step, step.offered_bytes);
        (self.turn.skips_scheduled, self.turn.was_renewed, self.turn.credit) = (false, false, ROUTER_CREDIT);
        if self.history.are_lessons_stale(step.now) {
            (self.history.lessons, self.policies) = Default::default();
            self.turn.bar = RouterPolicy.bar(&self.history);
        }
    }

    /// Both directions share the mesh, so the later layer has it. A scheduled turn that follows is still judged, or
    /// corrupt relays could starve one direction by serving the other.
    fn follow(&mut self, far_layer: Layer) {
        if far_layer > self.turn.layer || self.turn.is_following && far_layer != self.turn.layer {
            match self.turn.layer {
                _ if !self.turn.time_caught_up.is_zero() => {}
                Layer::Fast => {}
                Layer::Scheduled => self.history.lessons.scheduled_rate = self.turn.rate.get(),
                Layer::Flooding => self.history.lessons.flooding_rate = Some(self.turn.rate.get()),
            }
            self.turn.joint_debt.get_or_insert(self.turn.debt);
            self.hand_over(Handover::To(far_layer));
            self.turn.is_following = far_layer != Layer::Fast;
        }
    }

    fn hand_over(&mut self, handover: Handover) {
        let Arbiter { monitor, turn, history, policies } = self;
        if turn.layer == Layer::Flooding {
            history.lessons.unspread = Duration::ZERO;
        }
        let next = match handover {
            Handover::To(layer) => Turn { layer, credit: policies.of(layer).credit(history), ..Turn::default() },
            Handover::StandIn { credit, debt } => Turn { skips_scheduled: true, credit, debt, ..Turn::default() },
        };
        *turn = Turn {
            bar: policies.of(next.layer).bar(history),
            debt: next.debt + std::mem::take(&mut history.lessons.stall).min(next.credit / 2),
            joint_debt: turn.joint_debt.filter(|_| turn.layer.max(next.layer) < Layer::Flooding),
            backlog_bytes: monitor.latest.backlog_bytes(),
            record_rate: history.record_rate(),
            ..next
        };
    }
}

impl Policies {
    fn of(&mut self, layer: Layer) -> &mut dyn Policy {
        match layer {
            Layer::Fast => &mut self.router,
            Layer::Scheduled => &mut self.scheduled,
            Layer::Flooding => &mut self.flooding,
        }
    }
}

#[cfg(test)]
mod tests;
