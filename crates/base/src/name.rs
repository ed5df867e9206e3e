//! Who a node is, and which of its starts is speaking.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng;
use serde::{Deserialize, Serialize};

/// The most members that an end can have.
pub const SEATS_MAX: u8 = 5;

/// `sender`, `receiver`, a further member of either such as `sender.1`, or a relay `r0`, `r1`...
///
/// A member's *seat* is the top byte, so an end has the name of its first member. Keys, addresses and connections
/// belong to members. Topologies and routes know only the [`NodeId::end`].
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct NodeId(u32);

impl NodeId {
    pub const SENDER: NodeId = NodeId(0);
    pub const RECEIVER: NodeId = NodeId(1);
    const ENDPOINTS: u32 = 2;
    const SEAT_SHIFT: u32 = 24;
    /// A further relay would have the number of `sender.1`.
    pub const RELAYS_MAX: u32 = (1 << Self::SEAT_SHIFT) - Self::ENDPOINTS;

    pub const fn relay(number: u32) -> NodeId {
        NodeId(number + Self::ENDPOINTS)
    }

    /// Nodes are numbered without holes: the sender, the receiver, then the relays. Further members lie beyond
    /// every topology.
    pub const fn index(self) -> usize {
        self.0 as usize
    }

    pub const fn from_index(index: usize) -> NodeId {
        NodeId(index as u32)
    }

    pub const fn is_relay(self) -> bool {
        self.end().0 >= Self::ENDPOINTS
    }

    /// 0 for an end's first member, and for a relay.
    pub const fn seat(self) -> u8 {
        let seat = (self.0 >> Self::SEAT_SHIFT) as u8;
        if seat < SEATS_MAX && self.0 % (1 << Self::SEAT_SHIFT) < Self::ENDPOINTS { seat } else { 0 }
    }

    /// The end that a member belongs to. A relay stands for itself.
    pub const fn end(self) -> NodeId {
        NodeId(self.0 - ((self.seat() as u32) << Self::SEAT_SHIFT))
    }

    /// The member of the same end in that seat, if there can be one. A relay has only seat 0.
    pub const fn member(self, seat: u8) -> Option<NodeId> {
        let seats = if self.is_relay() { 1 } else { SEATS_MAX };
        if seat < seats { Some(NodeId(self.end().0 + ((seat as u32) << Self::SEAT_SHIFT))) } else { None }
    }

    /// All members that the same end can have, by seat.
    pub fn seats(self) -> impl Iterator<Item = NodeId> {
        (0..).map_while(move |seat| self.member(seat))
    }

    /// The other end of the stream, or `None` for a relay.
    pub const fn far_end(self) -> Option<NodeId> {
        match self.end() {
            NodeId::SENDER => Some(NodeId::RECEIVER),
            NodeId::RECEIVER => Some(NodeId::SENDER),
            _ => None,
        }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            NodeId::SENDER => f.pad("sender"),
            NodeId::RECEIVER => f.pad("receiver"),
            member if member.seat() > 0 => f.pad(&format!("{}.{}", member.end(), member.seat())),
            NodeId(id) => f.pad(&format!("r{}", id - Self::ENDPOINTS)),
        }
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a node name: expected sender, receiver, r0, r1...")]
pub struct BadName(String);

impl FromStr for NodeId {
    type Err = BadName;

    fn from_str(name: &str) -> Result<NodeId, BadName> {
        let (end, seat) = name.split_once('.').unwrap_or((name, "0"));
        let end = match end {
            "sender" => Some(NodeId::SENDER),
            "receiver" => Some(NodeId::RECEIVER),
            _ => end.strip_prefix('r').and_then(|n| n.parse::<u32>().ok()?.checked_add(Self::ENDPOINTS)).map(NodeId),
        };
        let node = end.and_then(|end| end.member(seat.parse().ok()?));
        node.filter(|node| node.to_string() == name).ok_or_else(|| BadName(name.to_owned()))
    }
}

impl TryFrom<String> for NodeId {
    type Error = BadName;

    fn try_from(name: String) -> Result<NodeId, BadName> {
        name.parse()
    }
}

impl From<NodeId> for String {
    fn from(node: NodeId) -> String {
        node.to_string()
    }
}

/// One start of a node. It is drawn at random and never stored, so no disk can bring an old one back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Incarnation(u128);

impl Incarnation {
    /// Lies between the term and 48 random bits.
    const TERM_MARK: u16 = 0x7e63;

    pub fn draw(rng: &mut impl Rng) -> Incarnation {
        std::iter::repeat_with(|| Incarnation(rng.random())).find(|it| it.term().is_none()).expect("it has no end")
    }

    /// One term of a group's leader. So all that the leader signs names its term.
    pub fn draw_in_term(term: u64, rng: &mut impl Rng) -> Incarnation {
        Incarnation(u128::from(term) << 64 | u128::from(Self::TERM_MARK) << 48 | u128::from(rng.random::<u64>() >> 16))
    }

    /// A lone end has none, but one in 65,536 incarnations of 0.6.0 or earlier seems to.
    pub fn term(self) -> Option<u64> {
        ((self.0 >> 48) as u16 == Self::TERM_MARK).then_some((self.0 >> 64) as u64)
    }
}

impl fmt::Debug for Incarnation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_node_has_exactly_one_name() {
        for node in [NodeId::SENDER, NodeId::RECEIVER, NodeId::relay(0), NodeId::relay(599)] {
            assert_eq!(node.to_string().parse::<NodeId>().unwrap(), node);
        }
        for name in ["", "r", "r01", "r+1", "r-1", "R1", "r4294967295"] {
            assert!(name.parse::<NodeId>().is_err(), "{name}");
        }
    }

    #[test]
    fn a_member_has_its_seat_in_the_top_byte() {
        let member: NodeId = "receiver.4".parse().unwrap();
        assert_eq!(crate::encode(&member), [1, 0, 0, 4]);
        assert_eq!((member.end(), member.seat(), member.is_relay()), (NodeId::RECEIVER, 4, false));
        assert_eq!((member.far_end(), member.member(0)), (Some(NodeId::SENDER), Some(NodeId::RECEIVER)));
        for name in ["sender.", "sender.0", "sender.5", "sender.01", "sender.+1", "sender.1.1", "r0.1", "r16777214"] {
            assert!(name.parse::<NodeId>().is_err(), "{name}");
        }
    }

    /// A neighbour can send any number.
    #[test]
    fn a_number_that_is_no_members_passes_for_no_other_node() {
        for node in [0x0100_0002, 0x0500_0000, u32::MAX].map(NodeId) {
            assert_eq!((node.end(), node.is_relay(), node.far_end()), (node, true, None));
        }
    }
}
