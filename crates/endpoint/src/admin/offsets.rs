//! The offsets of Kafka's consumer groups, for `scree offsets`. A group's name is the request's body.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::middleware::map_request;
use axum::routing::{get, put};
use axum::{Json, Router};
use scree_kafka::{Coordinator, Order};

use super::Failure;
use super::group::{conflict, refuse_browsers};

type Groups = Option<Arc<Coordinator>>;

pub fn routes(groups: Groups) -> Router {
    Router::new()
        .route("/offsets/set/{offset}", put(|it, Path(offset), group| obey(it, Some(Order::Set { group, offset }))))
        .route("/offsets/forget", put(|it, group| obey(it, Some(Order::Forget { group }))))
        .route("/offsets/allow-new-groups", put(|it| obey(it, Some(Order::AllowNewGroups))))
        .route("/offsets/start-over", put(|it| obey(it, Some(Order::StartOver))))
        .route_layer(map_request(refuse_browsers))
        .route("/offsets", get(|it| obey(it, None)))
        .with_state(groups)
}

async fn obey(State(groups): State<Groups>, order: Option<Order>) -> Result<Json<Vec<String>>, Failure> {
    let groups = groups
        .ok_or((StatusCode::NOT_FOUND, "this is no receiver with [endpoint.kafka] for that stream\n".to_owned()))?;
    if let Some(order) = order {
        groups.obey(order).await.map_err(conflict)?;
    }
    groups.report().map(Json).map_err(conflict)
}
