//! While receipts are quick, a lone sender says *saved* before its anchor has noted them.

use super::*;

fn counts(world: &mut World) -> Answer {
    sender(world).handle_submit("early", 1, &[[]; 0]).unwrap()
}

fn accept(world: &mut World) {
    world.followers.clear();
    assert_eq!(sender(world).handle_submit("early", 1, &[b"open breaker 7"]), None);
    run_commits(world);
    assert_eq!(counts(world).accepted_through, 1);
}

fn hang_commits(world: &mut World) {
    world.sites[0].host.process.as_mut().unwrap().hung = Some(Worker::Commit);
}

/// Neither anchor knows that the message was saved.
#[test]
fn what_was_saved_on_credit_stays_saved_through_power_cuts_and_a_receiver_that_is_put_back() -> Outcome {
    let world = &mut world()?;
    let (disk, anchor) = (world.receiver.disk.snapshot(), world.receiver.anchor.snapshot());
    let earlier = receiver(world).report().synced_through;
    accept(world);
    hang_commits(world);
    world.run_until("it to be saved", |world| counts(world).saved.seq == 1)?;
    world.restore_receiver(disk, earlier);
    world.receiver.anchor = anchor;
    world.start_receiver().unwrap();
    let head = sender_report(world).synced_through;
    // Each incarnation gets a little further.
    for steps in 0.. {
        world.sites[0].host.cut_power(&mut world.dice);
        world.forward.forget();
        world.start_sender(0).unwrap();
        for _ in 0..steps {
            world.step()?;
            let Answer { refusal: None, saved, .. } = counts(world) else { continue };
            assert_eq!((saved.seq, receiver(world).report().saved_through), (1, head));
            return Ok(());
        }
    }
    unreachable!()
}

#[test]
fn an_outage_ends_the_credit_so_that_a_restart_need_not_wait_for_the_backlog() -> Outcome {
    let world = &mut world()?;
    world.forward.weather.is_blocked = true;
    accept(world);
    assert_eq!(sender(world).handle_submit("early", 2, &[[7; PAYLOAD_BYTES_MAX]]), None);
    world.run_for(A_WHILE)?;
    world.start_sender(0).unwrap();
    world.forward.forget();
    (world.forward.weather.is_blocked, world.forward.bytes_per_s) = (false, Some(10_000));
    world.run_until("counts", |world| counts(world).refusal.is_none())?;
    assert!(counts(world).saved.seq < 2);
    world.run_until("the backlog to be saved", |world| counts(world).saved.seq == 2)
}
