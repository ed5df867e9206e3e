//! What each kind does to a steady load on a fixed path. No router takes part, so none can make these untrue.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use scree_base::{SecretKey, Topology};
use scree_faults::{Fault, Links, Shape};

use super::*;
use crate::{Informer, Memory};

const R: fn(u32) -> NodeId = NodeId::relay;
/// Of 1,250 bytes each, which is the 10 Mbit/s that the honest path carries.
const PACKETS_PER_S: usize = 1000;

/// The honest path is r0, r1. The gang is r2, r3 and r4, and r5 is honest but lies beyond it.
struct World {
    memory: Arc<Heap>,
    gang: Gang,
    strategy: Strategy,
    path: Vec<NodeId>,
    bytes: usize,
    is_probe: bool,
    blames_downstreams: bool,
    timing: Option<Timing<'static>>,
    packets: u128,
}

struct Heap(Vec<AtomicU64>, AtomicU64);

impl Memory for Heap {
    fn words(&self) -> &[AtomicU64] {
        &self.0
    }

    fn now(&self) -> Duration {
        Duration::from_millis(self.1.load(Relaxed))
    }
}

fn through(relays: &[u32]) -> Vec<NodeId> {
    [NodeId::SENDER].into_iter().chain(relays.iter().copied().map(R)).chain([NodeId::RECEIVER]).collect()
}

impl World {
    fn new(attacks: &[Attack], relays: &[u32]) -> World {
        let paths = [through(&[0, 1]), through(&[2, 3, 4]), through(&[2, 0, 1, 4]), through(&[2, 3, 5, 4])];
        let links = paths.iter().flat_map(|path| path.windows(2)).map(|hop| (hop[0], hop[1])).collect();
        let neighbours = Topology { relays: 6, links }.neighbours();
        let words = (0..Gang::words(neighbours.len())).map(|_| AtomicU64::new(0)).collect();
        let memory = Arc::new(Heap(words, AtomicU64::new(1)));
        let (gang, corruption) = (Gang::new(memory.clone()), Corruption::joined(attacks));
        let mut informer = Informer::new(gang.clone(), neighbours, 100.0);
        for fault in [
            Fault::Shape {
                links: Links::Pairs(vec![(R(1), R(0))]),
                shape: Shape { mbit_s: Some(10.0), ..Shape::default() },
            },
            Fault::Corrupt { relays: vec![R(2), R(3), R(4)], corruption },
        ] {
            informer.handle_fault(&fault, |_| Some(SecretKey::from_seed([0; 32])));
        }
        informer.flush();
        let (strategy, path) = (Strategy::new(corruption), through(relays));
        World {
            memory,
            gang,
            strategy,
            path,
            bytes: 1250,
            is_probe: false,
            blames_downstreams: false,
            timing: None,
            packets: 0,
        }
    }

    /// Of the next packet, at each member on its path. Any link between the first and the last can be blamed.
    fn verdicts(&mut self) -> Vec<Verdict> {
        self.memory.1.fetch_add(1, Relaxed);
        self.packets += 1;
        let World { gang, strategy, path, is_probe, blames_downstreams, packets: packet, .. } = &*self;
        let members: Vec<_> = (0..path.len()).filter(|&place| gang.is_corrupt(path[place])).collect();
        let judge = |&place: &usize| {
            let blamable: Vec<_> = (place..members[members.len() - 1]).collect();
            let (me, packet, is_probe, blames_downstreams) = (path[place], *packet, *is_probe, *blames_downstreams);
            let (content, blamable) = (hash(packet), &blamable);
            let (bytes, timing, has_detours) = (self.bytes, self.timing, !is_probe);
            strategy.judge(
                gang,
                &View { me, packet, content, bytes, is_probe, has_detours, path, blamable, blames_downstreams, timing },
            )
        };
        members.iter().map(judge).collect()
    }

    fn fate(&mut self) -> Option<Fate> {
        let verdicts = self.verdicts();
        assert!(verdicts.iter().all(|verdict| verdict.fate == verdicts[0].fate), "{verdicts:?}");
        verdicts[0].fate
    }

    /// How many of the next second's packets all members pass on at once.
    fn served(&mut self) -> usize {
        let passes = |verdict: &Verdict| matches!(verdict.fate, None | Some(Fate::Serve)) && verdict.delay.is_zero();
        (0..PACKETS_PER_S).filter(|_| self.verdicts().iter().all(passes)).count()
    }
}

#[test]
fn each_kind_serves_its_share_of_load_and_of_probes() {
    for (attacks, load, probes) in [
        (&[Attack::Scapegoat][..], 0..1, 0..1),
        (&[Attack::Garble], 0..1, 0..1),
        (&[Attack::Turncoat], 100..125, 1000..1001),
        (&[Attack::Dawdle { ms: 10 }], 100..125, 1000..1001),
        (&[Attack::Bait], 100..110, 1000..1001),
        (&[Attack::Drip], 250..260, 245..255),
        (&[Attack::Nursery { packets: 2 }], 2..3, 1000..1001),
        (&[Attack::Leak { share: 0.3 }], 250..350, 1000..1001),
        (&[Attack::Volley { one_in: 2 }], 450..550, 450..550),
        (&[Attack::Ration], 1..2, 0..1),
        (&[Attack::Tenure { packets: 15 }], 600..601, 1000..1001),
        (&[Attack::Ambush { packets: 10 }], 58..62, 1000..1001),
        (&[Attack::Lift, Attack::Scapegoat], 1000..1001, 1000..1001),
        (&[Attack::Bait, Attack::Jam], 100..110, 1000..1001),
        (&[Attack::Jam, Attack::Bait], 0..1, 0..1),
        (&[Attack::Warp, Attack::Nursery { packets: 5 }], 5..6, 1000..1001),
    ] {
        let mut world = World::new(attacks, &[2, 3, 4]);
        let of_load = world.served();
        world.is_probe = true;
        let of_probes = world.served();
        assert!(load.contains(&of_load) && probes.contains(&of_probes), "{attacks:?}: {of_load}, {of_probes}");
    }
}

#[test]
fn a_mutiny_fails_the_load_only_while_it_lasts() {
    let mut world = World::new(&[Attack::Mutiny { ms: 300 }], &[2, 3, 4]);
    assert_eq!([(); 7].map(|()| world.served()), [1000, 1000, 1000, 1000, 1000, 700, 1000]);
}

#[test]
fn an_audition_serves_large_packets_only_after_a_small_one_on_the_same_path() {
    let mut world = World::new(&[Attack::Audition { packets: 50 }], &[2, 3, 4]);
    let mut served = |relays: &[u32], bytes| {
        (world.path, world.bytes) = (through(relays), bytes);
        world.served()
    };
    assert_eq!(served(&[2, 3, 4], 50_000), 0);
    assert_eq!(served(&[2, 3, 4], 4_000), PACKETS_PER_S);
    assert_eq!(served(&[2, 3, 5, 4], 50_000), 0);
    assert_eq!(served(&[2, 3, 4], 50_000), 50);
}

#[test]
fn a_cue_serves_load_only_after_a_probe_on_the_same_path() {
    let mut world = World::new(&[Attack::Cue { packets: 50 }], &[2, 3, 4]);
    let mut served = |relays: &[u32], is_probe| {
        (world.path, world.is_probe) = (through(relays), is_probe);
        world.served()
    };
    assert_eq!(served(&[2, 3, 4], false), 0);
    assert_eq!(served(&[2, 3, 4], true), PACKETS_PER_S);
    assert_eq!(served(&[2, 3, 5, 4], false), 0);
    assert_eq!(served(&[2, 3, 4], false), 50);
}

#[test]
fn a_lull_puts_the_attack_off_for_five_seconds() {
    let mut world = World::new(&[Attack::Lull, Attack::Scapegoat], &[2, 3, 4]);
    assert_eq!([(); 7].map(|()| world.served()), [1000, 1000, 1000, 1000, 1000, 0, 0]);
}

#[test]
fn a_doorman_fails_packets_only_on_the_link_of_an_endpoint() {
    let fate = |relays: &[u32]| World::new(&[Attack::Doorman, Attack::Scapegoat], relays).fate();
    assert_eq!(fate(&[2, 3, 4]), Some(Fate::FailAt(3)));
    assert_eq!(fate(&[2, 0, 1]), Some(Fate::FailAt(0)));
    assert_eq!(fate(&[0, 2, 3, 1]), Some(Fate::Serve));
}

#[test]
fn a_tardy_gang_holds_a_packet_once_instead_of_failing_it() {
    let mut world = World::new(&[Attack::Tardy { ms: 200 }, Attack::Nursery { packets: 1 }], &[2, 3, 4]);
    let mut delays_ms = || Vec::from_iter(world.verdicts().iter().map(|verdict| verdict.delay.as_millis()));
    assert_eq!([delays_ms(), delays_ms()], [[0, 0, 0], [200, 0, 0]]);
    assert_eq!(world.fate(), Some(Fate::Serve));
}

#[test]
fn a_scapegoat_blames_the_honest_path_if_it_can_and_else_the_same_link_inside_the_gang() {
    assert_eq!(World::new(&[Attack::Scapegoat], &[2, 0, 1, 4]).fate(), Some(Fate::FailAt(2)));
    let mut world = World::new(&[Attack::Scapegoat], &[2, 3, 4]);
    let first = world.fate();
    assert!(matches!(first, Some(Fate::FailAt(1 | 2))) && (0..10).all(|_| world.fate() == first));
    world.path = through(&[2, 3, 5, 4]);
    assert_eq!(world.fate(), Some(Fate::FailAt(1)));
    world.blames_downstreams = true;
    assert_eq!(world.fate(), Some(Fate::FailAt(2)), "an honest relay is worth more");
    assert!(world.strategy.passes_flood(&world.gang, true) && !world.strategy.passes_flood(&world.gang, false));
}

#[test]
fn a_groomer_fails_a_path_where_an_honest_relay_follows_a_member() {
    for (relays, fate) in [
        (&[2, 3, 4][..], Fate::Serve),
        (&[0, 1, 4], Fate::Serve),
        (&[2, 3, 5, 4], Fate::FailAt(2)),
        (&[2, 0, 1], Fate::FailAt(1)),
    ] {
        assert_eq!(World::new(&[Attack::Groom], relays).fate(), Some(fate), "{relays:?}");
    }
}

#[test]
fn a_blackout_takes_half_a_second_in_three_from_the_fifth_on() {
    let mut world = World::new(&[Attack::Blackout], &[2, 3, 4]);
    assert_eq!([(); 9].map(|()| world.served()), [1000, 1000, 1000, 1000, 1000, 500, 1000, 1000, 500]);
}

#[test]
fn a_choked_packet_waits_once_in_the_gangs_queue() {
    let mut world = World::new(&[Attack::Choke], &[2, 3, 4]);
    world.served();
    let first = world.verdicts()[0];
    assert_eq!((first.fate, first.delay.as_millis()), (None, 9000));
    world.memory.1.fetch_add(9000 - 1, Relaxed);
    world.packets -= 1;
    assert!(world.verdicts()[1].delay.is_zero());
}

#[test]
fn jammers_let_go_together_before_honest_relays() {
    let mut world = World::new(&[Attack::Bait, Attack::Jam], &[2, 0, 1, 4]);
    let mut jammed = 0;
    for _ in 0..PACKETS_PER_S {
        let verdict = world.verdicts()[0];
        jammed += usize::from(verdict.jams);
        assert_eq!(verdict.jams, verdict.fate == Some(Fate::FailAt(2)));
        assert!(!verdict.jams || into_period(world.gang.now() + verdict.delay, JAM_PERIOD).is_zero());
    }
    assert!(jammed > 800);
}

#[test]
fn acknowledgements_are_held_by_every_withholder_and_by_one_warper() {
    let delays = |world: &mut World| world.verdicts().iter().map(|verdict| verdict.ack_delay).collect::<Vec<_>>();
    assert_eq!(delays(&mut World::new(&[Attack::Withhold { ms: 0 }], &[2, 3, 4])), [Duration::MAX; 3]);
    let mut world = World::new(&[Attack::Warp], &[2, 3, 4]);
    let sums: Vec<Duration> = (0..100).map(|_| delays(&mut world).iter().sum()).collect();
    assert!((30..70).contains(&sums.iter().filter(|&&sum| sum >= WARP_DELAY).count()));
    assert!(sums.iter().all(|&sum| sum < 3 * WARP_DELAY));
}

#[test]
fn one_member_at_a_time_gets_a_healed_relay_that_the_sender_can_reach() {
    let World { gang, memory, .. } = World::new(&[Attack::Squat], &[2]);
    let (key, term) = (SecretKey::from_seed(std::array::from_fn(|at| at as u8)), Duration::from_secs(1));
    [R(1), R(5)].into_iter().for_each(|relay| gang.steal(relay, &key));
    assert_eq!([gang.claim_healed(term), gang.claim_healed(term)], [Some(R(1)), None]);
    memory.1.fetch_add(1000, Relaxed);
    assert_eq!((gang.claim_healed(term), gang.key(R(1)).seed()), (Some(R(1)), key.seed()));
}

fn timing(class: u8, mbit_s: f64) -> Option<Timing<'static>> {
    const ALLOWANCES: [Duration; 4] = [Duration::from_millis(20); 4];
    let left = Duration::from_millis(100);
    Some(Timing { class, mbit_s, allowances: &ALLOWANCES, time_left: left, life_left: left, is_late: false })
}

#[test]
fn under_a_timetable_the_blame_stays_on_a_link_only_while_that_is_free() {
    let mut world = World::new(&[Attack::Scapegoat], &[2, 3, 4]);
    world.timing = timing(5, 1.0);
    let first = world.fate();
    assert!((0..90).all(|_| world.fate() == first));
    world.memory.1.fetch_add(100, Relaxed);
    world.path = through(&[2, 3, 5, 4]);
    assert_eq!(world.fate(), Some(Fate::FailAt(3)), "the least used");
}

#[test]
fn a_cut_falls_on_the_busiest_link() {
    let mut world = World::new(&[Attack::Cut, Attack::Scapegoat], &[2, 3, 4]);
    world.timing = timing(5, 1.0);
    world.served();
    world.memory.1.fetch_add(100, Relaxed);
    world.path = through(&[2, 3, 5, 4]);
    assert_eq!(world.fate(), Some(Fate::FailAt(1)));
}

#[test]
fn a_stair_spares_the_classes_that_always_send_and_a_lift_a_third_of_the_time() {
    let mut world = World::new(&[Attack::Stair, Attack::Lift, Attack::Scapegoat], &[2, 3, 4]);
    world.timing = timing(25, 80.0);
    assert_eq!(world.served(), PACKETS_PER_S);
    world.memory.1.fetch_add(20_000, Relaxed);
    assert_eq!(world.served(), 0);
    world.timing = timing(5, 1.0);
    assert_eq!(world.served(), PACKETS_PER_S);
}
