//! What `scree drain` sends.

use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::map_request;
use axum::routing::post;

use super::Failure;
use super::group::refuse_browsers;

type Switch = Arc<dyn Fn(bool) -> Result<()> + Send + Sync>;

/// `switch` is told whether to close, and may block.
pub fn routes<S>(switch: impl Fn(bool) -> Result<()> + Send + Sync + 'static) -> Router<S> {
    Router::new()
        .route("/intake/close", post(|state| set_closed(state, true)))
        .route("/intake/open", post(|state| set_closed(state, false)))
        .route_layer(map_request(refuse_browsers))
        .with_state(Arc::new(switch))
}

async fn set_closed(State(switch): State<Switch>, is_closed: bool) -> Result<&'static str, Failure> {
    let outcome = tokio::task::spawn_blocking(move || switch(is_closed)).await;
    match outcome.unwrap_or_else(|panic| Err(panic.into())) {
        Ok(()) if is_closed => Ok("takes no new messages\n"),
        Ok(()) => Ok("takes messages\n"),
        Err(error) => Err((StatusCode::CONFLICT, format!("the order cannot be stored: {error}\n"))),
    }
}
