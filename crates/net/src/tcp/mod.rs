//! Links over TCP and TLS.

pub mod black_hole;
pub mod connection;
pub mod info;
pub mod links;
pub mod records;
pub mod socket;
pub mod wire;
