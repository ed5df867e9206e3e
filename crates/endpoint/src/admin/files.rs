//! What `scree scan` and `scree vouch` send.

use std::num::NonZeroU64;
use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::middleware::map_request;
use axum::routing::put;
use axum::{Json, Router};
use scree_log::{Span, Spans};
use scree_stream::{Scanned, Store};

use super::Failure;
use super::group::refuse_browsers;
use crate::driver::{Driver, Role};

pub fn routes<R: Role, S>(store: Store, driver: Arc<Driver<R>>) -> Router<S> {
    let routes =
        Router::new().route("/scan/{first}/{last}", put(scan::<R>)).route("/vouch/{first}/{last}", put(vouch::<R>));
    routes.route_layer(map_request(refuse_browsers)).with_state((store, driver))
}

async fn scan<R: Role>(
    State((store, _)): State<(Store, Arc<Driver<R>>)>,
    Path((first, last)): Path<(NonZeroU64, u64)>,
) -> Result<Json<Scanned>, Failure> {
    let outcome = tokio::task::spawn_blocking(move || store.scan(Span::new(first.get(), last))).await;
    let scanned = outcome.unwrap_or_else(|panic| Err(panic.into()));
    scanned.map(Json).map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error}\n")))
}

/// Gives the positions that count from now on.
async fn vouch<R: Role>(
    State((store, driver)): State<(Store, Arc<Driver<R>>)>,
    Path((first, last)): Path<(u64, u64)>,
) -> Result<Json<Spans>, Failure> {
    let spans = driver.report().unproven.within(&Spans::from_iter([Span::new(first, last)]));
    let outcome = tokio::task::spawn_blocking(move || anyhow::Ok(store.vouch(&spans)?)).await;
    let vouched = outcome.unwrap_or_else(|panic| Err(panic.into()));
    vouched.map(Json).map_err(|error| (StatusCode::CONFLICT, format!("{error}\n")))
}
