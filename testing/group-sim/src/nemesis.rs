//! Random faults under load, and then a calm in which the group must recover.
//!
//! Outside a disaster, the seats that have lost data and are not yet current again stay a minority.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use scree_log::{Disk, SimDisk};

use crate::lasting::outlast;
use crate::machine::Process;
use crate::{Millis, Tally, Weather, World};

const STORM: Millis = 20_000;
/// Twice the longest election timeout, and time to catch up on the slowest disk.
const CALM: Millis = 15_000;

type Fault = fn(&mut Nemesis, usize) -> Option<()>;

const FAULTS: [(&str, Fault); 20] = [
    ("kills", Nemesis::kill),
    ("power cuts", Nemesis::cut_power),
    ("power cuts of the site", Nemesis::cut_all_power),
    ("crashes armed", Nemesis::arm_crash),
    ("pauses", Nemesis::pause),
    ("partitions", Nemesis::partition),
    ("links cut one way", Nemesis::cut_link),
    ("changes of weather", Nemesis::change_weather),
    ("disks hung", Nemesis::hang_disk),
    ("syncs failed", Nemesis::fail_syncs),
    ("disks emptied", Nemesis::empty_disk),
    ("disks rolled back", Nemesis::roll_back),
    ("backups of two moments", Nemesis::mix_files),
    ("segments damaged", Nemesis::damage),
    ("handovers", Nemesis::hand_over),
    ("false hangups", Nemesis::hang_up),
    ("members replaced", Nemesis::replace),
    ("groups grown", Nemesis::grow),
    ("sites restored", Nemesis::restore_site),
    ("seats excused", Nemesis::excuse),
];

struct Nemesis {
    world: World,
    /// Each with the machine that it is of.
    backups: Vec<(usize, SimDisk)>,
    /// The operator excuses these seats until the group has recovered.
    excused: Vec<usize>,
}

/// Plays one seed, and panics if a promise breaks.
pub fn play(seed: u64) -> Tally {
    let mut world = World::new(seed, [3, 5, 3, 5, 3, 3, 3, 1][seed as usize % 8]);
    let rng = &mut world.rng;
    // Each seed has faults of its own few kinds, so that rare combinations are not drowned out.
    let kinds = rng.random_range(3..=FAULTS.len());
    let faults: Vec<_> = FAULTS.choose_multiple(rng, kinds).collect();
    let (gap, load) = (*[60, 150, 400].choose(rng).unwrap(), *[0.005, 0.05, 0.2].choose(rng).unwrap());
    let slowest_sync = *[1, 1, 5, 30].choose(rng).unwrap();
    world.machines.iter_mut().for_each(|machine| machine.sync_time = rng.random_range(1..=slowest_sync));
    world.network.holds_at_cuts = rng.random();
    let mut nemesis = Nemesis { world, backups: Vec::new(), excused: Vec::new() };
    while nemesis.world.now < STORM {
        if nemesis.world.rng.random_ratio(1, gap) {
            let (victim, (name, fault)) = (nemesis.victim(), faults.choose(&mut nemesis.world.rng).unwrap());
            fault(&mut nemesis, victim).into_iter().for_each(|()| nemesis.world.checker.count(name));
        }
        nemesis.operate();
        nemesis.work(load);
        nemesis.world.step();
    }
    nemesis.world.check_segments();
    nemesis.spare_a_majority();
    nemesis.calm();
    outlast(&mut nemesis.world);
    nemesis.world.checker.tally
}

impl Nemesis {
    fn victim(&mut self) -> usize {
        let any = self.world.rng.random_range(0..self.world.machines.len());
        self.world.leader().filter(|_| self.world.rng.random_ratio(1, 4)).unwrap_or(any)
    }

    fn spell(&mut self) -> Millis {
        self.world.now + self.world.rng.random_range(20..1200)
    }

    fn work(&mut self, load: f64) {
        let world = &mut self.world;
        for machine in 0..world.machines.len() {
            let is_awake = world.machines[machine].paused_until <= world.now && world.rng.random_bool(load);
            let Some(process) = world.machines[machine].process.as_mut().filter(|_| is_awake) else { continue };
            let Process { member, application, .. } = process;
            match world.rng.random_range(0..400) {
                0 => application.adopt_own_state(member),
                1..8 => application.compact(member),
                8..100 => world.read(machine),
                draw => drop(world.propose(machine, draw % 20)),
            }
        }
        if world.rng.random_ratio(1, 500) && !world.checker.is_recovering() {
            world.far.saved = world.checker.committed();
        }
    }

    /// Repairs, in no hurry.
    fn operate(&mut self) {
        let (machine, world) = (self.victim(), &mut self.world);
        match world.rng.random_range(0..1000) {
            0..25 if world.machines[machine].process.is_none() => world.start(machine),
            25..29 if !world.machines[machine].is_old => {
                self.backups.push((machine, world.machines[machine].disk.snapshot()))
            }
            29 => world.network.heal(),
            30 => world.network.release(),
            31 => world.network.weather = Weather::default(),
            32..34 if world.roster.serial > 1 => world.install_roster(machine),
            _ => {}
        }
        self.excused.retain(|_| self.world.checker.is_recovering());
        if let Some(process) = &mut self.world.machines[machine].process {
            self.excused.iter().for_each(|&seat| process.member.excuse(seat).unwrap_or_default());
        }
    }

    fn mend(&mut self, machine: usize) {
        self.world.install_roster(machine);
        let machine = &mut self.world.machines[machine];
        (machine.paused_until, machine.disk_hangs_until) = (0, 0);
        machine.disk.crash_after(None);
        machine.disk.fail_syncs(0);
    }

    /// A majority of current members must make progress with all others cut off.
    fn spare_a_majority(&mut self) {
        let world = &mut self.world;
        // A new roster can make a member join anew.
        world.seated().into_iter().for_each(|machine| world.install_roster(machine));
        let is_sound = |&machine: &usize| {
            let machine = &world.machines[machine];
            machine.is_current() && machine.process.iter().all(|it| !it.application.is_given_up(&world.checker))
        };
        let majority = world.roster.majority();
        let core = world.seated().into_iter().filter(is_sound).choose_multiple(&mut world.rng, majority);
        world.network.weather = Weather::default();
        if core.len() == majority {
            world.network.heal();
            world.isolate(&core);
            core.iter().for_each(|&machine| self.mend(machine));
            self.world.commit_among(&core, CALM).expect("no progress with a current majority");
            self.world.checker.count("bare majorities that went on");
        }
    }

    fn calm(&mut self) {
        self.world.network.heal();
        for machine in self.world.seated() {
            self.mend(machine);
            if self.world.machines[machine].process.is_none() {
                self.world.start(machine);
            }
        }
        self.world.recover(CALM);
    }

    fn may_lose_data(&self, machine: usize) -> Option<()> {
        let seated = self.world.seated();
        let old = seated.iter().filter(|&&other| other == machine || self.world.machines[other].is_old).count();
        (seated.contains(&machine) && old < self.world.roster.majority()).then_some(())
    }

    fn backup(&mut self) -> SimDisk {
        let recent = if self.world.rng.random() { self.backups.len().saturating_sub(4) } else { 0 };
        self.backups[recent..].choose(&mut self.world.rng).cloned().unwrap_or_default().1
    }

    fn kill(&mut self, machine: usize) -> Option<()> {
        self.world.machines[machine].kill();
        self.hang_up(machine)
    }

    fn cut_power(&mut self, machine: usize) -> Option<()> {
        self.world.cut_power(machine);
        Some(())
    }

    fn cut_all_power(&mut self, _: usize) -> Option<()> {
        self.world.seated().into_iter().try_for_each(|machine| self.cut_power(machine))
    }

    fn arm_crash(&mut self, machine: usize) -> Option<()> {
        self.world.machines[machine].disk.crash_after(Some(self.world.rng.random_range(1..40)));
        Some(())
    }

    fn pause(&mut self, machine: usize) -> Option<()> {
        self.world.machines[machine].paused_until = self.spell();
        Some(())
    }

    fn partition(&mut self, machine: usize) -> Option<()> {
        let others = self.world.rng.random_range(0..self.world.machines.len().div_ceil(2));
        let side: Vec<usize> = (0..others).map(|_| self.victim()).chain([machine]).collect();
        self.world.network.heal();
        self.world.isolate(&side);
        Some(())
    }

    fn cut_link(&mut self, machine: usize) -> Option<()> {
        let other = self.victim();
        (other != machine && self.world.network.cuts.insert((machine, other))).then_some(())
    }

    fn change_weather(&mut self, _: usize) -> Option<()> {
        let mut share = || *[0.0, 0.02, 0.3].choose(&mut self.world.rng).unwrap();
        let jitter = (share() * 200.0) as Millis;
        self.world.network.weather = Weather { loss: share(), repeats: share(), stragglers: share(), jitter };
        Some(())
    }

    fn hang_disk(&mut self, machine: usize) -> Option<()> {
        self.world.machines[machine].disk_hangs_until = self.spell();
        Some(())
    }

    fn fail_syncs(&mut self, machine: usize) -> Option<()> {
        let machine = &self.world.machines[machine];
        machine.process.as_ref().map(|_| machine.disk.fail_syncs(self.world.rng.random_range(1..4)))
    }

    fn empty_disk(&mut self, machine: usize) -> Option<()> {
        self.may_lose_data(machine).map(|()| self.world.restore(machine, &SimDisk::default()))
    }

    /// To any member's backup.
    fn roll_back(&mut self, machine: usize) -> Option<()> {
        let backup = self.backup();
        self.may_lose_data(machine).map(|()| self.world.restore(machine, &backup))
    }

    /// A backup that was copied file by file while the member ran.
    fn mix_files(&mut self, machine: usize) -> Option<()> {
        self.may_lose_data(machine)?;
        let earlier = self.backups.iter().rfind(|(of, disk)| *of == machine && disk.open("snapshot.1").is_ok())?;
        let mut disks = [earlier.1.snapshot(), self.world.machines[machine].disk.snapshot()];
        disks[1].open("snapshot.1").ok()?;
        disks.shuffle(&mut self.world.rng);
        // The two copies of a register go together, or both might be torn.
        let stem = |name: &str| name.rsplit_once('.').map(|(stem, _)| stem.to_owned());
        let stems: BTreeSet<_> = disks[0].list().ok()?.iter().map(|name| stem(name)).collect();
        let chosen: Vec<_> = stems.into_iter().filter(|_| self.world.rng.random()).collect();
        for name in disks[1].list().ok()?.iter().filter(|name| chosen.contains(&stem(name))) {
            let (from, to) = (disks[1].open(name).ok()?, disks[0].create(name).ok()?);
            let mut bytes = vec![0; from.size().ok()? as usize];
            from.read_at(0, &mut bytes).and_then(|_| to.truncate(0)).and_then(|()| to.write_at(0, &bytes)).ok()?;
        }
        self.world.restore(machine, &disks[0]);
        Some(())
    }

    fn damage(&mut self, machine: usize) -> Option<()> {
        self.may_lose_data(machine)?;
        let (disk, rng) = (self.world.machines[machine].disk.snapshot(), &mut self.world.rng);
        let name =
            disk.list().ok()?.into_iter().filter(|it| it.ends_with(".log") || it.ends_with(".open")).choose(rng)?;
        disk.flip_bit(&name, rng.random_range(0..=8 * disk.open(&name).ok()?.size().ok()?));
        self.world.restore(machine, &disk);
        Some(())
    }

    fn hand_over(&mut self, _: usize) -> Option<()> {
        let leader = self.world.leader()?;
        self.world.member(leader).hand_over(None).ok().map(drop)
    }

    fn hang_up(&mut self, machine: usize) -> Option<()> {
        let key = self.world.machines[machine].config.key;
        self.world.machines.iter_mut().flat_map(|it| &mut it.process).for_each(|it| it.member.handle_hangup(&key));
        Some(())
    }

    /// The old machine runs on.
    fn replace(&mut self, machine: usize) -> Option<()> {
        self.may_lose_data(machine).filter(|()| self.world.machines.len() < 8)?;
        let seat = self.world.roster.seat_of(&self.world.machines[machine].config.key)?;
        self.world.issue(seat..seat + 1);
        self.world.machines.last_mut()?.is_old = true;
        Some(())
    }

    /// The newcomers have acknowledged nothing, but the majority that holds an entry must outnumber them too.
    fn grow(&mut self, _: usize) -> Option<()> {
        let (earlier, machines) = (self.world.seated(), self.world.machines.len());
        (earlier.len() < 5 && self.world.machines.iter().all(|machine| !machine.is_old)).then_some(())?;
        self.world.issue(earlier.len()..earlier.len() + 2);
        self.world.machines[machines..].iter_mut().for_each(|newcomer| newcomer.is_old = true);
        for machine in earlier {
            self.world.cut_power(machine);
            self.world.install_roster(machine);
        }
        Some(())
    }

    fn restore_site(&mut self, _: usize) -> Option<()> {
        self.begin_disaster()?;
        let shared = [None, Some(self.backup()), Some(SimDisk::default())].choose(&mut self.world.rng)?.clone();
        for machine in self.world.seated() {
            let backup = shared.clone().unwrap_or_else(|| self.backup());
            self.world.restore(machine, &backup);
        }
        Some(())
    }

    /// The excused machine runs on, and may be back at any moment.
    fn excuse(&mut self, machine: usize) -> Option<()> {
        self.may_lose_data(machine)?;
        self.begin_disaster()?;
        self.world.isolate(&[machine]);
        self.excused = vec![self.world.roster.seat_of(&self.world.machines[machine].config.key)?];
        self.world.seated().into_iter().filter(|&other| other != machine).try_for_each(|other| self.cut_power(other))
    }

    /// Not too often, since little is promised until the group has recovered.
    fn begin_disaster(&mut self) -> Option<()> {
        self.world.rng.random_ratio(1, if self.world.checker.is_recovering() { 8 } else { 2 }).then_some(())?;
        self.world.declare_disaster();
        Some(())
    }
}
