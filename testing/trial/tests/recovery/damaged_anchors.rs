//! An anchor that has lost some of its files, and the overrule that its error advises.

use super::*;

#[test]
fn an_overrule_gets_past_any_lost_file_and_the_anchor_counts_as_forgetful() -> Outcome {
    let files = [&["anchor.0", "anchor.1"][..], &["session.0", "session.1"], &["reach"]];
    for (names, case) in files.into_iter().flat_map(|names| (0..4).map(move |case| (names, case))) {
        let (world, is_sender, is_removed) = (&mut world()?, case < 2, case % 2 == 0);
        let (sender, receiver) = (&world.sites[0].host, &world.receiver);
        let [disk, anchor] =
            if is_sender { [&sender.disk, &sender.anchor] } else { [&receiver.disk, &receiver.anchor] };
        for name in names {
            if is_removed { anchor.remove(name) } else { anchor.open(name).unwrap().truncate(5) }.unwrap();
        }
        overrule(Arc::new(disk.clone()), Arc::new(anchor.clone()), None).unwrap().unwrap();
        if is_sender {
            world.start_sender(0).unwrap();
        } else {
            world.start_receiver().unwrap();
            world.run_until("a grant", |world| world.receiver_status().is_some_and(|it| it.grant.is_some()))?;
            assert!(world.receiver_status().unwrap().grant.unwrap().testimony.has_missed_sessions, "{names:?}");
        }
        world.run_until("two copies", |world| world.is_healthy())?;
        let refusal = reason(super::sender(world).handle_submit("early", 1, &[[]; 0]));
        assert_eq!(refusal.is_some(), is_sender, "a sender that has forgotten demands bookmarks: {names:?}");
        read_again(world, false)?;
    }
    Ok(())
}

#[test]
fn an_order_for_something_else_gives_up_no_note_that_cannot_be_read_later() -> Outcome {
    let world = &mut world()?;
    world.sites[0].host.overrule().unwrap();
    let anchor = world.sites[0].host.anchor.clone();
    (0..anchor.open("reach").unwrap().size().unwrap())
        .step_by(10)
        .for_each(|offset| anchor.spoil_sector("reach", offset));
    anchor.evict("reach");
    assert!(matches!(world.start_sender(0), Err(scree_stream::OpenError::UnreadableAnchor(_))));
    anchor.heal_sectors();
    world.start_sender(0).unwrap();
    drain(world)
}
