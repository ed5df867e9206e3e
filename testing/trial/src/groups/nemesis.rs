//! The faults of groups, and the operator who restarts what has died.
//!
//! The seats of a group that have lost data, and are not yet backfilled, stay a minority. Only one end at a time loses
//! more than that, and only while the other is whole.

use std::collections::BTreeSet;
use std::fmt;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use scree_base::{Instant, NodeId};
use scree_log::{Disk, SimDisk, Spans};
use scree_stream::{Endpoint, Machine, OpenError, PAYLOAD_BYTES_MAX, Seated, Settings, Stop};

use super::demand::NeedlessDemand;
use super::{End, World};
use crate::clients::{Follower, Violation, require};
use crate::nemesis::{Event, SlowBackup, copy_file, forged_status, is_readable, old_handshake, rot, upset};
use crate::{Dice, Keys, Role, Weather};

/// Each makes one request, of several batches.
pub const BULK_PRODUCERS: [&str; 2] = ["twin-bulk-1", "twin-bulk-2"];
pub const BULK_MESSAGES: usize = 40;
const REPLACEMENTS_MAX: usize = 3;

pub struct Nemesis {
    ends: [Record; 2],
    /// The end that has lost more than a minority of its disks.
    impaired: Option<NodeId>,
    /// The other is a lone end, or has had a cold election. One that has restarted does not vouch for a lost site.
    may_need_word: bool,
    /// Of each group, when all was last well.
    recovery_epochs: [Option<u32>; 2],
    has_overruled: bool,
    /// From an overrule until both ends are whole and take plain clients. A later lost site can bring the refusal back
    /// with its backups.
    may_refuse: bool,
    /// What was named as lost while the sender's site recovered.
    given_up: Spans,
    /// How far a receiver had signed, while an overrule is under way that may name a rollback.
    signed_at_order: u64,
    rolled_back: Spans,
    /// How many sites had been lost when all was last well.
    recovered_sites: u32,
    needless_demand: NeedlessDemand,
    bulk_producers: Vec<&'static str>,
}

/// What has been done to one end.
#[derive(Default)]
struct Record {
    /// Seats that have lost data.
    old: BTreeSet<usize>,
    backups: Vec<SimDisk>,
    slow_backups: Vec<SlowBackup>,
    /// It stays down until the others have recovered without it.
    excused: Option<usize>,
}

/// One end, with all that a fault there needs.
struct Scene<'a, E> {
    now: Instant,
    end: &'a mut End<E>,
    record: &'a mut Record,
    impaired: &'a mut Option<NodeId>,
    lost_sites: &'a mut u32,
    keys: &'a mut Keys,
    settings: &'a Settings,
    dice: &'a mut Dice,
}

/// Calls a method of the [`Scene`] at that end.
macro_rules! at {
    ($nemesis:ident, $world:ident, $end:expr, $($call:tt)+) => {{
        let World { now, senders, receivers, lost_sites, keys, settings, dice, .. } = &mut *$world;
        let (now, record, impaired) = (*now, &mut $nemesis.ends[$end.index()], &mut $nemesis.impaired);
        match $end {
            NodeId::SENDER => Scene { now, end: senders, record, impaired, lost_sites, keys, settings, dice }.$($call)+,
            _ => Scene { now, end: receivers, record, impaired, lost_sites, keys, settings, dice }.$($call)+,
        }
    }};
}

impl Nemesis {
    /// At first only one seat of each end has the stream.
    pub fn new(seats: [usize; 2], bulk_producers: Vec<&'static str>) -> Nemesis {
        let ends = seats.map(|seats| Record { old: (1..seats).collect(), ..Record::default() });
        Nemesis {
            ends,
            impaired: None,
            may_need_word: false,
            recovery_epochs: [None; 2],
            has_overruled: false,
            may_refuse: false,
            given_up: Spans::default(),
            signed_at_order: u64::MAX,
            rolled_back: Spans::default(),
            recovered_sites: 0,
            needless_demand: NeedlessDemand::default(),
            bulk_producers,
        }
    }

    /// Draws one fault. If it cannot happen just now, nothing does.
    pub fn strike(&mut self, world: &mut World) {
        let (end, before) = (if world.dice.random() { NodeId::SENDER } else { NodeId::RECEIVER }, world.keys.clone());
        let event = match world.dice.random_range(0..22) {
            0..2 => {
                let channel = if end == NodeId::SENDER { &mut world.forward } else { &mut world.back };
                channel.weather = if world.dice.random() { Weather::draw(&mut world.dice) } else { Weather::default() };
                Some("changes of weather")
            }
            2 => {
                world.followers.truncate(1);
                let position = world.dice.random_range(1..=world.checker.output() + 1);
                world.followers.push(Follower::new(position, world.dice.random()));
                Some("second readers")
            }
            3 => self.submit_in_bulk(world),
            4 => forge_receipt(world),
            5 => replay_handshake(world),
            _ => at!(self, world, end, strike()),
        };
        self.may_need_word |= self.impaired.is_some() && world.senders.seats.min(world.receivers.seats) == 1;
        if !world.keys.fit(&before) {
            world.reload();
        }
        self.needless_demand.observe(world, self.impaired == Some(NodeId::RECEIVER));
        event.into_iter().for_each(|event| world.tally.note(event));
    }

    /// Looks in on both ends. It objects to any stop or alarm that has no cause.
    pub fn attend(&mut self, world: &mut World) -> Result<(), Violation> {
        for end in [NodeId::SENDER, NodeId::RECEIVER] {
            at!(self, world, end, attend())?.into_iter().for_each(|event| world.tally.note(event));
        }
        self.needless_demand.observe(world, self.impaired == Some(NodeId::RECEIVER));
        let recovery_epochs = [world.senders.recovery_epoch(), world.receivers.recovery_epoch()];
        let other = self.impaired.and_then(NodeId::far_end).map(NodeId::index);
        // A cold leader that has stopped is not seen to lead before a majority has confirmed it.
        let may_be_cold = other.is_some_and(|other| recovery_epochs[other].is_none());
        match other {
            Some(other) => {
                self.may_need_word |= recovery_epochs[other].is_some_and(|it| Some(it) != self.recovery_epochs[other])
            }
            None if world.is_healthy() => self.recovery_epochs = recovery_epochs,
            None => {}
        }
        self.may_need_word |= may_be_cold && world.senders.report().is_some_and(|it| it.stop.is_some());
        let may_have_twin = world.senders.hosts.len() > world.senders.seats || self.needless_demand.is_excused();
        self.may_refuse |= self.has_overruled && self.impaired.is_some();
        let is_site_lost = world.lost_sites > self.recovered_sites;
        // A receiver that has restarted cannot prove that what a sender's site has lost was never saved.
        let lacks_accepted = world.senders.seats > 1 && is_site_lost && self.impaired == Some(NodeId::SENDER);
        let has_mended = world.reports().flatten().any(|report| report.mended_files > 0);
        world.tally.add("looks after a repair from parity", has_mended.into());
        for (index, report) in world.reports().enumerate() {
            let Some(report) = report else { continue };
            require!(
                report
                    .stop
                    .is_none_or(|stop| self.may_need_word
                        && (stop == Stop::Unvouched || stop == Stop::Outdated && lacks_accepted)),
                "stopped",
                "{report:?}"
            );
            let may_refuse = self.may_refuse || may_have_twin && index < world.senders.seats;
            require!(!report.refuses_plain_clients || may_refuse, "false alarm", "{report:?}");
            let news = report.rolled_back.without(&self.rolled_back);
            let is_unsaved = news.iter().all(|span| span.first > self.signed_at_order);
            news.iter().for_each(|span| self.rolled_back.insert(span));
            let is_quiet = report.lost.is_empty() && report.refused_readers == 0 && is_unsaved;
            report.unsaved_lost.iter().filter(|_| is_site_lost).for_each(|span| self.given_up.insert(span));
            require!(is_quiet && report.unsaved_lost.without(&self.given_up).is_empty(), "false alarm", "{report:?}");
        }
        let refuses = world.reports().flatten().any(|report| report.refuses_plain_clients);
        self.may_refuse &= refuses || self.impaired.is_some() || !world.is_healthy();
        if may_have_twin && world.senders.report().is_some_and(|report| report.refuses_plain_clients) {
            at!(self, world, NodeId::SENDER, allow_plain_clients());
        }
        if let Some(end) = self.impaired.filter(|_| world.senders.report().is_some_and(|it| it.stop.is_some())) {
            (self.has_overruled, self.may_refuse) = (true, true);
            if world.senders.report().is_some_and(|it| it.stop == Some(Stop::Outdated)) {
                self.signed_at_order = world.checker.signed();
            }
            let is_taken = at!(self, world, end, order(|it| it.overrule(it.report().stop_id).is_ok()));
            world.tally.add("overrules", is_taken.into());
        }
        // A leader that was paused may still show a stop that its successor has been told to overrule.
        let has_recovered = || world.is_healthy() && world.reports().flatten().all(|report| report.stop.is_none());
        if world.is_healthy() && world.receivers.report().is_some_and(|report| report.refuses_plain_clients) {
            at!(self, world, NodeId::RECEIVER, allow_plain_clients());
        } else if self.impaired.take_if(|end| self.ends[end.index()].old.is_empty() && has_recovered()).is_some() {
            (self.may_need_word, self.signed_at_order) = (false, u64::MAX);
            self.recovered_sites = world.lost_sites;
            world.tally.note("recoveries completed");
        }
        Ok(())
    }

    /// Ends the faults that would last. Replays go on, since no relay can be kept from those.
    pub fn relent(&mut self, world: &mut World) {
        let fair = Weather { replay: 0.02, ..Weather::default() };
        (world.forward.weather, world.back.weather) = (fair, fair);
        [NodeId::SENDER, NodeId::RECEIVER].into_iter().for_each(|end| at!(self, world, end, relent()));
    }

    pub fn is_impaired(&self) -> bool {
        self.impaired.is_some() || self.ends.iter().any(|record| !record.old.is_empty())
    }

    /// The members' network turns bad at once, so that a failover may come between its batches.
    fn submit_in_bulk(&mut self, world: &mut World) -> Option<Event> {
        let sender = world.senders.machine(world.senders.leader()?).filter(|it| !it.is_catching_up())?;
        let payloads = [[7; PAYLOAD_BYTES_MAX].as_slice(); BULK_MESSAGES];
        let refusal = sender.handle_submit(self.bulk_producers.pop()?, 1, &payloads);
        (world.senders.network.weather.loss, world.receivers.network.weather.loss) = (0.5, 0.5);
        refusal.is_none().then_some("requests of several batches")
    }
}

impl fmt::Display for Nemesis {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "impaired: {:?}, old seats: {:?}", self.impaired, self.ends.each_ref().map(|record| &record.old))
    }
}

impl<E: Machine + Role> Scene<'_, E> {
    fn strike(&mut self) -> Option<Event> {
        let any = self.dice.random_range(0..self.end.hosts.len());
        let host = self.end.leader().filter(|_| self.dice.random()).unwrap_or(any);
        let (event, ()) = match self.dice.random_range(0..40) {
            0..10 => return Some(upset(&mut self.end.hosts[host], self.now, self.dice)),
            10..13 => ("kills that peers notice", self.end.kill(self.now, host)),
            13 => ("power cuts of a site", self.end.hosts.iter_mut().for_each(|host| host.cut_power(self.dice))),
            14..17 => ("partitions", self.end.isolate(&[host, any])),
            17 => ("links cut one way", self.end.network.cuts.extend([(host, any)])),
            18..20 => ("changes of the members' weather", self.change_weather()),
            20..24 => ("handovers", self.end.with_member(self.now, host, |it| it.hand_over(None).map(drop))?.ok()?),
            24..28 => ("backups", self.back_up(host)),
            28..33 => return self.lose_data(host).map(|()| self.replace_disk(host)),
            33..35 => return self.rot(host),
            35..37 => return self.lose_site(),
            37 => ("seats excused", self.excuse(host)?),
            _ if self.end.seats == 1 => ("lone ends grown", self.grow()?),
            _ => ("members replaced", self.replace_member(host)?),
        };
        Some(event)
    }

    fn attend(&mut self) -> Result<Option<Event>, Violation> {
        let Record { old, backups, slow_backups, excused } = &mut *self.record;
        slow_backups.retain_mut(|slow| slow.copy_on(self.dice).map(|backup| backups.push(backup)).is_none());
        old.retain(|&seat| !is_backfilled(self.end, seat));
        excused.take_if(|excused| (0..self.end.seats).all(|seat| seat == *excused || self.end.is_current(seat)));
        for (seat, excused) in (0..self.end.seats).zip(excused.iter().cycle()) {
            self.end.with_member(self.now, seat, |member| member.excuse(*excused).ok());
        }
        if self.dice.random_bool(0.15) {
            self.end.network.heal();
            self.end.network.release();
            self.end.network.weather = Default::default();
        }
        let is_due = |&host: &usize| self.end.hosts[host].process.is_none() && Some(host) != self.record.excused;
        let host = (0..self.end.hosts.len()).filter(is_due).choose(self.dice);
        host.map_or(Ok(None), |host| self.restart(host))
    }

    fn relent(&mut self) {
        self.end.network.heal();
        self.end.network.weather = Default::default();
        for disk in self.end.hosts.iter().flat_map(|host| [&host.disk, &host.anchor]) {
            disk.crash_after(None);
            disk.fail_syncs(0);
            disk.set_capacity(None);
        }
    }

    /// One start in ten is cut short by another crash.
    fn restart(&mut self, host: usize) -> Result<Option<Event>, Violation> {
        let disk = self.end.hosts[host].disk.clone();
        disk.crash_after(self.dice.random_bool(0.1).then(|| self.dice.random_range(1..20)));
        let is_harmed = self.record.old.contains(&host) || host >= self.end.seats;
        match self.end.start(host, self.keys, self.settings, self.dice) {
            Ok(()) => Ok(None),
            Err(OpenError::Disk(_) | OpenError::Member(scree_group::OpenError::Disk(_)))
                if disk.has_crashed() || !is_harmed =>
            {
                disk.cut_power(self.dice);
                Ok(Some("starts cut short"))
            }
            Err(error) => {
                require!(is_harmed, "cannot start", "{} at seat {host}: {error}", E::END);
                self.end.hosts[host].disk = SimDisk::default();
                if self.end.seats > 1 {
                    self.end.hosts[host].anchor = SimDisk::default();
                }
                Ok(Some("damage reported at the start"))
            }
        }
    }

    fn order(&mut self, order: fn(&mut Seated<E>) -> bool) -> bool {
        let leader = self.end.leader().and_then(|leader| self.end.hosts[leader].running(self.now));
        leader.is_some_and(|process| order(&mut process.endpoint))
    }

    /// The trial's readers keep only numbers. If it fails, the operator comes back.
    fn allow_plain_clients(&mut self) {
        if !self.order(Seated::allow_plain_clients) && self.end.seats == 1 {
            self.end.hosts[0].allow_plain_clients().ok();
        }
    }

    fn change_weather(&mut self) {
        let mut chance = || *[0.0, 0.0, 0.02, 0.2].choose(self.dice).expect("there are choices");
        let (loss, repeats, stragglers) = (chance(), chance(), chance());
        self.end.network.weather =
            scree_group_sim::Weather { loss, repeats, stragglers, jitter: self.dice.random_range(0..30) };
        self.end.network.holds_at_cuts = self.dice.random();
    }

    fn back_up(&mut self, host: usize) {
        let disk = self.end.hosts[host].disk.clone();
        match self.dice.random() {
            true => self.record.backups.push(disk.snapshot()),
            false => self.record.slow_backups.push(SlowBackup::begin(disk, SimDisk::default(), self.dice)),
        }
    }

    /// Fails if that would go beyond the limits.
    fn lose_data(&mut self, seat: usize) -> Option<()> {
        let others = self.record.old.iter().filter(|&&old| old != seat).count();
        match self.end.seats {
            1 => self.impair()?,
            seats => (seat < seats && others < seats / 2).then_some(())?,
        }
        self.record.old.insert(seat);
        Some(())
    }

    fn impair(&mut self) -> Option<()> {
        (*self.impaired.get_or_insert(E::END) == E::END).then_some(())
    }

    /// A backup may be of any seat.
    fn replace_disk(&mut self, seat: usize) -> Event {
        let host = &mut self.end.hosts[seat];
        host.kill();
        let Some(backup) = self.record.backups.choose(self.dice).filter(|_| self.dice.random_bool(0.7)) else {
            host.disk = SimDisk::default();
            return "disks emptied";
        };
        if self.dice.random_bool(0.7) {
            host.disk = backup.snapshot();
            return "disks rolled back";
        }
        host.disk = host.disk.snapshot();
        backup.list().iter().flatten().for_each(|name| drop(copy_file(backup, &host.disk, name)));
        "backups restored over a folder"
    }

    fn rot(&mut self, seat: usize) -> Option<Event> {
        (!self.record.old.contains(&seat)).then_some(())?;
        self.lose_data(seat)?;
        let disk = &self.end.hosts[seat].disk;
        rot(disk, &disk.list().ok()?.choose(self.dice)?.clone(), self.dice)
    }

    /// Of all its disks, or of a bare majority.
    fn lose_site(&mut self) -> Option<Event> {
        self.give_up_accepted()?;
        let count = if self.dice.random_bool(0.7) { self.end.seats } else { self.end.seats / 2 + 1 };
        for seat in (0..self.end.seats).choose_multiple(self.dice, count) {
            self.record.old.insert(seat);
            self.replace_disk(seat);
        }
        Some("sites lost")
    }

    /// The site loses power, and one machine stays down.
    fn excuse(&mut self, seat: usize) -> Option<()> {
        (seat < self.end.seats && self.record.excused.is_none()).then_some(())?;
        self.give_up_accepted()?;
        self.end.hosts.iter_mut().for_each(|host| host.cut_power(self.dice));
        self.record.old.insert(seat);
        self.record.excused = Some(seat);
        Some(())
    }

    fn give_up_accepted(&mut self) -> Option<()> {
        (self.end.seats > 1).then_some(())?;
        self.impair()?;
        *self.lost_sites += u32::from(E::END == NodeId::SENDER);
        Some(())
    }

    fn grow(&mut self) -> Option<()> {
        (*self.impaired != Some(E::END) && self.dice.random_bool(0.3)).then_some(())?;
        let seats = if self.dice.random() { 3 } else { 5 };
        self.keys.seat_anew(E::END, 1..seats);
        self.end.grow(self.keys);
        self.end.hosts[0].kill();
        self.record.old.extend(1..seats);
        Some(())
    }

    fn replace_member(&mut self, seat: usize) -> Option<()> {
        (self.end.hosts.len() < self.end.seats + REPLACEMENTS_MAX).then_some(())?;
        self.lose_data(seat)?;
        self.keys.seat_anew(E::END, [seat]);
        self.end.replace(self.keys, seat);
        Some(())
    }
}

fn forge_receipt(world: &mut World) -> Option<Event> {
    let forgery = forged_status(&world.forward, &world.receivers.hosts[world.receivers.leader()?])?;
    world.back.carry(world.now, forgery, &mut world.dice);
    Some("receipts forged")
}

fn replay_handshake(world: &mut World) -> Option<Event> {
    let parcels = old_handshake(&world.forward, &mut world.dice)?;
    parcels.into_iter().for_each(|parcel| world.forward.carry(world.now, parcel, &mut world.dice));
    Some("handshakes replayed")
}

/// It says so, and its disk hides no damage that it has yet to come upon.
fn is_backfilled<E: Machine + Role>(end: &End<E>, seat: usize) -> bool {
    let Some(report) = end.hosts[seat].report() else { return false };
    let has_caught_up = if end.seats == 1 { !report.only_one_copy } else { end.is_current(seat) };
    has_caught_up && report.missing.is_empty() && is_readable(&end.hosts[seat])
}
