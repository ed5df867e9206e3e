//! The part of the admin address that answers whichever streams are open. It passes all else on to `main`'s part.

use std::sync::Arc;

use axum::extract::{RawQuery, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use scree_base::NodeId;
use scree_node::publisher::Publisher;
use scree_node::reload;
use serde::Serialize;
use tonic::codegen::Service;

use super::site_status::{site_metrics, site_status};
use super::{group, intake, membership, pace, stream, verdict, words};
use crate::hosted::Hosted;
use crate::papers::Papers;
use crate::watch::{Answers, Claim, Health, Look, Status};

type Site = State<(Arc<Hosted>, Papers)>;

#[derive(Serialize)]
struct Answered {
    answers: Answers,
    #[serde(flatten)]
    status: Status,
}

/// Must be called within a Tokio runtime.
pub fn routes(hosted: Arc<Hosted>, papers: Papers, reloader: reload::Handle) -> Router {
    let (ordered, listener, claimant) = (hosted.clone(), hosted.clone(), hosted.clone());
    let may_send = papers.charter().node.end() == NodeId::SENDER || hosted.has_several();
    let intake = may_send.then(|| intake::routes(move |is_closed| ordered.set_intakes_closed(is_closed)));
    let hears_far_end = move || listener.open().next().is_some_and(|open| open.watch.hears_far_end());
    let routes = Router::new()
        .route("/status", get(status))
        .route("/metrics", get(metrics))
        .route("/healthz", get(healthy))
        .fallback(pass_on)
        .with_state((hosted.clone(), papers))
        .merge(intake.unwrap_or_default())
        .merge(group::excuse_route(hosted.clone()))
        .merge(stream::of_site(&hosted))
        .merge(membership::routes(Publisher::new(reloader, Arc::new(hears_far_end))));
    // Its answer costs nothing, and a balancer takes a late one for a failure. So it does not wait for viewers.
    let leads = async move || verdict(claimant.claim() == Some(Claim::Leads), || "It does not lead.\n".to_owned());
    pace::limit(routes).route("/leaderz", get(leads))
}

async fn status(State((hosted, papers)): Site, query: RawQuery) -> Json<Answered> {
    let status = site_status(&hosted, &papers, stream::look_of(query)).await;
    Json(Answered { answers: status.summary.answers(), status })
}

async fn metrics(State((hosted, papers)): Site) -> impl IntoResponse {
    ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], site_metrics(&hosted, &papers).await)
}

async fn healthy(State((hosted, papers)): Site) -> Response {
    let status = site_status(&hosted, &papers, Look::Unshown).await;
    verdict(status.summary.health < Health::Critical, || words(&status))
}

/// A site is ready if any stream is. It is live without `main`, since a restart would only stop the others.
async fn pass_on(State((hosted, _)): Site, request: Request) -> Response {
    match hosted.main() {
        _ if request.uri().path() == "/readyz" && hosted.is_further_serving() => "ok\n".into_response(),
        Ok(main) => main.site_routes.clone().call(request).await.into_response(),
        Err(_) if request.uri().path() == "/livez" => "ok\n".into_response(),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")).into_response(),
    }
}
