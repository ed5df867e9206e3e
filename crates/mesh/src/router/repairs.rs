//! What is done for a block when one of its shards is in trouble.
//!
//! A *repeat* is a data shard that leaves again as it is, on another lane. It stays part of its block, and so costs a small
//! part of a resend. That makes it worth sending on a mere rumour, long before the block is likely to fall short.

use itertools::Itertools;

use super::Router;
use super::blocks::Pending;
use super::coding::chance_of_fewer;
use super::data::detour_bytes;
use super::flights::{Flight, Purpose};
use super::graph::Edge;
use super::tuning::*;
use crate::outbox::Outbox;

/// What a block still needs, and what may yet bring it.
struct Outlook {
    lack: usize,
    pending: Vec<Pending>,
    /// A shard that is due after this is far slower than the one in trouble, and is not waited for.
    soon: f64,
}

/// A shard that is to leave again, and the edges that it is to keep off.
struct Repeat {
    original: u64,
    avoided: Vec<Edge>,
}

impl Router {
    /// This shard is late or has stalled.
    pub(super) fn review_block(&mut self, serial: u64, outbox: &mut Outbox) {
        match self.choose_repeat(serial) {
            Some(_) => self.troubled.push(serial),
            None => self.give_up_if_hopeless(serial, outbox),
        }
    }

    /// This shard is said to have stalled or to be lost, by a report that is not believed.
    pub(super) fn handle_rumour(&mut self, serial: u64) {
        self.flights.by_serial.get_mut(&serial).into_iter().for_each(|flight| flight.is_rumoured = true);
        self.troubled.extend(self.choose_repeat(serial).map(|_| serial));
    }

    pub(super) fn send_repeats(&mut self, outbox: &mut Outbox) {
        for serial in std::mem::take(&mut self.troubled) {
            while self.choose_repeat(serial).and_then(|repeat| self.send_repeat(repeat, outbox)).is_some() {}
            self.give_up_if_hopeless(serial, outbox);
        }
    }

    /// The data shard of this one's block that is least likely to arrive, if a repeat is worth its bytes.
    fn choose_repeat(&self, serial: u64) -> Option<Repeat> {
        // A vast mesh's relays may share cores. A late shard has then waited for one, and more packets make that worse.
        self.flights.by_serial.get(&serial).filter(|flight| flight.shard.code.needed > 1 && !self.map.is_vast)?;
        let outlook @ Outlook { lack, pending, soon } = &self.outlook(serial)?;
        let is_doubted = |flight: &Flight| flight.is_stalled || flight.is_rumoured;
        let is_troubled = |shard: &&Pending| self.hope(shard.sendings[0], *soon).is_none_or(is_doubted);
        let mut misses = self.misses(outlook, is_doubted);
        let risk = chance_of_fewer(*lack, misses.iter().copied());
        let is_fit = |shard: &Pending| shard.has_part && shard.sendings.len() <= REPEATS_MAX && is_troubled(&shard);
        let fit = pending.iter().zip(&mut misses).filter(|(shard, _)| is_fit(shard));
        let (shard, miss) = fit.max_by_key(|(_, miss)| miss.to_bits())?;
        *miss *= self.budget.miss;
        let gain = risk - chance_of_fewer(*lack, misses.into_iter());
        (gain > REPEAT_GAINS_MIN[usize::from(self.lacks_room())]).then(|| {
            let sendings = pending.iter().filter(is_troubled).flat_map(|shard| &shard.sendings);
            let paths = sendings.filter_map(|serial| self.flights.by_serial.get(serial)).flat_map(|it| &it.path);
            Repeat { original: shard.sendings[0], avoided: paths.copied().collect() }
        })
    }

    fn send_repeat(&mut self, Repeat { original, avoided }: Repeat, outbox: &Outbox) -> Option<()> {
        let flight = self.flights.by_serial.get(&original)?;
        let (pieces, shard) = (flight.pieces.clone(), flight.shard);
        pieces.first().filter(|piece| piece.start >= outbox.cumulative_ack() && piece.end > outbox.through())?;
        self.lanes.mend(&self.map, &mut self.planner, self.stripes)?;
        // It is late already, so a sound lane is worth more than a quick one.
        let met = |path: &[Edge]| path.iter().filter(|edge| avoided.contains(edge)).count() as f64;
        let risk = |path: &[Edge]| self.path_risk(path) + PRIOR * met(path);
        let lane = self.lanes.paths().position_min_by_key(|path| risk(path).to_bits())?;
        let route = self.lanes.route(&self.map, &self.planner, lane, detour_bytes(shard, &pieces));
        let frames = route.path.len();
        self.blocks.repeat(original, self.next_serial);
        let bytes = self.send_shards(&[(Purpose::Data, route)], pieces, shard);
        self.budget.handle_data(bytes, 1, frames);
        self.line.headroom.spend(self.map.now, 0.0, bytes, self.budget.offer);
        self.traffic.resends += 1;
        Some(())
    }

    /// Then all data that the block lacks is sent again.
    fn give_up_if_hopeless(&mut self, serial: u64, outbox: &mut Outbox) {
        let Some(outlook) = self.outlook(serial) else { return };
        // A resend that will probably not be needed is parity.
        let borne = if self.lacks_room() { MISS_MAX } else { MISS_AWAITED };
        if chance_of_fewer(outlook.lack, self.misses(&outlook, |flight| flight.is_stalled).into_iter()) > borne {
            outlook.pending.into_iter().flat_map(|it| it.sendings).for_each(|shard| self.write_off(shard, outbox));
        }
    }

    fn outlook(&self, serial: u64) -> Option<Outlook> {
        let (flight, (lack, pending)) = (self.flights.by_serial.get(&serial)?, self.blocks.lack(serial));
        let soon = self.map.now.max(flight.sent_at + flight.expected) + SHARD_WAIT_RTTS * self.map.rtt;
        (lack > 0).then_some(Outlook { lack, pending, soon })
    }

    /// For each pending shard, the chance that none of its sendings arrives in time. No resend would be quicker than a repeat.
    fn misses(&self, Outlook { pending, soon, .. }: &Outlook, is_doubted: impl Fn(&Flight) -> bool) -> Vec<f64> {
        let miss = |(place, &serial): (usize, &u64)| {
            let hope = self.hope(serial, if place == 0 { *soon } else { f64::INFINITY });
            hope.map_or(1.0, |flight| if is_doubted(flight) { MISS_MAX } else { self.chance_of_loss(&flight.path) })
        };
        pending.iter().map(|shard| shard.sendings.iter().enumerate().map(miss).product()).collect()
    }

    /// That packet, if it is counted on and due before then.
    fn hope(&self, serial: u64, soon: f64) -> Option<&Flight> {
        self.flights
            .by_serial
            .get(&serial)
            .filter(|it| self.blocks.is_awaited(serial) && it.sent_at + it.expected < soon)
    }

    fn lacks_room(&self) -> bool {
        self.line.headroom.is_spent() || self.budget.line_wait() > RTT_FLOOR
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use scree_base::{Instant, NodeId, Topology};

    use super::super::{Feedback, Plan, Verdict};
    use super::*;
    use crate::wire::{Hop, Mac, Micros};

    /// A wide line and eight paths of one relay each, on which a twentieth of the shards has lately been missed.
    struct Bench {
        router: Router,
        outbox: Outbox,
        now: Instant,
    }

    impl Bench {
        fn new() -> Bench {
            let (ends, relays) = ([NodeId::SENDER, NodeId::RECEIVER], (0..8).map(NodeId::relay));
            let links = relays.clone().flat_map(|relay| ends.map(|end| (end, relay))).collect();
            let mut router = Router::new(&Topology { relays: 8, links }, ends, 1);
            router.advance(Instant::START);
            relays.for_each(|relay| router.hint(&[relay]));
            (router.budget.miss, router.planner.is_stale) = (0.05, true);
            router.line.headroom.handle_round(router.map.now, RATE_MAX, 0.0);
            Bench { router, outbox: Outbox::default(), now: Instant::START + Duration::from_millis(50) }
        }

        /// The data and parity that leave in the next millisecond, after so much has been submitted.
        fn step(&mut self, bytes: usize) -> Vec<Plan> {
            (bytes > 0).then(|| self.outbox.push(vec![0; bytes].into(), 0));
            self.now += Duration::from_millis(1);
            let plans = self.router.poll_plans(self.now, &mut self.outbox, self.router.next_serial);
            plans.into_iter().filter(|plan| plan.first.code.needed > 1).collect()
        }
    }

    #[test]
    fn stalled_shards_leave_again_as_they_were_and_on_other_paths_though_their_block_would_probably_do() {
        let mut bench = Bench::new();
        bench.step(20_000);
        (0..40).for_each(|_| _ = bench.step(0));
        let is_data = |it: &Flight| it.purpose == Purpose::Data && it.shard.code.needed > 1 && !it.shard.is_parity();
        let shards = bench.router.flights.by_serial.iter().filter(|(_, it)| is_data(it)).take(2);
        let stalled = shards.map(|(&serial, it)| (serial, it.pieces.clone(), it.path[0])).collect_vec();
        let first_repeat = bench.router.next_serial;
        for &(serial, _, edge) in &stalled {
            let (downstream, time) = (bench.router.map.graph.ends(edge)[1], Micros(1000));
            let hops = vec![Hop { downstream, waited: time, took: time, is_superseded: true, mac: Mac::default() }];
            let feedback = Feedback { verdict: Verdict::Stalled { is_stuck: false }, hops };
            bench.router.handle_feedback(bench.now, serial, feedback, &mut bench.outbox);
        }
        let repeats = bench.step(0);
        assert!(!repeats.is_empty() && bench.outbox.lost_bytes() == 0, "{stalled:?}");
        assert!(repeats.iter().all(|plan| stalled.iter().any(|(_, pieces, _)| *pieces == plan.pieces)), "{repeats:?}");
        let repeat = &bench.router.flights.by_serial[&first_repeat];
        assert!(stalled.iter().all(|(.., edge)| !repeat.path.contains(edge)));
    }
}
