//! `POST /events` and `GET /nodes`. The second never waits for the first.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, mpsc};

use anyhow::Result;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use bytes::Bytes;
use scree_base::NodeId;
use scree_faults::Fault;
use tokio::sync::oneshot;

use super::NodeReport;
use super::fleet::Failure;
use crate::board::{Board, Gauge};

const BODY_BYTES_MAX: usize = 64 << 20;

pub struct Request {
    body: Bytes,
    outcome: oneshot::Sender<Result<(), Failure>>,
}

impl Request {
    pub fn answer(self, inject: impl FnOnce(&[Fault]) -> Result<(), Failure>) {
        let faults = serde_json::from_slice::<Vec<Fault>>(&self.body).map_err(|error| Failure::Refused(error.into()));
        self.outcome.send(faults.and_then(|faults| inject(&faults))).ok();
    }
}

/// `boards` is in the order of the nodes.
pub fn spawn(boards: Arc<[Arc<Board>]>, requests: mpsc::Sender<Request>) -> Result<SocketAddr> {
    let router = Router::new()
        .route("/events", post(events).with_state(requests))
        .route("/nodes", get(nodes).with_state(boards))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
    let address = listener.local_addr()?;
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    std::thread::spawn(move || runtime.block_on(axum::serve(listener, router).into_future()));
    Ok(address)
}

async fn events(State(requests): State<mpsc::Sender<Request>>, body: Bytes) -> (StatusCode, String) {
    let (outcome, answer) = oneshot::channel();
    requests.send(Request { body, outcome }).expect("the injector outlives its server");
    match answer.await.expect("every request is answered") {
        Ok(()) => (StatusCode::OK, String::new()),
        Err(Failure::Refused(reason)) => (StatusCode::BAD_REQUEST, format!("{reason:#}\n")),
        Err(Failure::Broken(reason)) => (StatusCode::INTERNAL_SERVER_ERROR, format!("{reason:#}\n")),
    }
}

async fn nodes(State(boards): State<Arc<[Arc<Board>]>>) -> Json<BTreeMap<NodeId, NodeReport>> {
    let report = |board: &Arc<Board>| NodeReport {
        pid: Some(board.get(Gauge::Pid) as u32).filter(|&pid| pid != 0),
        corrupt: board.orders().get().is_some(),
        bytes_out: board.get(Gauge::BytesOut),
        payload_bytes_out: board.get(Gauge::PayloadBytesOut),
        stamp_bytes_out: board.get(Gauge::StampBytesOut),
    };
    Json((0..).map(NodeId::from_index).zip(boards.iter().map(report)).collect())
}
