//! The HTTP/2 connection under both clients.

use std::error::Error;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tonic::{Code, Status};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;

use crate::line::{ANSWER_WAIT_MIN, Dialler, PING_GAP};

/// Two full requests or responses, so that one call never waits for a window update.
pub const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// Several stalled calls leave room for the others on the same connection.
pub const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
/// Larger than HTTP/2's default of 16 KiB, which costs a system call for every 16 messages.
pub const FRAME_BYTES: u32 = 256 << 10;

/// A ping may wait behind a whole window. It is the line that ends a silent connection.
const PING_WAIT_MAX: Duration = Duration::from_secs(24 * 3600);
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

/// What a client needs for an endpoint that has TLS, all in PEM form.
#[derive(Clone)]
pub struct Tls {
    /// The authority that signed the endpoint's certificate.
    pub ca: Vec<u8>,
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
}

/// `address` is `HOST:PORT`. The first connection must succeed; after that the channel reconnects by itself.
pub async fn connect(address: &str) -> Result<Channel, Unreachable> {
    connect_with(address, None).await
}

/// Like [`connect`]. With `tls`, the endpoint's certificate must name the host.
pub async fn connect_with(address: &str, tls: Option<&Tls>) -> Result<Channel, Unreachable> {
    let attempt = async {
        let endpoint = endpoint(address.trim_start_matches("http://").trim_start_matches("https://"), tls)?;
        let (uri, usual_port) = (endpoint.uri(), if tls.is_some() { 443 } else { 80 });
        let dialler = Dialler::new(format!("{}:{}", uri.host().unwrap_or(""), uri.port_u16().unwrap_or(usual_port)));
        let connector = tower::service_fn(move |_| {
            let dialler = dialler.clone();
            async { dialler.dial().await.map(TokioIo::new) }
        });
        endpoint
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(PIECE_BYTES as u32)
            .connect_timeout(ANSWER_WAIT_MIN)
            .http2_keep_alive_interval(PING_GAP)
            .keep_alive_while_idle(true)
            .keep_alive_timeout(PING_WAIT_MAX)
            .connect_with_connector(connector)
            .await
    };
    let unreachable = |error: &(dyn Error + 'static)| Unreachable {
        address: address.to_owned(),
        cause: root_cause(error).to_string(),
    };
    let channel = attempt.await.map_err(|error| unreachable(&error))?;
    // TLS ends its handshake before the endpoint judges the client, so only a call shows that it was let in.
    match HealthClient::new(channel.clone()).check(HealthCheckRequest::default()).await {
        Err(status) if status.source().is_some() => Err(unreachable(&status)),
        _ => Ok(channel),
    }
}

/// Whether the call failed for want of an endpoint, rather than because the endpoint said no.
pub(crate) fn is_transient(status: &Status) -> bool {
    status.source().is_some() || matches!(status.code(), Code::Unavailable | Code::Unknown | Code::Cancelled)
}

/// Why the call was refused. gRPC itself gives no words for a service that is not there.
pub fn reason(status: &Status) -> &str {
    match (status.code(), status.message()) {
        (Code::Unimplemented, "") => "it has no such call, so this may be the address of the other endpoint",
        (code, "") => code.description(),
        (_, words) => words,
    }
}

fn endpoint(address: &str, tls: Option<&Tls>) -> Result<Endpoint, tonic::transport::Error> {
    let Some(Tls { ca, certificate, key }) = tls else { return Endpoint::from_shared(format!("http://{address}")) };
    let config = ClientTlsConfig::new().timeout(ANSWER_WAIT_MIN).ca_certificate(Certificate::from_pem(ca));
    Endpoint::from_shared(format!("https://{address}"))?
        .tls_config(config.identity(Identity::from_pem(certificate, key)))
}

fn root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a dyn Error {
    error.source().map_or(error, root_cause)
}
