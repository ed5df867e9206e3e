//! `scree drain`

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use scree_base::NodeId;
use scree_endpoint::{STREAM_FINDINGS, StreamSummary, Summary, UNCOPIED_EVIDENCE};
use scree_node::process::printable;
use scree_stream::{Report, State};

use super::admin::{Admins, Answer, Status, of_stream, silent_members};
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

/// What one machine says of a stream that its site sends.
struct Sent<'a> {
    /// `None` for the one that the status is of.
    name: Option<&'a str>,
    state: Option<State>,
    is_closed: bool,
    unsaved: u64,
    synced_through: u64,
    saved_through: u64,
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
        if !self.undo {
            refuse_set_aside(&answers, &self.without)?;
        }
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
        for Answer { admin, status, .. } in self.admins.ask_all()? {
            let member = status.summary.node;
            if sent(&status).any(|it| it.is_closed == self.undo) && !self.without.contains(&member) {
                admin.order(path).with_context(|| format!("{node} {words}, but {member} lacks the order"))?;
            }
        }
        say(&format!("{node} {words}"));
        Ok(())
    }

    fn await_saved(&self) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(self.wait.into());
        // How many cases each leader had listed when all messages were saved. Relays can add more for as long as they like.
        let mut awaited_cases = HashMap::new();
        loop {
            let mut lack = "accepted messages may still be unsaved";
            if let Ok(answers) = self.admins.ask_all() {
                let summary = &answers[0].status.summary;
                let is_open = sent(&answers[0].status).any(|it| it.state == Some(State::Running) && !it.is_closed);
                ensure!(
                    !is_open,
                    "{} takes messages again, as after the loss of its site's disks; drain anew",
                    summary.node
                );
                let asked = answers.iter().map(|it| &it.status.summary).filter(|it| !self.without.contains(&it.node));
                if let Some(unseen) = asked
                    .chain([summary])
                    .flat_map(|it| &it.findings)
                    .find(|it| STREAM_FINDINGS.contains(&it.reason.as_str()))
                {
                    bail!(
                        "a stream that this site does not run may have unsaved messages. {}",
                        printable(&unseen.words)
                    );
                }
                if is_drained(&answers, &self.without) {
                    refuse_set_aside(&answers, &self.without)?;
                    let stored = summary.cases.listed + summary.cases.crossing;
                    let awaited = *awaited_cases.entry(summary.node).or_insert(stored);
                    let is_all_copied =
                        summary.cases.crossing == 0 && summary.findings.iter().all(|it| it.reason != UNCOPIED_EVIDENCE);
                    if is_all_copied || summary.cases.copied >= awaited.max(1) {
                        if !is_all_copied {
                            say(
                                "more relays were convicted after that was saved, and the receiver may lack their evidence",
                            );
                        }
                        return outln!("{}", outcome(&answers));
                    }
                    lack = "all messages are saved, but the receiver may lack evidence";
                }
            }
            ensure!(Instant::now() < deadline, "{lack}; `scree status` says why");
            std::thread::sleep(LOOK_GAP);
        }
    }
}

/// Those are accepted too, and no wait saves them. A salvage needs the intake open.
fn refuse_set_aside(answers: &[Answer], excused: &[NodeId]) -> Result<()> {
    for status in answers.iter().map(|it| &it.status).filter(|it| !excused.contains(&it.summary.node)) {
        let is_sent = |name| sent(status).any(|it| it.name == name);
        if let Some((name, report)) = status.reports().find(|(name, it)| is_sent(*name) && !it.set_aside.is_empty()) {
            bail!(
                "{} has set aside messages that may have been accepted, and that the stream may lack: positions {}{}. \
                 Bring them in with `scree salvage --submit` while the sender takes messages, or move its `.aside` files \
                 out of the data folder and keep them; then drain again",
                status.summary.node,
                report.set_aside.iter().join(", "),
                of_stream(name)
            );
        }
    }
    Ok(())
}

fn sent(status: &Status) -> impl Iterator<Item = Sent<'_>> {
    let (summary, &Report { state, synced_through, saved_through, .. }) = (&status.summary, &**status);
    let own = summary.window.as_ref().map(|window| {
        let (is_closed, unsaved) = (summary.intake_closed, window.messages);
        Sent { name: None, state: Some(state), is_closed, unsaved, synced_through, saved_through }
    });
    own.into_iter().chain(summary.streams.iter().filter_map(|(name, it)| {
        let &StreamSummary { state, intake_closed: is_closed, synced_through, saved_through, .. } = it;
        let unsaved = it.window.as_ref()?.messages;
        Some(Sent { name: Some(name), state, is_closed, unsaved, synced_through, saved_through })
    }))
}

/// Every member's disk counts, since the one that believes that it leads may have been deposed.
fn is_drained(answers: &[Answer], excused: &[NodeId]) -> bool {
    let leader = &answers[0].status;
    let is_done = |led: Sent| {
        let is_done = |it: Sent| it.name == led.name && it.is_closed && it.synced_through <= led.saved_through;
        led.unsaved == 0 && answers.iter().all(|answer| sent(&answer.status).any(is_done))
    };
    // One that is received counts too, since only those that run show that the sites have the same streams.
    leader.state == State::Running
        && leader.summary.streams.values().all(|it| it.state == Some(State::Running))
        && sent(leader).all(is_done)
        && silent_members(answers, excused).count() == 0
}

/// Each member names what it has given up itself.
fn outcome(answers: &[Answer]) -> String {
    let saved = positions(&answers[0].status);
    match answers.iter().flat_map(|it| it.status.given_up()).unique().join("; ") {
        none if none.is_empty() => format!("All that was accepted is saved, {saved}."),
        given_up => format!("All that was accepted is saved, {saved}, except what was given up earlier: {given_up}."),
    }
}

fn positions(status: &Status) -> String {
    let place = |name| format!("in {} ", printable(name));
    sent(status)
        .map(|it| format!("{}through position {}", it.name.map(place).unwrap_or_default(), it.saved_through))
        .join(", and ")
}
