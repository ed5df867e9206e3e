//! The sender shows whether state beside the receiver has been put back, whenever that happens.

use rand::Rng;
use scree_stream::Revision;

use super::*;

/// Each change adds its revision. So a state has all that was answered if it begins with that.
type Changes = Vec<Revision>;

#[test]
fn only_state_that_was_put_back_is_outdated_and_all_that_lacks_an_answer_is() -> Outcome {
    let (mut answers, mut drops) = (0, 0);
    for seed in 0..12 {
        let world = &mut World::new(seed, settings(), 0);
        let (mut state, mut answered, mut backups) = (Changes::new(), Changes::new(), vec![Changes::new()]);
        let mut is_restored = false;
        for _ in 0..1000 {
            match world.dice.random_range(0..100) {
                0 => {
                    world.sites[0].host.cut_power(&mut world.dice);
                    world.start_sender(0).unwrap();
                }
                1 => world.start_receiver().unwrap(),
                2 => {
                    let age = world.dice.random_range(0..backups.len().min(4));
                    (state, is_restored) = (backups[backups.len() - 1 - age].clone(), true);
                    world.receiver.kill();
                    scree_log::Register::discard(&world.receiver.anchor, "revision").unwrap();
                    world.start_receiver().unwrap();
                }
                3..6 => backups.push(state.clone()),
                _ => world.run_for(Duration::from_millis(10))?,
            }
            let Some(revisions) = receiver(world).revisions() else { continue };
            let stored = state.last().copied();
            if revisions.outdate(stored) {
                assert!(is_restored, "seed {seed}: current state passes for old");
                // An operator sets it right.
                (state, drops) = (answered.clone(), drops + 1);
            }
            assert!(state.starts_with(&answered), "seed {seed}: old state passes for current");
            if let Some(last) = state.iter().rposition(|&revision| revisions.include(revision)) {
                answers += usize::from(last >= answered.len());
                answered = state[..answered.len().max(last + 1)].to_vec();
            }
            state.push(revisions.next(stored));
            receiver(world).handle_revision(revisions.next(stored));
            is_restored = false;
        }
    }
    assert!(answers > 200 && drops > 20, "{answers} answers and {drops} drops");
    Ok(())
}
