//! What the status says of an endpoint that has lost its key, or cannot keep up with the membership.

use std::time::Instant;

use itertools::Itertools;
use scree_base::NodeId;
use scree_mesh::fleet::Wait;
use scree_mesh::fleet::tuning::{CALL_BACK_TIME_MAX, LOG_WAIT, SILENCE_WAIT};

use super::Watch;
use super::findings::{Finding, critical, is_heard, warning};
use crate::driver::Role;

const NAMES_MAX: usize = 8;

impl<R: Role> Watch<R> {
    /// Nothing else matters at an endpoint that is retired.
    pub(super) fn with_membership(&self, mut others: Vec<Finding>, unanswered_since: Option<Instant>) -> Vec<Finding> {
        if self.papers.is_retired() {
            let remedy = "Switch it off, or install the key that has taken its place and restart it.";
            let words = format!("This machine's key no longer counts for {}, so it serves nobody. {remedy}", self.node);
            return vec![critical("retired", words)];
        }
        let words = |obstacle| format!("Withdrawn keys may still count here, because this endpoint {obstacle}.");
        let behind = self.reloader.obstacle().map(words).or_else(|| self.wait_for_charter());
        let behind = behind.map(|words| critical("membership_behind", words));
        let doubt =
            self.reloader.doubt().map(|why| critical("membership_unconfirmed", format!("This endpoint {why}.")));
        let is_vouched_for = || self.peers.as_ref().is_some_and(|peers| peers.vetting().is_group_informed);
        let wait = self.reloader.wait().filter(|_| !is_vouched_for());
        let doubt = doubt.or_else(|| name_wait(&wait?, &mut others));
        let members = self.papers.charter().members(self.node).count();
        let unlisted = self.kafka.as_ref().and_then(|kafka| kafka.check_members(members).err()).map(|error| {
            warning(
                "brokers_missing",
                format!("{error}, or Kafka clients cannot follow the lead. Add them, and restart."),
            )
        });
        behind
            .into_iter()
            .chain(doubt)
            .chain(self.awaited_restart())
            .chain(others.into_iter().map(|finding| self.unless_staying_out(finding)))
            .chain(self.unproven())
            .chain(self.unreachable())
            .chain(unanswered(unanswered_since))
            .chain(unlisted)
            .collect()
    }

    pub fn hears_far_end(&self) -> bool {
        self.samples().survey.as_deref().is_some_and(is_heard)
    }

    /// Such a member takes its peers for silent, and would advise replacing them.
    fn unless_staying_out(&self, finding: Finding) -> Finding {
        if finding.reason != "group_waits" || !self.peers.as_ref().is_some_and(|it| it.vetting().stays_out()) {
            return finding;
        }
        let words = "This member runs on a copy of its folders, and joins its group once it knows the membership.";
        critical("no_leader", words.to_owned())
    }

    /// One that has caught up goes on alone, as in a planned growth, and so holds this end's only copy.
    fn awaited_restart(&self) -> Option<Finding> {
        let words = "This end has become a group, which this machine joins only at its next start. Restart it.";
        match self.lead.borrow().is_running {
            true => (self.peers.is_none() && self.papers.charter().is_group(self.node))
                .then(|| warning("restart_needed", words.to_owned())),
            false => self.papers.awaits_restart().then(|| critical("restart_needed", words.to_owned())),
        }
    }

    fn unproven(&self) -> Option<Finding> {
        let words = "The newest membership change was signed by 0.4.0 or earlier. If the offline CA had come from a \
                     backup by then, a withdrawn key may count here. Give both ends' `/membership` to `scree member \
                     restate --published`, check the ends' keys, and publish.";
        self.reloader.may_be_forked().then(|| warning("membership_unproven", words.to_owned()))
    }

    fn unreachable(&self) -> Option<Finding> {
        let words = "This endpoint reaches its neighbours, but none of them reaches it, so it can neither be backfilled \
                     nor hear of withdrawn keys. Replace no disk. Open its `listen` port for TCP and UDP, or \
                     publish its address with `scree member move`.";
        self.reloader.is_unreachable().then(|| warning("not_reachable", words.to_owned()))
    }

    fn wait_for_charter(&self) -> Option<String> {
        let serial = self.peers.as_ref()?.vetting().awaited_serial(self.papers.charter().edition.serial)?;
        Some(format!(
            "This member trusts a key that another knows to be withdrawn, and ignores that member until it has serial \
             {serial} too. If the mesh does not bring it, publish at this address, or install the newest charter."
        ))
    }
}

/// An endpoint hears nobody in the mesh meanwhile, so that takes the place of what the silence would suggest. A follower has
/// no such finding, and says so only if the wait is long.
fn name_wait(Wait { ahead, silent, is_long }: &Wait, others: &mut Vec<Finding>) -> Option<Finding> {
    let is_silence = |finding: &mut Finding| ["no_path", "no_neighbours"].contains(&finding.reason.as_str());
    (others.extract_if(.., is_silence).count() > 0 || *is_long).then_some(())?;
    let list = |(nodes, what): (&Vec<NodeId>, String)| {
        let more = if nodes.len() > NAMES_MAX { " and others" } else { "" };
        (!nodes.is_empty()).then(|| format!(" {what}: {}{more}.", nodes.iter().take(NAMES_MAX).join(", ")))
    };
    let lists = [
        (ahead, format!("For up to {} s, those that claim a later change", LOG_WAIT.as_secs())),
        (silent, format!("For up to {} s, those that have not answered", SILENCE_WAIT.as_secs())),
    ];
    let start = "This endpoint has just started, and waits for its neighbours' word on the membership.";
    Some(critical("membership_awaited", format!("{start}{}", lists.into_iter().filter_map(list).join(""))))
}

fn unanswered(since: Option<Instant>) -> Option<Finding> {
    let words = "This endpoint hears the other, but no neighbour answers its own calls, so it can publish no change \
                 and may be unable to backfill the other. Replace no disk. Check `[neighbours]`, and let it connect \
                 to them over TCP and UDP.";
    (since?.elapsed() > CALL_BACK_TIME_MAX).then(|| warning("cannot_call", words.to_owned()))
}
