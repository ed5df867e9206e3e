//! `POST /events` and `GET /nodes`. The second never waits for the first.
//!
//! The kernel network adds `GET /network` and `POST /flow`.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result};
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use bytes::Bytes;
use scree_base::NodeId;

use super::NodeReport;
use super::order::{Boards, Failure, Order};
use crate::clock;
use crate::kernel::{Flow, FlowFigures, Network, Strain};

const BODY_BYTES_MAX: usize = 64 << 20;

pub fn spawn(boards: Boards, orders: mpsc::Sender<Order>, network: Option<Arc<Network>>) -> Result<SocketAddr> {
    let router = Router::new()
        .route("/events", post(events).with_state(orders))
        .route("/nodes", get(nodes).with_state(boards))
        .route("/network", get(strain).with_state(network.clone()))
        .route("/flow", post(flow).with_state(network))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
    let address = listener.local_addr()?;
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    std::thread::spawn(move || runtime.block_on(axum::serve(listener, router).into_future()));
    Ok(address)
}

async fn events(State(orders): State<mpsc::Sender<Order>>, body: Bytes) -> (StatusCode, String) {
    let (order, answer) = Order::new(body, clock::now());
    orders.send(order).expect("the injector outlives its server");
    match answer.await.expect("every request is answered") {
        Ok(_) => (StatusCode::OK, String::new()),
        Err(failure @ Failure::Refused(_)) => (StatusCode::BAD_REQUEST, format!("{failure}\n")),
        Err(failure @ Failure::Broken(_)) => (StatusCode::INTERNAL_SERVER_ERROR, format!("{failure}\n")),
    }
}

async fn strain(State(network): State<Option<Arc<Network>>>) -> Json<Option<Strain>> {
    Json(network.map(|network| network.strain()))
}

async fn flow(
    State(network): State<Option<Arc<Network>>>,
    body: Bytes,
) -> Result<Json<FlowFigures>, (StatusCode, String)> {
    let play = move || serde_json::from_slice::<Flow>(&body)?.play(&*network.context("it needs the kernel network")?);
    let outcome = tokio::task::spawn_blocking(play).await.expect("a flow does not panic");
    outcome.map(Json).map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}\n")))
}

async fn nodes(State(boards): State<Boards>) -> Json<BTreeMap<NodeId, NodeReport>> {
    Json(boards.reports())
}
