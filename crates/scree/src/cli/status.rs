//! `scree status`

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use itertools::Itertools;
use scree_base::NodeId;
use scree_endpoint::{Answers, Finding, Health, StreamSummary, Summary, warning};
use scree_node::process::printable;
use serde_json::{Value, json};

use super::admin::{self, Admins, Answer, OtherVersion, Poll};
use super::scope::stream_name;

/// Follows the three values of [`Health`].
const UNKNOWN: u8 = 3;
/// `--json` has them all.
const NAMES_SHOWN_MAX: usize = 12;
/// For a member that its leader does not hear. It is mostly down, and its fault is known already.
const ABSENT_WAIT_MAX: Duration = Duration::from_secs(1);
/// What such a member finds whatever keeps it away.
const OF_ANY_ABSENT: [&str; 3] = ["no_leader", "group_waits", "catching_up"];

#[derive(clap::Args)]
#[command(
    after_help = "Exits 0 if all is well, 1 on a warning, 2 if critical, and 3 if the endpoint does not answer. \
    All is well only if every machine that holds a copy, at both ends, has just said that its copy is whole."
)]
pub struct Status {
    /// Judge this stream alone. All may then be well, and a disk still have the only copy of another
    #[arg(long, value_name = "NAME", value_parser = stream_name)]
    stream: Option<String>,
    #[command(flatten)]
    admins: Admins,
    // It gains every field, in a form to parse. It is off because a person usually reads this; turn it on in scripts.
    // Nothing was measured. journal/watching.md is about the status.
    /// Print all that the endpoint says, for a program to read
    #[arg(long)]
    json: bool,
}

impl Status {
    pub fn run(mut self) -> ExitCode {
        self.admins.select(self.stream.as_deref());
        let (text, code) = match self.judge().or_else(|error| error.downcast().map(|other| self.quote(other))) {
            Ok((text, health)) => (text, health as u8),
            Err(error) if self.json => {
                let finding = json!({"reason": "unreachable", "health": "unknown", "words": format!("{error:#}.")});
                (json!({"health": "unknown", "findings": [finding]}).to_string(), UNKNOWN)
            }
            Err(error) => (format!("UNKNOWN: {error:#}."), UNKNOWN),
        };
        // A closed pipe, as in `scree status | head -1`, must not change the verdict.
        writeln!(io::stdout(), "{text}").ok();
        ExitCode::from(code)
    }

    fn judge(&self) -> Result<(String, Health)> {
        let mut poll = self.admins.poll()?;
        if let Some(leader) = poll.answers[0].status.other_leader().filter(|_| !poll.failures().is_empty()) {
            bail!("No status from {leader}, which leads");
        }
        let Answer { json, mut status, .. } = poll.answers[0].admin.ask_afresh()?;
        let (given, summary) = (status.summary.findings.len(), &mut status.summary);
        if !summary.fresh {
            summary.add(other_version(&summary.node.to_string()));
        }
        if summary.health == Health::Ok {
            poll.finish();
            doubts(&poll).into_iter().for_each(|finding| summary.add(finding));
        } else if summary.findings.iter().any(|it| it.reason == "member_absent") {
            poll.wait_for_others(ABSENT_WAIT_MAX);
            causes_of_absence(&poll, summary).into_iter().for_each(|finding| summary.add(finding));
        }
        let health = summary.health;
        let text = match self.json {
            false => status.describe(),
            true if summary.findings.len() == given => json,
            true => {
                let mut all: Value = serde_json::from_str(&json)?;
                (all["health"], all["findings"]) = (json!(health), json!(summary.findings));
                all["answers"] = json!(summary.answers());
                all.to_string()
            }
        };
        Ok((text, health))
    }

    fn quote(&self, OtherVersion { node, health, mut findings }: OtherVersion) -> (String, Health) {
        findings.push(other_version(&node));
        let health = health.max(Health::Warning);
        let json = json!({"node": node, "health": health, "findings": findings});
        (if self.json { json.to_string() } else { findings.iter().map(line).join("\n") }, health)
    }
}

fn other_version(node: &str) -> Finding {
    let words = "runs another version than this program, and so cannot confirm that every copy is whole.";
    warning("other_version", format!("{node} {words} Finish the upgrade."))
}

/// Of the other addresses in the list. One may be that of a machine that the leader no longer counts, or does not yet.
fn doubts(poll: &Poll) -> Vec<Finding> {
    let failures = poll.failures().join(" ");
    let silent = format!("{failures} Start that member, or take its address out of --at.");
    let silent = (!failures.is_empty()).then(|| warning("address_silent", silent));
    silent.into_iter().chain(unwell_members(poll, |_, _| true)).collect()
}

/// Only the leader passes on what members say, and only of those that it hears.
fn causes_of_absence(poll: &Poll, leader: &Summary) -> Option<Finding> {
    let members = || leader.group.iter().flat_map(|group| &group.members);
    unwell_members(poll, |node, finding| {
        members().any(|it| it.name == node && !it.state.is_current())
            && !OF_ANY_ABSENT.contains(&finding.reason.as_str())
            && leader.findings.iter().all(|it| it.words != finding.words)
    })
}

/// The first critical finding of each other address, among those that are `news`.
fn unwell_members(poll: &Poll, is_news: impl Fn(NodeId, &Finding) -> bool) -> Option<Finding> {
    let grave = poll.answers[1..].iter().filter_map(|answer| {
        let Summary { node, findings, .. } = &answer.status.summary;
        Some((node, findings.iter().find(|it| it.health == Health::Critical && is_news(*node, it))?))
    });
    let words = grave.map(|(node, it)| format!("Member {node} reports `{}`: {}", it.reason, it.words)).join(" ");
    (!words.is_empty()).then(|| warning("member_unwell", words))
}

fn line(finding: &Finding) -> String {
    let label = if finding.health == Health::Critical { "CRITICAL" } else { "WARNING" };
    format!("{label}: {}", printable(&finding.words))
}

impl admin::Status {
    /// The first line stands by itself, since a monitoring system may show no more.
    fn describe(&self) -> String {
        let findings = self.summary.findings.iter().map(line);
        let all_well = (self.summary.health == Health::Ok).then(|| match self.other_leader() {
            Some(leader) => format!("OK: This member follows {leader}, which says that the stream is healthy."),
            None if !self.summary.streams.is_empty() => "OK: All streams are healthy.".to_owned(),
            None => "OK: The stream is healthy.".to_owned(),
        });
        let rows = [
            self.group_rows(),
            self.stream_rows(),
            self.copy_rows(),
            self.disaster_rows(),
            self.further_rows(),
            self.mesh_rows(),
        ]
        .concat();
        let rows = rows.into_iter().map(|(label, text)| format!("{label:<8} {}", self.summary.labels.annotate(&text)));
        let Answers { send, redundancy, call } = self.summary.answers();
        let answers = [("Can I send?", send), ("Is my redundancy intact?", redundancy), ("Whom do I call?", call)]
            .map(|(question, answer)| format!("{question:<25} {}", answer.words));
        let gap = || [String::new()];
        findings
            .chain(all_well)
            .chain(gap())
            .chain(answers)
            .chain(gap())
            .chain(self.relay_rows())
            .chain(rows)
            .join("\n")
    }

    fn relay_rows(&self) -> Vec<String> {
        let Some(mesh) = &self.summary.mesh else { return Vec::new() };
        let mut rows = vec![format!("relays   {}", mesh.relays)];
        for (kind, groups) in [("provider", &mesh.providers), ("region", &mesh.regions)] {
            rows.extend(groups.iter().take(NAMES_SHOWN_MAX).map(|it| {
                let checks = format!("{} of {} checks in the last minute lost or late", it.failed_checks, it.checks);
                format!("{kind:<8} {} is {}: {}; {checks}", printable(&it.name), it.state.name(), it.relays)
            }));
        }
        for (state, relays) in &mesh.troubled.iter().chunk_by(|it| it.state) {
            let relays = relays.map(|it| it.relay).collect_vec();
            let more = if relays.len() > NAMES_SHOWN_MAX { " and more" } else { "" };
            let names = self.summary.labels.annotate(&relays.iter().take(NAMES_SHOWN_MAX).join(" "));
            rows.push(format!("{:<8} {names}{more}", state.name()));
        }
        rows
    }

    fn group_rows(&self) -> Vec<(&str, String)> {
        let Summary { node, group: Some(group), .. } = &self.summary else { return Vec::new() };
        let members = group.members.iter().map(|member| {
            let lag = member.lag_messages.map_or(String::new(), |lag| format!("; {lag} messages behind"));
            let missing = member.missing_messages.filter(|&count| count > 0);
            let missing = missing.map_or(String::new(), |count| format!(", and {count} older ones to be backfilled"));
            ("member", format!("{} {}{lag}{missing}", member.name, member.state))
        });
        let margin = format!("{} more of {} may fail, as {node} sees it", group.may_fail, group.members.len());
        [("group", margin)].into_iter().chain(members).collect()
    }

    fn stream_rows(&self) -> Vec<(&str, String)> {
        let Summary { last_second: second, window, disk_free_bytes, .. } = &self.summary;
        let mut rows =
            vec![("saved", format!("through position {}, {} a second", self.saved_through, second.saved_per_s))];
        if let Some(window) = window {
            let (count, percent, oldest_s) = (window.messages, 100.0 * window.share(), window.oldest_s);
            let unsaved = format!("{count}, {percent:.0}% of the window; the oldest has waited {oldest_s:.3} s");
            rows.push(("unsaved", if count == 0 { "nothing".to_owned() } else { unsaved }));
        }
        if let Some((p50, p99)) = second.wait_p50_ms.zip(second.wait_p99_ms) {
            rows.push(("waits", format!("median {p50:.1} ms, 99th percentile {p99:.1} ms, over the last second")));
        }
        for reader in &self.summary.readers {
            let (name, count, lag_s) =
                (reader.name.as_deref().unwrap_or("the slowest"), reader.lag_messages, reader.lag_s);
            let wait = lag_s.map_or(String::new(), |lag_s| format!(" and {lag_s:.0} s"));
            rows.push(("reader", format!("{} is {count} messages{wait} behind", name.escape_debug())));
        }
        let free = disk_free_bytes.map_or(String::new(), |bytes| format!(", {:.1} GB free", bytes as f64 / 1e9));
        rows.push(("disk", format!("{:.1} GB of log{free}", self.log_bytes as f64 / 1e9)));
        rows.push(("charter", format!("serial {}; {}", self.summary.charter_serial, self.summary.first_expiry)));
        rows
    }

    /// The rows above are of `main`.
    fn further_rows(&self) -> Vec<(&str, String)> {
        let describe = |it: &StreamSummary| {
            let saved = format!("saved through position {}, {} a second", it.saved_through, it.last_second.saved_per_s);
            let log = format!("{:.1} GB of log", it.log_bytes as f64 / 1e9);
            match &it.window {
                _ if it.state.is_none() => "is not open".to_owned(),
                Some(window) => format!("is sent here, {saved}; {} unsaved; {log}", window.messages),
                None => format!("is received here, {saved}; {log}"),
            }
        };
        self.summary
            .streams
            .iter()
            .map(|(name, it)| ("stream", format!("{} {}", printable(name), describe(it))))
            .collect()
    }

    /// What a disaster has left behind.
    fn disaster_rows(&self) -> Vec<(&str, String)> {
        let demand = "need a bookmark or a mark, until `scree reinstate --allow-plain-clients";
        let demands = self.reports().filter(|(_, it)| it.refuses_plain_clients).map(|(name, _)| match name {
            Some(name) => ("clients", format!("of {0} {demand} --stream {0}`", printable(name))),
            None => ("clients", format!("{demand}`")),
        });
        self.given_up().map(|words| ("given up", words)).chain(demands).collect()
    }

    fn copy_rows(&self) -> Vec<(&str, String)> {
        let advice = "are on the receiving end's disk alone. Copy its data folder before you replace that disk";
        self.summary.single_copies().map(|positions| ("one copy", format!("{positions} {advice}"))).collect()
    }

    /// The receiver plans routes only while it backfills the sender.
    fn mesh_rows(&self) -> Vec<(&str, String)> {
        let Some(routing) = self.summary.routing.as_ref().filter(|_| self.summary.window.is_some()) else {
            return Vec::new();
        };
        let relays = format!(
            "{} trusted, {} avoided, {} excluded, {} on parole",
            routing.trusted, routing.avoided, routing.excluded, routing.on_parole
        );
        let lanes = routing.lanes.iter().map(|lane| ("lane", format!("sender {} receiver", lane.iter().join(" "))));
        let none = routing.lanes.is_empty().then(|| ("lane", "none; searching".to_owned()));
        let paths = self.summary.disjoint_paths.map_or("not counted just now".to_owned(), |paths| {
            let more = if paths.count == paths.count_max { " or more" } else { "" };
            format!("{}{more} with no relay in common lately worked", paths.count)
        });
        let (answering, silent) = (self.summary.fleet.answering, self.summary.fleet.silent);
        let fleet =
            (answering + silent > 0).then(|| ("fleet", format!("{answering} nodes answer, {silent} are silent")));
        let alone = (!routing.suspected.is_empty())
            .then(|| format!("{}, of dropping packets", first_of(&routing.suspected, " ")));
        let sets = Vec::from_iter(routing.suspected_sets.iter().map(|set| format!("one of {}", set.iter().join(" "))));
        let sets =
            (!sets.is_empty()).then(|| format!("{}, of dropping packets or lying about that", first_of(&sets, "; ")));
        let suspects = alone.into_iter().chain(sets).map(|words| ("suspects", words));
        let rows = [("layer", routing.layer.to_string()), ("router", relays)].into_iter().chain(suspects);
        rows.chain([("paths", paths)]).chain(fleet).chain(lanes).chain(none).collect()
    }
}

fn first_of(suspects: &[impl std::fmt::Display], separator: &str) -> String {
    let (shown, rest) = suspects.split_at(suspects.len().min(NAMES_SHOWN_MAX));
    let more = if rest.is_empty() { String::new() } else { format!(" and {} more", rest.len()) };
    format!("{}{more}", shown.iter().join(separator))
}
