//! One client's HTTP/2 connection to the API.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use h2::{Ping, PingPong, RecvStream};
use scree_api::FRAME_BYTES;
use tokio::time::{sleep, timeout};
use tonic::codegen::http::Request;
use tonic::service::Routes;

use super::admission::{AdmissionControl, CALLS_MAX, HEADERS_BYTES_MAX};
use super::budget::{Allowance, WINDOW_BYTES_MIN};
use super::call::Call;
use super::pace::Pace;
use super::refusal::turn_away;
use crate::access::{Client, Lease};
use crate::seldom::Seldom;

/// A client that vanished without closing gives its calls back after three times this at most.
const PING_GAP: Duration = Duration::from_secs(60);
/// So that a few stalled calls leave room for the others on the same connection.
const CALLS_PER_WINDOW: u32 = 4;
/// Frames that earn a reset, as those for a call that has long ended do. Each takes a place that no call pays for.
const STRAY_FRAMES_MAX: usize = 256;
/// What HTTP/2 may spend on queueing short frames before it hangs up. One turn of many producers' requests fits.
const SHORT_FRAMES_BYTES_MAX: usize = 256 << 10;
/// A call's next answer waits until no more than this is unwritten.
const UNWRITTEN_BYTES_MAX: usize = 1 << 10;
/// HTTP/2's own. A connection keeps a buffer of its longest frame, so only a wide window gets longer ones.
const FRAME_BYTES_MIN: u32 = 16 << 10;
const FRAMES_PER_WINDOW_MIN: u32 = 16;

/// Ends when the client leaves, falls silent or asks for more than its allowance.
pub async fn serve(mut client: Client, api: Routes, allowance: Allowance, pace: Pace) -> Option<()> {
    if !client.has_seat() {
        return Box::pin(turn_away(client, "too many connections are open for the endpoint's limit on files")).await;
    }
    let Some(_seat) = allowance.connection(client.tls_bytes) else {
        return Box::pin(turn_away(client, "too many connections are open for the memory that this client may use"))
            .await;
    };
    let window = allowance.window();
    let (rights, is_heard, submit_bytes_max) =
        (client.rights.clone(), client.is_heard.clone(), client.submit_bytes_max);
    let window_bytes = (WINDOW_BYTES_MIN + window.as_ref().map_or(0, Lease::amount)) as u32;
    client.lengthen_turns((window_bytes / CALLS_PER_WINDOW) as usize);
    let (admission, mut tickets) = AdmissionControl::new(client, allowance.clone(), pace);
    let handshake = h2::server::Builder::new()
        .initial_connection_window_size(window_bytes)
        .initial_window_size(window_bytes / CALLS_PER_WINDOW)
        .max_frame_size((window_bytes / FRAMES_PER_WINDOW_MIN).clamp(FRAME_BYTES_MIN, FRAME_BYTES))
        .data_frame_budget(SHORT_FRAMES_BYTES_MAX.max(window_bytes as usize / 2))
        .max_concurrent_streams(CALLS_MAX as u32)
        // Calls that are cancelled before they are looked at have been charged like any others.
        .max_pending_accept_reset_streams(CALLS_MAX)
        .max_header_list_size(HEADERS_BYTES_MAX as u32)
        .header_table_size(0)
        .max_local_error_reset_streams(Some(STRAY_FRAMES_MAX))
        .max_send_buffer_size(UNWRITTEN_BYTES_MAX)
        .handshake(admission);
    let mut connection = timeout(PING_GAP, handshake).await.ok()?.ok()?;
    let pings = connection.ping_pong()?;
    let mut parked_bytes = allowance.parked_bytes.subscribe();
    let calls = async {
        loop {
            let change = pin!(parked_bytes.changed());
            let (request, reply) = tokio::select! {
                biased;
                _ = Seldom::new(change) => {
                    connection.set_target_window_size(window_bytes + *allowance.parked_bytes.borrow() as u32);
                    continue;
                }
                call = connection.accept() => call?.ok()?,
            };
            let leases = tickets.try_recv().ok()?;
            let call = Call {
                api: api.clone(),
                rights: rights.clone(),
                allowance: allowance.clone(),
                submit_bytes_max,
                leases,
            };
            tokio::spawn(call.run(strip(request)?, reply));
        }
    };
    let silence = pin!(keep_alive(pings, is_heard));
    tokio::select! {
        biased;
        ended = Seldom::new(silence) => ended,
        ended = calls => ended,
    }
}

/// Keeps what gRPC goes by. The path is copied, since it holds on to the whole buffer that it came in.
fn strip(request: Request<RecvStream>) -> Option<Request<RecvStream>> {
    let (head, body) = request.into_parts();
    let mut request = Request::builder().method(head.method).uri(head.uri.path());
    for name in ["content-type", "grpc-encoding", scree_api::KEEPALIVE_HEADER] {
        request = head.headers.get(name).into_iter().fold(request, |request, value| request.header(name, value));
    }
    request.body(body).ok()
}

async fn keep_alive(mut pings: PingPong, is_heard: Arc<AtomicBool>) -> Option<()> {
    loop {
        sleep(PING_GAP).await;
        if !is_heard.swap(false, Ordering::Relaxed) {
            timeout(PING_GAP, pings.ping(Ping::opaque())).await.ok()?.ok()?;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::AsyncWriteExt;

    use super::super::pace::Paces;
    use super::*;
    use crate::access::{Holder, Rights};

    const PIPE_BYTES: usize = 1 << 20;

    /// What a lone connection reads in one turn from a full pipe. The frames are of a kind that HTTP/2 skips.
    async fn turn_bytes(frame_bytes: u16) -> usize {
        let ((mut far, near), holder) = (tokio::io::duplex(PIPE_BYTES), Holder::Anybody);
        let frame = [&[0][..], &frame_bytes.to_be_bytes(), &[99, 0, 0, 0, 0, 0], &vec![0; frame_bytes.into()]].concat();
        let opening = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
        let sent = Vec::from_iter(opening.iter().chain(frame.iter().cycle()).take(PIPE_BYTES).copied());
        far.write_all(&sent).await.unwrap();

        let client = Client::in_memory(near, ([127, 0, 0, 1], 1).into(), Rights::All, holder.clone());
        let pace = Paces::default().of(&holder);
        let serving = serve(client, Routes::default(), Allowance::new(Default::default(), holder), pace);
        let mut serving = std::pin::pin!(serving);
        assert!(serving.as_mut().now_or_never().is_none());
        far.write(&sent).await.unwrap()
    }

    #[tokio::test]
    async fn a_turn_holds_a_busy_producers_long_frames_and_few_short_ones() {
        let [long, short] = [turn_bytes(16 << 10).await, turn_bytes(20).await];
        assert!((256 << 10..PIPE_BYTES).contains(&long) && short <= 32 << 10, "{long} and {short}");
    }
}
