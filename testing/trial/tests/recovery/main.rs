//! One story each, including those beyond the stated limits, where the right answer is to stop.

mod accepted;
mod admission;
mod backfills;
mod backups;
mod clones;
mod credit;
mod damage;
mod damaged_anchors;
mod further_streams;
mod histories;
mod inputs;
mod leases;
mod lingering;
mod losses;
mod marks;
mod mishaps;
mod mixtures;
mod overrules;
mod parity;
mod positions;
mod pruning;
mod readers;
mod repeats;
mod requests;
mod revisions;
mod salvage;
mod scrubbing;
mod slow_streams;
mod standbys;
mod upgrades;
mod waits;

use std::sync::Arc;
use std::time::Duration;

use scree_base::{NodeId, encode};
use scree_log::{Disk, SimDisk, Span};
use scree_stream::{
    Answer, ConfirmError, Endpoint, PAYLOAD_BYTES_MAX, ReadError, Reason, Receiver, Report, Sender, Settings, State,
    Stop, Worker, overrule,
};
use scree_trial::clients::{Follower, Violation};
use scree_trial::{Host, Parcel, Process, World};

type Outcome = Result<(), Violation>;

const A_WHILE: Duration = Duration::from_secs(3);

fn settings() -> Settings {
    Settings { segment_bytes: 2000, window_messages: 1000, ..Settings::default() }
}

/// For a story about damage or a full disk. The parity of so small a file is a whole copy, and would mend the one and make
/// room on the other before the story could begin.
fn without_parity() -> Settings {
    Settings { parity: false, ..settings() }
}

/// A stream with some history, all of it saved and read.
fn world_with(settings: Settings) -> Result<World, Violation> {
    let mut world = World::new(1, settings, 3);
    world.twins.guests = vec!["early"];
    offer(&mut world, 200)?;
    drain(&mut world)?;
    Ok(world)
}

fn world() -> Result<World, Violation> {
    world_with(settings())
}

/// Submits until the sender has accepted this many more.
fn offer(world: &mut World, messages: u64) -> Outcome {
    let goal = sender_report(world).synced_through + messages;
    world.load = 0.5;
    world.run_until("more to be accepted", |world| sender_report(world).synced_through >= goal)?;
    world.load = 0.0;
    Ok(())
}

fn drain(world: &mut World) -> Outcome {
    world.run_for(A_WHILE)?;
    world.run_until("the drain", |world| world.checker.is_drained() && world.is_healthy())?;
    world.checker.check_stream(world.sites[0].disk_id)
}

/// A new reader must get the whole stream, and the checker sees to it that nothing has changed.
fn read_again(world: &mut World, allow_behind: bool) -> Outcome {
    let index = world.followers.len();
    world.followers.push(Follower::new(1, allow_behind));
    world.run_until("a second read", |world| world.followers[index].position() > world.checker.output())
}

fn sender(world: &mut World) -> &mut Sender {
    &mut world.sites[0].host.process.as_mut().unwrap().endpoint
}

fn receiver(world: &mut World) -> &mut Receiver {
    &mut world.receiver.process.as_mut().unwrap().endpoint
}

fn sender_report(world: &mut World) -> Report {
    sender(world).report()
}

fn restart_sender_on(world: &mut World, disk: SimDisk) {
    world.replace_sender_disk(0, disk);
    world.start_sender(0).unwrap();
}

fn restart_receiver_on(world: &mut World, disk: SimDisk) {
    world.receiver.replace_disk(disk);
    world.start_receiver().unwrap();
}

/// The sender's clock is then 45 s ahead of the receiver's, which is down.
fn lose_receivers_ages(world: &mut World) -> Outcome {
    world.run_for(15 * A_WHILE)?;
    world.receiver.kill();
    ["ages.0", "ages.1"].iter().for_each(|name| world.receiver.disk.remove(name).unwrap());
    Ok(())
}

/// It also gets leave to take plain calls, which is what the trial's producers make.
fn overrule_sender(world: &mut World, site: usize) {
    world.sites[site].host.overrule().and_then(|()| world.start_sender(site)).unwrap();
}

fn overrule_receiver(world: &mut World) {
    world.receiver.overrule().and_then(|()| world.start_receiver()).unwrap();
}

/// The ends stop for that reason, and an operator has them go on.
fn overrule_stop(world: &mut World, stop: Stop) -> Outcome {
    assert_eq!(await_stop(world)?, stop);
    overrule_sender(world, 0);
    Ok(())
}

/// An earlier order has not been shown that nobody can tell where the stream ended.
fn vouch(world: &mut World) -> Outcome {
    overrule_stop(world, Stop::Unvouched)
}

/// The sender stops for messages that it has accepted, and an operator gives them up.
fn give_up_accepted(world: &mut World) -> Outcome {
    assert!(matches!(await_stop(world)?, Stop::AcceptedMissing { .. }));
    overrule_sender(world, 0);
    Ok(())
}

/// For two folders beside new anchors. An operator has them go on, and take plain readers.
fn choose_rollback(world: &mut World) -> Outcome {
    overrule_stop(world, Stop::Unvouched)?;
    world.run_until("the rollback", |world| world.is_healthy())?;
    world.receiver.allow_plain_clients().and_then(|()| world.start_receiver()).unwrap();
    world.run_for(Duration::from_millis(200))
}

/// How many messages one read gives.
fn read(world: &World, position: u64, allow_behind: bool) -> Result<usize, ReadError> {
    let process = world.receiver.process.as_ref().unwrap();
    Ok(process.store.reader(position, allow_behind).read(&process.endpoint.horizon(), 1)?.len())
}

/// Of the first sender, which must then refuse all requests.
fn await_stop(world: &mut World) -> Result<Stop, Violation> {
    world.run_until("a stop", |world| sender_report(world).stop.is_some())?;
    world.run_for(A_WHILE)?;
    assert_eq!(reason(sender(world).handle_submit("new", 1, &[b"x"])), Some(Reason::Stopped));
    Ok(sender_report(world).stop.unwrap())
}

fn reason(answer: Option<Answer>) -> Option<Reason> {
    Some(answer?.refusal?.reason)
}

/// Runs the sender's commits, and nothing else.
fn run_commits(world: &mut World) {
    let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
    while let Some(job) = endpoint.poll_job(world.now, Worker::Commit) {
        endpoint.handle_done(world.now, store.run(job));
    }
}

/// As if no checkpoint had been written since `earlier`, and so no milestone either.
fn hold_checkpoint_back(earlier: &SimDisk, disk: &SimDisk) {
    disk.list().unwrap().iter().filter(|name| name.contains(".milestone")).for_each(|name| disk.remove(name).unwrap());
    ["checkpoint.0", "checkpoint.1"].iter().for_each(|name| scree_trial::copy_file(earlier, disk, name).unwrap());
}

/// Gives the sender the anchor of an earlier version, which noted no receipt and had no ring.
fn hold_receipts_back(world: &World) {
    let anchor = &world.sites[0].host.anchor;
    let pages = content(anchor, "reach");
    let newest = pages.chunks(4096).max_by_key(|page| u64::from_le_bytes(page[..8].try_into().unwrap())).unwrap();
    let written = [&newest[8..28], &[0; 8]].concat();
    ["reach", "ring"].iter().for_each(|name| anchor.remove(name).unwrap());
    anchor
        .create("reach")
        .unwrap()
        .write_at(0, &[&written[..], &scree_stream::Digest::of(&written).0].concat())
        .unwrap();
}

/// The log is then the only copy of what is unsaved, unless the sender runs on and puts the ring back.
fn lose_the_ring(world: &World) {
    world.sites[0].host.anchor.remove("ring").unwrap();
}

/// Lets `write` make a dead branch: what it commits reaches the data folder alone, as in a power cut.
fn without_the_anchor<T>(world: &mut World, write: impl FnOnce(&mut World) -> T) -> T {
    let anchor = world.sites[0].host.anchor.snapshot();
    let written = write(world);
    world.sites[0].host.anchor = anchor;
    written
}

/// The sender's segment has just begun and it has a spare, wherever the dice had left its log.
fn begin_segment(world: &mut World) -> Outcome {
    world.followers.clear();
    world.twins.guests.push("filler");
    for (seq, bytes) in [(1, settings().segment_bytes as usize), (2, 1)] {
        assert_eq!(sender(world).handle_submit("filler", seq, &[vec![7; bytes]]), None);
        world.run_for(A_WHILE)?;
    }
    Ok(())
}

fn content(disk: &SimDisk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}
