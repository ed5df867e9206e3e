//! `POST /events` and `GET /nodes`. The second never waits for the first.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::mpsc;

use anyhow::Result;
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

const BODY_BYTES_MAX: usize = 64 << 20;

pub fn spawn(boards: Boards, orders: mpsc::Sender<Order>) -> Result<SocketAddr> {
    let router = Router::new()
        .route("/events", post(events).with_state(orders))
        .route("/nodes", get(nodes).with_state(boards))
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
        Ok(()) => (StatusCode::OK, String::new()),
        Err(failure @ Failure::Refused(_)) => (StatusCode::BAD_REQUEST, format!("{failure}\n")),
        Err(failure @ Failure::Broken(_)) => (StatusCode::INTERNAL_SERVER_ERROR, format!("{failure}\n")),
    }
}

async fn nodes(State(boards): State<Boards>) -> Json<BTreeMap<NodeId, NodeReport>> {
    Json(boards.reports())
}
