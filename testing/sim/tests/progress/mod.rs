//! Promise 4, case by case. Each case keeps a path of honest relays over live links, and offers more than a third of
//! its capacity. To add one, build a [`Case`] from the parts here and call [`Case::assert_holds`].

mod backfills;
mod gangs;
mod lines;
mod links;
mod recovery;
mod rest;
mod turns;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Corruption, Disk, Fault, Flap, Links, Load, Shape, Unsynced, Workload};
use scree_sim::{Ends, MeshEndpoints, Options, Simulation};

const GAP_S_MAX: f64 = 30.0;
const SHARE_MIN: f64 = 1.0 / 3.0;
const MESSAGE_BYTES: u32 = 1024;
/// How long a moving path stays. It overlaps the next by a second more.
const MOVE_S: usize = 5;

type Link = (NodeId, NodeId);

pub struct Case {
    pub workload: Workload,
    pub options: Options,
    /// Of the honest path.
    mbit_s: f64,
    rng: ChaCha8Rng,
}

impl Case {
    /// A quarter more is offered than the path can carry. Gaps and the share count from the start.
    pub fn new(mbit_s: f64, seconds: f64) -> Case {
        let load = Load { sizes: vec![(MESSAGE_BYTES, 1.0)], ..Load::steady(seconds, 0.0) };
        let workload = Workload::new(Topology { relays: 0, links: Vec::new() }, load);
        Case { workload, options: Options::new(1), mbit_s, rng: ChaCha8Rng::seed_from_u64(1) }
            .offer(1.25)
            .gaps_from(0.0)
    }

    /// As a multiple of the path's capacity.
    pub fn offer(mut self, multiple: f64) -> Case {
        self.workload.load.rate = vec![(0.0, multiple * self.mbit_s / 8e-6 / f64::from(MESSAGE_BYTES))];
        self
    }

    /// The same bytes a second are offered.
    pub fn message_bytes(mut self, bytes: u32) -> Case {
        self.workload.load.sizes = vec![(bytes, 1.0)];
        self.workload.load.rate[0].1 *= f64::from(MESSAGE_BYTES) / f64::from(bytes);
        self
    }

    pub fn gaps_from(mut self, at: f64) -> Case {
        self.workload.load.connected = vec![(at, self.workload.load.seconds)];
        self
    }

    pub fn share_from(mut self, at: f64) -> Case {
        self.workload.load.warmup_s = at;
        self
    }

    pub fn at(mut self, at: f64, fault: Fault) -> Case {
        self.workload.add(at, fault);
        self
    }

    pub fn pause_receiver(self, from: f64, until: f64) -> Case {
        let nodes = vec![NodeId::RECEIVER];
        self.at(from, Fault::Pause { nodes: nodes.clone() }).at(until, Fault::Resume { nodes })
    }

    /// After a power cut of a second.
    pub fn restart(self, at: f64, node: NodeId, disk: Disk) -> Case {
        let case = self.at(at, Fault::Kill { nodes: vec![node], unsynced: Unsynced::Lost });
        case.at(at + 1.0, Fault::Start { nodes: vec![node], disk })
    }

    /// Gives the links the honest path's capacity.
    pub fn shape(self, at: f64, links: Links, delay_ms: f64) -> Case {
        let shape = Shape { delay_ms, mbit_s: Some(self.mbit_s), ..Shape::default() };
        self.at(at, Fault::Shape { links, shape })
    }

    pub fn corrupt(self, at: f64, relays: Vec<NodeId>, gang: &[Attack]) -> Case {
        self.at(at, Fault::Corrupt { relays, corruption: Corruption::joined(gang) })
    }

    /// Honest relays in a row, from `r0` on.
    pub fn chain(mut self, relays: u32, delay_ms: f64) -> Case {
        self.layers(relays, 1);
        self.shape(0.0, Links::All, delay_ms)
    }

    /// Its links have no bound on their rate until they are shaped.
    pub fn unshaped_chain(mut self, relays: u32) -> Case {
        self.layers(relays, 1);
        self.at(0.0, Fault::Shape { links: Links::All, shape: Shape { delay_ms: 5.0, ..Shape::default() } })
    }

    /// Every link flaps. Two thirds of each layer are corrupt, and each second one relay trades sides with another.
    pub fn siege(mut self, depth: u32, width: u32, gang: &[Attack]) -> Case {
        let (mut layers, honest) = (self.layers(depth, width), width as usize / 3);
        let flap = Flap { up_s: [2.0, 6.0], down_s: [0.5, 2.0], seed: 1 };
        let corrupt = layers.iter().flat_map(|layer| layer[honest..].to_vec()).collect();
        self = self.shape(0.0, Links::All, 3.0).at(0.0, Fault::Flap { links: Links::All, flap });
        self = self.corrupt(0.0, corrupt, gang);
        for at in 1..self.workload.load.seconds as u32 {
            let layer = &mut layers[self.rng.random_range(0..depth as usize)];
            let (healed, taken) = (self.rng.random_range(0..honest), self.rng.random_range(honest..width as usize));
            layer.swap(healed, taken);
            self = self.at(at.into(), Fault::Heal { relays: vec![layer[healed]] });
            self = self.corrupt(at.into(), vec![layer[taken]], gang);
        }
        self
    }

    /// No relay is corrupt, and one path is up at a time.
    pub fn moving_links(mut self, depth: u32, width: u32) -> Case {
        let (layers, pairs) = (self.layers(depth, width), |relays: &[NodeId]| Links::Pairs(through(relays)));
        let paths = self.moves(&layers);
        self = self.shape(0.0, Links::All, 5.0).at(0.0, Fault::LinkDown { links: Links::All });
        for (at, path) in paths {
            self = self.at(at, Fault::LinkUp { links: pairs(&path) });
            self = self.at(at + MOVE_S as f64 + 1.0, Fault::LinkDown { links: pairs(&path) });
        }
        self
    }

    /// No link fails, and one path is honest at a time.
    pub fn moving_gang(mut self, depth: u32, width: u32, gang: &[Attack]) -> Case {
        let layers = self.layers(depth, width);
        let paths = self.moves(&layers);
        let others = layers.concat().into_iter().filter(|relay| !paths[0].1.contains(relay)).collect();
        self = self.shape(0.0, Links::All, 5.0).corrupt(0.0, others, gang);
        for (at, path) in paths {
            self = if at > 0.0 { self.at(at, Fault::Heal { relays: path.clone() }) } else { self };
            self = self.corrupt(at + MOVE_S as f64 + 1.0, path, gang);
        }
        self
    }

    /// The first relay of each layer is on the honest path, and all others are corrupt. So are those at the places
    /// `healed` of the path, until 15 s.
    pub fn needle(mut self, depth: u32, width: u32, gang: &[Attack], healed: &[usize]) -> Case {
        let layers = self.layers(depth, width);
        let healed: Vec<_> = healed.iter().map(|&place| layers[place][0]).collect();
        let corrupt = layers.iter().flat_map(|layer| &layer[1..]).chain(&healed).copied().collect();
        self.shape(0.0, Links::All, 3.0).corrupt(0.0, corrupt, gang).at(15.0, Fault::Heal { relays: healed })
    }

    /// Adds relays, each of which is linked to all of the next layer.
    pub fn layers(&mut self, depth: u32, width: u32) -> Vec<Vec<NodeId>> {
        let layers: Vec<_> = (0..depth).map(|_| self.relays(width)).collect();
        let all = [vec![vec![NodeId::SENDER]], layers.clone(), vec![vec![NodeId::RECEIVER]]].concat();
        for pair in all.windows(2) {
            let links = pair[0].iter().flat_map(|&here| pair[1].iter().map(move |&onward| (here, onward)));
            self.workload.topology.links.extend(links);
        }
        layers
    }

    /// Adds relays that have no links yet.
    pub fn relays(&mut self, count: u32) -> Vec<NodeId> {
        let relays = &mut self.workload.topology.relays;
        *relays += count;
        (*relays - count..*relays).map(NodeId::relay).collect()
    }

    pub fn assert_holds(self) {
        self.assert_holds_between::<MeshEndpoints>();
    }

    /// Fails with "only a share of", or else with "nothing was output for". The first also tells of gaps, so that a
    /// case which is expected to miss the share can still be held to them.
    pub fn assert_holds_between<E: Ends>(self) {
        let (mbit_s, seconds) = (self.mbit_s, self.workload.load.seconds as usize);
        let mut simulation = self.simulation::<E>();
        let mut figures = simulation.run(0.0);
        let saved: Vec<_> = (0..seconds).map(|second| simulation.score().second(second).saved).collect();
        let saved: Vec<u64> = saved.chunks(5).map(|seconds| seconds.iter().sum()).collect();
        // A link that was closed is judged by what that costs.
        figures.violations.retain(|violation| !violation.contains("closed the honest link"));
        assert_eq!(figures.violations, [""; 0]);
        let (gap_s, share) = (figures.longest_gap_s, figures.saved_mbit_s / mbit_s);
        println!("gap {gap_s:.0} s, share {share:.2}, saved in each 5 s {saved:?}");
        let gaps = if gap_s <= GAP_S_MAX { "no long gap" } else { "a long gap" };
        assert!(share >= SHARE_MIN, "{gaps}, and only a share of {share:.2} was saved");
        assert!(gap_s <= GAP_S_MAX, "{gaps}: nothing was output for {gap_s:.0} s");
    }

    pub fn simulation<E: Ends>(self) -> Simulation<E> {
        crate::CHEAP_SIGNATURES.call_once(scree_sim::use_cheap_signatures);
        Simulation::new(self.workload, self.options)
    }

    /// When each path appears. None has a relay of the one before.
    fn moves(&mut self, layers: &[Vec<NodeId>]) -> Vec<(f64, Vec<NodeId>)> {
        let mut path = Vec::new();
        let mut draw = |at: usize| {
            let others = |layer: &Vec<NodeId>| layer.iter().copied().filter(|it| !path.contains(it)).collect();
            let choices: Vec<Vec<_>> = layers.iter().map(others).collect();
            path = choices.iter().map(|layer| *layer.choose(&mut self.rng).unwrap()).collect();
            (at as f64, path.clone())
        };
        (0..self.workload.load.seconds as usize).step_by(MOVE_S).map(&mut draw).collect()
    }
}

/// The links of the path over these relays.
pub fn through(relays: &[NodeId]) -> Vec<Link> {
    [&[NodeId::SENDER], relays, &[NodeId::RECEIVER]].concat().windows(2).map(|hop| (hop[0], hop[1])).collect()
}

/// The link between the first two relays of a chain.
pub fn middle() -> Links {
    Links::Pairs(vec![(NodeId::relay(0), NodeId::relay(1))])
}
