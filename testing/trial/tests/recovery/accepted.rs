//! Messages that only the sender has, on a disk that is kept. They are output, or their loss is named.

use rand::SeedableRng;
use scree_trial::{Dice, copy_file};

use super::damage::{accept_unsent, find_text};
use super::*;

const LAST_WORDS: &[u8] = b"accepted at the last moment";
const NEXT_WORDS: &[u8] = b"accepted into the next file";

#[test]
fn bad_sectors_in_the_spare_do_not_stop_the_sender() -> Outcome {
    for spoiled in [0..1, 0..300, 1900..2000] {
        let (world, disk) = &mut world_with_last_words()?;
        let spare = spare_of(disk);
        spoiled.for_each(|offset| disk.spoil_sector(&spare, offset));
        world.sites[0].host.cut_power(&mut world.dice);
        demand_saved(world, 1)?;
    }
    Ok(())
}

/// As when a path to the storage fails over. Nothing is damaged.
#[test]
fn read_errors_during_one_start_do_no_lasting_harm() -> Outcome {
    for (from_the_start, to_the_end) in [(true, true), (true, false), (false, true), (false, false)] {
        let (world, disk) = &mut world_with_last_words()?;
        let (name, offset) = find_text(disk, LAST_WORDS);
        let end = if to_the_end { content(disk, &name).len() as u64 } else { offset + 30 };
        (if from_the_start { 0 } else { offset }..end).for_each(|offset| disk.spoil_sector(&name, offset));
        disk.evict(&name);
        world.start_sender(0).unwrap();
        assert!(matches!(await_stop(world)?, Stop::Damaged { .. }));
        disk.heal_sectors();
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

/// On a real disk these are from 2 to 20 sectors of 4 KiB.
#[test]
fn a_stray_write_over_the_last_record_and_its_trailer_is_not_taken_for_a_torn_tail() -> Outcome {
    for (byte, before, bytes) in [(0x55, 0, 192), (0, 0, 192), (0, 93, 400), (0x55, 93, 640)] {
        let (world, disk) = &mut world_with_last_words()?;
        world.sites[0].host.cut_power(&mut world.dice);
        let (name, offset) = find_text(disk, LAST_WORDS);
        disk.open(&name).unwrap().write_at(offset.saturating_sub(before), &vec![byte; bytes]).unwrap();
        world.start_sender(0).unwrap();
        assert!(matches!(await_stop(world)?, Stop::Damaged { .. }));
    }
    Ok(())
}

/// The copy gets the front of the file from before a commit, and its end from after it.
#[test]
fn a_copy_of_a_file_that_is_being_written_is_not_taken_for_damage() {
    let disk = SimDisk::default();
    let open = |life| scree_log::Log::open(Arc::new(disk.clone()), 4000, [life; 32]).unwrap();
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
        let (world, disk) = &mut world_with_last_words()?;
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
        world.start_receiver().unwrap();
        demand_saved(world, 3)?;
    }
    Ok(())
}

#[test]
fn an_idle_sender_notices_that_its_open_file_was_deleted_or_emptied() -> Outcome {
    for is_deleted in [true, false] {
        let (world, disk) = &mut world_with_last_words()?;
        world.receiver.kill();
        let name = find_text(disk, LAST_WORDS).0;
        if is_deleted { disk.remove(&name) } else { disk.open(&name).unwrap().truncate(0) }.unwrap();
        world.run_for(A_WHILE)?;
        world.start_receiver().unwrap();
        world.forward.flush();
        if is_deleted {
            demand_saved(world, 1)?;
        } else {
            world.start_sender(0).unwrap();
            assert!(matches!(await_stop(world)?, Stop::Damaged { .. }));
        }
    }
    Ok(())
}

#[test]
fn the_last_file_is_missed_if_it_is_deleted_or_emptied_while_the_sender_is_down() -> Outcome {
    for (is_sealed, is_deleted) in [(false, true), (false, false), (true, true)] {
        let (world, disk) = &mut world_with_last_words()?;
        if is_sealed {
            world.start_sender(0).unwrap();
        }
        world.sites[0].host.kill();
        let (name, backup) = (find_text(disk, LAST_WORDS).0, disk.snapshot());
        if is_deleted { disk.remove(&name) } else { disk.open(&name).unwrap().truncate(0) }.unwrap();
        demand_damage(world)?;
        copy_file(&backup, disk, &name).unwrap();
        demand_saved(world, 1)?;
    }
    Ok(())
}

#[test]
fn the_last_file_is_missed_also_after_a_power_cut() -> Outcome {
    for seed in 0..8 {
        let (world, disk) = &mut world_with_last_words_in_a_new_file()?;
        world.sites[0].host.cut_power(&mut Dice::seed_from_u64(seed));
        disk.remove(&find_text(disk, NEXT_WORDS).0).unwrap();
        demand_damage(world)?;
    }
    Ok(())
}

#[test]
fn the_last_file_is_missed_if_it_is_cut_short_or_zeroed_while_the_sender_is_down() -> Outcome {
    for (cut, is_zeroed) in (0..4).flat_map(|cut| [(cut, false), (cut, true)]) {
        let (world, disk) = &mut world_with_last_words_in_a_new_file()?;
        assert_eq!(sender(world).handle_submit("last", 4, &[b"behind those"]), None);
        run_commits(world);
        world.sites[0].host.kill();
        let ((name, offset), backup) = (find_text(disk, b"behind those"), disk.snapshot());
        let (file, bytes) = (disk.open(&name).unwrap(), content(disk, &name).len() as u64);
        file.truncate([0, 10, offset - 100, offset][cut]).unwrap();
        if is_zeroed {
            file.truncate(bytes).unwrap();
        }
        demand_damage(world)?;
        copy_file(&backup, disk, &name).unwrap();
        demand_saved(world, 4)?;
    }
    Ok(())
}

/// The backup is from before the last commit, in the same file. Nothing in the folder can tell it from a current one.
#[test]
fn accepted_messages_that_go_with_a_folder_are_named() -> Outcome {
    for is_empty in [false, true] {
        let (world, disk) = &mut world_with_last_words()?;
        let (backup, saved) = (disk.snapshot(), sender_report(world).saved_through);
        assert_eq!(sender(world).handle_submit("last", 2, &[b"x"]), None);
        run_commits(world);
        world.replace_sender_disk(0, if is_empty { SimDisk::default() } else { backup });
        let kept = u64::from(!is_empty);
        demand_saved(world, kept)?;
        assert_eq!(Vec::from_iter(sender_report(world).unsaved_lost.iter()), [Span::new(saved + kept + 1, saved + 2)]);
        offer(world, 5)?;
        demand_saved(world, kept)?;
        assert!(sender_report(world).unsaved_lost.is_empty());
    }
    Ok(())
}

/// The anchor has forgotten them by then, so a later start could not name them.
#[test]
fn they_are_named_before_the_backups_own_backlog_is_saved() -> Outcome {
    let (world, disk) = &mut world_with_last_words()?;
    world.twins.guests.push("bulk");
    assert_eq!(sender(world).handle_submit("bulk", 1, &vec![[7; PAYLOAD_BYTES_MAX]; 10]), None);
    run_commits(world);
    let (backup, head) = (disk.snapshot(), sender_report(world).synced_through);
    assert_eq!(sender(world).handle_submit("last", 2, &[b"x"]), None);
    run_commits(world);
    world.forward.bytes_per_s = Some(10_000);
    restart_sender_on(world, backup);
    world.run_for(A_WHILE)?;
    let Report { state, unsaved_lost, .. } = sender_report(world);
    assert_eq!((state, unsaved_lost.iter().next()), (State::CatchingUp, Some(Span::new(head + 1, head + 1))));
    Ok(())
}

/// Known issue. The next test shows why no fix is possible.
#[test]
#[should_panic(expected = "an accepted message has gone in silence")]
fn the_last_file_is_missed_although_its_tag_has_gone_too() {
    let (world, disk) = &mut world_with_last_words_in_a_new_file().unwrap();
    remove_the_last_file_and_its_tag(world, disk);
    demand_damage(world).unwrap();
}

/// A backup program lists the folder before the new file is made, and misses the tag when that has moved.
#[test]
fn a_folder_without_its_last_file_and_its_tag_is_just_a_slow_backup() -> Outcome {
    let (world, disk) = &mut world_with_last_words()?;
    world.receiver.kill();
    // A busy sender has none.
    disk.remove(&spare_of(disk)).unwrap();
    assert_eq!(sender(world).handle_submit("last", 2, &[[7; 2000]]), None);
    run_commits(world);
    let (listed, backup) = (disk.list().unwrap(), SimDisk::default());
    assert_eq!(sender(world).handle_submit("last", 3, &[NEXT_WORDS]), None);
    run_commits(world);
    listed.iter().for_each(|name| drop(copy_file(disk, &backup, name)));
    remove_the_last_file_and_its_tag(world, disk);
    let files = |disk: &SimDisk| Vec::from_iter(disk.list().unwrap().into_iter().map(|it| (content(disk, &it), it)));
    assert!(files(&backup) == files(disk));
    Ok(())
}

#[test]
fn the_last_file_is_not_missed_if_all_in_it_was_saved() -> Outcome {
    let (world, disk) = &mut world_with_last_words()?;
    world.run_for(A_WHILE)?;
    world.sites[0].host.kill();
    disk.remove(&find_text(disk, LAST_WORDS).0).unwrap();
    demand_saved(world, 1)
}

/// The program listed the folder early and copied its files late, or missed one that was sealed meanwhile.
#[test]
fn a_backup_without_the_last_file_is_not_taken_for_damage() -> Outcome {
    for is_missed in [false, true] {
        let (world, disk) = &mut world_with_last_words()?;
        let (backup, listed) = (disk.snapshot(), disk.list().unwrap());
        if is_missed {
            backup.remove(&find_text(disk, LAST_WORDS).0).unwrap();
        }
        for seq in 2..6 {
            assert_eq!(sender(world).handle_submit("last", seq, &[[7; 2000]]), None);
            run_commits(world);
        }
        listed.iter().filter(|name| !name.ends_with(".open")).for_each(|name| drop(copy_file(disk, &backup, name)));
        world.replace_sender_disk(0, backup);
        demand_saved(world, u64::from(!is_missed))?;
    }
    Ok(())
}

/// It missed a file of unsaved messages that was being sealed, and has the next. The sender then wrote more.
#[test]
fn a_backup_with_a_gap_among_unsaved_messages_is_no_worse_than_an_empty_folder() -> Outcome {
    for restarts in [false, true] {
        let (world, disk) = &mut world_with_last_words_in_a_new_file()?;
        let (backup, saved) = (disk.snapshot(), sender_report(world).saved_through);
        backup.remove(&find_text(disk, LAST_WORDS).0).unwrap();
        if restarts {
            world.start_sender(0).unwrap();
            world.run_for(A_WHILE)?;
        } else {
            assert_eq!(sender(world).handle_submit("last", 4, &[b"x"]), None);
            run_commits(world);
        }
        world.forward.flush();
        world.replace_sender_disk(0, backup);
        demand_saved(world, if restarts { 3 } else { 0 })?;
        assert_eq!(sender_report(world).unsaved_lost.around(saved + 1).is_some(), !restarts);
        offer(world, 5).and_then(|()| demand_saved(world, if restarts { 3 } else { 0 }))?;
    }
    Ok(())
}

/// Known issue. Without the anchor that is just a disk which was moved, and has lost a file of accepted messages.
#[test]
#[should_panic(expected = "Damaged")]
fn a_standby_goes_on_from_a_backup_with_a_gap_among_unsaved_messages() {
    let (world, disk) = &mut world_with_last_words_in_a_new_file().unwrap();
    let backup = disk.snapshot();
    backup.remove(&find_text(disk, LAST_WORDS).0).unwrap();
    world.forward.flush();
    world.sites[0].host = Host::new(backup);
    demand_saved(world, 0).unwrap();
}

/// Seed 9101226. The spare has since taken the last message, or the one before it, which then leaves a gap.
#[test]
fn a_backup_that_is_restored_over_the_last_file_is_not_taken_for_damage() -> Outcome {
    for lengths in [&[2000, 1][..], &[2000, 2000, 1]] {
        let (world, disk) = &mut world_with_last_words()?;
        let (mut backup, spare) = (disk.snapshot(), spare_of(disk));
        for (seq, &length) in (2..).zip(lengths) {
            assert_eq!(sender(world).handle_submit("last", seq, &[vec![7; length]]), None);
            run_commits(world);
            if seq == 2 && lengths.len() == 3 {
                backup = disk.snapshot();
            }
        }
        world.sites[0].host.kill();
        assert_ne!(content(disk, &spare), content(&backup, &spare));
        backup.list().unwrap().iter().for_each(|name| copy_file(&backup, disk, name).unwrap());
        demand_saved(world, lengths.len() as u64 - 1)?;
        assert_eq!(sender_report(world).unsaved_lost.positions(), 2);
    }
    Ok(())
}

/// A second tag shows a restore, after which damage is cut off and stops nothing.
#[test]
fn no_crash_leaves_a_second_tag() -> Outcome {
    for changes in 0.. {
        let (world, disk) = &mut world_with_last_words()?;
        disk.crash_after(Some(changes));
        for (seq, length) in [(2, 2000), (3, 1)] {
            sender(world).handle_submit("last", seq, &[vec![7; length]]);
            run_commits(world);
        }
        if !disk.has_crashed() {
            break;
        }
        disk.crash_after(None);
        assert_eq!(disk.list().unwrap().iter().filter(|name| name.ends_with(".last")).count(), 1);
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

fn world_with_last_words() -> Result<(World, SimDisk), Violation> {
    let mut world = world()?;
    world.followers.clear();
    world.twins.guests = vec!["last"];
    begin_segment(&mut world)?;
    accept_unsent(&mut world, LAST_WORDS);
    let disk = world.sites[0].host.disk.clone();
    Ok((world, disk))
}

/// Message 2 fills the segment, so message 3 is the first in what was the spare.
fn world_with_last_words_in_a_new_file() -> Result<(World, SimDisk), Violation> {
    let (mut world, disk) = world_with_last_words()?;
    for (seq, payload) in [(2, &[7; 2000][..]), (3, NEXT_WORDS)] {
        world.receiver.kill();
        world.run_for(A_WHILE)?;
        assert_eq!(sender(&mut world).handle_submit("last", seq, &[payload]), None);
        run_commits(&mut world);
    }
    world.start_receiver().unwrap();
    Ok((world, disk))
}

fn remove_the_last_file_and_its_tag(world: &mut World, disk: &SimDisk) {
    world.sites[0].host.kill();
    disk.remove(&find_text(disk, NEXT_WORDS).0).unwrap();
    disk.list().unwrap().iter().filter(|name| name.ends_with(".last")).for_each(|name| disk.remove(name).unwrap());
}

/// At the first start, and at the next.
fn demand_damage(world: &mut World) -> Outcome {
    for _ in 0..2 {
        world.start_sender(0).unwrap();
        world.run_for(A_WHILE)?;
        let stop = sender_report(world).stop;
        assert!(matches!(stop, Some(Stop::Damaged { .. })), "an accepted message has gone in silence");
    }
    Ok(())
}

fn demand_saved(world: &mut World, seq: u64) -> Outcome {
    world.start_sender(0).unwrap();
    world.run_for(A_WHILE)?;
    assert_eq!(sender_report(world).stop, None);
    assert_eq!(sender(world).handle_submit("last", 1, &[[]; 0]).unwrap().saved.seq, seq);
    Ok(())
}

/// The file that is ready for the next segment, and holds nothing but zeros.
fn spare_of(disk: &SimDisk) -> String {
    let is_spare = |name: &String| name.ends_with(".open") && content(disk, name).iter().all(|&byte| byte == 0);
    disk.list().unwrap().into_iter().find(is_spare).unwrap()
}
