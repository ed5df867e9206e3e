//! What the members' anchors show, once the data folders have gone back.

use scree_log::{SimDisk, Span, Spans};
use scree_stream::{Applicant, ConfirmError, Seen, ShortDigest, Stop};

use crate::disks::{backups, read_all, restore};
use crate::successors::{lose_site, overrule_when_unvouched};
use crate::*;

fn stop(world: &mut World) -> Option<Stop> {
    world.start_all();
    world.run_for(5 * SECOND).unwrap();
    world.senders.report().unwrap().stop
}

fn overrule(world: &mut World) {
    let leader = leader::<Sender>(world);
    let named = world.senders.report().unwrap().stop_id;
    world.senders.hosts[leader].process.as_mut().unwrap().endpoint.overrule(named).unwrap();
    world.run_until("all to be well", |world| world.is_healthy()).unwrap();
}

fn spans(first: u64, last: u64) -> Spans {
    Spans::from_iter([Span::new(first, last)])
}

/// Both ends' data folders go back to before some work and a restart. Gives the newest ones.
fn restore_both(world: &mut World) -> [Vec<SimDisk>; 2] {
    let old = [backups::<Sender>(world), backups::<Receiver>(world)];
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    recover(world);
    let newest = [backups::<Sender>(world), backups::<Receiver>(world)];
    restore::<Sender>(world, &old[0]);
    restore::<Receiver>(world, &old[1]);
    [&mut world.forward, &mut world.back].into_iter().for_each(|channel| channel.forget());
    newest
}

#[test]
fn both_ends_stop_until_the_newest_folders_of_either_are_back() {
    for (seats, is_senders) in [[3, 3], [3, 1], [1, 3]].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let world = &mut running(seats);
        let newest = restore_both(world);
        assert_eq!(stop(world), Some(Stop::Outdated));
        if is_senders {
            restore::<Sender>(world, &newest[0])
        } else {
            restore::<Receiver>(world, &newest[1])
        }
        recover(world);
        read_all(world);
    }
}

#[test]
fn an_overrule_names_what_is_rolled_back_and_no_epoch_comes_twice() {
    let world = &mut running([3, 3]);
    let kept = world.checker.output();
    restore_both(world);
    let (last, epoch) = (world.checker.output(), running([3, 3]).senders.report().unwrap().epoch + 2);
    world.are_clients_away = true;
    assert_eq!(stop(world), Some(Stop::Outdated));
    assert!(world.senders.report().unwrap().epoch > epoch);
    overrule(world);
    assert_eq!(world.senders.report().unwrap().rolled_back, spans(kept + 1, last));
    assert!(world.receivers.report().unwrap().refuses_plain_clients);
}

#[test]
fn a_group_that_has_restarted_does_not_vouch_for_a_site_that_has_lost_its_anchors() {
    fn story<Lost: Side, Other: Side>() {
        let world = &mut running([3, 3]);
        lose_site::<Lost>(world);
        Other::of(world).hosts.iter_mut().for_each(|host| host.kill());
        overrule_when_unvouched(world);
        world.run_until("all to be well", |world| world.is_healthy()).unwrap();
    }
    story::<Sender, Receiver>();
    story::<Receiver, Sender>();
}

#[test]
fn a_site_that_has_lost_its_data_folders_names_what_it_had_accepted() {
    let world = &mut running([3, 3]);
    // Nothing that the next leader writes is saved.
    fail_over::<Sender>(world);
    world.start_all();
    settle(world);
    accept_unsaved(world);
    world.run_for(SECOND).unwrap();
    let position = world.checker.output() + 1;
    restore::<Sender>(world, &[(); 3].map(|()| SimDisk::default()));
    world.forward.forget();
    recover(world);
    assert_eq!(world.senders.report().unwrap().unsaved_lost, spans(position, position));
}

#[test]
fn a_message_is_named_though_the_folders_go_the_moment_that_it_is_accepted() {
    for (seats, is_empty) in [(3, true), (3, false), (5, true)] {
        let world = &mut running([seats, 3]);
        let old = if is_empty { (0..seats).map(|_| SimDisk::default()).collect() } else { backups::<Sender>(world) };
        let first = world.checker.output() + 1;
        accept_unsaved(world);
        machine::<Sender>(world).handle_submit(GUEST, 2, &[b"close breaker 7"]);
        world.run_until("its acceptance", |world| guests_counts(world).accepted_through == 2).unwrap();
        restore::<Sender>(world, &old);
        world.forward.forget();
        recover(world);
        assert_eq!(world.senders.report().unwrap().unsaved_lost, spans(first, first + 1));
    }
}

#[test]
fn so_it_is_if_one_holder_loses_its_folder_and_the_other_is_excused() {
    let world = &mut running([3, 3]);
    let (first, position) = (leader::<Sender>(world), world.checker.output() + 1);
    let [laggard, emptied] = [(first + 1) % 3, (first + 2) % 3];
    world.senders.hosts[laggard].kill();
    accept_unsaved(world);
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    (world.senders.hosts[emptied].disk, world.forward.weather) = Default::default();
    world.lost_sites += 1;
    for seat in [laggard, emptied] {
        world.senders.start(seat, &world.keys, &world.settings, &mut world.dice).unwrap();
    }
    world.run_for(SECOND).unwrap();
    for seat in [laggard, emptied] {
        world.senders.with_member(world.now, seat, |member| member.excuse(first).unwrap());
    }
    work(world);
    assert_eq!(world.senders.report().unwrap().unsaved_lost, spans(position, position));
}

#[test]
fn a_rollback_names_no_more_than_it_gives_up_however_the_lead_has_changed() {
    for failovers in [1, 8] {
        let world = &mut running([3, 3]);
        let (kept, old) = (world.checker.output(), [backups::<Sender>(world), backups::<Receiver>(world)]);
        for seq in 1..=failovers {
            world.start_all();
            settle(world);
            fail_over::<Sender>(world);
            world.run_until("an intake", |world| !machine::<Sender>(world).is_catching_up()).unwrap();
            let anchors: Vec<SimDisk> = world.senders.hosts.iter().map(|host| host.anchor.snapshot()).collect();
            machine::<Sender>(world).handle_submit(GUEST, seq, &[b"open breaker 7"]);
            world.run_until("it to be saved", |world| guests_counts(world).saved.seq == seq).unwrap();
            if seq == failovers {
                // A receipt can be quicker than the next commit marker.
                restore::<Sender>(world, &old[0]);
                world.senders.hosts.iter_mut().zip(anchors).for_each(|(host, anchor)| host.anchor = anchor);
            }
        }
        restore::<Receiver>(world, &old[1]);
        [&mut world.forward, &mut world.back].into_iter().for_each(|channel| channel.forget());
        world.are_clients_away = true;
        assert_eq!(stop(world), Some(Stop::Outdated));
        overrule(world);
        assert_eq!(world.senders.report().unwrap().rolled_back, spans(kept + 1, kept + failovers));
    }
}

#[test]
fn an_emptied_receiver_group_stops_beside_a_restored_sender_group() {
    for keeps_anchors in [true, false] {
        let world = &mut running([3, 3]);
        restore_both(world);
        restore::<Receiver>(world, &[(); 3].map(|()| SimDisk::default()));
        if !keeps_anchors {
            lose_site::<Receiver>(world);
        }
        assert_eq!(stop(world), Some(Stop::Outdated));
    }
}

#[test]
fn a_site_that_returns_with_accepted_messages_stops_and_names_them() {
    let world = &mut running([3, 3]);
    accept_unsaved(world);
    world.run_for(SECOND).unwrap();
    let (first, disks) = (world.checker.output() + 1, backups::<Sender>(world));
    let anchors: Vec<SimDisk> = world.senders.hosts.iter().map(|host| host.anchor.snapshot()).collect();
    lose_site::<Sender>(world);
    world.forward.forget();
    recover(world);
    restore::<Sender>(world, &disks);
    world.senders.hosts.iter_mut().zip(anchors).for_each(|(host, anchor)| host.anchor = anchor);
    assert_eq!(stop(world), Some(Stop::AcceptedMissing { first, last: first }));
    overrule(world);
    assert_eq!(world.senders.report().unwrap().unsaved_lost, spans(first, first));
}

/// An old folder joins the session's generation only after its first batches, which may by then have failed to be read.
#[test]
fn a_read_error_makes_no_anchor_forget_what_was_saved() {
    for delay in 0..40 {
        let world = &mut running([1, 1]);
        accept_unsaved(world);
        restore::<Receiver>(world, &[SimDisk::default()]);
        world.start_all();
        world.receivers.hosts[0].disk.fail_reads(true);
        world.followers[0].bears_read_errors = true;
        world.run_for(delay * MOMENT / 40).unwrap();
        world.forward.weather.is_blocked = false;
        world.run_for(SECOND).unwrap();
        assert_eq!(guests_counts(world).saved.seq, 1);

        restore::<Receiver>(world, &[SimDisk::default()]);
        world.senders.hosts[0].kill();
        assert_eq!(stop(world), None, "{delay}");
    }
}

/// Both ends are killed after a message was output, and the sender's data folders go back. Its labels lack that message.
/// Gives the folders that it was on.
fn lag_labels(world: &mut World, meanwhile: impl FnOnce(&mut World)) -> Vec<SimDisk> {
    let old = backups::<Sender>(world);
    recover(world);
    let anchors: Vec<SimDisk> = world.senders.hosts.iter().map(|host| host.anchor.snapshot()).collect();
    machine::<Sender>(world).handle_submit(GUEST, 1, &[b"open breaker 7"]);
    world.run_until("its output", |world| guests_output(world) == 1).unwrap();
    meanwhile(world);
    let newest = backups::<Sender>(world);
    restore::<Sender>(world, &old);
    world.senders.hosts.iter_mut().zip(anchors).for_each(|(host, anchor)| host.anchor = anchor);
    world.receivers.hosts[0].kill();
    newest
}

/// The power has gone before the next commit marker was synced. Either remedy that the stop gives loses nothing.
#[test]
fn labels_that_lag_the_receiver_are_not_said_to_be_old_anchors() {
    for has_newest in [false, true] {
        let world = &mut running([3, 1]);
        let newest = lag_labels(world, |_| {});
        assert_eq!(stop(world), Some(Stop::Unvouched));
        let words = world.senders.report().unwrap().detail.unwrap();
        assert!(words.contains("may have lost power") && !words.contains("anchor is new"), "{words}");
        if has_newest {
            restore::<Sender>(world, &newest)
        } else {
            overrule(world)
        }
        world.start_all();
        world.run_until("all to be well", |world| world.is_healthy()).unwrap();
        let report = world.senders.report().unwrap();
        assert!(report.rolled_back.is_empty() && report.unsaved_lost.is_empty());
        assert_eq!(report.saved_through, world.checker.output());
    }
}

/// The disks hold just what they do in the last test, but more was saved. So that stop cannot be ended.
#[test]
fn the_same_labels_are_those_of_two_sites_that_were_restored_whole_a_message_apart() {
    let world = &mut running([3, 1]);
    lag_labels(world, |world| {
        let host = &world.receivers.hosts[0];
        let (disk, anchor) = (host.disk.snapshot(), host.anchor.snapshot());
        work(world);
        world.are_clients_away = true;
        restore::<Receiver>(world, &[disk]);
        world.receivers.hosts[0].anchor = anchor;
    });
    assert_eq!(stop(world), Some(Stop::Unvouched));
}

/// A sender that has restarted hands over a checkpoint from before the last messages that were output.
#[test]
fn a_group_that_catches_up_keeps_in_its_anchors_how_far_it_had_gone() {
    for delay in 0..8 {
        let world = &mut running([3, 3]);
        work(world);
        world.senders.hosts.iter_mut().for_each(|host| host.kill());
        restore::<Receiver>(world, &[(); 3].map(|()| SimDisk::default()));
        world.start_all();
        world
            .run_until("a checkpoint", |world| world.receivers.report().is_some_and(|it| it.synced_through > 0))
            .unwrap();
        world.run_for(delay * MOMENT / 4).unwrap();
        world.senders.hosts.iter_mut().for_each(|host| host.kill());
        world.receivers.hosts.iter_mut().for_each(|host| host.kill());
        assert_eq!(stop(world), None, "{delay}");
    }
}

fn all_folders(world: &mut World) -> [Vec<SimDisk>; 2] {
    [backups::<Sender>(world), backups::<Receiver>(world)]
}

fn restore_all(world: &mut World, [senders, receivers]: &[Vec<SimDisk>; 2]) {
    restore::<Sender>(world, senders);
    restore::<Receiver>(world, receivers);
    [&mut world.forward, &mut world.back].into_iter().for_each(|channel| channel.forget());
}

/// Both ends have lost one saved message, which no client knows of. Gives the folders that they are on.
fn stopped_by_a_restore() -> (World, [Vec<SimDisk>; 2]) {
    let mut world = running([3, 3]);
    let old = all_folders(&mut world);
    world.are_clients_away = true;
    save_one(&mut world);
    restore_all(&mut world, &old);
    assert_eq!(stop(&mut world), Some(Stop::Outdated));
    (world, old)
}

fn save_one(world: &mut World) {
    let saved = |world: &World| world.senders.report().unwrap().saved_through;
    let before = saved(world);
    world.checker = running([3, 3]).checker;
    machine::<Sender>(world).handle_submit(GUEST, 1, &[b"open breaker 7"]);
    world.run_for(SECOND).unwrap();
    assert_eq!(saved(world), before + 1);
}

#[test]
fn an_order_that_was_spent_does_not_come_back_with_a_backup() {
    fn story<E: Side>() {
        let (world, _) = &mut stopped_by_a_restore();
        (world.forward.weather.is_blocked, world.back.weather.is_blocked) = (true, true);
        let (leader, named) = (leader::<E>(world), world.senders.report().unwrap().stop_id);
        E::of(world).hosts[leader].process.as_mut().unwrap().endpoint.overrule(named).unwrap();
        world.run_for(SECOND).unwrap();
        let with_order = all_folders(world);
        (world.forward.weather, world.back.weather) = Default::default();
        world.run_until("all to be well", |world| world.is_healthy()).unwrap();
        save_one(world);
        restore_all(world, &with_order);
        assert_eq!(stop(world), Some(Stop::Outdated));
        assert_ne!(world.senders.report().unwrap().stop_id, named);
        overrule(world);
    }
    story::<Sender>();
    story::<Receiver>();
}

#[test]
fn a_rollback_is_remembered_though_the_same_backup_is_put_back_again() {
    let (world, old) = &mut stopped_by_a_restore();
    overrule(world);
    world.run_for(SECOND).unwrap();
    restore_all(world, old);
    assert_eq!(stop(world), None);
    assert!(world.receivers.report().unwrap().refuses_plain_clients);
}

#[test]
fn a_rollback_beside_a_receiver_group_names_no_more_than_a_lone_sender_has_given_up() {
    let world = &mut running([1, 3]);
    let (kept, old) = (world.checker.output(), all_folders(world));
    world.senders.hosts[0].kill();
    recover(world);
    restore_all(world, &old);
    world.are_clients_away = true;
    assert_eq!(stop(world), Some(Stop::Outdated));
    world.senders.hosts[0].overrule().unwrap();
    assert_eq!(stop(world), None);
    assert_eq!(world.senders.report().unwrap().rolled_back, spans(kept + 1, world.checker.output()));
}

#[test]
fn a_restored_group_knows_the_anchor_that_a_lone_end_has_got_since() {
    fn story<Lone: Side, Group: Side>(seats: [usize; 2]) {
        let world = &mut running(seats);
        let (old, host) = (backups::<Group>(world), &mut Lone::of(world).hosts[0]);
        (host.process, host.anchor) = (None, SimDisk::default());
        host.overrule().unwrap();
        recover(world);
        restore::<Group>(world, &old);
        recover(world);
    }
    story::<Sender, Receiver>([1, 3]);
    story::<Receiver, Sender>([3, 1]);
}

/// The data folders and the anchors.
fn images<E: Side>(world: &mut World) -> Vec<[SimDisk; 2]> {
    E::of(world).hosts.iter().map(|host| [host.disk.snapshot(), host.anchor.snapshot()]).collect()
}

fn restore_whole<E: Side>(world: &mut World, images: Vec<[SimDisk; 2]>) {
    for (host, image) in E::of(world).hosts.iter_mut().zip(images) {
        host.kill();
        [host.disk, host.anchor] = image;
    }
    [&mut world.forward, &mut world.back].into_iter().for_each(|channel| channel.forget());
}

#[test]
fn what_only_a_senders_labels_have_seen_counts_as_saved_if_the_receiver_cannot_deny_that() {
    for is_site_lost in [false, true] {
        let world = &mut running([3, 1]);
        let (kept, old, image) = (world.checker.output(), backups::<Sender>(world), images::<Receiver>(world));
        work(world);
        restore::<Sender>(world, &old);
        restore_whole::<Receiver>(world, image);
        if is_site_lost {
            lose_site::<Receiver>(world);
            world.receivers.hosts[0].overrule().unwrap();
        }
        world.are_clients_away = true;
        assert_eq!(stop(world), Some(Stop::Outdated));
        overrule(world);
        assert_eq!(world.senders.report().unwrap().rolled_back, spans(kept + 1, world.checker.output()));
    }
}

/// The move has begun a session, and no epoch.
#[test]
fn labels_that_have_missed_a_session_vouch_for_nothing() {
    let world = &mut running([1, 3]);
    let first_site = images::<Receiver>(world);
    lose_site::<Receiver>(world);
    world.start_all();
    settle(world);
    let image = images::<Sender>(world);
    work(world);
    restore_whole::<Sender>(world, image);
    restore_whole::<Receiver>(world, first_site);
    world.are_clients_away = true;
    assert_eq!(stop(world), Some(Stop::Unvouched));
}

#[test]
fn an_order_in_an_image_gives_up_nothing_that_the_far_groups_labels_have_seen_since() {
    fn story<Whole: Side, Other: Side>() {
        let (world, old) = &mut stopped_by_a_restore();
        (world.forward.weather.is_blocked, world.back.weather.is_blocked) = (true, true);
        let (leader, named) = (leader::<Whole>(world), world.senders.report().unwrap().stop_id);
        Whole::of(world).hosts[leader].process.as_mut().unwrap().endpoint.overrule(named).unwrap();
        world.run_for(SECOND).unwrap();
        let with_order = images::<Whole>(world);
        (world.forward.weather, world.back.weather) = Default::default();
        world.run_until("all to be well", |world| world.is_healthy()).unwrap();
        save_one(world);
        restore::<Other>(world, &old[Other::END.index()]);
        restore_whole::<Whole>(world, with_order);
        assert_eq!(stop(world), Some(Stop::Outdated));
        overrule(world);
    }
    story::<Sender, Receiver>();
    story::<Receiver, Sender>();
}

/// A rollback keeps two confirmed messages. Gives how many of them are unconfirmed after the name's reset.
fn repeats_after_a_rollback(world: &mut World, is_confirmation_backed_up: bool) -> u64 {
    let save = |world: &mut World, seq| {
        machine::<Sender>(world).handle_submit(GUEST, seq, &[b"close breaker 7"]);
        world.run_for(SECOND).unwrap();
    };
    let reset = |world: &mut World| {
        world.run_until("a reset", |world| machine::<Receiver>(world).reset_reader(READER).is_ok()).unwrap();
        world.run_for(SECOND).unwrap();
    };
    let confirmed = |world: &mut World| machine::<Receiver>(world).synced_confirmation(READER);
    world.are_clients_away = true;
    save_one(world);
    save(world, 2);
    reset(world);
    let (kept, earlier) = (world.senders.report().unwrap().saved_through, all_folders(world));
    let mark = Seen { position: kept, digest: ShortDigest([0; 16]) };
    machine::<Receiver>(world).handle_confirm_after(READER, kept, Some(mark)).unwrap();
    world.run_until("its answer", |world| confirmed(world) == kept).unwrap();
    let backups = if is_confirmation_backed_up { all_folders(world) } else { earlier };
    save(world, 3);
    restore_all(world, &backups);
    assert_eq!(stop(world), Some(Stop::Outdated));
    overrule(world);
    reset(world);
    kept - confirmed(world)
}

#[test]
fn a_rollback_keeps_the_confirmations_in_a_groups_backup() {
    assert_eq!(repeats_after_a_rollback(&mut running([3, 3]), true), 0);
}

/// Where an exclusive reader would begin, whose store says that so much is done.
fn start_after(world: &mut World, done: u64) -> Result<u64, ConfirmError> {
    let gateway = Applicant { token: None, from_position: done + 1, done_through: Some(done), given_under: None };
    machine::<Receiver>(world).appoint(READER, gateway).map(|appointment| appointment.unwrap().from_position)
}

/// A standby begins after all that the rollback has kept, or is told which of that may be confirmed.
#[track_caller]
fn check_that_a_standby_repeats_nothing(world: &mut World, unconfirmed: u64, is_in_doubt: bool) {
    let last = world.senders.report().unwrap().saved_through;
    let refusal = ConfirmError::Forgotten { first: last + 1 - unconfirmed, last };
    assert_eq!(start_after(world, 0), if unconfirmed == 0 { Ok(last + 1) } else { Err(refusal) });
    // Where the rollback may have brought back other messages, a gateway's word takes an operator's confirmation.
    let first = machine::<Receiver>(world).way_back(READER).earliest + 1;
    if is_in_doubt {
        let refusal = ConfirmError::Undone { first, is_exact: false };
        assert_eq!((start_after(world, last), first), (Err(refusal), last + 1 - unconfirmed));
        let mark = Seen { position: last, digest: ShortDigest([0; 16]) };
        machine::<Receiver>(world).handle_confirm_after(READER, last, Some(mark)).unwrap();
    }
    assert_eq!(start_after(world, last), Ok(last + 1));
}

#[test]
fn a_standby_repeats_nothing_after_a_second_rollback() {
    let (world, _) = &mut stopped_by_a_restore();
    overrule(world);
    let unconfirmed = repeats_after_a_rollback(world, true);
    check_that_a_standby_repeats_nothing(world, unconfirmed, true);
}

#[test]
fn nor_what_was_confirmed_since_a_groups_backup() {
    let world = &mut running([3, 3]);
    let unconfirmed = repeats_after_a_rollback(world, false);
    check_that_a_standby_repeats_nothing(world, unconfirmed, false);
}

#[test]
fn a_rollback_is_announced_until_the_reset_although_the_receivers_folders_go_back_again() {
    for case in 0..8 {
        let [is_empty, is_reset, allows_plain_clients] = [1, 2, 4].map(|bit| case & bit > 0);
        let (world, [_, old]) = &mut stopped_by_a_restore();
        overrule(world);
        world.run_for(SECOND).unwrap();
        if is_reset {
            machine::<Receiver>(world).reset_reader(READER).unwrap();
        }
        if allows_plain_clients {
            let leader = leader::<Receiver>(world);
            world.receivers.hosts[leader].process.as_mut().unwrap().endpoint.allow_plain_clients();
            world.senders.hosts.iter_mut().for_each(|host| host.kill());
        }
        assert_eq!(stop(world), None);
        let empty = [(); 3].map(|()| SimDisk::default());
        restore::<Receiver>(world, if is_empty { &empty } else { old });
        assert_eq!(stop(world), None);
        let kept = world.senders.report().unwrap().saved_through;
        let expected = if is_reset { Ok(kept + 1) } else { Err(ConfirmError::RolledBack) };
        assert_eq!(start_after(world, kept), expected, "{case}");
    }
}

/// A cold group's first session anchors nothing, and the labels that follow it end where the log does.
#[test]
fn a_sender_group_that_restarts_just_after_an_overrule_still_announces_the_rollback() {
    for is_site_lost in [false, true] {
        let world = &mut running([3, 3]);
        let (kept, old, image) = (world.checker.output(), backups::<Sender>(world), images::<Receiver>(world));
        work(world);
        if is_site_lost {
            lose_site::<Sender>(world)
        } else {
            restore::<Sender>(world, &old)
        }
        restore_whole::<Receiver>(world, image);
        world.are_clients_away = true;
        assert_eq!(stop(world), Some(if is_site_lost { Stop::Unvouched } else { Stop::Outdated }));
        let (leader, named) = (leader::<Sender>(world), world.senders.report().unwrap().stop_id);
        world.senders.hosts[leader].process.as_mut().unwrap().endpoint.overrule(named).unwrap();
        let is_renewed = |world: &mut World| {
            world
                .senders
                .leader()
                .is_some_and(|it| !world.senders.member(it).unwrap().introduction().needs_recovery_epoch)
        };
        world.run_until("a recovery epoch", is_renewed).unwrap();
        world.forward.weather.is_blocked = true;
        world.run_for(SECOND).unwrap();
        world.senders.hosts.iter_mut().for_each(|host| host.kill());
        world.forward.weather.is_blocked = false;
        assert_eq!(stop(world), None);
        assert_eq!(start_after(world, kept), Err(ConfirmError::RolledBack), "{is_site_lost}");
        assert!(world.receivers.report().unwrap().refuses_plain_clients);
    }
}

/// Only the sender's anchor has shown the receiver's to be old, and no longer does once it has the new session.
#[test]
fn a_restored_receiver_that_crashes_within_a_rollback_repeats_nothing() {
    for steps in (0..).step_by(4) {
        let world = &mut running([1, 1]);
        world.are_clients_away = true;
        save_one(world);
        let (old, image) = (backups::<Sender>(world), images::<Receiver>(world));
        let kept = world.senders.report().unwrap().saved_through;
        machine::<Receiver>(world).handle_confirm(READER, kept).unwrap();
        machine::<Sender>(world).handle_submit(GUEST, 2, &[b"close breaker 7"]);
        world.run_for(SECOND).unwrap();
        restore::<Sender>(world, &old);
        restore_whole::<Receiver>(world, image);
        assert_eq!(stop(world), Some(Stop::Outdated));
        world.senders.hosts[0].overrule().unwrap();
        world.start_all();
        (0..steps).for_each(|_| world.step().unwrap());
        if world.is_healthy() {
            return;
        }
        world.receivers.hosts[0].kill();
        assert_eq!(stop(world), None);
        machine::<Receiver>(world).reset_reader(READER).unwrap();
        let unconfirmed = kept - machine::<Receiver>(world).synced_confirmation(READER);
        check_that_a_standby_repeats_nothing(world, unconfirmed, false);
    }
}

/// Known issue (`journal/bugs/true-folders-stop-after-a-failed-anchor.md`).
#[test]
#[should_panic(expected = "Unvouched")]
fn a_restored_group_goes_on_although_the_receivers_anchor_has_failed_meanwhile() {
    for steps in 0..40 {
        let world = &mut running([3, 1]);
        let (old, anchor) = (backups::<Sender>(world), world.receivers.hosts[0].anchor.snapshot());
        let output = world.checker.output();
        machine::<Sender>(world).handle_submit(GUEST, 1, &[b"open breaker 7"]);
        (0..steps).for_each(|_| world.step().unwrap());
        if world.receivers.report().unwrap().synced_through > output {
            return;
        }
        // A crash between the batch and the anchor, which then fails through one session.
        (world.receivers.hosts[0].process, world.receivers.hosts[0].anchor) = (None, anchor);
        world.forward.weather.is_blocked = true;
        world.forward.forget();
        world.start_all();
        world.run_for(SECOND).unwrap();
        let anchor = world.receivers.hosts[0].anchor.snapshot();
        world.receivers.hosts[0].anchor.fail_syncs(u32::MAX);
        world.forward.weather.is_blocked = false;
        world.run_for(2 * SECOND).unwrap();
        (world.receivers.hosts[0].process, world.receivers.hosts[0].anchor) = (None, anchor);
        restore::<Sender>(world, &old);
        assert_ne!(stop(world), Some(Stop::Unvouched));
    }
}

/// Known issue (`journal/bugs/first-session-demands-bookmarks-needlessly.md`).
#[test]
#[should_panic(expected = "bookmarks are demanded")]
fn a_lone_senders_first_session_with_a_restored_group_demands_no_bookmarks() {
    for steps in (0..).step_by(4) {
        let world = &mut World::new(1, [1, 3], Settings { segment_bytes: 1 << 14, ..Settings::default() }, 0);
        world.are_clients_away = true;
        let old = backups::<Receiver>(world);
        (0..steps).for_each(|_| world.step().unwrap());
        if world.is_healthy() {
            return;
        }
        restore::<Receiver>(world, &old);
        world.start_all();
        world.run_until("all to be well", |world| world.is_healthy()).unwrap();
        assert!(!world.senders.report().unwrap().refuses_plain_clients, "bookmarks are demanded");
    }
}
