//! A stream with nothing to send rests while its packets get through. It then sends just enough to show that it runs.
//!
//! Where packets are being lost it never rests, since the next message will need fresh paths.

use super::tuning::*;
use crate::wire::{ForwardingGraph, ms};

#[derive(Debug, Default)]
pub struct Rest {
    awake_until: f64,
    /// Between empty packets, while it rests.
    pause: Option<f64>,
}

impl Rest {
    pub fn pause(&self) -> Option<f64> {
        self.pause
    }

    /// There is data, or an answer is owed.
    pub fn handle_work(&mut self, now: f64) {
        self.awake_until = self.awake_until.max(now + REST_AFTER_WORK);
    }

    /// Under jitter some of the many packets of a waking stream are late too, and must not keep it awake.
    pub fn handle_late(&mut self, now: f64) {
        if self.pause.is_some() {
            self.handle_work(now);
        }
    }

    /// A packet is lost, or nothing is known of the mesh.
    pub fn handle_trouble(&mut self, now: f64) {
        self.awake_until = self.awake_until.max(now + REST_AFTER_TROUBLE);
    }

    /// Returns the pause until now.
    pub fn advance(&mut self, now: f64, rtt: f64) -> Option<f64> {
        let pause = ((REST_PATIENCE - rtt) / 2.0).min(REST_INTERVAL);
        let pause = Some(pause).filter(|&pause| now >= self.awake_until && pause > IDLE_INTERVAL);
        std::mem::replace(&mut self.pause, pause)
    }
}

/// Whether the far end's packet is one of a rest. Its margin then covers a pause.
pub fn is_shown_by(graph: &ForwardingGraph) -> bool {
    ms(graph.margin) > MARGIN_RTTS * ms(graph.rtt) + IDLE_INTERVAL
}
