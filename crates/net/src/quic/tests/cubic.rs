//! A TCP flow with a backlog, by RFC 9438.

use std::collections::VecDeque;
use std::time::Instant;

pub(super) const SEGMENT_BYTES: usize = 1448;

/// Its sizes are in segments.
pub(super) struct Cubic {
    window: f64,
    reno: f64,
    /// When it was last cut, and from what.
    cut: Option<(Instant, f64)>,
    /// When each is heard of, when it was sent, and whether it has arrived.
    flying: VecDeque<(Instant, Instant, bool)>,
    pub delivered_bytes: usize,
}

impl Cubic {
    pub fn new() -> Cubic {
        Cubic { window: 10.0, reno: 0.0, cut: None, flying: VecDeque::new(), delivered_bytes: 0 }
    }

    pub fn next_at(&self) -> Option<Instant> {
        self.flying.front().map(|&(at, ..)| at)
    }

    /// `send` returns when the segment is heard of, and whether it arrives.
    pub fn advance(&mut self, now: Instant, mut send: impl FnMut() -> (Instant, bool)) {
        while let Some((_, sent, has_arrived)) = self.flying.pop_front_if(|(at, ..)| *at <= now) {
            self.delivered_bytes += if has_arrived { SEGMENT_BYTES } else { 0 };
            match self.cut {
                Some((at, _)) if sent <= at => {}
                _ if !has_arrived => {
                    let is_yielding = self.cut.is_some_and(|(_, before)| self.window < before);
                    self.cut = Some((now, self.window * if is_yielding { 0.85 } else { 1.0 }));
                    [self.window, self.reno] = [0.7 * self.window; 2];
                }
                None => self.window += 1.0,
                Some((at, full)) => {
                    let target = full + 0.4 * ((now - at).as_secs_f64() - (full * 0.75).cbrt()).powi(3);
                    self.reno += 0.53 / self.window;
                    self.window = self.reno.max(self.window + (target / self.window - 1.0).clamp(0.0, 0.5));
                }
            }
        }
        while (self.flying.len() as f64) < self.window {
            let (at, arrives) = send();
            self.flying.push_back((at, now, arrives));
        }
    }
}
