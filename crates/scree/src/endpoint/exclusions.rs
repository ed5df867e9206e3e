//! Turns the port's convictions into terms that outlast a restart.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use scree_base::{decode, encode};
use scree_log::{Disk, Register};
use scree_mesh::{Conviction, Docket, Exclusion, Port};
use scree_net::Handle;
use tokio::sync::watch;

const REGISTER: &str = "exclusions";
/// Beyond this a conviction is dropped. A relay that goes on offending is convicted again.
const CONVICTIONS_QUEUED_MAX: usize = 1024;
/// Between writes of the whole list, which compete with the stream's for the disk.
const STORE_GAP: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Exclusions {
    convictions: mpsc::SyncSender<Conviction>,
    stored: watch::Receiver<Docket>,
}

impl Exclusions {
    pub fn start(disk: Arc<dyn Disk>, port: Handle<Port>) -> Result<Exclusions> {
        let (register, docket) =
            load(disk).with_context(|| format!("cannot load the exclusions; to do without, delete {REGISTER}.*"))?;
        docket.exclusions().iter().for_each(|exclusion| enforce(&port, exclusion));
        let ((convictions, queue), (publish, stored)) =
            (mpsc::sync_channel(CONVICTIONS_QUEUED_MAX), watch::channel(docket.clone()));
        let clerk = Clerk { docket, register, publish, port };
        thread::Builder::new().name("exclusions".into()).spawn(move || clerk.run(&queue))?;
        Ok(Exclusions { convictions, stored })
    }

    /// Does not block.
    pub fn record(&self, conviction: Conviction) {
        self.convictions.try_send(conviction).ok();
    }

    /// Only what is on disk, so that no entry vanishes in a crash once it has been shown.
    pub fn docket(&self) -> watch::Ref<'_, Docket> {
        self.stored.borrow()
    }
}

struct Clerk {
    docket: Docket,
    register: Register,
    publish: watch::Sender<Docket>,
    port: Handle<Port>,
}

impl Clerk {
    fn run(mut self, queue: &mpsc::Receiver<Conviction>) {
        let mut next_store = std::time::Instant::now();
        loop {
            let unstored = self.docket.exclusions().len() > self.publish.borrow().exclusions().len();
            let until_store = next_store.saturating_duration_since(std::time::Instant::now());
            if unstored && until_store.is_zero() {
                self.store();
                next_store = std::time::Instant::now() + STORE_GAP;
                continue;
            }
            match queue.recv_timeout(if unstored { until_store } else { Duration::MAX }) {
                Ok(conviction) => self.sentence(conviction),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn sentence(&mut self, conviction: Conviction) {
        if let Some(exclusion) = self.docket.sentence(conviction, unix_s()) {
            let (relay, term_s) = (exclusion.relay, exclusion.remaining_s(unix_s()));
            tracing::warn!("excluded {relay} for {term_s} s; see /evidence/{}", exclusion.id());
            enforce(&self.port, exclusion);
        }
    }

    fn store(&mut self) {
        match self.register.store(&encode(&self.docket)) {
            Ok(()) => drop(self.publish.send_replace(self.docket.clone())),
            Err(error) => tracing::debug!("cannot store the exclusions yet: {error}"),
        }
    }
}

fn load(disk: Arc<dyn Disk>) -> Result<(Register, Docket)> {
    let (register, stored) = Register::open(disk, REGISTER)?;
    Ok((register, stored.map(|bytes| decode(&bytes)).transpose()?.unwrap_or_default()))
}

fn enforce(port: &Handle<Port>, exclusion: &Exclusion) {
    let (relay, remaining) = (exclusion.relay, Duration::from_secs(exclusion.remaining_s(unix_s())));
    if !remaining.is_zero() {
        port.call(move |port, now| port.exclude(relay, now + remaining));
    }
}

fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
