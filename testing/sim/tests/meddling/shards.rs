//! Relays choose which shards, reports and statements arrive, when, and how often.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use scree_base::NodeId;
use scree_mesh::Event;
use scree_mesh::wire::Frame;

use crate::mesh::{Mesh, side_by_side};

const RELAYS: u32 = 8;
const STEP: Duration = Duration::from_micros(500);

/// Only their frames are meddled with. Their books are true, so any conviction is false.
#[test]
fn coded_items_arrive_once_and_unchanged_and_true_books_convict_nobody() {
    for (seed, one_in) in [(1, 50), (2, 20), (3, 8)] {
        let mut mesh = Mesh::new(side_by_side(RELAYS), (0..RELAYS).map(NodeId::relay).collect());
        let (mut rng, mut sent, mut under_way) = (ChaCha8Rng::seed_from_u64(seed), Vec::new(), Vec::new());
        let mut coded_steps = 0;
        mesh.keeps_events = true;
        for step in 0..10_000 {
            if step < 6000 {
                let mut item = vec![0; rng.random_range(1..10_000)];
                rng.fill(&mut item[..]);
                mesh.mesh_endpoints[0].send(item.clone().into(), 0);
                sent.push(item);
                coded_steps += u32::from(mesh.mesh_endpoints[0].survey(mesh.now).shards_needed > 1);
            }
            mesh.run(STEP, |_, from, to, frame| {
                let is_picked = matches!(frame, Frame::Offer { .. } | Frame::Report { .. } | Frame::Custody(_))
                    && rng.random_ratio(1, one_in);
                for _ in 0..if is_picked { rng.random_range(0..3) } else { 1 } {
                    let steps = if is_picked { rng.random_range(60..600) } else { 60 };
                    under_way.push((step + steps, from, to, frame.clone()));
                }
            });
            for (_, from, to, frame) in under_way.extract_if(.., |(due, ..)| *due == step) {
                mesh.send(from, to, &frame);
            }
        }
        assert!(coded_steps > 500, "seed {seed} sent shards in only {coded_steps} steps");
        assert!(!mesh.events[0].iter().any(|event| matches!(event, Event::Convicted(_))), "seed {seed}");
        let item = |event| if let Event::Item(item) = event { Some(item.join()) } else { None };
        assert!(mesh.events.remove(1).into_iter().filter_map(item).eq(sent), "seed {seed}");
    }
}
