//! An operator's orders to a member of a group. One that is not carried out gets 409, and the reason.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::http::header::ORIGIN;
use axum::middleware::map_request;
use axum::routing::post;
use scree_base::NodeId;
use scree_stream::Seated;

use super::Failure;
use crate::driver::{Driver, Role};
use crate::member;

pub fn routes<R: Role, S>(driver: Arc<Driver<R>>) -> Router<S> {
    Router::new()
        .route("/group/handover", post(hand_over))
        .route("/group/handover/{name}", post(hand_over))
        .route("/group/excuse/{name}", post(excuse))
        .route("/group/overrule", post(|driver| reinstate::<R>(driver, Seated::overrule)))
        .route("/group/allow-plain-clients", post(|driver| reinstate::<R>(driver, Seated::allow_plain_clients)))
        .route_layer(map_request(refuse_browsers))
        .with_state(driver)
}

async fn hand_over<R: Role>(driver: State<Arc<Driver<R>>>, to: Option<Path<NodeId>>) -> Result<String, Failure> {
    let leader = member::hand_over(&driver, to.map(|to| to.0)).await.map_err(conflict)?;
    Ok(format!("{leader} leads\n"))
}

async fn excuse<R: Role>(driver: State<Arc<Driver<R>>>, Path(name): Path<NodeId>) -> Result<String, Failure> {
    member::excuse(&driver, name).map_err(conflict)?;
    Ok(format!("{name} is excused\n"))
}

async fn reinstate<R: Role>(
    driver: State<Arc<Driver<R>>>,
    order: fn(&mut Seated<R::End>) -> bool,
) -> Result<String, Failure> {
    if !driver.drive(|role, _| order(&mut role.leadership().seated)) {
        let leads = driver.inspect(|role, _| role.leadership().seated.term().is_some_and(|term| term > 0));
        let why = if leads {
            "the stream has not stopped, so there is nothing to overrule"
        } else {
            "this endpoint leads no group"
        };
        return Err(conflict(anyhow::anyhow!(why)));
    }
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
