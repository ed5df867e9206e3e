//! A site, its network and its far end.

use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_base::{NodeId, SecretKey, Verified, encode};
use scree_group::wire::{Body, Message};
use scree_group::{BadFrame, BadRoster, Config, Fitness, Holder, Member, Refusal, Roster, Seat};
use scree_log::SimDisk;

use crate::application::{Application, FarEnd};
use crate::checker::Checker;
use crate::machine::{Machine, Process};
use crate::network::{Frame, Network};
use crate::{Millis, State};

/// Machines are named by their place in `machines`. At first that is their seat.
pub struct World {
    pub now: Millis,
    pub rng: ChaCha8Rng,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub far: FarEnd,
    pub checker: Checker,
    pub root: SecretKey,
    /// The newest that was issued.
    pub roster: Roster,
}

impl World {
    /// The first machine's folder is founded and the others are empty. None runs yet.
    pub fn new(seed: u64, seats: usize) -> World {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (root, roster) =
            (SecretKey::generate(&mut rng), Roster { end: NodeId::SENDER, serial: 0, seats: Vec::new() });
        let (network, far, checker) = Default::default();
        let mut world = World { now: 0, rng, machines: Vec::new(), network, far, checker, root, roster };
        world.issue(0..seats);
        scree_group::found(Arc::new(world.machines[0].disk.clone()), 0, encode(&State::default()).into()).unwrap();
        world
    }

    /// A group that has committed a batch, and whose members are all current.
    pub fn running(seed: u64, seats: usize) -> World {
        let mut world = World::new(seed, seats);
        (0..seats).for_each(|machine| world.start(machine));
        world.recover(5000);
        world
    }

    /// Gives these seats to new machines, which alone have the new roster and do not run yet.
    pub fn issue(&mut self, seats: std::ops::Range<Seat>) {
        for seat in seats.clone() {
            let key = SecretKey::generate(&mut self.rng).public().signing;
            let replaced = seat..self.roster.seats.len().min(seat + 1);
            self.roster.seats.splice(replaced, [Holder { key, address: ([0; 4], 0).into() }]);
        }
        self.roster.serial += 1;
        let (roster, sync_time) = (self.signed_roster(), self.machines.first().map_or(1, |first| first.sync_time));
        for holder in &roster.seats[seats] {
            let config = Config { key: holder.key, roster: roster.clone(), log_bytes_max: 64 << 10, slack_bytes: 4096 };
            self.machines.push(Machine::new(config, sync_time));
        }
    }

    pub fn signed_roster(&self) -> Verified<Roster> {
        self.root.sign(self.roster.clone()).verify(&self.root.public().signing).unwrap()
    }

    /// Puts the newest roster into one machine's config. Others may hear of it, and lose it with their disks.
    pub fn install_roster(&mut self, machine: usize) {
        let (roster, Machine { config, process, .. }) = (self.signed_roster(), &mut self.machines[machine]);
        config.roster = roster.clone();
        process.as_mut().map(|process| process.member.handle_roster(roster));
    }

    /// Those of the newest roster.
    pub fn seated(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|&it| self.roster.seat_of(&self.machines[it].config.key).is_some()).collect()
    }

    pub fn process(&mut self, machine: usize) -> &mut Process {
        self.machines[machine].process.as_mut().expect("the machine runs")
    }

    pub fn member(&mut self, machine: usize) -> &mut Member {
        &mut self.process(machine).member
    }

    pub fn takes_batches(&self, machine: usize) -> bool {
        self.machines[machine].process.as_ref().is_some_and(|process| process.member.takes_batches().is_ok())
    }

    /// One that takes batches and is not paused.
    pub fn leader(&self) -> Option<usize> {
        (0..self.machines.len()).find(|&it| self.takes_batches(it) && self.machines[it].paused_until <= self.now)
    }

    pub fn start(&mut self, machine: usize) {
        self.machines[machine].start(self.now, Application::new(machine, &self.checker), &self.checker, &mut self.rng);
    }

    pub fn cut_power(&mut self, machine: usize) {
        self.machines[machine].cut_power(&mut self.rng);
    }

    pub fn restart(&mut self, machine: usize) {
        self.cut_power(machine);
        self.start(machine);
    }

    pub fn restore(&mut self, machine: usize, backup: &SimDisk) {
        self.machines[machine].kill();
        let Machine { disk, is_old, promise, .. } = &mut self.machines[machine];
        (*disk, *is_old, *promise) = (backup.snapshot(), true, Default::default());
        self.start(machine);
    }

    /// Cuts these off from all others, in both directions.
    pub fn isolate(&mut self, side: &[usize]) {
        for other in (0..self.machines.len()).filter(|other| !side.contains(other)) {
            self.network.cuts.extend(side.iter().flat_map(|&machine| [(machine, other), (other, machine)]));
        }
    }

    /// Forgives the loss of all that is not saved.
    pub fn declare_disaster(&mut self) {
        self.checker.note_disaster(self.far.witness.recovery_epoch() + 1);
    }

    /// Gives the state that the batch leads to. No messages make it a note.
    pub fn propose(&mut self, machine: usize, messages: u32) -> Result<State, Refusal> {
        let body = self.rng.random::<[u8; 8]>().repeat(self.rng.random_range(2..13));
        self.propose_body(machine, messages, body.into())
    }

    pub fn propose_body(&mut self, machine: usize, messages: u32, body: Bytes) -> Result<State, Refusal> {
        let process = self.machines[machine].process.as_mut().ok_or(Refusal::NotLeader)?;
        process.application.propose(&mut process.member, messages, body, &mut self.checker)
    }

    pub fn read(&mut self, machine: usize) {
        let process = self.machines[machine].process.as_mut().expect("the machine runs");
        process.application.read(&mut process.member, &self.checker);
    }

    pub fn run(&mut self, time: Millis) {
        (0..time).for_each(|_| self.step());
    }

    /// How long it took, or `None` if it did not come about in time.
    pub fn run_until(&mut self, limit: Millis, mut is_done: impl FnMut(&mut World) -> bool) -> Option<Millis> {
        (1..=limit).find(|_| {
            self.step();
            is_done(self)
        })
    }

    /// Offers batches to these machines until one of them is committed.
    pub fn commit_among(&mut self, machines: &[usize], limit: Millis) -> Option<Millis> {
        let (mut offered, mut due) = (Vec::new(), vec![0; machines.len()]);
        self.run_until(limit, |world| {
            for (&machine, due) in machines.iter().zip(&mut due) {
                if let Some(Ok(state)) = (*due <= world.now).then(|| world.propose(machine, 1)) {
                    offered.push(state);
                    *due = world.now + 100;
                }
            }
            offered.contains(&world.checker.committed())
        })
    }

    /// Demands that a batch is committed, and that every seated machine is then current and has all.
    pub fn recover(&mut self, limit: Millis) {
        let seated = self.seated();
        self.commit_among(&seated, limit).expect("no progress once the faults have ended");
        let has_all = |world: &mut World, machine: usize| {
            let (committed, process) = (world.checker.committed(), world.process(machine));
            (process.application.state, process.member.stored()) == (committed, Some(process.application.point))
        };
        self.run_until(limit, |world| seated.iter().all(|&it| world.machines[it].is_current() && has_all(world, it)))
            .expect("a member does not catch up once the faults have ended");
        self.check_segments();
    }

    pub fn check_segments(&self) {
        self.machines.iter().flat_map(|machine| &machine.process).for_each(|it| it.check_segments(&self.checker));
    }

    pub fn step(&mut self) {
        self.now += 1;
        while let Some(frame) = self.network.poll(self.now) {
            self.deliver(frame);
        }
        (0..self.machines.len()).for_each(|machine| self.run_machine(machine));
        for record in self.machines.iter().flat_map(|machine| machine.disk.take_destroyed()) {
            self.checker.check_destroyed(&record, || self.machines.iter().any(|machine| machine.disk.holds(&record)));
        }
    }

    fn deliver(&mut self, frame: Frame) {
        let (from, machine) = (self.machines[frame.from].config.key, &mut self.machines[frame.to]);
        if self.now < machine.paused_until {
            self.network.deliver_at(machine.paused_until, frame);
        } else if let Some(process) = &mut machine.process {
            match process.member.handle_frame(&from, &frame.bytes) {
                Ok(()) | Err(BadFrame::Stranger | BadFrame::Roster(BadRoster::NeedsRestart)) => {}
                Err(error) => panic!("a member refuses an honest frame: {error}"),
            }
        }
    }

    fn observe(&mut self, from: usize, to: usize, message: &Message) {
        self.machines[from].note_sent(message);
        let (what, covered) = match message.body {
            Body::Vote { is_granted: true, .. } if self.machines[from].is_synced_vote(&message.body) => {
                return self.checker.note_synced_vote(message.header.term, to, from);
            }
            Body::Vote { is_pre_vote: false, is_granted: true, .. } => ("votes without a sync", 0),
            Body::Heartbeat { .. } => {
                let majority = self.machines[from].process.as_ref().map_or(1, |it| it.member.roster().majority());
                return self.checker.check_elected(message.header.term, from, majority);
            }
            Body::Snapshot(point) => ("snapshots sent", point.index),
            Body::Reset(_) => ("resets sent", u64::MAX),
            _ => return,
        };
        self.checker.count(what);
        self.machines[to].promise.covered = self.machines[to].promise.covered.max(covered);
    }

    fn run_machine(&mut self, from: usize) {
        let machine = &mut self.machines[from];
        let log_bytes_max = machine.config.log_bytes_max;
        let Some(Process { member, application, .. }) = machine.run(self.now) else { return };
        while let Some(event) = member.poll_event() {
            application.handle_event(event, &mut self.checker, &self.far);
        }
        if !self.far.is_cut_off && self.now.is_multiple_of(25) {
            application.renew(member, &self.checker, &mut self.far).ok();
        }
        if member.log_bytes() > log_bytes_max / 2 && member.fitness() != Fitness::Hung {
            application.compact(member);
        }
        let transmits: Vec<_> = std::iter::from_fn(|| member.poll_transmit()).collect();
        assert!(
            !application.is_behind(&self.checker) || !machine.is_current(),
            "a member is current before it has caught up"
        );
        machine.is_old = machine.is_old && !machine.is_current();
        if machine.disk.has_crashed() {
            self.checker.count("crashes within a write");
            self.cut_power(from);
        }
        for transmit in transmits {
            let to = self.machines.iter().position(|machine| machine.config.key == transmit.to).unwrap();
            let bytes = transmit.frame.join();
            self.observe(from, to, &Message::decode(&bytes).unwrap());
            self.network.send(self.now, Frame { from, to, bytes }, &mut self.rng);
        }
    }
}
