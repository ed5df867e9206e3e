//! What is wrong with the members of a group.

use itertools::Itertools;
use scree_base::NodeId;

use super::findings::{Finding, critical, warning};
use super::group::{Group, Member, MemberState};
use super::verdict::unconfirmed;
use crate::known_streams::DIFFER;

/// Whether it is of the member that has it, and not of the group as that one sees it. Only it knows whom it hears.
pub fn is_own(finding: &Finding) -> bool {
    let of_group = ["no_leader", "group_waits", "readers_differ", "revoked_differs", DIFFER, "unconfirmed"];
    finding.reason == "member_absent"
        || !finding.reason.starts_with("member_") && !of_group.contains(&finding.reason.as_str())
}

impl Group {
    /// `known` are the other findings of `own`, which sees the group so.
    pub(super) fn findings(&self, own: NodeId, known: &[Finding]) -> Vec<Finding> {
        let all = [
            self.absent_members(),
            self.unwell_members(own, known),
            self.lagging_members(),
            self.backfilling_members(),
            self.unheard_members(),
            self.stranded_members(),
            self.other_readers(),
            self.other_streams(),
            self.other_access(),
        ];
        all.into_iter().flatten().collect()
    }

    pub(super) fn no_leader(&self, own: NodeId) -> Option<Finding> {
        if self.members[usize::from(own.seat())].state == MemberState::Retired {
            return Some(critical(
                "retired",
                format!("Another machine has replaced this one as {own}. Switch it off."),
            ));
        }
        if self.members[usize::from(own.seat())].state == MemberState::OtherRoster {
            let words = "This member's charter is older than its anchor, and names machines that have been replaced. \
                         Install the newest with `scree install --charter`, and restart it.";
            return Some(critical("group_waits", words.to_owned()));
        }
        let strangers = self.members.iter().filter(|it| self.leader.is_none() && it.state == MemberState::OtherStream);
        if let Some(names) = names(strangers) {
            let words = format!(
                "The data folders of {own} and of {names} belong to different streams. Move the wrong one aside, and \
                 start its member on an empty one."
            );
            return Some(critical("group_waits", words));
        }
        if self.waits_for.is_empty() {
            let is_held = |it: &&Member| it.findings.iter().any(|finding| finding.reason == "membership_unconfirmed");
            let advice = match names(self.members.iter().filter(|it| it.name != own).filter(is_held)) {
                Some(names) => format!("See the status of {names}: a restored member first waits for its neighbours."),
                None => "If that lasts, check the network between the members.".to_owned(),
            };
            let words = format!("This member knows of no leader. {advice}");
            return self.leader.is_none().then(|| critical("no_leader", words));
        }
        // A minority cannot tell whether the others are down, or have yet to reach it.
        let (caveat, excuse) = match self.may_excuse {
            true => ("", "excused (`scree group excuse`) or "),
            false => ("This member hears no majority, so ask the others first. Unless they serve: ", ""),
        };
        let words = format!(
            "{caveat}The group waits for {}, which may have the only copy of accepted messages. It goes on once each \
             runs on a working disk and reaches this member, or, at the risk of those messages, is {excuse}replaced \
             (`scree member replace`).",
            self.waits_for.iter().join(" and ")
        );
        Some(critical("group_waits", words))
    }

    fn absent_members(&self) -> Option<Finding> {
        let absent = self.members.iter().filter(|member| self.leader.is_some() && !member.state.is_current());
        let absent = absent.map(|member| format!("Member {} {}.", member.name, member.state)).join(" ");
        (!absent.is_empty()).then(|| warning("member_absent", format!("{absent} {}", self.margin())))
    }

    /// Only the leader speaks for the others. None of this is critical, since the end serves without them.
    fn unwell_members(&self, own: NodeId, known: &[Finding]) -> Option<Finding> {
        let others = self.current().filter(|member| self.leader == Some(own) && member.name != own);
        let findings = others.flat_map(|member| member.findings.iter().map(|finding| (member.name, finding)));
        let news = findings.filter(|(_, finding)| known.iter().all(|it| it.reason != finding.reason));
        let words = news.map(|(name, it)| format!("Member {name} reports `{}`: {}", it.reason, it.words)).join(" ");
        (!words.is_empty()).then(|| warning("member_unwell", format!("{words} {}", self.margin())))
    }

    fn lagging_members(&self) -> Option<Finding> {
        let describe = |it: &Member| format!("Member {} is {} messages behind.", it.name, it.lag_messages.unwrap_or(0));
        let lags = self.current().filter(|member| member.is_behind).map(describe).join(" ");
        let advice = "Check its disk, and its line to the leader.";
        (!lags.is_empty()).then(|| warning("member_behind", format!("{lags} {advice} {}", self.margin())))
    }

    fn backfilling_members(&self) -> Option<Finding> {
        let names = names(self.current().filter(|member| member.has_answered() && member.missing_messages != Some(0)))?;
        let words = format!("Older messages are still being copied to {names}. Keep the other disks.");
        Some(warning("member_refilling", words))
    }

    fn unheard_members(&self) -> Option<Finding> {
        let names = names(self.current().filter(|member| self.leader.is_some() && !member.has_answered()))?;
        Some(unconfirmed(&format!("No word has come from {names} that its copy is whole.")))
    }

    /// If none hears the mesh, another finding says so.
    fn stranded_members(&self) -> Option<Finding> {
        let those = |hears| names(self.current().filter(|member| member.hears_mesh == Some(hears)));
        let names = those(true).and(those(false))?;
        let advice = "Check its network, and that the relays have the newest charter.";
        Some(warning("member_cut_off", format!("No neighbour reaches {names}, which so cannot take over. {advice}")))
    }

    fn other_readers(&self) -> Option<Finding> {
        let names = names(self.members.iter().filter(|it| it.has_other_readers))?;
        let advice = "Or `drop_unconfirmed` does. Nothing is pruned until you make them the same.";
        Some(warning("readers_differ", format!("`readers` differs between this member and {names}. {advice}")))
    }

    fn other_streams(&self) -> Option<Finding> {
        let names = names(self.members.iter().filter(|it| it.has_other_streams))?;
        let remedy =
            "Replace no disk. Give all members the same [endpoint.streams], and restart those that you change.";
        Some(warning(DIFFER, format!("This member knows of other streams than {names}. {remedy}")))
    }

    fn other_access(&self) -> Option<Finding> {
        let names = names(self.members.iter().filter(|it| it.has_other_access))?;
        let words = format!(
            "`revoked` or `client_ca` differs between this member and {names}, so a client that one refuses may get in \
             once another leads. Make them the same, and reload."
        );
        Some(warning("revoked_differs", words))
    }

    fn margin(&self) -> String {
        match self.may_fail {
            0 => "The next failure or restart stops this end.".to_owned(),
            count => format!("{count} more may fail."),
        }
    }

    fn current(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.state.is_current())
    }
}

fn names<'a>(members: impl Iterator<Item = &'a Member>) -> Option<String> {
    Some(members.map(|member| member.name).join(" and ")).filter(|names| !names.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first member leads, and all say that their copies are whole.
    fn view(states: [MemberState; 3]) -> Group {
        let member = |(name, state)| Member {
            name,
            state,
            lag_messages: Some(0),
            missing_messages: Some(0),
            silent_s: None,
            hears_mesh: Some(true),
            has_other_readers: false,
            has_other_streams: false,
            has_other_access: false,
            is_behind: false,
            findings: Vec::new(),
        };
        let (leader, members) = (Some(NodeId::SENDER), NodeId::SENDER.seats().zip(states).map(member).collect());
        Group { leader, term: 1, roster_serial: 1, may_fail: 0, waits_for: Vec::new(), may_excuse: false, members }
    }

    #[test]
    fn the_leader_warns_if_its_followers_do_not_hear_each_other() {
        use MemberState::{Following, Leading, Silent};
        let mut leaders = view([Leading, Following, Following]);
        assert!(leaders.findings(NodeId::SENDER, &[]).is_empty());
        let followers = view([Leading, Following, Silent]).findings(leaders.members[1].name, &[]);
        leaders.members[1].findings = followers.into_iter().filter(is_own).collect();
        assert!(leaders.findings(NodeId::SENDER, &[]).iter().any(|it| it.words.contains("sender.2 does not answer")));
    }
}
