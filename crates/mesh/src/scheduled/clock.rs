//! How relays agree on the time, whatever their own clocks say.
//!
//! The origin signs its clock into beacons, and each relay passes the newest on at once. A relay runs its monotonic
//! clock on from them. A beacon can be held back but not signed ahead, so a relay is never ahead of the origin, and no
//! further behind than the quickest honest path to it is long.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::{Charter, Incarnation, Instant, NodeId, PublicKey, Verified};

use super::tuning::{BEACON_INTERVAL, BEACON_LEASE, BEACONS_KEPT};
use crate::wire::{Beacon, Mode};

/// One origin's clock, as a node knows it.
#[derive(Debug)]
pub struct Clock {
    newest: Verified<Beacon>,
    heard_at: Instant,
    /// By how many microseconds the latest beacons were ahead of the node's own clock.
    offsets: VecDeque<i128>,
}

/// Says which beacons are compared. A group has one clock, so that a leader can undo what its predecessors ordered. A
/// lone end has one for each key, since it cannot outbid a beacon under a key that it has retired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClockName(NodeId, Option<[u8; 32]>);

impl ClockName {
    pub fn new(charter: &Charter, origin: NodeId, key: &PublicKey) -> ClockName {
        ClockName(origin.end(), (!charter.is_group(origin)).then_some(key.0))
    }

    pub fn of(charter: &Charter, beacon: &Verified<Beacon>) -> ClockName {
        ClockName::new(charter, beacon.origin, beacon.signer())
    }
}

impl Clock {
    pub fn new(now: Instant, beacon: Verified<Beacon>) -> Clock {
        Clock { offsets: [offset(now, &beacon)].into(), newest: beacon, heard_at: now }
    }

    /// `beacon` must be newer than [`Clock::newest`].
    pub fn advance(&mut self, now: Instant, beacon: Verified<Beacon>) {
        // The offsets of an earlier turn have drifted, and could put the clock ahead.
        let is_same_run = beacon.incarnation == self.newest.incarnation && self.is_fresh(now);
        self.offsets.truncate(if is_same_run { BEACONS_KEPT - 1 } else { 0 });
        self.offsets.push_front(offset(now, &beacon));
        (self.newest, self.heard_at) = (beacon, now);
    }

    pub fn newest(&self) -> &Verified<Beacon> {
        &self.newest
    }

    pub fn name(&self, charter: &Charter) -> ClockName {
        ClockName::of(charter, &self.newest)
    }

    pub fn is_exclusive(&self, now: Instant) -> bool {
        self.newest.is_exclusive() && self.is_fresh(now)
    }

    pub fn is_fresh(&self, now: Instant) -> bool {
        now < self.heard_at + BEACON_LEASE
    }

    /// What the node's own clock reads when the origin's reads `time_us`.
    pub fn local(&self, time_us: u64) -> Instant {
        let ahead = self.offsets.iter().max().expect("a clock starts with a beacon");
        Instant::START + Duration::from_micros((i128::from(time_us) - ahead).clamp(0, u64::MAX.into()) as u64)
    }
}

/// When an origin sends beacons: while the layer works, when it stops, and to outbid an earlier incarnation.
#[derive(Debug, Default)]
pub struct Beacons {
    latest: Option<(Beacon, Instant)>,
    was_working: bool,
    epoch_min: u64,
}

impl Beacons {
    /// One beacon then outbids those of all earlier terms, also those that relays have held back.
    pub fn in_term(term: u64) -> Beacons {
        Beacons { epoch_min: term, ..Beacons::default() }
    }

    /// `known` is the newest beacon in this origin's name that the node has heard of.
    pub fn poll(
        &mut self,
        now: Instant,
        (origin, incarnation): (NodeId, Incarnation),
        known: Option<&Beacon>,
        (is_working, mode): (bool, Mode),
        is_confined: bool,
    ) -> Option<Beacon> {
        let is_outbid = known.is_some_and(|known| known.incarnation != incarnation);
        let has_changed = is_working != std::mem::replace(&mut self.was_working, is_working)
            || mode == Mode::Returned
            || is_working && self.latest.is_some_and(|(it, _)| it.is_confined() != is_confined)
            || self.latest.is_some_and(|(it, _)| it.mode != mode && (it.mode, mode) != (Mode::Returned, Mode::Open));
        if !is_outbid && !has_changed && self.poll_timeout().is_none_or(|due| now < due) {
            return None;
        }
        let epoch = known.map_or(0, |known| known.epoch.saturating_add(is_outbid.into())).max(self.epoch_min);
        let time_us =
            Beacon::time_us(self.latest.map_or(0, |(latest, _)| latest.time_us + 1), micros(now), is_confined);
        let beacon = Beacon { origin, epoch, incarnation, time_us, mode };
        self.latest = Some((beacon, now));
        Some(beacon)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.latest.filter(|_| self.was_working).map(|(_, sent_at)| sent_at + BEACON_INTERVAL)
    }
}

pub fn micros(time: Instant) -> u64 {
    time.since_start().as_micros() as u64
}

fn offset(now: Instant, beacon: &Beacon) -> i128 {
    i128::from(beacon.time_us) - i128::from(micros(now))
}
