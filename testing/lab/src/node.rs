//! One node's process: the product's code, above a faulty wire. An endpoint also gets a disk that can lose power, and a
//! relay is a puppet.

use std::ffi::CString;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail};
use scree_attack::Gang;
use scree_base::NodeId;
use scree_faults::Lines;
use scree_log::Folder;
use scree_net::{Carrier, Dual, EventLoop, Tcp, Udp};
use scree_node::Config;

use crate::board::{Board, Gauge, Memory};
use crate::disk::{Undo, VolatileDisk};
use crate::puppet::Puppet;
use crate::tether::Tether;
use crate::wire::{FaultyDatagrams, FaultyWire};

/// Standard input is the doorbell, by which the injector wakes an idle relay.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    tether: Tether,
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    board: PathBuf,
    #[arg(long)]
    lines: PathBuf,
    #[arg(long)]
    gang: PathBuf,
    node: NodeId,
}

pub fn run(args: &Args) -> Result<()> {
    args.tether.fasten()?;
    rustix::thread::set_name(&CString::new(format!("scree {}", args.node))?)?;
    scree_node::process::prepare()?;
    let config = Config::load(&scree_node::config_path(&args.dir, args.node))?;
    let (identity, board) = (config.identity()?, Arc::new(Board::open(&args.board)?));
    let lines = Lines::in_memory(Memory::open(&args.lines)?);
    let tcp = Tcp::new(config.listen()?, &identity)?;
    tcp.wake_on(&std::io::stdin())?;
    let datagrams = FaultyDatagrams::new(Udp::beside(&tcp)?, &identity.charter, board.clone(), lines.clone());
    let wire = Dual {
        wire: crate::timed::Timed(FaultyWire::new(tcp, &identity.charter, board.clone(), lines)),
        datagrams: crate::timed::Timed(datagrams),
        only: forced_carrier()?,
    };

    let Some(endpoint) = &config.endpoint else {
        let gang = Gang::new(Arc::new(Memory::open(&args.gang)?));
        let relay = Puppet::new(&identity, args.dir.clone(), board.clone(), gang);
        board.add(Gauge::Starts, 1);
        return Ok(EventLoop::new(relay, wire, identity).run(|_, _| {})?);
    };
    let disk = Arc::new(VolatileDisk::new(Folder::lock(&endpoint.data)?, Undo::beside(&endpoint.data))?);
    scree_endpoint::run_endpoint(&config, identity, wire, disk, || board.add(Gauge::Starts, 1))
}

/// For comparing the two. All nodes inherit the variable from whatever started the lab.
fn forced_carrier() -> Result<Option<Carrier>> {
    // It gains runs on one carrier: on a busy machine `field` had a p99 of 2,213 ms held to TCP, and 694 held to QUIC.
    // It is off so that the lab plays the product's default; set it to find out whether a carrier is at fault. See
    // journal/shared-lines.md.
    match std::env::var("SCREE_LAB_LINKS").ok().as_deref() {
        None => Ok(None),
        Some("tcp") => Ok(Some(Carrier::Tcp)),
        Some("quic") => Ok(Some(Carrier::Quic)),
        Some(other) => bail!("SCREE_LAB_LINKS must be tcp or quic, not {other}"),
    }
}
