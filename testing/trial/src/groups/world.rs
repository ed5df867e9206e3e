//! Two ends of any size, the channel between them, and clients that look for the leaders.

use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use scree_base::{Instant, NodeId};
use scree_log::SimDisk;
use scree_stream::{Machine, ReadIndex, Receiver, Report, Seated, Sender, Settings, State};

use super::end::{End, Leader};
use crate::clients::{Checker, Follower, Producers, Server, Twins, Violation, check_copies, require};
use crate::plan::found;
use crate::world::{STEP, WAIT_MAX, signed_by};
use crate::{Channel, Dice, Keys, Process, Role, Tally};

/// The chance, in each step, that clients try another machine that claims to lead.
const RESTLESSNESS: f64 = 0.01;

pub struct World {
    pub now: Instant,
    pub dice: Dice,
    pub keys: Keys,
    pub settings: Settings,
    pub senders: End<Sender>,
    pub receivers: End<Receiver>,
    pub forward: Channel,
    pub back: Channel,
    pub checker: Checker,
    /// The first reads the whole stream once, and confirms as the first named reader if there is one.
    pub followers: Vec<Follower>,
    /// The chance, in each step, of a request with new messages. Resends go on regardless.
    pub load: f64,
    pub twins: Twins,
    pub tally: Tally,
    /// Each step checks that no last copy was destroyed. That suits runs in which no saved message is given up.
    pub guards_copies: bool,
    /// How often a majority of the sender's disks was lost. What was accepted since then must be output.
    pub lost_sites: u32,
    /// For a story in which an operator gives up what they have seen.
    pub are_clients_away: bool,
    pub are_producers_away: bool,
    /// Data folders that the operator has taken out at some time. They count as copies.
    pub shelf: Vec<SimDisk>,
    confirmed: u64,
    submitting: Call,
    producers: Option<Producers>,
    reading: Call,
}

/// The connection that an end's clients share. They use it as the daemon does, once the group has confirmed its leader.
#[derive(Default)]
struct Call {
    to: Option<(Leader, ReadIndex)>,
    number: u64,
}

impl World {
    /// A newly founded stream, with all machines running. `seats` are the sender's and the receiver's.
    pub fn new(seed: u64, seats: [usize; 2], settings: Settings, producers: usize) -> World {
        let (mut dice, mut keys) = (Dice::seed_from_u64(seed), Keys::for_stream(&settings));
        keys.seat_anew(NodeId::SENDER, 1..seats[0]);
        keys.seat_anew(NodeId::RECEIVER, 1..seats[1]);
        let [senders_disk, receivers_disk] = [SimDisk::default(), SimDisk::default()];
        found([&senders_disk, &receivers_disk], &settings, &mut dice);
        let mut world = World {
            now: Instant::START,
            dice,
            checker: Checker::new(keys.root, producers, &settings),
            senders: End::new(senders_disk, &keys),
            receivers: End::new(receivers_disk, &keys),
            keys,
            settings,
            forward: Channel::default(),
            back: Channel::default(),
            followers: vec![Follower::new(1, false)],
            load: 0.0,
            twins: Twins::default(),
            tally: Tally::default(),
            guards_copies: false,
            lost_sites: 0,
            are_clients_away: false,
            are_producers_away: false,
            shelf: Vec::new(),
            confirmed: 0,
            submitting: Call::default(),
            producers: None,
            reading: Call::default(),
        };
        world.start_all();
        world
    }

    /// Every seat that is down, on a disk without faults.
    pub fn start_all(&mut self) {
        fn start<E: Machine + Role>(end: &mut End<E>, keys: &Keys, settings: &Settings, dice: &mut Dice) {
            for seat in 0..end.seats {
                if end.hosts[seat].process.is_none() {
                    end.start(seat, keys, settings, dice).expect("its disk has no faults");
                }
            }
        }
        start(&mut self.senders, &self.keys, &self.settings, &mut self.dice);
        start(&mut self.receivers, &self.keys, &self.settings, &mut self.dice);
    }

    /// After a change of `keys`.
    pub fn reload(&mut self) {
        self.senders.reload(self.now, &self.keys);
        self.receivers.reload(self.now, &self.keys);
    }

    pub fn step(&mut self) -> Result<(), Violation> {
        self.now += STEP;
        let arrivals = self.back.take_arrivals(self.now, &mut self.dice);
        self.senders.step(self.now, &arrivals, &mut self.forward, &mut self.dice);
        if !self.are_clients_away && !self.are_producers_away {
            self.produce()?;
        }
        let arrivals = self.forward.take_arrivals(self.now, &mut self.dice);
        self.receivers.step(self.now, &arrivals, &mut self.back, &mut self.dice);
        if self.guards_copies {
            let senders = self.senders.hosts.iter().map(|host| &host.disk);
            let folders = self.receivers.hosts.iter().map(|host| &host.disk).chain(senders).chain(&self.shelf);
            let anchors = self.senders.hosts.iter().map(|host| &host.anchor);
            check_copies(folders, anchors, &self.checker, Some(self.lost_sites), self.confirmed)?;
        }
        if self.are_clients_away {
            return Ok(());
        }
        for host in &mut self.receivers.hosts {
            self.checker.note_signed(signed_by(host));
            if let Some(process) = host.running(self.now)
                && let Some(receiver) = process.endpoint.leader_mut()
            {
                process.asker.step(receiver, &self.checker, &mut self.dice)?;
            }
        }
        self.consume()
    }

    pub fn run_for(&mut self, span: Duration) -> Result<(), Violation> {
        let end = self.now + span;
        self.run_until("the time to pass", |world| world.now >= end)
    }

    pub fn run_until(&mut self, goal: &str, mut is_reached: impl FnMut(&mut World) -> bool) -> Result<(), Violation> {
        let deadline = self.now + WAIT_MAX;
        while !is_reached(self) {
            require!(self.now < deadline, "stalled", "waiting for {goal}: {}", self.describe());
            self.step()?;
        }
        Ok(())
    }

    /// Of all seats, the sender's first.
    pub fn reports(&self) -> impl Iterator<Item = Option<Report>> {
        let senders = self.senders.hosts[..self.senders.seats].iter().map(|host| host.report());
        senders.chain(self.receivers.hosts[..self.receivers.seats].iter().map(|host| host.report()))
    }

    pub fn describe(&self) -> String {
        let senders = (0..self.senders.seats).map(|seat| self.senders.member(seat));
        let members = senders.chain((0..self.receivers.seats).map(|seat| self.receivers.member(seat)));
        let lines =
            self.reports().zip(members).map(|(it, member)| format!("\n{it:?}\n{:?}", member.map(|it| it.report())));
        lines.collect()
    }

    /// By their own account both ends are running and have a whole copy, and so has each seat.
    pub fn is_healthy(&self) -> bool {
        let is_healthy = |report: Report| report.state == State::Running && !report.only_one_copy;
        [self.senders.report(), self.receivers.report()].into_iter().all(|report| report.is_some_and(is_healthy))
            && self.reports().all(|report| report.is_some_and(|it| it.missing.is_empty()))
            && self.senders.are_all_current()
            && self.receivers.are_all_current()
    }

    /// All that was submitted is saved and read.
    pub fn is_drained(&self) -> bool {
        let is_read = self.receivers.report().is_some_and(|report| self.checker.output() >= report.synced_through);
        let is_sent = self.senders.report().is_some_and(|report| report.saved_through == report.synced_through);
        self.checker.is_drained() && self.twins.running() == 0 && is_read && is_sent
    }

    /// The producers have been told to ask where they stand, and to send the rest again.
    pub fn give_up_accepted(&mut self) {
        (self.lost_sites, self.submitting.to) = (self.lost_sites + 1, None);
    }

    pub fn may_prune(&self) -> bool {
        self.settings.keep_bytes.or(self.settings.keep_seconds).is_some() || self.senders.hosts[0].keeps_nothing
    }

    fn produce(&mut self) -> Result<(), Violation> {
        let may_prune = self.may_prune();
        if self.submitting.redial(self.now, &mut self.senders, &mut self.dice) {
            self.producers = Some(Producers::new(&self.checker, self.lost_sites));
        }
        let (Some(Process { endpoint, store, .. }), Some(producers)) =
            (self.submitting.process(self.now, &mut self.senders), &mut self.producers)
        else {
            return Ok(());
        };
        let sender = endpoint.leader_mut().expect("the call would have ended");
        let answers = producers.collect(sender, &mut self.checker)?;
        let server = Server { process: self.submitting.number, sender, store, answers, may_prune };
        self.twins.step(server, &mut self.dice, &mut self.tally)?;
        producers.step(sender, self.load, &mut self.checker, &mut self.dice, &mut self.tally)
    }

    fn consume(&mut self) -> Result<(), Violation> {
        if self.reading.redial(self.now, &mut self.receivers, &mut self.dice) {
            self.followers.iter_mut().for_each(Follower::hang_up);
        }
        let is_latest = self.reading.to.is_some_and(|(leader, _)| self.receivers.is_latest(leader));
        let Some(Process { endpoint, store, .. }) = self.reading.process(self.now, &mut self.receivers) else {
            return Ok(());
        };
        let receiver = endpoint.leader_mut().expect("the call would have ended");
        let horizon = receiver.horizon();
        // One that is being deposed falls behind unawares. Its asker sees that it names no end.
        if is_latest {
            self.checker.check_horizon(&horizon)?;
        }
        for follower in &mut self.followers {
            follower.expendable = self.confirmed;
            follower.read_on(store, &horizon, self.dice.random_range(1..2000), &mut self.checker)?;
        }
        if let (Some(name), Some(follower)) = (self.settings.readers.first(), self.followers.first())
            && self.dice.random_bool(0.01)
        {
            self.confirmed = follower.position() - 1;
            receiver.handle_confirm(name, self.confirmed).ok();
        }
        Ok(())
    }
}

impl Call {
    /// Says whether a new call has begun.
    fn redial<E: Machine + Role>(&mut self, now: Instant, end: &mut End<E>, dice: &mut Dice) -> bool {
        self.to.take_if(|(leader, _)| !end.leaders().any(|it| it == *leader));
        if self.to.is_some() && !dice.random_bool(RESTLESSNESS) {
            return false;
        }
        let others = end.leaders().filter(|&it| self.to.is_none_or(|(leader, _)| leader != it));
        let Some(leader) = others.choose(dice) else { return false };
        let Some(process) = end.hosts[leader.host].running(now) else { return false };
        *self = Call { to: Some((leader, process.endpoint.ask_group())), number: self.number + 1 };
        true
    }

    fn process<'a, E: Machine + Role>(&self, now: Instant, end: &'a mut End<E>) -> Option<&'a mut Process<Seated<E>>> {
        let (leader, read) = self.to?;
        end.hosts[leader.host].running(now).filter(|process| process.endpoint.is_confirmed(read))
    }
}
