//! A mesh across machines.
//!
//! Each host founds and starts its own [`share`] from three files that all hosts have: the host list, the topology and
//! a secret. The coordinator is the one injector. It splits each event among the hosts that it concerns, and adds
//! up their counts.

mod channel;
mod coordinator;
mod line;
mod list;
mod secret;
pub mod share;
mod told;

use std::path::PathBuf;

pub(crate) use coordinator::Coordinator;
pub(crate) use list::HostList;
pub(crate) use secret::Secret;

/// The hosts, as the injector is told of them.
#[derive(clap::Args)]
#[group(skip)]
pub struct Hosts {
    #[command(flatten)]
    pub files: Files,
    /// Goes ahead if no more than this many hosts of relays fail to answer.
    #[arg(long, value_name = "HOSTS", default_value_t = 0)]
    pub absent_max: usize,
}

/// What every host and the injector must be given alike.
#[derive(clap::Args)]
#[group(skip)]
pub struct Files {
    /// One NAME or NAME:PORT a line: a host for each of the sender's members, for each of the receiver's, then those of
    /// the relays.
    #[arg(long = "hosts", value_name = "FILE")]
    pub list: PathBuf,
    /// At least 32 random bytes, from which all keys follow.
    #[arg(long, value_name = "FILE")]
    pub secret: PathBuf,
}
