//! What `scree drain` sends.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::map_request;
use axum::routing::post;

use super::Failure;
use super::group::refuse_browsers;
use crate::intake_switch::IntakeSwitch;

pub fn routes<S>(intake: Arc<IntakeSwitch>) -> Router<S> {
    Router::new()
        .route("/intake/close", post(|intake| set_closed(intake, true)))
        .route("/intake/open", post(|intake| set_closed(intake, false)))
        .route_layer(map_request(refuse_browsers))
        .with_state(intake)
}

async fn set_closed(intake: State<Arc<IntakeSwitch>>, is_closed: bool) -> Result<&'static str, Failure> {
    let outcome = tokio::task::spawn_blocking(move || intake.set_closed(is_closed)).await;
    match outcome.unwrap_or_else(|panic| Err(panic.into())) {
        Ok(()) if is_closed => Ok("takes no new messages\n"),
        Ok(()) => Ok("takes messages\n"),
        Err(error) => Err((StatusCode::CONFLICT, format!("the order cannot be stored: {error}\n"))),
    }
}
