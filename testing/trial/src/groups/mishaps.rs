//! Mishaps that destroy nothing by themselves: wrong folders, read errors that pass, and needless overrules.
//!
//! So they keep to no minority, and strike both ends at once, also while the far end is away or has pruned. In the end
//! the operator puts each true folder back and gives up nothing. Then all must be whole.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use scree_base::NodeId;
use scree_log::{Disk, SimDisk, Spans};
use scree_stream::{Machine, Receiver, Sender, Settings, Stop};

use super::lasting::{self, Pick};
use super::{End, World, read_again};
use crate::clients::{Violation, require};
use crate::nemesis::{Event, copy_file, rot, upset};
use crate::plan::{ATTENTION, draw_settings};
use crate::{Dice, Role, Tally};

/// A group does not wait for an operator then, and names what only those folders had.
const LOST_SITES: Event = "most of a sender group's folders mistaken";
const SECOND: Duration = Duration::from_secs(1);
const SENDERS: Pick<Sender> = |world| &mut world.senders;
const RECEIVERS: Pick<Receiver> = |world| &mut world.receivers;

/// Of each end, by seat.
type Folders = [Vec<SimDisk>; 2];

struct Round<'a> {
    backups: &'a [Folders],
    /// Only one end gets these. Both ends on another stream's folders would rightly carry that stream.
    foreign: (NodeId, &'a Folders),
    /// Those that are out, by the end and the seat.
    true_folders: BTreeMap<(NodeId, usize), SimDisk>,
    /// The producers go on, so no folder is the true one any more, and disks rot. Nothing need recover from that.
    is_reckless: bool,
    /// What each of the sender's seats last named as given up.
    named: Vec<Spans>,
    /// At each end.
    has_wrong_folders: [bool; 2],
    has_read_errors: bool,
    /// Unsaved messages could otherwise end up only in a folder that the operator is going to take away.
    parts_ends_for_wrong_receiver: bool,
}

pub fn play(seed: u64, seats: [usize; 2]) -> Result<Tally, Violation> {
    let mut dice = Dice::seed_from_u64(!seed);
    let world = &mut World::new(seed, seats, draw_settings(seed, &mut dice), dice.random_range(1..6));
    if dice.random_bool(0.4) {
        world.tally.note("senders that keep nothing");
        world.senders.hosts.iter_mut().for_each(|host| (host.keeps_nothing, host.process) = (true, None));
        world.start_all();
    }
    world.guards_copies = true;
    let (foreign, mut backups) = (folders_of_another_stream(dice.random(), seats)?, Vec::new());
    settle(world)?;
    for is_reckless in [false, false, true] {
        world.load = dice.random_range(0.02..0.2);
        world.run_for(SECOND.mul_f64(dice.random_range(0.0..1.5)))?;
        backups.push(folders(world));
        world.run_for(SECOND.mul_f64(dice.random_range(0.0..1.5)))?;
        let has_unsaved = dice.random();
        if has_unsaved {
            world.forward.weather.is_blocked = true;
            world.run_for(SECOND.mul_f64(dice.random_range(0.0..0.5)))?;
        } else {
            settle(world)?;
        }
        let errs = dice.random_bool(0.6);
        let has_wrong_folders = [(); 2].map(|()| is_reckless || errs && dice.random_bool(0.8));
        let mut round = Round {
            backups: &backups,
            foreign: (if dice.random() { NodeId::SENDER } else { NodeId::RECEIVER }, &foreign),
            true_folders: BTreeMap::new(),
            is_reckless,
            named: vec![Spans::default(); seats[0]],
            has_wrong_folders,
            has_read_errors: has_wrong_folders == [false; 2] || dice.random_bool(0.3),
            parts_ends_for_wrong_receiver: has_unsaved && world.may_prune() && !is_reckless,
        };
        // What a wrong folder accepted would go with it.
        (world.load, world.are_producers_away) = (0.05, has_wrong_folders != [false; 2] && !is_reckless);
        world.run_for(SECOND / 2)?;
        if has_wrong_folders == [false; 2] && !world.senders.hosts[0].keeps_nothing {
            leave_one_copy(world);
        }
        round.storm(world)?;
        round.put_right(world)?;
    }
    world.checker.check_stream(world.lost_sites)?;
    Ok(std::mem::take(&mut world.tally))
}

impl Round<'_> {
    fn storm(&mut self, world: &mut World) -> Result<(), Violation> {
        let (end, violence) =
            (world.now + world.dice.random_range(1..10) * SECOND, world.dice.random_range(0.005..0.03));
        while world.now < end {
            if world.dice.random_bool(violence) {
                let event =
                    if world.dice.random() { self.strike(world, SENDERS) } else { self.strike(world, RECEIVERS) };
                event.into_iter().for_each(|event| world.tally.note(event));
            }
            self.step(world)?;
        }
        if self.has_read_errors && world.dice.random_bool(0.03) {
            world.tally.note("minutes of read errors");
            self.connect(world, true);
            self.run_for(world, 200 * SECOND)?;
        }
        Ok(())
    }

    fn put_right(&mut self, world: &mut World) -> Result<(), Violation> {
        if self.is_reckless {
            return self.storm(world);
        }
        let haste = *[0.0, 0.3, 3.0].choose(&mut world.dice).expect("there are choices");
        while let Some(&(end, seat)) = self.true_folders.keys().choose(&mut world.dice) {
            if end == NodeId::SENDER {
                self.put_back(world, SENDERS, seat)
            } else {
                self.put_back(world, RECEIVERS, seat)
            };
            let pause = SECOND.mul_f64(haste * world.dice.random::<f64>());
            self.run_for(world, pause)?;
        }
        self.connect(world, true);
        mend(world, SENDERS).and_then(|()| mend(world, RECEIVERS))?;
        let (mut restart_at, mut restarts) = (world.now + 5 * SECOND, 0);
        let deadline = world.now + 200 * SECOND;
        world.load = 0.0;
        while !is_well(world) {
            require!(world.now < deadline, "stalled", "with each true folder back: {}", world.describe());
            if world.now >= restart_at && restarts < 1 && stops(world).next().is_some() {
                world.tally.note("restarts that end a stop");
                world.senders.hosts.iter_mut().for_each(|host| host.kill());
                world.receivers.hosts.iter_mut().for_each(|host| host.kill());
                mend(world, SENDERS).and_then(|()| mend(world, RECEIVERS))?;
                (restart_at, restarts) = (world.now + 5 * SECOND, restarts + 1);
            }
            self.step(world)?;
        }
        world.followers.truncate(1);
        world.followers[0].bears_losses = false;
        world.are_producers_away = false;
        // A sector that has failed is read again only after a while.
        settle(world).and_then(|()| {
            read_again(
                world,
                world.tally.get("read errors that pass") + world.tally.get("disks that fail all reads") > 0,
            )
        })
    }

    fn run_for(&mut self, world: &mut World, span: Duration) -> Result<(), Violation> {
        let end = world.now + span;
        while world.now < end {
            self.step(world)?;
        }
        Ok(())
    }

    fn step(&mut self, world: &mut World) -> Result<(), Violation> {
        let may_miss_a_folder = self.has_wrong_folders != [false; 2];
        for follower in &mut world.followers {
            (follower.bears_read_errors, follower.bears_losses) =
                (follower.bears_read_errors || self.has_read_errors || self.is_reckless, may_miss_a_folder);
        }
        if world.dice.random_bool(ATTENTION) {
            restart_one(world, SENDERS);
            restart_one(world, RECEIVERS);
        }
        world.step()?;
        for report in world.reports().flatten() {
            let is_quiet =
                report.rolled_back.is_empty() && (report.unsaved_lost.is_empty() || world.tally.get(LOST_SITES) > 0);
            require!(is_quiet, "given up", "though no overrule named a stop: {report:?}");
            require!(report.lost.is_empty() || may_miss_a_folder, "false alarm", "{report:?}");
        }
        let named =
            Vec::from_iter(world.senders.hosts.iter().map(|host| host.report().unwrap_or_default().unsaved_lost));
        if named.iter().zip(&self.named).any(|(now, before)| !now.without(before).is_empty()) {
            world.give_up_accepted();
        }
        self.named = named;
        Ok(())
    }

    /// Draws one fault, for one seat or several. If it cannot happen just now, nothing does.
    fn strike<E: Machine + Role>(&mut self, world: &mut World, end: Pick<E>) -> Option<Event> {
        let (now, dice) = (world.now, &mut Dice::from_rng(&mut world.dice));
        let all = end(world).seats;
        let count = *[1, all / 2 + 1, all].choose(dice)?;
        let seats = (0..all).choose_multiple(dice, count);
        let (event, ()) = match dice.random_range(0..19) {
            0..2 => return Some(upset(&mut end(world).hosts[seats[0]], now, dice)),
            2 => ("power cuts", seats.iter().for_each(|&seat| end(world).hosts[seat].cut_power(dice))),
            3..6 => ("far ends away or back", self.connect(world, dice.random_bool(0.7))),
            6..8 => ("needless overrules", overrule(world, end)?),
            8..11 if self.has_wrong_folders[E::END.index()] => return Some(self.mistake(world, end, &seats)),
            11 => ("true folders put back", seats.iter().filter_map(|&seat| self.put_back(world, end, seat)).last()?),
            12 if self.has_read_errors => {
                ("disks that fail all reads", seats.iter().for_each(|&it| end(world).hosts[it].disk.fail_reads(true)))
            }
            13..15 if self.has_read_errors => {
                ("read errors that pass", seats.iter().for_each(|&seat| spoil(&end(world).hosts[seat].disk, dice)))
            }
            15 => ("disks healed", seats.iter().for_each(|&seat| lasting::mend(&mut end(world).hosts[seat]))),
            16 => ("partitions", if dice.random() { end(world).isolate(&seats) } else { end(world).network.heal() }),
            // A sender that has pruned could not know of it.
            17 if self.is_reckless && !world.senders.hosts[0].keeps_nothing => {
                for disk in seats.iter().map(|&seat| end(world).hosts[seat].disk.clone()) {
                    rot(&disk, disk.list().ok()?.choose(dice)?, dice);
                }
                ("rot beyond a minority", ())
            }
            18 if self.has_wrong_folders[E::END.index()] && self.is_reckless => {
                let backup = &self.backups.choose(dice)?[E::END.index()];
                for &seat in &seats {
                    let host = &mut end(world).hosts[seat];
                    host.kill();
                    let mixed = host.disk.snapshot();
                    backup[seat].list().iter().flatten().for_each(|name| drop(copy_file(&backup[seat], &mixed, name)));
                    let taken = std::mem::replace(&mut host.disk, mixed);
                    world.shelf.push(taken);
                }
                world.tally.add(LOST_SITES, (E::END == NodeId::SENDER && all > 1).into());
                ("backups copied over folders", ())
            }
            _ => return None,
        };
        Some(event)
    }

    fn mistake<E: Machine + Role>(&mut self, world: &mut World, end: Pick<E>, seats: &[usize]) -> Event {
        let (own, backup) = (E::END.index(), self.backups.choose(&mut world.dice).expect("each round takes one"));
        let (event, wrong) = match world.dice.random_range(0..8) {
            0..2 => ("empty folders mistaken", &vec![SimDisk::default()]),
            2..5 => ("older folders mistaken", &backup[own]),
            5..7 if self.foreign.0 == E::END => ("foreign folders mistaken", &self.foreign.1[own]),
            5..7 => ("fresh backups mistaken", &folders(world)[own]),
            _ => ("the far end's folders mistaken", &backup[1 - own]),
        };
        let is_prompt = world.dice.random();
        for &seat in seats {
            let host = &mut end(world).hosts[seat];
            host.kill();
            let taken = std::mem::replace(&mut host.disk, wrong[seat % wrong.len()].snapshot());
            world.shelf.push(taken.clone());
            self.true_folders.entry((E::END, seat)).or_insert(taken);
            if is_prompt {
                start(world, end, seat).ok();
            }
        }
        let (out, all) = (self.true_folders.keys().filter(|it| it.0 == NodeId::SENDER).count(), world.senders.seats);
        world.tally.add(LOST_SITES, (all > 1 && out > all / 2).into());
        self.connect(world, !world.forward.weather.is_blocked);
        event
    }

    fn connect(&self, world: &mut World, is_wanted: bool) {
        let must_part =
            self.parts_ends_for_wrong_receiver && self.true_folders.keys().any(|it| it.0 == NodeId::RECEIVER);
        world.forward.weather.is_blocked = must_part || !is_wanted;
        world.back.weather.is_blocked = must_part || !is_wanted;
    }

    fn put_back<E: Machine + Role>(&mut self, world: &mut World, end: Pick<E>, seat: usize) -> Option<()> {
        let folder = self.true_folders.remove(&(E::END, seat))?;
        let host = &mut end(world).hosts[seat];
        host.kill();
        let taken = std::mem::replace(&mut host.disk, folder);
        world.shelf.push(taken.clone());
        if self.is_reckless {
            self.true_folders.insert((E::END, seat), taken);
        }
        Some(())
    }
}

/// One end loses its folders for good, and the other may start among read errors. A sender then gets a tight limit.
fn leave_one_copy(world: &mut World) {
    fn strike<E: Machine + Role>(end: &mut End<E>, is_lost: bool, dice: &mut Dice) {
        let has_read_errors = dice.random();
        for host in &mut end.hosts {
            host.kill();
            if is_lost {
                host.disk = SimDisk::default();
            } else if has_read_errors {
                spoil(&host.disk, dice);
            }
            host.keeps_nothing = !is_lost && E::END == NodeId::SENDER;
        }
    }
    let is_sender_lost = world.dice.random() && (world.senders.seats == 1 || world.is_drained());
    strike(&mut world.senders, is_sender_lost, &mut world.dice);
    strike(&mut world.receivers, !is_sender_lost, &mut world.dice);
    world.tally.note("read errors on the only copy");
}

/// It names no stop, so it may come at any moment.
fn overrule<E: Machine + Role>(world: &mut World, end: Pick<E>) -> Option<()> {
    let (now, end) = (world.now, end(world));
    if end.seats == 1 {
        return end.hosts[0].allow_plain_clients().and_then(|()| end.hosts[0].overrule_stop(None)).ok();
    }
    let leader = end.leader()?;
    end.hosts[leader].running(now)?.endpoint.overrule(None).ok()
}

/// It may refuse to start while anything is amiss.
fn restart_one<E: Machine + Role>(world: &mut World, end: Pick<E>) {
    let dice = &mut Dice::from_rng(&mut world.dice);
    if let Some(seat) = (0..end(world).seats).filter(|&seat| end(world).hosts[seat].process.is_none()).choose(dice) {
        start(world, end, seat).ok();
    }
}

fn start<E: Machine + Role>(world: &mut World, end: Pick<E>, seat: usize) -> Result<(), Violation> {
    let (keys, settings, mut dice) = (world.keys.clone(), world.settings.clone(), Dice::from_rng(&mut world.dice));
    let refusal = |error| Violation { check: "cannot start", detail: format!("{} at seat {seat}: {error}", E::END) };
    end(world).start(seat, &keys, &settings, &mut dice).map_err(refusal)
}

fn mend<E: Machine + Role>(world: &mut World, end: Pick<E>) -> Result<(), Violation> {
    end(world).network.heal();
    for seat in 0..end(world).seats {
        let host = &mut end(world).hosts[seat];
        lasting::mend(host);
        // The manual asks for a restart of one that was started during read errors.
        if host.process.is_none() || host.disk.list().iter().flatten().any(|name| name.ends_with(".unread")) {
            start(world, end, seat)?;
        }
    }
    Ok(())
}

fn spoil(disk: &SimDisk, dice: &mut Dice) {
    let share = dice.random_range(0.0..1.0);
    for name in disk.list().expect("listing never fails") {
        let size = disk.open(&name).and_then(|file| file.size()).expect("it is listed");
        if size > 0 && dice.random_bool(share) {
            for _ in 0..dice.random_range(1..3) {
                // Records fill only the front of an open file.
                let first = dice.random_range(0..size) >> dice.random_range(0..3);
                let end = *[first + 1, first + 1, first + 300, size].choose(dice).expect("there are choices");
                (first..end.min(size)).step_by(16).for_each(|offset| disk.spoil_sector(&name, offset));
            }
            disk.evict(&name);
        }
    }
}

fn stops(world: &World) -> impl Iterator<Item = Stop> {
    world.reports().filter_map(|report| report?.stop)
}

fn is_well(world: &World) -> bool {
    world.is_healthy() && world.reports().flatten().all(|report| report.stop.is_none() && report.lost.is_empty())
}

fn settle(world: &mut World) -> Result<(), Violation> {
    world.load = 0.0;
    world.run_until("all to be saved", |world| world.is_drained() && is_well(world))
}

fn folders(world: &World) -> Folders {
    let senders = world.senders.hosts.iter().map(|host| host.disk.snapshot());
    [senders.collect(), world.receivers.hosts.iter().map(|host| host.disk.snapshot()).collect()]
}

/// It has the same keys, and may have a longer log and later terms.
fn folders_of_another_stream(seed: u64, seats: [usize; 2]) -> Result<Folders, Violation> {
    let world = &mut World::new(seed, seats, Settings { segment_bytes: 4096, ..Settings::default() }, 0);
    world.are_clients_away = true;
    for round in 0..world.dice.random_range(1..4) {
        world.senders.hosts.iter_mut().for_each(|host| host.kill());
        world.receivers.hosts.iter_mut().for_each(|host| host.kill());
        world.start_all();
        world.run_until("another stream", |world| world.is_healthy())?;
        let payloads = vec![[7]; world.dice.random_range(1..200)];
        let sender = world.senders.leader().and_then(|leader| world.senders.machine(leader)).expect("it is healthy");
        sender.handle_submit(&format!("stranger{round}"), 1, &payloads);
        world.run_for(SECOND / 4)?;
    }
    Ok(folders(world))
}
