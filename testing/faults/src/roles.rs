//! Which member each role in a timeline stands for.

use std::collections::BTreeMap;

use scree_base::NodeId;

use crate::{Fault, Members, Role, Timed};

/// Resolves the roles of one timeline, whose events it must be shown in order.
#[derive(Debug, Default)]
pub struct Roles {
    members: Members,
    /// By end.
    victims: BTreeMap<NodeId, NodeId>,
}

impl Roles {
    pub fn new(members: Members) -> Roles {
        Roles { members, victims: BTreeMap::new() }
    }

    /// The event with members in place of its roles. The follower is the one with the least `trouble`, and of equals
    /// the next after the leader.
    pub fn resolve<T: Ord>(
        &mut self,
        timed: &Timed,
        leader_of: impl Fn(NodeId) -> NodeId,
        trouble: impl Fn(NodeId) -> T,
    ) -> Fault {
        let mut nodes = timed.fault.nodes().to_vec();
        for &role in &timed.roles {
            let leader = leader_of(role.end());
            let member = match role {
                Role::Leader(_) => Some(leader),
                Role::Follower(end) => {
                    let others = self.members.of(end).filter(|&member| member != leader);
                    others.min_by_key(|&member| (trouble(member), member < leader))
                }
                Role::Victim(end) => self.victims.get(&end).copied(),
            };
            let member = member.expect("the workload was checked");
            self.victims.insert(role.end(), member);
            nodes.push(member);
        }
        timed.fault.with_nodes(nodes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_victim_stays_who_it_was_when_another_leads() {
        let mut roles = Roles::new(Members::FIVE);
        let member = |seat| NodeId::RECEIVER.member(seat).unwrap();
        for (role, leader, expected) in
            [("leader", 1, 1), ("victim", 2, 1), ("follower", 2, 4), ("follower", 4, 0), ("victim", 1, 0)]
        {
            let text = format!(r#"{{"at":1.0,"do":"pause","nodes":["r0","receiver.{role}"]}}"#);
            let timed: Timed = serde_json::from_str(&text).unwrap();
            assert_eq!(serde_json::to_string(&timed).unwrap(), text);
            let fault = roles.resolve(&timed, |_| member(leader), |node| node == member(3));
            assert_eq!(fault, Fault::Pause { nodes: vec![NodeId::relay(0), member(expected)] });
        }
    }
}
