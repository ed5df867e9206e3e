//! Chooses the transport of each link.

pub mod dual;
pub mod fallback;
mod toil;
