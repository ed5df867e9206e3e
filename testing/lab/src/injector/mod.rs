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
use scree_faults::{TOPOLOGY_FILE, read_topology};

use crate::Interrupt;
pub use crate::node_report::NodeReport;
use crate::tether::Tether;
pub use client::Client;
pub(crate) use control::{Control, Local, Reach};
pub(crate) use fleet::Fleet;
pub(crate) use order::{Boards, Order, Outcome};
pub(crate) use storage::Storage;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    tether: Tether,
    #[arg(long)]
    dir: PathBuf,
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
