//! One connection at one of the two tunnels.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::net::tcp::WriteHalf;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::clock::Time;
use crate::frame::{ConnectionId, Part};
use crate::limits::{CREDIT_BYTES_MAX, CREDIT_BYTES_MIN, PIECE_COST};
use crate::link::Peer;
use crate::socket::{self, Inflow};
use crate::window::{Pool, Window};

pub enum Origin {
    /// With a time before the program called.
    Accepted(TcpStream, Time),
    Target(Arc<str>),
}

/// The switchboard's hold on a connection.
pub struct Handle {
    /// Each piece has paid for its memory. An empty one is the end.
    pub pieces: mpsc::UnboundedSender<(Vec<u8>, OwnedSemaphorePermit)>,
    pub window: watch::Sender<Window>,
    /// Takes the reason.
    pub reset: oneshot::Sender<String>,
}

struct Connection {
    id: ConnectionId,
    peer: Arc<Peer>,
    window: watch::Sender<Window>,
}

type Pieces = mpsc::UnboundedReceiver<(Vec<u8>, OwnedSemaphorePermit)>;

pub fn open(
    id: ConnectionId,
    origin: Origin,
    peer: Arc<Peer>,
    pool: Pool,
) -> (Handle, impl Future<Output = ConnectionId>) {
    let ((pieces, arrivals), (reset, was_reset)) = (mpsc::unbounded_channel(), oneshot::channel::<String>());
    let window = watch::Sender::new(Window::new(pool, peer.max_delay));
    let connection = Connection { id, peer, window: window.clone() };
    let task = async move {
        let outcome = tokio::select! {
            biased;
            reason = was_reset => Err(anyhow!(reason.unwrap_or_default())),
            outcome = connection.carry(origin, arrivals) => outcome,
            () = connection.peer.silence() => Err(anyhow!("the far tunnel is dead or cut off")),
        };
        if let Err(error) = outcome {
            tracing::warn!("a connection is reset: {error:#}");
            connection.send(Part::Reset).await;
        }
        id
    };
    (Handle { pieces, window, reset }, task)
}

impl Connection {
    async fn carry(&self, origin: Origin, pieces: Pieces) -> Result<()> {
        let (mut socket, since) = match origin {
            Origin::Accepted(socket, since) => {
                self.peer.send(self.id, since, Part::Open).await;
                (socket, since)
            }
            Origin::Target(address) => {
                let (since, connecting) = (Time::now(), timeout(self.peer.max_delay, socket::connect(&address)));
                let socket = connecting.await.unwrap_or_else(|late| Err(late.into()));
                (socket.with_context(|| format!("cannot connect to {address}"))?, since)
            }
        };
        // The kernel tells of a reset once, and a read after that gives a clean end. So one task has both directions.
        let (read, write) = socket.split();
        tokio::select! {
            biased;
            outcome = async { tokio::try_join!(self.take(Inflow::new(read.as_ref(), since)), self.give(pieces, write)) } => {
                outcome?
            }
            _ = read.as_ref().ready(Interest::ERROR) => bail!("the program here has broken it off"),
        };
        Ok(socket::close_cleanly(socket)?)
    }

    /// From the program here, until the far one has it all.
    async fn take(&self, mut inflow: Inflow<'_>) -> Result<()> {
        let mut window = self.window.subscribe();
        loop {
            let Some(room) = window.borrow_and_update().room() else {
                window.changed().await?;
                inflow.forgive();
                continue;
            };
            let (bytes, since) = inflow.read(room).await.context("cannot read from the program here")?;
            self.window.send_modify(|window| window.note_sent(Time::now(), bytes.len()));
            if bytes.is_empty() {
                self.send(Part::End).await;
                return Ok(window.wait_for(Window::is_empty).await.map(drop)?);
            }
            self.peer.send(self.id, since, Part::Bytes(bytes)).await;
        }
    }

    async fn give(&self, mut pieces: Pieces, mut socket: WriteHalf<'_>) -> Result<()> {
        let mut credit = 0;
        loop {
            let (bytes, _room) = pieces.recv().await.context("it was given up")?;
            let written = if bytes.is_empty() { socket.shutdown().await } else { socket.write_all(&bytes).await };
            written.context("cannot write to the program here")?;
            credit += bytes.len() + PIECE_COST;
            if bytes.is_empty() || credit >= if pieces.is_empty() { CREDIT_BYTES_MIN } else { CREDIT_BYTES_MAX } {
                self.send(Part::Credit(std::mem::take(&mut credit) as u32)).await;
            }
            if bytes.is_empty() {
                return Ok(());
            }
        }
    }

    async fn send(&self, part: Part) {
        self.peer.send(self.id, Time::now(), part).await;
    }
}
