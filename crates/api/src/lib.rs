//! The gRPC API of the two endpoints, and a client for it.
#![forbid(unsafe_code)]

/// Generated from `proto/scree.proto`.
pub mod v1 {
    tonic::include_proto!("scree.v1");
}
