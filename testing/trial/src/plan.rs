//! What the runs of lone ends and of groups have in common.

use std::time::Duration;

use rand::Rng;
use scree_stream::Settings;

use crate::Dice;

pub const STORM: Duration = Duration::from_secs(20);
pub const CALM_MAX: Duration = Duration::from_secs(600);
/// The chance, in each step, that the operator looks in.
pub const ATTENTION: f64 = 0.04;

/// Small enough that windows fill, segments roll and pruning bites.
pub fn draw_settings(dice: &mut Dice) -> Settings {
    let prunes = dice.random_bool(0.3);
    Settings {
        window_messages: 1 << dice.random_range(3..9),
        segment_bytes: 1 << dice.random_range(9..15),
        keep_bytes: (prunes && dice.random()).then(|| dice.random_range(0..20_000)),
        keep_seconds: (prunes && dice.random()).then(|| dice.random_range(0..8)),
        readers: prunes.then(|| "reader".to_owned()).into_iter().collect(),
        ..Settings::default()
    }
}
