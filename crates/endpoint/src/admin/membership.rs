//! Where `scree publish` hands in the membership log. The root's signature is what gives that any force.

use std::sync::Arc;

use anyhow::Result;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, RawQuery, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use scree_node::input;
use scree_node::publisher::{Progress, Publisher};
use tokio::sync::Mutex;

use super::Failure;

type Shared = State<Arc<Mutex<Publisher>>>;

pub fn routes(publisher: Publisher) -> Router {
    Router::new()
        .route("/membership", get(file).put(publish))
        .route("/membership/progress", get(progress))
        .layer(DefaultBodyLimit::max(input::MEMBERSHIP.bytes_max() as usize))
        .with_state(Arc::new(Mutex::new(publisher)))
}

async fn file(publisher: Shared) -> Result<Vec<u8>, Failure> {
    ask(publisher, |publisher| publisher.file()).await
}

async fn publish(publisher: Shared, RawQuery(query): RawQuery, file: Bytes) -> Result<Json<Progress>, Failure> {
    ask(publisher, move |publisher| publisher.publish(&file, query.as_deref() == Some("force"))).await.map(Json)
}

async fn progress(publisher: Shared) -> Result<Json<Progress>, Failure> {
    ask(publisher, Publisher::progress).await.map(Json)
}

async fn ask<T: Send + 'static>(
    State(publisher): Shared,
    question: impl FnOnce(&mut Publisher) -> Result<T> + Send + 'static,
) -> Result<T, Failure> {
    let mut publisher = publisher.lock_owned().await;
    let answer = tokio::task::spawn_blocking(move || question(&mut publisher)).await;
    answer.unwrap_or_else(|panic| Err(panic.into())).map_err(|error| (StatusCode::CONFLICT, format!("{error:#}\n")))
}
