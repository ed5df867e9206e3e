//! Asks everybody who holds a copy at this end how it is now, and answers the other members' questions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use scree_base::{NodeId, PublicKey};
use scree_group::Standing;
use tokio::time::{Instant, interval, sleep, timeout_at};

use super::Watch;
use crate::driver::Role;
use crate::leadership::member_at;
use crate::site::peers::{Answer, Gossip, Profile, Question};

/// A member that needs longer for what was committed before the question is behind.
const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(2);
/// That, and the time for it to say so.
const ROLL_WAIT_MAX: Duration = Duration::from_millis(2500);
/// Gossip is lost while a connection is being made.
const REPEAT_GAP: Duration = Duration::from_millis(250);
pub const LOOK_GAP: Duration = Duration::from_millis(3);

/// What the holders have said. A lone end is the only one.
#[derive(Clone, Default)]
pub struct Roll {
    pub profiles: BTreeMap<NodeId, Profile>,
    /// A member that had not synced this position by then is behind.
    pub due: u64,
}

impl<R: Role> Watch<R> {
    /// At a leader or a lone end. Each profile was made after this call, by a holder that had just tried its disk.
    pub(super) async fn call_roll(&self) -> Roll {
        let (deadline, report) = (Instant::now() + ROLL_WAIT_MAX, self.group_report());
        let (term, due) = report.map_or((0, 0), |report| (report.term, report.committed.position));
        let mut profiles = BTreeMap::new();
        let others = self.ask_members(Question::Profile { term, due }, |answer| {
            if let Some(Answer::Profile(member, profile)) = answer {
                profiles.insert(member, self.complete(member, profile));
            }
            self.current_members().all(|it| it == self.node || profiles.contains_key(&it)).then_some(())
        });
        let (own, _) = tokio::join!(timeout_at(deadline, self.fresh_profile(term, due)), timeout_at(deadline, others));
        profiles.extend(own.ok().flatten().map(|profile| (self.node, profile)));
        Roll { profiles, due }
    }

    /// Goes on until `take` gives something. That is shown each answer, and `None` whenever the question is sent.
    pub(super) async fn ask_members<T>(
        &self,
        question: Question,
        mut take: impl FnMut(Option<Answer>) -> Option<T>,
    ) -> T {
        let (nonce, mut answers, mut repeats) = (rand::random(), self.answers.subscribe(), interval(REPEAT_GAP));
        loop {
            let answer = tokio::select! {
                _ = repeats.tick() => {
                    self.peers.iter().for_each(|peers| peers.gossip_to_all(&Gossip::Question(nonce, question)));
                    None
                }
                heard = answers.recv() => heard.ok().filter(|(echo, _)| *echo == nonce).map(|(_, answer)| answer),
            };
            if let Some(outcome) = take(answer) {
                return outcome;
            }
        }
    }

    pub fn handle_answer(&self, nonce: u64, answer: Answer) {
        self.answers.send((nonce, answer)).ok();
    }

    pub async fn answer(self: Arc<Self>, asker: PublicKey, nonce: u64, question: Question) {
        let answer = match question {
            Question::Profile { term, due } => {
                let profile = timeout_at(Instant::now() + ROLL_WAIT_MAX, self.fresh_profile(term, due)).await;
                profile
                    .ok()
                    .flatten()
                    .inspect(|it| self.tell_ahead(it))
                    .map(|profile| Answer::Profile(self.node, profile))
            }
            Question::Verdict if self.leads() => {
                let mut findings = self.fresh_status().await.summary.findings;
                // Only the leader hears how many streams the far site has, and whom it has revoked.
                let access = self.papers.access.as_ref().and_then(|access| access.finding());
                findings.extend(self.papers.known.findings().chain(access).filter(|_| self.is_of_main()));
                Some(Answer::Verdict(findings))
            }
            Question::Verdict => None,
        };
        if let Some((peers, answer)) = self.peers.as_ref().zip(answer) {
            peers.gossip(asker, &Gossip::Answer(nonce, answer));
        }
    }

    /// `None` in another term, since the one who asks may have been deposed.
    async fn fresh_profile(&self, term: u64, due: u64) -> Option<Profile> {
        let deadline = Instant::now() + CATCH_UP_WAIT_MAX;
        self.probe.take_anew().await;
        // The next tending tells the stream of any file that the probe has found gone.
        loop {
            let damaged = self.probe.read().damaged;
            if !self.driver.inspect(|role, _| role.leadership().seated.counts_on(&damaged)) {
                break;
            }
            sleep(LOOK_GAP).await;
        }
        while self.synced_through() < due && Instant::now() < deadline {
            sleep(LOOK_GAP).await;
        }
        self.group_report().is_none_or(|report| report.term == term).then(|| self.own_profile())
    }

    /// The others have a finding already, and are not waited for.
    fn current_members(&self) -> impl Iterator<Item = NodeId> {
        let members = self.group_report().into_iter().flat_map(|report| report.members).enumerate();
        members.filter(|(_, it)| it.standing == Standing::Current).map(|(seat, _)| member_at(self.node, seat))
    }
}
