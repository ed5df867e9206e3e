//! Slide routing, custody and blame, without IO. `docs/protocol.md` gives the reasoning.
//!
//! A packet's way: a [`Port`] cuts it from its outbox, plans a map and signs both. Each [`Relay`] verifies it, signs
//! custody and lets it [`slide`] to a lower neighbour. The far port acknowledges it. Reports and the acknowledgement
//! climb back the way it came, and the first port learns from them whom to trust. Where packets go missing it asks for
//! the suspect's [`account`], and a false one is [`Evidence`].
//!
//! Nothing here bears on safety. The stream above stays right if this crate loses or repeats what it is given.
#![forbid(unsafe_code)]

pub mod account;
pub mod guarantee;
pub mod limits;
mod machine;
pub mod port;
pub mod relay;
pub mod slide;
pub mod trace;
pub mod wire;

pub use account::{BadEvidence, Conviction, Docket, Evidence, Exclusion, Verdict};
pub use limits::FRAME_BYTES_MAX;
pub use machine::{Connection, Input, Machine, Output, Side, Transmit};
pub use port::{Event, Ground, Port, RelaySurvey, Settings, Standing, Survey, Traffic};
pub use relay::Relay;
