//! Keeps a running node up to date, on a thread of its own: with the changes that the mesh brings, and with its files
//! on SIGHUP. It takes all of those files, or none.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use scree_base::{ChangeLog, Charter, Instant, NodeId, SecretKey, Verified};
use scree_mesh::fleet::Gossip;
use scree_net::{Clock, Identity};

use crate::courier::Courier;
use crate::expiry::{DAY_S, Expiry};
use crate::{Config, charter_file, key_file, next_key, process, published};

/// A charter that is due for renewal earns one line in the log a day.
const EXPIRY_CHECK_GAP: Duration = Duration::from_secs(DAY_S);
/// For a change that could not be stored or applied.
const RETRY_GAP: Duration = Duration::from_secs(10);

/// Hands each new identity to `apply`. That may still refuse, as long as it has changed nothing.
pub fn start(
    config: &Config,
    identity: Identity,
    courier: Courier,
    apply: impl FnMut(&Config, Identity) -> Result<()> + Send + 'static,
) -> Result<Handle> {
    let Identity { charter, key, addresses } = identity;
    let (log, (calls, called)) = (published::load(config, &charter)?, mpsc::channel());
    let gossip = Gossip::new(Instant::START, &charter, next_key::held(config, &charter, key.clone()), log.clone());
    process::hangups().into_iter().try_for_each(|hangups| courier.wake_on(hangups))?;
    let handle = Handle { calls, waker: courier.waker() };
    let reloader = Reloader {
        is_stored: false,
        has_copy: true,
        is_applied: charter.accepts(config.node, &key.public()),
        gossip,
        charter,
        key,
        addresses,
        log,
        started_with: config.clone(),
        config: config.clone(),
        apply: Box::new(apply),
        complaints: BTreeMap::new(),
    };
    thread::Builder::new().name("reload".into()).spawn(|| reloader.run(courier, called))?;
    Ok(handle)
}

/// Reaches that thread from any other.
#[derive(Clone)]
pub struct Handle {
    calls: mpsc::Sender<Request>,
    waker: Arc<mio::Waker>,
}

type Request = Box<dyn FnOnce(&mut Reloader) + Send>;
type Apply = Box<dyn FnMut(&Config, Identity) -> Result<()> + Send>;

impl Handle {
    /// Blocks until it is done.
    pub(crate) fn call<T: Send + 'static>(&self, call: impl FnOnce(&mut Reloader) -> T + Send + 'static) -> Result<T> {
        let (done, outcome) = mpsc::channel();
        self.calls.send(Box::new(move |reloader| _ = done.send(call(reloader)))).ok();
        self.waker.wake()?;
        outcome.recv().context("the thread that reloads has ended")
    }
}

pub(crate) struct Reloader {
    pub gossip: Gossip,
    /// The newest, even if the node could not take it. Gossip follows it all the same, or no undoing could get here.
    pub charter: Verified<Charter>,
    /// The one in use.
    pub key: SecretKey,
    addresses: BTreeMap<NodeId, SocketAddr>,
    /// As of its last whole change. The gossip's own may have begun a new volume.
    pub log: ChangeLog,
    started_with: Config,
    /// As of the last SIGHUP. A published change reads no file that the operator may be editing.
    config: Config,
    apply: Apply,
    /// In all places, and in any.
    is_stored: bool,
    has_copy: bool,
    is_applied: bool,
    /// By subject, with the serial of the time.
    complaints: BTreeMap<&'static str, Option<(u64, String)>>,
}

impl Reloader {
    fn run(mut self, mut courier: Courier, called: mpsc::Receiver<Request>) {
        let (clock, mut warn_at, mut retry_at) = (Clock::start(), Instant::START, Instant::START);
        loop {
            let now = clock.now();
            courier.receive(now, &mut self.gossip, &self.addresses);
            self.follow_log();
            self.gossip.handle_timeout(now);
            called.try_iter().for_each(|call| call(&mut self));
            if process::take_hangup() {
                warn_at = now;
                if let Err(error) = self.reload() {
                    tracing::error!(serial = self.charter.edition.serial, "reloaded nothing: {error:#}");
                }
            }
            if now >= warn_at {
                warn_at = now + EXPIRY_CHECK_GAP;
                self.warn_of_expiry();
            }
            if now >= retry_at {
                retry_at = now + RETRY_GAP;
                self.is_stored = self.is_stored && published::is_stored(&self.started_with, &self.charter);
                self.settle();
            }
            courier.transmit(now, &mut self.gossip, &self.addresses);
            courier.wait(self.gossip.poll_timeout().map_or(retry_at, |at| at.min(retry_at)) - clock.now());
        }
    }

    /// Takes up any further change that the gossip has.
    pub fn follow_log(&mut self) {
        if self.gossip.log().serial() > self.log.serial() {
            (self.log, self.is_stored) = (self.gossip.log().clone(), false);
            self.is_applied &= self.log.serial() <= self.charter.edition.serial;
            self.charter = self.log.amend(self.charter.clone());
            self.addresses = self.config.addresses(&self.charter);
            self.settle();
        }
    }

    /// A withdrawal holds even if it cannot be stored.
    fn settle(&mut self) {
        if self.log.serial() == 0 || self.is_stored && self.is_applied {
            return;
        }
        let serial = self.charter.edition.serial;
        if !self.is_stored {
            let stored = published::store(&self.started_with, &self.charter, &self.log);
            self.has_copy = stored.iter().any(Result::is_ok);
            self.is_stored = self.complain("lacks a copy of the membership log", stored.into_iter().collect());
        }
        if !self.is_applied {
            let applied = self.apply_charter();
            self.is_applied = self.complain("cannot take up a published change", applied);
            self.is_applied
                .then(|| tracing::info!(serial, key = %self.key.public().signing, "took a published change"));
        }
        self.tell_gossip();
    }

    /// A relay without its key takes the charter all the same. An endpoint goes on as it was.
    fn apply_charter(&mut self) -> Result<()> {
        let (config, charter) = (&self.config, &self.charter);
        let first_held = |key| next_key::held(config, charter, key).into_iter().next();
        let held = first_held(self.key.clone()).or_else(|| first_held(key_file::read_secret(&config.key).ok()?));
        let key = held.clone().unwrap_or_else(|| self.key.clone());
        if held.is_some() || config.node.is_relay() {
            (self.apply)(
                config,
                Identity { charter: charter.clone(), key: key.clone(), addresses: self.addresses.clone() },
            )?;
            self.key = key;
        }
        held.map(drop).ok_or_else(|| anyhow!(next_key::explain_lack(config, charter)))
    }

    fn reload(&mut self) -> Result<()> {
        let config = Config::load(&self.started_with.path)?;
        let identity =
            config.identity_under(config.installed_charter()?, key_file::read_secret(&config.key)?, &self.log)?;
        charter_file::check_succession(&self.charter, &identity.charter)?;
        (self.apply)(&config, identity.clone())?;
        Identity { charter: self.charter, key: self.key, addresses: self.addresses } = identity;
        tracing::info!(serial = self.charter.edition.serial, key = %self.key.public().signing, "reloaded");
        let ignored = config.changes_needing_restart(&self.started_with);
        if !ignored.is_empty() {
            tracing::warn!("it takes a restart to change {}", ignored.join(", "));
        }
        (self.config, self.is_applied) = (config, true);
        self.tell_gossip();
        Ok(())
    }

    /// An endpoint does not confirm what a restart would undo.
    fn tell_gossip(&mut self) {
        let confirms = self.is_applied && (self.has_copy || self.config.node.is_relay());
        let keys = confirms.then(|| next_key::held(&self.config, &self.charter, self.key.clone()));
        self.gossip.reload(&self.charter, keys.unwrap_or_default());
    }

    /// Logs a failure unless it is the same as at the last try, and returns whether there was none.
    fn complain(&mut self, what: &'static str, outcome: Result<()>) -> bool {
        let complaint = outcome.err().map(|error| (self.charter.edition.serial, format!("{error:#}")));
        if let Some((serial, words)) = &complaint
            && self.complaints.get(what) != Some(&complaint)
        {
            tracing::warn!(serial, "this node {what}: {words}");
        }
        self.complaints.insert(what, complaint.clone());
        complaint.is_none()
    }

    fn warn_of_expiry(&self) {
        let expiry = Expiry::of_charter(&self.charter);
        if expiry.is_near() {
            tracing::warn!("{expiry}; the node goes on, but wants one from `scree member renew`");
        }
    }
}
