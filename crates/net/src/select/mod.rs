//! Chooses the transport of each link.

pub mod choice;
pub mod dual;
pub mod fallback;
pub mod loss;
