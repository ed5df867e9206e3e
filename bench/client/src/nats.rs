//! The load through the official Rust client of NATS, on a stream with three replicas.
//!
//! Messages are pipelined. Each has an id by which JetStream drops repeats, so all that is unconfirmed can be sent again.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use async_nats::jetstream::consumer::pull::OrderedConfig;
use async_nats::jetstream::publish::PublishAck;
use async_nats::jetstream::response::Response;
use async_nats::{Client, ConnectOptions, HeaderMap, Message, header, jetstream};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_stream::StreamExt;

use crate::load::{Check, Load, Run, payload};

const STREAM: &str = "bench";
/// The default of the official Go client.
const UNCONFIRMED_MAX: u32 = 4000;
/// After this long without a confirmation it sends again. The clients' default of 5 s would hide how soon NATS is back.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_millis(50);
/// The default of a minute would keep the client with a frozen server.
const PING_GAP: Duration = Duration::from_millis(500);

pub async fn play(to: &str, from: &str, load: Load) -> Result<(Run, Check)> {
    // Each server is named by its address. Sending to the leader saves a hop.
    let leader = open_stream(to).await?.cached_info().cluster.clone().and_then(|it| it.leader).context("no leader")?;
    let run = tokio::spawn(publish(connect(&format!("{leader},{to}")).await?, load)).await??;

    let (stream, mut check) = (open_stream(from).await?, Check::of(&run));
    let consumer = stream.create_consumer(OrderedConfig::default()).await?;
    let mut messages = consumer.messages().await?.take(stream.cached_info().state.messages.try_into()?);
    while let Some(message) = messages.next().await {
        check.note_read(&message?.payload);
    }
    Ok((run, check))
}

async fn connect(addresses: &str) -> Result<Client> {
    let options = ConnectOptions::new().retain_servers_order().reconnect_delay_callback(|_| RETRY_GAP);
    Ok(options.ping_interval(PING_GAP).connect(Vec::from_iter(addresses.split(','))).await?)
}

/// Creates it if need be, and waits for the elections.
async fn open_stream(addresses: &str) -> Result<jetstream::stream::Stream> {
    let context = jetstream::new(connect(addresses).await?);
    loop {
        let config = jetstream::stream::Config { name: STREAM.into(), num_replicas: 3, ..Default::default() };
        match context.get_or_create_stream(config).await {
            Ok(stream) => return Ok(stream),
            Err(_) => sleep(RETRY_GAP).await,
        }
    }
}

async fn publish(client: Client, load: Load) -> Result<Run> {
    let inbox = client.new_inbox();
    let mut replies = client.subscribe(format!("{inbox}.*")).await?;
    let mut run = load.begin();
    let (schedule, mut next, mut sent, mut window) = (run.schedule, 0, 0, UNCONFIRMED_MAX);
    let mut retry_at = Instant::now() + SILENCE_MAX;
    while run.confirmed() < sent || schedule.is_offered(sent) {
        let may_send = next < run.confirmed() + window && (next < sent || schedule.is_offered(next));
        tokio::select! {
            biased;
            reply = replies.next() => {
                if confirmed_by(&reply.ok_or(anyhow!("the client has closed"))?) == Some(run.confirmed()) {
                    run.note_confirmed(run.confirmed() + 1);
                    (next, window) = (next.max(run.confirmed()), UNCONFIRMED_MAX);
                    retry_at = Instant::now() + SILENCE_MAX;
                }
            }
            () = schedule.await_due(next), if may_send => {
                let headers = HeaderMap::from_iter([(header::NATS_MESSAGE_ID, next.into())]);
                client.publish_with_reply_and_headers(STREAM, format!("{inbox}.{next}"), headers, payload(next)).await?;
                next += 1;
                sent = sent.max(next);
            }
            // Only the oldest is tried until it is confirmed, so that no other passes it.
            () = sleep_until(retry_at) => (next, window, retry_at) = (run.confirmed(), 1, Instant::now() + RETRY_GAP),
        }
    }
    Ok(run)
}

/// A repeat of a message that is not stored yet is answered with sequence 0.
fn confirmed_by(reply: &Message) -> Option<u32> {
    match serde_json::from_slice(&reply.payload) {
        Ok(Response::Ok(PublishAck { sequence: 1.., .. })) => reply.subject.rsplit('.').next()?.parse().ok(),
        _ => None,
    }
}
