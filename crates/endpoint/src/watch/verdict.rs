//! The status that an operator may act on: it has no finding only if every holder of a copy, at both ends, has said
//! since the question that its copy is whole, synced and current (`journal/fresh-status.md`).

use std::sync::Arc;
use std::time::Duration;

use scree_base::NodeId;
use scree_stream::wire::Condition;
use tokio::time::{Instant, sleep, sleep_until};

use super::condition::condition_of;
use super::findings::{Finding, Health, warning};
use super::roll_call::{LOOK_GAP, Roll};
use super::{Status, Summary, Watch};
use crate::driver::Role;
use crate::known_streams::DIFFER;
use crate::site::peers::{Answer, Question};

/// For a round trip through the mesh, with the far end's roll call in it. `scree status` waits longer.
pub const VERDICT_WAIT_MAX: Duration = Duration::from_secs(5);
/// For a follower to hear that its leader's wait has run out.
const RELAY_WAIT_MAX: Duration = Duration::from_millis(500);
const CRITICAL_CHECK_GAP: Duration = Duration::from_millis(100);

/// What was heard in answer to one question.
#[derive(Clone)]
pub struct Evidence {
    asked_at: Instant,
    heard: Heard,
}

#[derive(Clone)]
enum Heard {
    AsLeader {
        roll: Option<Roll>,
        far_end: Option<Condition>,
    },
    /// The leader's findings.
    AsFollower(Option<Vec<Finding>>),
}

impl<R: Role> Watch<R> {
    /// One question is out at a time, and all who have come meanwhile share the next.
    pub async fn fresh_status(&self) -> Status {
        let asked_at = Instant::now();
        let mut last = self.evidence.lock().await;
        let evidence = match last.take().filter(|evidence| evidence.asked_at > asked_at) {
            Some(evidence) => evidence,
            None => self.gather_evidence(asked_at + VERDICT_WAIT_MAX).await,
        };
        let status = self.judge(&last.insert(evidence).heard);
        drop(last);
        self.shown_stop.note(&status.report).await;
        status
    }

    pub(super) async fn answer_far_end(self: Arc<Self>) {
        let asked = self.driver.inspect(|role, _| role.leadership().asked.clone());
        loop {
            asked.notified().await;
            if let Some(query) = self.driver.inspect(|role, _| role.leadership().seated.unanswered_query()) {
                let heard = Heard::AsLeader { roll: Some(self.call_roll().await), far_end: Some(Condition::Sound) };
                let condition = condition_of_end(&self.judge(&heard).summary);
                self.driver.drive(|role, _| role.leadership().seated.answer_query(query, condition));
            }
        }
    }

    /// A critical finding ends the wait, since no answer would change the verdict.
    async fn gather_evidence(&self, deadline: Instant) -> Evidence {
        let until = async |deadline| {
            while self.status().summary.health < Health::Critical && Instant::now() < deadline {
                sleep_until(deadline.min(Instant::now() + CRITICAL_CHECK_GAP)).await;
            }
        };
        let asked_at = Instant::now();
        let heard = if self.leads() {
            let (mut roll, mut far_end) = (None, None);
            let both = async {
                tokio::join!(async { roll = Some(self.call_roll().await) }, async {
                    far_end = Some(self.ask_far_end().await)
                })
            };
            unless(until(deadline), both).await;
            Heard::AsLeader { roll, far_end }
        } else {
            let verdict = self.ask_members(Question::Verdict, |answer| match answer? {
                Answer::Verdict(findings) => Some(findings),
                Answer::Profile(..) => None,
            });
            Heard::AsFollower(unless(until(deadline + RELAY_WAIT_MAX), verdict).await)
        };
        Evidence { asked_at, heard }
    }

    async fn ask_far_end(&self) -> Condition {
        let mut query = None;
        loop {
            match self.driver.drive(|role, _| role.leadership().seated.poll_far_condition(&mut query)) {
                Some(condition) => return condition,
                None => sleep(LOOK_GAP).await,
            }
        }
    }

    fn judge(&self, heard: &Heard) -> Status {
        let (mut status, more) = match heard {
            Heard::AsLeader { roll, far_end } => {
                let status = roll.as_ref().map_or_else(|| self.status(), |roll| self.status_by(roll));
                let has_own = roll.as_ref().is_some_and(|roll| roll.profiles.contains_key(&self.node));
                let own = (!has_own).then(|| unconfirmed("This endpoint's disk has not answered a probe in time."));
                let doubts = own.into_iter().chain(far_finding(self.node, *far_end));
                // That is their cause.
                let is_critical = status.summary.health == Health::Critical;
                (status, doubts.filter(|_| !is_critical).collect())
            }
            Heard::AsFollower(Some(findings)) => {
                let quote = |it: &Finding| Finding { words: format!("The leader reports: {}", it.words), ..it.clone() };
                (self.status(), findings.iter().map(quote).collect())
            }
            Heard::AsFollower(None) => match self.status() {
                status if status.summary.health == Health::Critical => (status, Vec::new()),
                status => (status, vec![unconfirmed("The leader has not answered this member in time.")]),
            },
        };
        more.into_iter().for_each(|finding| status.summary.add(finding));
        status.summary.fresh = true;
        status
    }
}

async fn unless<T>(end: impl Future<Output = ()>, work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        () = end => None,
        outcome = work => Some(outcome),
    }
}

pub fn unconfirmed(what: &str) -> Finding {
    warning("unconfirmed", format!("{what} Ask again before you stop a machine or replace a disk."))
}

fn far_finding(node: NodeId, condition: Option<Condition>) -> Option<Finding> {
    let far_end = if node.end() == NodeId::SENDER { NodeId::RECEIVER } else { NodeId::SENDER };
    let (reason, trouble) = match condition {
        Some(Condition::Sound) => return None,
        None => return Some(unconfirmed(&format!("The {far_end} has not said in time that its copy is whole."))),
        Some(Condition::Unconfirmed) => {
            return Some(unconfirmed(&format!("A disk or a member of the {far_end} has not answered in time.")));
        }
        Some(Condition::OtherStreams) => (DIFFER, "its members differ in their streams"),
        Some(Condition::OneCopy) => ("one_copy", "some saved messages may be at one end alone"),
        Some(Condition::Behind) => ("behind", "messages that it accepted seconds ago are still unsaved"),
        Some(Condition::Troubled) => ("far_end_unwell", "a finding puts its copy in doubt"),
        Some(Condition::MemberIncomplete) => ("far_end_unwell", "one of its members lacks messages"),
        Some(Condition::MemberAbsent) => ("far_end_unwell", "one of its members is absent"),
        Some(Condition::DiskFails) => ("far_end_unwell", "a disk there fails, hangs or is full"),
    };
    Some(warning(reason, format!("The {far_end} says that {trouble}. See its status, and keep this end's disks.")))
}

fn condition_of_end(summary: &Summary) -> Condition {
    let members = summary.group.iter().flat_map(|group| &group.members).flat_map(|member| &member.findings);
    summary.findings.iter().chain(members).map(condition_of).max().unwrap_or(Condition::Sound)
}
