//! Stories of ends that are groups. "Mend" with a number names a counterexample in `journal/groups.md`.

mod anchors;
mod deposed;
mod disks;
mod drains;
mod failovers;
mod further_streams;
mod gateways;
mod salvage;
mod seeds;
mod storage;
mod successors;
mod wrong_folders;
mod yielding;

use std::time::Duration;

use scree_stream::{Answer, Machine, Receiver, Sender, Settings};
use scree_trial::Role;
use scree_trial::groups::{End, World};

/// A producer that submits by hand, and never resends.
const GUEST: &str = "twin-guest";
const READER: &str = "reader";
const SECOND: Duration = Duration::from_secs(1);
/// A leader that hears no other member stays in office for longer than this.
const MOMENT: Duration = Duration::from_millis(200);

/// Lets one story be told of either end.
trait Side: Machine + Role {
    fn of(world: &mut World) -> &mut End<Self>;
}

impl Side for Sender {
    fn of(world: &mut World) -> &mut End<Sender> {
        &mut world.senders
    }
}

impl Side for Receiver {
    fn of(world: &mut World) -> &mut End<Receiver> {
        &mut world.receivers
    }
}

/// It has carried some messages, and is at rest.
fn running(seats: [usize; 2]) -> World {
    running_with(seats, Settings::default())
}

/// For a story in which damage has to outlast the folder's own repair.
fn running_without_parity(seats: [usize; 2]) -> World {
    running_with(seats, Settings { parity: false, ..Settings::default() })
}

fn running_with(seats: [usize; 2], settings: Settings) -> World {
    let settings = Settings { segment_bytes: 1 << 14, readers: vec![READER.to_owned()], ..settings };
    let mut world = World::new(1, seats, settings, 2);
    world.twins.guests.push(GUEST);
    settle(&mut world);
    work(&mut world);
    settle(&mut world);
    world
}

/// New messages are saved and read.
fn work(world: &mut World) {
    let goal = world.checker.output() + 50;
    world.load = 0.2;
    world.run_until("more output", |world| world.checker.output() >= goal).unwrap();
    world.load = 0.0;
    world.run_until("all to be saved", |world| world.is_drained()).unwrap();
}

fn settle(world: &mut World) {
    world.run_until("all to be well", |world| world.is_healthy() && world.is_drained()).unwrap();
    world.run_for(SECOND).unwrap();
}

fn leader<E: Side>(world: &mut World) -> usize {
    E::of(world).leader().expect("it has a leader")
}

fn machine<E: Side>(world: &mut World) -> &mut E {
    let leader = leader::<E>(world);
    E::of(world).machine(leader).unwrap()
}

/// Kills the leader, waits for the next, and gives the dead one's seat.
fn fail_over<E: Side>(world: &mut World) -> usize {
    let (now, old) = (world.now, leader::<E>(world));
    E::of(world).kill(now, old);
    world.run_until("a successor", |world| E::of(world).leader().is_some()).unwrap();
    old
}

fn guests_counts(world: &mut World) -> Answer {
    machine::<Sender>(world).handle_submit(GUEST, 1, &[[]; 0]).unwrap()
}

/// The guest's first message is accepted while the mesh is down, which it stays.
fn accept_unsaved(world: &mut World) {
    world.forward.weather.is_blocked = true;
    assert_eq!(machine::<Sender>(world).handle_submit(GUEST, 1, &[b"open breaker 7"]), None);
    world.run_until("its acceptance", |world| guests_counts(world).accepted_through == 1).unwrap();
    world.forward.forget();
}

fn guests_output(world: &World) -> usize {
    world.checker.twin_output.get(GUEST.as_bytes()).map_or(0, Vec::len)
}

/// Ends all faults, and shows that the stream goes on.
fn recover(world: &mut World) {
    (world.forward.weather, world.back.weather) = Default::default();
    world.senders.network.heal();
    world.receivers.network.heal();
    world.start_all();
    work(world);
    settle(world);
    world.checker.check_stream(world.lost_sites).unwrap();
}
