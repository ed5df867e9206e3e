//! Standbys, and the machines that they have displaced.

use rand::Rng;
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
    /// Starts a second receiver beside the first.
    pub(super) fn clone_receiver(&mut self, world: &mut World) -> Option<Event> {
        world.standby.is_none().then(|| self.impair(End::Receiver))??;
        world.standby = Some(world.receiver.standby(&mut world.dice));
        Some("standby receivers started")
    }

    /// A standby takes over from a machine that is only cut off.
    pub(super) fn displace(&mut self, world: &mut World, end: End) -> Option<Event> {
        (self.absence.is_none() && self.impaired.is_none()).then(|| self.impair(end))??;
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
        let has_stopped = matches!(stop(world.sites[0].host.report()), Some(Stop::Fenced | Stop::Outdated))
            || stop(world.receiver.report()) == Some(Stop::Displaced);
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

    /// Retires whichever receiver is fenced, and keeps the other running.
    pub(super) fn attend_standby(&mut self, world: &mut World) -> Result<(), Violation> {
        if stop(world.receiver.report()) == Some(Stop::Displaced) {
            world.change_receivers();
        }
        if world.standby.take_if(|standby| stop(standby.report()) == Some(Stop::Displaced)).is_some() {
            world.tally.note("receivers fenced");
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
