//! Each way in which a weaker design loses data or stands still, played on the product's members.

mod disasters;
mod membership;
mod old_disks;
mod service;
mod timing;

use scree_group_sim::{State, World};

/// Plays a story on several seeds. It gets a running group, and its machines with the leader first.
fn tell<const SEATS: usize>(story: impl Fn(&mut World, [usize; SEATS])) {
    for seed in 0..20 {
        let mut world = World::running(seed, SEATS);
        let leader = world.leader().unwrap();
        story(&mut world, std::array::from_fn(|place| (leader + place) % SEATS));
    }
}

fn commit(world: &mut World, machines: &[usize]) -> State {
    world.commit_among(machines, 5000).expect("they commit");
    world.checker.committed()
}

/// Ends all cuts, and demands that the group goes on from this state.
fn ends_with(world: &mut World, accepted: State) {
    world.network.heal();
    world.recover(10_000);
    assert!(world.checker.ancestry(world.checker.committed()).any(|state| state == accepted), "it is lost");
}

fn cut_off(world: &mut World, side: &[usize]) {
    world.network.heal();
    world.isolate(side);
}

fn believes_it_leads(world: &mut World, machine: usize) -> bool {
    world.member(machine).leader() == Some(world.member(machine).seat())
}

fn elects(world: &mut World, machines: &[usize]) -> bool {
    world.run_until(3000, |world| machines.iter().any(|&machine| believes_it_leads(world, machine))).is_some()
}
