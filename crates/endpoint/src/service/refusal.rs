//! Tells a client for which there is no room why it is turned away.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Mutex;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf};
use tokio::time::timeout;
use tonic::Status;

use super::admission::HEADERS_BYTES_MAX;
use crate::access::{Client, WARNING_GAP};

const PATIENCE: Duration = Duration::from_secs(5);
/// Enough for the settings and one call's headers. It bounds what HTTP/2 holds.
const READ_BYTES_MAX: u64 = HEADERS_BYTES_MAX as u64;
/// Twice HTTP/2's first window.
const DRAINED_BYTES_MAX: u64 = 128 << 10;
static WARNED_AT: Mutex<Option<Instant>> = Mutex::new(None);

/// Ends its first call with `why`, and then the connection.
pub async fn turn_away(mut client: Client, why: &str) -> Option<()> {
    if let Ok(mut warned_at) = WARNED_AT.try_lock()
        && warned_at.is_none_or(|at| at.elapsed() >= WARNING_GAP)
    {
        *warned_at = Some(Instant::now());
        tracing::warn!("refused a client: {why}");
    }
    let _turn = client.turn_to_be_refused()?;
    let (mut reader, mut writer) = tokio::io::split(client);
    let tell = async {
        let wire = tokio::io::join((&mut reader).take(READ_BYTES_MAX).chain(Silence), &mut writer);
        let handshake = h2::server::Builder::new()
            .max_concurrent_streams(1)
            .max_header_list_size(HEADERS_BYTES_MAX as u32)
            .handshake::<_, Bytes>(wire);
        let mut connection = handshake.await.ok()?;
        connection.accept().await?.ok()?.1.send_response(Status::unavailable(why).into_http(), true).ok()?;
        connection.graceful_shutdown();
        // One turn writes both, since the socket's buffer is empty.
        let _ = poll_fn(|context| Poll::Ready(connection.poll_closed(context))).await;
        drop(connection);
        writer.shutdown().await.ok()?;
        // Closing with bytes unread would reset the connection, which can cost the client its answer.
        tokio::io::copy(&mut reader.take(DRAINED_BYTES_MAX), &mut tokio::io::sink()).await.ok().map(drop)
    };
    timeout(PATIENCE, tell).await.ok()?
}

/// In place of the end of the input, on which HTTP/2 would drop the answer.
struct Silence;

impl AsyncRead for Silence {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, _: &mut ReadBuf) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}
