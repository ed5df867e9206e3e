//! Chooses which layer sends: the fast router, the scheduled mode or reliable flooding.
//!
//! `progress` watches the stream, and `turn` keeps the account of the layer that sends. Each layer has a `policy`, which says
//! when its turn ends and who is next, from that account and from the `history`. The `arbiter` carries that out.
//! In a vast mesh, `widening` and `confines` say where the last two may send.

mod absence;
mod arbiter;
mod confines;
mod history;
mod policy;
mod progress;
mod rivalry;
mod round_trip;
mod turn;
mod widening;

pub use absence::Absence;
pub use arbiter::Arbiter;
pub use confines::Confines;
pub use progress::Progress;
pub use rivalry::{Need, Rivalry};
pub use round_trip::RoundTrip;
pub use widening::{Sweep, Width, is_vast};

/// In the order of their turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Layer {
    #[default]
    Fast,
    #[serde(rename = "guarantee")]
    Scheduled,
    #[serde(rename = "spreading")]
    Flooding,
}

impl std::fmt::Display for Layer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(match self {
            Layer::Fast => "the fast router",
            Layer::Scheduled => "the scheduled mode",
            Layer::Flooding => "reliable flooding",
        })
    }
}
