//! The operator, who restarts what has died, replaces what is damaged, and knows when a recovery is complete.

use rand::Rng;
use scree_log::{SimDisk, Spans};
use scree_stream::{OpenError, Stop};

use super::inspection::is_intact;
use super::mischief::replay_handshake;
use super::takeovers::needs_word;
use super::{End, Nemesis, disk_of, empty_disk};
use crate::World;
use crate::clients::{Violation, require};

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
            Some(Some(stop)) if needs_word(stop) && self.may_need_word() => {
                if stop.is_dismissal() && world.standby.is_none() && !self.is_in_ambush() {
                    self.note_overrule(world.receiver.overrule(), world);
                }
            }
            Some(Some(stop)) => require!(matches!(stop, Stop::Damaged { .. }), "stopped", "the receiver: {stop}"),
        }
        for report in world.reports().into_iter().flatten() {
            let is_quiet = report.lost.is_empty() && report.refused_readers == 0 && report.rolled_back.is_empty();
            report.unsaved_lost.iter().filter(|_| self.has_overruled).for_each(|span| self.given_up.insert(span));
            require!(is_quiet && report.unsaved_lost.without(&self.given_up).is_empty(), "false alarm", "{report:?}");
        }
        self.admit_plain_clients(world)?;
        self.has_overruled = self.has_overruled
            && (world.reports().into_iter().flatten().any(|it| it.refuses_plain_clients) || !is_whole(world));
        if self.impaired.is_some() && is_whole(world) {
            (self.impaired, self.is_leaving_ambush, self.restored_gaps) = (None, false, Spans::default());
            self.has_hidden_rot = false;
            self.has_changed_machines = false;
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
            Some(Stop::Outdated) if self.is_leaving_ambush && world.sites.len() > 1 => drop(world.sites.remove(site)),
            Some(Stop::Outdated) if self.is_leaving_ambush => {}
            Some(Stop::Unvouched) if self.is_leaving_ambush && !self.has_changed_machines => {}
            Some(stop)
                if needs_word(stop) && world.sites.len() > 1 && (stop != Stop::OtherAnchor || world.dice.random()) =>
            {
                world.tally.note(if stop == Stop::Fenced { "clones fenced" } else { "clones refused" });
                world.sites.remove(site);
            }
            Some(stop) if needs_word(stop) && self.may_need_word() => {
                self.note_overrule(world.sites[site].host.overrule(), world);
            }
            // On its own anchor, the ring must mend it.
            Some(Stop::Damaged { first, last })
                if self.has_changed_machines && self.impaired == Some(End::Sender) && self.is_damaged(first, last) =>
            {
                world.tally.note("damage to unsaved data reported");
                world.replace_sender_disk(site, SimDisk::default());
            }
            Some(stop) => return Err(Violation { check: "stopped", detail: format!("the sender: {stop}") }),
        }
        Ok(())
    }

    fn may_need_word(&self) -> bool {
        self.has_changed_machines || self.is_leaving_ambush || self.is_in_ambush()
    }

    /// It fails on a bad disk. The endpoint then stops again.
    fn note_overrule(&mut self, outcome: Result<(), OpenError>, world: &mut World) {
        self.has_overruled = true;
        world.tally.add("overrules", outcome.is_ok().into());
    }

    /// The trial's producers and readers keep only numbers.
    fn admit_plain_clients(&mut self, world: &mut World) -> Result<(), Violation> {
        for host in world.sites.iter_mut().map(|site| &mut site.host) {
            if host.report().is_some_and(|report| report.refuses_plain_clients) {
                require!(self.may_need_word(), "false alarm", "the only sender demands bookmarks");
                world.tally.add("bookmarks waived", host.allow_plain_clients().is_ok().into());
            }
        }
        if world.receiver.report().is_some_and(|report| report.refuses_plain_clients) {
            require!(self.has_overruled, "false alarm", "the receiver demands marks");
            // Before that the sender's anchor would bring the demand back.
            if world.is_healthy() {
                world.tally.add("marks waived", world.receiver.allow_plain_clients().is_ok().into());
            }
        }
        Ok(())
    }

    fn is_damaged(&self, first: u64, last: u64) -> bool {
        self.has_damaged || [first, last].iter().all(|&position| self.restored_gaps.around(position).is_some())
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
    let Some(receipt) = world.receiver_status().and_then(|status| status.grant?.receipt) else { return false };
    let signed = receipt.unverified().mark;
    let is_settled = world.sites.len() == 1 && world.standby.is_none() && world.is_healthy();
    is_settled && is_intact(&world.sites[0].host, signed) && is_intact(&world.receiver, signed)
}
