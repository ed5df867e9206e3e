//! `scree._native`, on which `clients/python` builds. Protobuf messages cross as bytes.
//!
//! No call of a client's blocks or releases the GIL, and no thread here touches Python. Whatever takes time returns a
//! [`Pending`](pending::Pending), for which Python waits on a pipe. So signals are handled as in any other wait, no
//! thread of Python's holds a lock of ours at a fork, and none is ended at exit with Rust on its stack.
#![forbid(unsafe_code)]

mod connection;
mod errors;
mod forks;
mod inbox;
mod local;
mod pending;
mod producer;
mod reader;
mod worker;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::{
        connection::Connection,
        forks::{after_fork_in_child, after_fork_in_parent, before_fork},
        pending::Pending,
        producer::{Producer, Ticket},
        reader::Reader,
    };

    #[pymodule_export]
    const ATTRIBUTES_BYTES_MAX: usize = scree_api::ATTRIBUTES_BYTES_MAX;
    #[pymodule_export]
    const PAYLOAD_BYTES_MAX: usize = scree_api::PAYLOAD_BYTES_MAX;
    #[pymodule_export]
    const SILENCE_MAX_MS: u128 = scree_api::SILENCE_MAX.as_millis();

    #[pymodule_init]
    fn init(py: pyo3::Python) {
        crate::errors::import(py);
        crate::worker::install_hooks();
    }
}
