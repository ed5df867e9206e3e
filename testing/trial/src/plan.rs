//! What the runs of lone ends and of groups have in common.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use scree_base::NodeId;
use scree_log::SimDisk;
use scree_stream::{Declaration, Settings, found_keeping, found_with_id};

use crate::{Dice, root, switch};

pub const STORM: Duration = Duration::from_secs(20);
pub const CALM_MAX: Duration = Duration::from_secs(600);
/// The chance, in each step, that the operator looks in.
pub const ATTENTION: f64 = 0.04;
/// So few that a short run forgets names.
pub const DATED_PRODUCERS_MAX: u32 = 3;

/// Only this seed and later ones have parity, which mends most damage to so small a file before any backfill can.
pub const FIRST_SEED_WITH_PARITY: u64 = 1 << 32;

/// From this seed on, the stream is one beside `main`. That of an odd seed goes from the site `receiver`.
pub const FIRST_SEED_OF_FURTHER_STREAMS: u64 = 2 << 32;

/// Small enough that windows fill, segments roll and pruning bites.
pub fn draw_settings(seed: u64, dice: &mut Dice) -> Settings {
    let prunes = dice.random_bool(0.3);
    Settings {
        window_messages: 1 << dice.random_range(3..9),
        segment_bytes: 1 << dice.random_range(9..15),
        keep_bytes: (prunes && dice.random()).then(|| dice.random_range(0..20_000)),
        keep_seconds: (prunes && dice.random()).then(|| dice.random_range(0..8)),
        readers: prunes.then(|| "reader".to_owned()).into_iter().collect(),
        parity: seed >= FIRST_SEED_WITH_PARITY,
        declaration: (seed >= FIRST_SEED_OF_FURTHER_STREAMS).then(|| {
            let from = if seed.is_multiple_of(2) { NodeId::SENDER } else { NodeId::RECEIVER };
            root::sign(Declaration::draw("further", from, dice).expect("the name and the site are sound"))
        }),
        ..Settings::default()
    }
}

/// On new disks.
pub fn found(disks: [&SimDisk; 2], settings: &Settings, dice: &mut Dice) {
    let disks = disks.map(|disk| Arc::new(disk.clone()) as _);
    let founded = match settings.declaration.as_ref().map(|it| it.id).ok_or_else(|| dice.random()) {
        Ok(id) => found_with_id(disks, id, DATED_PRODUCERS_MAX),
        Err(seed) => match switch::declaration() {
            Some(declaration) => found_with_id(disks, declaration.id, DATED_PRODUCERS_MAX),
            None => found_keeping(disks, seed, DATED_PRODUCERS_MAX),
        },
    };
    founded.expect("they are new");
}
