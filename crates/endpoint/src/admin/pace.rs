//! Keeps viewers from competing with the stream for a core, or for its lock.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::middleware::map_request;
use tokio::sync::Mutex;
use tokio::time::{MissedTickBehavior, interval};

/// Enough for fifty open pages. Further requests wait their turn (`journal/watching.md`).
const REQUEST_GAP: Duration = Duration::from_millis(5);

/// Must be called within a Tokio runtime.
pub fn limit(routes: Router) -> Router {
    let mut turns = interval(REQUEST_GAP);
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let turns = Arc::new(Mutex::new(turns));
    routes.layer(map_request(move |request: Request| {
        let turns = turns.clone();
        async move {
            turns.lock().await.tick().await;
            request
        }
    }))
}
