//! Turns the port's convictions into terms that outlast a restart. The evidence is kept on disk alone.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result};
use scree_log::Disk;
use scree_mesh::{Conviction, Docket, Evidence, Exclusion, Port};
use scree_net::Handle;
use tokio::sync::watch;

use super::casebook::{self, Case, Casebook, Entry, VOLUME_CASES_MAX};
use crate::expiry::unix_s;

/// Beyond this many that wait for the clerk or for the disk, a conviction is dropped. A relay that goes on offending
/// is convicted again.
const CONVICTIONS_QUEUED_MAX: usize = 1024;
/// Between appends, whose syncs compete with the stream's for the disk.
const STORE_GAP: Duration = Duration::from_millis(250);

/// Only what is on disk, so that no entry vanishes in a crash once it has been shown.
struct Stored {
    entries: Vec<Entry>,
    /// With those that have been let go since this start.
    count: usize,
}

#[derive(Clone)]
pub struct Exclusions {
    convictions: mpsc::SyncSender<Conviction>,
    stored: watch::Receiver<Stored>,
}

impl Exclusions {
    pub fn start(disk: Arc<dyn Disk>, port: Handle<Port>) -> Result<Exclusions> {
        let casebook = Casebook::open(disk, VOLUME_CASES_MAX)
            .context("cannot load the exclusions; to do without, delete exclusions.*")?;
        let entries = casebook.entries();
        entries.iter().for_each(|(exclusion, _)| enforce(&port, exclusion));
        let docket = entries.iter().map(|&(exclusion, _)| exclusion).collect();
        let ((convictions, queue), (publish, stored)) =
            (mpsc::sync_channel(CONVICTIONS_QUEUED_MAX), watch::channel(Stored { count: entries.len(), entries }));
        let clerk = Clerk { docket, unstored: Vec::new(), casebook, publish, port };
        thread::Builder::new().name("exclusions".into()).spawn(move || clerk.run(&queue))?;
        Ok(Exclusions { convictions, stored })
    }

    /// Does not block.
    pub fn record(&self, conviction: Conviction) {
        self.convictions.try_send(conviction).ok();
    }

    /// Oldest first.
    pub fn list(&self) -> Vec<Exclusion> {
        self.stored.borrow().entries.iter().map(|&(exclusion, _)| exclusion).collect()
    }

    pub fn count(&self) -> usize {
        self.stored.borrow().count
    }

    pub async fn evidence(&self, id: &str) -> Result<Option<Evidence>> {
        let found = self.stored.borrow().entries.iter().find(|(exclusion, _)| exclusion.id() == id).cloned();
        let Some((_, place)) = found else { return Ok(None) };
        let (exclusion, evidence) = tokio::task::spawn_blocking(move || casebook::read(&place)).await??;
        // Its volume may have been started afresh meanwhile.
        Ok((exclusion.id() == id).then_some(evidence))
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
        let entries = self.casebook.entries();
        self.docket = entries.iter().map(|&(exclusion, _)| exclusion).collect();
        self.publish.send_replace(Stored { entries, count });
        Ok(())
    }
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
