//! Transfers that take minutes. Whatever crosses must count, however slowly it does.

use scree_base::{NodeId, Topology};
use scree_faults::{Attack, Disk, Fault, Links, Load, Shape, Unsynced, Workload};
use scree_sim::{Options, Simulation, Streams};

/// What a checkpoint holds for each producer.
const COUNT_BYTES: f64 = 49.0;

#[test]
fn a_checkpoint_that_takes_minutes_reaches_an_empty_receiver() {
    let (workload, crossing_s) = lost_disk(NodeId::RECEIVER, 2.4e6, 0.2);
    assert_saved_by(workload, 2.0 * crossing_s);
}

#[test]
fn a_checkpoint_that_takes_minutes_reaches_an_empty_sender() {
    let (workload, crossing_s) = lost_disk(NodeId::SENDER, 2.4e6, 0.2);
    assert_saved_by(workload, 2.0 * crossing_s);
}

/// On these seeds an honest link was once closed, or the checkpoint came too late.
#[test]
fn a_checkpoint_that_takes_minutes_arrives_on_other_seeds() {
    for (node, seeds) in [(NodeId::RECEIVER, &[4, 5, 9][..]), (NodeId::SENDER, &[5, 8])] {
        let (workload, crossing_s) = lost_disk(node, 2.4e6, 0.2);
        seeds.iter().for_each(|&seed| assert_saved_on_seed(seed, workload.clone(), 2.0 * crossing_s));
    }
}

#[test]
fn a_checkpoint_of_24_mb_reaches_an_empty_receiver() {
    assert_saved_by(lost_disk(NodeId::RECEIVER, 24e6, 2.0).0, 600.0);
}

#[test]
fn a_checkpoint_carries_on_after_each_restart_of_the_sender() {
    assert_carries_on(NodeId::RECEIVER, NodeId::SENDER, 7.2e6, 2.0);
}

#[test]
fn a_checkpoint_carries_on_after_each_restart_of_the_receiver() {
    assert_carries_on(NodeId::SENDER, NodeId::RECEIVER, 7.2e6, 2.0);
}

#[test]
fn a_checkpoint_carries_on_over_narrow_links_after_each_restart_of_the_sender() {
    assert_carries_on(NodeId::RECEIVER, NodeId::SENDER, 2.4e6, 0.5);
}

#[test]
fn a_checkpoint_carries_on_over_narrow_links_after_each_restart_of_the_receiver() {
    assert_carries_on(NodeId::SENDER, NodeId::RECEIVER, 2.4e6, 0.5);
}

/// Floods carry some 2,500 bytes a second, so the batch needs about a minute.
#[test]
fn a_batch_crosses_in_floods_alone() {
    let mut workload = lone_path(1, one_batch(2));
    pass_floods_alone(&mut workload);
    assert_saved_by(workload, 300.0);
}

/// The batch needs 40 s, and the links are up for 20 s in every 100.
#[test]
fn a_batch_crosses_between_outages() {
    let mut workload = lone_path(1, one_batch(15));
    shape(&mut workload, 0.0, 10.0, Some(0.2));
    for up_at in (0..6).map(|turn| 100.0 * f64::from(turn)) {
        workload.add(up_at, Fault::LinkUp { links: Links::All });
        workload.add(up_at + 20.0, Fault::LinkDown { links: Links::All });
    }
    assert_saved_by(workload, 600.0);
}

/// By then the sender has forgotten the flood.
#[test]
fn the_answer_to_a_flood_counts_after_eight_seconds() {
    let mut workload = lone_path(79, Load::steady(1.0, 1.0));
    shape(&mut workload, 0.0, 50.0, None);
    pass_floods_alone(&mut workload);
    assert_saved_by(workload, 400.0);
}

#[test]
fn a_full_batch_crosses_in_floods_alone() {
    let mut workload = lone_path(1, one_batch(15));
    pass_floods_alone(&mut workload);
    assert_saved_by(workload, 600.0);
}

#[test]
#[should_panic(expected = "messages_unsaved: 4")]
fn the_answer_to_a_flood_counts_over_links_of_half_a_second() {
    let mut workload = lone_path(9, Load::steady(2.0, 2.0));
    shape(&mut workload, 0.0, 500.0, None);
    pass_floods_alone(&mut workload);
    assert_saved_by(workload, 200.0);
}

/// 4 MB need 66 s at the links' full rate.
#[test]
fn a_slow_backfill_ends() {
    let mut simulation = slow_backfill();
    simulation.run_until(5.0);
    assert!(simulation.drain(95.0));
    assert_eq!(simulation.figures().violations, [""; 0]);
}

/// The mesh endpoint must get the history once more and nothing else, and carry it at half of the links' rate or
/// better. A backfill's envelope is 8 bytes longer than a batch's.
#[test]
fn a_slow_backfill_is_sent_once() {
    let mut simulation = slow_backfill();
    let sent_bytes = |simulation: &Simulation<Streams>| simulation.ends().sent_bytes() as f64;
    simulation.run_until(3.0);
    let history_bytes = sent_bytes(&simulation);
    simulation.run_until(15.0);
    let left_bytes =
        2.0 * history_bytes - sent_bytes(&simulation) + simulation.survey().unwrap().undelivered_bytes as f64;
    let deadline_s = 15.0 + 2.0 * left_bytes * 8e-6 / 0.5;
    assert!((4e6..5e6).contains(&left_bytes), "{left_bytes}");
    while !simulation.drain(1.0) {
        assert!(simulation.seconds() < deadline_s, "{} s", simulation.seconds());
    }
    let copies = sent_bytes(&simulation) / history_bytes;
    assert!((2.0..2.01).contains(&copies), "{copies}");
    assert_eq!(simulation.figures().violations, [""; 0]);
}

fn slow_backfill() -> Simulation<Streams> {
    let mut workload = lone_path(1, Load { rate: vec![(0.0, 2000.0), (2.0, 0.0)], ..Load::steady(5.0, 0.0) });
    shape(&mut workload, 3.0, 10.0, Some(0.5));
    restart(&mut workload, 4.0, NodeId::RECEIVER, Disk::Empty);
    Simulation::new(workload, Options::new(1))
}

/// The supplier never lives for as long as the checkpoint needs.
fn assert_carries_on(requester: NodeId, supplier: NodeId, checkpoint_bytes: f64, mbit_s: f64) {
    let (mut workload, crossing_s) = lost_disk(requester, checkpoint_bytes, mbit_s);
    (1..10).for_each(|turn| restart(&mut workload, 14.0 + 20.0 * f64::from(turn), supplier, Disk::Kept));
    assert_saved_by(workload, 3.0 * crossing_s);
}

fn assert_saved_by(workload: Workload, deadline_s: f64) {
    assert_saved_on_seed(1, workload, deadline_s);
}

fn assert_saved_on_seed(seed: u64, workload: Workload, deadline_s: f64) {
    let (end_s, mut simulation) = (workload.load.seconds, Simulation::<Streams>::new(workload, Options::new(seed)));
    simulation.run_until(end_s);
    while simulation.score().unsaved() > 0 && simulation.seconds() < deadline_s {
        simulation.run_until(simulation.seconds() + 1.0);
    }
    let figures = simulation.figures();
    assert!(figures.violations.is_empty() && figures.messages_due > 0 && figures.messages_unsaved == 0, "{figures:?}");
}

/// Nearly every message has a producer of its own. Then the links narrow, `node` loses its disk, and a few more messages
/// are due. Also gives the seconds that the checkpoint needs at the links' full rate.
fn lost_disk(node: NodeId, checkpoint_bytes: f64, mbit_s: f64) -> (Workload, f64) {
    let rate = vec![(0.0, checkpoint_bytes / COUNT_BYTES / 10.0), (10.0, 0.0), (15.0, 5.0)];
    let load = Load { rate, producers: 20_000_000, zipf: 0.0, sizes: vec![(8, 1.0)], ..Load::steady(16.0, 0.0) };
    let mut workload = lone_path(1, load);
    shape(&mut workload, 13.0, 10.0, Some(mbit_s));
    restart(&mut workload, 14.0, node, Disk::Empty);
    (workload, checkpoint_bytes * 8e-6 / mbit_s)
}

/// So many of the largest messages, in one request.
fn one_batch(messages: u32) -> Load {
    let load = Load::steady(1.0 + f64::from(messages) / 1e5, 0.0);
    Load { rate: vec![(1.0, 1e5)], producers: 1, sizes: vec![(64 << 10, 1.0)], ..load }
}

fn lone_path(relays: u32, load: Load) -> Workload {
    let nodes = [vec![NodeId::SENDER], (0..relays).map(NodeId::relay).collect(), vec![NodeId::RECEIVER]].concat();
    let links = nodes.windows(2).map(|hop| (hop[0], hop[1])).collect();
    let mut workload = Workload::new(Topology { relays, links }, load);
    shape(&mut workload, 0.0, 10.0, None);
    workload
}

fn shape(workload: &mut Workload, at: f64, delay_ms: f64, mbit_s: Option<f64>) {
    workload.add(at, Fault::Shape { links: Links::All, shape: Shape { delay_ms, mbit_s, ..Shape::default() } });
}

fn pass_floods_alone(workload: &mut Workload) {
    let corruption = Attack::Alibi { one_in: 1 }.into();
    workload.add(0.0, Fault::Corrupt { relays: vec![NodeId::relay(0)], corruption });
}

fn restart(workload: &mut Workload, at: f64, node: NodeId, disk: Disk) {
    workload.add(at, Fault::Kill { nodes: vec![node], unsynced: Unsynced::Lost });
    workload.add(at + 0.1, Fault::Start { nodes: vec![node], disk });
}
