//! Books each crossing of a link, so that one class never has more than its rate due on any.

use std::collections::HashMap;
use std::time::Duration;

use scree_base::{Instant, NodeId};

use super::graph::Hop;
use super::tuning::SLACK;
use crate::wire::Stop;

/// Bookings of a link follow each other. So a packet on the same path as the last, and no sooner than the class's
/// rate allows, never gets a longer timetable.
#[derive(Debug, Default)]
pub struct Calendar {
    /// Each way of a link is booked until then.
    free_at: HashMap<Hop, Instant>,
    /// How many were left when the past ones were last removed.
    swept_len: usize,
}

impl Calendar {
    /// Books `length` on each hop there and back, and returns the stops. If they would end more than `span_max` from
    /// now, it books nothing.
    pub fn book(
        &mut self,
        now: Instant,
        origin: NodeId,
        path: &[(Hop, Duration)],
        length: Duration,
        span_max: Duration,
    ) -> Option<Vec<Stop>> {
        let nodes: Vec<NodeId> = [origin].into_iter().chain(path.iter().map(|(hop, _)| hop.to)).collect();
        let back = path.iter().zip(&nodes).map(|(&(hop, allowance), &to)| (Hop { to, ..hop }, allowance));
        let (mut at, mut bookings) = (now, Vec::with_capacity(2 * path.len()));
        for (hop, allowance) in path.iter().copied().chain(back.rev()) {
            let turning = if bookings.len() == path.len() { SLACK } else { Duration::ZERO };
            let start = self.free_at.get(&hop).map_or(at + turning, |&free_at| free_at.max(at + turning));
            bookings.push((hop, start));
            at = start + allowance;
        }
        if at > now + span_max {
            return None;
        }
        self.sweep(now);
        self.free_at.extend(bookings.iter().map(|&(hop, start)| (hop, start + length)));

        let ms = |at: Instant| (at - now).as_millis() as u16;
        let start = |leg: usize| ms(bookings.get(leg).map_or(at, |&(_, start)| start));
        let stop = |(index, node)| Stop { node, forward_ms: start(index), back_ms: start(bookings.len() - index) };
        Some(nodes.into_iter().enumerate().map(stop).collect())
    }

    fn sweep(&mut self, now: Instant) {
        if self.free_at.len() > 2 * self.swept_len {
            self.free_at.retain(|_, free_at| now < *free_at);
            self.swept_len = self.free_at.len();
        }
    }
}
