//! Links over TCP and TLS.

pub mod black_hole;
pub mod connection;
pub mod info;
pub mod links;
pub mod records;
mod regrowth;
pub mod socket;
pub mod wire;
