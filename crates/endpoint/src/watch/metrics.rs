//! `/metrics`. No label names a relay or a producer, so the number of series does not grow with either. Of providers and
//! regions it has those that the status lists.

use itertools::Itertools;
use prometheus::TextEncoder;
use prometheus::proto::{Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType};
use scree_mesh::{Survey, Traffic};
use scree_node::checkup::{Overview, State};

use super::group::Group;
use super::summary::Routing;
use super::{Health, Status, Summary};
use crate::gauge::{REFUSAL_NAMES, Waits, Window};

/// Finest around the waits of a working mesh.
const WAIT_BUCKETS_MS: [u64; 19] =
    [2, 5, 10, 20, 30, 40, 50, 60, 80, 100, 125, 150, 200, 300, 500, 1000, 3000, 10_000, 60_000];

/// A series without the label `stream` is `main`'s, or the whole site's.
#[derive(Default)]
pub struct Families {
    all: Vec<MetricFamily>,
    /// That is being added, unless it is `main`.
    stream: Option<String>,
}

impl Families {
    pub fn begin_stream(&mut self, name: &str) {
        self.stream = Some(name.to_owned());
    }

    pub fn add(&mut self, status: &Status, survey: Option<&Survey>, waits: &Waits, exclusions: usize) {
        self.add_stream(status);
        if let Some(window) = &status.summary.window {
            self.add_window(window);
            self.add_waits(waits);
        }
        if self.stream.is_none() {
            self.add_site(&status.summary, survey, exclusions);
        }
    }

    pub fn add_health(&mut self, health: Health) {
        self.one("health", "0 is ok, 1 a warning and 2 critical.", f64::from(health as u8));
    }

    pub fn encode(&self) -> String {
        TextEncoder.encode_to_string(&self.all).expect("every family has a name and a sample")
    }

    fn add_site(&mut self, summary: &Summary, survey: Option<&Survey>, exclusions: usize) {
        let nodes = [("answering", summary.fleet.answering as f64), ("silent", summary.fleet.silent as f64)];
        self.each("nodes", "By their last roll call. A corrupt relay can answer too.", "state", nodes);
        self.one("charter_serial", "Of the charter in force.", summary.charter_serial as f64);
        self.one(
            "expiry_timestamp_seconds",
            "When the first charter or certificate runs out.",
            summary.first_expiry.unix_s as f64,
        );
        let answers = summary.answers();
        self.one("can_send", "1 unless messages are refused, or cannot be saved.", answers.send.is_good.into());
        let help = "1 unless this end knows of a copy, a member or spare paths that are missing or in doubt.";
        self.one("redundancy_intact", help, answers.redundancy.is_good.into());
        if let Some(mesh) = &summary.mesh {
            self.add_mesh(mesh);
        }
        if let Some(group) = &summary.group {
            self.add_group(group, group.leader == Some(summary.node));
        }
        if summary.window.is_some() {
            self.one("exclusions_total", "Terms of exclusion handed out.", exclusions as f64);
            let paths = summary.disjoint_paths.map_or(f64::NAN, |paths| paths.count as f64);
            self.one("disjoint_paths", "That lately worked and share no relay, up to 8. NaN if unknown.", paths);
            let suspected = summary.routing.as_ref().map_or(0, |routing| routing.suspected.len());
            self.one("suspected_relays", "Those that drops point to, on no other relay's word.", suspected as f64);
            let sets = summary.routing.as_ref().map_or(0, |routing| routing.suspected_sets.len());
            self.one("suspected_sets", "Sets of relays of which one drops packets, or lies about drops.", sets as f64);
        }
        if let Some((survey, routing)) = survey.zip(summary.routing.as_ref()) {
            self.add_routing(survey, routing);
            self.add_traffic(survey.traffic);
        }
    }

    fn add_stream(&mut self, Status { summary, report }: &Status) {
        self.add_health(summary.health);
        // Several streams may have the same reason, and the gravest is first.
        let findings = summary.findings.iter().unique_by(|finding| &finding.reason);
        let findings = findings.map(|finding| (finding.reason.as_str(), f64::from(finding.health as u8)));
        self.each("finding", "What is wrong now, with its health as the value.", "reason", findings);
        self.one("synced_position", "The last position on this endpoint's disk.", report.synced_through as f64);
        self.one("saved_position", "The last position that the receiver has signed for.", report.saved_through as f64);
        if let Some(position) = report.confirmed_through {
            self.one("confirmed_position", "The last position that all named readers have confirmed.", position as f64);
        }
        let readers = || summary.readers.iter().filter_map(|reader| Some((reader.name.as_deref()?, reader)));
        let lags = readers().map(|(name, reader)| (name, reader.lag_messages as f64));
        self.each("reader_lag_messages", "Saved, and not yet confirmed by this reader.", "reader", lags);
        let ages = readers().filter_map(|(name, reader)| Some((name, reader.lag_s?)));
        self.each("reader_lag_seconds", "How long the first of those has waited.", "reader", ages);
        self.one(
            "refused_readers",
            "Named readers that are refused until an operator steps in.",
            report.refused_readers.into(),
        );
        self.one("missing_messages", "Saved, and damaged or absent on this disk.", report.missing.positions() as f64);
        self.one("lost_messages", "Saved, meant to be kept, and on neither disk.", report.lost_messages as f64);
        self.one(
            "unsaved_lost_messages",
            "Written before this start and never saved, and gone from the sender's folder.",
            report.unsaved_lost.positions() as f64,
        );
        self.one(
            "rolled_back_messages",
            "Written before this start, and gone since both folders went back. They may have been saved and read.",
            report.rolled_back.positions() as f64,
        );
        self.one("producers", "Names that the stream remembers.", report.producers as f64);
        self.one("permanent_producers", "Names that can never be forgotten.", report.permanent_producers as f64);
        self.one("log_bytes", "The size of the log.", report.log_bytes as f64);
        self.one("bytes_without_parity", "Of the log, where rot needs a backfill.", report.bytes_without_parity as f64);
        self.one("mended_files_total", "Damaged log files that were mended from parity.", report.mended_files as f64);
        self.one("refilled_bytes_total", "Copied from the other endpoint's log.", report.refilled_bytes as f64);
        if let Some(bytes) = summary.disk_free_bytes {
            self.one("disk_free_bytes", "Room left where the log is kept.", bytes as f64);
        }
    }

    fn add_group(&mut self, group: &Group, leads: bool) {
        self.one("group_leader", "1 at the member that leads.", f64::from(leads));
        self.one("group_term", "Rises with each election.", group.term as f64);
        self.one(
            "group_may_fail",
            "Members that may yet fail or restart before the group waits.",
            group.may_fail as f64,
        );
        let names: Vec<String> = group.members.iter().map(|member| member.name.to_string()).collect();
        let members = || names.iter().map(String::as_str).zip(&group.members);
        let current = members().map(|(name, member)| (name, f64::from(member.state.is_current())));
        self.each("member_current", "1 if it counts towards a majority.", "member", current);
        let awaited = members().map(|(name, member)| (name, f64::from(group.waits_for.contains(&member.name))));
        self.each("member_awaited", "1 if no leader can be elected without it.", "member", awaited);
        let lags = members().filter_map(|(name, member)| Some((name, member.lag_messages? as f64)));
        self.each("member_lag_messages", "Committed, and not yet on its disk.", "member", lags);
        let missing = members().filter_map(|(name, member)| Some((name, member.missing_messages? as f64)));
        self.each("member_missing_messages", "Older ones that it has yet to be backfilled with.", "member", missing);
    }

    fn add_mesh(&mut self, mesh: &Overview) {
        let states = mesh.relays.by_state().map(|(state, count)| (state.name(), count as f64));
        self.each("relay_states", "All relays, by what the sender's checks show.", "state", states);
        for (kind, rows) in [("provider", &mesh.providers), ("region", &mesh.regions)] {
            let down = rows.iter().map(|row| (row.name.as_str(), f64::from(row.state == State::Down)));
            self.each(&format!("{kind}_down"), "1 if three quarters of its relays do not answer.", kind, down);
            let failed = rows.iter().map(|row| (row.name.as_str(), row.failed_checks as f64 / row.checks as f64));
            let help = "The share of the last minute's checks that were lost or late there. NaN if there were none.";
            self.each(&format!("{kind}_failed_checks_ratio"), help, kind, failed);
            let counts = rows.iter().flat_map(|row| {
                let count = |(state, count): (State, usize)| {
                    labelled(&[(kind, &row.name), ("state", state.name())], count as f64)
                };
                row.relays.by_state().map(count)
            });
            self.push(&format!("{kind}_relays"), "Its relays, by their state.", MetricType::GAUGE, counts.collect());
        }
    }

    fn add_window(&mut self, window: &Window) {
        self.one("unsaved_messages", "Taken from producers and not yet saved.", window.messages as f64);
        self.one("window_used_ratio", "By count or by size, whichever is more.", window.share());
        self.one("oldest_unsaved_seconds", "How long the oldest unsaved message has waited.", window.oldest_s);
        let refusals = REFUSAL_NAMES.iter().zip(window.refusal_counts).map(|(&(_, name), count)| (name, count as f64));
        self.each("refusals_total", "Requests that were refused.", "reason", refusals);
    }

    fn add_waits(&mut self, Waits(waits_us): &Waits) {
        let bucket = |ms: u64| {
            let mut bucket = Bucket::default();
            bucket.set_upper_bound(ms as f64 / 1e3);
            bucket.set_cumulative_count(waits_us.count_between(0, ms * 1000));
            bucket
        };
        let (mut histogram, mut metric) = (Histogram::default(), Metric::default());
        histogram.set_bucket(WAIT_BUCKETS_MS.map(bucket).into());
        histogram.set_sample_count(waits_us.len());
        histogram.set_sample_sum(waits_us.mean() * waits_us.len() as f64 / 1e6);
        metric.set_histogram(histogram);
        self.push(
            "wait_seconds",
            "From a message's submission until it is saved.",
            MetricType::HISTOGRAM,
            vec![metric],
        );
    }

    fn add_routing(&mut self, survey: &Survey, routing: &Routing) {
        self.one("far_end_silence_seconds", "Since the other endpoint was last heard.", survey.silence_s.into());
        self.one("round_trip_seconds", "Across the mesh, smoothed.", f64::from(routing.rtt_ms) / 1e3);
        self.one("lanes", "Paths that the latest data took.", routing.lanes.len() as f64);
        self.one("copies", "Lanes that each block is spread over. It rises under attack.", routing.copies as f64);
        let Routing { trusted, avoided, excluded, on_parole, .. } = *routing;
        let relays = [("trusted", trusted), ("avoided", avoided), ("excluded", excluded), ("on_parole", on_parole)];
        self.each(
            "relays",
            "Those that have been tried.",
            "standing",
            relays.map(|(name, count)| (name, count as f64)),
        );
    }

    fn add_traffic(&mut self, traffic: Traffic) {
        let Traffic { data, data_lost, resends, probes, scouts, trials, floods, audits, guaranteed } = traffic;
        let roles = [
            ("data", data),
            ("probe", probes),
            ("scout", scouts),
            ("trial", trials),
            ("flood", floods),
            ("audit", audits),
            ("guarantee", guaranteed),
        ];
        self.each("packets_total", "Sent into the mesh.", "role", roles.map(|(role, count)| (role, count as f64)));
        self.one(
            "lost_packets_total",
            "Packets of data that were lost. Parity may have made up for them.",
            data_lost as f64,
        );
        self.one("resends_total", "Times that data had to be sent again.", resends as f64);
    }

    fn one(&mut self, name: &str, help: &str, value: f64) {
        self.push(name, help, kind_of(name), vec![sample(value)]);
    }

    fn each<'a>(&mut self, name: &str, help: &str, label: &str, values: impl IntoIterator<Item = (&'a str, f64)>) {
        let metrics = values.into_iter().map(|(text, value)| labelled(&[(label, text)], value));
        self.push(name, help, kind_of(name), metrics.collect());
    }

    fn push(&mut self, name: &str, help: &str, kind: MetricType, metrics: Vec<Metric>) {
        let name = format!("scree_{name}");
        for mut metric in metrics {
            let stream = self.stream.iter().map(|stream| pair("stream", stream));
            let labels = metric.take_label().into_iter().chain(stream).collect();
            metric.set_label(labels);
            let index = self.all.iter().position(|family| family.name() == name).unwrap_or_else(|| {
                let mut family = MetricFamily::default();
                family.set_name(name.clone());
                family.set_help(help.to_owned());
                family.set_field_type(kind);
                self.all.push(family);
                self.all.len() - 1
            });
            self.all[index].mut_metric().push(metric);
        }
    }
}

fn labelled(labels: &[(&str, &str)], value: f64) -> Metric {
    let mut metric = sample(value);
    metric.set_label(labels.iter().map(|&(label, text)| pair(label, text)).collect());
    metric
}

fn pair(label: &str, text: &str) -> LabelPair {
    let mut pair = LabelPair::default();
    pair.set_name(label.to_owned());
    pair.set_value(text.to_owned());
    pair
}

fn kind_of(name: &str) -> MetricType {
    if name.ends_with("_total") { MetricType::COUNTER } else { MetricType::GAUGE }
}

/// Holds the value as both kinds. The encoder reads the one that the family has.
fn sample(value: f64) -> Metric {
    let (mut counter, mut gauge, mut metric) = (Counter::default(), Gauge::default(), Metric::default());
    counter.set_value(value);
    gauge.set_value(value);
    metric.set_counter(counter);
    metric.set_gauge(gauge);
    metric
}
