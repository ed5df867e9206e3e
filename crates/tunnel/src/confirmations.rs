//! Lets the stream that a tunnel reads be pruned, if its config has the tunnel among its `readers`.

use std::time::Duration;

use scree_api::v1::{Mark, ReadRequest};
use scree_api::{Channel, Reader};
use tokio::sync::watch;
use tokio::time::sleep;
use tonic::Code;

/// Each takes a sync.
const GAP: Duration = Duration::from_secs(1);
/// The config may gain the name, or an operator may reset it.
const REFUSAL_GAP: Duration = Duration::from_secs(10);

/// `done` lacks a digest while it stands before all that is kept.
pub async fn keep_up(channel: Channel, name: String, mut done: watch::Receiver<Mark>) {
    // The last client repeats its confirmation while the next is awaited.
    let mut _last = None;
    done.mark_changed();
    while done.changed().await.is_ok() {
        let mark = done.borrow_and_update().clone();
        let (position, after) = (mark.position, Some(mark).filter(|mark| !mark.digest.is_empty()));
        let mut client = Reader::new(channel.clone(), ReadRequest { after, ..ReadRequest::default() });
        let Err(refusal) = client.confirm(&name, position).await else {
            _last = Some(client);
            sleep(GAP).await;
            continue;
        };
        // No pruning waits for a name that is not listed.
        if refusal.code() != Code::NotFound {
            tracing::warn!("cannot confirm as {name}: {}", scree_api::reason(&refusal));
        }
        done.mark_changed();
        sleep(REFUSAL_GAP).await;
    }
}
