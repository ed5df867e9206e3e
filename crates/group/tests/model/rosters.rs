//! A group of three whose members are replaced and excused, while the old machines run on and may never hear of it.
//!
//! A log either has all that is accepted or it has not, and one that has wins an election, which `site.rs` checks. An excuse,
//! or the replacement of a majority, is a disaster. It forgives what was accepted, and all that machines which have not
//! joined the new log go on to accept among themselves, in the old recovery epoch.

use crate::search::{Model, Outcome};
use crate::site::LOSS;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Whole,
    /// A member works with a newcomer of whom only a peer has told it.
    ConfigIsNotNeeded,
    /// The far end grants a recovery epoch to any roster.
    FarEndForgets,
    /// A member that was elected in cold under one roster stays current under the next.
    StaysCurrent,
}

#[derive(Debug)]
pub struct Rosters {
    pub rule: Rule,
    /// The machines of each, in the order in which they are issued.
    pub rosters: &'static [[usize; 3]],
    pub emptied_disks: u8,
    /// A machine can lose its config with its disk, once no incarnation is left from before a disaster.
    pub loses_configs: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Machine {
    config: usize,
    roster: usize,
    is_current: bool,
    has_all: bool,
    needs_recovery_epoch: bool,
    /// Known only to the checker, like the next.
    is_old: bool,
    is_given_up: bool,
}

#[derive(Clone, Hash)]
pub struct State {
    machines: Vec<Machine>,
    issued: usize,
    witnessed: usize,
    emptied_disks: u8,
    has_excused: bool,
    /// Nothing has been accepted since a disaster.
    is_forgiven: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Issue,
    Install(usize),
    Hear { machine: usize, from: usize },
    Restart(usize),
    Empty { machine: usize, loses_config: bool },
    ElectCold { roster: usize, excused: Option<usize> },
    Join { majority: [usize; 2], machine: usize },
    Accept([usize; 2]),
}

impl State {
    /// These machines all get the best log of the `voters`.
    fn share_log(&mut self, voters: &[usize], machines: &[usize]) {
        let best =
            voters.iter().map(|&voter| self.machines[voter]).max_by_key(|it| (it.has_all, it.needs_recovery_epoch));
        let Machine { has_all, needs_recovery_epoch, .. } = best.expect("there are voters");
        for &machine in machines {
            let machine = &mut self.machines[machine];
            *machine = Machine { is_current: true, has_all, needs_recovery_epoch, ..*machine };
            machine.is_old &= !has_all && !self.is_forgiven;
            machine.is_given_up &= !has_all;
        }
    }
}

impl Rosters {
    fn are_peers(&self, state: &State, machines: &[usize]) -> bool {
        let roster = state.machines[machines[0]].roster;
        let knows_all = |own: Machine| {
            let known = if self.rule == Rule::ConfigIsNotNeeded { roster } else { own.config };
            machines.iter().all(|other| self.rosters[roster].contains(other) && self.rosters[known].contains(other))
        };
        machines.iter().map(|&machine| state.machines[machine]).all(|own| own.roster == roster && knows_all(own))
    }

    fn take_roster(&self, machine: &mut Machine, roster: usize) {
        let kept = self.rosters[roster].iter().filter(|it| self.rosters[machine.roster].contains(it)).count();
        if roster > machine.roster && (kept < 2 || machine.needs_recovery_epoch) && self.rule != Rule::StaysCurrent {
            machine.is_current = false;
        }
        machine.roster = machine.roster.max(roster);
    }

    fn group_steps(&self, state: &State, roster: usize, steps: &mut Vec<Step>) {
        let all = self.rosters[roster];
        let is_current = |machine: &usize| state.machines[*machine].is_current;
        if self.are_peers(state, &all) && all.iter().filter(|it| is_current(it)).count() < 2 {
            steps.push(Step::ElectCold { roster, excused: None });
        }
        for (seat, machine) in all.into_iter().enumerate() {
            let majority = [all[(seat + 1) % 3], all[(seat + 2) % 3]];
            let is_configured =
                |it: &usize| state.machines[*it].config == roster || self.rule == Rule::ConfigIsNotNeeded;
            if !self.are_peers(state, &majority) {
                continue;
            } else if majority.iter().all(is_current) {
                steps.push(Step::Accept(majority));
                steps
                    .extend(self.are_peers(state, &[majority[0], machine]).then_some(Step::Join { majority, machine }));
                steps
                    .extend(self.are_peers(state, &[majority[1], machine]).then_some(Step::Join { majority, machine }));
            } else if !state.has_excused && roster == state.issued && majority.iter().all(is_configured) {
                steps.push(Step::ElectCold { roster, excused: Some(machine) });
            }
        }
    }

    fn issue(&self, state: &mut State) {
        state.issued += 1;
        let (roster, seated) = (state.issued, self.rosters[state.issued]);
        let newcomer = Machine { config: roster, roster, is_old: true, ..Machine::default() };
        state.machines.resize(1 + seated.iter().max().expect("it has three"), newcomer);
        state.is_forgiven |= seated.iter().filter(|&&machine| state.machines[machine].is_old).count() > 1;
    }

    fn accept(&self, state: &mut State, majority: [usize; 2]) -> Outcome<()> {
        state.share_log(&majority, &majority);
        let Machine { roster, has_all, needs_recovery_epoch, .. } = state.machines[majority[0]];
        let is_refused = needs_recovery_epoch && roster < state.witnessed && self.rule != Rule::FarEndForgets;
        let ends_disaster = needs_recovery_epoch && roster == state.issued;
        let are_given_up = majority.iter().all(|&machine| state.machines[machine].is_given_up);
        if is_refused || state.is_forgiven && !ends_disaster || !needs_recovery_epoch && are_given_up {
            return Ok(());
        }
        (has_all || state.is_forgiven).then_some(()).ok_or(LOSS)?;
        state.witnessed = if needs_recovery_epoch { roster } else { state.witnessed };
        let was_forgiven = std::mem::take(&mut state.is_forgiven);
        for (number, machine) in state.machines.iter_mut().enumerate() {
            machine.has_all = majority.contains(&number);
            machine.needs_recovery_epoch &= !machine.has_all;
            machine.is_given_up = !machine.has_all && (machine.is_given_up || was_forgiven);
        }
        Ok(())
    }
}

impl Model for Rosters {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        let machines = vec![Machine { is_current: true, has_all: true, ..Machine::default() }; 3];
        State { machines, issued: 0, witnessed: 0, emptied_disks: 0, has_excused: false, is_forgiven: false }
    }

    fn steps(&self, state: &State) -> Vec<Step> {
        let (mut steps, machines) = (Vec::new(), &state.machines);
        steps.extend((state.issued + 1 < self.rosters.len()).then_some(Step::Issue));
        (0..=state.issued).for_each(|roster| self.group_steps(state, roster, &mut steps));
        for (machine, own) in machines.iter().enumerate() {
            steps.extend([Step::Install(machine), Step::Restart(machine)]);
            steps.extend(self.rosters[own.roster].map(|from| Step::Hear { machine, from }));
            let is_only_old = self.rosters[state.issued].iter().all(|&it| it == machine || !machines[it].is_old);
            if is_only_old && state.emptied_disks < self.emptied_disks {
                let is_settled =
                    state.witnessed == state.issued && machines.iter().all(|it| !(it.is_given_up && it.is_current));
                steps.push(Step::Empty { machine, loses_config: false });
                steps.push(Step::Empty { machine, loses_config: self.loses_configs && is_settled });
            }
        }
        steps
    }

    fn take(&self, before: &State, step: Step) -> Outcome<State> {
        let mut state = before.clone();
        match step {
            Step::Issue => self.issue(&mut state),
            Step::Install(machine) => {
                state.machines[machine].config = state.issued;
                self.take_roster(&mut state.machines[machine], state.issued);
            }
            Step::Hear { machine, from } => {
                self.take_roster(&mut state.machines[machine], before.machines[from].roster)
            }
            Step::Restart(machine) => state.machines[machine].is_current = false,
            Step::Empty { machine, loses_config } => {
                let first = self.rosters.iter().position(|roster| roster.contains(&machine)).expect("it was seated");
                let config = if loses_config { first } else { state.machines[machine].config };
                let is_given_up = state.machines[machine].is_given_up;
                state.machines[machine] =
                    Machine { config, roster: config, is_old: true, is_given_up, ..Machine::default() };
                state.emptied_disks += 1;
            }
            Step::ElectCold { roster, excused } => {
                if excused.is_some() {
                    (state.has_excused, state.is_forgiven) = (true, true);
                }
                let voters: Vec<usize> = self.rosters[roster].into_iter().filter(|&it| Some(it) != excused).collect();
                voters.iter().for_each(|&voter| state.machines[voter].needs_recovery_epoch = true);
                state.share_log(&voters, &voters);
            }
            Step::Join { majority: majority @ [leader, follower], machine } => {
                state.share_log(&majority, &[leader, follower, machine]);
            }
            Step::Accept(majority) => self.accept(&mut state, majority)?,
        }
        Ok(state)
    }
}
