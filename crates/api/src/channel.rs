//! The HTTP/2 connection under both clients.

use std::error::Error;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use tokio::time::timeout;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;

use crate::address::{Address, BadAddress};
use crate::line::{ANSWER_WAIT_MIN, Dialler, PING_GAP};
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

/// `address` is `HOST:PORT`. The first connection must succeed; after that the channel reconnects by itself.
pub async fn connect(address: &str) -> Result<Channel, Unreachable> {
    connect_with(address, None).await
}

/// Like [`connect`]. With `tls`, the endpoint's certificate must name the host.
pub async fn connect_with(address: &str, tls: Option<&Tls>) -> Result<Channel, Unreachable> {
    let channel = connect_to_name(address, tls).await;
    channel.map_err(|error| Unreachable { address: address.trim().to_owned(), cause: root_cause(&*error) })
}

async fn connect_to_name(address: &str, tls: Option<&Tls>) -> Result<Channel, Failure> {
    let address = Address::parse(address, tls.is_some())?;
    if !address.path.is_empty() {
        return Err(BadAddress::Malformed.into());
    }
    let (endpoint, dialler) = (endpoint(&address, tls)?, Dialler::new(address.host_and_port));
    loop {
        match connect_once(&endpoint, dialler.clone()).await {
            Err(_) if dialler.has_untried_address() => {}
            outcome => return outcome,
        }
    }
}

async fn connect_once(endpoint: &Endpoint, dialler: Dialler) -> Result<Channel, Failure> {
    let connector = tower::service_fn(move |_| {
        let dialler = dialler.clone();
        async { dialler.dial().await.map(TokioIo::new) }
    });
    let channel = endpoint.connect_with_connector(connector).await?;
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

fn endpoint(address: &Address, tls: Option<&Tls>) -> Result<Endpoint, Failure> {
    let endpoint = Endpoint::from_shared(address.to_string())?
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(PIECE_BYTES as u32)
        .http2_keep_alive_interval(PING_GAP)
        .keep_alive_while_idle(true)
        .keep_alive_timeout(PING_WAIT_MAX);
    let Some(Tls { ca, certificate, key }) = tls.map(Tls::checked).transpose()? else { return Ok(endpoint) };
    let config = ClientTlsConfig::new().timeout(ANSWER_WAIT_MIN).ca_certificate(Certificate::from_pem(ca));
    Ok(endpoint.tls_config(config.identity(Identity::from_pem(certificate, key)))?)
}
