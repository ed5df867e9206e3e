//! `scree publish`

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use scree_base::{Labels, NodeId};
use scree_node::input;
use scree_node::publisher::Progress;

use super::admin::{Admin, Admins, Answer};

const LOOK_GAP: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(after_help = "Exits 1 if an endpoint has not confirmed. Relays that have not are only named, since a \
                        corrupt one never does. It does no harm to run this again.")]
pub struct Publish {
    /// The file `membership` from the offline CA
    file: PathBuf,
    /// How long to wait for all nodes to confirm
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    wait: u64,
    // It gains the withdrawal of a key that a thief, or a machine that is to go, still uses. It is off because the same
    // file can be a mistake that stops the stream. Turn it on when that machine must be shut out at once. See
    // journal/membership-log.md.
    /// Withdraw an endpoint's key even though it is in use
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    admins: Admins,
}

impl Publish {
    pub fn run(self) -> Result<()> {
        let file = input::MEMBERSHIP.read(&self.file)?;
        let (path, mut replaced) = (if self.force { "/membership?force" } else { "/membership" }, Vec::new());
        for Answer { admin, status, .. } in self.admins.ask()? {
            let (node, answer) = (status.summary.node, admin.exchange::<Progress>(path, Some(&file)));
            let progress = answer.with_context(|| format!("the {node} has not taken {}", self.file.display()))?;
            // The next member may have had the change from the mesh by now, and then does not know who is new.
            replaced.extend(&progress.replaced);
            if !progress.is_shut_out {
                return self.follow(node, &admin, progress, replaced);
            }
            outln!("the {node} has taken the change and passes it on, and has lost its own key by it")?;
        }
        bail!("only an endpoint that keeps its key can ask who has the change: publish it at one of those too")
    }

    fn follow(&self, node: NodeId, admin: &Admin, mut progress: Progress, replaced: Vec<NodeId>) -> Result<()> {
        let (start, mut shown) = (Instant::now(), None);
        loop {
            let Progress { serial, nodes, lagging, lacking_next_key, .. } = &progress;
            if shown.replace(lagging.len()) != Some(lagging.len()) {
                let (count, seconds) = (nodes.saturating_sub(lagging.len()), start.elapsed().as_secs_f64());
                outln!("{seconds:4.1} s: {count} of {nodes} nodes have confirmed serial {serial}")?;
            }
            if lagging.is_empty() && lacking_next_key.is_empty() || start.elapsed().as_secs() >= self.wait {
                return judge(&Progress { replaced, ..progress }, admin);
            }
            std::thread::sleep(LOOK_GAP);
            let answer = admin.exchange("/membership/progress", None);
            progress = answer.with_context(|| format!("the {node} has taken the file, but has stopped answering"))?;
        }
    }
}

fn judge(Progress { lagging, lacking_next_key, replaced, .. }: &Progress, admin: &Admin) -> Result<()> {
    if !lagging.is_empty() {
        let labels: Labels = admin.exchange("/labels", None).unwrap_or_default();
        outln!("not confirmed: {}", labels.annotate(&lagging.iter().join(" ")))?;
    }
    let ends = lagging.iter().filter(|node| !node.is_relay() && !replaced.contains(node)).join(" and ");
    ensure!(ends.is_empty(), "the {ends} may still believe in withdrawn keys: publish there too, and see its log");
    let keyless = lacking_next_key.iter().join(" and ");
    ensure!(
        keyless.is_empty(),
        "the {keyless} has not found its next key: make that with `scree rekey`, or install it"
    );
    Ok(())
}
