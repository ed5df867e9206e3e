//! The operator's view of an endpoint, over HTTP. It changes nothing.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use scree_base::NodeId;
use scree_mesh::{Exclusion, Port, Survey};
use scree_net::Handle;
use scree_stream::Report;
use serde::Serialize;
use tokio::sync::oneshot;

use super::driver::{Driver, Role};
use super::exclusions::Exclusions;

const INDEX: &str = "\
/status        the state of the stream
/relays        counts and state of each relay, and the routes in use
/exclusions    every exclusion so far
/evidence/ID   the file that `scree evidence verify` checks
";

pub struct Admin<R> {
    pub driver: Arc<Driver<R>>,
    pub exclusions: Exclusions,
    pub port: Handle<Port>,
}

#[derive(Serialize)]
struct Entry {
    relay: NodeId,
    since: u64,
    until: u64,
    evidence: String,
}

impl<R: Role> Admin<R> {
    pub fn routes(self) -> Router {
        Router::new()
            .route("/", get(INDEX))
            .route("/status", get(Self::status))
            .route("/relays", get(Self::relays))
            .route("/exclusions", get(Self::exclusions))
            .route("/evidence/{id}", get(Self::evidence))
            .fallback((StatusCode::NOT_FOUND, INDEX))
            .with_state(Arc::new(self))
    }

    async fn status(State(admin): State<Arc<Self>>) -> Json<Report> {
        Json(admin.driver.report())
    }

    async fn relays(State(admin): State<Arc<Self>>) -> Result<Json<Survey>, StatusCode> {
        let (reply, survey) = oneshot::channel();
        admin.port.call(|port, now| drop(reply.send(port.survey(now))));
        survey.await.map(Json).map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
    }

    async fn exclusions(State(admin): State<Arc<Self>>) -> Json<Vec<Entry>> {
        Json(admin.exclusions.list().iter().map(Entry::from).collect())
    }

    async fn evidence(State(admin): State<Arc<Self>>, Path(id): Path<String>) -> Result<Vec<u8>, (StatusCode, String)> {
        match admin.exclusions.evidence(&id).await {
            Ok(Some(evidence)) => Ok(evidence.to_bytes()),
            Ok(None) => Err((StatusCode::NOT_FOUND, format!("no evidence has the id {id:?}; see /exclusions\n"))),
            Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, format!("cannot read the evidence: {error}\n"))),
        }
    }
}

impl From<&Exclusion> for Entry {
    fn from(exclusion: &Exclusion) -> Entry {
        Entry {
            relay: exclusion.relay,
            since: exclusion.since_unix_s,
            until: exclusion.until_unix_s,
            evidence: format!("/evidence/{}", exclusion.id()),
        }
    }
}
