//! A member's folder. The group's store has the snapshot and all that follows it. The log before that is kept as a lone
//! end's is, with the snapshot's checkpoint in place of the register.

use std::cell::RefCell;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use scree_group::{Hooks, Label, OnDamage, Snapshot};
use scree_log::{Disk, Log, Origin};

use super::ages::Ages;
use super::chores::Chores;
use super::extents::VerifiedExtents;
use super::legacy::registers as legacy;
use super::member_anchor::MemberAnchor;
use super::memory::{Memory, gone_through};
use super::replaced::{clear_kept_offcuts, keep_replaced};
use super::reserve::Reserve;
use super::stamps::{Released, Stamps};
use super::state::checkpoint_in;
use super::{Head, OpenError, Recovered, Store, check_streams, growth, lock};
use crate::Role;
use crate::Settings;
use crate::backfill::Backfiller;
use crate::checkpoint::Checkpoint;
use crate::recovery::base::Base;
use crate::recovery::reach::GroupReach;

pub struct MemberFiles {
    role: Role,
    pub group: scree_group::Store,
    base: Mutex<Arc<Base>>,
    anchor: Option<Mutex<MemberAnchor>>,
}

/// Keeps the rest of the folder in step with one job of the group's.
struct InStep<'a> {
    role: Role,
    store: &'a Store,
    base: &'a Mutex<Arc<Base>>,
    anchor: Option<&'a Mutex<MemberAnchor>>,
    /// No chore runs while the history is replaced.
    chores: RefCell<Option<MutexGuard<'a, Chores>>>,
}

impl Store {
    /// A lone end's folder first becomes a member's, with the notes that `notes_of` makes of what it and its anchor hold.
    pub(crate) fn open_member(
        role: Role,
        disk: Arc<dyn Disk>,
        anchor: Option<Arc<dyn Disk>>,
        settings: &Settings,
        seed: [u8; 32],
        notes_of: impl Fn(&Recovered) -> Vec<u8>,
    ) -> Result<(Store, scree_group::Recovered, Backfiller), OpenError> {
        Reserve::lend_to_start(&*disk, seed, |seed| {
            Store::try_open_member(role, disk.clone(), anchor.clone(), settings, seed, &notes_of)
        })
    }

    fn try_open_member(
        role: Role,
        disk: Arc<dyn Disk>,
        anchor: Option<Arc<dyn Disk>>,
        settings: &Settings,
        seed: [u8; 32],
        notes_of: impl FnOnce(&Recovered) -> Vec<u8>,
    ) -> Result<(Store, scree_group::Recovered, Backfiller), OpenError> {
        let mut rng = ChaCha20Rng::from_seed(seed);
        scree_group::check_end(disk.clone(), settings.site_of(role))?;
        growth::grow_if_lone(role, &disk, anchor.clone(), settings, rng.random(), notes_of)?;
        let anchor = anchor.map(|it| MemberAnchor::open(role, it)).transpose()?.map(Mutex::new);
        let files = scree_log::drop_earlier_versions(&*disk)?;
        let log = Log::open_with_unconfirmed(
            disk.clone(),
            files,
            settings.segment_bytes,
            rng.random(),
            Origin::Tentative,
            |_, _| false,
        )?;
        // A follower's snapshot can lag the leader's.
        let bytes_max = settings.group_log_bytes_max().saturating_mul(2);
        let (group, recovered) =
            scree_group::Store::open_within(disk.clone(), log.clone(), OnDamage::Truncate, bytes_max)?;
        let checkpoint = checkpoint_in(&recovered.snapshot)?;
        let (checkpoint, position) = (checkpoint.as_ref(), recovered.snapshot.point.position);
        check_streams(settings, checkpoint.map(|it| it.stream))?;

        let stamps = Stamps::open(disk.clone(), legacy::stamps(disk.clone())?)?;
        let mut memory = Memory::open(role, disk.clone(), &log.held())?;
        memory.cut_watermarks(checkpoint.map(|it| stamps.watermarks_in(it, gone_through(&log))).unwrap_or_default())?;
        let mut retention = stamps.limit(memory.retention(), checkpoint);
        let extents = VerifiedExtents::open_member(stamps, &log, checkpoint, Released::of(&retention))?;
        if checkpoint.is_some() && extents.are_stored() {
            legacy::remove_leftovers(&*disk)?;
            growth::remove_leftovers(&*disk)?;
        }
        for reader in &settings.readers {
            retention.confirmations.entry(reader.clone()).or_default();
        }

        let base = Arc::new(Base::of(checkpoint));
        let backfiller = Backfiller::of_member(role, retention, log.held().without(&memory.damaged()), base.clone());
        let chores = Chores::new(role, &log, settings, memory, Ages::open(disk.clone(), position)?);
        let (head, reserve) = (
            Head::Member(MemberFiles { role, group, base: base.into(), anchor }.into()),
            Reserve::of_member(disk, role, settings),
        );
        Ok((Store::new(log, head, Arc::new(extents.into()), reserve, chores), recovered, backfiller))
    }

    pub(crate) fn anchored_reach(&self) -> Option<GroupReach> {
        GroupReach::of_label(&lock(self.member()?.anchor.as_ref()?).last?)
    }
}

impl MemberFiles {
    pub fn base(&self) -> Arc<Base> {
        lock(&self.base).clone()
    }

    pub fn checkpoint(&self) -> io::Result<Option<Checkpoint>> {
        self.group.snapshot().map_or(Ok(None), |snapshot| checkpoint_in(&snapshot))
    }

    /// It leaves out whatever is being written.
    pub fn watch(&self) -> io::Result<()> {
        let anchor = self.anchor.as_ref().and_then(|anchor| anchor.try_lock().ok());
        anchor.map_or(Ok(()), |mut anchor| anchor.put_back_if_removed()).and(self.group.watch())
    }

    pub fn watch_anchor(&self) -> io::Result<()> {
        self.anchor.as_ref().map_or(Ok(()), |anchor| lock(anchor).put_back_if_removed())
    }

    pub fn mend(&self) -> io::Result<()> {
        self.group.mend().and(self.anchor.as_ref().map_or(Ok(()), |anchor| lock(anchor).mend()))
    }

    pub fn run(&self, store: &Store, job: scree_group::Job) -> scree_group::Done {
        let mut chores = job.replaces_state().then(|| lock(&store.0.chores));
        chores.iter_mut().for_each(|chores| chores.suspend());
        store.note_appended(job.batch_bytes());
        self.group.run_with(
            job,
            &InStep { role: self.role, store, base: &self.base, anchor: self.anchor.as_ref(), chores: chores.into() },
        )
    }
}

impl Hooks for InStep<'_> {
    fn compacted(&self, snapshot: &Snapshot) -> io::Result<()> {
        let checkpoint = checkpoint_in(snapshot)?.expect("a blank log is not compacted");
        // The verified extents in memory have moved on even if they cannot be written, and it may take pruning to write
        // them.
        let kept = lock(&self.store.0.extents).keep_compacted(&checkpoint);
        *lock(self.base) = Base::of(Some(&checkpoint)).into();
        kept
    }

    fn replacing(&self, snapshot: &Snapshot) -> io::Result<()> {
        let Some(later) = checkpoint_in(snapshot)?.filter(|_| self.role == Role::Sender) else { return Ok(()) };
        let base = lock(self.base).tip();
        keep_replaced(self.store.log(), base, &later)
    }

    fn replaced(&self, snapshot: &Snapshot) -> io::Result<()> {
        let (checkpoint, earlier) = (checkpoint_in(snapshot)?, lock(self.base).clone());
        let (base, mut chores) = (Base::of(checkpoint.as_ref()), self.chores.borrow_mut());
        let chores = chores.as_mut().expect("they were locked for this");
        if let Some(later) =
            checkpoint.as_ref().filter(|it| self.role == Role::Sender && earlier.tip().stream == Some(it.stream))
        {
            // A failure only leaves them reported.
            clear_kept_offcuts(self.store.log(), earlier.tip(), later).ok();
        }
        let released = chores.note_replaced(earlier.fork_from(&base))?;
        checkpoint
            .iter()
            .try_for_each(|it| lock(&self.store.0.extents).replace_history(&earlier, it, released.clone()))?;
        *lock(self.base) = base.into();
        chores.resume();
        Ok(())
    }

    fn keep_label(&self, label: &Label, other: &mut dyn FnMut()) -> io::Result<()> {
        match self.anchor {
            Some(anchor) => lock(anchor).keep_beside(*label, other),
            None => ().keep_label(label, other),
        }
    }

    fn with_room(&self, write: &dyn Fn() -> io::Result<()>) -> io::Result<()> {
        self.store.0.reserve.spend_on(write)
    }

    fn with_room_for_batches(&self, write: &dyn Fn() -> io::Result<()>) -> io::Result<()> {
        self.store.0.reserve.spend_batch_room_on(write)
    }
}
