//! The operator's view of an endpoint, over HTTP. Only `files`, `group`, `intake`, `membership`, `offsets` and `salvage` change anything.

mod files;
mod group;
mod intake;
mod membership;
mod offsets;
mod pace;
mod page;
mod relays;
mod salvage;
pub mod site;
pub mod site_status;
pub mod stream;

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use scree_base::{Labels, NodeId};
use scree_mesh::{Evidence, Exclusion, Survey};
use serde::Serialize;
use tokio::sync::Mutex;
use tokio_stream::{StreamExt, once};

use self::relays::Places;
use super::driver::{Driver, Role};
use super::papers::Papers;
use super::watch::{Status, Watch};
use crate::hosted::Hosted;
use crate::site::exclusions::Exclusions;

const INDEX: &str = "\
/              the live page
/status        the state of the streams, and what is wrong with them
/status?fresh  the same, once every holder of a copy at both ends has been asked
/history       rate, waits and window in each second of the last five minutes
/metrics       for Prometheus
/livez         200 unless the process is stuck
/readyz        200 while it serves clients
/leaderz       200 while clients are to come here, for a load balancer
/healthz       200 unless a stream is stalled or refusing
/relays        the relays' states, the router's view of them, and the routes in use
/relays/NAME   one relay, with the reasons
/layout        where those relays lie between the endpoints
/fleet         what each node has last said of itself. PUT calls them all now
/fleet/call    calls them, unless that was done in the last 30 s
/labels        the operator's names for the nodes
/exclusions    every exclusion so far
/evidence/ID   the file that `scree evidence verify` checks
/membership    the log that `scree publish` has put here
/offsets       of Kafka's consumer groups, on the receiver

POST /group/handover[/NAME]  passes the lead to another member
POST /group/excuse/NAME      lets a group that waits for that member go on without it
POST /group/overrule[/STOP], /group/allow-plain-clients   what `scree reinstate --at` sends
POST /intake/close, /intake/open                          what `scree drain` sends to the sender
PUT /salvage                                              what `scree salvage` sends to the sender
PUT /scan/FIRST/LAST                                      what `scree scan` sends
PUT /vouch/FIRST/LAST                                     what `scree vouch` sends

/streams/NAME/status, /history, /intake/..., /group/excuse/..., /group/overrule, /salvage, /scan/... and /vouch/... are those of one stream
";

pub struct Admin<R> {
    watch: Arc<Watch<R>>,
    hosted: Arc<Hosted>,
    driver: Arc<Driver<R>>,
    exclusions: Exclusions,
    papers: Papers,
    /// Worked out for the first viewer of each charter, by its serial, since a huge mesh takes a moment.
    places: Mutex<Option<(u64, Places)>>,
}

#[derive(Serialize)]
struct Entry {
    relay: NodeId,
    name: String,
    /// The term ends early if the relay is given another.
    key: String,
    since: u64,
    until: u64,
    evidence: String,
}

type Failure = (StatusCode, String);

impl<R: Role> Admin<R> {
    pub fn new(
        watch: Arc<Watch<R>>,
        hosted: Arc<Hosted>,
        driver: Arc<Driver<R>>,
        exclusions: Exclusions,
        papers: Papers,
    ) -> Admin<R> {
        Admin { watch, hosted, driver, exclusions, papers, places: Mutex::default() }
    }

    /// What needs `main` to be open. `mains` are that stream's own.
    pub fn routes(self, mains: Router) -> Router {
        page::routes()
            .route("/livez", get(Self::live))
            .route("/readyz", get(Self::ready))
            .route("/relays", get(Self::relays))
            .route("/relays/{name}", get(Self::relay))
            .route("/layout", get(Self::layout))
            .route("/fleet", get(Self::fleet).put(Self::call_fleet))
            .route("/fleet/call", get(Self::call_fleet))
            .route("/labels", get(Self::labels))
            .route("/exclusions", get(Self::exclusions))
            .route("/evidence/{id}", get(Self::evidence))
            .merge(group::handover_routes(self.driver.clone(), self.hosted.clone()))
            .with_state(Arc::new(self))
            .fallback_service(mains.fallback(not_found))
    }

    async fn live(State(admin): State<Arc<Self>>) -> Response {
        verdict(admin.watch.is_live(), || "One of its threads does not answer.\n".to_owned())
    }

    async fn ready(State(admin): State<Arc<Self>>) -> Response {
        verdict(admin.watch.is_ready(), || words(&admin.watch.status()))
    }

    /// One JSON list, written in parts since it has no bound.
    async fn exclusions(State(admin): State<Arc<Self>>) -> impl IntoResponse {
        let (mut separator, labels) = ("", admin.papers.labels());
        let entries = admin.exclusions.all().map(move |volume| {
            let mut part = Vec::new();
            for exclusion in volume? {
                part.extend(std::mem::replace(&mut separator, ",").bytes());
                serde_json::to_writer(&mut part, &Entry::new(&exclusion, &labels))?;
            }
            std::io::Result::Ok(part)
        });
        let list = once(Ok(b"[".into())).chain(entries).chain(once(Ok(b"]".into())));
        ([(CONTENT_TYPE, "application/json")], Body::from_stream(list))
    }

    async fn evidence(State(admin): State<Arc<Self>>, Path(id): Path<String>) -> Result<Vec<u8>, Failure> {
        Ok(admin.read_evidence(&id).await?.to_bytes())
    }

    async fn read_evidence(&self, id: &str) -> Result<Evidence, Failure> {
        match self.exclusions.evidence(id.to_owned()).await {
            Ok(Some(evidence)) => Ok(evidence),
            Ok(None) => Err((StatusCode::NOT_FOUND, format!("no evidence has the id {id:?}; see /exclusions\n"))),
            Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, format!("cannot read the evidence: {error}\n"))),
        }
    }

    fn survey(&self) -> Result<Arc<Survey>, Failure> {
        self.watch.survey().ok_or((StatusCode::SERVICE_UNAVAILABLE, "this endpoint is not in the mesh\n".to_owned()))
    }
}

impl Entry {
    fn new(exclusion: &Exclusion, labels: &Labels) -> Entry {
        Entry {
            relay: exclusion.relay,
            name: labels.name(exclusion.relay),
            key: exclusion.key.to_string(),
            since: exclusion.since_unix_s,
            until: exclusion.until_unix_s,
            evidence: format!("/evidence/{}", exclusion.id()),
        }
    }
}

async fn not_found(uri: Uri) -> (StatusCode, &'static str) {
    (StatusCode::NOT_FOUND, if uri.path().starts_with("/streams/") { "this site has no such stream\n" } else { INDEX })
}

fn verdict(holds: bool, why_not: impl FnOnce() -> String) -> Response {
    if holds { "ok\n".into_response() } else { (StatusCode::SERVICE_UNAVAILABLE, why_not()).into_response() }
}

fn words(status: &Status) -> String {
    status.summary.findings.iter().map(|finding| finding.words.clone() + "\n").collect()
}
