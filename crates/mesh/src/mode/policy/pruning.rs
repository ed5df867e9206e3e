//! Pruned flooding, for a path that only flooding finds and whose links share their lines.
//!
//! Corrupt relays can lead it astray, so it is no substitute for flooding. It opens the turn that follows flooding's, on
//! that turn's credit, and so adds nothing to the longest stall or to the wait for flooding.

use super::{History, Layer, Policy, Progress, RouterPolicy, Turn};
use crate::scheduled::tuning::{BEHIND, FLOODING_MAX, PRUNED_CREDIT_RTTS, PRUNED_GAIN, ROUTER_CREDIT};

#[derive(Debug, Default)]
pub struct Pruning {
    /// For the router and the scheduled mode: it has used up their credit, so their next turn is all their own.
    is_owed: [bool; 2],
}

impl Pruning {
    /// Its bar, if it opens the turn that this layer begins now. The scheduled mode needs all of its credit to warm up,
    /// and gives way only to pruning that has worked.
    pub fn poll_opening(&mut self, layer: Layer, history: &mut History) -> Option<f64> {
        let lessons = &mut history.lessons;
        if std::mem::take(self.is_owed.get_mut(layer as usize)?) {
            return None;
        }
        let has_worked = std::mem::take(&mut lessons.pruned_rate) > 0.0;
        let is_due = !lessons.is_cut_off && !lessons.favours_router && (has_worked || layer == Layer::Fast);
        let flooding_rate = lessons.flooding_rate.filter(|_| is_due)?;
        Some(RouterPolicy.bar(history).max(PRUNED_GAIN * flooding_rate))
    }

    /// Whether the turn's own layer is to have the rest of it.
    pub fn poll_end(&mut self, turn: &Turn, progress: &Progress, history: &mut History) -> bool {
        let credit = ROUTER_CREDIT.max(PRUNED_CREDIT_RTTS * progress.flooding_rtt.unwrap_or_default());
        let is_spent = turn.debt >= credit.min(turn.credit);
        let is_over = is_spent || turn.length >= FLOODING_MAX || turn.time_caught_up > BEHIND;
        if is_over {
            let rate = turn.flooded_bytes as f64 / turn.length.as_secs_f64();
            history.lessons.pruned_rate = if is_spent && rate < turn.bar { 0.0 } else { rate };
            self.is_owed[turn.layer as usize] = turn.debt > BEHIND;
        }
        is_over
    }
}
