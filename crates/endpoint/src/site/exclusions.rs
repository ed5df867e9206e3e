//! Turns the mesh endpoint's convictions into terms that outlast a restart. The evidence is kept on disk alone.

use std::collections::HashSet;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result};
use itertools::Itertools;
use scree_base::{Labels, PublicKey};
use scree_log::Disk;
use scree_mesh::{Conviction, Docket, Evidence, Exclusion, MeshEndpoint};
use scree_net::Handle;
use scree_node::expiry::unix_s;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch};
use tokio_stream::{Stream, StreamExt};

use super::case_exchange::{CaseExchange, CaseId, Update};
use super::casebook::{Case, Casebook, Entry, Index, VOLUME_CASES_MAX, decode_case};
use super::peers::{Gossip, Peers};
use super::spare_casebook::{SpareCasebook, copy_missing, for_missing};

/// Beyond this many that wait for the clerk or for the disk, a conviction is dropped. A relay that goes on offending
/// is convicted again.
const CONVICTIONS_QUEUED_MAX: usize = 1024;
/// Between appends, whose syncs compete with the stream's for the disk.
const STORE_GAP: Duration = Duration::from_millis(250);
/// Between a member's updates to the others, unless it has stored something. A new leader needs about three to catch up.
const UPDATE_GAP: Duration = Duration::from_millis(100);
/// Of the other members' updates that wait for the clerk. More are dropped, and what they said is said again.
const UPDATES_QUEUED_MAX: usize = 16;

/// Only what is on disk, so that no entry vanishes in a crash once it has been shown.
#[derive(Clone)]
struct Stored {
    index: Arc<Index>,
    /// For when the data folder has been emptied since the start.
    spare: Option<Arc<Index>>,
    /// Those that were at hand at this start, and all since.
    count: usize,
    /// Not shown, since a majority of the group may lack them.
    unshared: Arc<HashSet<CaseId>>,
}

/// They count from this machine's start, at which all that it had are the first.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CaseCounts {
    pub listed: usize,
    /// The far end has the evidence of the first so many.
    pub copied: usize,
    /// Stored after the listed ones, and listed once they have crossed or are overdue.
    #[serde(default)]
    pub crossing: usize,
}

enum Input {
    Conviction(Box<Conviction>),
    Case(Box<Case>),
    Update(PublicKey, Update, OwnedSemaphorePermit),
}

#[derive(Clone)]
pub struct Exclusions {
    inputs: mpsc::SyncSender<Input>,
    update_room: Arc<Semaphore>,
    mesh_endpoint: Handle<MeshEndpoint>,
    stored: watch::Receiver<Stored>,
    /// Held while the disk is read, so that any number of viewers cost the memory of one volume.
    reading: Arc<Mutex<()>>,
    /// How many are listed, and how many copied. They change together, since the status compares them.
    counts: watch::Sender<[usize; 2]>,
}

impl Exclusions {
    /// A member of a group shares them with its `peers`.
    pub fn start(
        folders: [Arc<dyn Disk>; 2],
        anchor_has_room: Box<dyn Fn() -> bool + Send>,
        mesh_endpoint: Handle<MeshEndpoint>,
        peers: Option<Arc<Peers>>,
        labels: watch::Receiver<Arc<Labels>>,
    ) -> Result<Exclusions> {
        let clerk = Clerk::open(folders, anchor_has_room, mesh_endpoint.clone(), peers, labels)
            .context("cannot load the exclusions; to do without, delete the files exclusions*")?;
        let ((inputs, queue), stored) = (mpsc::sync_channel(CONVICTIONS_QUEUED_MAX), clerk.publish.subscribe());
        thread::Builder::new().name("exclusions".into()).spawn(move || clerk.run(&queue))?;
        let update_room = Arc::new(Semaphore::new(UPDATES_QUEUED_MAX));
        let counts = watch::Sender::new([stored.borrow().count, 0]);
        let exclusions = Exclusions { inputs, update_room, mesh_endpoint, stored, reading: Arc::default(), counts };
        exclusions.enforce_all();
        Ok(exclusions)
    }

    /// A mesh endpoint forgets them when it steps down.
    pub fn enforce_all(&self) {
        at_hand(&self.stored.borrow().index).for_each(|exclusion| enforce(&self.mesh_endpoint, &exclusion));
    }

    /// Does not block.
    pub fn record(&self, conviction: Box<Conviction>) {
        self.inputs.try_send(Input::Conviction(conviction)).ok();
    }

    /// Does not block.
    pub fn handle_update(&self, from: PublicKey, update: Update) {
        if let Ok(room) = self.update_room.clone().try_acquire_owned() {
            self.inputs.try_send(Input::Update(from, update, room)).ok();
        }
    }

    /// For a case from the far end, whose evidence has been checked. Does not block.
    pub fn take_over(&self, case: Case) {
        self.inputs.try_send(Input::Case(case.into())).ok();
    }

    /// Gives another folder the cases that it lacks, and returns once they are safe there.
    pub fn copy_to(&self, disk: Arc<dyn Disk>, has_room: &dyn Fn() -> bool) -> io::Result<()> {
        copy_missing(&self.index(), &mut Casebook::open(disk, VOLUME_CASES_MAX, unix_s())?, has_room)
    }

    /// Takes in the cases of another casebook.
    pub fn take_from(&self, disk: Arc<dyn Disk>) -> io::Result<()> {
        let other = Casebook::open(disk, VOLUME_CASES_MAX, unix_s())?;
        for_missing(other.index(), &self.index(), |cases| {
            cases.into_iter().for_each(|case| _ = self.inputs.send(Input::Case(case.into())));
            Ok(())
        })
    }

    pub(super) fn index(&self) -> Arc<Index> {
        self.stored.borrow().index.clone()
    }

    /// The newest, and all that still run. Oldest first.
    pub fn recent(&self) -> Vec<Exclusion> {
        let (listed, stored) = (self.listed(), self.stored.borrow());
        stored.shown(stored.index.at_hand(), listed)
    }

    /// Every one so far, oldest first and a volume at a time.
    pub fn all(&self) -> impl Stream<Item = io::Result<Vec<Exclusion>>> + use<> {
        let (exclusions, volumes) = (self.clone(), self.stored.borrow().index.volumes());
        let listed = self.listed();
        tokio_stream::iter(0..volumes)
            .then(move |number| exclusions.read(move |it| Ok(it.shown(it.index.volume(number)?.iter(), listed))))
    }

    /// Of those that are stored.
    pub fn count(&self) -> usize {
        self.stored.borrow().count
    }

    fn listed(&self) -> usize {
        self.counts.borrow()[0]
    }

    pub(super) fn set_counts(&self, listed: usize, copied: usize) {
        self.counts.send_modify(|counts| *counts = [listed.max(counts[0]), copied]);
    }

    /// Only a leader finds out what the far end has.
    pub fn case_counts(&self) -> CaseCounts {
        let [listed, copied] = *self.counts.borrow();
        CaseCounts { listed, copied, crossing: self.count() - listed }
    }

    pub async fn evidence(&self, id: String) -> io::Result<Option<Evidence>> {
        let find = move |Stored { index, spare, .. }: &Stored| {
            index.evidence(&id).or_else(|error| spare.as_ref().ok_or(error)?.evidence(&id))
        };
        self.read(find).await
    }

    fn read<T, F>(&self, read: F) -> impl Future<Output = io::Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Stored) -> io::Result<T> + Send + 'static,
    {
        let (stored, reading) = (self.stored.borrow().clone(), self.reading.clone());
        async move {
            // The turn goes with the work, which outlasts a viewer that hangs up.
            let turn = reading.lock_owned().await;
            let work = move || {
                let _turn = turn;
                read(&stored)
            };
            tokio::task::spawn_blocking(work).await?
        }
    }
}

impl Stored {
    /// While the first so many are listed. A member may have stored them in another order than they began in.
    fn shown<'a>(&self, entries: impl Iterator<Item = &'a Entry>, listed: usize) -> Vec<Exclusion> {
        let newest = self.index.at_hand().rev().take(self.count - listed);
        let crossing: HashSet<_> = newest.map(|(exclusion, _)| CaseId::of(exclusion)).collect();
        let is_shown = |id| !self.unshared.contains(&id) && !crossing.contains(&id);
        let shown = entries.map(|&(exclusion, _)| exclusion).filter(|it| is_shown(CaseId::of(it)));
        shown.sorted_by_key(|exclusion| exclusion.since_unix_s).collect()
    }
}

struct Clerk {
    docket: Docket,
    unstored: Vec<Case>,
    casebook: Casebook,
    spare: SpareCasebook,
    publish: watch::Sender<Stored>,
    mesh_endpoint: Handle<MeshEndpoint>,
    group: Option<(Arc<Peers>, CaseExchange)>,
    labels: watch::Receiver<Arc<Labels>>,
}

impl Clerk {
    fn open(
        [disk, anchor]: [Arc<dyn Disk>; 2],
        anchor_has_room: Box<dyn Fn() -> bool + Send>,
        mesh_endpoint: Handle<MeshEndpoint>,
        peers: Option<Arc<Peers>>,
        labels: watch::Receiver<Arc<Labels>>,
    ) -> io::Result<Clerk> {
        let mut casebook = Casebook::open(disk, VOLUME_CASES_MAX, unix_s())?;
        let spare = SpareCasebook::open(anchor, anchor_has_room, &mut casebook);
        let index = Arc::new(casebook.index().clone());
        let (mut group, mut unshared) = (peers.map(|peers| (peers, CaseExchange::new(rand::random()))), Arc::default());
        if let Some((_, exchange)) = &mut group {
            (0..index.volumes()).try_for_each(|number| index.volume(number).map(|it| note_stored(exchange, &it)))?;
            unshared = Arc::new(exchange.unshared().clone());
        }
        let (docket, count) = (at_hand(&index).collect(), at_hand(&index).count());
        let publish =
            watch::Sender::new(Stored { index, spare: spare.index().cloned().map(Arc::new), count, unshared });
        Ok(Clerk { docket, unstored: Vec::new(), casebook, spare, publish, mesh_endpoint, group, labels })
    }

    fn run(mut self, queue: &mpsc::Receiver<Input>) {
        let (mut next_store, mut next_update) = (Instant::now(), Instant::now());
        loop {
            if !self.unstored.is_empty() && next_store <= Instant::now() {
                self.store().unwrap_or_else(|error| tracing::debug!("cannot store the exclusions yet: {error}"));
                (next_store, next_update) = (Instant::now() + STORE_GAP, Instant::now());
            }
            if next_update <= Instant::now() {
                self.update_peers();
                next_update = Instant::now() + UPDATE_GAP;
            }
            let due =
                self.unstored.first().map(|_| next_store).into_iter().chain(self.group.as_ref().map(|_| next_update));
            match queue.recv_timeout(due.min().map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now())))
            {
                Ok(Input::Conviction(conviction)) if self.has_room() => self.sentence(*conviction),
                Ok(Input::Case(case)) => self.take_over(*case),
                Ok(Input::Update(from, update, _room)) => self.handle_update(from, update),
                Ok(_) | Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn has_room(&self) -> bool {
        self.unstored.len() < CONVICTIONS_QUEUED_MAX
    }

    fn handle_update(&mut self, from: PublicKey, update: Update) {
        let Some((_, exchange)) = &mut self.group else { return };
        let cases = exchange.handle_update(from, update).into_iter().filter_map(|case| decode_case(&case).ok());
        for case in cases.filter(|(exclusion, _)| !exchange.has(CaseId::of(exclusion))).collect_vec() {
            self.take_unstored(case);
        }
    }

    fn take_over(&mut self, case: Case) {
        if at_hand(self.casebook.index()).all(|other| CaseId::of(&other) != CaseId::of(&case.0)) {
            self.take_unstored(case);
        }
    }

    fn take_unstored(&mut self, case: Case) {
        if self.has_room() && self.unstored.iter().all(|other| CaseId::of(&other.0) != CaseId::of(&case.0)) {
            enforce(&self.mesh_endpoint, &case.0);
            self.unstored.push(case);
        }
    }

    fn update_peers(&mut self) {
        let Some((peers, exchange)) = &mut self.group else { return };
        let keys = peers.keys();
        if exchange.tally(&keys) {
            self.publish.send_modify(|stored| stored.unshared = Arc::new(exchange.unshared().clone()));
        }
        keys.into_iter().for_each(|key| peers.gossip(key, &Gossip::Cases(exchange.update_for(key))));
    }

    fn sentence(&mut self, conviction: Conviction) {
        if let Some(exclusion) = self.docket.sentence(&conviction.verdict, unix_s()) {
            let (relay, term_s) = (exclusion.relay, exclusion.remaining_s(unix_s()));
            let name = self.labels.borrow().0.get(&relay).map(|label| label.name.clone());
            tracing::warn!(%relay, term_s, evidence = exclusion.id(), name, "excluded a relay");
            enforce(&self.mesh_endpoint, &exclusion);
            self.unstored.push((exclusion, conviction.evidence));
        }
    }

    fn store(&mut self) -> io::Result<()> {
        let entries = self.casebook.add(&self.unstored, unix_s())?;
        let unshared = self.group.as_mut().map(|(_, exchange)| {
            note_stored(exchange, entries);
            exchange.unshared().clone()
        });
        self.spare.add(&self.unstored, self.casebook.index());
        let spare = self.spare.index().cloned().map(Arc::new);
        let count = self.publish.borrow().count + std::mem::take(&mut self.unstored).len();
        let index = Arc::new(self.casebook.index().clone());
        self.docket = at_hand(&index).collect();
        self.publish.send_replace(Stored { index, spare, count, unshared: unshared.unwrap_or_default().into() });
        Ok(())
    }
}

fn note_stored(exchange: &mut CaseExchange, entries: &[Entry]) {
    entries.iter().for_each(|(exclusion, place)| exchange.handle_stored(CaseId::of(exclusion), place.clone()));
}

fn at_hand(index: &Index) -> impl Iterator<Item = Exclusion> {
    index.at_hand().map(|&(exclusion, _)| exclusion)
}

fn enforce(mesh_endpoint: &Handle<MeshEndpoint>, exclusion: &Exclusion) {
    let (Exclusion { relay, key, .. }, remaining) = (*exclusion, Duration::from_secs(exclusion.remaining_s(unix_s())));
    let age = Duration::from_secs(unix_s().saturating_sub(exclusion.since_unix_s));
    if !remaining.is_zero() {
        mesh_endpoint.call(move |mesh_endpoint, now| {
            if mesh_endpoint.charter().keys(relay).is_some_and(|keys| keys.signing == key) {
                mesh_endpoint.exclude(relay, now + remaining);
                mesh_endpoint.handle_conviction(now, relay, age);
            }
        });
    }
}
