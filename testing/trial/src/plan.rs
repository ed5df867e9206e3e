//! What the runs of lone ends and of groups have in common.

use std::time::Duration;

use rand::Rng;
use scree_stream::Settings;

use crate::Dice;

pub const STORM: Duration = Duration::from_secs(20);
pub const CALM_MAX: Duration = Duration::from_secs(600);
/// The chance, in each step, that the operator looks in.
pub const ATTENTION: f64 = 0.04;

/// Only this seed and later ones have parity, which mends most damage to so small a file before any backfill can.
pub const FIRST_SEED_WITH_PARITY: u64 = 1 << 32;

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
        ..Settings::default()
    }
}
