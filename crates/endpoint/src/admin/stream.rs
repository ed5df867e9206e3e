//! What the admin address has for each stream, under `/streams/NAME`.

use std::sync::Arc;

use axum::extract::{RawQuery, Request};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{any, get};
use axum::{Json, Router};
use scree_kafka::FrontEnd;
use tonic::codegen::Service;

use super::salvage::Entrance;
use super::site_status::{health_alone, is_of_streams};
use super::{files, group, intake, offsets};
use crate::driver::Role;
use crate::hosted::Hosted;
use crate::intake_switch::IntakeSwitch;
use crate::stream::Stream;
use crate::watch::{Look, Status, Watch, Watched};

pub fn routes<R: Role>(
    Stream { driver, store, .. }: &Stream<R>,
    watch: Arc<Watch<R>>,
    switch: Arc<IntakeSwitch>,
    kafka: Option<Arc<FrontEnd>>,
) -> Router {
    let groups = kafka.as_ref().and_then(|it| it.coordinator().cloned());
    let salvage = Entrance { driver: driver.clone(), store: store.clone(), intake: switch.clone(), kafka };
    let (asked, ordered) = (watch.clone(), driver.clone());
    let routes = group::routes(driver.clone(), watch.clone())
        .route("/status", get(async move |query| Json(of_stream_alone(asked.look(look_of(query)).await))))
        .route("/history", get(async move || Json(watch.history())))
        .merge(files::routes(store.clone(), driver.clone()))
        .merge(offsets::routes(groups))
        .merge(salvage.routes());
    match driver.inspect(|role, _| role.gauge().is_some()) {
        true => routes.merge(intake::routes(move |is_closed| switch.set_closed(is_closed, &ordered))),
        false => routes,
    }
}

/// Those of all streams, open or not.
pub(super) fn of_site(hosted: &Arc<Hosted>) -> Router {
    let pass_on = |name: &str| {
        let (hosted, name) = (hosted.clone(), name.to_owned());
        any(async move |request: Request| match hosted.named(&name).and_then(|slot| slot.served()) {
            Ok(open) => open.routes.clone().call(request).await.into_response(),
            Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")).into_response(),
        })
    };
    hosted
        .slots()
        .iter()
        .fold(Router::new(), |routes, it| routes.nest_service(&format!("/streams/{}", it.name), pass_on(&it.name)))
}

fn of_stream_alone(mut status: Status) -> Status {
    status.summary.health = health_alone(&status.summary);
    status.summary.findings.retain(|it| !is_of_streams(it));
    status
}

pub(super) fn look_of(RawQuery(query): RawQuery) -> Look {
    let has = |key| query.iter().flat_map(|it| it.split('&')).any(|pair| pair.split('=').next() == Some(key));
    match (has("fresh"), has("unshown")) {
        (true, _) => Look::Fresh,
        (_, true) => Look::Unshown,
        _ => Look::Shown,
    }
}
