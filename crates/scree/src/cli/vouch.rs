//! `scree vouch`

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;

use super::admin::{Admins, Positions};
use super::scope::{note_others, stream_name};

#[derive(clap::Args)]
pub struct Vouch {
    /// The stream that has those files [default: main]
    #[arg(long, value_name = "NAME", value_parser = stream_name)]
    stream: Option<String>,
    #[command(flatten)]
    admins: Admins,
    /// The first position, as `scree status` gives it. Nothing in the files shows that they are of this stream, so vouch
    /// only if the data folder was never mixed with a backup from before a rollback, or with another stream's
    first: u64,
    /// The last position
    last: u64,
}

impl Vouch {
    /// One folder's word is enough, since the others backfill from it. Two could contradict each other.
    pub fn run(self) -> Result<()> {
        let Vouch { stream, mut admins, first, last } = self;
        admins.select(stream.as_deref());
        ensure!(first <= last, "the first position is after the last");
        for answer in admins.ask_all()? {
            note_others(stream.as_deref(), answer.status.summary.streams.keys());
            let node = answer.status.summary.node;
            let vouched = answer.admin.exchange::<Vec<Positions>>(&format!("/vouch/{first}/{last}"), Some(&[]));
            let vouched = vouched.with_context(|| format!("the {node} does not take those files"))?;
            if !vouched.is_empty() {
                let spans = vouched.iter().map(|it| format!("{} to {}", it.first, it.last)).join(", ");
                return outln!(
                    "The {node}'s files of positions {spans} count from now on. What is beyond the retention's limits is \
                     pruned, and only the rest is copied to the others."
                );
            }
        }
        bail!(
            "no unproven files lie wholly within positions {first} to {last} here; give the positions that `scree status` \
             lists, and if it does, the admin addresses of all members or of the other end"
        )
    }
}
