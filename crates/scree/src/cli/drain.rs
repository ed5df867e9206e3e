//! `scree drain`

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use scree_base::NodeId;
use scree_stream::State;

use super::admin::{Admins, Answer, Status};
use super::say;

const ELECTION_WAIT_MAX: Duration = Duration::from_secs(5);
const LOOK_GAP: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Drain {
    // It gains the way back from a drain. It is off because what the sender then accepts is lost if its site is given
    // up. Turn it on once the site stays, or at its successor. See journal/control-room.md.
    /// Let the sender take messages again
    #[arg(long)]
    undo: bool,
    /// Fail if messages are still unsaved after this long. The sender stays closed
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    /// Go on without this member of a group. It must not run again before its key has been replaced
    #[arg(long, value_name = "MEMBER")]
    without: Vec<NodeId>,
    #[command(flatten)]
    admins: Admins,
}

impl Drain {
    pub fn run(self) -> Result<()> {
        let answers = self.admins.ask_all()?;
        ensure!(answers[0].status.summary.node.end() == NodeId::SENDER, "only the sender can be drained");
        // Once every member has the order, it outlasts the loss of all machines but one.
        let untold = silent_members(&answers, &self.without).join(" and ");
        ensure!(
            untold.is_empty(),
            "every member must be told, and none of these addresses answers as {untold}; see --without"
        );
        let deadline = Instant::now() + ELECTION_WAIT_MAX;
        while let Err(error) = self.order() {
            if answers[0].status.summary.group.is_none() || Instant::now() >= deadline {
                return Err(error);
            }
            std::thread::sleep(LOOK_GAP);
        }
        if self.undo { Ok(()) } else { self.await_saved() }
    }

    /// Only a group's leader need take it, so it may have to be given again after an election.
    fn order(&self) -> Result<()> {
        let (answers, path) = (self.admins.ask()?, if self.undo { "/intake/open" } else { "/intake/close" });
        let node = answers[0].status.summary.node;
        let words = answers[0].admin.order(path).with_context(|| format!("{node} refuses"))?;
        for Answer { admin, status: Status { summary, .. }, .. } in self.admins.ask_all()? {
            if summary.intake_closed == self.undo && !self.without.contains(&summary.node) {
                admin.order(path).with_context(|| format!("{node} {words}, but {} lacks the order", summary.node))?;
            }
        }
        say(&format!("{node} {words}"));
        Ok(())
    }

    fn await_saved(&self) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(self.wait.into());
        loop {
            if let Ok(answers) = self.admins.ask_all() {
                let Status { state, summary, .. } = &answers[0].status;
                let is_open = *state == State::Running && !summary.intake_closed;
                ensure!(
                    !is_open,
                    "{} takes messages again, as after the loss of its site's disks; drain anew",
                    summary.node
                );
                if let Some(position) = drained_through(&answers, &self.without) {
                    return outln!("All that was accepted is saved, through position {position}.");
                }
            }
            ensure!(Instant::now() < deadline, "accepted messages may still be unsaved; `scree status` says why");
            std::thread::sleep(LOOK_GAP);
        }
    }
}

fn silent_members(answers: &[Answer], excused: &[NodeId]) -> impl Iterator<Item = NodeId> {
    let members = answers[0].status.summary.group.iter().flat_map(|group| &group.members).map(|member| member.name);
    members.filter(|member| !excused.contains(member) && answers.iter().all(|it| it.status.summary.node != *member))
}

/// Every member's disk counts, since the one that believes that it leads may have been deposed.
fn drained_through(answers: &[Answer], excused: &[NodeId]) -> Option<u64> {
    let leader = &answers[0].status;
    let is_empty = leader.state == State::Running && leader.summary.window.as_ref()?.messages == 0;
    let is_done = |it: &Answer| it.status.summary.intake_closed && it.status.synced_through <= leader.saved_through;
    (is_empty && answers.iter().all(is_done) && silent_members(answers, excused).count() == 0)
        .then_some(leader.saved_through)
}
