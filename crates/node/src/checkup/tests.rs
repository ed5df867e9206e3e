use rand::Rng;

use super::*;

const PROVIDERS: usize = 12;
const LAYERS: u32 = 4;
const FLOWING: f64 = 1000.0;
/// A loss is reported only at its deadline.
const LOSS_ROUNDS: u64 = 2;

/// Layers of relays. Each has links to four of the next, and is at one of twelve providers.
struct World {
    checkup: Checkup,
    rng: ChaCha8Rng,
    load: f64,
    convicted: BTreeSet<NodeId>,
    /// The relay that the stream's own packets take.
    in_use: Option<NodeId>,
    due: BTreeMap<u64, Vec<Check>>,
    sent: usize,
}

fn provider(node: NodeId) -> Option<usize> {
    node.is_relay().then_some(node.index() % PROVIDERS)
}

impl World {
    fn new(relays: u32, load: f64, seed: u64) -> World {
        let (mut rng, width, mut links) = (ChaCha8Rng::seed_from_u64(seed), relays / LAYERS, Vec::new());
        for (number, layer) in (0..relays).map(|number| (number, number / width)) {
            let relay = NodeId::relay(number);
            links.extend((layer == 0).then_some((NodeId::SENDER, relay)));
            if layer + 1 == LAYERS {
                links.push((relay, NodeId::RECEIVER));
            } else {
                let others = (0..3).map(|_| (layer + 1) * width + rng.random_range(0..width));
                links.extend(others.chain([number + width]).map(|other| (relay, NodeId::relay(other))));
            }
        }
        let label = |relay: NodeId| {
            let (region, provider) =
                (format!("region {}", relay.index() % 5), format!("p{}", provider(relay).unwrap()));
            (relay, Label { name: relay.to_string(), region, provider })
        };
        let labels = Labels((0..relays).map(NodeId::relay).map(label).collect());
        let (convicted, in_use, due, sent) = Default::default();
        World {
            checkup: Checkup::new(&Topology { relays, links }, &labels, seed),
            rng,
            load,
            convicted,
            in_use,
            due,
            sent,
        }
    }

    /// Relays at these providers. The first so many link the two ends, and the others have been removed.
    fn abreast(providers: &[usize], linked: u32, load: f64, seed: u64) -> World {
        let links = (0..linked).map(NodeId::relay).flat_map(|it| [(NodeId::SENDER, it), (it, NodeId::RECEIVER)]);
        let label = |(relay, provider): (NodeId, _)| {
            (relay, Label { name: relay.to_string(), region: String::new(), provider: format!("p{provider}") })
        };
        let labels = Labels((0..).map(NodeId::relay).zip(providers).map(label).collect());
        let topology = Topology { relays: providers.len() as u32, links: links.collect() };
        let mut world = World { checkup: Checkup::new(&topology, &labels, seed), ..World::new(LAYERS, load, seed) };
        assert_eq!(world.run(15, |_, _| Fate::Passed), BTreeSet::new());
        world
    }

    /// `fate` is given a link and a random number. Returns the providers and regions that were ever in trouble.
    fn run(&mut self, rounds: u64, fate: impl Fn([NodeId; 2], f64) -> Fate) -> BTreeSet<String> {
        let mut named = BTreeSet::new();
        for _ in 0..rounds {
            for relays in self.checkup.plan_checks(self.load) {
                assert!(relays.iter().all_unique() && relays.iter().all(|relay| !self.convicted.contains(relay)));
                let path = [&[NodeId::SENDER], &relays[..], &[NodeId::RECEIVER]].concat();
                let fates = path.windows(2).map(|link| fate([link[0], link[1]], self.rng.random()));
                let time = |fate| (fate != Fate::Lost).then_some(if fate == Fate::Late { 100 } else { 10 });
                let round_trips = fates.map_while(time).map(Duration::from_millis).collect_vec();
                let wait = if round_trips.len() + 1 == path.len() { 0 } else { LOSS_ROUNDS };
                self.due.entry(self.checkup.round + wait).or_default().push(Check { path, round_trips });
                self.sent += 1;
            }
            let checks = self.due.remove(&self.checkup.round).unwrap_or_default();
            let heard = checks.iter().flat_map(|check| &check.path[..=check.round_trips.len()]);
            let heard = heard.copied().chain(self.in_use).collect();
            self.checkup.handle_round(Sightings { checks, heard, convicted: self.convicted.clone() }, &[]);
            let Overview { providers, regions, .. } = self.checkup.overview();
            named.extend(providers.iter().filter(|it| it.state.is_trouble()).map(|it| it.name.clone()));
            named.extend(regions.iter().filter(|it| it.state == State::Down).map(|it| it.name.clone()));
        }
        named
    }

    fn warm(relays: u32, load: f64, seed: u64) -> World {
        let mut world = World::new(relays, load, seed);
        assert_eq!(world.run(70, |_, _| Fate::Passed), BTreeSet::new());
        world
    }

    fn worst(&self) -> (&str, State) {
        let worst = &self.checkup.overview().providers[0];
        (&worst.name, worst.state)
    }
}

fn at_p7(share: f64, fate: Fate) -> impl Fn([NodeId; 2], f64) -> Fate {
    move |link, luck| if link.map(provider).contains(&Some(7)) && luck < share { fate } else { Fate::Passed }
}

#[test]
fn a_dark_provider_alone_is_down_within_thirty_rounds_and_not_once_it_is_back() {
    for (relays, load, seed) in itertools::iproduct!([48, 600], [0.0, FLOWING], 0..5) {
        let mut world = World::warm(relays, load, seed);
        let named = world.run(30, at_p7(1.0, Fate::Lost));
        assert_eq!((world.worst(), named), (("p7", State::Down), ["p7".into()].into()), "{relays} {load} {seed}");
        assert_eq!(world.checkup.overview().relays.down, relays as usize / PROVIDERS);
        world.run(200, at_p7(1.0, Fate::Lost));
        assert_eq!(world.worst(), ("p7", State::Down));
        world.run(60, |_, _| Fate::Passed);
        assert!(world.worst().1 < State::Down, "{relays} {load} {seed}");
    }
}

#[test]
fn crowded_cores_do_not_hide_it() {
    let (mut world, dark) = (World::warm(48, FLOWING, 0), at_p7(1.0, Fate::Lost));
    world.run(
        30,
        |link, luck| if luck < 0.5 && dark(link, luck) == Fate::Passed { Fate::Late } else { dark(link, luck) },
    );
    assert_eq!(world.worst(), ("p7", State::Down));
}

#[test]
fn a_provider_that_loses_or_delays_a_fifth_ranks_first_within_a_minute() {
    for (relays, fate, seed) in itertools::iproduct!([48, 600], [Fate::Lost, Fate::Late], 0..5) {
        let mut world = World::warm(relays, FLOWING, seed);
        let named = world.run(60, at_p7(0.2, fate));
        assert_eq!((world.worst(), named), (("p7", State::Degraded), ["p7".into()].into()), "{relays} {seed}");
    }
}

#[test]
fn failures_that_fall_on_all_alike_name_nobody() {
    for (relays, seed) in itertools::iproduct!([12, 600], 0..3) {
        let crowded =
            |_, luck| [Fate::Lost, Fate::Late, Fate::Late].get((luck * 20.0) as usize).map_or(Fate::Passed, |&it| it);
        assert_eq!(World::warm(relays, FLOWING, seed).run(600, crowded), BTreeSet::new(), "{relays} {seed}");
    }
}

/// Checks crowd round whoever was late first, so that one has most of the failures of a busy spell.
#[test]
fn nor_do_busy_spells_or_one_machine_that_waits_for_a_core() {
    for seed in 0..3 {
        let mut world = World::warm(48, FLOWING, seed);
        for slow in (0..10).map(NodeId::relay) {
            let mut named = world.run(12, |_, luck| if luck < 0.3 { Fate::Late } else { Fate::Passed });
            named.extend(world.run(50, |_, _| Fate::Passed));
            named.extend(world.run(30, |link, _| if link.contains(&slow) { Fate::Late } else { Fate::Passed }));
            named.extend(world.run(60, |_, _| Fate::Passed));
            assert_eq!(named, BTreeSet::new(), "{seed} {slow}");
        }
    }
}

#[test]
fn an_end_that_is_cut_off_is_not_put_down_to_its_neighbours() {
    for (end, load) in itertools::iproduct!([NodeId::SENDER, NodeId::RECEIVER], [0.0, FLOWING]) {
        let cut = |link: [NodeId; 2], _| if link.contains(&end) { Fate::Lost } else { Fate::Passed };
        assert_eq!(World::warm(48, load, 0).run(200, cut), BTreeSet::new(), "{end} {load}");
    }
}

#[test]
fn one_dead_relay_is_down_and_its_provider_is_not() {
    let (mut world, dead) = (World::warm(48, FLOWING, 0), NodeId::relay(17));
    world.run(30, |link, _| if link.contains(&dead) { Fate::Lost } else { Fate::Passed });
    assert_eq!(world.worst(), ("p7", State::Degraded));
    assert_eq!((world.checkup.state(dead), world.checkup.overview().relays.up), (State::Down, 47));
}

/// Two thirds of the relays say that every link to the provider is down.
#[test]
fn liars_get_no_provider_called_down_that_an_honest_relay_reaches_and_none_called_convicted() {
    for seed in 0..5 {
        let mut world = World::warm(600, FLOWING, seed);
        let is_liar = |node: NodeId| provider(node).is_some_and(|it| it != 7 && it % 3 != 0);
        for _ in 0..120 {
            world.run(
                1,
                |[from, to], _| if is_liar(from) && provider(to) == Some(7) { Fate::Lost } else { Fate::Passed },
            );
            assert!(world.worst().1 < State::Down && world.checkup.overview().relays.convicted == 0);
        }
    }
    let mut world = World::new(48, FLOWING, 0);
    world.convicted = (0..48).map(NodeId::relay).filter(|&relay| provider(relay) == Some(7)).collect();
    world.checkup.handle_round(Sightings { convicted: world.convicted.clone(), ..Sightings::default() }, &[]);
    world.run(20, |_, _| Fate::Passed);
    assert_eq!((world.worst(), world.checkup.overview().relays.convicted), (("p7", State::Degraded), 4));
}

/// Two thirds of the relays lose every check, so that hardly any gets as far as the provider.
#[test]
fn liars_cannot_keep_a_dark_provider_looking_up() {
    for (relays, load, seed) in itertools::iproduct!([48, 600], [0.0, FLOWING], 0..3) {
        let (mut world, dark) = (World::warm(relays, load, seed), at_p7(1.0, Fate::Lost));
        let is_liar = |node: NodeId| provider(node).is_some_and(|it| it % 3 != 1);
        world.run(120, |link, luck| if is_liar(link[0]) { Fate::Lost } else { dark(link, luck) });
        let row = world.checkup.overview().providers.iter().find(|row| row.name == "p7").unwrap();
        assert_eq!(row.relays.up, 0, "{relays} {load} {seed}: {row:?}");
    }
}

#[test]
fn an_idle_stream_pays_the_same_for_any_mesh_and_any_trouble() {
    for relays in [12, 20_000] {
        let mut world = World::new(relays, 0.0, 0);
        world.run(500, |_, luck| if luck < 0.3 { Fate::Lost } else { Fate::Passed });
        assert!((250..=540).contains(&world.sent), "{}", world.sent);
    }
}

#[test]
fn removed_relays_are_not_counted_and_hide_no_dark_provider() {
    let mut world = World::abreast(&[0, 0, 0, 0, 7, 7, 7, 7, 7, 7], 8, FLOWING, 0);
    assert_eq!((world.checkup.overview().relays.up, world.checkup.overview().relays.total()), (8, 8));
    world.run(20, |link, _| if link.iter().any(|it| it.index() >= 6) { Fate::Lost } else { Fate::Passed });
    assert_eq!(world.worst(), ("p7", State::Down));
}

#[test]
fn an_idle_stream_names_a_dark_provider_or_relay_of_a_small_mesh() {
    let meshes: [&[usize]; 4] = [&[0, 0, 0, 0, 7, 7, 7, 7], &[0, 0, 1, 1, 7, 7], &[0, 1, 7], &[0, 7]];
    for (providers, seed) in itertools::iproduct!(meshes, 0..20) {
        let mut world = World::abreast(providers, providers.len() as u32, 0.0, seed);
        world.in_use = Some(NodeId::relay(0));
        let is_dark = |node: &NodeId| node.is_relay() && providers[node.index() - 2] == 7;
        let named = world.run(30, |link, _| if link.iter().any(is_dark) { Fate::Lost } else { Fate::Passed });
        assert_eq!((world.worst(), named), (("p7", State::Down), ["p7".into()].into()), "{providers:?} {seed}");
    }
}
