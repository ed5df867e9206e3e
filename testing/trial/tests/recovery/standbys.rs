//! Machines that take over, and those that come back.

mod fences;
mod old_copies;
mod senders;

use scree_base::decode;
use scree_stream::Horizon;
use scree_stream::wire::{Ballot, ReceiverStatus, SenderStatus};
use scree_trial::Site;

use super::losses::world_with_one_copy;
use super::*;

/// Longer than either end waits for one that has taken over.
const PATIENCE: Duration = Duration::from_secs(20);

/// That sender had no receipt for its four messages, and wrote `dead` more that never arrived. A standby has called the
/// four saved and added three, and both ends have lost the first `lost`.
fn world_with_a_loss_that_a_dead_sender_can_mend(dead: u64, lost: u64) -> Result<(World, Site), Violation> {
    let mut world = World::new(1, without_parity(), 0);
    world.followers.clear();
    world.twins.guests = vec!["p"];
    let submit = |world: &mut World, word: &str, seq: u64| {
        assert_eq!(sender(world).handle_submit("p", seq, &[format!("{word} {seq:<700}")]), None);
        world.run_for(A_WHILE)
    };
    world.run_until("two copies", |world| world.is_healthy())?;
    world.back.weather.is_blocked = true;
    (1..=4).try_for_each(|seq| submit(&mut world, "first", seq))?;
    world.forward.weather.is_blocked = true;
    (5..5 + dead).try_for_each(|seq| submit(&mut world, "dead", seq))?;
    world.add_site(SimDisk::default());
    let mut first = world.sites.remove(0);
    first.host.overrule().unwrap();
    for channel in [&mut world.forward, &mut world.back] {
        channel.flush();
        channel.weather.is_blocked = false;
    }

    overrule_sender(&mut world, 0);
    world.run_until("two copies", |world| world.is_healthy())?;
    (5..=lost).try_for_each(|seq| submit(&mut world, "later", seq))?;
    world.run_for(A_WHILE)?;
    for disk in [&world.sites[0].host.disk, &world.receiver.disk] {
        let is_segment = |name: &&String| name.ends_with(".log") || name.ends_with(".open");
        disk.list().unwrap().iter().filter(is_segment).for_each(|name| disk.remove(name).unwrap());
    }
    world.start_sender(0).and(world.start_receiver()).unwrap();
    world.run_until("the loss", |world| receiver(world).report().lost_messages == lost)?;
    (lost + 1..=7).try_for_each(|seq| submit(&mut world, "later", seq))?;
    Ok((world, first))
}

#[track_caller]
fn assert_lost_only(world: &mut World, lost: u64) {
    assert_eq!(Vec::from_iter(receiver(world).report().lost.iter()), [Span::new(lost, lost)]);
    assert_eq!(Vec::from_iter(sender_report(world).missing.iter()), [Span::new(lost, lost)]);
    assert!((1..=7).filter(|&it| it != lost).all(|position| read(world, position, false).is_ok_and(|it| it > 0)));
}

/// The first sender is slowly backfilling an empty receiver. The second has an old folder, and is paused after
/// `before`.
fn world_in_a_backfill(before: fn(&mut World) -> Outcome) -> Result<World, Violation> {
    let mut world = world()?;
    let displaced = displace_sender(&mut world)?;
    save_in_bulk(&mut world)?;
    world.sites.push(displaced);
    world.sites.iter_mut().for_each(|site| site.host.kill());
    restart_receiver_on(&mut world, SimDisk::default());
    before(&mut world)?;
    world.sites[1].host.paused_until = world.now + 100 * PATIENCE;
    world.start_sender(0).unwrap();
    world.forward.bytes_per_s = Some(1_000_000);
    world.run_until("the backfill", |world| receiver(world).report().refilled_bytes > 0)?;
    Ok(world)
}

/// In a world of their own, whose checker does not know what the others have saved.
fn demand_that_nothing_is_saved(sender: Host<Sender>, receiver: Host<Receiver>) {
    let world = &mut World::new(2, settings(), 0);
    (world.sites[0].host, world.receiver, world.twins.guests) = (sender, receiver, vec!["late"]);
    world.followers.clear();
    let saved = sender_report(world).saved_through;
    world.now += 100 * PATIENCE;
    super::sender(world).handle_submit("late", 1, &[b"close 4"]);
    world.run_for(PATIENCE).unwrap();
    assert_eq!(sender_report(world).saved_through, saved, "a saved position was given to another message");
}

/// The receiver is turned away, and the sender gives no answer.
fn assert_refused(world: &mut World, stop: Stop) -> Outcome {
    world.run_for(A_WHILE)?;
    let Report { state, sessions, has_refused_far_end, .. } = sender_report(world);
    assert_eq!((state, sessions, has_refused_far_end), (State::CatchingUp, 0, true));
    assert_eq!(receiver(world).report().stop, Some(stop));
    Ok(())
}

/// A new key gets it past the first refusal, and not past a sender that has restarted.
fn assert_refused_under_either_key(world: &mut World) -> Outcome {
    assert_refused(world, Stop::OtherAnchor)?;
    world.replace_key(NodeId::RECEIVER);
    world.start_receiver().unwrap();
    await_stop(world).map(|stop| assert!(matches!(stop, Stop::Outdated | Stop::Unvouched), "{stop}"))
}

/// At the first sender, in the next so many.
fn seconds_with_a_save(world: &mut World, seconds: usize) -> Result<usize, Violation> {
    let mut saved = vec![sender_report(world).saved_through];
    world.load = 0.05;
    for _ in 0..seconds {
        world.run_for(Duration::from_secs(1))?;
        saved.push(sender_report(world).saved_through);
    }
    saved.dedup();
    Ok(saved.len() - 1)
}

/// Gives the first sender, which has heard nothing of the standby or of what that has saved.
fn displace_sender(world: &mut World) -> Result<Site, Violation> {
    world.add_site(world.sites[0].host.disk.snapshot());
    let displaced = world.sites.remove(0);
    overrule_sender(world, 0);
    save_unheard(world).map(|()| displaced)
}

/// A second sender with a copy of the first one's anchor, which the receiver cannot tell from it.
fn add_twin(world: &mut World, disk: SimDisk) {
    world.add_site(disk);
    world.sites[1].host.anchor = world.sites[0].host.anchor.snapshot();
}

fn start_standby_receiver(world: &mut World) {
    let mut standby = Host::new(SimDisk::default());
    standby.overrule().and_then(|()| standby.start(&world.keys, &world.settings, &mut world.dice)).unwrap();
    world.standby = Some(standby);
}

fn displace_receiver(world: &mut World) -> Result<Host<Receiver>, Violation> {
    let standby = Host::new(world.receiver.disk.snapshot());
    let displaced = std::mem::replace(&mut world.receiver, standby);
    overrule_receiver(world);
    save_unheard(world).map(|()| displaced)
}

/// The standby has a copy of the anchor too, so the sender would take either.
fn displace_by_twin(world: &mut World) -> Result<Host<Receiver>, Violation> {
    let twin = Host { anchor: world.receiver.anchor.snapshot(), ..Host::new(world.receiver.disk.snapshot()) };
    let displaced = std::mem::replace(&mut world.receiver, twin);
    world.start_receiver().unwrap();
    save_unheard(world).map(|()| displaced)
}

fn save_unheard(world: &mut World) -> Outcome {
    offer(world, 100)?;
    drain(world)?;
    world.forward.flush();
    world.back.flush();
    Ok(())
}

/// So much that a backfill takes long.
fn save_in_bulk(world: &mut World) -> Outcome {
    world.followers.clear();
    world.twins.guests.push("bulk");
    assert_eq!(sender(world).handle_submit("bulk", 1, &vec![[7; PAYLOAD_BYTES_MAX]; 400]), None);
    world.run_for(PATIENCE)
}

/// Retires the receiver that is fenced.
fn await_fence(world: &mut World) -> Result<Host<Receiver>, Violation> {
    let stop = |world: &World| world.standby.as_ref()?.report()?.stop;
    world.run_until("a fence", |world| stop(world).is_some_and(Stop::is_dismissal))?;
    world.run_for(A_WHILE)?;
    Ok(world.standby.take().unwrap())
}

fn status(parcel: &Parcel) -> Option<SenderStatus> {
    if let Parcel::Status(status) = parcel { decode(status).ok() } else { None }
}
