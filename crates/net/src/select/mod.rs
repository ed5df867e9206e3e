//! Chooses the transport of each link.

pub mod choice;
pub mod cramp;
pub mod dual;
pub mod loss;
pub mod overrun;
pub mod retreat;
