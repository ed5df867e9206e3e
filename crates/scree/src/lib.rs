//! The sender, the receiver and the relay as programs: their files, their threads and their services.
#![forbid(unsafe_code)]

pub mod access;
mod config;
mod endpoint;
pub mod expiry;
mod init;
pub mod key_file;
pub mod membership;
pub mod process;
pub mod reload;

pub use config::{Config, EndpointConfig};
pub use endpoint::{Finding, Health, Summary, check_data, lock_data, run_endpoint};
pub use init::{Plan, Secrets, config_path, data_path, enrol, init, init_share, key_path, root_key_path};
