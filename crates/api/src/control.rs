//! A reader's short calls. Each has a deadline, and none waits behind messages: see [`Channel`](crate::Channel).

use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::{Code, Response, Status};

use crate::boot_time::BootTime;
use crate::reader_client::ReaderClient;
use crate::reply::is_transient;
use crate::v1::{Heartbeat, PollRequest};
use crate::{HEARTBEAT_MS, LEASE};

/// The receiver itself gives up waiting for its disk sooner.
pub const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
/// The first may wait 1.5 s for the sender.
const HEARTBEAT_WAIT_MAX: Duration = Duration::from_secs(4);
const HEARTBEAT_MS_MIN: u32 = 50;

/// A proxy answers pings, even if the endpoint behind it is silent.
pub async fn within<T>(wait: Duration, call: impl Future<Output = Result<Response<T>, Status>>) -> Result<T, Status> {
    timeout(wait, call).await.map_err(|_| Status::unavailable("it does not answer"))?.map(Response::into_inner)
}

/// For a standby. A new lease passes on unless it is renewed soon, which leaves no time to connect.
pub async fn keep_connected(mut client: ReaderClient) {
    loop {
        within(ANSWER_WAIT_MAX, client.poll(PollRequest::default())).await.ok();
        sleep(LEASE).await;
    }
}

/// Asks for heartbeats, and keeps only the newest. See [`Reader::pulse`](crate::Reader::pulse).
pub struct Pulse {
    /// With the time at which it was asked for.
    newest: watch::Receiver<Option<Result<(Heartbeat, BootTime), Status>>>,
    _asking: JoinSet<()>,
}

impl Pulse {
    pub(crate) fn new(mut client: ReaderClient, gap_ms: u32) -> Pulse {
        // The receiver questions the sender only while it is being asked.
        let calls_per_beat = gap_ms.div_ceil(HEARTBEAT_MS);
        let gap = Duration::from_millis((gap_ms / calls_per_beat).max(HEARTBEAT_MS_MIN).into());
        let (report, newest) = watch::channel(None);
        let asking = async move {
            for index in (0..calls_per_beat).cycle() {
                let asked_at = BootTime::now();
                let call = client.poll(PollRequest { heartbeat: true, ..PollRequest::default() });
                match within(HEARTBEAT_WAIT_MAX, call).await.map(|answer| answer.heartbeat) {
                    Ok(Some(heartbeat)) if index == 0 => _ = report.send(Some(Ok((heartbeat, asked_at)))),
                    // A receiver that is yet to be upgraded gives none. The read reports a wrong address.
                    Err(status) if status.code() == Code::Unimplemented => {}
                    Err(status) if !is_transient(&status) => _ = report.send(Some(Err(status))),
                    _ => {}
                }
                sleep(asked_at + gap - BootTime::now()).await;
            }
        };
        Pulse { newest, _asking: JoinSet::from_iter([asking]) }
    }

    /// Its age is as of now. One that only its own delay would turn into an alarm is left out.
    pub async fn next(&mut self) -> Result<Heartbeat, Status> {
        loop {
            self.newest.changed().await.map_err(|_| Status::cancelled("the runtime is shutting down"))?;
            let Some((given, asked_at)) = self.newest.borrow_and_update().clone().transpose()? else { continue };
            let delay_ms = asked_at.elapsed().as_micros().div_ceil(1000) as u64;
            let sender_heard_ms_ago = given.sender_heard_ms_ago.map(|ms| ms.saturating_add(delay_ms));
            let aged = Heartbeat { sender_heard_ms_ago, ..given };
            if aged.is_sender_alive() == given.is_sender_alive() {
                return Ok(aged);
            }
        }
    }
}
