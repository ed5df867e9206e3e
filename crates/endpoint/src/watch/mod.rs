//! Keeps an eye on an endpoint.
//!
//! One task surveys the mesh once a second, and every viewer is served from that. So the mesh loop does the same work
//! for no viewer as for a hundred.

mod answers;
mod backups;
mod clients;
mod condition;
mod findings;
mod fleet;
mod group;
mod members;
mod membership;
mod metrics;
mod probe;
mod profiles;
mod relays;
mod roll_call;
mod spares;
mod summary;
mod verdict;
mod watched;

use std::collections::{BTreeSet, VecDeque};
use std::os::unix::net::UnixListener;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::access::Handles;
use anyhow::Result;
use scree_base::{Incarnation, NodeId};
use scree_mesh::{MeshEndpoint, Survey};
use scree_net::Handle;
use scree_node::census::{Census, Turnout};
use scree_node::checkup::{Checkup, Overview};
use scree_node::expiry::unix_s;
use scree_node::process::advice_for;
use scree_node::{Config, in_touch, reload};
use scree_stream::{Endpoint, Machine, Report, State, Store};
use serde::Serialize;
use tokio::sync::{broadcast, oneshot, watch};
use tokio::time::{MissedTickBehavior, timeout};

pub use self::answers::Answers;
use self::findings::{Ages, Facts};
pub use self::findings::{Finding, Health, UNCOPIED_EVIDENCE, critical, warning};
pub use self::group::Group;
pub use self::metrics::Families;
use self::probe::Probe;
use self::profiles::Profiles;
use self::roll_call::Roll;
use self::spares::DisjointPaths;
use self::summary::Routing;
pub use self::summary::{Second, StreamSummary, Summary};
use self::verdict::Evidence;
pub use self::verdict::VERDICT_WAIT_MAX;
pub use self::watched::{Claim, Look, Watched};
use super::driver::{Driver, Role};
use super::kafka::Crowding;
use super::lag::Arrivals;
use super::leadership::Lead;
use super::papers::Papers;
use crate::folders::data::anchor_path;
use crate::folders::shown_stop::ShownStop;
use crate::gauge::{Waits, Window};
use crate::site::exclusions::Exclusions;
use crate::site::peers::{Answer, Peers};

/// One point of the history.
const SAMPLE_GAP: Duration = Duration::from_secs(1);
/// Five minutes. The longer past is for Prometheus to keep.
const HISTORY_SECONDS_MAX: usize = 300;
/// A sample needs an answer from each thread that moves messages, so without one for this long the process is stuck.
const SAMPLE_AGE_MAX: Duration = Duration::from_secs(10);
/// Of the members, that wait to be looked at. One that is dropped is asked for again.
const ANSWERS_MAX: usize = 64;

pub struct Watch<R> {
    pub shown_stop: ShownStop,
    node: NodeId,
    papers: Papers,
    reloader: reload::Handle,
    driver: Arc<Driver<R>>,
    lead: watch::Receiver<Lead>,
    exclusions: Exclusions,
    probe: Probe,
    has_fast_router: bool,
    /// Its name, unless it is `main`.
    further_stream: Option<String>,
    readers: BTreeSet<String>,
    drops_unconfirmed: bool,
    census: tokio::sync::Mutex<Census>,
    /// The leading sender's.
    checkup: tokio::sync::Mutex<Option<Checkup>>,
    kafka: Option<scree_node::KafkaConfig>,
    reader_lag_s_max: u64,
    kafka_crowding: Crowding,
    samples: Mutex<Samples>,
    peers: Option<Arc<Peers>>,
    /// A member's, until the watch runs.
    backups: Mutex<Option<UnixListener>>,
    answers: broadcast::Sender<(u64, Answer)>,
    /// The last that was gathered. It is locked while the next is.
    evidence: tokio::sync::Mutex<Option<Evidence>>,
}

struct Samples {
    taken_at: Instant,
    /// The thread that was last asked for a sign of life.
    awaited: &'static str,
    /// Since when every survey has found the far site in touch, and also in possession of all that this stream has sent.
    heard_since: Option<Instant>,
    delivered_since: Option<Instant>,
    far_incarnation: Option<Incarnation>,
    /// Since when the far end has been heard, while no neighbour has answered a call.
    unanswered_since: Option<Instant>,
    report: Report,
    survey: Option<Arc<Survey>>,
    routing: Option<Routing>,
    fleet: Turnout,
    overview: Option<Overview>,
    paths: Option<DisjointPaths>,
    history: VecDeque<Second>,
    arrivals: Arrivals,
    profiles: Profiles,
    /// What the report last named as given up, and since when.
    given_up: Option<(scree_log::Spans, Instant)>,
    /// The positions that refused readers are to go back to, in words.
    places: std::collections::BTreeMap<u64, String>,
    /// Since the start.
    waits: Waits,
}

#[derive(Serialize)]
pub struct Status {
    #[serde(flatten)]
    pub summary: Summary,
    #[serde(flatten)]
    pub report: Report,
}

impl<R: Role> Watch<R> {
    pub fn new(
        papers: Papers,
        driver: Arc<Driver<R>>,
        exclusions: Exclusions,
        reloader: reload::Handle,
        kafka_crowding: Crowding,
        store: Store,
        config: &Config,
    ) -> Result<Arc<Watch<R>>> {
        let (endpoint, anchor) = (config.endpoint()?, anchor_path(config)?);
        let samples = Mutex::new(Samples {
            taken_at: Instant::now(),
            awaited: "watch",
            heard_since: None,
            delivered_since: None,
            far_incarnation: None,
            unanswered_since: None,
            report: Report::default(),
            survey: None,
            routing: None,
            fleet: Turnout::default(),
            overview: None,
            paths: None,
            history: VecDeque::new(),
            arrivals: Arrivals::default(),
            profiles: Profiles::default(),
            given_up: None,
            places: Default::default(),
            waits: Waits::default(),
        });
        let (noted, peers) = (papers.clone(), driver.inspect(|role, _| role.leadership().peers.clone()));
        let backups = peers.as_ref().map(|_| in_touch::listen(&endpoint.data)).transpose();
        let backups = backups.inspect_err(|error| tracing::warn!("a backup cannot ask how this member is: {error}"));
        Ok(Arc::new(Watch {
            shown_stop: ShownStop::open(config)?,
            readers: endpoint.stream.readers.iter().cloned().collect(),
            drops_unconfirmed: endpoint.stream.drop_unconfirmed,
            kafka: endpoint.kafka.clone(),
            reader_lag_s_max: endpoint.stream.reader_lag_seconds,
            kafka_crowding,
            node: papers.charter().node,
            papers,
            lead: driver.inspect(|role, _| role.leadership().subscribe()),
            peers,
            backups: backups.unwrap_or_default().into(),
            answers: broadcast::Sender::new(ANSWERS_MAX),
            evidence: None.into(),
            driver,
            exclusions,
            probe: Probe::start(store, endpoint.data.clone(), Some(anchor), move || noted.note_again())?,
            has_fast_router: endpoint.mesh.fast_router,
            further_stream: endpoint.stream.declaration.as_ref().map(|it| it.name.clone()),
            census: Census::new(reloader.clone()).into(),
            checkup: None.into(),
            reloader,
            samples,
        }))
    }

    pub async fn run(self: Arc<Self>, mesh_endpoint: Handle<MeshEndpoint>, clients: Handles) {
        tokio::spawn(self.clone().take_census());
        if self.node.end() == NodeId::SENDER {
            tokio::spawn(self.clone().count_paths(mesh_endpoint.clone()));
            tokio::spawn(self.clone().check_relays(mesh_endpoint.clone()));
        }
        self.run_for_stream(mesh_endpoint, clients).await;
    }

    /// The part that each stream needs for itself.
    pub async fn run_for_stream(self: Arc<Self>, mesh_endpoint: Handle<MeshEndpoint>, clients: Handles) {
        tokio::spawn(self.clone().answer_far_end());
        if let Some(listener) = self.backups.lock().expect("nothing panics under this lock").take() {
            tokio::spawn(self.clone().answer_backups(listener));
        }
        let watch = self.clone();
        tokio::spawn(async move { watch.shown_stop.keep_file().await });
        let mut ticks = tokio::time::interval(SAMPLE_GAP);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut findings = Vec::new();
        let mut announce = || {
            let Status { summary, .. } = self.status();
            let before = std::mem::replace(&mut findings, summary.findings);
            log_changes(&before, &findings);
        };
        loop {
            ticks.tick().await;
            let mut round = pin!(self.go_round(&mesh_endpoint, &clients));
            while timeout(SAMPLE_GAP, &mut round).await.is_err() {
                announce();
            }
            announce();
        }
    }

    /// Asks nobody, and so goes by what the other holders of a copy have last said.
    pub fn status(&self) -> Status {
        self.status_by(&self.last_roll())
    }

    /// The stream's part is read afresh, which takes its lock for about as long as one submission does.
    fn status_by(&self, roll: &Roll) -> Status {
        let (mut report, window) = self.read_stream();
        let group = self.group_report().map(|report| Group::new(self.node, report, roll, window.is_none()));
        let [commit_s, chore_s, read_s] = self.driver.job_ages().map(|age| age.as_secs_f64());
        let intake_closed = self.driver.inspect(|role, _| self.papers.intake.is_closed(&role.leadership().seated));
        let readers = self.reader_lags(&report);
        let (refused_plain_client, given_up) = (self.refused_plain_client(&report), self.given_up(&report));
        let unanswered =
            self.driver.inspect(|role, now| Some(now - role.leadership().seated.leader()?.unanswered_since()?));
        let probe = self.probe.read();
        let [sample_s, probe_s] = [self.samples().taken_at, probe.taken_at].map(|at| at.elapsed().as_secs_f64());
        let (first_expiry, samples) = (self.papers.first_expiry(), self.samples());
        let delivered_s = samples.delivered_since.map(|since| (samples.taken_at - since).as_secs_f64());
        let heard = samples.heard_since.map(|since| samples.taken_at - since);
        let unanswered_s = unanswered.min(heard).unwrap_or_default().as_secs_f64();
        let disjoint_paths = samples.paths.filter(|_| samples.survey.is_some());
        let cases = self.exclusions.case_counts();
        let findings = Facts {
            site: self.node.end(),
            report: &report,
            group: group.as_ref().map(|group| (self.node, group)),
            first_expiry: &first_expiry,
            window: window.as_ref(),
            survey: samples.survey.as_deref(),
            disjoint_paths,
            ages: Ages { sample_s, commit_s, chore_s, read_s, probe_s, delivered_s, unanswered_s },
            probe_failure: probe.failure.as_deref(),
            has_anchor_moved: probe.has_anchor_moved,
            has_uncopied_evidence: self.further_stream.is_none() && cases.copied < cases.listed,
            disk_free_bytes: probe.free_bytes.into_iter().chain(probe.anchor_free_bytes).min(),
            awaited: samples.awaited,
            has_fast_router: self.has_fast_router,
            closed_intake: intake_closed.then(clients::closed_intake),
            refused_readers: clients::refused(&report, &samples.places),
            refused_plain_client,
            refused_kafka_client: self.refused_kafka_client(),
            given_up,
            lagging_readers: clients::lagging(&readers, self.reader_lag_s_max),
        }
        .findings();
        let mut findings = self.with_membership(findings, samples.unanswered_since);
        let mesh = samples.overview.clone().filter(|_| samples.survey.is_some());
        findings.extend(mesh.iter().flat_map(relays::findings));
        if let Some(name) = &self.further_stream {
            let all_words = findings.iter_mut().map(|it| &mut it.words).chain(&mut report.detail);
            all_words.for_each(|words| *words = advice_for(name, words));
        }
        let carrying = samples.routing.iter().flat_map(|routing| routing.lanes.concat());
        let troubled = mesh.iter().flat_map(|mesh| &mesh.troubled).map(|row| row.relay);
        let receiver = if window.is_some() { self.node.end().far_end() } else { Some(self.node) };
        let is_far_end_group = samples.survey.as_ref().is_some_and(|it| it.is_far_end_group);
        let is_single = |node| match node == self.node {
            true => self.peers.is_none(),
            false => !is_far_end_group || !self.papers.charter().is_group(node),
        };
        let is_receiver_single = receiver.is_some_and(is_single);
        let summary = Summary {
            single_copy: Some(report.only_at_receiver.clone()).filter(|_| is_receiver_single).unwrap_or_default(),
            node: self.node,
            health: findings.first().map_or(Health::Ok, |finding| finding.health),
            findings,
            fresh: false,
            group,
            last_second: samples.history.back().copied().unwrap_or_default(),
            window,
            intake_closed,
            cases,
            readers,
            routing: samples.routing.clone(),
            labels: self.papers.labels().only(carrying.chain(troubled)),
            mesh,
            disjoint_paths,
            fleet: samples.fleet,
            disk_free_bytes: probe.free_bytes,
            charter_serial: self.papers.charter().edition.serial,
            first_expiry,
            streams: Default::default(),
            main_health: None,
        };
        Status { summary, report }
    }

    pub fn is_of_main(&self) -> bool {
        self.further_stream.is_none()
    }

    pub fn survey(&self) -> Option<Arc<Survey>> {
        self.samples().survey.clone()
    }

    /// Oldest first.
    pub fn history(&self) -> Vec<Second> {
        self.samples().history.iter().copied().collect()
    }

    pub fn is_live(&self) -> bool {
        self.samples().taken_at.elapsed() < SAMPLE_AGE_MAX
    }

    /// It serves clients. A sender does so during a stall too, until its window is full.
    pub fn is_ready(&self) -> bool {
        self.driver.inspect(|role, _| role.leadership().report());
        self.is_live() && self.lead.borrow().is_running
    }

    /// Takes a sample once each thread has answered, so that the sample's age tells of any that hangs.
    async fn go_round(&self, mesh_endpoint: &Handle<MeshEndpoint>, Handles(clients): &Handles) {
        self.samples().awaited = "stream";
        self.driver.echo().await;
        self.samples().awaited = "clients";
        for thread in clients.iter() {
            thread.spawn(async {}).await.ok();
        }
        self.samples().awaited = "mesh";
        let (reply, survey) = oneshot::channel();
        let port = self.driver.port();
        mesh_endpoint.call(move |it, now| {
            reply.send((it.is_leading().then(|| it.survey(now)), port.is_delivered(it), it.far_incarnation())).ok();
        });
        let (survey, is_delivered, far_incarnation) = survey.await.unwrap_or_default();
        self.samples().awaited = "watch";
        // The far site may have come back without this stream.
        if std::mem::replace(&mut self.samples().far_incarnation, far_incarnation) != far_incarnation {
            self.driver.drive(|role, now| role.leadership().seated.leader_mut().map(|it| it.ask_far_end(now)));
        }
        self.sample(survey, is_delivered);
    }

    fn sample(&self, survey: Option<Survey>, is_delivered: bool) {
        let mut waits = Waits::default();
        self.driver.inspect(|role, _| role.gauge().map(|gauge| gauge.swap_waits(&mut waits)));
        self.note_committed();
        let is_disk_dead = self.fitness() == scree_group::Fitness::Unwritable;
        self.driver.drive(|role, _| role.machine().set_disk_dead(is_disk_dead));
        let (report, window) = self.read_stream();
        let mut samples = self.samples();
        let is_heard = survey.as_ref().is_some_and(findings::is_heard);
        samples.heard_since = is_heard.then(|| samples.heard_since.unwrap_or_else(Instant::now));
        samples.delivered_since =
            (is_heard && is_delivered).then(|| samples.delivered_since.unwrap_or_else(Instant::now));
        samples.routing = survey.as_ref().map(Routing::from);
        let is_unanswered = is_heard && self.reloader.is_unanswered();
        samples.unanswered_since = is_unanswered.then(|| samples.unanswered_since.unwrap_or_else(Instant::now));
        samples.survey = survey.map(Arc::new);
        samples.add_second(report, window.as_ref(), &waits);
    }

    fn read_stream(&self) -> (Report, Option<Window>) {
        self.driver.inspect(|role, now| {
            let report = role.leadership().report();
            (report, role.gauge().map(|gauge| gauge.read(now)))
        })
    }

    fn group_report(&self) -> Option<scree_group::Report> {
        self.driver.inspect(|role, _| role.leadership().seated.member().map(|member| member.report()))
    }

    fn leads(&self) -> bool {
        self.lead.borrow().term.is_some()
    }

    fn samples(&self) -> MutexGuard<'_, Samples> {
        self.samples.lock().expect("nothing panics under this lock")
    }
}

impl Samples {
    fn add_second(&mut self, report: Report, window: Option<&Window>, waits: &Waits) {
        let span_s = std::mem::replace(&mut self.taken_at, Instant::now()).elapsed().as_secs_f64();
        // While an endpoint catches up or follows, its positions leap to where the stream already was.
        let rate = |position: fn(&Report) -> u64| match (self.report.state, report.state) {
            (State::CatchingUp, _) | (_, State::Following) => 0.0,
            _ => (position(&report).saturating_sub(position(&self.report)) as f64 / span_s).round(),
        };
        let second = Second {
            unix_s: unix_s(),
            accepted_per_s: rate(|report| report.synced_through),
            saved_per_s: rate(|report| report.saved_through),
            wait_p50_ms: waits.quantile_ms(0.5),
            wait_p99_ms: waits.quantile_ms(0.99),
            oldest_s: window.map_or(0.0, |window| window.oldest_s),
            window_share: window.map_or(0.0, Window::share),
        };
        if self.history.len() == HISTORY_SECONDS_MAX {
            self.history.pop_front();
        }
        self.history.push_back(second);
        self.waits.0 += &waits.0;
        self.report = report;
    }
}

fn log_changes(before: &[Finding], after: &[Finding]) {
    let lacks = |list: &[Finding], finding: &Finding| list.iter().all(|other| other.reason != finding.reason);
    for Finding { reason, .. } in before.iter().filter(|finding| lacks(after, finding)) {
        tracing::info!(reason, "resolved");
    }
    for Finding { reason, health, words } in after.iter().filter(|finding| lacks(before, finding)) {
        match health {
            Health::Critical => tracing::error!(reason, "{words}"),
            Health::Warning | Health::Ok => tracing::warn!(reason, "{words}"),
        }
    }
}
