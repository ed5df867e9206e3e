//! The fault injector: the parent of all nodes, and the only process that knows what has been done to them.

mod client;
mod control;
mod fleet;
mod http;
mod order;
mod process;
mod storage;

use std::path::PathBuf;
use std::sync::mpsc;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use scree_faults::{TOPOLOGY_FILE, read_topology};
use serde::{Deserialize, Serialize};

use crate::Interrupt;
use crate::tether::Tether;
pub use client::Client;
pub(crate) use control::{Control, Local, Reach};
pub(crate) use fleet::Fleet;
pub(crate) use order::{Boards, Order};
pub(crate) use storage::Storage;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    tether: Tether,
    #[arg(long)]
    dir: PathBuf,
}

/// One entry of `GET /nodes`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct NodeReport {
    pub pid: Option<u32>,
    pub corrupt: bool,
    pub bytes_out: u64,
    pub payload_bytes_out: u64,
    /// What the emulation added. With `bytes_out`, it is all that the kernel was given.
    pub stamp_bytes_out: u64,
}

impl NodeReport {
    /// For a node whose host was started again, and so has counted from zero.
    pub(crate) fn count_on_from(&mut self, earlier: &NodeReport) {
        self.bytes_out += earlier.bytes_out;
        self.payload_bytes_out += earlier.payload_bytes_out;
        self.stamp_bytes_out += earlier.stamp_bytes_out;
    }
}

/// Starts all nodes, prints its address and then serves for ever.
pub fn serve(args: &Args) -> Result<()> {
    args.tether.fasten()?;
    let (topology, members) = read_topology(&args.dir.join(TOPOLOGY_FILE))?;
    let fleet = Fleet::start(&args.dir, &topology, members, &members.and_relays(&topology).collect())?;
    let (orders, inbox) = mpsc::channel();
    println!("{}", http::spawn(fleet.boards(), orders, fleet.network.clone())?);
    fleet.obey(&inbox, &Interrupt::default())
}
