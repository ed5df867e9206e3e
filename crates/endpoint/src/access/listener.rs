//! Hands gRPC and HTTP only connections whose rights are known.

use std::io::{self, ErrorKind, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::http::StatusCode;
use axum::http::header::HOST;
use axum::http::uri::Authority;
use axum::middleware::{Next, from_fn};
use axum::serve::{IncomingStream, Listener};
use futures_util::task::AtomicWaker;
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use scree_base::NodeId;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::lobby::{Caller, Lobby};
use super::visitors::Visitors;
use super::{Access, Handles, Holder, Lease, Quota, Right, Rights};

const HANDSHAKES_MAX: usize = 1024;
/// What the API leaves to the log, the links, the handshakes and the admin address, unless that is over half of all.
const OTHER_FILES: usize = 6000;
/// Clients that are being told at once that there is no room. Further ones are just closed.
const REFUSALS_MAX: usize = 128;
/// The state of TLS, a record that is coming in, and one that has been decrypted.
const TLS_BYTES: usize = 42 << 10;
/// What TLS keeps for a producer that takes no answers.
const PRODUCERS_UNSENT_BYTES_MAX: usize = 2 << 10;
/// Enough for fifty open pages, and for the monitoring.
const ADMIN_CONNECTIONS_MAX: usize = 512;
/// Kafka and the admin address have no pings, so only the kernel can free the seat of a client that has vanished.
const IDLE_PROBE_GAP: Duration = Duration::from_secs(10);
/// For the acknowledgement of a probe or of data. It is within the default session of Kafka's consumers.
const SILENCE_MAX: Duration = Duration::from_secs(40);
/// Or the kernel would keep 4 MiB for each client that takes no answers, out of the memory that the links need.
const UNSENT_BYTES_MAX: u32 = 64 << 10;
/// Then a connection lets its calls use up what it has read, and the other connections have their turn.
const TURN_BYTES: usize = 32 << 10;
/// This much takes the thread about a millisecond.
const LONG_TURN_BYTES_MAX: usize = 512 << 10;
/// Anybody who can reach the port can earn a refusal, and must not be able to fill the log.
pub(crate) const WARNING_GAP: Duration = Duration::from_secs(1);

pub(crate) struct GuardedListener {
    address: SocketAddr,
    clients: mpsc::Receiver<Client>,
    /// For clients that another listener has let in.
    pub admitted: mpsc::Sender<Client>,
}

/// Whom a listener is for, and how many. Both listeners together leave a quarter of the process's file descriptors, or
/// 3,000, to the log, the links and a reload.
#[derive(Clone)]
pub(crate) struct Guests {
    listener: &'static str,
    /// As TLS names it.
    protocol: &'static [u8],
    useful_rights: &'static [Right<'static>],
    connections: Quota,
    refusals: Quota,
    has_only_producers: bool,
}

pub(crate) struct Client {
    stream: Pin<Box<dyn Duplex>>,
    pub from: SocketAddr,
    pub rights: Rights,
    pub holder: Holder,
    /// Is woken if its pass is withdrawn.
    task: Option<Arc<AtomicWaker>>,
    /// The one that hears its socket, and is to serve it.
    pub thread: Handle,
    /// Set by each read that brings something.
    pub is_heard: Arc<AtomicBool>,
    /// The most that TLS holds for it.
    pub tls_bytes: usize,
    /// In place of the API's limit for a request.
    pub submit_bytes_max: Option<usize>,
    /// HTTP/2 then copies them into one write. It would otherwise make a system call for each.
    has_short_answers: bool,
    /// What it has read in this turn, and may.
    turn: (usize, usize),
    /// `None` if it is let in only to be told that there is none. It then has a `refusal`.
    seat: Option<Lease>,
    refusal: Option<Lease>,
    refusals: Quota,
}

#[derive(Clone)]
struct Visitor {
    rights: Rights,
    from: SocketAddr,
}

trait Duplex: AsyncRead + AsyncWrite + Send {}
impl<T: AsyncRead + AsyncWrite + Send> Duplex for T {}

impl GuardedListener {
    /// Without `access` it lets everybody in, in the clear.
    pub fn open(
        listener: TcpListener,
        access: Option<Arc<Access>>,
        guests: Guests,
        threads: Handles,
    ) -> io::Result<GuardedListener> {
        let (address, (admitted, clients)) = (listener.local_addr()?, mpsc::channel(1));
        tokio::spawn(run_listener(listener, access, guests, threads, admitted.clone()));
        Ok(GuardedListener { address, clients, admitted })
    }

    pub async fn next(&mut self) -> Client {
        self.clients.recv().await.expect("its task never ends")
    }
}

impl Guests {
    /// A site with several streams may have clients of either kind.
    pub fn of_api(node: NodeId, has_several_streams: bool) -> Guests {
        const RIGHTS: &[Right] = &[Right::Submit(""), Right::Read, Right::Confirm(""), Right::Admin];
        let (useful_rights, has_only_producers) = match node {
            _ if has_several_streams => (RIGHTS, false),
            NodeId::SENDER => (&RIGHTS[..1], true),
            _ => (&RIGHTS[1..], false),
        };
        let files = files_max();
        let [connections, refusals] =
            [files - OTHER_FILES.min(files / 2), REFUSALS_MAX.min(files / 32)].map(Quota::new);
        Guests { listener: "api", protocol: b"h2", useful_rights, connections, refusals, has_only_producers }
    }

    pub fn of_admin() -> Guests {
        Guests {
            listener: "admin",
            protocol: b"http/1.1",
            useful_rights: &[Right::Watch],
            connections: Quota::new(ADMIN_CONNECTIONS_MAX.min(files_max() / 16)),
            refusals: Quota::new(0),
            has_only_producers: false,
        }
    }
}

/// Serves `routes` to the holders of [`Right::Watch`]. An order takes [`Right::Admin`], and is logged.
pub(crate) async fn for_admins(listener: GuardedListener, routes: Router) -> io::Result<()> {
    let guard = from_fn(async |ConnectInfo(Visitor { rights, from }), request: Request, next: Next| {
        if matches!(rights, Rights::All) && !is_meant_for_loopback(&request) {
            return Err((StatusCode::FORBIDDEN, "without TLS, ask for localhost or for an IP address\n".to_owned()));
        }
        let is_order = !request.method().is_safe();
        let allowed = rights.require(if is_order { Right::Admin } else { Right::Watch });
        allowed.map_err(|error| (StatusCode::FORBIDDEN, format!("{error}\n")))?;
        if !is_order {
            return Ok(next.run(request).await);
        }
        // Ahead of its effect, since a client that hangs up ends this task.
        let order = format!("{:.200}", format!("{} {}", request.method(), request.uri()));
        tracing::info!(client = rights.to_string(), %from, order, "an operator gives an order");
        let response = next.run(request).await;
        tracing::info!(%from, order, outcome = %response.status(), "the order is answered");
        Ok(response)
    });
    axum::serve(listener, routes.layer(guard).into_make_service_with_connect_info::<Visitor>()).await
}

/// Any other name may be a web site's, pointed here so that its scripts can read through the operator's browser.
fn is_meant_for_loopback(request: &Request) -> bool {
    let is_safe =
        |host: &str| host.eq_ignore_ascii_case("localhost") || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    request
        .headers()
        .get(HOST)
        .is_none_or(|host| Authority::try_from(host.as_bytes()).is_ok_and(|it| is_safe(it.host())))
}

fn files_max() -> usize {
    getrlimit(Resource::Nofile).current.map_or(1 << 20, |files| files as usize)
}

/// Handshakes run side by side, and whoever passes is sent to `admitted`.
async fn run_listener(
    mut listener: TcpListener,
    access: Option<Arc<Access>>,
    guests: Guests,
    threads: Handles,
    admitted: mpsc::Sender<Client>,
) {
    let (mut handshakes, mut quiet_until) = (JoinSet::new(), Instant::now());
    let mut visitors = Visitors::new(Instant::now());
    let mut lobby = Lobby::new((files_max() / 16).clamp(1, HANDSHAKES_MAX));
    loop {
        tokio::select! {
            (stream, from) = Listener::accept(&mut listener) => {
                let has_greeted = Arc::new(AtomicBool::new(false));
                let admission = Client::admit(stream, threads.draw(), access.clone(), guests.clone(), has_greeted.clone());
                let handshake = handshakes.spawn(async move { (from, admission.await) });
                if lobby.enter(Caller { from: from.ip(), has_greeted, handshake }) {
                    // The one that made way has yet to close its socket.
                    tokio::task::yield_now().await;
                }
            }
            Some(done) = handshakes.join_next() => match done {
                Ok((from, Ok(client))) => {
                    let who = client.rights.to_string();
                    if visitors.is_news(Instant::now(), &who, from.ip()) {
                        tracing::info!(client = who, %from, to = guests.listener, "a client has connected");
                    }
                    drop(admitted.send(client).await);
                }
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
    /// It needs no seat, since it has no socket. It is served on the caller's thread.
    pub fn in_memory(pipe: DuplexStream, from: SocketAddr, rights: Rights, holder: Holder) -> Client {
        let (stream, refusals, (is_heard, refusal)) = (Box::pin(pipe), Quota::new(0), Default::default());
        let (seat, thread, turn) = (Some(refusals.empty_lease(&holder)), Handle::current(), (0, TURN_BYTES));
        Client {
            stream,
            rights,
            holder,
            task: None,
            from,
            thread,
            is_heard,
            tls_bytes: 0,
            submit_bytes_max: None,
            has_short_answers: false,
            turn,
            seat,
            refusal,
            refusals,
        }
    }

    /// Many light producers fill a thread with their requests and answers long before its bytes do. A busy one among
    /// them gets only one turn in each of their rounds, so that has to hold all that it sends meanwhile.
    pub fn lengthen_turns(&mut self, bytes: usize) {
        self.turn.1 = bytes.clamp(TURN_BYTES, LONG_TURN_BYTES_MAX);
    }

    pub fn has_seat(&self) -> bool {
        self.seat.is_some()
    }

    pub fn turn_to_be_refused(&mut self) -> Option<Lease> {
        self.refusal.take().or_else(|| self.refusals.take(&self.holder, 1))
    }

    async fn admit(
        stream: TcpStream,
        thread: Handle,
        access: Option<Arc<Access>>,
        guests: Guests,
        has_greeted: Arc<AtomicBool>,
    ) -> Result<Client> {
        let stream = {
            let _context = thread.enter();
            TcpStream::from_std(stream.into_std()?)?
        };
        let from = stream.peer_addr()?;
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, IDLE_PROBE_GAP)?;
        sockopt::set_tcp_keepintvl(&stream, IDLE_PROBE_GAP)?;
        sockopt::set_tcp_user_timeout(&stream, SILENCE_MAX.as_millis() as u32)?;
        let (stream, rights, tls_bytes): (Pin<Box<dyn Duplex>>, _, _) = match access {
            Some(access) => {
                let (mut stream, pass) = access.admit(stream, guests.protocol, &has_greeted).await?;
                let unsent_bytes_max =
                    if guests.has_only_producers { PRODUCERS_UNSENT_BYTES_MAX } else { UNSENT_BYTES_MAX as usize };
                stream.get_mut().1.set_buffer_limit(Some(unsent_bytes_max));
                (Box::pin(stream), Rights::Of { pass, stream: None }, TLS_BYTES + unsent_bytes_max)
            }
            None => (Box::pin(stream), Rights::All, 0),
        };
        let holder = rights.holder(guests.useful_rights);
        let (seat, refusals) = (guests.connections.take(&holder, 1), guests.refusals);
        let refusal =
            seat.is_none().then(|| refusals.take(&holder, 1).context("too many connections are already open"));
        let (refusal, is_heard, turn) = (refusal.transpose()?, Arc::default(), (0, TURN_BYTES));
        Ok(Client {
            stream,
            from,
            rights,
            holder,
            task: None,
            thread,
            is_heard,
            tls_bytes,
            submit_bytes_max: None,
            has_short_answers: guests.has_only_producers,
            turn,
            seat,
            refusal,
            refusals,
        })
    }

    /// Once its pass is withdrawn, not another byte goes either way.
    fn stream(&mut self, context: &Context) -> io::Result<Pin<&mut dyn Duplex>> {
        if let Rights::Of { pass, .. } = &self.rights {
            self.task.get_or_insert_with(|| pass.add_task()).register(context.waker());
            if pass.withdrawn.load(Ordering::Relaxed) {
                return Err(ErrorKind::ConnectionAborted.into());
            }
        }
        Ok(self.stream.as_mut())
    }
}

impl AsyncRead for Client {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.turn.0 >= self.turn.1 {
            self.turn.0 = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        let read = self.stream(context)?.poll_read(context, buffer);
        self.turn.0 += buffer.filled().len() - before;
        if read.is_ready() {
            self.is_heard.store(true, Ordering::Relaxed);
        }
        read
    }
}

impl AsyncWrite for Client {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.stream(context)?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream(context)?.poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        !self.has_short_answers && self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream(context)?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream(context)?.poll_shutdown(context)
    }
}

impl Listener for GuardedListener {
    type Io = Client;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Client, SocketAddr) {
        (self.next().await, self.address)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

impl axum::extract::connect_info::Connected<IncomingStream<'_, GuardedListener>> for Visitor {
    fn connect_info(client: IncomingStream<'_, GuardedListener>) -> Visitor {
        Visitor { rights: client.io().rights.clone(), from: client.io().from }
    }
}
