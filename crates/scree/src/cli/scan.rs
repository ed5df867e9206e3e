//! `scree scan`

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::Deserialize;

use super::admin::{Admins, Answer, Positions};

#[derive(clap::Args)]
pub struct Scan {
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
    pub fn run(self) -> Result<()> {
        let mut poll = self.admins.poll()?;
        poll.finish();
        let mut faults = poll.failures();
        for Answer { admin, status, .. } in &poll.answers {
            let (node, last) = (status.summary.node, status.synced_through);
            let mut scanned = Scanned { next: Some(1), damaged: Vec::new() };
            while let Some(first) = scanned.next {
                let step = admin.exchange(&format!("/scan/{first}/{last}"), Some(&[]));
                scanned = step.with_context(|| format!("{node} has not read its log from position {first}"))?;
            }
            match scanned.damaged.iter().map(|it| format!("{} to {}", it.first, it.last)).join(", ") {
                none if none.is_empty() => {
                    outln!("{node} has read its log through position {last}, and found no damage.")?
                }
                spans => faults.push(format!("{node} has damage at positions {spans}.")),
            }
        }
        ensure!(faults.is_empty(), "{} Replace no disk until `scree status` and this exit with 0", faults.join(" "));
        Ok(())
    }
}
