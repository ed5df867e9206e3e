//! The fault injector: the parent of all nodes, and the only process that knows what has been done to them.

mod client;
mod fleet;
mod http;
mod process;
mod storage;

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use crate::launcher::{TOPOLOGY_FILE, read_topology};
use crate::tether::Tether;
pub use client::Client;
use fleet::Fleet;

/// How stale the pid of a node that died by itself can be.
const REAP_GAP: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    tether: Tether,
    #[arg(long)]
    dir: PathBuf,
}

/// One entry of `GET /nodes`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    pub pid: Option<u32>,
    pub corrupt: bool,
    pub bytes_out: u64,
    pub payload_bytes_out: u64,
    /// What the emulation added. With `bytes_out`, it is all that the kernel was given.
    pub stamp_bytes_out: u64,
}

/// Starts all nodes, prints its address and then serves for ever.
///
/// Events are applied on this thread, one list at a time, because the nodes are tied to the thread that starts them.
pub fn serve(args: &Args) -> Result<()> {
    args.tether.fasten()?;
    let mut fleet = Fleet::start(&args.dir, &read_topology(&args.dir.join(TOPOLOGY_FILE))?)?;
    let (requests, inbox) = mpsc::channel();
    println!("{}", http::spawn(fleet.boards(), requests)?);
    loop {
        match inbox.recv_timeout(REAP_GAP) {
            Ok(request) => request.answer(|faults| fleet.inject(faults)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => bail!("the HTTP server ended"),
        }
        fleet.reap();
    }
}
