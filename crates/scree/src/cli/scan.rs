//! `scree scan`

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use scree_endpoint::STREAM_FINDINGS;
use scree_node::process::printable;
use serde::Deserialize;

use super::admin::{Admin, Admins, Answer, Positions};
use super::scope::stream_name;

#[derive(clap::Args)]
pub struct Scan {
    /// Only this stream [default: all]
    #[arg(long, value_name = "NAME", value_parser = stream_name)]
    stream: Option<String>,
    #[command(flatten)]
    admins: Admins,
}

#[derive(Deserialize)]
struct Scanned {
    next: Option<u64>,
    damaged: Vec<Positions>,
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
        ensure!(faults.is_empty(), "{} Replace no disk until `scree status` and this exit with 0", faults.join(" "));
        Ok(())
    }
}

/// Gives the words for any damage.
fn scan(admin: &Admin, prefix: &str, holder: &str, last: u64) -> Result<Option<String>> {
    let mut scanned = Scanned { next: Some(1), damaged: Vec::new() };
    while let Some(first) = scanned.next {
        let step = admin.exchange(&format!("{prefix}/scan/{first}/{last}"), Some(&[]));
        scanned = step.with_context(|| format!("{holder} has not read its log from position {first}"))?;
    }
    match scanned.damaged.iter().map(|it| format!("{} to {}", it.first, it.last)).join(", ") {
        none if none.is_empty() => {
            outln!("{holder} has read its log through position {last}, and found no damage.").map(|()| None)
        }
        spans => Ok(Some(format!("{holder} has damage at positions {spans}."))),
    }
}
