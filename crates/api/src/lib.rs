//! The gRPC API of the two endpoints, and a client that rides out their restarts.
#![forbid(unsafe_code)]

mod backlog;
mod channel;
mod producer;
mod reader;

pub use channel::{CONNECTION_WINDOW_BYTES, FRAME_BYTES, STREAM_WINDOW_BYTES, Tls, Unreachable, connect, connect_with};
pub use producer::{Producer, ProducerError, Progress};
pub use reader::Reader;

/// Generated from `proto/scree.proto`.
pub mod v1 {
    tonic::include_proto!("scree.v1");

    /// The same file, as gRPC reflection serves it.
    pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/scree.descriptors"));
}

pub const PAYLOAD_BYTES_MAX: usize = 64 << 10;
/// Of all the payloads in one request.
pub const REQUEST_BYTES_MAX: usize = 1 << 20;
