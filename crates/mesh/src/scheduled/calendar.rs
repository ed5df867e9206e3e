//! Books each crossing of a link, so that one class never has more than its rate due on any.

use std::collections::HashMap;
use std::time::Duration;

use rangemap::RangeSet;
use scree_base::{Instant, NodeId};

use super::graph::Hop;
use super::tuning::SLACK;
use crate::wire::Stop;

#[derive(Debug, Default)]
pub struct Calendar {
    booked: HashMap<Hop, RangeSet<Instant>>,
    /// How many hops were left when those with only past bookings were last removed.
    swept_len: usize,
}

impl Calendar {
    /// Books the first free `length` on each hop there and back, and returns the stops. If either way would take more than
    /// `way_max`, it books nothing.
    pub fn book(
        &mut self,
        now: Instant,
        origin: NodeId,
        path: &[(Hop, Duration)],
        length: Duration,
        way_max: Duration,
    ) -> Option<Vec<Stop>> {
        let nodes: Vec<NodeId> = [origin].into_iter().chain(path.iter().map(|(hop, _)| hop.to)).collect();
        let back = path.iter().zip(&nodes).map(|(&(hop, allowance), &to)| (Hop { to, ..hop }, allowance));
        let (mut at, mut bookings) = (now + SLACK, Vec::with_capacity(2 * path.len()));
        for (hop, allowance) in path.iter().copied().chain(back.rev()) {
            let start = self.first_free(hop, at, length);
            bookings.push((hop, start));
            at = start + allowance;
        }
        let turns_at = bookings[path.len()].1;
        if turns_at - (now + SLACK) > way_max || at - turns_at > way_max {
            return None;
        }
        at += SLACK;
        self.sweep(now);
        for &(hop, start) in &bookings {
            let booked = self.booked.entry(hop).or_default();
            while let Some(past) = booked.first().filter(|first| first.end <= now) {
                booked.remove(past.clone());
            }
            booked.insert(start..start + length);
        }

        let ms = |at: Instant| (at - now).as_millis() as u16;
        let start = |leg: usize| ms(bookings.get(leg).map_or(at, |&(_, start)| start));
        let stop = |(index, node)| Stop { node, forward_ms: start(index), back_ms: start(bookings.len() - index) };
        Some(nodes.into_iter().enumerate().map(stop).collect())
    }

    fn first_free(&self, hop: Hop, earliest: Instant, length: Duration) -> Instant {
        let Some(booked) = self.booked.get(&hop) else { return earliest };
        let later = earliest..earliest + Duration::MAX;
        booked.gaps(&later).find(|gap| gap.end - gap.start >= length).map_or(later.end, |gap| gap.start)
    }

    fn sweep(&mut self, now: Instant) {
        if self.booked.len() > 2 * self.swept_len {
            self.booked.retain(|_, booked| booked.last().is_some_and(|last| now < last.end));
            self.swept_len = self.booked.len();
        }
    }
}
