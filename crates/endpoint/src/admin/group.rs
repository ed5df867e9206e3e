//! An operator's orders to a member of a group. One that is not carried out gets 409, and the reason.

use std::sync::Arc;

use anyhow::{Context, anyhow};
use axum::Router;
use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::http::header::ORIGIN;
use axum::middleware::map_request;
use axum::routing::post;
use scree_base::NodeId;
use scree_stream::{Seated, StopId};

use super::Failure;
use crate::driver::{Driver, Role, order};
use crate::hosted::Hosted;
use crate::member;
use crate::watch::Watch;

const NO_LEADER: &str = "this endpoint leads no group";

type Site<R> = State<(Arc<Driver<R>>, Arc<Hosted>)>;

/// For the site as a whole. The driver is `main`'s.
pub fn handover_routes<R: Role, S>(driver: Arc<Driver<R>>, hosted: Arc<Hosted>) -> Router<S> {
    Router::new()
        .route("/group/handover", post(hand_over))
        .route("/group/handover/{name}", post(hand_over))
        .route_layer(map_request(refuse_browsers))
        .with_state((driver, hosted))
}

/// For all streams that are open.
pub fn excuse_route(hosted: Arc<Hosted>) -> Router {
    let excuse = async move |Path(name): Path<NodeId>| excused(name, member::excuse_everywhere(&hosted, name));
    Router::new().route("/group/excuse/{name}", post(excuse)).route_layer(map_request(refuse_browsers))
}

/// Those for one stream.
pub fn routes<R: Role, S>(driver: Arc<Driver<R>>, watch: Arc<Watch<R>>) -> Router<S> {
    let overrule_shown = async move |driver: State<Arc<Driver<R>>>| overrule(&driver, watch.shown_stop.last());
    let excuse = async |it: State<Arc<Driver<R>>>, Path(name): Path<NodeId>| {
        excused(name, order(&it, |it| member::excuse(it, name)).flatten())
    };
    Router::new()
        .route("/group/excuse/{name}", post(excuse))
        .route("/group/overrule", post(overrule_shown))
        .route("/group/overrule/{stop}", post(overrule_stop))
        .route("/group/allow-plain-clients", post(allow_plain_clients))
        .route_layer(map_request(refuse_browsers))
        .with_state(driver)
}

async fn hand_over<R: Role>(State((driver, hosted)): Site<R>, to: Option<Path<NodeId>>) -> Result<String, Failure> {
    let leader = member::hand_over(&driver, &hosted, to.map(|to| to.0)).await.map_err(conflict)?;
    Ok(format!("{leader} leads\n"))
}

fn excused(name: NodeId, outcome: anyhow::Result<()>) -> Result<String, Failure> {
    outcome.map(|()| format!("{name} is excused\n")).map_err(conflict)
}

fn overrule<R: Role>(driver: &Driver<R>, named: Option<StopId>) -> Result<String, Failure> {
    reinstate(driver, |seated| Ok(seated.overrule(named)?))
}

async fn overrule_stop<R: Role>(driver: State<Arc<Driver<R>>>, Path(id): Path<String>) -> Result<String, Failure> {
    overrule(&driver, Some(id.parse().map_err(|why| (StatusCode::BAD_REQUEST, format!("{why}\n")))?))
}

async fn allow_plain_clients<R: Role>(driver: State<Arc<Driver<R>>>) -> Result<String, Failure> {
    reinstate(&driver, |seated| seated.allow_plain_clients().then_some(()).context(NO_LEADER))
}

fn reinstate<R: Role>(
    driver: &Driver<R>,
    order: impl FnOnce(&mut Seated<R::End>) -> anyhow::Result<()>,
) -> Result<String, Failure> {
    let outcome = driver.drive(|role, _| {
        let seated = &mut role.leadership().seated;
        let leads = seated.term().is_some_and(|term| term > 0);
        order(seated).map_err(|why| if leads { why } else { anyhow!(NO_LEADER) })
    });
    outcome.map_err(conflict)?;
    Ok("The leader has the order, which takes effect with the next election. See `scree status`.\n".to_owned())
}

/// Any web site can have the operator's browser post here, with its certificate.
pub async fn refuse_browsers(request: Request) -> Result<Request, Failure> {
    let is_from_page = request.headers().contains_key(ORIGIN);
    (!is_from_page).then_some(request).ok_or((StatusCode::FORBIDDEN, "a web page may give no orders\n".to_owned()))
}

pub fn conflict(error: anyhow::Error) -> Failure {
    (StatusCode::CONFLICT, format!("{error:#}\n"))
}
