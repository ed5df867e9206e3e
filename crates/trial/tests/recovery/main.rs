//! One story each, including those beyond the stated limits, where the right answer is to stop.

use std::sync::Arc;
use std::time::Duration;

use scree_base::encode;
use scree_log::{Disk, SimDisk, Span};
use scree_stream::{
    Answer, ConfirmError, Endpoint, PAYLOAD_BYTES_MAX, ReadError, Reason, Receiver, Report, Sender, Settings, State,
    Stop, reinstate,
};
use scree_trial::clients::{Follower, Violation};
use scree_trial::{Host, Parcel, World};

type Outcome = Result<(), Violation>;

const A_WHILE: Duration = Duration::from_secs(3);

fn settings() -> Settings {
    Settings { segment_bytes: 2000, window_messages: 1000, ..Settings::default() }
}

/// A stream with some history, all of it saved and read.
fn world_with(settings: Settings) -> Result<World, Violation> {
    let mut world = World::new(1, settings, 3);
    offer(&mut world, 200)?;
    drain(&mut world)?;
    Ok(world)
}

fn world() -> Result<World, Violation> {
    world_with(settings())
}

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
    world.checker.check_stream(world.posts[0].disk_id)
}

fn sender(world: &mut World) -> &mut Sender {
    &mut world.posts[0].host.process.as_mut().unwrap().endpoint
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
    world.receiver = Host::new(disk);
    world.start_receiver().unwrap();
}

/// How many messages one read gives.
fn read(world: &World, position: u64, allow_behind: bool) -> Result<usize, ReadError> {
    let process = world.receiver.process.as_ref().unwrap();
    Ok(process.store.reader(position, allow_behind).read(&process.endpoint.horizon(), 1)?.len())
}

fn await_stop(world: &mut World) -> Result<Stop, Violation> {
    world.run_until("a stop", |world| sender_report(world).stop.is_some())?;
    world.run_for(A_WHILE)?;
    assert_eq!(reason(sender(world).handle_submit("new", 1, &[b"x"])), Some(Reason::Stopped));
    Ok(sender_report(world).stop.unwrap())
}

fn reason(answer: Option<Answer>) -> Option<Reason> {
    Some(answer?.refusal?.reason)
}

/// Damages the first record of the segment that has `position`, after sealing it on a copy of the disk.
fn damaged_copy(world: &mut World, disk: &SimDisk, position: u64) -> SimDisk {
    let copy = disk.snapshot();
    drop(scree_log::Log::open(Arc::new(copy.clone()), world.settings.segment_bytes, [0; 32]));
    let is_holder = |name: &&String| name.ends_with(".log") && name[21..41].parse::<u64>().unwrap() >= position;
    copy.flip_bit(copy.list().unwrap().iter().find(is_holder).unwrap(), 8 * 40);
    copy
}

#[test]
fn bad_requests_are_refused_whole() -> Outcome {
    let world = &mut world()?;
    let (sender, long) = (sender(world), vec![0; PAYLOAD_BYTES_MAX + 1]);
    assert_eq!(reason(sender.handle_submit("q", 2, &[b"x"])), Some(Reason::OutOfSequence));
    assert_eq!(reason(sender.handle_submit("q", 0, &[b"x"])), Some(Reason::OutOfSequence));
    assert_eq!(reason(sender.handle_submit("q", 1, &[&long[..1], &long])), Some(Reason::TooLarge));
    assert_eq!(reason(sender.handle_submit(&"q".repeat(256), 1, &[b"x"])), Some(Reason::TooLarge));
    assert_eq!(reason(sender.handle_submit("q", 1, &[b"x"; 1001])), Some(Reason::TooLarge));
    assert_eq!(sender.handle_submit("q", 1, &[b"x"; 999]), None);
    let refusal = sender.handle_submit("q", 999, &[b"x"; 3]).unwrap().refusal.unwrap();
    assert_eq!((refusal.reason, refusal.next_seq), (Reason::WindowFull, 1000));
    assert_eq!(sender.handle_submit("q", 999, &[b"x"; 2]), None);
    Ok(())
}

#[test]
fn a_restarted_receiver_holds_readers_until_it_hears_afresh() -> Outcome {
    let world = &mut world()?;
    world.posts[0].host.kill();
    world.start_receiver().unwrap();
    world.forward.weather.replay = 1.0;
    world.run_for(A_WHILE)?;
    assert_eq!(read(world, 1, false).unwrap(), 0);
    assert!(read(world, 1, true).unwrap() > 0);
    world.start_sender(0).unwrap();
    world.run_until("a read", |world| read(world, 1, false).unwrap() > 0)
}

#[test]
fn either_end_resumes_on_an_empty_disk_before_it_has_refilled() -> Outcome {
    let world = &mut world()?;
    for (end, restart) in [restart_sender_on, restart_receiver_on].into_iter().enumerate() {
        restart(world, SimDisk::default());
        world.run_until("service", |world| world.reports()[end].as_ref().unwrap().state == State::Running)?;
        let report = world.reports().swap_remove(end).unwrap();
        assert!(report.only_one_copy && !report.missing.is_empty());
        offer(world, 50)?;
        drain(world)?;
    }
    world.followers.push(Follower::new(1, false));
    world.run_until("a second read", |world| world.followers[1].position() > world.checker.output())
}

#[test]
fn the_sender_shows_one_copy_for_as_long_as_the_receiver_refills() -> Outcome {
    let world = &mut world()?;
    restart_receiver_on(world, SimDisk::default());
    world.run_until("a new session", |world| sender_report(world).sessions == 2)?;
    world.run_until("two copies", |world| !sender_report(world).only_one_copy)?;
    let report = receiver(world).report();
    assert!(report.refilled_bytes > 0 && report.missing.is_empty());
    Ok(())
}

#[test]
fn two_empty_disks_stop_until_one_is_restored() -> Outcome {
    let world = &mut world()?;
    let backup = world.receiver.disk.snapshot();
    restart_sender_on(world, SimDisk::default());
    restart_receiver_on(world, SimDisk::default());
    assert_eq!(await_stop(world)?, Stop::BothEmpty);
    assert!(matches!(read(world, 1, false), Err(ReadError::Stopped(Stop::BothEmpty))));
    restart_receiver_on(world, backup);
    offer(world, 300)?;
    drain(world)
}

#[test]
fn a_disk_of_another_stream_stops_both_ends() -> Outcome {
    let world = &mut world()?;
    restart_receiver_on(world, World::new(2, settings(), 1).receiver.disk);
    assert_eq!(await_stop(world)?, Stop::OtherStream);
    Ok(())
}

#[test]
fn a_fenced_clone_stays_fenced_and_refills_nobody() -> Outcome {
    let world = &mut world()?;
    world.add_post(world.posts[0].host.disk.snapshot());
    world.start_sender(1).unwrap();
    assert_eq!(await_stop(world)?, Stop::Fenced);
    world.posts[1].host.kill();
    world.posts[0].host.cut_power(&mut world.dice);
    world.start_sender(0).unwrap();
    restart_receiver_on(world, SimDisk::default());
    assert_eq!(await_stop(world)?, Stop::Fenced);
    assert_eq!(receiver(world).report().sessions, 0);
    Ok(())
}

#[test]
fn a_fenced_sender_with_the_only_copy_is_reinstated_without_loss() -> Outcome {
    let world = &mut world()?;
    world.add_post(world.posts[0].host.disk.snapshot());
    world.start_sender(1).unwrap();
    assert_eq!(await_stop(world)?, Stop::Fenced);
    world.posts.truncate(1);
    restart_receiver_on(world, SimDisk::default());

    world.posts[0].host.kill();
    assert!(reinstate(Arc::new(world.posts[0].host.disk.clone())).unwrap());
    world.start_sender(0).unwrap();
    offer(world, 50)?;
    drain(world)?;
    world.followers.push(Follower::new(1, false));
    world.run_until("a second read", |world| world.followers[1].position() > world.checker.output())
}

#[test]
fn a_full_disk_is_refused_until_there_is_room() -> Outcome {
    let world = &mut world()?;
    world.posts[0].host.disk.set_capacity(Some(0));
    world.load = 0.5;
    world.run_until("a refusal", |world| world.tally.get("refused: storage failed") > 10)?;
    assert_eq!(sender_report(world).state, State::StorageFailed);
    world.posts[0].host.disk.set_capacity(None);
    offer(world, 50)?;
    drain(world)
}

#[test]
fn damage_to_unsaved_messages_is_reported_at_every_start() -> Outcome {
    let world = &mut world()?;
    world.receiver.kill();
    offer(world, 150)?;
    let (disk, head) = (world.posts[0].host.disk.clone(), sender_report(world).synced_through);
    let damaged = damaged_copy(world, &disk, head);
    world.start_receiver().unwrap();
    world.forward.flush();
    for _ in 0..2 {
        restart_sender_on(world, damaged.clone());
        assert!(matches!(await_stop(world)?, Stop::Damaged { .. }));
    }
    Ok(())
}

#[test]
fn damage_at_both_ends_is_named_to_readers() -> Outcome {
    let world = &mut world()?;
    let disks = [world.posts[0].host.disk.clone(), world.receiver.disk.clone()];
    let [sender_disk, receiver_disk] = disks.map(|disk| damaged_copy(world, &disk, 1));
    restart_sender_on(world, sender_disk);
    restart_receiver_on(world, receiver_disk);
    world.run_for(A_WHILE)?;
    assert!(matches!(read(world, 1, false), Err(ReadError::Lost { span: Span { first: 1, .. } })));
    assert!(world.reports().into_iter().flatten().all(|report| !report.lost.is_empty()));
    Ok(())
}

#[test]
fn a_reader_shows_up_a_rollback_of_both_ends() -> Outcome {
    let world = &mut world_with(Settings { readers: vec!["reader".into()], ..settings() })?;
    let backups = [world.posts[0].host.disk.snapshot(), world.receiver.disk.snapshot()];
    offer(world, 50)?;
    drain(world)?;
    let (seen, [sender_disk, receiver_disk]) = (world.checker.output(), backups);
    let world = &mut World::new(1, world.settings.clone(), 0);
    restart_sender_on(world, sender_disk);
    restart_receiver_on(world, receiver_disk);
    world.followers.clear();
    world.run_until("service", |world| world.is_healthy())?;
    assert!(matches!(read(world, seen + 1, false), Err(ReadError::Ahead { .. })));
    assert!(matches!(receiver(world).handle_confirm("reader", seen), Err(ConfirmError::Stopped(_))));
    assert!(matches!(await_stop(world)?, Stop::ReaderAhead { .. }));
    Ok(())
}

#[test]
fn pruning_waits_for_named_readers_and_survives_empty_disks() -> Outcome {
    let world = &mut World::new(1, Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() }, 3);
    let floors = |world: &World| world.reports().into_iter().flatten().map(|r| r.pruned_through).collect::<Vec<_>>();
    world.followers.clear();
    offer(world, 300)?;
    world.run_for(A_WHILE)?;
    assert_eq!(floors(world), [0, 0]);

    receiver(world).handle_confirm("reader", 150).unwrap();
    for restart in [restart_receiver_on, restart_sender_on, restart_receiver_on] {
        world.run_for(A_WHILE)?;
        restart(world, SimDisk::default());
        world.run_until("the refill", |world| world.is_healthy())?;
        let floor = floors(world)[0];
        assert!((1..=150).contains(&floor));
        assert!(matches!(read(world, 1, false), Err(ReadError::Pruned { first_kept, .. }) if first_kept == floor + 1));
        assert!(read(world, 151, false).unwrap() > 0);
    }
    Ok(())
}

/// Seeds 6277 and 8186: the backup has a batch that was never synced, and the stream went on without it.
#[test]
fn a_dead_branch_in_a_receivers_backup_is_dropped() -> Outcome {
    for restarts_sender in [false, true] {
        let world = &mut world()?;
        let backup = back_up_a_dead_branch(world)?;
        world.receiver.kill();
        offer(world, 40)?;
        restart_receiver_on(world, backup);
        if restarts_sender {
            world.start_sender(0).unwrap();
        }
        world.followers.push(Follower::new(1, false));
        drain(world)?;
    }
    Ok(())
}

/// Seed 5368: the write that the backup caught is not shown, even before a sender is heard.
#[test]
fn allow_behind_never_shows_a_dead_branch() -> Outcome {
    let world = &mut world()?;
    let synced = world.receiver_synced;
    let backup = back_up_a_dead_branch(world)?;
    offer(world, 40)?;
    world.followers.push(Follower::new(1, false));
    drain(world)?;

    world.posts[0].host.kill();
    restart_receiver_on(world, backup);
    world.followers = vec![Follower::new(1, true)];
    world.run_for(A_WHILE)?;
    assert_eq!(world.followers[0].position(), synced + 1);

    world.followers.clear();
    world.start_sender(0).unwrap();
    world.run_until("a sender's word", |world| receiver(world).horizon().caught_up)?;
    world.followers.push(Follower::new(1, true));
    world.run_until("a second read", |world| world.followers[0].position() > world.checker.output())
}

/// The backup catches a write before its sync. The receiver loses that write, and then the sender loses its disk.
fn back_up_a_dead_branch(world: &mut World) -> Result<SimDisk, Violation> {
    let current = world.receiver.disk.snapshot();
    world.followers.clear();
    world.back.weather.loss = 1.0;
    world.receiver.disk.fail_syncs(u32::MAX);
    offer(world, 20)?;
    world.run_for(A_WHILE)?;
    let backup = world.receiver.disk.snapshot();

    world.back.weather.loss = 0.0;
    restart_receiver_on(world, current);
    restart_sender_on(world, SimDisk::default());
    world.run_until("the refill", |world| world.is_healthy())?;
    Ok(backup)
}

/// Seeds 2110 and 5879: a hole that the far end has pruned is excused only once this end's disk knows it.
#[test]
fn a_pruned_hole_counts_until_the_floor_is_synced() -> Outcome {
    let world = &mut world_with(Settings { keep_bytes: Some(0), ..settings() })?;
    world.followers.clear();
    restart_receiver_on(world, SimDisk::default());
    world.run_until("the refill", |world| world.is_healthy())?;
    world.receiver.cut_power(&mut world.dice);
    world.start_receiver().unwrap();
    assert_eq!(receiver(world).report().pruned_through, sender_report(world).pruned_through);
    Ok(())
}

/// The receiver has withdrawn its promise to a clone, and the stream has gone on with the older sender.
#[test]
fn a_clone_that_never_served_cannot_fence_the_survivor_later() -> Outcome {
    for restores_backup in [true, false] {
        let world = &mut world()?;
        let (backup, status) = outlive_a_clone(world)?;
        offer(world, 40)?;
        drain(world)?;
        if restores_backup {
            restart_receiver_on(world, backup);
        } else {
            world.posts[0].host.deliver(&[status]);
        }
        world.run_for(A_WHILE)?;
        assert_eq!(sender_report(world).stop, None);
        offer(world, 40)?;
        drain(world)?;
    }
    Ok(())
}

/// Gives a backup that caught the clone's agreement before its sync, and the status that granted its session.
/// The clone dies, the receiver loses that write, and the first sender hears of none of it.
fn outlive_a_clone(world: &mut World) -> Result<(SimDisk, Parcel), Violation> {
    let promised = |world: &World| world.receiver_status().and_then(|status| status.promised);
    let first = promised(world);
    world.posts[0].host.paused_until = world.now + 100 * A_WHILE;
    world.add_post(world.posts[0].host.disk.snapshot());
    world.start_sender(1).unwrap();
    world.run_until("the clone's session", |world| promised(world) > first)?;
    let (current, status) = (world.receiver.disk.snapshot(), encode(&world.receiver_status().unwrap()));
    world.receiver.disk.fail_syncs(u32::MAX);
    world.run_for(A_WHILE)?;
    let backup = world.receiver.disk.snapshot();

    world.posts.truncate(1);
    world.forward.flush();
    world.back.flush();
    restart_receiver_on(world, current);
    world.posts[0].host.process.as_mut().unwrap().inbox.clear();
    world.posts[0].host.paused_until = world.now;
    Ok((backup, Parcel::Status(status.into())))
}

/// The sender's site is lost at the very moment that it reports a commit saved which a crash had left unvouched.
#[test]
fn allow_behind_shows_all_that_is_saved() -> Outcome {
    let world = &mut world()?;
    let vouched = world.receiver_synced;
    world.followers.clear();
    world.receiver.disk.fail_syncs(u32::MAX);
    offer(world, 20)?;
    world.run_for(A_WHILE)?;
    restart_receiver_on(world, world.receiver.disk.snapshot());
    assert!(receiver(world).report().synced_through > vouched);
    assert_eq!(receiver(world).horizon().through, vouched);

    world.run_until("more to be saved", |world| sender_report(world).saved_through > vouched)?;
    let saved = sender_report(world).saved_through;
    world.posts[0].host.kill();
    world.forward.flush();
    world.receiver.cut_power(&mut world.dice);
    world.start_receiver().unwrap();
    assert!(read(world, saved, true).unwrap() > 0);
    Ok(())
}

/// As relays could do with the packets of a sender that was resumed from a snapshot of its memory.
#[test]
fn a_batch_spliced_from_two_is_not_output() -> Outcome {
    let world = &mut world()?;
    let sent = world.forward.history().len();
    world.forward.weather.is_blocked = true;
    offer(world, 20)?;
    let item = |parcel: &Parcel| if let Parcel::Item(item) = parcel { Some(item.to_vec()) } else { None };
    let mut spliced = world.forward.history()[sent..].iter().find_map(item).unwrap();
    *spliced.last_mut().unwrap() ^= 1;
    world.receiver.deliver(&[Parcel::Item(spliced.into())]);
    world.forward.weather.is_blocked = false;
    drain(world)
}
