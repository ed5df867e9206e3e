//! Standbys, and the machines that they have displaced.

use rand::Rng;
use scree_base::NodeId;
use scree_log::SimDisk;
use scree_stream::{OpenError, Receiver, Report, Stop};

use super::{End, Event, Nemesis, empty_disk};
use crate::clients::{Follower, Violation, require};
use crate::{Host, Site, World};

/// A machine that is cut off. It hears nothing, and its time stands still.
pub enum Absence {
    Displaced(Machine),
    /// It has the only current disk, and the machine that it displaced is back in its place.
    Ambushed(Machine, Vec<Follower>),
}

pub enum Machine {
    Sender(Box<Site>),
    Receiver(Box<Host<Receiver>>),
}

impl Nemesis {
    pub(super) fn change_machines(&mut self, end: End) -> Option<()> {
        self.impair(end).map(|()| self.has_changed_machines = true)
    }

    /// A machine dies, and an empty one takes its place under a new key.
    pub(super) fn replace_machine(&mut self, world: &mut World, end: End) -> Option<Event> {
        (self.absence.is_none() && self.impaired.is_none()).then(|| self.change_machines(end))??;
        put_in_place(world, end, Default::default());
        world.replace_key(if end == End::Sender { NodeId::SENDER } else { NodeId::RECEIVER });
        Some("machines replaced")
    }

    /// A machine goes back to an image of both its disks. Without one, it takes one.
    pub(super) fn put_back(&mut self, world: &mut World, end: End) -> Option<Event> {
        (self.absence.is_none() && self.impaired.is_none()).then_some(())?;
        let Some(image) = self.images[end as usize].take() else {
            let (sender, receiver) = (&world.sites[0].host, &world.receiver);
            let disks =
                if end == End::Sender { [&sender.disk, &sender.anchor] } else { [&receiver.disk, &receiver.anchor] };
            self.images[end as usize] = Some(disks.map(SimDisk::snapshot));
            return None;
        };
        self.change_machines(end)?;
        put_in_place(world, end, image);
        Some("machines put back")
    }

    /// Starts a second receiver beside the first.
    pub(super) fn clone_receiver(&mut self, world: &mut World) -> Option<Event> {
        world.standby.is_none().then(|| self.change_machines(End::Receiver))??;
        world.standby = Some(world.receiver.standby(&mut world.dice));
        Some("standby receivers started")
    }

    /// A standby takes over from a machine that is only cut off.
    pub(super) fn displace(&mut self, world: &mut World, end: End) -> Option<Event> {
        (self.absence.is_none() && self.impaired.is_none()).then(|| self.change_machines(end))??;
        let standby = match end {
            End::Sender => {
                let host = world.sites[0].host.standby(&mut world.dice);
                world.add_site(host.disk.clone());
                (world.sites[0].is_displaced, world.sites[1].host) = (true, host);
                Machine::Sender(world.sites.pop()?.into())
            }
            End::Receiver => Machine::Receiver(world.receiver.standby(&mut world.dice).into()),
        };
        self.absence = Some(Absence::Displaced(exchange(world, standby)));
        Some("machines displaced")
    }

    /// The far end loses its disk, and only the displaced machine is in reach. That may have restarted.
    pub(super) fn ambush(&mut self, world: &mut World) -> Option<Event> {
        let Absence::Displaced(displaced) = self.absence.take_if(|_| self.impaired.is_none())? else { return None };
        let (current, restarts) = (exchange(world, displaced), world.dice.random());
        let far_end = if let Machine::Sender(_) = current { End::Receiver } else { End::Sender };
        match far_end {
            End::Receiver if restarts => world.sites[0].host.kill(),
            End::Sender if restarts => world.receiver.kill(),
            _ => {}
        }
        self.impair(far_end)?;
        empty_disk(world, far_end, 0);
        // An empty receiver is held to all that readers have seen. A displaced one cannot know that it is behind.
        let readers = if far_end == End::Sender { std::mem::take(&mut world.followers) } else { Vec::new() };
        self.absence = Some(Absence::Ambushed(current, readers));
        Some("ambushes")
    }

    pub(super) fn is_in_ambush(&self) -> bool {
        matches!(self.absence, Some(Absence::Ambushed(..)))
    }

    /// Once either end has stopped, the displaced machine is retired and the current one comes back.
    pub(super) fn attend_ambush(&mut self, world: &mut World) {
        let has_stopped = stop(world.sites[0].host.report()).is_some_and(|it| it == Stop::Outdated || needs_word(it))
            || is_dismissed(&world.receiver);
        if has_stopped
            && self.is_in_ambush()
            && let Some(Absence::Ambushed(current, readers)) = self.absence.take()
        {
            world.followers.splice(..0, readers);
            exchange(world, current);
            self.is_leaving_ambush = true;
            world.tally.note("ambushes stopped");
        }
    }

    /// Retires or overrules whichever receiver is dismissed, and keeps the other running.
    pub(super) fn attend_standby(&mut self, world: &mut World) -> Result<(), Violation> {
        if is_dismissed(&world.receiver) && world.standby.is_some() {
            // Unlike real readers the followers ask for no echo, so they are not sent to a process that was left behind.
            world.change_receivers();
            world.receiver.kill();
        }
        if let Some(mut dismissed) = world.standby.take_if(|standby| is_dismissed(standby)) {
            world.tally.note("receivers fenced");
            let is_preferred = stop(dismissed.report()) == Some(Stop::OtherAnchor) && world.dice.random();
            self.has_overruled |= is_preferred;
            world.standby = (is_preferred && dismissed.overrule().is_ok()).then_some(dismissed);
        }
        let Some(standby) = world.standby.as_mut().filter(|standby| standby.process.is_none()) else { return Ok(()) };
        standby.kill();
        match standby.start(&world.keys, &world.settings, &mut world.dice) {
            Ok(()) | Err(OpenError::Disk(_)) => {}
            Err(error) => {
                require!(self.has_damaged, "cannot start", "the standby: {error}");
                standby.replace_disk(Default::default());
            }
        }
        Ok(())
    }
}

/// Whether a change of machines can cause it.
pub(super) fn needs_word(stop: Stop) -> bool {
    stop.is_dismissal() || matches!(stop, Stop::Unvouched | Stop::AcceptedMissing { .. })
}

fn is_dismissed(host: &Host<Receiver>) -> bool {
    stop(host.report()).is_some_and(Stop::is_dismissal)
}

fn put_in_place(world: &mut World, end: End, [disk, anchor]: [SimDisk; 2]) {
    if end == End::Sender {
        world.add_site(disk);
        world.sites.swap_remove(0);
        world.sites[0].host.anchor = anchor;
    } else {
        exchange(world, Machine::Receiver(Host { anchor, ..Host::new(disk) }.into()));
    }
}

/// Puts `machine` in the place of the one that runs its end.
fn exchange(world: &mut World, machine: Machine) -> Machine {
    world.followers.iter_mut().for_each(Follower::hang_up);
    match machine {
        Machine::Sender(site) => Machine::Sender(std::mem::replace(&mut world.sites[0], *site).into()),
        Machine::Receiver(host) => {
            world.receiver_synced = host.report().map_or(0, |report| report.synced_through);
            Machine::Receiver(std::mem::replace(&mut world.receiver, *host).into())
        }
    }
}

fn stop(report: Option<Report>) -> Option<Stop> {
    report?.stop
}
