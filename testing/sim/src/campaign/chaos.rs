//! Every fault at once on a small mesh. Then one honest path is left alone, the rest stays broken, and all that is
//! due has to get through.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_base::NodeId;
use scree_faults::{
    Attack, Corruption, Disk, ENDS, Fault, Flap, Layout, Links, Load, Members, Recipe, Shape, Unsynced,
};
use scree_mesh::Settings;

use crate::{Ends, Figures, Options, Simulation};

const CHAOS_S: f64 = 6.0;
/// TCP's back-off alone can keep a link idle for as long as the chaos lasted.
const DRAIN_S_MAX: f64 = 60.0;
/// Of the faults that hit a node, this share is aimed at the endpoints.
const ENDPOINT_SHARE: f64 = 0.2;
/// Of the storms with aimed attacks, this share has the scheduled mode alone. A storm is too short to bring on its
/// turn.
const SCHEDULED_SHARE: f64 = 0.4;
/// Of an aimed gang's members, this share plays the gang's common plan.
const LOYAL_SHARE: f64 = 0.7;

pub struct Trial {
    pub figures: Figures,
    pub faults: u32,
    /// From when the path was left alone until the last message was saved.
    pub drain_s: f64,
}

struct Storm<E> {
    simulation: Simulation<E>,
    rng: ChaCha8Rng,
    links: Vec<(NodeId, NodeId)>,
    /// The adversary may take these. The others are never corrupt, and so must never be excluded.
    weak: Vec<NodeId>,
    members: Members,
    /// The members whose disks may be replaced: one lone end, or a minority of each group.
    careless: Vec<NodeId>,
    /// What most of the gang plays, if its attacks are aimed at the two layers.
    plan: Option<Corruption>,
}

/// Any broken promise, a failure to finish included, is among the figures' violations.
pub fn chaos<E: Ends>(seed: u64) -> Trial {
    group_chaos::<E>(seed, Members::LONE, false)
}

/// The same mesh and load, with a gang that aims at the fast router and the scheduled mode.
pub fn aimed_chaos<E: Ends>(seed: u64) -> Trial {
    group_chaos::<E>(seed, Members::LONE, true)
}

/// Either storm, between ends of any size. Members are also isolated, slowed and made to hand over.
pub fn group_chaos<E: Ends>(seed: u64, members: Members, is_aimed: bool) -> Trial {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let layout = *Layout::ALL.choose(&mut rng).expect("there are layouts");
    let mut recipe = Recipe::new(rng.random(), layout, rng.random_range(4..=24), draw_load(&mut rng));
    let core = recipe.spare_path();
    let workload = recipe.members(members).build();
    let weak_share = rng.random_range(0.2..0.9);
    let weak = workload.topology.nodes().filter(|node| !core.contains(node) && rng.random_bool(weak_share)).collect();
    let links = workload.topology.links.clone();
    let jitter = Duration::from_micros(*[0, 0, 200, 3000].choose(&mut rng).expect("there are four"));
    let plan = is_aimed.then(|| draw_aimed(&mut rng));
    let settings = Settings { fast_router: !(is_aimed && rng.random_bool(SCHEDULED_SHARE)), ..Settings::default() };
    let simulation = Simulation::<E>::new(workload, Options { jitter, settings, ..Options::new(rng.random()) });
    let careless = match members.is_lone() {
        true => vec![if rng.random() { NodeId::SENDER } else { NodeId::RECEIVER }],
        // Not the first members, which at the start have the only copies of the stream's identity.
        false => ENDS.into_iter().flat_map(|end| members.of(end).skip(members.majority())).collect(),
    };

    let mut storm = Storm { simulation, rng, links, weak, members, careless, plan };
    let faults = storm.rage();
    storm.leave_alone(&core);
    let finished = storm.simulation.drain(DRAIN_S_MAX);
    let mut figures = storm.simulation.figures();
    if !finished {
        figures.violations.push(format!("unfinished with {} unsaved, though {core:?} works", figures.messages_unsaved));
    }
    Trial { figures, faults, drain_s: storm.simulation.seconds() - CHAOS_S }
}

fn draw_load(rng: &mut impl Rng) -> Load {
    let sizes = vec![(0, 2.0), (100, 60.0), (1024, 36.0), (64 << 10, rng.random_range(0.0..2.0))];
    let window = rng.random_bool(0.3).then(|| rng.random_range(10..300));
    Load { sizes, window, producers: 5, warmup_s: 0.0, ..Load::steady(CHAOS_S, rng.random_range(40.0..250.0)) }
}

/// Up to three kinds, and half of the time with stolen keys.
fn draw_aimed(rng: &mut impl Rng) -> Corruption {
    let (kinds, count) = ([&Attack::aimed()[..], &Attack::tailored(5)].concat(), rng.random_range(1..=3));
    let mut attacks: Vec<_> = kinds.choose_multiple(rng, count).copied().collect();
    attacks.extend(rng.random::<bool>().then_some(Attack::Ghost));
    Corruption::joined(&attacks)
}

impl<E: Ends> Storm<E> {
    /// Returns the number of faults.
    fn rage(&mut self) -> u32 {
        self.weak.clone().into_iter().for_each(|relay| self.corrupt(relay));
        let gap_s_max = self.rng.random_range(0.03..0.6);
        let mut faults = 0;
        let mut at_s = 0.0;
        while at_s < CHAOS_S {
            self.simulation.run_until(at_s);
            self.strike();
            if !self.members.is_lone() && self.rng.random() {
                self.strike_member();
                faults += 1;
            }
            at_s += self.rng.random_range(0.0..gap_s_max);
            faults += 1;
        }
        faults
    }

    /// Of ten strikes, two turn a relay, three hit links, two are crashes, and the rest are one of each kind.
    fn strike(&mut self) {
        let nodes: Vec<NodeId> = self.simulation.nodes().collect();
        let among = if self.rng.random_bool(ENDPOINT_SHARE) { &[NodeId::SENDER, NodeId::RECEIVER] } else { &nodes[..] };
        let node = *among.choose(&mut self.rng).expect("there are endpoints");
        match (self.rng.random_range(0..10), self.weak.choose(&mut self.rng).copied()) {
            (0, Some(relay)) => self.corrupt(relay),
            (1, Some(relay)) => self.simulation.apply(&Fault::Heal { relays: vec![relay] }),
            (0..=4, _) => self.disturb_links(),
            (5, _) => {
                let by = Duration::from_secs_f64(self.log_uniform(0.001, 100_000.0));
                self.simulation.jump_clock(node, by);
            }
            (6, _) => self.interrupt(Fault::Pause { nodes: vec![node] }, Fault::Resume { nodes: vec![node] }),
            (7, _) => self.simulation.apply(&Fault::Snapshot { nodes: self.careless.clone() }),
            _ => self.crash(node),
        }
    }

    /// Half of the time it picks a leader.
    fn strike_member(&mut self) {
        let any = self.members.of_both_ends().choose(&mut self.rng).expect("there are members");
        let member = if self.rng.random() { self.simulation.ends().leader(any.end()) } else { any };
        let nodes = || vec![member];
        match self.rng.random_range(0..7) {
            0 => self.interrupt(Fault::Isolate { nodes: nodes() }, Fault::Rejoin { nodes: nodes() }),
            1 => self.interrupt(Fault::Pause { nodes: nodes() }, Fault::Resume { nodes: nodes() }),
            2 => self.interrupt(Fault::Stop { nodes: nodes() }, Fault::Start { nodes: nodes(), disk: Disk::Kept }),
            3 => self.simulation.apply(&Fault::Handover { nodes: nodes() }),
            4 => {
                let ms = self.log_uniform(1.0, 1000.0) as u32;
                self.interrupt(Fault::SlowSyncs { nodes: nodes(), ms }, Fault::SlowSyncs { nodes: nodes(), ms: 0 });
            }
            _ => self.crash(member),
        }
    }

    fn corrupt(&mut self, relay: NodeId) {
        let corruption = match self.plan {
            Some(plan) if self.rng.random_bool(LOYAL_SHARE) => plan,
            Some(_) if self.rng.random() => draw_aimed(&mut self.rng),
            _ => self.draw_general(),
        };
        self.simulation.apply(&Fault::Corrupt { relays: vec![relay], corruption });
    }

    /// Half of the time it picks one of the kinds that go for the innocent.
    fn draw_general(&mut self) -> Corruption {
        let one_in = self.log_uniform(1.0, 100.0) as u32;
        let framers = [Attack::Frame { one_in }, Attack::Collude { one_in }, Attack::Ghost, Attack::Forge];
        let all = [&Attack::catalogue(one_in)[..], &Attack::tailored(one_in)].concat();
        let kinds = if self.rng.random() { &framers[..] } else { &all };
        let attack = *kinds.choose(&mut self.rng).expect("there are kinds");
        let after_packets = if self.rng.random_bool(0.3) { self.rng.random_range(0..200) } else { 0 };
        Corruption::sleeper(attack, after_packets)
    }

    fn disturb_links(&mut self) {
        let count = self.rng.random_range(1..=self.links.len().div_ceil(2));
        let links = Links::Pairs(self.links.choose_multiple(&mut self.rng, count).copied().collect());
        let fault = match self.rng.random_range(0..5) {
            0 => Fault::LinkDown { links },
            1 => Fault::LinkUp { links },
            2 => Fault::Shape { links, shape: self.draw_shape() },
            _ => {
                let (up_s, down_s) = (self.log_uniform(0.1, 5.0), self.log_uniform(0.01, 2.0));
                Fault::Flap { links, flap: Flap { up_s: [0.0, up_s], down_s: [0.0, down_s], seed: self.rng.random() } }
            }
        };
        self.simulation.apply(&fault);
    }

    fn draw_shape(&mut self) -> Shape {
        Shape {
            delay_ms: self.log_uniform(0.1, 60.0),
            loss: if self.rng.random() { self.log_uniform(0.001, 0.2) } else { 0.0 },
            mbit_s: self.rng.random_bool(0.3).then(|| self.log_uniform(1.0, 100.0)),
            ..Shape::default()
        }
    }

    fn crash(&mut self, node: NodeId) {
        let unsynced = if self.rng.random() { Unsynced::Lost } else { Unsynced::Kept };
        let disks = [Disk::Kept, Disk::Snapshot, Disk::Empty];
        let is_careful_end = !node.is_relay() && !self.careless.contains(&node);
        let disk = if is_careful_end { Disk::Kept } else { disks[self.rng.random_range(0..3)] };
        self.interrupt(Fault::Kill { nodes: vec![node], unsynced }, Fault::Start { nodes: vec![node], disk });
    }

    fn interrupt(&mut self, fault: Fault, undo: Fault) {
        let until_s = self.simulation.seconds() + self.log_uniform(0.001, 2.0);
        self.simulation.apply(&fault);
        self.simulation.schedule(until_s.min(CHAOS_S), undo);
    }

    fn leave_alone(&mut self, core: &[NodeId]) {
        self.simulation.run_until(CHAOS_S);
        let links = Links::Pairs(core.windows(2).map(|hop| (hop[0], hop[1])).collect());
        self.simulation.apply(&Fault::LinkUp { links: links.clone() });
        self.simulation.apply(&Fault::Shape { links, shape: Shape { delay_ms: 3.0, ..Shape::default() } });
    }

    fn log_uniform(&mut self, low: f64, high: f64) -> f64 {
        self.rng.random_range(low.ln()..high.ln()).exp()
    }
}
