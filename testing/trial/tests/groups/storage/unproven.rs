//! Files before a gap that only one member has, and that nothing ties to the stream.

use scree_log::{Register, Span, Spans};
use scree_stream::ReadError;

use super::*;

/// A follower's folder loses its verified extents and the files on either side of one. No other folder has any of them.
/// Gives the positions of that one, and the files that it has lost.
fn lose_all_but_one_file(world: &mut World) -> (Span, Vec<(String, Vec<u8>)>) {
    write_much(world, 1);
    let first = world.checker.output() + 1;
    for _ in 0..3 {
        write_much(world, 1);
        world.run_for(2 * SECOND).unwrap();
    }
    let (kept, end) = (Span::new(first + 17, first + 33), world.checker.output());
    write_much(world, 2);
    world.run_for(2 * SECOND).unwrap();
    let is_within = |name: &String, span: Span| span.contains(name[..20].parse().unwrap());
    world.senders.hosts.iter_mut().for_each(|host| host.kill());
    world.receivers.hosts.iter_mut().for_each(|host| host.kill());
    let mut lost = Vec::new();
    for (index, host) in
        world.senders.hosts.iter().map(|it| &it.disk).chain(world.receivers.hosts.iter().map(|it| &it.disk)).enumerate()
    {
        files(host, ".open").iter().for_each(|name| host.remove(name).unwrap());
        let is_gone = |name: &String| is_within(name, Span::new(first, end)) && !(index == 2 && is_within(name, kept));
        for name in files(host, ".log").into_iter().filter(is_gone) {
            let file = host.open(&name).unwrap();
            let mut bytes = vec![0; file.size().unwrap() as usize];
            file.read_at(0, &mut bytes).and_then(|_| host.remove(&name)).unwrap();
            lost.extend((index == 2).then_some((name, bytes)));
        }
    }
    Register::discard(&world.senders.hosts[2].disk, "ties.proven").unwrap();
    (kept, lost)
}

/// The senders alone have `keep_bytes`.
fn start_on_unproven(world: &mut World, kept: Span, keep_bytes: Option<u64>) {
    world.start_all();
    make_leader::<Sender>(world, 0);
    world.settings.keep_bytes = keep_bytes;
    for seat in (0..3).filter(|_| keep_bytes.is_some()) {
        let disk = world.senders.hosts[seat].disk.clone();
        restart_on::<Sender>(world, seat, disk);
        world.run_for(2 * SECOND).unwrap();
    }
    make_leader::<Sender>(world, 0);
    world.run_for(20 * SECOND).unwrap();
    let unproven = Spans::from_iter([kept]);
    for report in [world.receivers.report().unwrap(), report::<Sender>(world, 2)] {
        assert!(report.unproven == unproven && report.lost.within(&unproven).is_empty(), "{}", world.describe());
    }
    assert!(matches!(read(world, kept.first), Err(ReadError::Unvouched { span }) if span == kept));
    let leaders = report::<Sender>(world, 0);
    assert!(if keep_bytes.is_some() { leaders.pruned_through > kept.last } else { leaders.unproven == unproven });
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

#[test]
fn a_followers_unproven_file_is_refused_at_both_ends_until_an_operator_vouches_there() {
    vouch_at_a_follower(None);
}

#[test]
fn the_receiver_gets_it_then_although_the_senders_have_pruned_past_it() {
    vouch_at_a_follower(Some(0));
}

fn vouch_at_a_follower(keep_bytes: Option<u64>) {
    let world = &mut running([3, 3]);
    let (kept, _) = lose_all_but_one_file(world);
    start_on_unproven(world, kept, keep_bytes);
    let unproven = Spans::from_iter([kept]);
    assert_eq!(world.senders.hosts[2].process.as_ref().unwrap().store.vouch(&unproven).unwrap(), unproven);
    assert_served(world, kept);
    assert!(keep_bytes.is_none() || (0..3).all(|seat| report::<Sender>(world, seat).log_bytes == 0));
}

#[test]
fn the_receiver_gets_files_that_are_put_back_at_a_follower_although_the_senders_have_pruned_past_them() {
    let world = &mut running([3, 3]);
    let (kept, lost) = lose_all_but_one_file(world);
    start_on_unproven(world, kept, Some(0));
    let disk = world.senders.hosts[2].disk.clone();
    for (name, bytes) in lost {
        let file = disk.create(&name).unwrap();
        file.write_at(0, &bytes).and_then(|()| file.sync()).and_then(|()| disk.sync()).unwrap();
    }
    restart_on::<Sender>(world, 2, disk);
    assert_served(world, kept);
    assert_served(world, Span::new(kept.first - 17, kept.first));
}
