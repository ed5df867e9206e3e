//! Files before a gap that only one member has, and that nothing ties to the stream.

use scree_log::{Register, Span, Spans};
use scree_stream::ReadError;

use super::*;

type Files = Vec<(String, Vec<u8>)>;

/// A follower's folder loses its verified extents and the files on either side of one. No other folder has any of them.
/// Gives the positions of that one, and all files that the folder has had.
fn lose_all_but_one_file(world: &mut World) -> (Span, Files) {
    write_much(world, 1);
    let first = world.checker.output() + 1;
    for _ in 0..3 {
        write_much(world, 1);
        world.run_for(2 * SECOND).unwrap();
    }
    let is_within = |name: &String, span: Span| span.contains(name[..20].parse().unwrap());
    let (kept, end) = (Span::new(first + 17, first + 33), world.checker.output());
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    world.receivers.hosts.iter_mut().for_each(|host| host.kill());
    let had = [".log", ".open"].map(|suffix| copy(&world.senders.hosts[2].disk, suffix)).concat();
    for (index, host) in
        world.senders.hosts.iter().map(|it| &it.disk).chain(world.receivers.hosts.iter().map(|it| &it.disk)).enumerate()
    {
        files(host, ".open").iter().for_each(|name| host.remove(name).unwrap());
        let is_gone = |name: &&String| is_within(name, Span::new(first, end)) && !(index == 2 && is_within(name, kept));
        files(host, ".log").iter().filter(is_gone).for_each(|name| host.remove(name).unwrap());
    }
    Register::discard(&world.senders.hosts[2].disk, "ties.proven").unwrap();
    world.start_all();
    make_leader::<Sender>(world, 0);
    world.run_for(20 * SECOND).unwrap();

    let unproven = Spans::from_iter([kept]);
    for report in [world.receivers.report().unwrap(), report::<Sender>(world, 0), report::<Sender>(world, 2)] {
        assert!(report.unproven == unproven && report.lost.within(&unproven).is_empty(), "{}", world.describe());
    }
    assert!(matches!(read(world, kept.first), Err(ReadError::Unvouched { span }) if span == kept));
    (kept, had)
}

fn copy(disk: &SimDisk, suffix: &str) -> Files {
    let content = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).map(|_| (name, bytes)).unwrap()
    };
    files(disk, suffix).into_iter().map(content).collect()
}

/// The receiver has no limit. Gives the files that the follower has had meanwhile.
fn prune_senders_past(world: &mut World, kept: Span) -> Files {
    (0..4).for_each(|_| write_megabyte(world));
    world.run_for(2 * SECOND).unwrap();
    let had = copy(&world.senders.hosts[2].disk, ".log");
    world.settings.keep_bytes = Some(1 << 20);
    for seat in 0..3 {
        let disk = world.senders.hosts[seat].disk.clone();
        restart_on::<Sender>(world, seat, disk);
        world.run_for(2 * SECOND).unwrap();
    }
    make_leader::<Sender>(world, 0);
    world.run_for(20 * SECOND).unwrap();
    assert!((0..3).all(|seat| report::<Sender>(world, seat).pruned_through > kept.last), "{}", world.describe());
    had
}

fn read(world: &mut World, position: u64) -> Result<Vec<Message>, ReadError> {
    let (leader, horizon) = (leader::<Receiver>(world), machine::<Receiver>(world).horizon());
    world.receivers.hosts[leader].process.as_ref().unwrap().store.reader(position, true).read(&horizon, 1)
}

fn assert_served(world: &mut World, span: Span) {
    world.run_for(20 * SECOND).unwrap();
    (span.first..=span.last).for_each(|position| assert_eq!(read(world, position).unwrap()[0].position, position));
    assert!(world.reports().flatten().all(|report| report.unproven.is_empty()), "{}", world.describe());
}

fn vouch(world: &mut World, span: Span) {
    let unproven = Spans::from_iter([span]);
    assert_eq!(world.senders.hosts[2].process.as_ref().unwrap().store.vouch(&unproven).unwrap(), unproven);
}

#[test]
fn a_followers_unproven_file_is_refused_at_both_ends_until_an_operator_vouches_there() {
    let world = &mut running([3, 3]);
    let (kept, _) = lose_all_but_one_file(world);
    vouch(world, kept);
    assert_served(world, kept);
}

#[test]
fn the_receiver_gets_it_then_although_the_senders_have_pruned_past_it() {
    let world = &mut running([3, 3]);
    let (kept, _) = lose_all_but_one_file(world);
    prune_senders_past(world, kept);
    vouch(world, kept);
    assert_served(world, kept);
    assert!((0..3).all(|seat| messages::<Sender>(world, seat, kept.last).iter().all(Option::is_none)));
}

#[test]
fn so_it_does_if_the_missing_files_are_put_back_instead() {
    let world = &mut running([3, 3]);
    let (kept, had) = lose_all_but_one_file(world);
    let (later, disk) = (prune_senders_past(world, kept), world.senders.hosts[2].disk.clone());
    world.senders.kill(world.now, 2);
    for (name, bytes) in had.into_iter().chain(later) {
        let file = disk.create(&name).unwrap();
        file.write_at(0, &bytes).and_then(|()| file.sync()).and_then(|()| disk.sync()).unwrap();
    }
    restart_on::<Sender>(world, 2, disk);
    assert_served(world, Span::new(kept.first - 17, kept.last + 17));
}
