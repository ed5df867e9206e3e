//! The sender, the receiver and the relay as programs: their files, their threads and their services.
#![forbid(unsafe_code)]

pub mod access;
mod config;
mod endpoint;
pub mod expiry;
mod init;
pub mod key_file;
mod layout;
pub mod membership;
mod plan;
pub mod process;
pub mod reload;

pub use config::{Config, EndpointConfig};
pub use endpoint::{Finding, Health, Summary, check_data, lock_data, lock_used_anchor, run_endpoint};
pub use init::{Secrets, enrol, init, init_share};
pub use layout::{config_path, data_path, key_path, root_key_path};
pub use plan::Plan;
