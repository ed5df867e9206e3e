//! `scree drain`

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use scree_base::NodeId;
use scree_endpoint::{STREAM_FINDINGS, StreamSummary, Summary, UNCOPIED_EVIDENCE};
use scree_node::process::printable;
use scree_stream::State;

use super::admin::{Admins, Answer, Status};
use super::say;
use super::scope::stream_name;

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
    /// Only this stream [default: all that the site sends]
    #[arg(long, value_name = "NAME", value_parser = stream_name)]
    stream: Option<String>,
    #[command(flatten)]
    admins: Admins,
}

impl Drain {
    pub fn run(mut self) -> Result<()> {
        self.admins.select(self.stream.as_deref());
        let answers = self.admins.ask_all()?;
        let Summary { window, streams, .. } = &answers[0].status.summary;
        let may_send = window.is_some() || streams.values().any(|it| it.window.is_some() || it.state.is_none());
        ensure!(may_send, "only the sender can be drained");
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
            let mut lack = "accepted messages may still be unsaved";
            if let Ok(answers) = self.admins.ask_all() {
                let Status { state, summary, .. } = &answers[0].status;
                let is_open =
                    |state, window: bool, is_closed: bool| state == Some(State::Running) && window && !is_closed;
                let is_open = is_open(Some(*state), summary.window.is_some(), summary.intake_closed)
                    || summary.streams.values().any(|it| is_open(it.state, it.window.is_some(), it.intake_closed));
                ensure!(
                    !is_open,
                    "{} takes messages again, as after the loss of its site's disks; drain anew",
                    summary.node
                );
                if let Some(unseen) = summary.findings.iter().find(|it| STREAM_FINDINGS.contains(&it.reason.as_str())) {
                    bail!(
                        "a stream that this site does not run may have unsaved messages. {}",
                        printable(&unseen.words)
                    );
                }
                if is_drained(&answers, &self.without) {
                    if summary.findings.iter().all(|it| it.reason != UNCOPIED_EVIDENCE) {
                        return outln!("All that was accepted is saved, {}.", positions(&answers[0].status));
                    }
                    lack = "all messages are saved, but the receiver may lack evidence";
                }
            }
            ensure!(Instant::now() < deadline, "{lack}; `scree status` says why");
            std::thread::sleep(LOOK_GAP);
        }
    }
}

fn silent_members(answers: &[Answer], excused: &[NodeId]) -> impl Iterator<Item = NodeId> {
    let members = answers[0].status.summary.group.iter().flat_map(|group| &group.members).map(|member| member.name);
    members.filter(|member| !excused.contains(member) && answers.iter().all(|it| it.status.summary.node != *member))
}

/// Every member's disk counts, since the one that believes that it leads may have been deposed.
fn is_drained(answers: &[Answer], excused: &[NodeId]) -> bool {
    let leader = &answers[0].status;
    let is_done =
        |Answer { status, .. }: &Answer| status.summary.intake_closed && status.synced_through <= leader.saved_through;
    // One that is received counts too, since only those that run show that the sites have the same streams.
    let is_further_done = |it: &StreamSummary| {
        let is_saved = it.intake_closed && it.synced_through <= it.saved_through;
        it.state == Some(State::Running) && it.window.as_ref().is_none_or(|window| is_saved && window.messages == 0)
    };
    leader.state == State::Running
        && leader.summary.window.as_ref().is_none_or(|window| window.messages == 0 && answers.iter().all(is_done))
        && leader.summary.streams.values().all(is_further_done)
        && silent_members(answers, excused).count() == 0
}

fn positions(Status { summary, saved_through, .. }: &Status) -> String {
    let own = summary.window.as_ref().map(|_| format!("through position {saved_through}"));
    let sent = summary.streams.iter().filter(|(_, it)| it.window.is_some());
    let further = sent.map(|(name, it)| format!("in {} through position {}", printable(name), it.saved_through));
    own.into_iter().chain(further).join(", and ")
}
