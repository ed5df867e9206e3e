//! Folders from before there were writer epochs and verified extents, which only the hash chain can judge. They are
//! written here byte by byte.

use scree_log::{Appender, Files, Log, Origin, Record, Register, Spans};
use scree_stream::{ATTRIBUTES_BYTES_MAX, Attributes, Digest, Draft, Mark, ProducerId, StreamId, VouchError};

use super::damage::find_text;
use super::overrules::overrule_at;
use super::*;

const STREAM: StreamId = StreamId([7; 16]);

#[test]
fn an_old_log_is_verified_without_a_backfill() -> Outcome {
    let history = History::default().then("true", 40);
    let world = &mut start_on([history.folder(40), history.folder(30)]);
    world.run_until("two copies", |world| world.is_healthy())?;
    assert_eq!(words(world, 40), ["true"; 40]);
    assert!(world.reports().into_iter().flatten().all(|report| report.refilled_bytes == 0));
    Ok(())
}

/// The histories part inside a file or between two, and the backup lacks the true files of those positions.
#[test]
fn no_old_file_of_an_abandoned_history_is_read() -> Outcome {
    for (shared, dead, end) in [0, 4, 6].into_iter().flat_map(|it| [(it, 6, 0), (it, 6, 1), (it, 14, 1)]) {
        let both = History::default().then("true", shared);
        let (history, backup) = (both.then("true", 20 - shared), both.then("dead", dead).folder(0));
        history.write(&backup, 17, 20);
        history.write_checkpoint(&backup, 20);
        let world = &mut start_on(if end == 0 { [backup, history.folder(20)] } else { [history.folder(20), backup] });
        assert!(!words(world, 40).contains(&"dead".to_owned()), "a dead message is read");
        world.run_until("two copies", |world| world.is_healthy())?;
        assert_eq!(words(world, 20), ["true"; 20]);
        restart_receiver_on(world, SimDisk::default());
        world.run_for(3 * A_WHILE)?;
        assert_eq!(words(world, 20), ["true"; 20]);
    }
    Ok(())
}

/// They may as well be the true ones beyond a gap.
#[test]
fn nor_are_those_beyond_the_end_of_the_stream() -> Outcome {
    let (history, backup) = (History::default().then("true", 8), History::default().then("dead", 20).folder(0));
    history.write_checkpoint(&backup, 8);
    let world = &mut start_on([history.folder(8), backup]);
    assert_eq!(await_stop(world)?, Stop::Lost { first: 9, last: 20 });
    assert_eq!(words(world, 20), [""; 20]);
    Ok(())
}

#[test]
fn nor_is_one_that_format_3_took_over_on_trust() -> Outcome {
    let (history, backup) = (History::default().then("true", 12), History::default().then("dead", 8).folder(0));
    history.write(&backup, 9, 12);
    history.write_checkpoint(&backup, 12);
    let written = Log::open(Arc::new(backup.snapshot()), 0, [0; 32]).unwrap().written();
    let extents = Vec::from_iter(written.into_keys().map(|writer| (writer, 12u64)));
    store(&backup, "ties.history", encode(&vec![(STREAM, 12u64, 0u32, extents, Some((0u32, [0u64; 2])))]));
    let world = &mut start_on([history.folder(12), backup]);
    assert_eq!(words(world, 8), [""; 8]);
    world.run_until("two copies", |world| world.is_healthy())?;
    assert_eq!(words(world, 12), ["true"; 12]);
    Ok(())
}

/// Each end at first hides what the other needs. Neither may copy the whole log, for which it might have no room.
#[test]
fn old_logs_with_gaps_in_different_places_mend_each_other_in_one_session() -> Outcome {
    let history = History::default().then("true", 80);
    for gaps in [[57, 69], [69, 57]] {
        let world = &mut start_on(gaps.map(|first| without_file(history.folder(80), first)));
        world.run_for(3 * A_WHILE)?;
        assert!(world.is_healthy());
        assert_eq!(words(world, 80), ["true"; 80]);
        let file_bytes = FILE_BATCHES * history.0[0].len() as u64;
        assert!(world.reports().into_iter().flatten().all(|report| report.refilled_bytes <= 3 * file_bytes));
    }
    Ok(())
}

#[test]
fn old_files_before_gaps_that_neither_end_can_fill_are_never_called_lost_and_are_served_on_an_operators_word() -> Outcome
{
    let history = History::default().then("true", 32);
    let gapped = || without_file(without_file(history.folder(32), 9), 21);
    let gaps = [Span::new(9, 12), Span::new(21, 24)];
    let intact = Vec::from_iter((1..=32).map(|at| if gaps.iter().any(|gap| gap.contains(at)) { "" } else { "true" }));
    for senders in [gapped(), history.pruned_folder(28)] {
        let world = &mut start_on([senders, gapped()]);
        world.run_until("the gaps to be reported", |world| {
            let lost = receiver(world).report().lost;
            assert!(lost.without(&gaps.into_iter().collect()).is_empty(), "{lost:?}");
            lost.iter().eq(gaps)
        })?;
        world.run_for(3 * A_WHILE)?;
        assert_eq!(words(world, 24), [""; 24]);
        assert!(vouch_at_receiver(world).unwrap().iter().eq([Span::new(1, 8), Span::new(13, 20)]));
        assert_eq!(words(world, 32), intact);
        world.run_for(A_WHILE)?;
        world.receiver.kill();
        history.write(&world.receiver.disk, 21, 24);
        world.start_receiver().unwrap();
        assert_eq!(words(world, 32), [&intact[..12], &["true"; 20]].concat());
    }
    Ok(())
}

/// Which of them is the stream's, nothing tells.
#[test]
fn nobody_can_vouch_for_old_files_that_contradict_a_neighbour() -> Outcome {
    let both = History::default().then("true", 2);
    let (history, dead) = (both.then("true", 22), both.then("dead", 14));
    for (last_true, last_dead) in [(4, 8), (8, 8), (0, 16)] {
        let folder = SimDisk::default();
        history.write(&folder, 1, last_true);
        dead.write(&folder, 5, last_dead);
        history.write(&folder, 17, 24);
        history.write_checkpoint(&folder, 24);
        let world = &mut start_on([history.pruned_folder(20), folder]);
        world.run_for(3 * A_WHILE)?;
        assert_refused(world, "of two histories");
        let Report { lost_messages, unproven, .. } = receiver(world).report();
        assert_eq!((words(world, 16), lost_messages + unproven.positions()), (vec![String::new(); 16], 16));
    }
    Ok(())
}

#[test]
fn nor_for_a_file_of_a_later_format() -> Outcome {
    let (history, mut other) = (History::default().then("true", 24), History::default().then("other", 8));
    for seq in 9..=12u64 {
        let time_sign = (0u8, 77u64, 1u32 << 30);
        other.0.push(encode(&(other.mark(seq - 1), time_sign, *b"\x01p", seq, vec!["other".to_owned()])));
    }
    let world = &mut start_with_a_file_amid_a_gap(&history, &other);
    assert_only_the_first_file_is_taken(world, "cannot have had")?;
    assert_eq!(receiver(world).report().lost_messages, 8);
    Ok(())
}

/// They are of another stream, or were rolled back. The stream has never had the producer, or not that many of its messages.
#[test]
fn nor_for_one_whose_counts_cannot_have_led_to_the_checkpoint() -> Outcome {
    for (name, first_seq, is_end_damaged) in [(b'q', 1, false), (b'p', 30, false), (b'p', 1, false), (b'q', 1, true)] {
        let (history, mut other) = (History::default().then("true", 24), History::default().then("true", 9));
        for (seq, word) in (first_seq..).zip(["other", "other", "last"]) {
            let before = other.mark(other.0.len() as u64);
            other.0.push(encode(&(before, [1, name], seq as u64, vec![word.to_owned()])));
        }
        let folder = [5, 9, 13].into_iter().fold(history.folder(24), without_file);
        other.write(&folder, 9, 12);
        if is_end_damaged {
            let (name, offset) = find_text(&folder, b"last");
            folder.flip_bit(&name, 8 * offset);
        }
        let world = &mut start_on([history.pruned_folder(20), folder]);
        assert_only_the_first_file_is_taken(world, "cannot have had")?;
    }
    Ok(())
}

/// Its producer and its numbers are the same. The folder's own file counts again, though nothing ties it to the rest.
#[test]
fn nor_for_one_in_the_place_of_files_that_were_proven() -> Outcome {
    let (history, other) = (History::default().then("true", 24), History::default().then("other", 12));
    let world = &mut start_on([history.pruned_folder(20), history.folder(24)]);
    world.run_until("two copies", |world| world.is_healthy())?;
    world.receiver.kill();
    [5, 9, 13].into_iter().fold(world.receiver.disk.clone(), without_file);
    world.start_receiver().unwrap();
    world.run_for(A_WHILE)?;
    assert_eq!(sender(world).handle_submit("new", 1, &[b"true"]), None);
    for (put_back, word) in [(other, ""), (history, "true")] {
        world.run_for(A_WHILE)?;
        world.receiver.kill();
        put_back.write(&world.receiver.disk, 9, 12);
        world.start_receiver().unwrap();
        world.run_for(3 * A_WHILE)?;
        if word.is_empty() {
            assert_refused(world, "has had other files");
        }
        assert_eq!(words(world, 16), [["true"; 4], [""; 4], [word; 4], [""; 4]].concat());
    }
    Ok(())
}

/// The same bytes could be a true log with a gap. Once an operator has removed them, they are lost.
#[test]
fn old_files_of_an_abandoned_history_are_not_served_although_a_gap_hides_the_fork() {
    let (history, folder) = (History::default().then("true", 24), History::default().then("dead", 8).folder(0));
    history.write(&folder, 13, 24);
    history.write_checkpoint(&folder, 24);
    let world = &mut start_on([history.pruned_folder(20), folder]);
    world.run_for(3 * A_WHILE).unwrap();
    assert_eq!(words(world, 8), [""; 8], "a dead message is read");
    assert!(matches!(read(world, 1, false), Err(ReadError::Unvouched { span }) if span == Span::new(1, 8)));
    world.receiver.kill();
    [1, 5].into_iter().fold(world.receiver.disk.clone(), without_file);
    world.start_receiver().unwrap();
    world.run_until("the loss", |world| receiver(world).report().lost_messages == 12).unwrap();
}

#[test]
fn unproven_files_that_only_the_sender_has_are_no_loss_at_the_receiver() -> Outcome {
    let history = History::default().then("true", 24);
    let receivers = [1, 5, 9].into_iter().fold(history.folder(24), without_file);
    let world = &mut start_on([without_file(history.folder(24), 9), receivers]);
    let files = Spans::from_iter([Span::new(1, 8)]);
    world.run_until("the refusal", |world| {
        assert!(world.reports().into_iter().flatten().all(|report| report.lost.within(&files).is_empty()));
        matches!(read(world, 1, false), Err(ReadError::Unvouched { .. }))
    })?;
    world.run_for(A_WHILE)?;
    assert!(world.reports().into_iter().flatten().all(|report| report.unproven == files && report.only_one_copy));
    assert_eq!(world.sites[0].host.process.as_ref().unwrap().store.vouch(&files).unwrap(), files);
    world.run_for(3 * A_WHILE)?;
    assert_eq!(words(world, 13), [&["true"; 8][..], &[""; 4], &["true"]].concat());
    assert!(world.reports().into_iter().flatten().all(|report| report.unproven.is_empty()));
    Ok(())
}

#[test]
fn pruning_spares_unproven_files_also_after_a_restart_and_they_hold_up_no_others() -> Outcome {
    let history = History::default().then("true", 24);
    let settings = Settings { keep_bytes: Some(0), keep_seconds: Some(0), ..settings() };
    let world = &mut start_with([(); 2].map(|()| without_file(history.folder(24), 9)), settings);
    for _ in 0..2 {
        world.run_for(5 * A_WHILE)?;
        for (report, disk) in
            world.reports().into_iter().flatten().zip([&world.sites[0].host.disk, &world.receiver.disk])
        {
            assert!(report.unproven.iter().eq([Span::new(1, 8)]) && report.pruned_through == 24, "{report:?}");
            assert!(disk.records().map(|record| record.span.last).eq(1..=8));
        }
        assert!(matches!(read(world, 1, false), Err(ReadError::Unvouched { .. })));
        world.start_receiver().and(world.start_sender(0)).unwrap();
    }
    Ok(())
}

/// For all that its status lists.
pub fn vouch_at_receiver(world: &mut World) -> Result<Spans, VouchError> {
    let unproven = receiver(world).report().unproven;
    world.receiver.process.as_ref().unwrap().store.vouch(&unproven)
}

fn assert_refused(world: &mut World, words: &str) {
    let refusal = vouch_at_receiver(world).unwrap_err().to_string();
    assert!(refusal.contains(words), "{refusal}");
}

/// An order for both takes neither.
fn assert_only_the_first_file_is_taken(world: &mut World, refusal: &str) -> Outcome {
    world.run_for(3 * A_WHILE)?;
    assert_refused(world, refusal);
    assert_eq!(words(world, 16), [""; 16]);
    world.receiver.process.as_ref().unwrap().store.vouch(&Spans::from_iter([Span::new(1, 10)])).unwrap();
    assert_eq!(words(world, 16), [&["true"; 4][..], &[""; 12]].concat());
    Ok(())
}

/// The files that are put back cover the trusted one, or only follow it.
#[test]
fn a_proven_file_ends_the_trust_in_one_that_contradicts_it() -> Outcome {
    let (history, other) = (History::default().then("true", 24), History::default().then("other", 12));
    for first in [5, 9, 13] {
        let world = &mut start_with_a_file_amid_a_gap(&history, &other);
        world.run_for(3 * A_WHILE)?;
        vouch_at_receiver(world).unwrap();
        assert_eq!(words(world, 9)[8], "other");
        world.receiver.kill();
        history.write(&world.receiver.disk, first, 16);
        let expected = Vec::from_iter((1..=24).map(|at| if (5..first).contains(&at) { "" } else { "true" }));
        for _ in 0..2 {
            world.start_receiver().unwrap();
            assert_eq!(words(world, 24)[4..], expected[4..]);
            world.run_for(3 * A_WHILE)?;
            world.receiver.process.as_ref().unwrap().store.vouch(&Spans::from_iter([Span::new(1, 4)])).unwrap();
            assert_eq!(words(world, 24), expected);
            world.receiver.kill();
        }
    }
    Ok(())
}

/// Both ends lack 5 to 16 of `history`, and the receiver has 9 to 12 of `other`.
fn start_with_a_file_amid_a_gap(history: &History, other: &History) -> World {
    let folder = [5, 9, 13].into_iter().fold(history.folder(24), without_file);
    other.write(&folder, 9, 12);
    start_on([history.pruned_folder(20), folder])
}

/// Known issue (`docs/known-issues.md`). The backup is true, but from before there were writer epochs.
#[test]
#[should_panic(expected = "TooOld")]
fn a_true_backup_that_is_too_old_to_judge_stops_nothing() {
    let history = History::default().then("true", 12);
    let world = &mut start_on([history.pruned_folder(8), history.folder(12)]);
    world.run_until("two copies", |world| world.is_healthy()).unwrap();
    restart_receiver_on(world, History::default().then("true", 4).folder(4));
    world.run_for(A_WHILE).unwrap();
    assert_eq!(sender_report(world).stop, None);
}

/// The backup has caught message 5 during its sync, and the sender has pruned that and the next.
#[test]
fn an_overrule_keeps_the_last_write_of_a_backup_that_is_too_old_to_judge() -> Outcome {
    let (front, backup) = (History::default().then("true", 4), SimDisk::default());
    let history = front.then("true", 8);
    front.write(&backup, 1, 4);
    front.write_checkpoint(&backup, 4);
    let log = open_receivers_log(&backup, [1; 32]);
    let mut appender = Appender::urgent(&log).vouching();
    while log.tend().unwrap() {}
    backup.fail_syncs(u32::MAX);
    appender.append(&[Record { span: Span::new(5, 5), body: history.0[4].clone().into() }]).unwrap_err();
    let world = &mut start_on([history.pruned_folder(8), history.folder(12)]);
    world.run_until("two copies", |world| world.is_healthy())?;

    restart_receiver_on(world, backup.snapshot());
    assert_eq!(await_stop(world)?, Stop::TooOld { position: 5 });
    overrule_receiver(world);
    world.run_until("the loss", |world| receiver(world).report().lost_messages > 0)?;
    assert_eq!(words(world, 6), ["true", "true", "true", "true", "true", ""]);
    Ok(())
}

/// The first order comes before any stop. The second was for another folder that ends at the same position.
#[test]
fn an_order_vouches_only_for_the_old_log_that_a_stop_has_shown() -> Outcome {
    let ends = [NodeId::SENDER, NodeId::RECEIVER];
    for (old_end, ordered_end) in ends.into_iter().flat_map(|old| ends.map(|ordered| (old, ordered))) {
        let history = History::default().then("true", 12);
        let folders = [(); 2].map(|()| history.pruned_folder(8));
        folders.iter().for_each(|folder| store(folder, "floor", encode(&8u64)));
        let world = &mut start_on(folders);
        world.run_until("two copies", |world| world.is_healthy())?;
        for word in ["true", "dead"] {
            let restart = if old_end == NodeId::SENDER { restart_sender_on } else { restart_receiver_on };
            restart(world, History::default().then(word, 4).folder(4));
            overrule_at(world, ordered_end);
            world.run_for(3 * A_WHILE)?;
            assert_eq!(sender_report(world).stop, Some(Stop::TooOld { position: 4 }), "it has gone on");
        }
        overrule_at(world, ordered_end);
        world.run_until("two copies", |world| world.is_healthy())?;
    }
    Ok(())
}

/// Its checkpoint is at 4, messages up to 10 were saved, and the rest never arrived. The stream has gone on from another
/// folder, and has lost those ten.
#[test]
fn going_back_to_an_old_senders_folder_brings_back_all_that_it_had_saved() -> Outcome {
    for (dead, is_restarted) in [(0, false), (1, false), (9, false), (9, true)] {
        let history = History::default().then("true", 10);
        let receivers = SimDisk::default();
        history.write_checkpoint(&receivers, 10);
        let world = &mut start_on([receivers.snapshot(), receivers]);
        world.run_until("the loss", |world| receiver(world).report().lost_messages == 10)?;
        world.run_for(A_WHILE)?;
        assert_eq!(sender(world).handle_submit("new", 1, &[b"true"; 3]), None);
        world.run_for(A_WHILE)?;

        restart_sender_on(world, history.then("dead", dead).folder(4));
        let is_too_old = |world: &mut World| receiver(world).report().stop == Some(Stop::TooOld { position: 4 });
        world.run_until("a verdict", |world| is_too_old(world) || sender_report(world).saved_through == 13)?;
        if is_too_old(world) {
            world.receiver.overrule_only().unwrap();
            world.start_receiver().unwrap();
        }
        if is_restarted {
            world.run_until("the adoption", |world| sender_report(world).saved_through == 13)?;
            world.start_sender(0).unwrap();
        }
        world.run_for(3 * A_WHILE)?;
        assert_eq!(words(world, 13), ["true"; 13], "{dead} {is_restarted}");
    }
    Ok(())
}

/// Nothing says which history they were of.
#[test]
fn an_old_confirmation_or_low_watermark_lets_no_message_go() -> Outcome {
    let history = History::default().then("true", 12);
    let folders = [(); 2].map(|()| history.folder(12));
    store(&folders[1], "retention", encode(&(8u64, vec![("reader".to_owned(), 12u64)])));
    store(&folders[1], "floor", encode(&8u64));
    let world =
        &mut start_with(folders, Settings { readers: vec!["reader".into()], keep_bytes: Some(0), ..settings() });
    world.run_for(3 * A_WHILE)?;
    assert_eq!((words(world, 12), receiver(world).report().pruned_through), (vec!["true".to_owned(); 12], 0));
    receiver(world).handle_confirm("reader", 8).unwrap();
    world.run_until("pruning", |world| receiver(world).report().pruned_through == 8)
}

#[test]
fn what_an_old_folder_has_pruned_is_not_missed() -> Outcome {
    let history = History::default().then("true", 12);
    let folders = [(); 2].map(|()| without_file(history.folder(12), 1));
    folders.iter().for_each(|folder| store(folder, "retention", encode(&(4u64, 0u32))));
    let world = &mut start_on(folders);
    world.run_until("two copies", |world| world.is_healthy())?;
    assert!(
        world.reports().into_iter().flatten().all(|report| (report.pruned_through, report.lost_messages) == (4, 0))
    );
    Ok(())
}

#[test]
fn new_messages_have_their_time_and_attributes_beside_old_ones_also_after_a_backfill() -> Outcome {
    let history = History::default().then("true", 4);
    let world = &mut start_on([(); 2].map(|()| history.folder(4)));
    world.run_for(A_WHILE)?;
    let draft =
        |bytes| Draft::new(b"x", Some(Attributes { key: Some(vec![1; bytes].into()), ..Attributes::default() }));
    sender(world).set_clock(Duration::from_micros(77));
    assert_eq!(reason(sender(world).handle_submit("p", 5, &[draft(ATTRIBUTES_BYTES_MAX)])), Some(Reason::TooLarge));
    assert_eq!(sender(world).handle_submit("p", 5, &[draft(3)]), None);
    world.run_for(A_WHILE)?;
    restart_receiver_on(world, SimDisk::default());
    world.run_for(3 * A_WHILE)?;

    let Process { store, endpoint, .. } = world.receiver.process.as_ref().unwrap();
    let [old, new] = [4, 5].map(|at| store.reader(at, true).read(&endpoint.horizon(), 1).unwrap().remove(0));
    assert_eq!((old.accepted_unix_us, old.attributes), (None, None));
    assert_eq!((new.accepted_unix_us, new.attributes), (Some(77), draft(3).attributes));
    let Process { store, endpoint, .. } = world.sites[0].host.process.as_mut().unwrap();
    for bytes in [3, 2] {
        let answer = scree_trial::clients::submit_plainly(endpoint, store, "p", 5, &[draft(bytes)]).unwrap();
        assert_eq!(reason(answer), (bytes != 3).then_some(Reason::Conflict));
    }
    Ok(())
}

const FILE_BATCHES: u64 = 4;

/// Batches of format 1, each with one message of the producer `p`.
#[derive(Clone, Default)]
struct History(Vec<Vec<u8>>);

impl History {
    fn then(&self, word: &str, messages: u64) -> History {
        let (mut history, end) = (self.clone(), self.0.len() as u64);
        for seq in end + 1..=end + messages {
            history.0.push(encode(&(history.mark(seq - 1), *b"\x01p", seq, vec![word.to_owned()])));
        }
        history
    }

    fn mark(&self, position: u64) -> Mark {
        let batch = self.0[..position as usize].last();
        batch.map_or(Mark::origin(STREAM), |batch| Mark { position, digest: Digest::of(batch) })
    }

    fn folder(&self, checkpoint: u64) -> SimDisk {
        let folder = SimDisk::default();
        self.write(&folder, 1, self.0.len() as u64);
        self.write_checkpoint(&folder, checkpoint);
        folder
    }

    /// A sender's, which has pruned all up to `position`.
    fn pruned_folder(&self, position: u64) -> SimDisk {
        let (folder, end) = (SimDisk::default(), self.0.len() as u64);
        self.write(&folder, position + 1, end);
        self.write_checkpoint(&folder, end);
        store(&folder, "retention", encode(&(position, 0u32)));
        store(&folder, "floor", encode(&0u64));
        folder
    }

    /// Salts were wholly random, so each file looks like that of another start.
    fn write(&self, folder: &SimDisk, first: u64, last: u64) {
        let record = |at: u64| Record { span: Span::new(at, at), body: self.0[at as usize - 1].clone().into() };
        for records in Vec::from_iter((first..=last).map(record)).chunks(FILE_BATCHES as usize) {
            let (disk, seed) = (SimDisk::default(), Digest::of(&records[records.len() - 1].body).0);
            let open = || open_receivers_log(&disk, seed);
            Appender::background(&open()).append(records).unwrap();
            open();
            disk.list().unwrap().iter().for_each(|name| scree_trial::copy_file(&disk, folder, name).unwrap());
        }
    }

    fn write_checkpoint(&self, folder: &SimDisk, position: u64) {
        store(folder, "checkpoint", encode(&(STREAM, self.mark(position), vec![(ProducerId::of("p"), position)])));
    }
}

fn open_receivers_log(disk: &SimDisk, seed: [u8; 32]) -> Log {
    let files = Files::list(disk).unwrap();
    Log::open_with_unconfirmed(Arc::new(disk.clone()), files, 2000, seed, Origin::Final, |_, _| false).unwrap()
}

pub fn store(folder: &SimDisk, register: &str, value: Vec<u8>) {
    Register::open(Arc::new(folder.clone()), register).unwrap().0.store(&value).unwrap();
}

fn without_file(folder: SimDisk, first: u64) -> SimDisk {
    let names = folder.list().unwrap();
    folder.remove(names.iter().find(|name| name.starts_with(&format!("{first:020}-"))).unwrap()).unwrap();
    folder.sync().unwrap();
    folder
}

fn start_on(folders: [SimDisk; 2]) -> World {
    start_with(folders, settings())
}

/// Those versions had no anchors.
fn start_with([senders, receivers]: [SimDisk; 2], settings: Settings) -> World {
    let mut world = World::new(1, settings, 0);
    (world.followers, world.twins.guests) = (Vec::new(), vec!["p", "new"]);
    (world.sites[0].host, world.receiver) = (Host::new(senders), Host::new(receivers));
    world.start_sender(0).and(world.start_receiver()).unwrap();
    world
}

/// What a reader gets at each position up to `last`, or an empty word.
fn words(world: &World, last: u64) -> Vec<String> {
    let Process { store, endpoint, .. } = world.receiver.process.as_ref().unwrap();
    let word = |position| {
        let message = store.reader(position, true).read(&endpoint.horizon(), 1).ok()?.into_iter().next()?;
        String::from_utf8(message.payload.to_vec()).ok()
    };
    (1..=last).map(|position| word(position).unwrap_or_default()).collect()
}
