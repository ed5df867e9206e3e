//! Runs the API or the admin address behind its door.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use scree_api::{CONNECTION_WINDOW_BYTES, FRAME_BYTES, STREAM_WINDOW_BYTES};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tonic::service::Routes;
use tonic::transport::Server;

use crate::access::{Access, Door};
use crate::config::bind;

/// A client that vanished without closing gives its calls back after twice this.
const CLIENT_PING_GAP: Duration = Duration::from_secs(60);

/// Serves on threads of its own.
pub fn start<F: Future<Output: Send> + Send + 'static>(
    address: SocketAddr,
    (callers, threads): (&str, usize),
    access: Option<Arc<Access>>,
    serve: impl FnOnce(Door) -> F,
) -> Result<Runtime> {
    let runtime = Builder::new_multi_thread().worker_threads(threads).thread_name(callers).enable_all().build()?;
    let _context = runtime.enter();
    let listener = bind(address, callers)?;
    listener.set_nonblocking(true)?;
    runtime.spawn(serve(Door::open(TcpListener::from_std(listener)?, access)?));
    Ok(runtime)
}

pub async fn grpc(clients: Door, api: Routes) {
    let mut server = Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .http2_keepalive_interval(Some(CLIENT_PING_GAP))
        .http2_keepalive_timeout(Some(CLIENT_PING_GAP));
    if let Err(error) = server.add_routes(api).serve_with_incoming(clients).await {
        tracing::error!("the API has failed: {error}");
    }
}
