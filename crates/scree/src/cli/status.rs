//! `scree status`

use std::io::{self, Write};
use std::process::ExitCode;

use itertools::Itertools;
use scree_endpoint::{Health, Summary};
use serde_json::json;

use super::admin::{self, Admins, Answer};

/// Follows the three values of [`Health`].
const UNKNOWN: u8 = 3;

#[derive(clap::Args)]
#[command(after_help = "Exits 0 if all is well, 1 on a warning, 2 if critical, and 3 if the endpoint does not answer.")]
pub struct Status {
    #[command(flatten)]
    admins: Admins,
    // It gains every field, in a form to parse. It is off because a person usually reads this; turn it on in scripts.
    // Nothing was measured. journal/watching.md is about the status.
    /// Print all that the endpoint says, for a program to read
    #[arg(long)]
    json: bool,
}

impl Status {
    pub fn run(self) -> ExitCode {
        let (text, code) = match self.admins.ask_for_end() {
            Ok(Answer { json, status, .. }) => {
                (if self.json { json } else { status.describe() }, status.summary.health as u8)
            }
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
}

impl admin::Status {
    /// The first line stands by itself, since a monitoring system may show no more.
    fn describe(&self) -> String {
        let findings = self.summary.findings.iter().map(|finding| match finding.health {
            Health::Critical => format!("CRITICAL: {}", finding.words),
            Health::Warning | Health::Ok => format!("WARNING: {}", finding.words),
        });
        let all_well = (self.summary.health == Health::Ok).then(|| match self.other_leader() {
            Some(leader) => format!("OK: This member follows {leader}, which knows how the stream is."),
            None => "OK: The stream is healthy.".to_owned(),
        });
        let rows = [self.group_rows(), self.stream_rows(), self.mesh_rows()].concat();
        let rows = rows.into_iter().map(|(label, text)| format!("{label:<8} {}", self.summary.labels.annotate(&text)));
        findings.chain(all_well).chain([String::new()]).chain(rows).join("\n")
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
            rows.push(("reader", format!("{} is {count} messages and {lag_s:.0} s behind", name.escape_debug())));
        }
        let free = disk_free_bytes.map_or(String::new(), |bytes| format!(", {:.1} GB free", bytes as f64 / 1e9));
        rows.push(("disk", format!("{:.1} GB of log{free}", self.log_bytes as f64 / 1e9)));
        rows.push(("charter", format!("serial {}; {}", self.summary.charter_serial, self.summary.first_expiry)));
        rows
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
        let rows = [("layer", routing.layer.to_string()), ("relays", relays), ("paths", paths)];
        rows.into_iter().chain(fleet).chain(lanes).chain(none).collect()
    }
}
