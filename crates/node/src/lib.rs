//! What every node has, relay or endpoint: its config, its keys and charter, and the handling of its process.
#![forbid(unsafe_code)]

pub mod address;
pub mod anchor_place;
mod call_limit;
pub mod catch_up;
pub mod census;
pub mod charter_file;
pub mod checkup;
pub mod config;
pub mod courier;
mod disk_shelf;
mod dossier;
pub mod errand;
pub mod expiry;
pub mod folder;
mod identity;
pub mod input;
pub mod issue_notes;
mod kafka_config;
pub mod key_file;
pub mod key_notes;
pub mod labels;
pub mod layout;
pub mod margin;
pub mod membership;
pub mod next_key;
pub mod original;
pub mod output;
pub mod pem_file;
pub mod process;
pub mod published;
pub mod publisher;
pub mod reload;
pub mod reload_answer;
mod roll_call;
pub mod running_config;
mod site_streams;
mod standing;
mod streams_config;
mod undigested;

pub use config::{Config, EndpointConfig, TlsConfig};
pub use kafka_config::KafkaConfig;
pub use layout::{config_path, data_path, key_path, root_key_path};
pub use site_streams::{SiteStream, SiteStreams};
pub use standing::Standing;
pub use streams_config::{Class, PlannedStream, StreamConfig, StreamFile};
