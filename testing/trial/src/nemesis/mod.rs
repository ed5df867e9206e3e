//! Every fault that the stream must survive, and the operator who restarts what has died.
//!
//! The one rule it keeps is the stated limit: it does lasting harm to one end's disk only while the other's is current.

mod backup;
mod inspection;
mod mischief;
mod operator;
mod takeovers;

use rand::Rng;
use rand::seq::IndexedRandom;
use scree_log::{Disk, SimDisk, Spans};

use crate::{Dice, Weather, World};
pub use backup::{SlowBackup, copy_file};
pub use inspection::is_readable;
use mischief::{browse, change_weather, forge_receipt};
pub use mischief::{forged_status, old_handshake, upset};
use takeovers::Absence;

/// The name under which the tally counts a fault.
pub type Event = &'static str;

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
    /// A disk has rot that no process need have come upon yet.
    has_hidden_rot: bool,
    /// Since both statuses last turned good.
    has_tried_removals: bool,
    /// But for these, which a folder lacked when a sender was put on it.
    restored_gaps: Spans,
    /// The impaired end has had a second machine, or another anchor. Only that may need an operator's word.
    has_changed_machines: bool,
    /// Since both ends were last whole, and took plain clients.
    has_overruled: bool,
    /// What was named as lost while that held.
    given_up: Spans,
    /// Both disks of each end's machine, at some earlier time.
    images: [Option<[SimDisk; 2]>; 2],
    absence: Option<Absence>,
    /// The current machine is back, and the far end may not have heard it yet.
    is_leaving_ambush: bool,
    sender_backups: Vec<Backup>,
    receiver_backups: Vec<Backup>,
    slow_backups: Vec<(End, SlowBackup)>,
}

struct Backup {
    disk: SimDisk,
    /// How far the receiver had synced when this was taken.
    receiver_synced: u64,
}

impl Nemesis {
    /// Draws one fault. If it cannot happen just now, nothing does.
    pub fn strike(&mut self, world: &mut World) {
        let end = if world.dice.random() { End::Sender } else { End::Receiver };
        let site = world.dice.random_range(0..world.sites.len());
        let event = match (world.dice.random_range(0..25), end) {
            (0..7, End::Sender) => Some(upset(&mut world.sites[site].host, world.now, &mut world.dice)),
            (0..7, End::Receiver) => Some(upset(&mut world.receiver, world.now, &mut world.dice)),
            (7..10, _) => Some(change_weather(world, end)),
            (10, _) => forge_receipt(world),
            (11, _) if !world.followers.is_empty() => Some(browse(world)),
            (11, _) => None,
            _ if self.is_in_ambush() => None,
            (12..14, _) => self.back_up(world, end),
            (14..17, _) => self.replace_disk(world, end, site),
            (17..19, _) => self.rot(world, end, site),
            (19, End::Sender) => self.clone_sender(world),
            (19, End::Receiver) => self.clone_receiver(world),
            (20, _) => world.standby.as_mut().map(|standby| upset(standby, world.now, &mut world.dice)),
            (21, _) => self.replace_machine(world, end),
            (22, _) => self.put_back(world, end),
            _ => self.displace(world, end).or_else(|| self.ambush(world)),
        };
        event.into_iter().for_each(|event| world.tally.note(event));
    }

    /// Ends the faults that would last. Replays go on, since no relay can be kept from those.
    pub fn relent(&mut self, world: &mut World) {
        let fair = Weather { replay: 0.02, ..Weather::default() };
        (world.forward.weather, world.back.weather) = (fair, fair);
        let senders = world.sites.iter().flat_map(|site| [&site.host.disk, &site.host.anchor]);
        let receivers = world.standby.iter().chain([&world.receiver]).flat_map(|host| [&host.disk, &host.anchor]);
        for disk in senders.chain(receivers) {
            disk.crash_after(None);
            disk.fail_syncs(0);
            disk.set_capacity(None);
        }
    }

    pub fn is_impaired(&self) -> bool {
        self.impaired.is_some()
    }

    /// Fails if the other end's disk is not current.
    fn impair(&mut self, end: End) -> Option<()> {
        (*self.impaired.get_or_insert(end) == end).then_some(())
    }

    fn backups(&mut self, end: End) -> &mut Vec<Backup> {
        if end == End::Sender { &mut self.sender_backups } else { &mut self.receiver_backups }
    }

    /// A copy of a running folder can miss a file that was being renamed.
    fn back_up(&mut self, world: &mut World, end: End) -> Option<Event> {
        let disk = (world.sites.len() == 1).then(|| disk_of(world, end, 0))?;
        if world.dice.random() {
            let earlier = self.backups(end).choose(&mut world.dice).filter(|_| world.dice.random());
            let target = earlier.map_or_else(SimDisk::default, |earlier| earlier.disk.snapshot());
            self.slow_backups.push((end, SlowBackup::begin(disk, target, &mut world.dice)));
            return None;
        }
        let backup = disk.snapshot();
        let names = backup.list().ok()?;
        if let Some(name) = names.choose(&mut world.dice).filter(|name| is_segment(name) && world.dice.random()) {
            self.has_damaged = true;
            backup.remove(name).ok()?;
        }
        let receiver_synced = world.receiver_synced;
        self.backups(end).push(Backup { disk: backup, receiver_synced });
        Some("backups")
    }

    /// Each slow backup gets a few files further.
    fn copy_on(&mut self, world: &mut World) {
        for (end, mut backup) in std::mem::take(&mut self.slow_backups) {
            let Some(disk) = backup.copy_on(&mut world.dice) else {
                self.slow_backups.push((end, backup));
                continue;
            };
            self.has_damaged |= backup.has_missed_a_file();
            self.backups(end).push(Backup { disk, receiver_synced: world.receiver_synced });
            world.tally.note("slow backups");
        }
    }

    fn replace_disk(&mut self, world: &mut World, end: End, site: usize) -> Option<Event> {
        self.impair(end)?;
        let Some(backup) = self.backups(end).choose(&mut world.dice).filter(|_| world.dice.random_bool(0.7)) else {
            empty_disk(world, end, site);
            return Some("disks emptied");
        };
        let (mut disk, mut event) = (backup.disk.snapshot(), "disks rolled back");
        let receiver_synced = backup.receiver_synced;
        if world.dice.random_bool(0.3) {
            (disk, event) = (disk_of(world, end, site).snapshot(), "backups restored over a folder");
            backup.disk.list().ok()?.iter().for_each(|name| drop(copy_file(&backup.disk, &disk, name)));
        }
        match end {
            End::Sender => {
                self.note_gaps(&disk);
                world.replace_sender_disk(site, disk)
            }
            End::Receiver => world.restore_receiver(disk, receiver_synced),
        }
        Some(event)
    }

    /// Rot takes longer than the kernel's writeback, and one fault is mended before the next.
    fn rot(&mut self, world: &mut World, end: End, site: usize) -> Option<Event> {
        let disk = disk_of(world, end, site);
        let name = disk.list().ok()?.choose(&mut world.dice).filter(|_| self.impaired.is_none())?.clone();
        let event = rot(&disk, &name, &mut world.dice)?;
        (self.impaired, self.has_damaged, self.has_hidden_rot) = (Some(end), true, true);
        Some(event)
    }

    fn clone_sender(&mut self, world: &mut World) -> Option<Event> {
        if world.sites.len() > 1 {
            return None;
        }
        self.change_machines(End::Sender)?;
        let backup = self.sender_backups.choose(&mut world.dice).filter(|_| world.dice.random());
        world.add_site(backup.map_or(&world.sites[0].host.disk, |backup| &backup.disk).snapshot());
        self.note_gaps(&world.sites[1].host.disk);
        if world.dice.random() {
            world.sites[1].host.anchor = world.sites[0].host.anchor.snapshot();
        }
        Some("clones started")
    }

    fn note_gaps(&mut self, disk: &SimDisk) {
        inspection::gaps(disk).iter().for_each(|gap| self.restored_gaps.insert(gap));
    }
}

pub fn rot(disk: &SimDisk, name: &str, dice: &mut Dice) -> Option<Event> {
    let file = disk.open(name).ok()?;
    let bits = file.size().ok().filter(|&size| size > 0)? * 8;
    file.sync().ok()?;
    let bit = dice.random_range(0..bits);
    if dice.random() {
        disk.flip_bit(name, bit);
        return Some("bits flipped");
    }
    (0..dice.random_range(1..100))
        .map(|more| bit / 8 + more)
        .take_while(|&offset| offset < bits / 8)
        .for_each(|offset| disk.spoil_sector(name, offset));
    if dice.random() {
        disk.evict(name);
    }
    Some("sectors made unreadable")
}

fn disk_of(world: &World, end: End, site: usize) -> SimDisk {
    if end == End::Sender { world.sites[site].host.disk.clone() } else { world.receiver.disk.clone() }
}

fn empty_disk(world: &mut World, end: End, site: usize) {
    match end {
        End::Sender => world.replace_sender_disk(site, SimDisk::default()),
        End::Receiver => world.receiver.replace_disk(SimDisk::default()),
    }
}

fn is_segment(name: &str) -> bool {
    name.ends_with(".log") || name.ends_with(".open")
}
