//! `scree scan`

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use scree_endpoint::{STREAM_FINDINGS, Summary};
use scree_log::Spans;
use scree_node::process::printable;
use serde::Deserialize;

use super::admin::{Admin, Admins, Answer, of_stream, silent_members};
use super::scope::stream_name;

/// A file that needed its parity is written anew at 40 MB/s, if there is room.
const REWRITE_WAIT_MAX: Duration = Duration::from_secs(5);
const LOOK_GAP: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Scan {
    /// Only this stream [default: all]
    #[arg(long, value_name = "NAME", value_parser = stream_name)]
    stream: Option<String>,
    #[command(flatten)]
    admins: Admins,
}

#[derive(Default, Deserialize)]
struct Scanned {
    next: Option<u64>,
    damaged: Spans,
    #[serde(default)]
    flawed: Spans,
    #[serde(default)]
    damaged_aside: Spans,
}

impl Scan {
    /// One member at a time, so that the others' disks commit at their usual speed.
    pub fn run(mut self) -> Result<()> {
        self.admins.select(self.stream.as_deref());
        let mut poll = self.admins.poll()?;
        poll.finish();
        let mut faults = poll.failures();
        for Answer { admin, status, .. } in &poll.answers {
            let (summary, node) = (&status.summary, status.summary.node);
            faults.extend(scan(admin, "", &node.to_string(), status.synced_through)?);
            for (name, stream) in summary.streams.iter().filter(|(_, it)| it.state.is_some()) {
                let holder = format!("{node}, in the stream {},", printable(name));
                faults.extend(scan(admin, &format!("/streams/{name}"), &holder, stream.synced_through)?);
            }
            let unseen = summary.findings.iter().filter(|it| STREAM_FINDINGS.contains(&it.reason.as_str()));
            faults.extend(unseen.map(|it| printable(&it.words)));
        }
        let unasked = silent_members(&poll.answers, &[]);
        faults
            .extend(unasked.map(|member| format!("None of these addresses answers as {member}, whose log is unread.")));
        ensure!(faults.is_empty(), "{} Replace no disk until `scree status` and this exit with 0", faults.join(" "));
        let lacked = only_at_far_end(&poll.answers[0].status.summary).join(" and ");
        ensure!(
            lacked.is_empty(),
            "this end has pruned {lacked}, so the other end's disk has the only copy. Before you replace that disk, \
             copy its data folder to the new one"
        );
        Ok(())
    }
}

/// In words, of the streams that this site sends.
fn only_at_far_end(summary: &Summary) -> impl Iterator<Item = String> {
    let further = summary.streams.iter().map(|(name, it)| (Some(name.as_str()), &it.window, &it.single_copy));
    let sent = [(None, &summary.window, &summary.single_copy)].into_iter().chain(further).filter(|it| it.1.is_some());
    sent.filter_map(|(name, _, spans)| Some(format!("positions {}{}", spans.hull()?, of_stream(name))))
}

/// Gives the words for any damage.
fn scan(admin: &Admin, prefix: &str, holder: &str, last: u64) -> Result<Option<String>> {
    let step = |first: u64| {
        let step = admin.exchange(&format!("{prefix}/scan/{first}/{last}"), Some(&[]));
        step.with_context(|| format!("{holder} has not read its log from position {first}"))
    };
    let mut scanned = Scanned { next: Some(1), ..Scanned::default() };
    while let Some(first) = scanned.next {
        scanned = step(first)?;
    }
    let deadline = Instant::now() + REWRITE_WAIT_MAX;
    while scanned.damaged.is_empty() && !scanned.flawed.is_empty() && Instant::now() < deadline {
        std::thread::sleep(LOOK_GAP);
        scanned = step(last + 1)?;
    }
    let list = |spans: &Spans| spans.iter().join(", ");
    if !scanned.damaged.is_empty() {
        return Ok(Some(format!("{holder} has damage at positions {}.", list(&scanned.damaged))));
    }
    if !scanned.flawed.is_empty() {
        let found = format!("{holder} has damage in the files with positions {}.", list(&scanned.flawed));
        return Ok(Some(format!(
            "{found} Their parity makes up for it, and they are written anew once there is room."
        )));
    }
    if !scanned.damaged_aside.is_empty() {
        return Ok(Some(format!(
            "{holder} has damage in what it has set aside, at positions {}.",
            list(&scanned.damaged_aside)
        )));
    }
    outln!("{holder} has read its log through position {last}, and found no damage.").map(|()| None)
}
