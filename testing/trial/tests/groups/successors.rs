//! A sender's replaced majority may run on and give out old counts. No loss of disks may end its successors' demand for
//! bookmarks, or keep it from beginning.

use std::ops::Range;

use scree_base::NodeId;
use scree_stream::{Reason, State, Stop};

use crate::deposed::waive_bookmarks;
use crate::*;

fn replace(world: &mut World, seats: Range<usize>) {
    world.keys.seat_anew(NodeId::SENDER, seats.clone());
    seats.for_each(|seat| world.senders.replace(&world.keys, seat));
    let retired = world.senders.seats..;
    world.senders.hosts[retired].iter_mut().for_each(|host| host.kill());
    world.reload();
}

pub fn lose_site<E: Side>(world: &mut World) {
    world.lost_sites += 1;
    for host in &mut E::of(world).hosts {
        host.kill();
        (host.disk, host.anchor) = Default::default();
    }
}

/// Once both ends have the whole stream again.
fn demands_bookmarks(world: &mut World) -> bool {
    world.start_all();
    world.run_for(SECOND).unwrap();
    settle(world);
    let refusal = guests_counts(world).refusal.map(|it| it.reason);
    assert!(matches!(refusal, None | Some(Reason::NeedsBookmark)), "{refusal:?}");
    refusal.is_some()
}

#[test]
fn the_demand_outlasts_each_site_in_turn_and_so_does_its_end() {
    let mut world = running([3, 3]);
    replace(&mut world, 1..3);
    for is_demanded in [true, false] {
        assert_eq!(demands_bookmarks(&mut world), is_demanded);
        for lose in [lose_site::<Sender>, lose_site::<Receiver>, lose_site::<Sender>] {
            lose(&mut world);
            assert_eq!(demands_bookmarks(&mut world), is_demanded);
        }
        if is_demanded {
            waive_bookmarks(&mut world);
        }
    }
}

#[test]
fn allowing_plain_readers_does_not_end_it() {
    let mut world = running([3, 1]);
    replace(&mut world, 0..3);
    assert!(demands_bookmarks(&mut world));
    lose_site::<Sender>(&mut world);
    world.receivers.hosts[0].kill();
    world.receivers.hosts[0].allow_plain_clients().unwrap();
    overrule_when_unvouched(&mut world);
    assert!(demands_bookmarks(&mut world));
}

#[test]
fn it_begins_though_the_receivers_site_was_lost_first() {
    let mut world = running([3, 3]);
    lose_site::<Receiver>(&mut world);
    replace(&mut world, 1..3);
    overrule_when_unvouched(&mut world);
    assert!(demands_bookmarks(&mut world));
}

#[test]
fn it_begins_though_the_receivers_anchor_was_lost_first() {
    for (seats, replaced) in [(3, 1..3), (3, 0..3), (1, 0..1)] {
        let mut world = running([seats, 1]);
        let receiver = &mut world.receivers.hosts[0];
        receiver.kill();
        receiver.anchor = Default::default();
        receiver.overrule().unwrap();
        replace(&mut world, replaced.clone());
        world.start_all();
        let is_decided = |it: scree_stream::Report| it.stop.is_some() || it.state == State::Running;
        world.run_until("a verdict", |world| world.receivers.report().is_some_and(is_decided)).unwrap();
        assert_eq!(world.receivers.report().unwrap().stop, Some(Stop::Unvouched), "{replaced:?} of {seats}");
        world.receivers.hosts[0].overrule().unwrap();
        assert!(demands_bookmarks(&mut world), "{replaced:?} of {seats}");
    }
}

#[test]
fn one_replacement_and_a_later_blackout_demand_none_beside_a_lost_receiver() {
    let mut world = running([3, 3]);
    replace(&mut world, 1..2);
    assert!(!demands_bookmarks(&mut world));
    lose_site::<Receiver>(&mut world);
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    overrule_when_unvouched(&mut world);
    assert!(!demands_bookmarks(&mut world));
}

pub fn overrule_when_unvouched(world: &mut World) {
    world.start_all();
    world.run_until("a stop", |world| world.senders.report().is_some_and(|it| it.state == State::Stopped)).unwrap();
    assert_eq!(world.senders.report().unwrap().stop, Some(Stop::Unvouched));
    let (now, leader) = (world.now, leader::<Sender>(world));
    let named = world.senders.report().unwrap().stop_id;
    world.senders.hosts[leader].running(now).unwrap().endpoint.overrule(named).unwrap();
}
