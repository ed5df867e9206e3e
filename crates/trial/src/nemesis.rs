//! Every fault that the stream must survive, and the operator who restarts what has died.
//!
//! The one rule it keeps is the stated limit: it does lasting harm to one end's disk only while the other's is current.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use scree_base::{Signed, decode, encode};
use scree_log::{Cursor, Disk, Log, SimDisk};
use scree_stream::wire::{Item, Kind, SenderStatus};
use scree_stream::{Batch, OpenError, Receipt, Stop};

use crate::clients::{Follower, Violation};
use crate::{Dice, Host, Parcel, Role, Weather, World, require};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum End {
    Sender,
    Receiver,
}

#[derive(Default)]
pub struct Nemesis {
    /// The end whose disk is not current.
    impaired: Option<End>,
    /// Whether a disk has ever rotted or lost a file. Without that, no report of damage is true.
    has_damaged: bool,
    sender_backups: Vec<Backup>,
    receiver_backups: Vec<Backup>,
}

struct Backup {
    disk: SimDisk,
    /// How far the receiver had synced when this was taken.
    receiver_synced: u64,
}

impl Nemesis {
    pub fn strike(&mut self, world: &mut World) {
        let end = if world.dice.random() { End::Sender } else { End::Receiver };
        let post = world.dice.random_range(0..world.posts.len());
        let event = match (world.dice.random_range(0..20), end) {
            (0..7, End::Sender) => Some(upset(&mut world.posts[post].host, world.now, &mut world.dice)),
            (0..7, End::Receiver) => Some(upset(&mut world.receiver, world.now, &mut world.dice)),
            (7..10, _) => Some(change_weather(world, end)),
            (10, _) => forge_receipt(world),
            (11, _) => Some(browse(world)),
            (12..14, _) => self.back_up(world, end),
            (14..17, _) => self.replace_disk(world, end, post),
            (17..19, _) => self.rot(world, end, post),
            _ => self.clone_sender(world),
        };
        event.into_iter().for_each(|event| world.tally.note(event));
    }

    /// Ends the faults that would last. Replays go on, since no relay can be kept from those.
    pub fn relent(&mut self, world: &mut World) {
        let fair = Weather { replay: 0.02, ..Weather::default() };
        (world.forward.weather, world.back.weather) = (fair, fair);
        for disk in world.posts.iter().map(|post| &post.host.disk).chain([&world.receiver.disk]) {
            disk.crash_after(None);
            disk.fail_syncs(0);
            disk.set_capacity(None);
        }
    }

    /// Does what an operator would, and objects to any stop or refusal to start that has no cause.
    pub fn attend(&mut self, world: &mut World) -> Result<(), Violation> {
        let post = world.dice.random_range(0..world.posts.len());
        match world.posts[post].host.report() {
            None => self.restart(world, End::Sender, post)?,
            Some(report) => self.judge_stop(world, post, report.stop)?,
        }
        match world.receiver.report().map(|report| report.stop) {
            None => self.restart(world, End::Receiver, 0)?,
            Some(None) => {}
            Some(Some(stop)) => require!(matches!(stop, Stop::Damaged { .. }), "stopped", "the receiver: {stop}"),
        }
        if self.impaired.is_some() && is_whole(world) {
            self.impaired = None;
            world.tally.note("recoveries completed");
        }
        Ok(())
    }

    pub fn is_impaired(&self) -> bool {
        self.impaired.is_some()
    }

    fn restart(&mut self, world: &mut World, end: End, post: usize) -> Result<(), Violation> {
        let disk = disk_of(world, end, post);
        disk.crash_after(world.dice.random_bool(0.1).then(|| world.dice.random_range(1..20)));
        let started = if end == End::Sender { world.start_sender(post) } else { world.start_receiver() };
        if end == End::Receiver && world.dice.random_bool(0.3) {
            replay_handshake(world);
        }
        match started {
            Ok(()) if end == End::Receiver && self.impaired != Some(End::Receiver) => {
                let (found, signed) = (world.receiver.report().map_or(0, |r| r.synced_through), world.checker.signed());
                require!(found >= signed, "receipt not kept", "the receiver signed for {signed}, and has {found}");
                let shown = world.receiver.process.as_ref().map_or(0, |process| process.endpoint.horizon().through);
                let saved = world.checker.saved_position();
                require!(shown >= saved, "saved withheld", "{saved} is saved, and the receiver shows {shown}");
            }
            Ok(()) => {}
            Err(OpenError::Disk(_)) => {
                world.tally.note("starts cut short");
                disk.cut_power(&mut world.dice);
            }
            Err(error) => {
                require!(self.has_damaged && self.impaired == Some(end), "cannot start", "{end:?}: {error}");
                world.tally.note("damage reported at the start");
                empty_disk(world, end, post);
            }
        }
        Ok(())
    }

    fn judge_stop(&mut self, world: &mut World, post: usize, stop: Option<Stop>) -> Result<(), Violation> {
        match stop {
            None => {}
            Some(Stop::Fenced) if world.posts.len() > 1 => {
                world.tally.note("clones fenced");
                world.posts.remove(post);
            }
            Some(Stop::Damaged { .. }) if self.has_damaged && self.impaired == Some(End::Sender) => {
                world.tally.note("damage to unsaved data reported");
                world.replace_sender_disk(post, SimDisk::default());
            }
            Some(stop) => return Err(Violation { check: "stopped", detail: format!("the sender: {stop}") }),
        }
        Ok(())
    }

    fn impair(&mut self, end: End) -> Option<()> {
        (*self.impaired.get_or_insert(end) == end).then_some(())
    }

    fn backups(&mut self, end: End) -> &mut Vec<Backup> {
        if end == End::Sender { &mut self.sender_backups } else { &mut self.receiver_backups }
    }

    /// A copy of a running folder can miss a file that was being renamed.
    fn back_up(&mut self, world: &mut World, end: End) -> Option<&'static str> {
        let backup = (world.posts.len() == 1).then(|| disk_of(world, end, 0).snapshot())?;
        let names = backup.list().ok()?;
        if let Some(name) = names.choose(&mut world.dice).filter(|name| is_segment(name) && world.dice.random()) {
            self.has_damaged = true;
            backup.remove(name).ok()?;
        }
        let receiver_synced = world.receiver_synced;
        self.backups(end).push(Backup { disk: backup, receiver_synced });
        Some("backups")
    }

    fn replace_disk(&mut self, world: &mut World, end: End, post: usize) -> Option<&'static str> {
        self.impair(end)?;
        let backup = self.backups(end).choose(&mut world.dice).filter(|_| world.dice.random_bool(0.7));
        match (backup, end) {
            (Some(backup), End::Sender) => world.replace_sender_disk(post, backup.disk.snapshot()),
            (Some(backup), End::Receiver) => world.restore_receiver(backup.disk.snapshot(), backup.receiver_synced),
            (None, _) => empty_disk(world, end, post),
        }
        Some(if backup.is_some() { "disks rolled back" } else { "disks emptied" })
    }

    /// Rot takes longer than the kernel's writeback, and one flip is mended before the next.
    fn rot(&mut self, world: &mut World, end: End, post: usize) -> Option<&'static str> {
        let disk = disk_of(world, end, post);
        let name = disk.list().ok()?.choose(&mut world.dice).filter(|_| self.impaired.is_none())?.clone();
        let file = disk.open(&name).ok()?;
        let bits = file.size().ok().filter(|&size| size > 0)? * 8;
        file.sync().ok()?;
        (self.impaired, self.has_damaged) = (Some(end), true);
        disk.flip_bit(&name, world.dice.random_range(0..bits));
        Some("bits flipped")
    }

    fn clone_sender(&mut self, world: &mut World) -> Option<&'static str> {
        (world.posts.len() == 1).then(|| self.impair(End::Sender))??;
        let backup = self.sender_backups.choose(&mut world.dice).filter(|_| world.dice.random());
        world.add_post(backup.map_or(&world.posts[0].host.disk, |backup| &backup.disk).snapshot());
        Some("clones started")
    }
}

/// The faults that leave a disk current.
fn upset<E: Role>(host: &mut Host<E>, now: scree_base::Instant, dice: &mut Dice) -> &'static str {
    let (event, ()) = match dice.random_range(0..10) {
        0 => ("kills", host.kill()),
        1..3 => ("power cuts", host.cut_power(dice)),
        3..5 => ("crashes inside a job", host.disk.crash_after(Some(dice.random_range(1..12)))),
        5 => ("failing syncs", host.disk.fail_syncs(dice.random_range(1..4))),
        6 => ("disks filled", host.disk.set_capacity(Some(host.disk.used_bytes() + dice.random_range(0..500)))),
        7 => ("disks given room", host.disk.set_capacity(None)),
        8 => ("pauses", host.paused_until = now + Duration::from_millis(dice.random_range(0..3000))),
        _ => ("changes of disk speed", host.disk_speed = dice.random_range(0.1..1.0)),
    };
    event
}

fn change_weather(world: &mut World, from: End) -> &'static str {
    let channel = if from == End::Sender { &mut world.forward } else { &mut world.back };
    channel.weather = if world.dice.random() { Weather::draw(&mut world.dice) } else { Weather::default() };
    "changes of weather"
}

/// No real port lets this through: a current status, whose receipt is moved up to the last batch that was sent.
fn forge_receipt(world: &mut World) -> Option<&'static str> {
    let batch = world.forward.history().iter().rev().find_map(|parcel| {
        let Parcel::Item(item) = parcel else { return None };
        Batch::parse(Item::decode(item).ok().filter(|item| matches!(item.kind, Kind::Batch(_)))?.body).ok()
    })?;
    let mut status = world.receiver_status()?;
    let receipt = status.grant.as_mut()?.receipt.as_mut()?;
    *receipt = Signed::from_parts(Receipt { mark: batch.end, ..*receipt.unverified() }, *receipt.signature());
    let forgery = [Parcel::Status(encode(&status).into())];
    world.posts.iter_mut().for_each(|post| post.host.deliver(&forgery));
    Some("receipts forged")
}

/// Greets a receiver that has just started with an old claim, and then, in order, with what followed that.
fn replay_handshake(world: &mut World) {
    let is_claim = |parcel: &Parcel| matches!(parcel, Parcel::Status(status) if decode(status).is_ok_and(|s: SenderStatus| s.claim.is_some()));
    let history = world.forward.history();
    let before = &history[..world.dice.random_range(0..=history.len())];
    let Some(start) = before.iter().rposition(is_claim) else { return };
    let parcels: Vec<Parcel> = history[start..].iter().take(8).cloned().collect();
    world.receiver.deliver(&parcels[..1]);
    parcels.into_iter().skip(1).for_each(|parcel| world.forward.carry(world.now, parcel, &mut world.dice));
    world.tally.note("handshakes replayed");
}

fn disk_of(world: &World, end: End, post: usize) -> SimDisk {
    if end == End::Sender { world.posts[post].host.disk.clone() } else { world.receiver.disk.clone() }
}

fn empty_disk(world: &mut World, end: End, post: usize) {
    match end {
        End::Sender => world.replace_sender_disk(post, SimDisk::default()),
        End::Receiver => world.receiver = Host::new(SimDisk::default()),
    }
}

/// Sets a second reader going, somewhere in what has been output.
fn browse(world: &mut World) -> &'static str {
    let (position, allow_behind) = (world.dice.random_range(1..=world.checker.output() + 1), world.dice.random());
    world.followers.truncate(1);
    world.followers.push(Follower::new(position, allow_behind));
    "second readers"
}

fn is_segment(name: &str) -> bool {
    name.ends_with(".log") || name.ends_with(".open")
}

/// The ends say that they have recovered, and neither disk hides damage that they have yet to come upon.
fn is_whole(world: &World) -> bool {
    let ends = [&world.posts[0].host.disk, &world.receiver.disk].into_iter().zip(world.reports());
    let is_intact = |(disk, report): (&SimDisk, Option<scree_stream::Report>)| {
        report.is_some_and(|report| has_intact_log(disk, report.pruned_through, report.synced_through))
            && has_intact_registers(disk)
    };
    world.posts.len() == 1 && world.is_healthy() && ends.into_iter().all(is_intact)
}

/// The log can reach past `synced`, since a commit is on disk before its process hears so.
fn has_intact_log(disk: &SimDisk, pruned: u64, synced: u64) -> bool {
    let log = Log::open(Arc::new(disk.snapshot()), 0, [0; 32]).expect("a snapshot has no faults");
    let mut cursor = Cursor::new(&log, pruned + 1);
    while let Ok(Some(_)) = cursor.read() {}
    cursor.position() > synced.max(log.reach())
}

fn has_intact_registers(disk: &SimDisk) -> bool {
    let content = |name: String| {
        let file = disk.open(&name).ok()?;
        let mut bytes = vec![0; file.size().ok()? as usize];
        file.read_at(0, &mut bytes).ok().map(|_| bytes)
    };
    ["term", "checkpoint", "retention", "doubt"]
        .iter()
        .all(|name| content(format!("{name}.0")) == content(format!("{name}.1")))
}
