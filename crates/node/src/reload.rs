//! Keeps a running node up to date, on a thread of its own: with the changes that the mesh brings, and with its files
//! on SIGHUP. A file that is bad, or a mount that hangs, holds up nothing that does not depend on it.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use scree_base::{Charter, Instant, NodeId, SecretKey};
use scree_mesh::fleet::{Gossip, Wait, Withdrawal};
use scree_net::{Clock, Identity};

use crate::courier::Courier;
use crate::errand::Errands;
use crate::expiry::{DAY_S, Expiry};
use crate::key_file::NodeKey;
use crate::reload_answer::Asker;
use crate::{
    Config, Standing, charter_file, input, issue_notes, key_file, key_notes, next_key, original, process, published,
    running_config,
};

/// A charter that is due for renewal earns one line in the log a day.
const EXPIRY_CHECK_GAP: Duration = Duration::from_secs(DAY_S);
/// For a change that could not be stored or applied.
const RETRY_GAP: Duration = Duration::from_secs(10);
const NAMES_LOGGED_MAX: usize = 8;
/// It leaves this thread a tenth of a busy core.
const RELAY_NICENESS: i32 = 10;
const REFUSES_LOG: &str = "refuses the membership log that the mesh has";
const CANNOT_APPLY: &str = "cannot take up a published change";
const LACKS_CHARTER: &str = "lacks a later charter";
const IS_COPY: &str = "runs on a copy of its folders, as after a restore";

/// The context of a failure that has not kept the node from taking up its identity.
#[derive(Debug)]
pub struct Aside(pub &'static str);

impl fmt::Display for Aside {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Hands each new identity to `apply`, even one whose charter no longer has its key. That is tried again if it fails,
/// unless it does with an [`Aside`].
pub fn start(
    config: &Config,
    identity: Identity,
    courier: Courier,
    apply: impl FnMut(&Config, Identity) -> Result<()> + Send + 'static,
) -> Result<Handle> {
    Unstarted::new(courier).start(config, identity, apply)
}

/// For a node that needs the handle before it can hear its neighbours, whose time to speak runs from the start.
pub struct Unstarted {
    pub handle: Handle,
    called: mpsc::Receiver<Request>,
    courier: Courier,
}

impl Unstarted {
    pub fn new(courier: Courier) -> Unstarted {
        let (calls, called) = mpsc::channel();
        let handle = Handle {
            calls,
            waker: courier.waker(),
            complaints: Arc::default(),
            reach: Arc::default(),
            may_be_forked: Arc::default(),
        };
        Unstarted { handle, called, courier }
    }

    /// See [`start`].
    pub fn start(
        self,
        config: &Config,
        identity: Identity,
        apply: impl FnMut(&Config, Identity) -> Result<()> + Send + 'static,
    ) -> Result<Handle> {
        let (standing, Unstarted { handle, called, courier }) = (config.standing()?, self);
        let mut gossip = Gossip::new(Instant::START, &standing.charter, Vec::new(), standing.log.clone());
        let began_as_copy = original::is_copy(config, &standing.charter);
        gossip.set_restored(began_as_copy);
        process::hangups().into_iter().try_for_each(|hangups| courier.wake_on(hangups))?;
        // A relay shuts nobody out, and on crowded cores its work can take long.
        let is_relay = config.node.is_relay();
        let errands = |place| if is_relay { Errands::unhurried() } else { Errands::at(place) };
        let mut reloader = Reloader {
            at_config: errands("the config"),
            at_keys: errands("the charter and the keys"),
            at_copies: errands("the anchor, `published` or the data folder"),
            has_lasting_roster: has_lasting_roster(config, &standing),
            began_as_copy,
            is_stored: false,
            has_copy: true,
            is_applied: standing.charter == identity.charter
                && standing.charter.accepts(config.node, &identity.key.public()),
            gossip,
            followed: standing.log.serial(),
            standing: standing.into(),
            key: identity.key,
            addresses: identity.addresses,
            started_with: config.clone(),
            config: config.clone(),
            apply: Box::new(apply),
            on_informed: None,
            complaints: handle.complaints.clone(),
            reach: handle.reach.clone(),
            may_be_forked: handle.may_be_forked.clone(),
        };
        input::refuse_pipes();
        reloader.settle();
        thread::Builder::new().name("reload".into()).spawn(move || {
            // A roll call or a change reaches all relays at once. Where they share cores, the stream comes first.
            is_relay.then(|| rustix::process::nice(RELAY_NICENESS).ok());
            reloader.run(courier, called)
        })?;
        Ok(handle)
    }
}

/// Reaches that thread from any other.
#[derive(Clone)]
pub struct Handle {
    calls: mpsc::Sender<Request>,
    waker: Arc<mio::Waker>,
    complaints: Arc<Complaints>,
    reach: Arc<Reach>,
    may_be_forked: Arc<AtomicBool>,
}

#[derive(Default)]
struct Reach {
    is_unreachable: AtomicBool,
    is_unanswered: AtomicBool,
    wait: Mutex<Option<Wait>>,
}

/// By subject, with the serial of the time.
#[derive(Default)]
struct Complaints(Mutex<BTreeMap<&'static str, (u64, String)>>);

impl Complaints {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<&'static str, (u64, String)>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

type Request = Box<dyn FnOnce(&mut Reloader) + Send>;
type IsVouchedFor = Box<dyn Fn() -> bool + Send>;
type Apply = Box<dyn FnMut(&Config, Identity) -> Result<()> + Send>;

impl Handle {
    /// Why the node does not run under the newest change that it has heard of, if so. It does not block.
    pub fn obstacle(&self) -> Option<String> {
        [REFUSES_LOG, CANNOT_APPLY, LACKS_CHARTER].into_iter().find_map(|what| self.complaint(what))
    }

    /// Why an endpoint that has been restored still waits, if so. It does not block.
    pub fn doubt(&self) -> Option<String> {
        self.complaint(IS_COPY)
    }

    /// See [`Standing::may_be_forked`]. It does not block.
    pub fn may_be_forked(&self) -> bool {
        self.may_be_forked.load(Relaxed)
    }

    fn complaint(&self, what: &str) -> Option<String> {
        Some(format!("{what}: {}", self.complaints.lock().get(what)?.1))
    }

    /// See [`Gossip::is_unreachable`]. It does not block.
    pub fn is_unreachable(&self) -> bool {
        self.reach.is_unreachable.load(Relaxed)
    }

    /// See [`Gossip::is_unanswered`]. It does not block.
    pub fn is_unanswered(&self) -> bool {
        self.reach.is_unanswered.load(Relaxed)
    }

    /// See [`Gossip::wait`]. It does not block.
    pub fn wait(&self) -> Option<Wait> {
        self.reach.wait.lock().expect("nothing panics under this lock").clone()
    }

    /// Has `then` called once the node has taken up what [its neighbours know](Gossip::is_informed). One that has
    /// been restored waits for them all, unless it `is_vouched_for` by its group, or by the operator.
    pub fn when_informed(
        &self,
        is_vouched_for: impl Fn() -> bool + Send + 'static,
        then: impl FnOnce() + Send + 'static,
    ) -> Result<()> {
        self.call(|reloader| reloader.on_informed = Some((Box::new(is_vouched_for), Box::new(then))))
    }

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
    pub standing: Arc<Standing>,
    /// The one in use.
    pub key: SecretKey,
    addresses: BTreeMap<NodeId, SocketAddr>,
    /// The serial of the last whole log that the gossip has had, which an endpoint may have refused.
    followed: u64,
    started_with: Config,
    /// As of the last SIGHUP. A published change reads no file that the operator may be editing.
    config: Config,
    apply: Apply,
    on_informed: Option<(IsVouchedFor, Box<dyn FnOnce() + Send>)>,
    began_as_copy: bool,
    /// In all places, and in any.
    is_stored: bool,
    has_copy: bool,
    has_lasting_roster: bool,
    is_applied: bool,
    /// This thread touches no disk itself. Each of these may be a mount of its own.
    at_config: Errands,
    at_keys: Errands,
    at_copies: Errands,
    complaints: Arc<Complaints>,
    reach: Arc<Reach>,
    may_be_forked: Arc<AtomicBool>,
}

impl Reloader {
    fn run(mut self, mut courier: Courier, called: mpsc::Receiver<Request>) {
        let (clock, mut warn_at, mut retry_at) = (Clock::start(), Instant::START, Instant::START);
        loop {
            let now = clock.now();
            // It claims a next key only while that is on its disk.
            if self.standing.charter.accepted(self.config.node).count() > 1 {
                self.tell_gossip();
            }
            courier.receive(now, &mut self.gossip, &self.addresses);
            self.reach.is_unreachable.store(self.gossip.is_unreachable(), Relaxed);
            self.reach.is_unanswered.store(self.gossip.is_unanswered(), Relaxed);
            self.follow_log();
            self.gossip.handle_timeout(now);
            called.try_iter().for_each(|call| call(&mut self));
            if process::take_hangup() {
                warn_at = now;
                let (asker, reloaded) = (Asker::find(), self.reload());
                if let Err(error) = &reloaded {
                    tracing::error!(serial = self.serial(), "the reload has failed in part: {error:#}");
                }
                if let Some(asker) = asker {
                    asker.answer(&self.config.path, reloaded, &self.config.changes_needing_restart(&self.started_with));
                }
            }
            if now >= warn_at {
                warn_at = now + EXPIRY_CHECK_GAP;
                self.warn_of_expiry();
            }
            if now >= retry_at && self.needs_retries() {
                retry_at = now + RETRY_GAP;
                let is_there = |config: &_, it: &Standing| Ok(published::is_stored(config, &it.charter));
                self.is_stored = self.is_stored && self.with_copies(is_there).unwrap_or(false);
                self.settle();
            }
            self.tell_if_informed();
            courier.transmit(now, &mut self.gossip, &self.addresses);
            let timers = [self.gossip.poll_timeout(), self.needs_retries().then_some(retry_at)];
            courier.wait(timers.into_iter().flatten().fold(warn_at, Instant::min) - clock.now());
        }
    }

    /// An endpoint also keeps looking that its copies are still there. A relay that has lost its own asks for another.
    fn needs_retries(&self) -> bool {
        let is_settled = self.is_stored && self.is_applied && self.gossip.log().serial() <= self.standing.log.serial();
        !is_settled || !self.config.node.is_relay()
    }

    fn tell_if_informed(&mut self) {
        if self.on_informed.as_ref().is_some_and(|(is_vouched_for, _)| is_vouched_for()) {
            self.gossip.set_restored(false);
        }
        let wait = self.gossip.wait();
        *self.reach.wait.lock().expect("nothing panics under this lock") = wait;
        self.complain(IS_COPY, self.check_unawaited());
        self.complain(LACKS_CHARTER, self.check_no_withdrawal());
        let is_current = !self.is_held_by_withdrawal();
        let is_informed = self.on_informed.is_some() && self.gossip.is_informed() && !self.has_refused_a_retirement();
        let Some((_, then)) = self.on_informed.take_if(|_| is_informed && is_current) else { return };
        let awaited = self.gossip.awaited_neighbours();
        if !awaited.is_empty() {
            let (count, first) = (awaited.len(), awaited.iter().take(NAMES_LOGGED_MAX).join(" "));
            tracing::info!(count, first, "goes on without the membership log of some neighbours, and keeps asking");
        }
        self.with_copies(|config, standing| {
            original::note(config, &standing.charter);
            Ok(())
        })
        .ok();
        then();
    }

    /// Takes the operator's word that the endpoint has the newest change.
    pub fn vouch(&mut self) {
        self.gossip.set_restored(false);
    }

    fn check_unawaited(&self) -> Result<()> {
        ensure!(
            !self.gossip.waits_as_restored(),
            "it may have missed the withdrawal of a key, so it carries nothing until it has heard from {}. To go on \
             without them, give it the offline CA's newest charter with `scree install --charter` and reload it, or \
             publish at its address",
            self.gossip.awaited_neighbours().iter().take(NAMES_LOGGED_MAX).join(", ")
        );
        Ok(())
    }

    /// A rotation by hand must not stop the stream, even if an endpoint restarts before its turn.
    fn is_held_by_withdrawal(&self) -> bool {
        self.on_informed.is_some() && self.gossip.withdrawal().is_some_and(|it| self.began_as_copy || !it.ends_rotation)
    }

    fn check_no_withdrawal(&self) -> Result<()> {
        let Some(Withdrawal { member, serial, witness, .. }) = self.gossip.withdrawal() else { return Ok(()) };
        let meanwhile = if self.is_held_by_withdrawal() { ". Until then it carries nothing" } else { "" };
        bail!(
            "{witness} has been given charter {serial}, which withdraws a key of the {member}. Give this endpoint its \
             newest charter with `scree install --charter` and reload it, or publish at its address{meanwhile}"
        )
    }

    /// A fork cannot be taken, but the root has signed it all the same. What it has withdrawn may be a thief's.
    fn has_refused_a_retirement(&self) -> bool {
        let Standing { charter, log, .. } = &*self.standing;
        let refused = Some(self.gossip.log()).filter(|heard| heard.serial() > log.serial());
        let withdrawn = refused.and_then(|it| it.lineage().ok()).unwrap_or_default().withdrawn;
        let far_end = if self.config.node.end() == NodeId::SENDER { NodeId::RECEIVER } else { NodeId::SENDER };
        charter.accepted_of_end(far_end).any(|it| withdrawn.contains(&NodeKey(it.unverified().keys).fingerprint()))
    }

    /// Takes up any further change that the gossip has.
    pub fn follow_log(&mut self) {
        if self.gossip.log().serial() > self.followed {
            self.followed = self.gossip.log().serial();
            self.settle();
        }
    }

    /// Does whatever is left to do, and has the gossip confirm what is done. A withdrawal holds even if it cannot be
    /// stored.
    pub fn settle(&mut self) {
        let heard = (self.gossip.log().serial() > self.standing.log.serial()).then(|| self.gossip.log().clone());
        let taken = heard.map_or(Ok(()), |log| self.standing.with_log(log).map(|next| self.adopt(next)));
        self.complain(REFUSES_LOG, taken);
        if !self.is_stored {
            self.store();
        }
        if !self.is_applied {
            let applied = self.apply_charter();
            let (aside, failure) = if self.is_applied { (applied, Ok(())) } else { (Ok(()), applied) };
            self.complain("has taken up only a part of its files", aside);
            self.complain(CANNOT_APPLY, failure);
            let (serial, key) = (self.serial(), self.key.public().signing);
            self.is_applied.then(|| tracing::info!(serial, %key, "took a published change"));
        }
        self.may_be_forked.store(self.standing.may_be_forked(), Relaxed);
        self.tell_gossip();
    }

    fn adopt(&mut self, next: Standing) {
        self.is_applied &= next.charter == self.standing.charter;
        (self.addresses, self.standing, self.is_stored) = (self.config.addresses(&next.charter), next.into(), false);
    }

    fn store(&mut self) {
        let outcome = self.with_copies(|config, standing @ Standing { charter, log, .. }| {
            let had_roster = has_lasting_roster(config, standing);
            let stored = match log.serial() {
                // Only a published change needs that folder.
                0 => vec![published::begin(config, charter).or(Ok(()))],
                _ => published::store(config, charter, log),
            };
            issue_notes::write(config, standing);
            if !original::is_copy(config, charter) {
                original::vouch(config, charter);
            }
            Ok((stored, had_roster, has_lasting_roster(config, standing)))
        });
        let (stored, had_roster, has_roster) = outcome.unwrap_or_else(|error| (vec![Err(error)], false, false));
        self.is_applied &= had_roster || !has_roster;
        (self.has_copy, self.has_lasting_roster) = (stored.iter().any(Result::is_ok), has_roster);
        self.is_stored = self.complain("lacks a copy of the membership log", stored.into_iter().collect());
    }

    fn with_copies<T: Send + 'static>(&self, job: fn(&Config, &Standing) -> Result<T>) -> Result<T> {
        let (config, standing) = (self.started_with.clone(), self.standing.clone());
        self.at_copies.run(move || job(&config, &standing))
    }

    fn with_keys<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Config, &Charter) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (config, standing) = (self.config.clone(), self.standing.clone());
        self.at_keys.run(move || job(&config, &standing.charter))
    }

    /// Those that the charter accepts, of `own` and the ones that wait on the disk.
    fn held(&self, own: SecretKey) -> Vec<SecretKey> {
        let (node, charter, public) = (self.config.node, &self.standing.charter, own.public());
        let in_hand = Vec::from_iter(charter.accepts(node, &public).then(|| own.clone()));
        if charter.accepted_keys(node).all(|keys| *keys == public) {
            return in_hand;
        }
        self.with_keys(|config, charter| Ok(next_key::held(config, charter, own))).unwrap_or(in_hand)
    }

    fn read_key(&self) -> Result<SecretKey> {
        self.with_keys(|config, _| key_file::read_secret(&config.key))
    }

    /// A node that lacks its key takes the charter all the same. An endpoint then serves nobody.
    fn apply_charter(&mut self) -> Result<()> {
        let (config, charter) = (&self.config, &self.standing.charter);
        let first_held = |key| self.held(key).into_iter().next();
        let held = first_held(self.key.clone()).or_else(|| first_held(self.read_key().ok()?));
        let key = held.clone().unwrap_or_else(|| self.key.clone());
        let identity = Identity { charter: charter.clone(), key: key.clone(), addresses: self.addresses.clone() };
        let applied = (self.apply)(config, identity);
        let is_taken = applied.as_ref().err().is_none_or(|error| error.is::<Aside>());
        self.is_applied = is_taken && held.is_some();
        if is_taken {
            // Each on a thread of its own, so that a disk that hangs holds up no withdrawal.
            for stream in
                self.started_with.configured_streams().into_iter().filter(|_| key.public() != self.key.public())
            {
                let (charter, key) = (charter.clone(), key.clone());
                std::thread::Builder::new().spawn(move || key_notes::pass_on(&stream, &charter, &key)).ok();
            }
            self.key = key;
        }
        if held.is_none() {
            bail!(self.with_keys(|config, charter| Ok(next_key::explain_lack(config, charter)))?);
        }
        applied
    }

    fn reload(&mut self) -> Result<()> {
        let mut config = self.config.clone();
        let reread = self.at_config.run(move || Ok((running_config::reload(&mut config), config)));
        let loaded = reread.and_then(|(loaded, config)| {
            self.config = config;
            loaded
        });
        let read = self.read_identity();
        let applied = self.apply_charter();
        // `scree install` has removed the sign, but only now is its charter in force.
        let is_copy = |config: &_, it: &Standing| Ok(original::is_copy(config, &it.charter));
        if read.is_ok() && matches!(self.with_copies(is_copy), Ok(false)) {
            self.vouch();
        }
        self.is_applied.then(|| self.complain(CANNOT_APPLY, Ok(())));
        self.settle();
        loaded.context("kept its config").and(read).and(applied)?;
        tracing::info!(serial = self.serial(), key = %self.key.public().signing, "reloaded");
        let ignored = self.config.changes_needing_restart(&self.started_with);
        if !ignored.is_empty() {
            tracing::warn!("it takes a restart to change {}", ignored.join(", "));
        }
        Ok(())
    }

    /// A charter holds even if the key that goes with it cannot be read.
    fn read_identity(&mut self) -> Result<()> {
        let installed = self.with_keys(|config, _| config.installed_charter());
        let next = installed.and_then(|installed| self.standing.with_installed(installed));
        self.adopt(next.context("kept its charter")?);
        self.store();
        let (config, standing, key) = (self.config.clone(), self.standing.clone(), self.read_key()?);
        self.key = self.at_copies.run(move || config.identity_under(&standing, key))?.key;
        Ok(())
    }

    /// A node confirms only the log that it runs under, and an endpoint nothing that a restart would undo.
    fn tell_gossip(&mut self) {
        let Standing { charter, log, .. } = &*self.standing;
        let lasts = self.config.node.is_relay() || self.has_copy && (self.is_stored || self.has_lasting_roster);
        let confirms = self.is_applied && lasts && log == self.gossip.log();
        let keys = confirms.then(|| self.held(self.key.clone()));
        self.gossip.reload(charter, keys.unwrap_or_default());
    }

    fn serial(&self) -> u64 {
        self.standing.charter.edition.serial
    }

    /// Logs a failure unless it is the same as at the last try, and returns whether there was none.
    fn complain(&mut self, what: &'static str, outcome: Result<()>) -> bool {
        let Err(error) = outcome else {
            self.complaints.lock().remove(what);
            return true;
        };
        let (serial, words) = (self.serial(), format!("{error:#}"));
        let last = self.complaints.lock().insert(what, (serial, words.clone()));
        if last != Some((serial, words.clone())) {
            tracing::warn!(serial, "this node {what}: {words}");
        }
        false
    }

    fn warn_of_expiry(&self) {
        let expiry = Expiry::of_charter(&self.standing.charter);
        if expiry.is_near() {
            tracing::warn!("{expiry}; the node goes on, but wants one from `scree member renew`");
        }
    }
}

/// A member is given only a roster that would outlast its data folder.
fn has_lasting_roster(config: &Config, Standing { installed, charter, .. }: &Standing) -> bool {
    let lasting = || published::read_group(config, installed.clone());
    !charter.is_group(charter.node)
        || !charter.is_derived()
        || lasting().is_ok_and(|roster| roster.seats == charter_file::seats(charter))
}
