//! What becomes of the members' folders.

mod backfills;
mod formats;
pub mod growth;
mod limits;
mod narrow_lines;
mod unproven;
mod upkeep;

use scree_log::{Disk, SimDisk};
use scree_stream::{Horizon, Message, Report};

use crate::*;

/// Has the guest add about so many MiB, which takes as many fetches to backfill.
fn write_much(world: &mut World, megabytes: usize) {
    (0..megabytes).for_each(|_| write_megabyte(world));
    settle(world);
}

fn write_megabyte(world: &mut World) {
    let first = guests_counts(world).accepted_through + 1;
    assert_eq!(machine::<Sender>(world).handle_submit(GUEST, first, &[[7; 60_000].as_slice(); 17]), None);
    world.run_until("it to be saved", |world| guests_counts(world).saved.seq == first + 16).unwrap();
}

/// The leader, and then the others.
fn seats<E: Side>(world: &mut World) -> [usize; 3] {
    let first = leader::<E>(world);
    std::array::from_fn(|place| (first + place) % 3)
}

fn report<E: Side>(world: &mut World, seat: usize) -> Report {
    E::of(world).hosts[seat].report().expect("it runs")
}

fn restart_on<E: Side>(world: &mut World, seat: usize, disk: SimDisk) {
    let (now, keys, settings, mut dice) = (world.now, world.keys.clone(), world.settings.clone(), world.dice.clone());
    E::of(world).kill(now, seat);
    E::of(world).hosts[seat].disk = disk;
    E::of(world).start(seat, &keys, &settings, &mut dice).unwrap();
    world.dice = dice;
}

pub fn make_leader<E: Side>(world: &mut World, seat: usize) {
    let leads = |world: &mut World| {
        let (now, end) = (world.now, E::of(world));
        end.leader().and_then(|leader| end.with_member(now, leader, |member| member.hand_over(Some(seat))));
        end.leader() == Some(seat)
    };
    world.run_until("a handover", leads).unwrap();
}

/// What a reader that begins at each position up to `last` would get first from that machine's folder.
fn messages<E: Side>(world: &mut World, seat: usize, last: u64) -> Vec<Option<Message>> {
    let (store, mut horizon) = (&E::of(world).hosts[seat].process.as_ref().expect("it runs").store, Horizon::default());
    horizon.through = last;
    (1..=last).map(|position| store.reader(position, true).read(&horizon, 1).unwrap().into_iter().next()).collect()
}

/// Checks each message that the machine holds, and gives how many of the stream's it lacks.
fn lacks<E: Side>(world: &mut World, seat: usize) -> usize {
    let held = messages::<E>(world, seat, world.checker.output());
    held.iter().flatten().for_each(|message| world.checker.check_message(message).unwrap());
    held.iter().filter(|message| message.is_none()).count()
}

fn assert_all_whole(world: &mut World) {
    assert!((0..world.senders.seats).all(|seat| lacks::<Sender>(world, seat) == 0));
    assert!((0..world.receivers.seats).all(|seat| lacks::<Receiver>(world, seat) == 0));
}

fn files(disk: &SimDisk, suffix: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(suffix)).collect()
}
