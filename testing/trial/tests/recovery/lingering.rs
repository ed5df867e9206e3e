//! Requests share one commit for each packet. A step of the world is longer than that, so these move the clock by hand.

use super::*;

const PACKET_GAP: Duration = Duration::from_millis(2);

/// Returns how many more messages are synced.
fn submit(world: &mut World, first_seq: u64, payloads: &[Vec<u8>]) -> u64 {
    let before = sender_report(world).synced_through;
    assert_eq!(reason(sender(world).handle_submit("early", first_seq, payloads)), None);
    run_commits(world);
    sender_report(world).synced_through - before
}

#[test]
fn only_a_partial_batch_soon_after_a_commit_waits_and_a_timer_ends_that() -> Outcome {
    let world = &mut world()?;
    sender(world).set_packet_gap(PACKET_GAP);
    assert_eq!([1, 2, 3].map(|seq| submit(world, seq, &[vec![7]])), [1, 0, 0]);
    let accepted = std::iter::from_fn(|| sender(world).poll_answer()).map(|(_, answer)| answer.accepted_through).max();
    assert_eq!(accepted, Some(1));

    let due = sender(world).poll_timeout().unwrap();
    assert_eq!(due, world.now + PACKET_GAP * 9 / 8);
    world.now = due;
    assert_eq!(submit(world, 4, &[]), 2);

    let long = [vec![7; PAYLOAD_BYTES_MAX]];
    assert_eq!([4, 5].map(|seq| submit(world, seq, &long)), [0, 2]);
    Ok(())
}

#[test]
fn nothing_waits_while_packets_are_rare() -> Outcome {
    let world = &mut world()?;
    sender(world).set_packet_gap(5 * PACKET_GAP);
    assert_eq!([1, 2, 3].map(|seq| submit(world, seq, &[vec![7]])), [1, 1, 1]);
    Ok(())
}

#[test]
fn while_packets_are_rare_commits_do_not_run_back_to_back() -> Outcome {
    let world = &mut world()?;
    sender(world).set_packet_gap(5 * PACKET_GAP);
    let now = world.now;
    assert_eq!(reason(sender(world).handle_submit("early", 1, &[[7]])), None);
    let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
    let commit = endpoint.poll_job(now, Worker::Commit).unwrap();
    assert_eq!(reason(endpoint.handle_submit("early", 2, &[[7]])), None);
    endpoint.handle_done(now, store.run(commit));
    assert_eq!(submit(world, 3, &[vec![7]]), 0);
    world.now = now + 5 * PACKET_GAP / 8;
    assert_eq!(submit(world, 4, &[]), 2);
    Ok(())
}
