//! Turns the port's convictions into terms that outlast a restart. The evidence is kept on disk alone.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result};
use scree_base::{decode, encode};
use scree_log::{Archive, Archived, Disk};
use scree_mesh::{Conviction, Docket, Evidence, Exclusion, Port};
use scree_net::Handle;
use tokio::sync::watch;

use crate::expiry::unix_s;

const ARCHIVE: &str = "exclusions";
/// Beyond this many that wait for the clerk or for the disk, a conviction is dropped. A relay that goes on offending
/// is convicted again.
const CONVICTIONS_QUEUED_MAX: usize = 1024;
/// Between appends, whose syncs compete with the stream's for the disk.
const STORE_GAP: Duration = Duration::from_millis(250);

/// One value in the archive.
type Case = (Exclusion, Evidence);
/// Only what is on disk, so that no entry vanishes in a crash once it has been shown.
type Stored = Vec<(Exclusion, Archived)>;

#[derive(Clone)]
pub struct Exclusions {
    convictions: mpsc::SyncSender<Conviction>,
    stored: watch::Receiver<Stored>,
}

impl Exclusions {
    pub fn start(disk: Arc<dyn Disk>, port: Handle<Port>) -> Result<Exclusions> {
        let (archive, stored) =
            load(disk).with_context(|| format!("cannot load the exclusions; to do without, delete {ARCHIVE}.*"))?;
        stored.iter().for_each(|(exclusion, _)| enforce(&port, exclusion));
        let docket = stored.iter().map(|&(exclusion, _)| exclusion).collect();
        let ((convictions, queue), (publish, stored)) =
            (mpsc::sync_channel(CONVICTIONS_QUEUED_MAX), watch::channel(stored));
        let clerk = Clerk { docket, unstored: Vec::new(), archive, publish, port };
        thread::Builder::new().name("exclusions".into()).spawn(move || clerk.run(&queue))?;
        Ok(Exclusions { convictions, stored })
    }

    /// Does not block.
    pub fn record(&self, conviction: Conviction) {
        self.convictions.try_send(conviction).ok();
    }

    /// Oldest first.
    pub fn list(&self) -> Vec<Exclusion> {
        self.stored.borrow().iter().map(|&(exclusion, _)| exclusion).collect()
    }

    pub fn count(&self) -> usize {
        self.stored.borrow().len()
    }

    pub async fn evidence(&self, id: &str) -> Result<Option<Evidence>> {
        let found = self.stored.borrow().iter().find(|(exclusion, _)| exclusion.id() == id).cloned();
        let Some((_, place)) = found else { return Ok(None) };
        let (_, evidence): Case = decode(&tokio::task::spawn_blocking(move || place.read()).await??)?;
        Ok(Some(evidence))
    }
}

struct Clerk {
    docket: Docket,
    unstored: Vec<Case>,
    archive: Archive,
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
        let places = self.archive.append(&self.unstored.iter().map(encode).collect::<Vec<_>>())?;
        let exclusions = self.unstored.drain(..).map(|(exclusion, _)| exclusion);
        self.publish.send_modify(|stored| stored.extend(exclusions.zip(places)));
        Ok(())
    }
}

fn load(disk: Arc<dyn Disk>) -> io::Result<(Archive, Stored)> {
    let mut stored = Vec::new();
    let archive = Archive::open(disk, ARCHIVE, |value, place| {
        let (exclusion, _): Case = decode(value).map_err(io::Error::other)?;
        stored.push((exclusion, place));
        Ok(())
    })?;
    Ok((archive, stored))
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
