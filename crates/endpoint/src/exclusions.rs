//! Turns the port's convictions into terms that outlast a restart. The evidence is kept on disk alone.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result};
use scree_log::Disk;
use scree_mesh::{Conviction, Docket, Evidence, Exclusion, Port};
use scree_net::Handle;
use scree_node::expiry::unix_s;
use tokio::sync::{Mutex, watch};
use tokio_stream::{Stream, StreamExt};

use super::casebook::{Case, Casebook, Index, VOLUME_CASES_MAX};

/// Beyond this many that wait for the clerk or for the disk, a conviction is dropped. A relay that goes on offending
/// is convicted again.
const CONVICTIONS_QUEUED_MAX: usize = 1024;
/// Between appends, whose syncs compete with the stream's for the disk.
const STORE_GAP: Duration = Duration::from_millis(250);

/// Only what is on disk, so that no entry vanishes in a crash once it has been shown.
struct Stored {
    index: Arc<Index>,
    /// Those that were at hand at this start, and all since.
    count: usize,
}

#[derive(Clone)]
pub struct Exclusions {
    convictions: mpsc::SyncSender<Conviction>,
    stored: watch::Receiver<Stored>,
    /// Held while the disk is read, so that any number of viewers cost the memory of one volume.
    reading: Arc<Mutex<()>>,
}

impl Exclusions {
    pub fn start(disk: Arc<dyn Disk>, port: Handle<Port>) -> Result<Exclusions> {
        let casebook = Casebook::open(disk, VOLUME_CASES_MAX, unix_s())
            .context("cannot load the exclusions; to do without, delete the files exclusions*")?;
        let index = Arc::new(casebook.index().clone());
        at_hand(&index).for_each(|exclusion| enforce(&port, &exclusion));
        let (docket, count) = (at_hand(&index).collect(), at_hand(&index).count());
        let (convictions, queue) = mpsc::sync_channel(CONVICTIONS_QUEUED_MAX);
        let (publish, stored) = watch::channel(Stored { index, count });
        let clerk = Clerk { docket, unstored: Vec::new(), casebook, publish, port };
        thread::Builder::new().name("exclusions".into()).spawn(move || clerk.run(&queue))?;
        Ok(Exclusions { convictions, stored, reading: Arc::default() })
    }

    /// Does not block.
    pub fn record(&self, conviction: Conviction) {
        self.convictions.try_send(conviction).ok();
    }

    /// The newest, and all that still run. Oldest first.
    pub fn recent(&self) -> Vec<Exclusion> {
        at_hand(&self.stored.borrow().index).collect()
    }

    /// Every one so far, oldest first and a volume at a time.
    pub fn all(&self) -> impl Stream<Item = io::Result<Vec<Exclusion>>> + use<> {
        let (exclusions, volumes) = (self.clone(), self.stored.borrow().index.volumes());
        tokio_stream::iter(0..volumes).then(move |number| {
            exclusions.read(move |index| Ok(index.volume(number)?.iter().map(|&(exclusion, _)| exclusion).collect()))
        })
    }

    pub fn count(&self) -> usize {
        self.stored.borrow().count
    }

    pub async fn evidence(&self, id: String) -> io::Result<Option<Evidence>> {
        self.read(move |index| index.evidence(&id)).await
    }

    fn read<T, F>(&self, read: F) -> impl Future<Output = io::Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Index) -> io::Result<T> + Send + 'static,
    {
        let (index, reading) = (self.stored.borrow().index.clone(), self.reading.clone());
        async move {
            // The turn goes with the work, which outlasts a viewer that hangs up.
            let turn = reading.lock_owned().await;
            let work = move || {
                let _turn = turn;
                read(&index)
            };
            tokio::task::spawn_blocking(work).await?
        }
    }
}

struct Clerk {
    docket: Docket,
    unstored: Vec<Case>,
    casebook: Casebook,
    publish: watch::Sender<Stored>,
    port: Handle<Port>,
}

impl Clerk {
    fn run(mut self, queue: &mpsc::Receiver<Conviction>) {
        let mut next_store = Instant::now();
        loop {
            let until_store = if self.unstored.is_empty() {
                Duration::MAX
            } else {
                next_store.saturating_duration_since(Instant::now())
            };
            if until_store.is_zero() {
                self.store().unwrap_or_else(|error| tracing::debug!("cannot store the exclusions yet: {error}"));
                next_store = Instant::now() + STORE_GAP;
                continue;
            }
            match queue.recv_timeout(until_store) {
                Ok(conviction) if self.unstored.len() < CONVICTIONS_QUEUED_MAX => self.sentence(conviction),
                Ok(_) | Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn sentence(&mut self, conviction: Conviction) {
        if let Some(exclusion) = self.docket.sentence(&conviction.verdict, unix_s()) {
            let (relay, term_s) = (exclusion.relay, exclusion.remaining_s(unix_s()));
            tracing::warn!(%relay, term_s, evidence = exclusion.id(), "excluded a relay");
            enforce(&self.port, &exclusion);
            self.unstored.push((exclusion, conviction.evidence));
        }
    }

    fn store(&mut self) -> io::Result<()> {
        self.casebook.add(&self.unstored, unix_s())?;
        let count = self.publish.borrow().count + std::mem::take(&mut self.unstored).len();
        let index = Arc::new(self.casebook.index().clone());
        self.docket = at_hand(&index).collect();
        self.publish.send_replace(Stored { index, count });
        Ok(())
    }
}

fn at_hand(index: &Index) -> impl Iterator<Item = Exclusion> {
    index.at_hand().map(|&(exclusion, _)| exclusion)
}

fn enforce(port: &Handle<Port>, exclusion: &Exclusion) {
    let (Exclusion { relay, key, .. }, remaining) = (*exclusion, Duration::from_secs(exclusion.remaining_s(unix_s())));
    if !remaining.is_zero() {
        port.call(move |port, now| {
            if port.charter().keys(relay).is_some_and(|keys| keys.signing == key) {
                port.exclude(relay, now + remaining);
            }
        });
    }
}
