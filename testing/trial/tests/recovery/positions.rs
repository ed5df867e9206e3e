//! Producers that ask a new sender where their messages were saved.

use scree_stream::{Locator, Placement};

use super::*;

const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

/// They take turns, so that each has far more runs than one lookup gives it.
#[test]
fn one_producers_lookups_serve_all_that_wait_for_the_same_files() -> Outcome {
    const ROUNDS: u64 = 700;
    for segment_bytes in [2000, 1 << 20] {
        let world = &mut World::new(1, Settings { segment_bytes, window_messages: 10_000, ..settings() }, 0);
        (world.followers, world.twins.guests) = (Vec::new(), NAMES.into());
        world.run_until("two copies", |world| world.is_healthy())?;
        for seq in 1..=ROUNDS {
            NAMES.iter().for_each(|name| assert_eq!(sender(world).handle_submit(name, seq, &[[7; 10]]), None));
            (0..u64::from(seq % 10 == 0)).try_for_each(|_| world.run_for(Duration::from_millis(20)))?;
        }
        world.run_for(A_WHILE)?;
        world.start_sender(0).unwrap();
        world.run_for(A_WHILE)?;

        let Process { endpoint, store, .. } = world.sites[0].host.process.as_mut().unwrap();
        let counts = NAMES.map(|name| endpoint.handle_submit(name, 1, &[[0; 0]; 0]).unwrap().saved);
        let (mut locators, mut told) = (NAMES.map(|name| Locator::new(name, 2)), NAMES.map(|_| Vec::new()));
        for _ in 0..1000 {
            for ((locator, told), saved) in locators.iter_mut().zip(&mut told).zip(counts) {
                let mut next = || Some(endpoint.locate(locator, saved, ROUNDS)).filter(|runs| !runs.is_empty());
                told.extend(std::iter::from_fn(&mut next).flatten());
            }
            locators[NAMES.len() - 1].look_up(store).unwrap();
        }
        for (turn, told) in (1..).zip(told) {
            let place = |seq| Placement { seqs: Span::new(seq, seq), first_position: Some((seq - 1) * 6 + turn) };
            assert!(told.iter().copied().eq((2..=ROUNDS).map(place)), "producer {turn} has {} runs", told.len());
        }
    }
    Ok(())
}
