//! The HTTP/2 connection under both clients.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt, OptionFuture, pending, select_ok};
use hyper_util::rt::TokioIo;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::transport::{self, Endpoint, Uri};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;
use tower::util::BoxService;
use tower::{Service, ServiceExt, service_fn};

use crate::address::{Address, BadAddress};
use crate::chosen_stream::ChosenStream;
use crate::leader::Leadership;
use crate::line::{ANSWER_WAIT_MIN, Dialler, Line, PING_GAP};
use crate::rejection::{Judged, Rejection};
use crate::reply::{is_transient, root_cause, screened};
use crate::tls::Tls;

/// Two full requests or responses, so that one call never waits for a window update.
pub const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// Several stalled calls leave room for the others on the same connection.
pub const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
/// Larger than HTTP/2's default of 16 KiB, which costs a system call for every 16 messages.
pub const FRAME_BYTES: u32 = 256 << 10;

/// A ping may wait behind a whole window. It is the line that ends a silent connection.
const PING_WAIT_MAX: Duration = Duration::from_secs(24 * 3600);
/// A proxy answers pings, even if the endpoint behind it is silent.
const FIRST_CALL_WAIT_MAX: Duration = Duration::from_secs(10);
/// Of a frame that a client takes, and of a request unless one message is longer. So answers keep coming on a narrow line.
pub(crate) const PIECE_BYTES: usize = 16 << 10;
/// About a round trip across the mesh, which is the soonest that a full window can have room again.
pub(crate) const RETRY_GAP: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
#[error("cannot reach {address}: {cause}")]
pub struct Unreachable {
    address: String,
    cause: String,
}

type Failure = Box<dyn Error + Send + Sync>;

/// The way to an endpoint, for the clients here and for those in [`v1`](crate::v1).
///
/// A reader's short calls have a connection of their own, which is made at the first. On that of the read, their answers
/// would wait behind a backlog of messages, in the kernel or in a proxy.
#[derive(Clone, Debug)]
pub struct Channel {
    /// For each member, since a proxy may tell them apart by the name that each call bears.
    ways: Arc<[Way]>,
    /// Of a group.
    leadership: Option<Arc<Leadership>>,
    pub(crate) stream: Arc<ChosenStream>,
    /// Under TLS.
    rejection: Option<Rejection>,
}

#[derive(Debug)]
struct Way {
    bulk: transport::Channel,
    control: transport::Channel,
}

impl Channel {
    /// For producers and readers of the stream `name`, over the same connections. Without this they have `main`.
    pub fn for_stream(self, name: &str) -> Channel {
        Channel { stream: ChosenStream::new(name).into(), ..self }
    }
}

/// All calls then share one connection.
impl From<transport::Channel> for Channel {
    fn from(channel: transport::Channel) -> Channel {
        let ways = [Way { bulk: channel.clone(), control: channel }].into();
        Channel { ways, leadership: None, stream: Arc::default(), rejection: None }
    }
}

impl Service<Request<Body>> for Channel {
    type Response = Response<Body>;
    type Error = transport::Error;
    type Future = BoxFuture<'static, Result<Response<Body>, transport::Error>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), transport::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let Channel { ways, leadership, rejection, .. } = self.clone();
        let is_short = matches!(request.uri().path(), "/scree.v1.Receiver/Confirm" | "/scree.v1.Receiver/Poll");
        // No retry can mend that, so it ends the client like any other refusal.
        let refusal = move || rejection.and_then(|it| it.reason()).map(Status::unauthenticated);
        let call = async move {
            let way = match OptionFuture::from(leadership.as_deref().map(Leadership::leader)).await.transpose() {
                Ok(leader) => &ways[leader.unwrap_or(0)],
                Err(why) => return Ok(refusal().unwrap_or(Status::unavailable(why)).into_http()),
            };
            let outcome = if is_short { &way.control } else { &way.bulk }.clone().oneshot(request).await;
            outcome.or_else(|error| Ok(refusal().ok_or(error)?.into_http()))
        };
        call.boxed()
    }
}

/// `address` is `HOST:PORT`, or those of a group's members with commas between them. The first connection must succeed.
/// After that the channel reconnects by itself, and follows the group's leader.
pub async fn connect(address: &str) -> Result<Channel, Unreachable> {
    connect_with(address, None).await
}

/// Like [`connect`]. With `tls`, the endpoint's certificate must name the host.
pub async fn connect_with(address: &str, tls: Option<&Tls>) -> Result<Channel, Unreachable> {
    connect_with_window(address, tls, STREAM_WINDOW_BYTES).await
}

/// Like [`connect_with`]. A reader gets at most `window_bytes` in each round trip, and may buffer as much.
pub async fn connect_with_window(address: &str, tls: Option<&Tls>, window_bytes: u32) -> Result<Channel, Unreachable> {
    let channel = connect_to_list(address, tls, window_bytes).await;
    channel.map_err(|error| Unreachable { address: address.trim().to_owned(), cause: root_cause(&*error) })
}

async fn connect_to_list(list: &str, tls: Option<&Tls>, window_bytes: u32) -> Result<Channel, Failure> {
    let addresses = Address::parse_list(list, tls.is_some())?;
    if addresses.iter().any(|address| !address.path.is_empty()) {
        return Err(BadAddress::Malformed.into());
    }
    let rejection = tls.cloned().map(Rejection::new);
    let tls = tls.map(Tls::connector).transpose()?.zip(rejection.clone());
    let servers = addresses.into_iter().map(|address| Server::new(address, tls.clone(), window_bytes));
    let (ways, leadership) = match &servers.collect::<Result<Vec<_>, _>>()?[..] {
        [lone] => ([Way { bulk: lone.clone().connect().await?, control: lone.connect_lazily() }].into(), None),
        members => {
            // Any member will do for the first connection, since the group may be electing.
            select_ok(members.iter().map(|member| member.clone().connect().boxed())).await?;
            let watched =
                members.iter().cloned().map(|it| (it.address.host_and_port.clone(), move || it.connect_lazily()));
            let leadership = Arc::new(Leadership::watch(watched.collect()));
            let ways = members.iter().enumerate().map(|(index, it)| it.way_while_leading(index, leadership.clone()));
            (ways.collect(), Some(leadership))
        }
    };
    Ok(Channel { ways, leadership, stream: Arc::default(), rejection })
}

/// A lone endpoint, or one member of a group.
#[derive(Clone)]
struct Server {
    address: Address,
    endpoint: Endpoint,
    dialler: Dialler,
    /// Not the endpoint's own, which would expect one name of all members.
    tls: Option<(TlsConnector, Rejection)>,
}

type Connection = TokioIo<Either<Line, Judged<TlsStream<Line>>>>;

impl Server {
    fn new(address: Address, tls: Option<(TlsConnector, Rejection)>, window_bytes: u32) -> Result<Server, Failure> {
        let endpoint = Endpoint::from_shared(format!("http://{}", address.host_and_port))?
            .origin(address.to_string().parse()?)
            .initial_stream_window_size(window_bytes)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(PIECE_BYTES as u32)
            .http2_keep_alive_interval(PING_GAP)
            .keep_alive_while_idle(true)
            .keep_alive_timeout(PING_WAIT_MAX);
        Ok(Server { endpoint, dialler: Dialler::new(address.host_and_port.clone()), address, tls })
    }

    fn connect_lazily(&self) -> transport::Channel {
        self.endpoint.connect_with_connector_lazy(self.connector())
    }

    /// Its connections end when another member leads.
    fn way_while_leading(&self, index: usize, leadership: Arc<Leadership>) -> Way {
        let server = self.clone();
        let connector = service_fn(move |_| {
            let (server, leadership) = (server.clone(), leadership.clone());
            async move {
                tokio::select! {
                    connection = server.dial(leadership.clone().succession(index).boxed()) => connection,
                    error = leadership.succession(index) => Err(error),
                }
            }
        });
        let [bulk, control] = [connector.clone(), connector].map(|it| self.endpoint.connect_with_connector_lazy(it));
        Way { bulk, control }
    }

    async fn connect(self) -> Result<transport::Channel, Failure> {
        loop {
            match self.connect_once().await {
                Err(_) if self.dialler.has_untried_address() => {}
                outcome => return outcome,
            }
        }
    }

    async fn connect_once(&self) -> Result<transport::Channel, Failure> {
        let channel = self.endpoint.connect_with_connector(self.connector()).await?;
        // TLS ends its handshake before the endpoint judges the client, so only a call shows that it was let in.
        let mut health = HealthClient::new(screened(channel.clone()));
        match timeout(FIRST_CALL_WAIT_MAX, health.check(HealthCheckRequest::default())).await {
            Err(_) => Err("it does not answer".into()),
            Ok(Err(status)) if status.source().is_some() => {
                Err(format!("{}. Is that an endpoint's API, and are the TLS files right?", root_cause(&status)).into())
            }
            Ok(Err(status)) if is_transient(&status) => Err(status.into()),
            // A proxy may refuse this call and pass the others.
            Ok(_) => Ok(channel),
        }
    }

    fn connector(&self) -> BoxService<Uri, Connection, io::Error> {
        let server = self.clone();
        BoxService::new(service_fn(move |_| server.clone().dial(pending().boxed())))
    }

    async fn dial(self, succession: BoxFuture<'static, io::Error>) -> io::Result<Connection> {
        let line = self.dialler.dial(succession).await?;
        Ok(TokioIo::new(match self.tls {
            None => Either::Left(line),
            Some((tls, rejection)) => {
                Either::Right(rejection.watch(timeout(ANSWER_WAIT_MIN, tls.connect(self.address.name, line)).await??))
            }
        }))
    }
}
