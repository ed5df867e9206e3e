//! All streams of a site, in either role.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::Router;
use itertools::Itertools;
use scree_api::NO_SUCH_STREAM;
use scree_carrier::{Badge, Carrier, Input, Port, StatusKey};
use scree_log::Disk;
use scree_net::Identity;
use scree_node::Config;
use scree_stream::{Endpoint, MAIN, Receiver, Report};

use crate::call_error::{CallError, Cause};
use crate::folders::streams::{left_out_among, refuse_streams_in_groups, stream_config, stream_file, usual_folders};
use crate::receiving::{Receiving, readers};
use crate::sending::{Sending, submit};
use crate::stream::{Site, Stream};
use crate::watch::Watched;

pub struct Hosted {
    /// `main` is first.
    slots: Vec<Slot>,
    /// The slot of each of the carrier's numbers.
    numbered: Vec<usize>,
    left_out: BTreeSet<String>,
    /// 0 until the far site has been heard.
    far_streams: AtomicU8,
    /// Locked while a stream is told of it, so that one that opens meanwhile misses nothing.
    standing: Mutex<Standing>,
}

/// A stream that the config names.
pub struct Slot {
    pub name: String,
    open: OnceLock<Open>,
    /// Why it is not open yet.
    obstacle: Mutex<String>,
}

pub struct Open {
    pub service: Service,
    pub watch: Arc<dyn Watched>,
    /// What the admin address serves under `/streams/NAME`.
    pub routes: Router,
}

pub enum Service {
    Sending(submit::Service),
    Receiving(readers::Service),
}

/// A stream whose declaration holds.
pub struct Planned {
    pub slot: usize,
    pub config: Config,
    pub port: Port,
    pub usual_folders: [PathBuf; 2],
}

struct Standing {
    identity: Identity,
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

    pub fn report(&self) -> Report {
        with_driver!(self, driver => driver.report())
    }

    fn take(&self, Standing { identity: Identity { charter, key, .. }, is_fenced }: &Standing) {
        let is_retired = *is_fenced || !charter.accepts(charter.node, &key.public());
        with_driver!(self, driver => driver.drive(|role, _| {
            role.leadership.is_retired = is_retired;
            if !is_retired {
                role.leadership.seated.reload(charter, key.clone());
            }
        }));
    }
}

impl Hosted {
    /// No stream is open yet. Also gives those beside `main` that can be opened.
    pub fn plan(config: &Config, identity: &Identity, data: &dyn Disk) -> Result<(Hosted, Carrier, Vec<Planned>)> {
        refuse_streams_in_groups(config, &identity.charter)?;
        let (mut slots, mut numbered) = (vec![Slot::new(MAIN)], vec![0]);
        let (mut carrier, mut planned) = (Carrier::default(), Vec::new());
        for name in config.endpoint()?.streams.keys() {
            let slot = Slot::new(name);
            match Planned::new(config, name, slots.len(), &mut carrier) {
                Ok(stream) => {
                    numbered.push(slots.len());
                    planned.push(stream);
                }
                Err(error) => slot.note_obstacle(format!("{error:#}; mend that, and restart this endpoint")),
            }
            slots.push(slot);
        }
        let left_out = left_out_among(config, data.list_unsealed().context("cannot list the data folder")?)?;
        let standing = Mutex::new(Standing { identity: identity.clone(), is_fenced: false });
        let hosted = Hosted { slots, numbered, left_out, far_streams: 0.into(), standing };
        Ok((hosted, carrier, planned))
    }

    pub fn main_port(&self) -> Port {
        Port::main_among(self.known_streams())
    }

    pub fn set_main(&self, main: Open) {
        assert!(self.slots[0].open.set(main).is_ok(), "main opens once");
    }

    pub fn main(&self) -> &Open {
        self.slots[0].open.get().expect("nothing is served before main is open")
    }

    /// `main` is first.
    pub fn slots(&self) -> &[Slot] {
        &self.slots
    }

    pub fn has_several(&self) -> bool {
        self.slots.len() > 1
    }

    /// Those that have a folder here, and that the config leaves out.
    pub fn left_out(&self) -> &BTreeSet<String> {
        &self.left_out
    }

    pub fn known_streams(&self) -> u8 {
        u8::try_from(self.slots.len() + self.left_out.len()).unwrap_or(u8::MAX)
    }

    /// What the far site has last given as its [`Hosted::known_streams`].
    pub fn far_streams(&self) -> Option<u8> {
        Some(self.far_streams.load(Ordering::SeqCst)).filter(|&count| count > 0)
    }

    /// An empty name is `main`'s.
    pub fn named(&self, name: &str) -> Result<&Slot, CallError> {
        let name = if name.is_empty() { MAIN } else { name };
        let unknown = || Cause::UnknownName.with(format!("{NO_SUCH_STREAM} {name:.100}"));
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

    /// Returns at once. To a stream that is not open yet, what it misses is like any gap.
    pub fn deliver(&self, carrier: &Carrier, number: usize, inputs: Vec<Input>, packet_gap: Duration) {
        // First, so that no answer of the far site is judged by an older count.
        if let Some(count) = carrier.far_streams().filter(|&count| Some(count) != self.far_streams()) {
            self.far_streams.store(count, Ordering::SeqCst);
        }
        if let Some(open) = self.slots[self.numbered[number]].open.get() {
            with_driver!(&open.service, driver => {
                driver.set_packet_gap(packet_gap);
                driver.handle_events(inputs);
            });
        }
    }

    /// Of each stream that this site sends. It blocks, and one that fails holds up no other.
    pub fn set_intakes_closed(&self, is_closed: bool) -> Result<()> {
        let order = |slot: &Slot| match &slot.served()?.service {
            Service::Sending(it) => it.intake.set_closed(is_closed, &it.driver),
            Service::Receiving(_) => Ok(()),
        };
        let failures = self.slots.iter().filter_map(|slot| Some((&slot.name, order(slot).err()?)));
        match &failures.collect_vec()[..] {
            [] => Ok(()),
            [(_, error)] if !self.has_several() => bail!("{error}"),
            failures => bail!("{}", failures.iter().map(|(name, error)| format!("in {name}, {error}")).join("; ")),
        }
    }

    /// Has each receiver with named readers leave their records with its sender. Says whether all have.
    pub fn leave(&self) -> bool {
        let receivers = self.slots.iter().filter_map(|slot| self.receiving(&slot.name).ok());
        let leave = |it: &mut Receiver| it.confirmations().is_empty() || it.leave();
        let stays = |it: &&readers::Service| !it.driver.drive(|role, _| crate::Role::receiver(role).is_none_or(leave));
        receivers.filter(stays).count() == 0
    }

    /// For all but `main`, and before the mesh endpoint lets in any new key.
    pub fn reload(&self, identity: &Identity) {
        self.change_standing(|standing| standing.identity = identity.clone());
    }

    /// Ends the service of all but `main`, which alone hears that another machine has taken the site.
    pub fn fence(&self) {
        self.change_standing(|standing| standing.is_fenced = true);
    }

    fn change_standing(&self, change: impl FnOnce(&mut Standing)) {
        let mut standing = self.standing();
        change(&mut standing);
        self.slots[1..].iter().filter_map(|slot| slot.open.get()).for_each(|open| open.service.take(&standing));
    }

    pub fn identity(&self) -> Identity {
        self.standing().identity.clone()
    }

    pub fn admit(&self, slot: usize, open: Open) {
        let standing = self.standing();
        open.service.take(&standing);
        assert!(self.slots[slot].open.set(open).is_ok(), "a stream opens once");
    }

    fn standing(&self) -> MutexGuard<'_, Standing> {
        self.standing.lock().expect("nothing panics under this lock")
    }
}

impl Planned {
    fn new(site: &Config, name: &str, slot: usize, carrier: &mut Carrier) -> Result<Planned> {
        let (config, usual_folders) = (stream_config(site, name)?, usual_folders(site, name)?);
        let file = stream_file(site, name)?;
        let badge = Badge { id: file.declaration.id, key: StatusKey(file.status_key) };
        let port = carrier.add(badge, site.endpoint()?.streams[name].class.into())?;
        Ok(Planned { slot, config, port, usual_folders })
    }
}

impl Slot {
    fn new(name: &str) -> Slot {
        Slot { name: name.to_owned(), open: OnceLock::new(), obstacle: Mutex::new("its log is being read".to_owned()) }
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

    fn obstacle(&self) -> MutexGuard<'_, String> {
        self.obstacle.lock().expect("nothing panics under this lock")
    }
}
