//! Recovers a lone end's data folder and anchor. The order of the disk operations matters, since a crash may end a start.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use scree_log::{Appender, Disk, Log, Origin, Span, is_full};

use super::Lone;
use crate::batch::{Batch, chain};
use crate::checkpoint::Checkpoint;
use crate::job::Term;
use crate::limits::{MILESTONE_SEGMENTS, REPLAY_BYTES};
use crate::progress::ReaderRecords;
use crate::recovery::admission::Tip;
use crate::recovery::lineage::Lineage;
use crate::store::ages::Ages;
use crate::store::anchor::Anchor;
use crate::store::chores::Chores;
use crate::store::extents::VerifiedExtents;
use crate::store::kept::Kept;
use crate::store::legacy::registers as legacy;
use crate::store::memory::{Memory, gone_through};
use crate::store::milestone::Milestones;
use crate::store::mirror::Mirror;
use crate::store::pruned::Pruned;
use crate::store::reach::{Reach, Standing};
use crate::store::reserve::Reserve;
use crate::store::stamps::{Released, Stamps};
use crate::store::unconfirmed_tail::UnconfirmedTail;
use crate::store::unsaved::writer_epoch_of;
use crate::store::{Head, OpenError, Recovered, Store, check_streams};
use crate::{Mark, Revision, Role, Settings};

/// What follows the checkpoint. A receiver has only the batches.
struct Tail {
    batches: Vec<Batch>,
    ring: Vec<Batch>,
    mirror: Option<Mutex<Mirror>>,
    /// The last that the anchor notes as written, and the last that may have been sent.
    tips: [Tip; 2],
}

impl Store {
    pub(crate) fn open(
        role: Role,
        disk: Arc<dyn Disk>,
        anchor_disk: Arc<dyn Disk>,
        settings: &Settings,
        seed: [u8; 32],
    ) -> Result<(Store, Recovered), OpenError> {
        Reserve::lend_to_start(&*disk, seed, |seed| {
            Store::try_open(role, disk.clone(), anchor_disk.clone(), settings, seed)
        })
    }

    fn try_open(
        role: Role,
        disk: Arc<dyn Disk>,
        anchor_disk: Arc<dyn Disk>,
        settings: &Settings,
        seed: [u8; 32],
    ) -> Result<(Store, Recovered), OpenError> {
        if scree_group::is_founded(disk.clone())? {
            return Err(OpenError::NotLone);
        }
        let term = Kept::<Term>::open(disk.clone(), "term")?;
        let mut checkpoint = Kept::<Checkpoint>::open(disk.clone(), "checkpoint")?;
        let mut stamps = Stamps::open(disk.clone(), legacy::stamps(disk.clone())?)?;
        let milestones = Milestones::open(disk.clone(), &mut checkpoint, &mut stamps)?;
        let anchor = Anchor::open(disk.clone(), anchor_disk.clone(), checkpoint.get().map(|it| it.stream))?;
        check_streams(settings, checkpoint.get().map(|it| it.stream).into_iter().chain(anchor.found_stream()))?;
        let anchored_reach = Reach::open(anchor_disk.clone(), anchor.lineage(), anchor.may_have_lost_note())?;
        let checkpoint_position = checkpoint.get().map_or(0, |checkpoint| checkpoint.mark.position);
        let (log, unconfirmed_tail) = open_log(role, &disk, checkpoint_position, settings, seed)?;
        // Otherwise the note says how far the log went.
        let is_unnoted = anchor.stream().is_none() || anchor.lineage().folder > anchor.lineage().anchor;
        let unreadable_end = (role == Role::Sender && is_unnoted && log.has_unreadable_end()).then_some(0);
        let head = Appender::urgent(&log);
        let ages = Ages::open(disk.clone(), checkpoint_position)?;
        let mut memory = Memory::open(role, disk.clone(), &log.held())?;
        let stream = checkpoint.get().map(|it| it.stream).or(anchor.stream());
        let has_anchored_refusals = role == Role::Receiver && memory.anchor_refusals(anchor_disk.clone(), stream)?;
        let gone = gone_through(&log);
        memory.cut_watermarks(checkpoint.get().map(|it| stamps.watermarks_in(it, gone)).unwrap_or_default())?;
        let revision = open_revision(role, &anchor_disk, &anchor)?;
        let readers = open_readers(&anchor_disk, role == Role::Receiver && !settings.readers.is_empty())
            .map_err(Anchor::refuse)?;
        let pruned = Pruned::open(anchor_disk.clone())?;
        let deposit = Kept::open_or_discard(anchor_disk.clone(), "deposit").map_err(Anchor::refuse)?;
        if let Some(checkpoint) = checkpoint.get() {
            memory.raise_watermarks(pruned.watermarks_in(checkpoint).at_most(gone.min(checkpoint_position)))?;
        }
        let retention = stamps.limit(memory.retention(), checkpoint.get());
        let start = checkpoint.get().map(|checkpoint| checkpoint.mark);
        check_replay(&log, start, &milestones, settings)?;
        let (mut extents, batches, own_through) =
            VerifiedExtents::open(role, stamps, &log, checkpoint.get(), Released::of(&retention))?;
        // It is asked first, since what a receiver goes on to hide still counts as reached.
        let (written, reach_before) = (anchored_reach.written(), log.reach());
        let Tail { batches, ring, mirror, tips } = match role {
            Role::Sender => {
                Tail::of_sender(anchor_disk, (&anchor, &anchored_reach), (start, batches), &mut extents, seed)?
            }
            Role::Receiver => Tail::of_receiver((start, batches), &mut extents),
        };
        let reach = match role {
            Role::Sender => log.reach().max(batches.last().map_or(0, |last| last.end.position)),
            Role::Receiver => reach_before,
        };
        if extents.are_stored() {
            legacy::remove_leftovers(&*disk)?;
        }
        let due = Span::new(memory.watermarks().of(role) + 1, checkpoint_position);
        let output = anchored_reach.saved().map(|(generation, saved)| (generation, saved.into())).unwrap_or_default();
        let id = ChaCha20Rng::from_seed(seed).random();
        let [state, if_sent] = tips.map(|accepted| anchor.state(id, [output, (written.generation, accepted)]));
        let recovered = Recovered {
            term: anchor.restore(term.get().copied().unwrap_or_default()),
            lineage: Lineage {
                is_short: anchored_reach.is_beyond(reach.max(start.map_or(0, |start| start.position))),
                ..anchor.lineage()
            },
            anchor: state,
            sent: if_sent.accepted,
            anchored_stream: anchor.stream(),
            is_drained: false,
            anchored_agreement: anchor.agreed(),
            has_anchored_refusals,
            revision: revision.get().copied(),
            deposit: deposit.get().cloned().unwrap_or_default(),
            readers: readers
                .get()
                .map(|it| if anchor.is_foreign() { ReaderRecords::lost() } else { it.clone() })
                .unwrap_or_default(),
            is_foreign: anchor.is_foreign(),
            retention,
            checkpoint: checkpoint.get().cloned(),
            holes: log.held().without(&memory.damaged()).gaps_in(due),
            held: log.held().without(&memory.damaged()),
            batches,
            ring,
            own_through,
            reach,
            unread_through: log.unreadable().iter().map(|span| span.last).fold(log.unread_through(), u64::max),
            anchored_saved: anchor.stream().and(anchored_reach.saved()),
            has_credit: anchored_reach.ring().is_some_and(|marks| marks.standing == Standing::MayBeSaved),
            unconfirmed_from: unconfirmed_tail.first().or(unreadable_end),
        };
        let extents = Arc::new(Mutex::new(extents));
        let lone = Lone {
            log: log.clone(),
            head: if role == Role::Receiver { head.vouching() } else { head }.into(),
            milestones: milestones.into(),
            milestone_bytes: settings.segment_bytes.saturating_mul(MILESTONE_SEGMENTS),
            unconfirmed_tail: unconfirmed_tail.into(),
            extents: extents.clone(),
            has_appended: AtomicBool::new(false),
            term: term.into(),
            anchor: anchor.into(),
            reach: anchored_reach,
            pruned: pruned.into(),
            revision: revision.into(),
            readers: readers.into(),
            deposit: deposit.into(),
            mirror,
            checkpoint: checkpoint.into(),
        };
        let (reserve, chores) = (Reserve::open(disk, role, settings), Chores::new(role, &log, settings, memory, ages));
        Ok((Store::new(log, Head::Lone(lone.into()), extents, reserve, chores), recovered))
    }
}

impl Tail {
    /// The ring in the anchor may have batches that the log lacks.
    fn of_sender(
        anchor_disk: Arc<dyn Disk>,
        (anchor, anchored_reach): (&Anchor, &Reach),
        (start, batches): (Option<Mark>, Vec<Batch>),
        extents: &mut VerifiedExtents,
        seed: [u8; 32],
    ) -> Result<Tail, OpenError> {
        let written = anchored_reach.written();
        let (noted, salt) =
            ((anchored_reach.ring(), anchor.lineage(), anchor.is_overruled()), ChaCha20Rng::from_seed(seed).random());
        let (mut opened, unsaved) = Mirror::open(anchor_disk, noted, (start, batches), salt)?;
        unsaved.dead_after.into_iter().for_each(|position| extents.hide_after(position));
        let saved = anchored_reach.saved().map(|(_, saved)| saved);
        let tips = [written.position, opened.sent_through(anchored_reach)]
            .map(|position| Tip { position, writer_epoch: writer_epoch_of(position, saved, &unsaved.all_noted) });
        if let Some(start) = start.filter(|_| !anchor.is_foreign() && !anchored_reach.is_lost()) {
            opened.fill(anchored_reach, start, &unsaved.batches)?;
        }
        Ok(Tail { batches: unsaved.batches, ring: unsaved.noted, mirror: Some(Mutex::new(opened)), tips })
    }

    fn of_receiver((start, batches): (Option<Mark>, Vec<Batch>), extents: &mut VerifiedExtents) -> Tail {
        // Nothing links what follows a gap to the receipt, and the sender sends those positions again.
        extents.hide_after(
            start.map_or(0, |start| chain(&batches, start).last().map_or(start, |batch| batch.end).position),
        );
        Tail { batches, ring: Vec::new(), mirror: None, tips: [Tip::default(); 2] }
    }
}

/// Only a receiver's log has a tail that is not known to have been synced.
fn open_log(
    role: Role,
    disk: &Arc<dyn Disk>,
    checkpoint_position: u64,
    settings: &Settings,
    seed: [u8; 32],
) -> Result<(Log, UnconfirmedTail), OpenError> {
    let mut unconfirmed_tail = UnconfirmedTail::open(disk.clone())?;
    let files = scree_log::drop_earlier_versions(&**disk)?;
    let (unvouched, origin) = match role {
        Role::Sender => (Vec::new(), Origin::Tentative),
        Role::Receiver => (scree_log::unvouched(&**disk, &files)?, Origin::Final),
    };
    unconfirmed_tail.begin(unvouched, checkpoint_position)?;
    let log = Log::open_with_unconfirmed(disk.clone(), files, settings.segment_bytes, seed, origin, |_, unvouched| {
        unconfirmed_tail.covers(unvouched)
    })?;
    Ok((log, unconfirmed_tail))
}

/// All that follows `start` is read into memory, and taken for one history.
fn check_replay(log: &Log, start: Option<Mark>, milestones: &Milestones, settings: &Settings) -> Result<(), OpenError> {
    // A backup that began on an empty folder has one segment and no checkpoint.
    if start.is_none() && log.bytes() > settings.segment_bytes.saturating_add(REPLAY_BYTES) {
        return Err(OpenError::NoCheckpoint);
    }
    if start.is_some_and(|it| log.followed_by(settings.window_bytes, milestones.unproven_position) > it.position) {
        return Err(OpenError::TwoHistories);
    }
    Ok(())
}

fn open_revision(role: Role, anchor_disk: &Arc<dyn Disk>, anchor: &Anchor) -> Result<Kept<Revision>, OpenError> {
    let mut revision = Kept::open(anchor_disk.clone(), "revision").map_err(Anchor::refuse)?;
    let lacks_origin =
        || role == Role::Sender && revision.get().is_none() && Anchor::is_of_format_4(anchor_disk.clone());
    if let Some(stream) = anchor.stream().filter(|_| lacks_origin()) {
        // Format 4 kept none before the first change. If this fails it counts as lost, which is safe.
        revision.set(Revision::origin(stream)).ok();
    }
    Ok(revision)
}

/// The stream can do without them, so damage only keeps exclusive readers waiting for an operator.
/// If they will be needed, the files are made now, while there may be room.
fn open_readers(anchor: &Arc<dyn Disk>, are_needed: bool) -> io::Result<Kept<ReaderRecords>> {
    match Kept::open(anchor.clone(), "readers") {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            let mut kept = Kept::open_or_discard(anchor.clone(), "readers")?;
            kept.set(ReaderRecords::lost()).map(|()| kept)
        }
        Ok(mut kept) if are_needed && kept.get().is_none() => match kept.set(ReaderRecords::default()) {
            Err(error) if !is_full(&error) => Err(error),
            _ => Ok(kept),
        },
        opened => opened,
    }
}
