//! Files before a gap that only one member has, and that nothing ties to the stream.

use scree_log::{Register, Span, Spans};
use scree_stream::ReadError;

use super::*;

/// A follower's folder has lost its verified extents and the files on either side of one. No other folder has any of them.
#[test]
fn a_followers_unproven_file_is_refused_at_both_ends_until_an_operator_vouches_there() {
    let world = &mut running([3, 3]);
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
    let read = |world: &mut World| {
        let (leader, horizon) = (leader::<Receiver>(world), machine::<Receiver>(world).horizon());
        world.receivers.hosts[leader].process.as_ref().unwrap().store.reader(kept.first, true).read(&horizon, 1)
    };
    assert!(matches!(read(world), Err(ReadError::Unvouched { span }) if span == kept));
    let vouched = world.senders.hosts[2].process.as_ref().unwrap().store.vouch(&unproven).unwrap();
    assert_eq!(vouched, unproven);
    world.run_for(20 * SECOND).unwrap();
    assert_eq!(read(world).unwrap()[0].position, kept.first);
    assert!(world.reports().flatten().all(|report| report.unproven.is_empty()), "{}", world.describe());
}
