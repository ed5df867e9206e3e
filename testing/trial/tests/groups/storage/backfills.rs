//! Members that lack a part of the history get it from their peers, and from the far end only after those.

use std::cell::RefCell;
use std::rc::Rc;

use scree_base::NodeId;
use scree_group::wire::{self, Body};
use scree_group_sim::Fate;

use super::*;

fn is_backfill(message: &wire::Message) -> bool {
    message.body == Body::Direct && message.blobs.len() > 1
}

pub fn hold_up_backfills<E: Side>(world: &mut World) {
    E::of(world).network.filter(|_, _, message| if is_backfill(message) { Fate::Drop } else { Fate::Pass });
}

fn emptied_member_is_backfilled_by_a_follower<E: Side>() {
    let world = &mut running([3, 3]);
    write_much(world, 12);
    let ([_, follower, emptied], suppliers) = (seats::<E>(world), Rc::new(RefCell::new(Vec::new())));
    let noted = suppliers.clone();
    E::of(world).network.filter(move |from, _, message| {
        noted.borrow_mut().extend(is_backfill(message).then_some(from));
        Fate::Pass
    });
    restart_on::<E>(world, emptied, SimDisk::default());
    work(world);
    settle(world);
    assert_eq!(lacks::<E>(world, emptied), 0);
    let suppliers = suppliers.take();
    assert!(suppliers.len() >= 6 && suppliers[suppliers.len() - 3..] == [follower; 3], "{suppliers:?}");
    assert!(report::<E>(world, emptied).refilled_bytes < 13 << 20, "something was fetched twice");
    assert_eq!(E::of(world).hosts[follower].process.as_ref().unwrap().endpoint.missing_at(emptied), Some(0));
}

#[test]
fn an_emptied_member_is_backfilled_under_load_by_a_follower() {
    emptied_member_is_backfilled_by_a_follower::<Sender>();
    emptied_member_is_backfilled_by_a_follower::<Receiver>();
}

#[test]
fn that_needs_no_mesh_and_outlasts_lost_frames_and_a_peer_whose_disk_hangs() {
    let world = &mut running([3, 3]);
    write_much(world, 6);
    let [_, hung, emptied] = seats::<Receiver>(world);
    (world.forward.weather.is_blocked, world.receivers.network.weather.loss) = (true, 0.1);
    restart_on::<Receiver>(world, emptied, SimDisk::default());
    world.run_until("a backfill", |world| report::<Receiver>(world, emptied).refilled_bytes > 0).unwrap();
    world.receivers.hosts[hung].process.as_mut().unwrap().hung = Some(scree_stream::Worker::Background);
    world.run_until("its end", |world| report::<Receiver>(world, emptied).missing.is_empty()).unwrap();
    assert_eq!(lacks::<Receiver>(world, emptied), 0);
}

#[test]
fn a_leader_whose_peers_do_not_answer_turns_to_the_far_end() {
    let world = &mut running([3, 3]);
    let emptied = seats::<Receiver>(world)[1];
    hold_up_backfills::<Receiver>(world);
    restart_on::<Receiver>(world, emptied, SimDisk::default());
    make_leader::<Receiver>(world, emptied);
    settle(world);
    assert_all_whole(world);
}

#[test]
fn a_leader_denies_the_far_end_nothing_that_a_follower_holds() {
    let world = &mut running([3, 3]);
    let emptied = seats::<Sender>(world)[1];
    hold_up_backfills::<Sender>(world);
    world.back.weather.is_blocked = true;
    restart_on::<Sender>(world, emptied, SimDisk::default());
    make_leader::<Sender>(world, emptied);
    assert!(lacks::<Sender>(world, emptied) > 0);
    (0..3).for_each(|seat| restart_on::<Receiver>(world, seat, SimDisk::default()));
    world.back.forget();
    world.back.weather.is_blocked = false;
    for _ in 0..100 {
        world.run_for(SECOND / 10).unwrap();
        assert!(world.reports().flatten().all(|report| report.lost.is_empty()), "{}", world.describe());
    }
    recover(world);
    assert_all_whole(world);
}

#[test]
fn what_only_a_follower_has_and_cannot_read_is_neither_lost_nor_pruned() {
    let world = &mut running_without_parity([3, 3]);
    write_much(world, 2);
    world.run_for(2 * SECOND).unwrap();
    let failing = world.senders.hosts[2].disk.clone();
    let oldest = |disk: &SimDisk| files(disk, ".log").remove(0);
    failing.spoil_sector(&oldest(&failing), 40);
    failing.evict(&oldest(&failing));
    (0..3).for_each(|seat| restart_on::<Receiver>(world, seat, SimDisk::default()));
    world.settings.keep_bytes = Some(0);
    world.settings.drop_unconfirmed = true;
    world.forward.weather.is_blocked = true;
    for seat in 0..3 {
        let disk = world.senders.hosts[seat].disk.clone();
        if seat < 2 {
            disk.remove(&oldest(&disk)).unwrap();
        }
        restart_on::<Sender>(world, seat, disk);
    }
    make_leader::<Sender>(world, 0);
    world.forward.weather.is_blocked = false;
    for _ in 0..60 {
        world.run_for(SECOND).unwrap();
        assert!(
            world.reports().flatten().all(|it| it.lost.is_empty() && it.pruned_through == 0),
            "{}",
            world.describe()
        );
    }
    assert!(world.receivers.report().unwrap().unreadable.around(1).is_some(), "{}", world.describe());
    failing.heal_sectors();
    settle(world);
    assert!((0..3).all(|seat| lacks::<Receiver>(world, seat) == 0));
}

#[test]
fn a_loss_is_reported_only_once_every_member_has_denied_it_and_ends_when_one_has_it_again() {
    for end in [NodeId::SENDER, NodeId::RECEIVER] {
        let world = &mut running([3, 3]);
        write_much(world, 2);
        let absent = if end == NodeId::SENDER { seats::<Sender>(world) } else { seats::<Receiver>(world) }[1];
        let (backup, restart): (_, fn(&mut World, _, _)) = match end {
            NodeId::SENDER => (world.senders.hosts[absent].disk.snapshot(), restart_on::<Sender>),
            _ => (world.receivers.hosts[absent].disk.snapshot(), restart_on::<Receiver>),
        };
        if end == NodeId::SENDER {
            world.senders.kill(world.now, absent)
        } else {
            world.receivers.kill(world.now, absent)
        }
        let senders = world.senders.hosts.iter().map(|host| &host.disk);
        for disk in senders.chain(world.receivers.hosts.iter().map(|host| &host.disk)) {
            disk.remove(&files(disk, ".log")[0]).unwrap();
        }
        world.run_for(10 * SECOND).unwrap();
        let Report { missing, lost, only_one_copy, .. } = world.receivers.report().unwrap();
        assert!(missing.around(1).is_some() && lost.is_empty() && only_one_copy);

        restart(world, absent, SimDisk::default());
        world.run_until("a loss", |world| world.receivers.report().unwrap().lost.around(1).is_some()).unwrap();
        restart(world, absent, backup);
        settle(world);
        assert!(world.reports().flatten().all(|report| report.lost.is_empty()));
        assert_all_whole(world);
    }
}

#[test]
fn a_member_that_has_lagged_keeps_what_it_had() {
    let world = &mut running([3, 3]);
    write_much(world, 2);
    work(world);
    let laggard = seats::<Receiver>(world)[1];
    let (backup, had) = (world.receivers.hosts[laggard].disk.snapshot(), world.checker.output());
    world.receivers.kill(world.now, laggard);
    work(world);
    // A leader keeps some entries before its snapshot, but not over a restart.
    world.run_for(2 * SECOND).unwrap();
    world.receivers.hosts.iter_mut().for_each(|host| host.kill());
    restart_on::<Receiver>(world, laggard, backup);
    recover(world);
    assert_all_whole(world);
    let refilled_bytes = report::<Receiver>(world, laggard).refilled_bytes;
    assert!((1..1 << 20).contains(&refilled_bytes), "{refilled_bytes} bytes, although it had {had} messages");
}

#[test]
fn every_member_is_replaced_in_turn_under_load() {
    let world = &mut running([3, 3]);
    write_much(world, 2);
    for seat in 0..3 {
        world.load = 0.2;
        world.run_for(MOMENT).unwrap();
        [NodeId::SENDER, NodeId::RECEIVER].into_iter().for_each(|end| world.keys.seat_anew(end, [seat]));
        world.senders.replace(&world.keys, seat);
        world.receivers.replace(&world.keys, seat);
        world.reload();
        recover(world);
    }
    assert_all_whole(world);
}

#[test]
fn a_member_that_was_down_while_the_others_pruned_compares_repeats_of_that() {
    let world = &mut running_with([3, 3], Settings { keep_bytes: Some(0), ..Settings::default() });
    world.twins.guests.push("twin-quiet");
    let absent = seats::<Sender>(world)[1];
    world.senders.kill(world.now, absent);
    assert_eq!(machine::<Sender>(world).handle_submit("twin-quiet", 1, &[b"open 1", b"open 2"]), None);
    for _ in 0..70 {
        write_megabyte(world);
        world.run_for(MOMENT).unwrap();
    }
    world.run_for(5 * SECOND).unwrap();
    let disk = world.senders.hosts[absent].disk.clone();
    restart_on::<Sender>(world, absent, disk);
    world.run_for(5 * SECOND).unwrap();
    make_leader::<Sender>(world, absent);
    settle(world);
    let store = world.senders.hosts[absent].process.as_ref().unwrap().store.clone();
    let mut repeat = |payload: &str| {
        let answer =
            scree_trial::clients::submit_plainly(machine::<Sender>(world), &store, "twin-quiet", 1, &[payload]);
        answer.expect("nothing is in the way").and_then(|it| it.refusal).map(|it| it.reason)
    };
    assert_eq!([repeat("open 1"), repeat("close 1")], [None, Some(scree_stream::Reason::Conflict)]);
}
