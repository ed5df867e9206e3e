//! Messages that only the sender has. They are output if either its log or its ring still has them.

use rand::SeedableRng;
use scree_stream::OpenError;
use scree_trial::{Dice, copy_file};

use super::damage::{accept_unsent, find_text};
use super::*;

const SAVED_WORDS: &[u8] = b"saved in time";
const LAST_WORDS: &[u8] = b"accepted at the last moment";
const NEXT_WORDS: &[u8] = b"accepted into the next file";

/// Is done to a folder, given the name of a file and the offset of a message in it.
type Harm = fn(&SimDisk, &str, u64);

/// On a real disk the stray writes are from 2 to 20 sectors of 4 KiB.
const HARMS: [Harm; 19] = [
    |disk, name, at| disk.flip_bit(name, 8 * at),
    |disk, name, at| overwrite(disk, name, at, &[0x55; 192]),
    |disk, name, at| overwrite(disk, name, at, &[0; 192]),
    |disk, name, at| overwrite(disk, name, at.saturating_sub(93), &[0; 400]),
    |disk, name, at| overwrite(disk, name, at.saturating_sub(93), &[0x55; 640]),
    |disk, name, _| overwrite(disk, name, 0, &vec![0; size(disk, name) as usize]),
    |disk, name, _| overwrite(disk, name, 10, &vec![0; size(disk, name) as usize]),
    |disk, name, at| overwrite(disk, name, at.saturating_sub(100), &vec![0; size(disk, name) as usize]),
    |disk, name, _| cut(disk, name, 0),
    |disk, name, _| cut(disk, name, 10),
    |disk, name, at| cut(disk, name, at.saturating_sub(100)),
    cut,
    |disk, name, _| disk.remove(name).unwrap(),
    |disk, name, at| spoil(disk, name, at..at + 1),
    |disk, name, at| spoil(disk, name, at..at + 30),
    |disk, name, at| spoil(disk, name, at..at + 64),
    |disk, name, at| spoil(disk, name, 0..at + 30),
    |disk, name, at| spoil(disk, name, at..size(disk, name)),
    |disk, name, _| spoil(disk, name, 0..size(disk, name)),
];

#[test]
fn the_ring_makes_up_for_any_harm_to_the_log() -> Outcome {
    for_each_harm(|world, harm, seq| {
        harm(&world.sites[0].host.disk);
        demand_saved(world, seq)?;
        demand_a_whole_log(world, seq)?;
        world.sites[0].host.disk.heal_sectors();
        demand_a_whole_log(world, seq)
    })
}

/// The data folder goes before the sender has heard from the receiver.
#[test]
fn a_start_mends_any_harm_to_the_ring() -> Outcome {
    for_each_harm(|world, harm, seq| {
        harm(&world.sites[0].host.anchor);
        world.start_sender(0).unwrap();
        world.sites[0].host.cut_power(&mut world.dice);
        world.replace_sender_disk(0, SimDisk::default());
        demand_saved(world, seq)
    })
}

#[test]
fn a_running_sender_mends_any_harm_to_the_ring() -> Outcome {
    for (harm, is_idle) in HARMS.into_iter().flat_map(|harm| [(harm, true), (harm, false)]) {
        let world = &mut world_with_last_words()?;
        world.receiver.kill();
        harm_text(&world.sites[0].host.anchor, LAST_WORDS, harm);
        if !is_idle {
            accept(world, 2, b"x");
        }
        world.run_for(5 * A_WHILE)?;
        world.sites[0].host.cut_power(&mut world.dice);
        world.replace_sender_disk(0, SimDisk::default());
        world.start_receiver().unwrap();
        demand_saved(world, if is_idle { 1 } else { 2 })?;
    }
    Ok(())
}

#[test]
fn harm_to_the_log_of_a_running_sender_loses_nothing() -> Outcome {
    for harm in HARMS {
        let world = &mut world_with_last_words()?;
        world.receiver.kill();
        harm_text(&world.sites[0].host.disk, LAST_WORDS, harm);
        world.run_for(A_WHILE)?;
        world.start_receiver().unwrap();
        demand_saved(world, 1)?;
    }
    Ok(())
}

/// At the first start, and at the next. Neither may spoil what a cure of the log's file brings back.
#[test]
fn harm_to_both_is_not_passed_over_in_silence() -> Outcome {
    for_each_harm(|world, harm, seq| {
        harm(&world.sites[0].host.anchor);
        demand_a_stop_until_the_log_is_cured(world, harm, seq)
    })
}

#[test]
fn nor_is_harm_to_the_log_once_the_ring_is_gone() -> Outcome {
    for_each_harm(|world, harm, seq| {
        lose_the_ring(world);
        demand_a_stop_until_the_log_is_cured(world, harm, seq)
    })
}

fn demand_a_stop_until_the_log_is_cured(world: &mut World, harm: &dyn Fn(&SimDisk), seq: u64) -> Outcome {
    let (disk, sound) = (world.sites[0].host.disk.clone(), world.sites[0].host.disk.snapshot());
    let altered = sound.snapshot();
    [&disk, &altered].into_iter().for_each(harm);
    for _ in 0..2 {
        match world.start_sender(0) {
            Err(error) => assert!(matches!(error, OpenError::UnreadableAnchor(_)), "{error}"),
            Ok(()) => {
                world.run_for(A_WHILE)?;
                let stop = sender_report(world).stop;
                assert!(matches!(stop, Some(Stop::Damaged { .. } | Stop::AcceptedMissing { .. })), "{stop:?}");
            }
        }
    }
    world.sites[0].host.kill();
    // Read errors pass, and only a file whose bytes have changed is put back.
    [&disk, &altered, &world.sites[0].host.anchor].into_iter().for_each(SimDisk::heal_sectors);
    let is_altered = |name: &&String| altered.open(name).is_err() || content(&altered, name) != content(&sound, name);
    sound.list().unwrap().iter().filter(is_altered).for_each(|name| copy_file(&sound, &disk, name).unwrap());
    demand_saved(world, seq)
}

#[test]
fn harm_to_the_end_of_the_log_stops_nothing_if_all_was_saved() -> Outcome {
    for harm in HARMS {
        let world = &mut world_with_last_words()?;
        world.run_for(A_WHILE)?;
        world.sites[0].host.cut_power(&mut world.dice);
        harm_text(&world.sites[0].host.disk, LAST_WORDS, harm);
        lose_the_ring(world);
        demand_saved(world, 1)?;
        demand_a_whole_log(world, 1)?;
    }
    Ok(())
}

/// A backup program lists the folder at one time and copies the files at another, and may miss one that is being sealed.
#[test]
fn accepted_messages_outlast_any_backup_of_the_data_folder() -> Outcome {
    let times = (0..4).flat_map(|listed| (listed..4).map(move |copied| (listed, copied)));
    let cases = times.flat_map(|times| [None, Some(LAST_WORDS)].map(|missed| (times, missed)));
    for (((listed, copied), missed), is_overlaid) in cases.flat_map(|case| [(case, false), (case, true)]) {
        let world = &mut world_with_last_words()?;
        let disk = world.sites[0].host.disk.clone();
        let mut states = vec![disk.snapshot()];
        for (seq, bytes) in [(2, 2000), (3, 2000), (4, 1)] {
            accept(world, seq, &vec![7; bytes]);
            states.push(disk.snapshot());
        }
        let folder = if is_overlaid { disk.snapshot() } else { SimDisk::default() };
        let missed = missed.map(|text| find_text(&states[copied], text).0);
        for name in states[listed].list().unwrap().iter().filter(|&name| Some(name) != missed.as_ref()) {
            copy_file(&states[copied], &folder, name).ok();
        }
        world.replace_sender_disk(0, folder);
        demand_saved(world, 4)?;
        demand_a_whole_log(world, 4)?;
    }
    Ok(())
}

/// Neither links to the ring, so the receiver's checkpoint has to.
#[test]
fn accepted_messages_outlast_an_empty_folder_and_one_from_long_before() -> Outcome {
    for is_empty in [true, false] {
        let world = &mut world()?;
        let folder = if is_empty { SimDisk::default() } else { world.sites[0].host.disk.snapshot() };
        offer(world, 100).and_then(|()| drain(world))?;
        add_last_words(world)?;
        world.replace_sender_disk(0, folder);
        demand_saved(world, 1)?;
        demand_a_whole_log(world, 1)?;
    }
    Ok(())
}

/// The backup has caught a write that a power cut then took. The next incarnation has given its positions to other
/// messages.
#[test]
fn the_ring_overrules_a_log_that_has_other_messages() -> Outcome {
    for (dead, restarts) in (1..=3).flat_map(|dead| [(dead, false), (dead, true)]) {
        let world = &mut world()?;
        (world.followers, world.twins.guests) = (Vec::new(), vec!["last"]);
        assert_eq!(sender(world).handle_submit("dead", 1, &vec![b"dead"; dead]), None);
        without_the_anchor(world, run_commits);
        let backup = world.sites[0].host.disk.snapshot();
        restart_sender_on(world, SimDisk::default());
        world.run_until("the backfill", |world| world.is_healthy())?;
        accept(world, 1, LAST_WORDS);
        accept(world, 2, NEXT_WORDS);
        world.replace_sender_disk(0, backup);
        if restarts {
            world.start_sender(0).unwrap();
        }
        demand_saved(world, 2)?;
        demand_a_whole_log(world, 2)?;
        assert_eq!(sender(world).handle_submit("dead", 1, &[[]; 0]).unwrap().accepted_through, 0);
    }
    Ok(())
}

/// Here it is the anchor's backup that has caught such a write.
#[test]
fn an_anchor_that_was_put_back_does_not_overrule_a_later_log() -> Outcome {
    let world = &mut world()?;
    assert_eq!(sender(world).handle_submit("dead", 1, &[b"dead"]), None);
    let backup = world.sites[0].host.anchor.clone();
    without_the_anchor(world, run_commits);
    restart_sender_on(world, SimDisk::default());
    world.run_until("the backfill", |world| world.is_healthy())?;
    (world.followers, world.twins.guests) = (Vec::new(), vec!["last"]);
    accept(world, 1, LAST_WORDS);
    world.sites[0].host.anchor = backup;
    world.sites[0].host.overrule().unwrap();
    world.start_sender(0).unwrap();
    give_up_accepted(world)?;
    world.run_until("two copies", |world| world.is_healthy())?;
    assert_eq!(sender_report(world).unsaved_lost.positions(), 1, "that anchor saw the dead message accepted");
    demand_saved(world, 1)
}

/// The log, the ring and the note are synced side by side, so any of them may be torn. One copy is then lost as well.
#[test]
fn a_power_cut_at_any_step_of_a_commit_loses_nothing_accepted_and_stops_nothing() -> Outcome {
    for_each_crash(|arm, seed| {
        let world = &mut world_with_last_words()?;
        let victim = arm(world);
        for (seq, bytes) in [(2, 2000), (3, 1)] {
            sender(world).handle_submit("last", seq, &[vec![7; bytes]]);
            run_commits(world);
        }
        let accepted = sender(world).handle_submit("last", 1, &[[]; 0]).unwrap().accepted_through;
        let has_crashed = victim.has_crashed();
        world.sites[0].host.cut_power(&mut Dice::seed_from_u64(seed));
        match seed % 3 {
            0 => world.replace_sender_disk(0, SimDisk::default()),
            1 => lose_the_ring(world),
            _ => {}
        }
        assert!(saved_after_a_start(world)? >= accepted, "seed {seed}");
        Ok(has_crashed)
    })
}

#[test]
fn nor_does_one_at_any_step_of_a_recovery() -> Outcome {
    for_each_crash(|arm, seed| {
        let world = &mut world_with_last_words_in_a_new_file()?;
        world.sites[0].host.kill();
        match seed % 3 {
            0 => world.replace_sender_disk(0, SimDisk::default()),
            1 => harm_text(&world.sites[0].host.disk, LAST_WORDS, HARMS[0]),
            // As at the first upgrade.
            _ => hold_receipts_back(world),
        }
        world.sites[0].host.anchor = world.sites[0].host.anchor.snapshot();
        let victim = arm(world);
        if world.start_sender(0).is_ok() {
            let is_over = |world: &mut World| world.sites[0].host.report().is_none_or(|it| it.state == State::Running);
            world.run_until("a crash or the end", is_over)?;
        }
        let has_crashed = victim.has_crashed() || world.sites[0].host.process.is_none();
        world.sites[0].host.cut_power(&mut Dice::seed_from_u64(seed));
        demand_saved(world, 3).and_then(|()| demand_a_whole_log(world, 3)).map(|()| has_crashed)
    })
}

/// The deposit is the one that needs room there. It is not answered until it is stored.
#[test]
fn a_deposit_that_a_full_anchor_cannot_take_holds_up_no_message() -> Outcome {
    let world = &mut world()?;
    let anchor = world.receiver.anchor.clone();
    anchor.set_capacity(Some(anchor.used_bytes()));
    let deliver = |world: &mut World, what| {
        let last = world.checker.output() + 50;
        offer(world, 50)?;
        world.followers.push(Follower::new(1, false));
        world.run_until(what, |world| world.followers.last().unwrap().position() > last)
    };
    let is_deposited = |world: &mut World| {
        let mut is_kept = false;
        for _ in 0..3 {
            sender(world).revise_deposit(|kept| {
                is_kept = kept == "fences";
                (!is_kept).then(|| "fences".into())
            });
            world.run_for(A_WHILE).unwrap();
        }
        is_kept
    };
    deliver(world, "messages without a deposit")?;
    assert!(!is_deposited(world));
    deliver(world, "messages beside a deposit")?;
    assert!(!is_deposited(world));
    assert!(receiver(world).report().detail.unwrap().contains("the anchor"));
    anchor.set_capacity(None);
    assert!(is_deposited(world));
    drain(world)
}

#[test]
fn nothing_is_accepted_or_sent_while_the_anchors_disk_is_full_or_fails() -> Outcome {
    for (is_full, count) in [(true, 4), (false, 4), (true, 12), (false, 12)] {
        let world = &mut world_with_last_words()?;
        let (anchor, head) = (world.sites[0].host.anchor.clone(), sender_report(world).synced_through);
        if is_full {
            anchor.set_capacity(Some(anchor.used_bytes()))
        } else {
            anchor.fail_syncs(u32::MAX)
        }
        assert_eq!(sender(world).handle_submit("last", 2, &vec![[7; PAYLOAD_BYTES_MAX]; count]), None);
        world.run_for(A_WHILE)?;
        assert_eq!(sender(world).handle_submit("last", 1, &[[]; 0]).unwrap().accepted_through, 1);
        let Report { state, detail, .. } = sender_report(world);
        assert_eq!((state, receiver(world).report().synced_through), (State::StorageFailed, head));
        assert!(detail.unwrap().contains("the anchor"));
        anchor.set_capacity(None);
        anchor.fail_syncs(0);
        world.run_until("the save", |world| sender_report(world).saved_through == head + count as u64)?;
    }
    Ok(())
}

/// The log takes a long commit while the ring does, and a short one only afterwards.
#[test]
fn a_commit_that_the_anchor_has_no_room_for_is_not_found_at_the_next_start() -> Outcome {
    for count in [4, 12] {
        let world = &mut world_with_last_words()?;
        let (anchor, head) = (world.sites[0].host.anchor.clone(), sender_report(world).synced_through);
        anchor.set_capacity(Some(anchor.used_bytes()));
        assert_eq!(sender(world).handle_submit("last", 2, &vec![[7; PAYLOAD_BYTES_MAX]; count]), None);
        world.run_until("the failure", |world| sender_report(world).state == State::StorageFailed)?;
        let disk = world.sites[0].host.disk.clone();
        world.sites[0].host.kill();
        anchor.set_capacity(None);
        restart_sender_on(world, disk);
        drain(world)?;
        assert_eq!(sender_report(world).synced_through, head, "{count} messages");
    }
    Ok(())
}

/// Only sending the backlog makes room, so a start must need none.
#[test]
fn a_sender_whose_backlog_has_filled_either_disk_sends_it_after_a_start() -> Outcome {
    for is_anchor in [true, false] {
        let world = &mut world_with_last_words()?;
        let Host { disk, anchor, .. } = &world.sites[0].host;
        let full = if is_anchor { anchor } else { disk }.clone();
        full.set_capacity(Some(full.used_bytes() + 10_000));
        let mut seq = 1;
        while sender_report(world).state != State::StorageFailed {
            seq += 1;
            accept(world, seq, &[7; 3000]);
        }
        // On a real disk a small file grows within its page.
        full.set_capacity(Some(full.used_bytes() + 100));
        assert!(saved_after_a_start(world)? >= seq - 1, "{:?}", world.reports());
    }
    Ok(())
}

#[test]
fn a_smaller_window_keeps_what_the_ring_holds() -> Outcome {
    let world = &mut world_with_last_words()?;
    (2..=200).for_each(|seq| accept(world, seq, &[7; PAYLOAD_BYTES_MAX]));
    world.settings.window_bytes = 100_000;
    world.start_sender(0).unwrap();
    world.replace_sender_disk(0, SimDisk::default());
    demand_saved(world, 200)
}

#[test]
fn an_anchor_that_cannot_be_read_lets_no_backup_pass_and_is_left_as_it_is() -> Outcome {
    for names in [&["reach"][..], &["ring"], &["anchor.0", "anchor.1"]] {
        let world = &mut world_that_only_the_senders_anchor_knows_to_be_old(true)?;
        let (anchor, before) = (world.sites[0].host.anchor.clone(), world.sites[0].host.anchor.snapshot());
        names.iter().for_each(|name| spoil(&anchor, name, 0..size(&anchor, name)));
        assert!(matches!(world.start_sender(0), Err(OpenError::UnreadableAnchor(_) | OpenError::Disk(_))), "{names:?}");
        anchor.heal_sectors();
        assert!(names.iter().all(|name| content(&anchor, name) == content(&before, name)));
        world.start_sender(0).unwrap();
        assert_eq!(await_stop(world)?, Stop::Outdated);
    }
    Ok(())
}

#[test]
fn no_harm_to_the_note_lets_a_backup_pass() -> Outcome {
    let harms = HARMS.into_iter().flat_map(|harm| (0..5).map(move |page| (harm, page)));
    for (case, ((harm, page), has_unsaved)) in harms.flat_map(|harm| [(harm, true), (harm, false)]).enumerate() {
        println!("harm {}, page {page}, unsaved {has_unsaved}", case / 10);
        let world = &mut world_that_only_the_senders_anchor_knows_to_be_old(has_unsaved)?;
        harm(&world.sites[0].host.anchor, "reach", 4096 * page + 100);
        match world.start_sender(0) {
            Ok(()) => assert_eq!(await_stop(world)?, Stop::Outdated),
            Err(error) => assert!(matches!(error, OpenError::UnreadableAnchor(_) | OpenError::DamagedAnchor(_))),
        }
    }
    Ok(())
}

#[test]
fn one_bad_page_of_the_note_loses_nothing() -> Outcome {
    for (harm, page) in [HARMS[0], HARMS[13]].into_iter().flat_map(|harm| (0..5).map(move |page| (harm, page))) {
        let world = &mut world_with_last_words()?;
        harm(&world.sites[0].host.anchor, "reach", 4096 * page + 100);
        world.replace_sender_disk(0, SimDisk::default());
        demand_saved(world, 1)?;
    }
    Ok(())
}

#[test]
fn an_overrule_gets_past_a_note_that_stays_unreadable() -> Outcome {
    let world = &mut world_with_last_words()?;
    let Host { anchor, .. } = &world.sites[0].host;
    spoil(anchor, "reach", 0..size(anchor, "reach"));
    world.sites[0].host.overrule().unwrap();
    demand_saved(world, 1)?;
    demand_saved(world, 1)
}

#[test]
fn an_overrule_keeps_what_the_ring_has_although_the_note_and_the_data_folder_are_gone() -> Outcome {
    let world = &mut world_with_last_words_in_a_new_file()?;
    world.replace_sender_disk(0, SimDisk::default());
    let Host { disk, anchor, .. } = &world.sites[0].host;
    anchor.remove("reach").unwrap();
    overrule(Arc::new(disk.clone()), Arc::new(anchor.clone()), None).unwrap().unwrap();
    world.forward.flush();
    world.start_sender(0).unwrap();
    vouch(world)?;
    demand_a_whole_log(world, 3)
}

#[test]
fn bad_sectors_in_the_spare_do_not_stop_the_sender() -> Outcome {
    for spoiled in [0..1, 0..300, 1900..2000] {
        let world = &mut world_with_last_words()?;
        let disk = &world.sites[0].host.disk;
        spoil(disk, &spare_of(disk), spoiled);
        world.sites[0].host.cut_power(&mut world.dice);
        demand_saved(world, 1)?;
    }
    Ok(())
}

#[test]
fn read_errors_during_one_start_take_nothing_from_the_receiver() -> Outcome {
    let world = &mut world()?;
    world.sites[0].host.kill();
    let disk = world.receiver.disk.clone();
    for name in disk.list().unwrap().iter().filter(|name| name.ends_with(".open")) {
        (0..content(&disk, name).len() as u64).for_each(|offset| disk.spoil_sector(name, offset));
        disk.evict(name);
    }
    world.start_receiver().unwrap();
    disk.heal_sectors();
    world.start_receiver().unwrap();
    read_again(world, true)
}

/// The copy gets the front of the file from before a commit, and its end from after it.
#[test]
fn a_copy_of_a_file_that_is_being_written_is_not_taken_for_damage() {
    let disk = SimDisk::default();
    let open = |incarnation| scree_log::Log::open(Arc::new(disk.clone()), 4000, [incarnation; 32]).unwrap();
    let record = |position| scree_log::Record { span: Span::new(position, position), body: vec![7; 50].into() };
    let log = open(0);
    log.tend().unwrap();
    let (mut appender, name) = (scree_log::Appender::urgent(&log), spare_of(&disk));
    appender.append(&[record(1)]).unwrap();
    let front = content(&disk, &name);
    appender.append(&[record(2)]).unwrap();
    disk.open(&name).unwrap().write_at(0, &front[..2000]).unwrap();
    assert_eq!(open(1).reach(), 1);
}

#[test]
fn nothing_is_accepted_into_a_file_that_was_deleted_or_replaced() -> Outcome {
    for (is_spare, is_replaced) in [(true, false), (true, true), (false, false), (false, true)] {
        let world = &mut world_with_last_words()?;
        let disk = &world.sites[0].host.disk.clone();
        let name = if is_spare { spare_of(disk) } else { find_text(disk, LAST_WORDS).0 };
        let backup = disk.snapshot();
        disk.remove(&name).unwrap();
        if is_replaced {
            copy_file(&backup, disk, &name).unwrap();
        }
        // The first fills the segment.
        world.receiver.kill();
        for seq in [2, 3] {
            assert_eq!(sender(world).handle_submit("last", seq, &[[7; 2000]]), None);
            run_commits(world);
        }
        world.sites[0].host.cut_power(&mut world.dice);
        lose_the_ring(world);
        world.start_receiver().unwrap();
        demand_saved(world, 3)?;
    }
    Ok(())
}

#[test]
fn an_idle_sender_puts_back_an_open_file_that_was_deleted() -> Outcome {
    let world = &mut world_with_last_words()?;
    world.receiver.kill();
    harm_text(&world.sites[0].host.disk, LAST_WORDS, |disk, name, _| disk.remove(name).unwrap());
    world.run_for(A_WHILE)?;
    lose_the_ring(world);
    world.start_receiver().unwrap();
    demand_saved(world, 1)
}

/// Without the anchor that is just a disk which was moved, and has lost a file of accepted messages. So it must not go
/// on by itself. The file is put back, or else an operator gives up what follows the intact messages.
#[test]
fn a_standby_goes_on_from_a_backup_with_a_gap_among_unsaved_messages() -> Outcome {
    for (is_removed, is_put_back) in [(true, true), (true, false), (false, false)] {
        let world = &mut world_with_last_words_in_a_new_file()?;
        let ([backup, whole], last) =
            ([(); 2].map(|()| world.sites[0].host.disk.snapshot()), sender_report(world).synced_through);
        let (name, offset) = find_text(&backup, LAST_WORDS);
        if is_removed {
            backup.remove(&name).unwrap()
        } else {
            backup.flip_bit(&name, 8 * (offset + 1000))
        }
        world.sites[0].host = Host::new(backup.clone());
        overrule_sender(world, 0);
        vouch(world)?;
        let intact = u64::from(!is_removed);
        let first = last - 2 + intact;
        assert_eq!(await_stop(world)?, Stop::Damaged { first, last: last - 1 });
        if is_put_back {
            copy_file(&whole, &backup, &name).unwrap();
        } else {
            overrule_sender(world, 0);
            world.run_until("two copies", |world| world.is_healthy())?;
            assert_eq!(Vec::from_iter(sender_report(world).unsaved_lost.iter()), [Span::new(first, last)]);
        }
        demand_saved(world, if is_put_back { 3 } else { intact })?;
    }
    Ok(())
}

#[test]
fn pruning_goes_on_after_the_spare_was_deleted() -> Outcome {
    let world = &mut world_with(Settings { keep_bytes: Some(4000), ..settings() })?;
    world.followers.clear();
    let disk = world.sites[0].host.disk.clone();
    disk.remove(&spare_of(&disk)).unwrap();
    offer(world, 3000)?;
    world.run_for(A_WHILE)?;
    // The oldest segment is kept whole, and may have a message of 64 KiB.
    let oldest = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".log")).min().unwrap();
    let bytes = disk.used_bytes() - disk.open(&oldest).unwrap().size().unwrap();
    assert!(bytes < 38_000, "it is to keep 4000 bytes, and has {bytes} after its oldest segment");
    let Report { pruned_through, saved_through, .. } = sender_report(world);
    assert!(saved_through - pruned_through < 1000, "it has pruned {pruned_through} of {saved_through}");
    Ok(())
}

/// `play` gets a sender that is down, a way to harm one of its accepted messages in a folder, and the last one's seq.
fn for_each_harm(play: impl Fn(&mut World, &dyn Fn(&SimDisk), u64) -> Outcome) -> Outcome {
    for (seed, (harm, case)) in (0..).zip(HARMS.into_iter().flat_map(|harm| (0..5).map(move |case| (harm, case)))) {
        let (mut world, text, seq) = match case {
            0..3 => (world_with_last_words()?, LAST_WORDS, 1),
            3 => (world_with_last_words_in_a_new_file()?, LAST_WORDS, 3),
            _ => (world_with_last_words_in_a_new_file()?, NEXT_WORDS, 3),
        };
        match case {
            0 => world.sites[0].host.kill(),
            // That seals the segment.
            1 => world.start_sender(0).map(|()| world.sites[0].host.kill()).unwrap(),
            _ => world.sites[0].host.cut_power(&mut Dice::seed_from_u64(seed)),
        }
        println!("harm {}, case {case}", seed / 5);
        play(&mut world, &|folder| harm_text(folder, text, harm), seq)?;
    }
    Ok(())
}

/// `play` gets a way to have one of the sender's disks crash, and a seed. It says whether that disk got so far.
fn for_each_crash(play: impl Fn(&dyn Fn(&World) -> SimDisk, u64) -> Result<bool, Violation>) -> Outcome {
    for (is_anchor, variant) in (0..3).flat_map(|variant| [(false, variant), (true, variant)]) {
        for changes in 1.. {
            let arm = |world: &World| {
                let Host { disk, anchor, .. } = &world.sites[0].host;
                let victim = if is_anchor { anchor } else { disk };
                victim.crash_after(Some(changes));
                victim.clone()
            };
            if !play(&arm, 3 * u64::from(changes) + variant)? {
                break;
            }
        }
    }
    Ok(())
}

fn harm_text(folder: &SimDisk, text: &[u8], harm: Harm) {
    let (name, offset) = find_text(folder, text);
    harm(folder, &name, offset);
}

fn overwrite(disk: &SimDisk, name: &str, offset: u64, bytes: &[u8]) {
    disk.open(name).and_then(|file| file.write_at(offset, bytes).and_then(|()| file.sync())).unwrap();
}

fn cut(disk: &SimDisk, name: &str, size: u64) {
    disk.open(name).and_then(|file| file.truncate(size).and_then(|()| file.sync())).unwrap();
}

fn spoil(disk: &SimDisk, name: &str, offsets: std::ops::Range<u64>) {
    offsets.for_each(|offset| disk.spoil_sector(name, offset));
    disk.evict(name);
}

fn size(disk: &SimDisk, name: &str) -> u64 {
    disk.open(name).unwrap().size().unwrap()
}

fn world_with_last_words() -> Result<World, Violation> {
    let mut world = world()?;
    add_last_words(&mut world).map(|()| world)
}

/// The sender is down. Its data folder and the receiver's whole machine are from before a saved message.
fn world_that_only_the_senders_anchor_knows_to_be_old(has_unsaved: bool) -> Result<World, Violation> {
    let mut world = world()?;
    let backup = world.sites[0].host.disk.snapshot();
    let image = Host { anchor: world.receiver.anchor.snapshot(), ..Host::new(world.receiver.disk.snapshot()) };
    offer(&mut world, 20).and_then(|()| drain(&mut world))?;
    if has_unsaved {
        accept_unsent(&mut world, LAST_WORDS);
    }
    world.followers.clear();
    world.forward.forget();
    world.back.forget();
    world.replace_sender_disk(0, backup);
    world.receiver = image;
    world.start_receiver().unwrap();
    Ok(world)
}

/// They share a new segment with a saved message, and have not been sent.
fn add_last_words(world: &mut World) -> Outcome {
    world.twins.guests.push("last");
    begin_segment(world)?;
    assert_eq!(sender(world).handle_submit("early", 1, &[SAVED_WORDS]), None);
    world.run_for(A_WHILE)?;
    accept_unsent(world, LAST_WORDS);
    Ok(())
}

/// Message 2 fills the segment, so message 3 is the first in what was the spare.
fn world_with_last_words_in_a_new_file() -> Result<World, Violation> {
    let mut world = world_with_last_words()?;
    world.receiver.kill();
    for (seq, payload) in [(2, &[7; 2000][..]), (3, NEXT_WORDS)] {
        world.run_for(A_WHILE)?;
        accept(&mut world, seq, payload);
    }
    world.start_receiver().unwrap();
    Ok(world)
}

fn accept(world: &mut World, seq: u64, payload: &[u8]) {
    assert_eq!(sender(world).handle_submit("last", seq, &[payload]), None);
    run_commits(world);
}

/// Nothing that was under way arrives, and nobody resends.
fn saved_after_a_start(world: &mut World) -> Result<u64, Violation> {
    world.forward.flush();
    world.start_sender(0).unwrap();
    world.run_for(A_WHILE)?;
    let Report { stop, unsaved_lost, .. } = sender_report(world);
    assert_eq!((stop, unsaved_lost.positions()), (None, 0));
    Ok(sender(world).handle_submit("last", 1, &[[]; 0]).unwrap().saved.seq)
}

fn demand_saved(world: &mut World, seq: u64) -> Outcome {
    saved_after_a_start(world).map(|saved| assert_eq!(saved, seq))
}

/// The sender's data folder alone gives an empty receiver the whole stream, which ends with that message.
fn demand_a_whole_log(world: &mut World, seq: u64) -> Outcome {
    world.run_until("two copies", |world| world.is_healthy())?;
    world.start_sender(0).unwrap();
    restart_receiver_on(world, SimDisk::default());
    world.run_until("the backfill", |world| world.is_healthy())?;
    let Process { endpoint, store, .. } = world.receiver.process.as_ref().unwrap();
    let messages = store.reader(1, false).read(&endpoint.horizon(), usize::MAX).unwrap();
    assert!(messages.last().is_some_and(|last| last.producer == "last" && last.seq == seq));
    assert!(messages.iter().all(|message| message.producer != "dead"));
    Ok(())
}

/// The file that is ready for the next segment, and holds nothing but zeros.
fn spare_of(disk: &SimDisk) -> String {
    let is_spare = |name: &String| name.ends_with(".open") && content(disk, name).iter().all(|&byte| byte == 0);
    disk.list().unwrap().into_iter().find(is_spare).unwrap()
}
