//! The operator, who restarts what has died, replaces what is damaged, and knows when a recovery is complete.

use std::sync::Arc;

use rand::Rng;
use scree_log::{Cursor, Disk, Log, SimDisk};
use scree_stream::{OpenError, Report, Stop};

use super::mischief::replay_handshake;
use super::{End, Nemesis, disk_of, empty_disk};
use crate::World;
use crate::clients::{Violation, require};

/// The small files that an endpoint keeps twice.
const REGISTERS: [&str; 9] =
    ["term", "generation", "checkpoint", "retention", "doubt", "floor", "alarms", "ages", "ties"];

impl Nemesis {
    /// Looks in on both ends, and objects to any stop or refusal to start that has no cause.
    pub fn attend(&mut self, world: &mut World) -> Result<(), Violation> {
        self.attend_ambush(world);
        self.attend_standby(world)?;
        self.copy_on(world);
        let site = world.dice.random_range(0..world.sites.len());
        match world.sites[site].host.report() {
            None => self.restart(world, End::Sender, site)?,
            Some(report) => self.judge_stop(world, site, report.stop)?,
        }
        match world.receiver.report().map(|report| report.stop) {
            None => self.restart(world, End::Receiver, 0)?,
            Some(None) => {}
            // It hears that from a sender in an ambush, until the next session.
            Some(Some(Stop::Outdated)) if self.is_leaving_ambush || self.is_in_ambush() => {}
            Some(Some(stop)) => require!(matches!(stop, Stop::Damaged { .. }), "stopped", "the receiver: {stop}"),
        }
        for report in world.reports().into_iter().flatten() {
            require!(report.lost.is_empty() && report.refused_readers == 0, "false alarm", "{report:?}");
        }
        if self.impaired.is_some() && is_whole(world) {
            (self.impaired, self.is_leaving_ambush) = (None, false);
            world.tally.note("recoveries completed");
        }
        Ok(())
    }

    /// One start in ten is cut short by another crash.
    fn restart(&mut self, world: &mut World, end: End, site: usize) -> Result<(), Violation> {
        let disk = disk_of(world, end, site);
        disk.crash_after(world.dice.random_bool(0.1).then(|| world.dice.random_range(1..20)));
        let started = if end == End::Sender { world.start_sender(site) } else { world.start_receiver() };
        if end == End::Receiver && world.dice.random_bool(0.3) {
            replay_handshake(world);
        }
        match started {
            Ok(()) if end == End::Receiver && self.impaired != Some(End::Receiver) && !self.is_in_ambush() => {
                check_nothing_forgotten(world)?
            }
            Ok(()) => {}
            Err(OpenError::Disk(_)) => {
                world.tally.note("starts cut short");
                disk.cut_power(&mut world.dice);
            }
            Err(error) => {
                require!(self.has_damaged && self.impaired == Some(end), "cannot start", "{end:?}: {error}");
                world.tally.note("damage reported at the start");
                empty_disk(world, end, site);
            }
        }
        Ok(())
    }

    fn judge_stop(&mut self, world: &mut World, site: usize, stop: Option<Stop>) -> Result<(), Violation> {
        match stop {
            None => {}
            Some(Stop::Fenced) if world.sites.len() > 1 => {
                world.tally.note("clones fenced");
                world.sites.remove(site);
            }
            Some(Stop::Outdated) if self.is_leaving_ambush => {}
            Some(Stop::Damaged { .. }) if self.has_damaged && self.impaired == Some(End::Sender) => {
                world.tally.note("damage to unsaved data reported");
                world.replace_sender_disk(site, SimDisk::default());
            }
            Some(stop) => return Err(Violation { check: "stopped", detail: format!("the sender: {stop}") }),
        }
        Ok(())
    }
}

/// A receiver that restarts on its current disk has all that it signed for, and shows all that is saved.
fn check_nothing_forgotten(world: &World) -> Result<(), Violation> {
    let (found, signed) = (world.receiver.report().map_or(0, |report| report.synced_through), world.checker.signed());
    require!(found >= signed, "receipt not kept", "the receiver signed for {signed}, and has {found}");
    let shown = world.receiver.process.as_ref().map_or(0, |process| process.endpoint.horizon().through);
    let saved = world.checker.saved_position();
    require!(shown >= saved, "saved withheld", "{saved} is saved, and the receiver shows {shown}");
    Ok(())
}

/// The ends say that they have recovered, and neither disk hides damage that they have yet to come upon.
fn is_whole(world: &World) -> bool {
    let ends = [&world.sites[0].host.disk, &world.receiver.disk].into_iter().zip(world.reports());
    let is_intact = |(disk, report): (&SimDisk, Option<Report>)| {
        report.is_some_and(|report| has_intact_log(disk, report.pruned_through, report.synced_through))
            && has_intact_registers(disk)
            && has_sound_open_files(disk)
    };
    world.sites.len() == 1 && world.standby.is_none() && world.is_healthy() && ends.into_iter().all(is_intact)
}

/// The log can reach past `synced`, since a commit is on disk before its process hears so.
fn has_intact_log(disk: &SimDisk, pruned: u64, synced: u64) -> bool {
    let log = Log::open(Arc::new(disk.snapshot()), 0, [0; 32]).expect("a snapshot has no faults");
    let mut cursor = Cursor::new(&log, pruned + 1);
    while let Ok(Some(_)) = cursor.read() {}
    cursor.position() > synced.max(log.reach())
}

fn has_intact_registers(disk: &SimDisk) -> bool {
    REGISTERS.iter().all(|name| content(disk, &format!("{name}.0")) == content(disk, &format!("{name}.1")))
}

fn has_sound_open_files(disk: &SimDisk) -> bool {
    disk.list().into_iter().flatten().all(|name| !name.ends_with(".open") || content(disk, &name).is_some())
}

fn content(disk: &SimDisk, name: &str) -> Option<Vec<u8>> {
    let file = disk.open_uncached(name).ok()?;
    let mut bytes = vec![0; file.size().ok()? as usize];
    file.read_at(0, &mut bytes).ok().map(|_| bytes)
}
