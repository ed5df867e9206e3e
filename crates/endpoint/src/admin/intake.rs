//! What `scree drain` sends.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::map_request;
use axum::routing::post;

use super::Failure;
use super::group::refuse_browsers;
use crate::driver::{Driver, Role};
use crate::intake_switch::IntakeSwitch;

pub fn routes<R: Role, S>(intake: Arc<IntakeSwitch>, driver: Arc<Driver<R>>) -> Router<S> {
    Router::new()
        .route("/intake/close", post(|state| set_closed::<R>(state, true)))
        .route("/intake/open", post(|state| set_closed::<R>(state, false)))
        .route_layer(map_request(refuse_browsers))
        .with_state((intake, driver))
}

async fn set_closed<R: Role>(
    State((intake, driver)): State<(Arc<IntakeSwitch>, Arc<Driver<R>>)>,
    is_closed: bool,
) -> Result<&'static str, Failure> {
    let outcome = tokio::task::spawn_blocking(move || intake.set_closed(is_closed, &driver)).await;
    match outcome.unwrap_or_else(|panic| Err(panic.into())) {
        Ok(()) if is_closed => Ok("takes no new messages\n"),
        Ok(()) => Ok("takes messages\n"),
        Err(error) => Err((StatusCode::CONFLICT, format!("the order cannot be stored: {error}\n"))),
    }
}
