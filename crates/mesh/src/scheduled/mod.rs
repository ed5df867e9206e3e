//! The layer that keeps promise 4. `crates/mesh/PROOF.md` has its theorem and the proof.
//!
//! It sleeps while the fast router keeps up, and [`crate::mode::Turns`] says when it takes over. The origin's
//! [`RateClasses`] then sends at fixed rates, in classes of falling priority. Each packet follows one signed path and
//! timetable, which every node's [`Forwarder`] keeps to. What does not come back in time is a strike against one link,
//! and that link has a corrupt end, or needs more time, or is too narrow for the class.
//!
//! The scheduled mode estimates no rate and no round trip, and no answer holds a figure that a relay could write.

mod calendar;
mod claims;
mod class;
mod clock;
mod forwarder;
mod graph;
mod next_hops;
mod rate_classes;
mod search;
mod strikes;
pub mod tuning;
mod visits;
mod window;

pub use claims::Backlog;
pub use clock::{Beacons, ClockName};
pub use forwarder::{Custodian, Forwarder};
pub use rate_classes::{Plan, RateClasses};
pub(crate) use window::Window;
