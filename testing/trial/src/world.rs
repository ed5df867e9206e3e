//! Both ends, the channel between them and their clients, on one clock.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use scree_base::{Instant, NodeId, decode};
use scree_log::SimDisk;
use scree_stream::wire::{ReceiverStatus, SenderStatus, Session};
use scree_stream::{OpenError, Receiver, Report, Sender, Settings, State};

use crate::clients::{Checker, Follower, Producers, Server, Twins, Violation, check_copies, require};
use crate::plan::found;
use crate::{Channel, Dice, Host, Keys, Tally};

pub const STEP: Duration = Duration::from_millis(5);
pub const WAIT_MAX: Duration = Duration::from_secs(600);

pub struct World {
    pub now: Instant,
    pub dice: Dice,
    pub keys: Keys,
    pub settings: Settings,
    /// The senders. There is more than one while a clone runs.
    pub sites: Vec<Site>,
    pub receiver: Host<Receiver>,
    /// A second receiver, while one runs. The two change places when the sender has changed over.
    pub standby: Option<Host<Receiver>>,
    /// From the senders to the receiver.
    pub forward: Channel,
    pub back: Channel,
    pub checker: Checker,
    /// The first reads the whole stream once, and confirms as the first named reader if there is one.
    pub followers: Vec<Follower>,
    /// How far it has confirmed.
    confirmed: u64,
    /// The chance, in each step, of a request with new messages. Resends go on regardless.
    pub load: f64,
    pub twins: Twins,
    pub tally: Tally,
    /// Each step checks that no last copy was destroyed. That suits runs in which no saved message is given up.
    pub guards_copies: bool,
    sender_starts: u64,
    last_disk_id: u32,
    /// How far the receiver's disk was synced when its process last said.
    pub receiver_synced: u64,
}

/// A sender's machine, and its producers.
pub struct Site {
    pub host: Host<Sender>,
    /// Goes with the anchor. What was accepted under one must be output, whatever becomes of the data folder.
    pub disk_id: u32,
    producers: Option<Producers>,
    /// Which of all the senders' starts its process had.
    start: u64,
    /// It was the last to be in session with the receiver.
    is_holder: bool,
    /// The receiver's log has grown under another sender, so this disk's unsaved messages may have lost their places.
    is_overtaken: bool,
    /// It was cut off while another served. The twins stay away, since it cannot know how far they have got.
    pub(crate) is_displaced: bool,
}

impl Site {
    fn session(&self) -> Option<Session> {
        let status: SenderStatus = decode(self.host.process.as_ref()?.status.as_ref()?).ok()?;
        Some(status.standing?.session)
    }
}

impl World {
    /// A newly founded stream, with both ends running.
    pub fn new(seed: u64, settings: Settings, producers: usize) -> World {
        let (mut dice, keys) = (Dice::seed_from_u64(seed), Keys::for_stream(&settings));
        let [sender_disk, receiver_disk] = [SimDisk::default(), SimDisk::default()];
        found([&sender_disk, &receiver_disk], &settings, &mut dice);
        let mut world = World {
            now: Instant::START,
            dice,
            checker: Checker::new(keys.root, producers, &settings),
            keys,
            settings,
            sites: Vec::new(),
            receiver: Host::new(receiver_disk),
            standby: None,
            forward: Channel::default(),
            back: Channel::default(),
            followers: vec![Follower::new(1, false)],
            confirmed: 0,
            load: 0.0,
            twins: Twins::default(),
            tally: Tally::default(),
            guards_copies: false,
            sender_starts: 0,
            last_disk_id: 0,
            receiver_synced: 0,
        };
        world.add_site(sender_disk);
        world.start_sender(0).and(world.start_receiver()).expect("nothing has failed yet");
        world
    }

    /// Its sender is not started.
    pub fn add_site(&mut self, disk: SimDisk) {
        self.last_disk_id += 1;
        let host = Host::new(disk);
        self.sites.push(Site {
            host,
            disk_id: self.last_disk_id,
            producers: None,
            start: 0,
            is_holder: false,
            is_overtaken: false,
            is_displaced: false,
        });
    }

    pub fn replace_sender_disk(&mut self, site: usize, disk: SimDisk) {
        self.sites[site].host.kill();
        self.add_site(disk);
        let (Site { host, disk_id, is_holder, is_overtaken, .. }, new) =
            (self.sites.swap_remove(site), &mut self.sites[site]);
        (new.host.anchor, new.disk_id, new.is_holder, new.is_overtaken) =
            (host.anchor, disk_id, is_holder, is_overtaken);
    }

    /// The receiver is not started. `synced` is how far it had synced when the backup was taken.
    pub fn restore_receiver(&mut self, disk: SimDisk, synced: u64) {
        self.receiver.replace_disk(disk);
        self.receiver_synced = synced;
    }

    /// Running ends take the new charters, and hear nothing more that was sent under the old.
    pub fn replace_key(&mut self, end: NodeId) {
        self.keys.replace(end);
        self.sites.iter_mut().for_each(|site| site.host.reload(&self.keys, NodeId::SENDER));
        self.standby.iter_mut().chain([&mut self.receiver]).for_each(|host| host.reload(&self.keys, NodeId::RECEIVER));
        self.forward.forget();
        self.back.forget();
    }

    pub fn start_sender(&mut self, site: usize) -> Result<(), OpenError> {
        let site = &mut self.sites[site];
        self.sender_starts += 1;
        site.start = self.sender_starts;
        site.producers = Some(Producers::new(&self.checker, site.disk_id));
        site.host.start(&self.keys, &self.settings, &mut self.dice)
    }

    pub fn start_receiver(&mut self) -> Result<(), OpenError> {
        self.followers.iter_mut().for_each(Follower::hang_up);
        self.receiver.start(&self.keys, &self.settings, &mut self.dice)
    }

    pub fn step(&mut self) -> Result<(), Violation> {
        self.now += STEP;
        let arrivals = self.back.take_arrivals(self.now, &mut self.dice);
        for site in 0..self.sites.len() {
            let host = &mut self.sites[site].host;
            let [own, far] = [&host.own_keys, &self.receiver.own_keys].map(|keys| keys.as_ref().unwrap_or(&self.keys));
            if own.fit(far) {
                host.deliver(&arrivals);
                host.step(self.now, &mut self.forward, &mut self.dice);
            } else {
                host.step(self.now, &mut Channel::default(), &mut self.dice);
            }
            self.excuse_if_overtaken(site);
            self.produce(site)?;
        }
        self.note_holder();
        let arrivals = self.forward.take_arrivals(self.now, &mut self.dice);
        for host in [&mut self.receiver].into_iter().chain(&mut self.standby) {
            host.deliver(&arrivals);
            host.step(self.now, &mut self.back, &mut self.dice);
            self.checker.note_signed(signed_by(host));
            if let Some(process) = host.running(self.now) {
                process.asker.step(&mut process.endpoint, &self.checker, &mut self.dice)?;
            }
        }
        if self.standby.as_ref().is_some_and(|standby| self.is_anchored_with(standby)) {
            self.change_receivers();
        }
        self.note_receiver_synced();
        if self.guards_copies {
            self.check_copies()?;
        }
        self.consume()
    }

    fn check_copies(&self) -> Result<(), Violation> {
        let receivers = [&self.receiver].into_iter().chain(&self.standby).map(|host| &host.disk);
        let folders = receivers.chain(self.sites.iter().map(|site| &site.host.disk));
        let holder = self.sites.iter().find(|site| site.is_holder && !site.is_overtaken);
        let anchors = self.sites.iter().map(|site| &site.host.anchor);
        check_copies(folders, anchors, &self.checker, holder.map(|site| site.disk_id), self.confirmed)
    }

    /// The readers go over to the standby.
    pub fn change_receivers(&mut self) {
        self.standby.iter_mut().for_each(|standby| std::mem::swap(standby, &mut self.receiver));
        self.followers.iter_mut().for_each(Follower::hang_up);
        self.receiver_synced = self.receiver.report().map_or(0, |report| report.synced_through);
    }

    pub fn run_for(&mut self, span: Duration) -> Result<(), Violation> {
        let end = self.now + span;
        self.run_until("the time to pass", |world| world.now >= end)
    }

    pub fn run_until(&mut self, goal: &str, mut is_reached: impl FnMut(&mut World) -> bool) -> Result<(), Violation> {
        let deadline = self.now + WAIT_MAX;
        while !is_reached(self) {
            require!(self.now < deadline, "stalled", "waiting for {goal}: {:#?}", self.reports());
            self.step()?;
        }
        Ok(())
    }

    /// The senders' and then the receiver's.
    pub fn reports(&self) -> Vec<Option<Report>> {
        self.sites.iter().map(|site| site.host.report()).chain([self.receiver.report()]).collect()
    }

    /// By their own account, all ends are running and have a whole copy.
    pub fn is_healthy(&self) -> bool {
        let is_healthy = |report: Report| report.state == State::Running && !report.only_one_copy;
        self.reports().into_iter().all(|report| report.is_some_and(is_healthy))
    }

    pub fn receiver_status(&self) -> Option<ReceiverStatus> {
        status_of(&self.receiver)
    }

    /// It is the first sender's receiver, and knows that.
    fn is_anchored_with(&self, receiver: &Host<Receiver>) -> bool {
        let is_anchored = |status: ReceiverStatus| {
            let grant = status.grant?;
            Some(
                Some(grant.session) == self.sites[0].session()
                    && Some(grant.testimony.lineage.anchor) == status.granted,
            )
        };
        status_of(receiver).and_then(is_anchored).unwrap_or(false)
    }

    /// An overtaken disk is as old as a backup, and counts as replaced. A process that has answered is not excused.
    fn excuse_if_overtaken(&mut self, site: usize) {
        let site = &mut self.sites[site];
        if site.is_overtaken && site.host.report().is_some_and(|report| report.state == State::CatchingUp) {
            self.last_disk_id += 1;
            (site.disk_id, site.is_overtaken) = (self.last_disk_id, false);
            site.producers.iter_mut().for_each(|producers| producers.disk = self.last_disk_id);
        }
    }

    fn note_holder(&mut self) {
        let Some(grant) = self.receiver_status().and_then(|status| status.grant) else { return };
        let is_in_session = |site: &Site| site.session() == Some(grant.session);
        if self.sites.iter().any(is_in_session) {
            self.sites.iter_mut().for_each(|site| site.is_holder = is_in_session(site));
        }
    }

    fn note_receiver_synced(&mut self) {
        let Some(synced) = self.receiver.report().map(|report| report.synced_through) else { return };
        if synced > std::mem::replace(&mut self.receiver_synced, synced) {
            self.sites.iter_mut().for_each(|site| site.is_overtaken |= !site.is_holder);
        }
    }

    fn produce(&mut self, site: usize) -> Result<(), Violation> {
        let Site { host, producers: Some(producers), start, is_displaced, .. } = &mut self.sites[site] else {
            return Ok(());
        };
        let Some(process) = host.running(self.now) else { return Ok(()) };
        let answers = producers.collect(&mut process.endpoint, &mut self.checker)?;
        let may_prune = self.settings.keep_bytes.or(self.settings.keep_seconds).is_some();
        let server =
            Server { process: *start, sender: &mut process.endpoint, store: &process.store, answers, may_prune };
        if !*is_displaced {
            self.twins.step(server, &mut self.dice, &mut self.tally)?;
        }
        producers.step(&mut process.endpoint, self.load, &mut self.checker, &mut self.dice, &mut self.tally)
    }

    /// A receiver that is being displaced falls behind unawares, so beside a standby it has only its `asker`.
    fn consume(&mut self) -> Result<(), Violation> {
        if self.standby.is_some() && !self.is_anchored_with(&self.receiver) {
            return Ok(());
        }
        let Some(process) = self.receiver.running(self.now) else { return Ok(()) };
        let horizon = process.endpoint.horizon();
        for follower in &mut self.followers {
            follower.expendable = self.confirmed;
            follower.read(&process.store, &horizon, self.dice.random_range(1..2000), &mut self.checker)?;
        }
        if let (Some(name), Some(follower)) = (self.settings.readers.first(), self.followers.first())
            && self.dice.random_bool(0.01)
        {
            self.confirmed = follower.position() - 1;
            // A stop shows in the report.
            let _ = process.endpoint.handle_confirm(name, self.confirmed);
        }
        Ok(())
    }
}

/// The position of the receipt in its status, or 0.
pub fn signed_by<E>(receiver: &Host<E>) -> u64 {
    status_of(receiver).and_then(|status| status.grant?.receipt).map_or(0, |it| it.unverified().mark.position)
}

pub fn status_of<E>(receiver: &Host<E>) -> Option<ReceiverStatus> {
    decode(receiver.process.as_ref()?.status.as_ref()?).ok()
}
