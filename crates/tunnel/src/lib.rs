//! Carries TCP connections over a pair of streams. It is a client of its site's API, and stores nothing.
//!
//! The streams deliver each frame once and in order, also through restarts of the endpoints. So a tunnel adds only what
//! they lack: which run of the far tunnel a frame is for, how old its bytes are, and flow control. One task serves
//! all sockets, so that what happens on different connections keeps its order too.
//! Every socket is set to end in a reset, and only a connection that has carried all its bytes undoes that.
#![forbid(unsafe_code)]

mod ages;
mod budget;
mod clock;
mod confirmations;
mod connection;
mod dialler;
mod entrance;
mod exchange;
mod frame;
mod limits;
mod lineup;
mod link;
mod meter;
mod outflow;
mod poller;
mod socket;
mod switchboard;
mod window;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use scree_api::v1::{Mark, ReadRequest};
use scree_api::{Channel, Options, Producer, ProducerError, Reader, Start, dated_name, locate};
use tokio::sync::watch;

use self::dialler::Dialler;
use self::entrance::Entrance;
use self::exchange::Exchange;
pub use self::limits::READ_AHEAD_BYTES;
use self::limits::{MAX_DELAYS, NAME_BYTES_MAX};
use self::link::Link;
use self::switchboard::Switchboard;

pub struct Settings {
    pub name: String,
    pub address: Address,
    /// The lower of the two tunnels' holds.
    pub max_delay: Duration,
}

/// Each is `HOST:PORT`.
pub enum Address {
    Listen(String),
    Connect(String),
}

/// Runs until either stream refuses it. `on_ready` gets the address at which it listens, if it does.
pub async fn run(
    Settings { name, address, max_delay }: Settings,
    (send, read): (Channel, Channel),
    on_ready: impl FnOnce(Option<SocketAddr>) -> Result<()>,
) -> Result<Infallible> {
    let is_plain = name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_".contains(letter));
    ensure!(
        is_plain && (1..=NAME_BYTES_MAX).contains(&name.len()),
        "a tunnel's name is up to {NAME_BYTES_MAX} letters, digits, hyphens and underscores"
    );
    ensure!(
        MAX_DELAYS.contains(&max_delay),
        "the delay must be from {:?} to {:?}",
        MAX_DELAYS.start(),
        MAX_DELAYS.end()
    );
    let own_name = format!("tunnel.{name}");
    let cannot_listen = |address: &str| format!("cannot listen at {address}");
    let (bound, dialler, [own_role, far_role]) = match &address {
        Address::Listen(address) => {
            let socket = entrance::bind(address).await.with_context(|| cannot_listen(address))?;
            (Some((socket, address)), None, ["listen", "connect"])
        }
        Address::Connect(address) => (None, Some(Dialler::new(address)), ["connect", "listen"]),
    };
    // The link's budget is the bound.
    let options = Options { unsaved_max: usize::MAX, unsaved_bytes_max: usize::MAX, ..Options::default() };
    let producer = Producer::with_options(send, dated_name(&format!("{own_name}.{own_role}")), options);
    let carry = async {
        // Whatever is earlier was meant for another run. This comes before the greeting, so that no answer is missed.
        let start = locate(read.clone(), Start::Now).await.map_err(unreadable)?;
        producer.progress().wait_for(|progress| progress.skipped.is_some()).await?;
        // Until now callers were refused, so that they could take another way.
        let listen = |(socket, address): (_, &String)| Entrance::open(socket).with_context(|| cannot_listen(address));
        let entrance = bound.map(listen).transpose()?;
        on_ready(entrance.as_ref().map(Entrance::address).transpose()?)?;
        let (position, after) = (start.from_position - 1, start.after);
        let (progress, done) = watch::channel(after.clone().unwrap_or(Mark { position, ..Mark::default() }));
        tokio::spawn(confirmations::keep_up(read.clone(), own_name.clone(), done));
        let reader = Reader::new(read, ReadRequest { from_position: position + 1, after, ..ReadRequest::default() });
        let exchange = Exchange::new(Link::new(&producer, max_delay), dialler)?;
        let switchboard = Switchboard::new(exchange, format!("{own_name}.{far_role}-"));
        Err(unreadable(switchboard.run(entrance, reader, progress).await))
    };
    let mut progress = producer.progress();
    tokio::select! {
        biased;
        _ = progress.wait_for(|_| false) => {
            Err(producer.failure().unwrap_or(ProducerError::Stopped)).context("cannot send")
        }
        outcome = carry => outcome,
    }
}

fn unreadable(status: tonic::Status) -> anyhow::Error {
    anyhow!("cannot read: {}", scree_api::reason(&status))
}
