//! All streams of a site, in either role.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use axum::Router;
use itertools::Itertools;
use scree_api::NO_SUCH_STREAM;
use scree_base::Verified;
use scree_carrier::{Badge, Carrier, Input, Port, StatusKey};
use scree_group::{Member, Roster};
use scree_net::Identity;
use scree_node::{Config, SiteStream, StreamFile};
use scree_stream::{Endpoint, MAIN, Receiver};
use tokio::sync::watch;

use crate::call_error::{CallError, Cause};
use crate::driver::{Role, order};
use crate::known_streams::KnownStreams;
use crate::papers::Streams;
use crate::receiving::{Receiving, readers};
use crate::sending::{Sending, submit};
use crate::stream::{Site, Stream};
use crate::watch::{Claim, Watched};

/// Within the time that `scree drain` waits for an answer.
const ORDER_WAIT_MAX: Duration = Duration::from_secs(3);
/// A stream that has had no leader for longer lacks a majority, and no member is the abler for having it.
const ELECTION_WAIT_MAX: Duration = Duration::from_secs(5);

pub struct Hosted {
    /// `main` is first.
    slots: Vec<Slot>,
    /// The slot of each of the carrier's numbers.
    numbered: Vec<usize>,
    pub known: Arc<KnownStreams>,
    /// Of the items that the mesh has brought any stream.
    pub received_bytes: AtomicU64,
    /// Whether this machine has the site's way into the mesh. In a group that is the leader of `main`.
    leads_site: watch::Sender<bool>,
    /// Locked while a stream is told of it, so that one that opens meanwhile misses nothing.
    standing: Mutex<Standing>,
}

/// A stream that the config names.
pub struct Slot {
    pub name: String,
    open: OnceLock<Open>,
    /// Why it is not open yet.
    obstacle: Mutex<String>,
    /// The far end's last, until it is open. The mesh passes on only changes.
    missed_status: Mutex<Option<Input>>,
    /// When its group was last seen to have a leader.
    led_at: Mutex<Option<Instant>>,
}

pub struct Open {
    pub service: Service,
    pub watch: Arc<dyn Watched>,
    /// What the admin address serves under `/streams/NAME`.
    pub routes: Router,
    /// What it serves of the mesh and the site. Only `main` has any.
    pub site_routes: Router,
}

pub enum Service {
    Sending(submit::Service),
    Receiving(readers::Service),
}

/// A stream whose declaration holds.
pub struct Planned {
    pub slot: usize,
    pub stream: SiteStream,
    pub port: Port,
    /// `main` has none.
    file: Option<StreamFile>,
}

struct Standing {
    identity: Identity,
    /// The newest that a reload has brought a member.
    roster: Option<Verified<Roster>>,
    is_retired: bool,
    is_fenced: bool,
}

/// The same code for either role.
macro_rules! with_driver {
    ($service:expr, $driver:ident => $code:expr) => {
        match $service {
            Service::Sending(submit::Service { driver: $driver, .. }) => $code,
            Service::Receiving(readers::Service { driver: $driver, .. }) => $code,
        }
    };
}

impl Service {
    pub fn sending(Stream { driver, store, .. }: &Stream<Sending>, site: &Site) -> Service {
        Service::Sending(submit::Service::new(driver.clone(), store.clone(), site.papers.intake.clone()))
    }

    pub fn receiving(Stream { driver, store, lasting_disk }: &Stream<Receiving>, _: &Site) -> Service {
        Service::Receiving(readers::Service::new(driver.clone(), store.clone(), lasting_disk.clone()))
    }

    pub fn readers(&self) -> Option<&readers::Service> {
        if let Service::Receiving(service) = self { Some(service) } else { None }
    }

    /// Known from the moment that it is open.
    pub fn log_bytes(&self) -> u64 {
        let (Service::Sending(submit::Service { store, .. }) | Service::Receiving(readers::Service { store, .. })) =
            self;
        store.log().bytes()
    }

    pub fn names(&self) -> usize {
        with_driver!(self, driver => driver.report().producers)
    }

    /// Feeds the member, or fails at a lone end.
    pub fn order<T>(&self, feed: impl FnOnce(&mut Member) -> T) -> Result<T> {
        with_driver!(self, driver => order(driver, feed))
    }

    /// `None` at a lone end.
    pub fn with_member<T>(&self, look: impl FnOnce(&Member) -> T) -> Option<T> {
        with_driver!(self, driver => driver.inspect(|role, _| role.leadership().seated.member().map(look)))
    }

    /// See [`crate::driver::Driver::session`].
    pub fn session(&self) -> Option<(u64, u64)> {
        with_driver!(self, driver => driver.session())
    }

    fn take(&self, Identity { charter, key, .. }: &Identity, is_retired: bool) {
        with_driver!(self, driver => driver.drive(|role, _| {
            role.leadership.set_retired(is_retired);
            if !is_retired {
                role.leadership.seated.reload(charter, key.clone());
            }
        }));
    }

    /// A group that is to grow keeps its members until they restart, which is a failure only if one has lost its key.
    fn take_roster(&self, Standing { identity: Identity { charter, .. }, roster, .. }: &Standing) -> Result<()> {
        let Some(roster) = roster.clone() else { return Ok(()) };
        if let Err(error) = self.order(|member| member.handle_roster(roster))? {
            let counts = |key| charter.accepted_of_end(charter.node).any(|it| it.unverified().keys.signing == key);
            let words = format!("the group keeps its members: {error}");
            let do_all_count = self.with_member(|member| member.roster().seats.iter().all(|holder| counts(holder.key)));
            ensure!(do_all_count == Some(true), words);
            tracing::warn!("{words}");
        }
        Ok(())
    }
}

impl Hosted {
    /// No stream is open yet. Also gives those that can be opened, `main` first.
    pub fn plan(
        config: &Config,
        identity: &Identity,
        known: Arc<KnownStreams>,
    ) -> Result<(Hosted, Carrier, Vec<Planned>)> {
        let (mut slots, mut numbered, mut planned, mut carrier) =
            (Vec::new(), Vec::new(), Vec::new(), Carrier::default());
        for stream in config.configured_streams() {
            let slot = Slot::new(&stream.name);
            match Planned::new(config, stream, slots.len(), known.count(), &mut carrier) {
                Ok(stream) => {
                    numbered.push(slots.len());
                    planned.push(stream);
                }
                Err(error) => slot.note_obstacle(format!("{error:#}; mend that, and restart this endpoint")),
            }
            slots.push(slot);
        }
        let standing = Standing { identity: identity.clone(), roster: None, is_retired: false, is_fenced: false };
        let hosted = Hosted {
            slots,
            numbered,
            known,
            received_bytes: 0.into(),
            leads_site: watch::Sender::new(false),
            standing: standing.into(),
        };
        Ok((hosted, carrier, planned))
    }

    pub fn main_port(&self) -> Port {
        Port::main_among(self.known.count())
    }

    pub fn main(&self) -> Result<&Open, CallError> {
        self.slots[0].served()
    }

    /// The slot of the first stream that has a session, and that.
    pub fn first_session(&self) -> Option<(usize, (u64, u64))> {
        self.slots.iter().enumerate().find_map(|(number, slot)| Some((number, slot.served().ok()?.service.session()?)))
    }

    /// Whether any stream runs and takes clients. Neither this nor the next two take a stream's lock.
    pub fn is_serving(&self) -> bool {
        self.open().any(|open| open.watch.is_serving())
    }

    pub fn is_further_serving(&self) -> bool {
        self.further().any(|open| open.watch.is_serving())
    }

    /// `main` speaks for the site, unless it stands still while another stream runs. `None` if neither can.
    pub fn claim(&self) -> Option<Claim> {
        let of_main = self.main().ok().map(|main| main.watch.claim());
        let does_other_run = of_main != Some(Claim::Follows) && self.is_further_serving();
        if does_other_run { Some(Claim::Leads) } else { of_main }
    }

    /// `main` is first.
    pub fn slots(&self) -> &[Slot] {
        &self.slots
    }

    pub fn has_several(&self) -> bool {
        self.slots.len() > 1
    }

    /// From the mesh's thread, at each of its turns.
    pub fn note_lead(&self, leads: bool) {
        if *self.leads_site.borrow() != leads {
            self.known.set_far_count(None);
            self.leads_site.send_replace(leads);
        }
    }

    pub fn subscribe_to_lead(&self) -> watch::Receiver<bool> {
        self.leads_site.subscribe()
    }

    /// How well this member could lead the further streams, as a sum over them.
    pub fn ability(&self) -> u32 {
        self.slots[1..].iter().filter_map(Slot::ability).sum()
    }

    /// Whether this member leads some further stream's group, with or without the site.
    pub fn leads_further(&self) -> bool {
        self.further().any(|open| open.service.with_member(|it| it.leader() == Some(it.seat())) == Some(true))
    }

    /// An empty name is `main`'s.
    pub fn named(&self, name: &str) -> Result<&Slot, CallError> {
        let name = if name.is_empty() { MAIN } else { name };
        // Clients give up at an unknown name, so only one who speaks for the whole site says that.
        let unknown = || match self.main() {
            Ok(main) if !main.watch.may_be_elsewhere(name) => {
                Cause::UnknownName.with(format!("{NO_SUCH_STREAM} {name:.100}"))
            }
            _ => Cause::Unavailable.with(format!("this machine's config has no stream {name:.100}")),
        };
        self.slots.iter().find(|slot| slot.name == name).ok_or_else(unknown)
    }

    pub fn sending(&self, name: &str) -> Result<&submit::Service, CallError> {
        let slot = self.named(name)?;
        match &slot.served()?.service {
            Service::Sending(service) => Ok(service),
            Service::Receiving(_) => Err(slot.other_site("receives")),
        }
    }

    pub fn receiving(&self, name: &str) -> Result<&readers::Service, CallError> {
        let slot = self.named(name)?;
        match &slot.served()?.service {
            Service::Receiving(service) => Ok(service),
            Service::Sending(_) => Err(slot.other_site("sends")),
        }
    }

    /// Returns at once. A stream that is not open yet gets the last status once it is, and misses items as in any gap.
    pub fn deliver(&self, carrier: &Carrier, number: usize, inputs: Vec<Input>, packet_gap: Duration) {
        // First, so that no answer of the far site is judged by an older count.
        if number == 0 {
            self.known.set_far_count(carrier.far_streams());
        }
        let bytes = inputs.iter().map(|input| if let Input::Item(item) = input { item.len() as u64 } else { 0 });
        self.received_bytes.fetch_add(bytes.sum(), Relaxed);
        let slot = &self.slots[self.numbered[number]];
        // It may be admitted between the two looks, but not while that is locked.
        let mut missed = slot.open.get().is_none().then(|| slot.missed_status());
        match (slot.open.get(), &mut missed) {
            (Some(open), _) => with_driver!(&open.service, driver => {
                driver.set_packet_gap(packet_gap);
                driver.handle_events(inputs);
            }),
            (None, missed) => {
                let last = inputs.into_iter().rfind(|input| matches!(input, Input::Status(_)));
                missed.as_mut().zip(last).into_iter().for_each(|(missed, last)| **missed = Some(last));
            }
        }
    }

    /// Of each stream that this site sends. It blocks, and one that fails or hangs holds up no other.
    pub fn set_intakes_closed(&self, is_closed: bool) -> Result<()> {
        let deadline = Instant::now() + ORDER_WAIT_MAX;
        let begin = |slot: &Slot| -> Result<Option<mpsc::Receiver<Result<()>>>> {
            let Service::Sending(it) = &slot.served()?.service else { return Ok(None) };
            let (intake, driver, (done, outcome)) = (it.intake.clone(), it.driver.clone(), mpsc::channel());
            std::thread::Builder::new().spawn(move || done.send(intake.set_closed(is_closed, &driver)))?;
            Ok(Some(outcome))
        };
        let finish = |outcome: mpsc::Receiver<Result<()>>| {
            let patience = deadline.saturating_duration_since(Instant::now());
            outcome.recv_timeout(patience).map_err(|_| anyhow!("the anchor's disk does not answer"))?
        };
        let begun = self.slots.iter().filter_map(|slot| Some((&slot.name, begin(slot).transpose()?))).collect_vec();
        let (done, failures): (Vec<_>, Vec<_>) = begun
            .into_iter()
            .map(|(name, it)| it.and_then(finish).map(|()| name).map_err(|error| (name, error)))
            .partition_result();
        let failed = failures.iter().map(|(name, error)| format!("in {name}, {error}"));
        let done = (!done.is_empty()).then(|| format!("it holds in {}", done.iter().join(", ")));
        match &failures[..] {
            [] => Ok(()),
            [(_, error)] if !self.has_several() => bail!("{error}"),
            _ => bail!("{}", done.into_iter().chain(failed).join("; ")),
        }
    }

    /// Has each receiver with named readers leave their records with its sender. Says whether all have.
    pub fn leave(&self) -> bool {
        let receivers = self.slots.iter().filter_map(|slot| self.receiving(&slot.name).ok());
        let leave = |it: &mut Receiver| it.confirmations().is_empty() || it.leave();
        let stays = |it: &&readers::Service| !it.driver.drive(|role, _| Role::receiver(role).is_none_or(leave));
        receivers.filter(stays).count() == 0
    }

    /// Ends the service of all but `main`, which alone hears that another machine has taken the site.
    pub fn fence(&self) {
        self.change_standing(|standing| standing.is_fenced = true);
    }

    fn change_standing(&self, change: impl FnOnce(&mut Standing)) {
        let mut standing = self.standing();
        change(&mut standing);
        for (index, open) in self.slots.iter().enumerate().filter_map(|(index, it)| Some((index, it.open.get()?))) {
            open.service.take(&standing.identity, standing.retires(index));
        }
    }

    pub fn identity(&self) -> Identity {
        self.standing().identity.clone()
    }

    pub fn admit(&self, slot: usize, open: Open) {
        let standing = self.standing();
        open.service.take(&standing.identity, standing.retires(slot));
        if let Err(error) = open.service.take_roster(&standing) {
            tracing::error!("{error}");
        }
        let mut missed = self.slots[slot].missed_status();
        with_driver!(&open.service, driver => driver.handle_events(Vec::from_iter(missed.take())));
        assert!(self.slots[slot].open.set(open).is_ok(), "a stream opens once");
    }

    pub fn open(&self) -> impl Iterator<Item = &Open> {
        self.slots.iter().filter_map(|slot| slot.open.get())
    }

    fn further(&self) -> impl Iterator<Item = &Open> {
        self.slots[1..].iter().filter_map(|slot| slot.open.get())
    }

    fn standing(&self) -> MutexGuard<'_, Standing> {
        self.standing.lock().expect("nothing panics under this lock")
    }
}

impl Streams for Hosted {
    fn reload(&self, identity: &Identity) {
        self.change_standing(|standing| (standing.identity, standing.is_retired) = (identity.clone(), false));
    }

    fn retire(&self) {
        self.change_standing(|standing| standing.is_retired = true);
    }

    fn take_roster(&self, roster: Verified<Roster>) -> Result<()> {
        let mut standing = self.standing();
        standing.roster = Some(roster);
        self.open().map(|open| open.service.take_roster(&standing)).fold(Ok(()), Result::and)
    }
}

impl Standing {
    /// A fenced `main` stays, to tell its clients why.
    fn retires(&self, slot: usize) -> bool {
        self.is_retired || self.is_fenced && slot > 0
    }
}

impl Planned {
    fn new(site: &Config, stream: SiteStream, slot: usize, streams: u8, carrier: &mut Carrier) -> Result<Planned> {
        if stream.is_main() {
            return Ok(Planned { slot, stream, port: Port::main_among(streams), file: None });
        }
        let file = stream.file()?;
        let badge = Badge { id: file.declaration.id, key: StatusKey(file.status_key) };
        let port = carrier.add(badge, site.endpoint()?.streams[&stream.name].class.into())?;
        Ok(Planned { slot, stream, port, file: Some(file) })
    }

    /// Each try to open the stream looks for its anchor anew.
    pub fn config(&self) -> Result<Config> {
        self.file.as_ref().map_or_else(|| self.stream.config(), |file| self.stream.config_under(file))
    }
}

impl Slot {
    fn new(name: &str) -> Slot {
        let (obstacle, (open, missed_status, led_at)) =
            (Mutex::new("its log is being read".to_owned()), Default::default());
        Slot { name: name.to_owned(), open, obstacle, missed_status, led_at }
    }

    pub fn served(&self) -> Result<&Open, CallError> {
        let words = || format!("the stream {} is not open: {}", self.name, self.obstacle());
        self.open.get().ok_or_else(|| Cause::Unavailable.with(words()))
    }

    pub fn note_obstacle(&self, obstacle: String) {
        if std::mem::replace(&mut *self.obstacle(), obstacle.clone()) != obstacle {
            tracing::error!(stream = self.name, "cannot open the stream: {obstacle}");
        }
    }

    fn other_site(&self, verb: &str) -> CallError {
        let remedy = "so this call needs the address of the other endpoint";
        Cause::Refused.with(format!("this site {verb} the stream {}, {remedy}", self.name))
    }

    /// It counts for nothing unless it is open, current and writable here, and some member can lead it.
    fn ability(&self) -> Option<u32> {
        let (is_led, fitness) = self.open.get()?.service.with_member(|it| {
            let is_current = it.report().members[it.seat()].standing == scree_group::Standing::Current;
            (it.leader().is_some(), is_current.then(|| it.fitness() as u32))
        })?;
        let mut led_at = self.led_at.lock().expect("nothing panics under this lock");
        *led_at = is_led.then(Instant::now).or(*led_at);
        fitness.filter(|_| led_at.is_some_and(|at| at.elapsed() < ELECTION_WAIT_MAX))
    }

    fn missed_status(&self) -> MutexGuard<'_, Option<Input>> {
        self.missed_status.lock().expect("nothing panics under this lock")
    }

    fn obstacle(&self) -> MutexGuard<'_, String> {
        self.obstacle.lock().expect("nothing panics under this lock")
    }
}
