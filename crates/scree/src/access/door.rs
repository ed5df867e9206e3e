//! Hands gRPC and HTTP only connections whose rights are known.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::http::StatusCode;
use axum::middleware::map_request;
use axum::serve::{IncomingStream, Listener};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio_stream::Stream;

use super::{Access, Right, Rights};

/// The oldest makes way, so callers that say nothing cannot keep out one that does.
const HANDSHAKES_MAX: usize = 1024;
/// Anybody who can reach the port can earn a refusal, and must not be able to fill the log.
const WARNING_GAP: Duration = Duration::from_secs(1);

pub(crate) struct Door {
    address: SocketAddr,
    clients: mpsc::Receiver<Client>,
}

pub(crate) struct Client {
    stream: Pin<Box<dyn Duplex>>,
    rights: Rights,
}

trait Duplex: AsyncRead + AsyncWrite + Send {}
impl<T: AsyncRead + AsyncWrite + Send> Duplex for T {}

impl Door {
    /// Without `access` it lets everybody in, in the clear.
    pub fn open(listener: TcpListener, access: Option<Arc<Access>>) -> io::Result<Door> {
        let (address, (admitted, clients)) = (listener.local_addr()?, mpsc::channel(1));
        tokio::spawn(keep_door(listener, access, admitted));
        Ok(Door { address, clients })
    }
}

/// Serves `routes` to the holders of [`Right::Admin`].
pub(crate) async fn for_admins(door: Door, routes: Router) -> io::Result<()> {
    let guard = map_request(async |ConnectInfo(rights): ConnectInfo<Rights>, request: Request| {
        let allowed = rights.require(Right::Admin);
        allowed.map(|()| request).map_err(|status| (StatusCode::FORBIDDEN, format!("{}\n", status.message())))
    });
    axum::serve(door, routes.layer(guard).into_make_service_with_connect_info::<Rights>()).await
}

/// Handshakes run side by side, and whoever passes is sent to `admitted`.
async fn keep_door(mut listener: TcpListener, access: Option<Arc<Access>>, admitted: mpsc::Sender<Client>) {
    let (mut handshakes, mut by_age, mut quiet_until) = (JoinSet::new(), VecDeque::new(), Instant::now());
    loop {
        tokio::select! {
            (stream, from) = Listener::accept(&mut listener) => {
                by_age.retain(|handshake: &AbortHandle| !handshake.is_finished());
                if by_age.len() == HANDSHAKES_MAX {
                    by_age.pop_front().expect("it is full").abort();
                }
                let access = access.clone();
                by_age.push_back(handshakes.spawn(async move { (from, Client::admit(stream, access).await) }));
            }
            Some(done) = handshakes.join_next() => match done {
                Ok((_, Ok(client))) => drop(admitted.send(client).await),
                Ok((from, Err(why))) if quiet_until <= Instant::now() => {
                    quiet_until = Instant::now() + WARNING_GAP;
                    tracing::warn!("refused a client from {from}: {why}");
                }
                _ => {}
            }
        }
    }
}

impl Client {
    async fn admit(stream: TcpStream, access: Option<Arc<Access>>) -> Result<Client> {
        stream.set_nodelay(true)?;
        let Some(access) = access else { return Ok(Client { stream: Box::pin(stream), rights: Rights::All }) };
        let (stream, pass) = access.admit(stream).await?;
        Ok(Client { stream: Box::pin(stream), rights: Rights::Of(pass) })
    }

    /// Once its pass is withdrawn, not another byte goes either way.
    fn stream(&mut self) -> io::Result<Pin<&mut dyn Duplex>> {
        match &self.rights {
            Rights::Of(pass) if pass.withdrawn.load(Ordering::Relaxed) => Err(ErrorKind::ConnectionAborted.into()),
            _ => Ok(self.stream.as_mut()),
        }
    }
}

impl AsyncRead for Client {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Client {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(context)
    }
}

impl Stream for Door {
    type Item = io::Result<Client>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        self.clients.poll_recv(context).map(|client| client.map(Ok))
    }
}

impl tonic::transport::server::Connected for Client {
    type ConnectInfo = Rights;

    fn connect_info(&self) -> Rights {
        self.rights.clone()
    }
}

impl Listener for Door {
    type Io = Client;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Client, SocketAddr) {
        (self.clients.recv().await.expect("its keeper never ends"), self.address)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

impl axum::extract::connect_info::Connected<IncomingStream<'_, Door>> for Rights {
    fn connect_info(client: IncomingStream<'_, Door>) -> Rights {
        client.io().rights.clone()
    }
}
