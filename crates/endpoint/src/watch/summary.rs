//! What `/status` adds to the stream's own report.

use std::collections::{BTreeMap, BTreeSet};

use scree_base::{Labels, NodeId};
use scree_log::Spans;
use scree_mesh::mode::Layer;
use scree_mesh::{Standing, Survey};
use scree_node::census::Turnout;
use scree_node::checkup::Overview;
use scree_node::expiry::Expiry;
use scree_node::process::printable;
use scree_stream::Report;
use serde::{Deserialize, Serialize};

use super::findings::{Finding, Health};
use super::group::Group;
use super::spares::DisjointPaths;
use crate::gauge::Window;
use crate::lag::ReaderLag;
use crate::papers::Papers;
use crate::site::exclusions::CaseCounts;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub node: NodeId,
    /// That of the first finding.
    pub health: Health,
    pub findings: Vec<Finding>,
    /// Every holder of a copy was asked for this status. Otherwise it is what had been heard before.
    #[serde(default)]
    pub fresh: bool,
    /// As this member sees it. A lone end has none.
    pub group: Option<Group>,
    pub last_second: Second,
    /// The sender's.
    pub window: Option<Window>,
    /// By `scree drain`.
    pub intake_closed: bool,
    /// The exclusions of relays.
    #[serde(default)]
    pub cases: CaseCounts,
    pub readers: Vec<ReaderLag>,
    /// As of the last second. Absent at a follower, and while the mesh loop does not run.
    pub routing: Option<Routing>,
    /// The leading sender's.
    pub mesh: Option<Overview>,
    /// Of the relays on its lanes, and of those in trouble.
    #[serde(default)]
    pub labels: Labels,
    /// The leading sender's, while the fast router sends.
    pub disjoint_paths: Option<DisjointPaths>,
    #[serde(default)]
    pub fleet: Turnout,
    pub disk_free_bytes: Option<u64>,
    /// Positions that one disk alone has by design: a single receiver's, which keeps more than the sender.
    #[serde(default)]
    pub single_copy: Spans,
    pub charter_serial: u64,
    /// Of the charter, the endpoint's TLS certificates and those of the clients that are connected.
    pub first_expiry: Expiry,
    /// Those beside `main`. Their findings are among the site's, and all else above is of `main`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub streams: BTreeMap<String, StreamSummary>,
    /// Of `main` alone, if there are others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub main_health: Option<Health>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamSummary {
    pub health: Health,
    /// Absent while it is not open.
    pub state: Option<scree_stream::State>,
    /// In a group. It is served only while that is the site's leader too.
    #[serde(default)]
    pub leader: Option<NodeId>,
    #[serde(default)]
    pub stop_id: Option<String>,
    pub synced_through: u64,
    pub saved_through: u64,
    pub log_bytes: u64,
    pub last_second: Second,
    /// If this site sends it.
    pub window: Option<Window>,
    pub intake_closed: bool,
    #[serde(default)]
    pub single_copy: Spans,
    /// All that the stream says of itself.
    #[serde(default)]
    pub report: Report,
}

/// One point of the history. Only the sender knows the waits, and only if something was saved.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub unix_s: u64,
    pub accepted_per_s: f64,
    pub saved_per_s: f64,
    pub wait_p50_ms: Option<f64>,
    pub wait_p99_ms: Option<f64>,
    pub oldest_s: f64,
    pub window_share: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Routing {
    /// The one that is sending.
    pub layer: Layer,
    pub rtt_ms: f32,
    pub copies: usize,
    /// The relays that carry the stream, lane by lane.
    pub lanes: Vec<Vec<NodeId>>,
    pub trusted: usize,
    pub avoided: usize,
    pub excluded: usize,
    pub on_parole: usize,
    /// Of dropping packets. Each is also among the avoided, the excluded or those on parole.
    #[serde(default)]
    pub suspected: Vec<NodeId>,
    /// In each, some relay drops packets or lies about drops, and the reports cannot tell which.
    #[serde(default)]
    pub suspected_sets: Vec<Vec<NodeId>>,
}

impl Summary {
    /// In words, of each stream that has any.
    pub fn single_copies(&self) -> impl Iterator<Item = String> {
        let further = self.streams.iter().map(|(name, it)| (format!(" of {}", printable(name)), &it.single_copy));
        let all = [(String::new(), &self.single_copy)].into_iter().chain(further);
        all.filter_map(|(of_stream, spans)| Some(format!("positions {}{of_stream}", spans.hull()?)))
    }

    /// After those that are as grave, unless one has its reason.
    pub fn add(&mut self, finding: Finding) {
        if self.findings.iter().all(|known| known.reason != finding.reason) {
            self.insert(finding);
        }
    }

    pub fn insert(&mut self, finding: Finding) {
        self.health = self.health.max(finding.health);
        self.findings.insert(self.findings.partition_point(|known| known.health >= finding.health), finding);
    }
}

impl super::Status {
    /// For a site whose `main` is not open. A member then knows of no leader.
    pub(crate) fn not_open(papers: &Papers, finding: Finding, fresh: bool) -> super::Status {
        let charter = papers.charter();
        let summary = Summary {
            node: charter.node,
            health: finding.health,
            findings: vec![finding],
            fresh,
            group: charter.is_group(charter.node).then(Group::default),
            last_second: Second::default(),
            window: None,
            intake_closed: false,
            cases: CaseCounts::default(),
            readers: Vec::new(),
            routing: None,
            mesh: None,
            labels: Labels::default(),
            disjoint_paths: None,
            fleet: Turnout::default(),
            disk_free_bytes: None,
            single_copy: Spans::default(),
            charter_serial: charter.edition.serial,
            first_expiry: papers.first_expiry(),
            streams: BTreeMap::new(),
            main_health: None,
        };
        super::Status { summary, report: Report::default() }
    }
}

impl StreamSummary {
    pub fn not_open() -> StreamSummary {
        let (state, synced_through, saved_through, log_bytes, last_second, window, intake_closed) = Default::default();
        let (health, leader, stop_id) = (Health::Critical, None, None);
        StreamSummary {
            health,
            state,
            leader,
            stop_id,
            synced_through,
            saved_through,
            log_bytes,
            last_second,
            window,
            intake_closed,
            single_copy: Spans::default(),
            report: Report::default(),
        }
    }
}

impl From<super::Status> for StreamSummary {
    fn from(super::Status { summary, report }: super::Status) -> StreamSummary {
        let Summary { health, last_second, window, intake_closed, group, single_copy, .. } = summary;
        let Report { state, stop_id, synced_through, saved_through, log_bytes, .. } = report;
        let (state, leader) = (Some(state), group.and_then(|group| group.leader));
        let stop_id = stop_id.map(|id| id.to_string());
        StreamSummary {
            health,
            state,
            leader,
            stop_id,
            synced_through,
            saved_through,
            log_bytes,
            last_second,
            window,
            intake_closed,
            single_copy,
            report,
        }
    }
}

impl From<&Survey> for Routing {
    fn from(survey: &Survey) -> Routing {
        let count = |standing| survey.relays.iter().filter(|relay| relay.standing == standing).count();
        let sets = BTreeSet::from_iter(survey.relays.iter().map(|it| &it.suspected_set).filter(|it| !it.is_empty()));
        Routing {
            layer: survey.layer,
            rtt_ms: survey.rtt_ms,
            copies: survey.copies,
            lanes: survey.lanes.clone(),
            trusted: count(Standing::Trusted),
            avoided: count(Standing::Avoided),
            excluded: count(Standing::Excluded),
            on_parole: count(Standing::OnParole),
            suspected: survey.relays.iter().filter(|it| it.suspected).map(|it| it.relay).collect(),
            suspected_sets: sets.into_iter().cloned().collect(),
        }
    }
}
