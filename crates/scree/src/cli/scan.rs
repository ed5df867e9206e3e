//! `scree scan`

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use scree_endpoint::STREAM_FINDINGS;
use scree_node::process::printable;
use serde::Deserialize;

use super::admin::{Admin, Admins, Answer, Positions};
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
    damaged: Vec<Positions>,
    #[serde(default)]
    flawed: Vec<Positions>,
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
    let list = |spans: &[Positions]| spans.iter().map(|it| format!("{} to {}", it.first, it.last)).join(", ");
    if !scanned.damaged.is_empty() {
        return Ok(Some(format!("{holder} has damage at positions {}.", list(&scanned.damaged))));
    }
    if !scanned.flawed.is_empty() {
        let found = format!("{holder} has damage in the files with positions {}.", list(&scanned.flawed));
        return Ok(Some(format!("{found} Their parity makes up for it, and they are written anew once there is room.")));
    }
    outln!("{holder} has read its log through position {last}, and found no damage.").map(|()| None)
}
