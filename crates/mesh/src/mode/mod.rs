//! Chooses which layer sends: the fast router, the scheduled mode or reliable flooding.

mod absence;
mod rivalry;
mod round_trip;
mod trial;
mod turns;

pub use absence::Absence;
pub use rivalry::{Need, Rivalry};
pub use round_trip::RoundTrip;
pub use turns::{Layer, Progress, Turns};
